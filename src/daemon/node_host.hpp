#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "daemon/duplicate_numbers.hpp"
#include "daemon/medium_link.hpp"
#include "daemon/radio_service.hpp"
#include "daemon/state_store.hpp"
#include "daemon/vehicle_signal.hpp"
#include "protocol/node.hpp"

namespace ridgeline {

using NodeFactory = std::function<std::unique_ptr<Node>(const Provisioning&, Platform&)>;

/// Runs one node in real time on the thread of an `io_context`. Syncs run on a second thread.
///
/// The local clock is `CLOCK_BOOTTIME`, which counts through SIGSTOP and suspend, so no age is
/// understated afterwards.
class NodeHost final : public RadioService, private Platform {
 public:
  struct Options {
    Provisioning provisioning;
    NetworkAddress medium;
    /// False if samples come from `post_gnss_sample` instead.
    bool uses_medium_gnss = true;
    /// Keeps `FlagHistory::frames`. Requires that the node gets no GNSS samples.
    bool keeps_flag_frames = false;
    /// The kind until `set_kind`. While it is `unspecified`, each sample has the vehicle signal.
    RadioKind kind = RadioKind::unspecified;
    /// See `RadioStatistics`.
    bool is_surveyed = false;
  };

  struct FlagHistory {
    /// The flag of the last emergency request since the boot.
    std::optional<bool> is_emergency_requested;
    /// The frames that the node has accepted. They are valid at any time.
    std::vector<FrameDelivery> frames;
  };

  /// Creates and boots the node. `io_context` and `store` must outlive the host, and `io_context`
  /// must not run after the host's destruction.
  NodeHost(asio::io_context& io_context, const Options& options, StateStore& store,
           const NodeFactory& create_node);
  ~NodeHost() override;

  /// Starts announcing the radio and its `http_port` to the medium. Call before `io_context` runs.
  void start(std::uint16_t http_port);
  /// Refuses further emergency requests, and stops `io_context` once the last one is stored and
  /// echoed, or after 20 s. A second call ends the wait for the echo. Call on the thread of
  /// `io_context`.
  void begin_shutdown();
  /// Call these two while `io_context` is not running.
  [[nodiscard]] FlagHistory get_flag_history() const;
  /// Gives the node the input of an earlier host of this process.
  void replay_flag_history(const FlagHistory& history);
  /// Returns false if a sync is still in progress after `timeout`. The destructor waits for it.
  bool wait_for_sync(std::chrono::milliseconds timeout);
  /// Thread-safe.
  void post_gnss_sample(const GnssDelivery& delivery);
  /// Call on the thread of `io_context`.
  void set_key_schedule(const KeySchedule& schedule);
  /// Records why the GNSS source gave no sample. Thread-safe.
  void set_gnss_error(const std::string& cause, bool has_dropped_sample);
  /// Returns `VehicleSignal::get_sample_kind`. Thread-safe.
  RadioKind get_sample_kind();
  /// Runs `call` on the node's thread, as a `handle_` call. Returns false if it never runs: during
  /// a shutdown, or if that thread does not respond within 5 s. Thread-safe.
  bool call_node(const std::function<void(Node&, LocalTimeUs)>& call);

  ViewSnapshot get_view() override;
  RadioStatistics get_statistics() override;
  EmergencyResult set_emergency(const EmergencyRequest& request) override;
  void set_kind(RadioKind kind) override;

 private:
  void transmit(const Transmission& transmission) override;
  void set_listening(bool is_listening) override;
  bool is_channel_busy() override;
  double get_battery_share() override;
  std::uint64_t get_random() override;
  void read_storage(std::size_t offset, std::span<std::uint8_t> bytes) override;
  void write_storage(std::size_t offset, std::span<const std::uint8_t> bytes) override;
  void start_sync() override;
  bool may_have_unsynced_writes() override { return store_.has_loaded_unsynced_writes(); }
  bool may_keep_failed_writes() override { return store_.has_last_sync_written(); }
  bool has_original_storage() override { return store_.has_loaded_original_file(); }
  bool has_damaged_storage() override { return store_.has_loaded_damaged_file(); }
  void store_outdated_marker(const OutdatedMarker& marker) override {
    store_.get_outdated_marker_file().store_marker(marker);
  }
  OutdatedMarker get_outdated_marker() override {
    return store_.get_outdated_marker_file().get_marker();
  }
  bool store_shown_fix_time(RadioId subject, IncidentTimeS time_s) override {
    // A disk on which a sync hangs would not store the time either.
    return statistics_.sync_start_us || store_.store_shown_fix_time(subject, time_s);
  }
  IncidentTimeS get_shown_fix_time_s(RadioId subject) override {
    return store_.get_shown_fix_time_s(subject);
  }
  std::optional<std::int64_t> get_wall_clock_offset_us() override;
  void log_report(const Fix& fix, IncidentTimeS confirmed_time_s) override;
  void count_refusal(Refusal reason, std::uint32_t count) override;
  void record_emergency_transmission() override { has_event_sent_request_ = true; }

  [[nodiscard]] LocalTimeUs get_local_time_us() const { return get_host_time_us() - boot_time_us_; }
  /// Calls `handler(now_us)` with the mutex held, and then follows the node's next timeout.
  template <typename Handler>
  void dispatch_event(const Handler& handler);
  /// Waits until `handler` has run as an event. Returns false if it never runs.
  bool run_request(LocalTimeUs deadline_us, std::function<void(LocalTimeUs)> handler);
  void schedule_timeout();
  void schedule_status();
  void schedule_shutdown(LocalTimeUs deadline_us);
  void send_status();
  void count_sent_frame(std::size_t payload_bytes);
  /// Call when the medium has transmitted the frame with this `start_us`.
  void confirm_frame(LocalTimeUs start_us);
  void check_no_sync_in_progress() const;
  void add_unshown_positions(ViewSnapshot& view) const;
  void record_restored_flags(LocalTimeUs now_us);
  void add_restored_flags(ViewSnapshot& view) const;
  [[nodiscard]] NodeStatus get_own_status(LocalTimeUs now_us) const;
  [[nodiscard]] EmergencyResult check_request(LocalTimeUs now_us,
                                              const EmergencyRequest& request) const;

  void handle_timer(LocalTimeUs now_us);
  void handle_emergency_request(LocalTimeUs now_us, bool is_raised);
  void handle_sync_completion(LocalTimeUs now_us, std::error_code error);
  void handle_message(LocalTimeUs now_us, const std::optional<LinkMessage>& message);
  void handle_frame(LocalTimeUs now_us, const FrameDelivery& delivery);
  void handle_transmit_result(LocalTimeUs now_us, const TransmitResult& result);
  void handle_gnss_sample(LocalTimeUs now_us, const GnssDelivery& delivery);

  asio::io_context& io_context_;
  const Options options_;
  StateStore& store_;
  MediumLink link_;
  asio::steady_timer timeout_timer_;
  asio::steady_timer status_timer_;
  asio::steady_timer shutdown_timer_{io_context_};
  LocalTimeUs scheduled_timeout_us_ = no_timeout;
  /// The `now_us` of the call to the node that is in progress.
  LocalTimeUs event_time_us_ = 0;
  /// The node's timeout before that call.
  LocalTimeUs node_timeout_us_ = no_timeout;
  /// The payload sizes of the conditional frames that await their result, by start time.
  std::map<LocalTimeUs, std::size_t> conditional_sizes_;
  /// The start times of the frames that the call in progress has submitted.
  std::vector<LocalTimeUs> event_frame_starts_us_;
  bool has_event_sent_request_ = false;
  /// The start times of the last frames with the emergency request.
  std::vector<LocalTimeUs> request_frame_starts_us_;
  /// True once the medium has confirmed a frame with the last emergency request.
  bool is_request_transmitted_ = false;
  bool has_emergency_request_ = false;
  /// Consecutive successful syncs that ended while this radio had no raise.
  std::uint64_t sync_count_without_raise_ = 0;
  std::vector<FrameDelivery> flag_frames_;
  /// When a shutdown stops waiting for the echo of that request.
  LocalTimeUs echo_deadline_us_ = 0;
  std::uint64_t raise_count_ = 0;
  /// By subject, the `flag_version` of each flag that the node loaded at its boot.
  std::map<std::size_t, std::uint64_t> restored_flag_versions_;
  std::optional<LocalTimeUs> first_frame_time_us_;
  /// Periodic status messages, one a second, since the medium's last reply.
  std::int64_t unanswered_status_count_ = 0;
  std::uint16_t http_port_ = 0;
  bool is_listening_ = false;
  bool is_status_due_ = false;
  const std::uint64_t boot_id_;
  const std::uint32_t key_id_;
  const HostTimeUs boot_time_us_ = get_host_time_us();

  /// Guards `node_`, `signal_` and `statistics_`. The clock is read under it, so `now_us` never
  /// decreases.
  std::mutex mutex_;
  /// Guards `is_stopping_` and the result of a request. It is never held while the node runs.
  std::mutex request_mutex_;
  std::condition_variable request_decided_;
  bool is_stopping_ = false;
  RadioStatistics statistics_;
  VehicleSignal signal_{options_.kind};
  MismatchLogger mismatch_logger_;
  DuplicateNumberLogger duplicate_logger_;
  std::string logged_key_error_;
  std::unique_ptr<Node> node_;
  asio::thread_pool sync_thread_{1};
};

}  // namespace ridgeline
