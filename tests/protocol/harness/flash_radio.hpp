#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <ostream>
#include <vector>

#include "cortex-m4/flash_model.hpp"
#include "cortex-m4/recorded_call.hpp"
#include "protocol/core.hpp"
#include "protocol/log_store.hpp"

namespace ridgeline::harness {

struct FlashRadioStatistics {
  std::uint64_t written_byte_count = 0;
  std::uint64_t sync_count = 0;
  std::int64_t total_sync_us = 0;
  std::int64_t max_sync_us = 0;
  std::uint64_t sent_frame_count = 0;
  /// Timeouts of the node that a stall has delayed.
  std::uint64_t late_timeout_count = 0;
  /// Own frames whose carrier sense or start fell into a stall.
  std::uint64_t late_frame_count = 0;
  /// The longest time for which a stall has delayed any call.
  std::int64_t max_delay_us = 0;
};

/// A node with a `LogStore`, on a CPU that stalls during each flash operation. It delays the calls
/// that arrive in a stall. Computation takes no time, and the storage of `host` stays unused.
class FlashRadio final : public Node, private Platform {
 public:
  struct Options {
    /// If false, a step runs at once, and not only if it ends before the next timeout and frame.
    bool schedules_steps = true;
    /// If not null, these receive the trace, and a line `SYNC OFFSET SIZE` for each write.
    std::ostream* trace = nullptr;
    std::ostream* write_log = nullptr;
  };

  /// All references must outlive the radio. Only `handle_timeout` runs steps of the store.
  FlashRadio(const Provisioning& provisioning, std::span<const SettingValue> settings,
             Platform& host, example::FlashModel& flash, FlashRadioStatistics& statistics,
             const Options& options);

  void handle_boot(LocalTimeUs now_us) override;
  void handle_gnss_sample(LocalTimeUs now_us, const GnssSample& sample, bool is_aboard) override;
  void handle_frame(LocalTimeUs now_us, const ReceivedFrame& frame) override;
  void handle_timeout(LocalTimeUs now_us) override;
  void handle_sync_result(LocalTimeUs /*now_us*/, bool /*is_durable*/) override {}
  void handle_transmit_result(LocalTimeUs now_us, LocalTimeUs start_us, bool is_sent) override;
  void handle_emergency(LocalTimeUs now_us, bool is_raised) override;
  [[nodiscard]] LocalTimeUs get_next_timeout() const override;
  [[nodiscard]] LocalTimeUs get_earliest_channel_access(LocalTimeUs now_us) const override;
  void get_view(LocalTimeUs now_us, std::span<MapEntry> entries) const override {
    node_->get_view(now_us, entries);
  }
  [[nodiscard]] NodeStatus get_status(LocalTimeUs now_us) const override {
    return node_->get_status(now_us);
  }
  [[nodiscard]] bool is_relay() const override { return node_->is_relay(); }

 private:
  struct Call {
    example::RecordedCall arguments;
    std::vector<std::uint8_t> payload{};
  };
  /// The time in which the CPU must attend to an own frame.
  struct FrameStart {
    LocalTimeUs begin_us = 0;
    LocalTimeUs end_us = 0;
  };

  void transmit(const Transmission& transmission) override;
  void set_listening(bool is_listening) override { host_.set_listening(is_listening); }
  bool is_channel_busy() override;
  double get_battery_share() override;
  std::uint64_t get_random() override;
  void read_storage(std::size_t offset, std::span<std::uint8_t> bytes) override {
    store_.read(offset, bytes);
  }
  void write_storage(std::size_t offset, std::span<const std::uint8_t> bytes) override;
  void start_sync() override;
  std::size_t get_max_commit_record_count() override { return LogStore::max_commit_record_count; }
  bool may_keep_failed_writes() override { return true; }
  void log_report(const Fix& fix, IncidentTimeS confirmed_time_s) override {
    host_.log_report(fix, confirmed_time_s);
  }
  void count_refusal(Refusal reason, std::uint32_t count) override {
    host_.count_refusal(reason, count);
  }

  void submit_call(Call call);
  /// Runs the calls that are due at `now_us_`, until one stalls the CPU.
  void run_pending_calls();
  void run_call(Call call);
  /// Returns the earliest time for the store's next step, unless the node's timeout comes first.
  [[nodiscard]] LocalTimeUs find_step_time() const;

  Platform& host_;
  example::FlashModel& flash_;
  FlashRadioStatistics& statistics_;
  Options options_;
  LogStore store_;
  std::unique_ptr<Node> node_;
  std::deque<Call> pending_calls_;
  std::deque<FrameStart> frame_starts_;
  std::vector<std::uint64_t> query_results_;
  std::uint64_t transmission_hash_ = 0;
  LocalTimeUs now_us_ = 0;
  LocalTimeUs stall_end_us_ = 0;
  LocalTimeUs sync_start_us_ = 0;
};

}  // namespace ridgeline::harness
