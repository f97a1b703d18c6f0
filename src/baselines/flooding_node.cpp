#include "baselines/flooding_node.hpp"

#include <algorithm>
#include <cmath>
#include <optional>

#include "baselines/message.hpp"
#include "baselines/peer_table.hpp"
#include "baselines/reporter.hpp"
#include "baselines/transmit_queue.hpp"

namespace ridgeline::baselines {
namespace {

/// Each report waits a random part of this time, since all radios sample at the same instant.
constexpr std::uint64_t max_release_delay_us = 950'000;

class FloodingNode final : public Node {
 public:
  FloodingNode(const Provisioning& provisioning, const Settings& settings, Platform& platform)
      : provisioning_(provisioning),
        settings_(settings),
        platform_(&platform),
        codec_(provisioning_, static_cast<std::size_t>(settings_.payload_bytes)),
        reporter_(provisioning_, settings_, platform),
        peers_(provisioning_, settings_),
        queue_(provisioning_, settings_, codec_, platform) {}

  void handle_boot(LocalTimeUs /*now_us*/) override { platform_->set_listening(true); }

  void handle_gnss_sample(LocalTimeUs now_us, const GnssSample& sample, bool is_aboard) override {
    const std::int64_t time_s = sample.unix_time_s - provisioning_.incident_start_unix_s;
    if (time_s <= sample_time_s_ || time_s > provisioning_.incident_duration_s) {
      platform_->count_refusal(Refusal::gnss_time, 1);
      return;
    }
    sample_time_s_ = static_cast<IncidentTimeS>(time_s);
    sample_local_time_us_ = sample.local_time_us;
    if (settings_.max_channel_use < 1 && queue_.get_channel_use() >= settings_.max_channel_use) {
      return;
    }
    if (const auto message = reporter_.report_sample(sample, sample_time_s_, is_aboard)) {
      release_report(now_us);
      peers_.apply_message(*message);
      pending_report_ = message;
      release_time_us_ =
          now_us + static_cast<LocalTimeUs>(platform_->get_random() % max_release_delay_us);
    }
  }

  void handle_frame(LocalTimeUs now_us, const ReceivedFrame& frame) override {
    if (sample_time_s_ < 0) {
      platform_->count_refusal(Refusal::no_time, 1);
      return;
    }
    const auto latest_time_s = static_cast<IncidentTimeS>(get_latest_time_ms(now_us) / 1000);
    const std::optional<Message> message = codec_.decode_message(frame.payload, latest_time_s);
    if (!message) {
      platform_->count_refusal(Refusal::authentication, 1);
    } else if (message->source != provisioning_.radio_id) {
      handle_message(now_us, *message, frame.rssi_dbm);
    }
  }

  void handle_timeout(LocalTimeUs now_us) override {
    if (now_us >= release_time_us_) {
      release_report(now_us);
    }
    queue_.handle_timeout(now_us);
  }

  /// The baselines keep no state in storage, so they never start a sync.
  void handle_sync_result(LocalTimeUs /*now_us*/, bool /*is_durable*/) override {}

  void handle_emergency(LocalTimeUs /*now_us*/, bool is_raised) override {
    reporter_.set_emergency(is_raised);
  }

  /// The baselines do not track the delivery of a flag.
  [[nodiscard]] NodeStatus get_status(LocalTimeUs /*now_us*/) const override {
    NodeStatus status;
    status.is_emergency_requested = reporter_.has_emergency();
    return status;
  }

  [[nodiscard]] LocalTimeUs get_next_timeout() const override {
    return std::min(release_time_us_, queue_.get_next_timeout());
  }

  void get_view(LocalTimeUs now_us, std::span<MapEntry> entries) const override {
    peers_.fill_view(get_latest_time_ms(now_us), entries);
  }

  /// Flooding elects no relays.
  [[nodiscard]] bool is_relay() const override { return false; }

 private:
  void handle_message(LocalTimeUs now_us, const Message& message, float rssi_dbm) {
    const ApplyResult result = peers_.apply_message(message);
    if (result == ApplyResult::anchor_missing) {
      platform_->count_refusal(Refusal::anchor_missing, 1);
    }
    if (result == ApplyResult::duplicate) {
      queue_.handle_duplicate(now_us, message);
    } else if (result != ApplyResult::superseded) {
      queue_.enqueue_relay(now_us, message, rssi_dbm);
    }
  }

  void release_report(LocalTimeUs now_us) {
    if (pending_report_) {
      queue_.enqueue_own(now_us, *pending_report_);
    }
    pending_report_.reset();
    release_time_us_ = no_timeout;
  }

  /// Returns an upper bound on the incident time.
  [[nodiscard]] std::int64_t get_latest_time_ms(LocalTimeUs now_us) const {
    const auto elapsed_us = static_cast<double>(now_us - sample_local_time_us_);
    const double bound_us =
        elapsed_us / (1 - provisioning_.gnss.drift_ppm * 1e-6) + provisioning_.gnss.time_error_us;
    return sample_time_s_ * 1000LL + static_cast<std::int64_t>(std::ceil(bound_us / 1000));
  }

  Provisioning provisioning_;
  Settings settings_;
  Platform* platform_;
  MessageCodec codec_;
  Reporter reporter_;
  PeerTable peers_;
  TransmitQueue queue_;
  /// The newest GNSS sample; negative before the first.
  IncidentTimeS sample_time_s_ = -1;
  LocalTimeUs sample_local_time_us_ = 0;
  std::optional<Message> pending_report_;
  LocalTimeUs release_time_us_ = no_timeout;
};

}  // namespace

std::unique_ptr<Node> create_flooding_node(const Provisioning& provisioning,
                                           const Settings& settings, Platform& platform) {
  return std::make_unique<FloodingNode>(provisioning, settings, platform);
}

}  // namespace ridgeline::baselines
