#pragma once

#include <tbb/enumerable_thread_specific.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "medium/channel.hpp"
#include "medium/fault_tracker.hpp"
#include "medium/gnss_receiver.hpp"
#include "medium/local_clock.hpp"
#include "medium/storage.hpp"
#include "medium/transceiver.hpp"
#include "protocol/node.hpp"
#include "protocol/platform/prefetch.hpp"
#include "protocol/wire/decoding_cache.hpp"
#include "scoring/scorer.hpp"
#include "simulator/scoring_inputs.hpp"
#include "simulator/simulation.hpp"
#include "simulator/view_reader.hpp"

namespace ridgeline {

/// A frame that a node has submitted.
struct QueuedFrame {
  Frame frame;
  SentFrame statistics;
};

/// The arguments of one `Platform::log_report` call.
struct QueuedReport {
  RadioId radio = 0;
  Fix fix;
  IncidentTimeS confirmed_time_s = 0;
};

/// What the nodes that run on one thread share.
struct NodeCaches {
  explicit NodeCaches(std::size_t radio_count) : views(radio_count) {}

  ViewReader views;
  core::gossip::DecodingCache decodings;
};

/// One `NodeCaches` per thread.
class ThreadCaches {
 public:
  explicit ThreadCaches(std::size_t radio_count) : caches_(radio_count) {}

  /// A node calls this several times per frame, so it omits the lookup in a hash table.
  NodeCaches& get_local() {
    thread_local std::pair<std::uint64_t, NodeCaches*> last_result;
    if (last_result.first != id_ || last_result.second == nullptr) [[unlikely]] {
      last_result = {id_, &caches_.local()};
    }
    return *last_result.second;
  }

 private:
  static inline std::atomic<std::uint64_t> instance_count = 0;

  /// Unlike an address, it is never used again.
  std::uint64_t id_ = ++instance_count;
  tbb::enumerable_thread_specific<NodeCaches> caches_;
};

/// What the radios of one shard share. Only that shard's thread uses it.
struct RadioEnvironment {
  const Scenario& scenario;
  const NodeFactory& create_node;
  std::int64_t transmit_lead_us;
  NodeObserver* node_observer;
  Scorer& scorer;
  ThreadCaches& caches;
  Channel channel;
  std::vector<QueuedFrame> submitted_frames;
  /// The scorer accepts no report while it checks views, which overlaps with the events.
  std::vector<QueuedReport> queued_reports;
  DropCounts drop_counts;
  /// By receiver index: the time of the next timeout or sync result, or `end_of_time_us`.
  std::vector<TrueTimeUs> next_events_us;
  /// By receiver index: `Node::get_earliest_channel_access`, or `end_of_time_us` if not running.
  /// Events before that time cannot affect another radio, and do not change the value.
  std::vector<TrueTimeUs> access_times_us;
};

/// Returns the least time from the decision to send a frame to the frame's start.
std::int64_t get_lookahead_us(const RadioParameters& radio);

/// One radio's hardware, and the node that runs on it. Times never decrease between calls.
class SimulatedRadio final : public Platform {
 public:
  SimulatedRadio(RadioEnvironment& environment, std::size_t receiver_index);

  /// Runs the timeouts and sync results before `time_us`.
  void run_events_before(TrueTimeUs time_us) {
    while (environment_->next_events_us[receiver_index_] < time_us) {
      run_next_event();
    }
  }
  /// Starts loading the state that the next events use, among them frames of `senders`.
  void prefetch_state(std::span<const RadioId> senders) const {
    core::prefetch_values(std::span(this, 1));
    if (node_ != nullptr) {
      node_->prefetch_state(senders);
    }
  }
  void boot(TrueTimeUs time_us) { start_node(time_us, radio_id_); }
  /// Call it after the events before the frame's end.
  void receive_frame(const Frame& frame, const Arrival& arrival);
  void sample_gnss(IncidentTimeS time_s, const TrackState& truth);
  void apply_fault(const FaultStep& step, const RadioCondition& condition);
  /// Passes the user's input to the node. Requires `is_running`.
  void handle_input(TrueTimeUs time_us, const std::function<void(Node&, LocalTimeUs)>& input);

  /// Requires `is_running`.
  [[nodiscard]] const Node& get_node() const { return *node_; }
  [[nodiscard]] bool has_emergency() const { return condition_.has_emergency; }
  [[nodiscard]] bool is_running() const { return condition_.is_running(); }
  /// True if it is running, or if its device runs with `Fault::duplicate_number`.
  [[nodiscard]] bool is_active() const { return node_ != nullptr && !condition_.is_paused; }
  [[nodiscard]] bool is_relay() const { return is_running() && node_->is_relay(); }
  [[nodiscard]] double measure_battery_share(TrueTimeUs time_us) {
    return transceiver_.get_battery_share(time_us);
  }
  /// Returns the earliest time at which a conditional frame needs the carrier.
  [[nodiscard]] TrueTimeUs get_idle_from_us() const;
  /// Requires `is_running`.
  void fill_view(TrueTimeUs time_us, std::span<MapEntry> entries);
  /// Calls `ViewReader::read_view` of this thread. Requires `is_running`.
  void read_view(bool needs_entries, ObserverView& view);

  void transmit(const Transmission& transmission) override;
  void set_listening(bool is_listening) override;
  bool is_channel_busy() override;
  double get_battery_share() override { return measure_battery_share(now_us_); }
  std::uint64_t get_random() override { return random_.draw_bits(); }
  void read_storage(std::size_t offset, std::span<std::uint8_t> bytes) override;
  void write_storage(std::size_t offset, std::span<const std::uint8_t> bytes) override;
  void start_sync() override;
  void log_report(const Fix& fix, IncidentTimeS confirmed_time_s) override;
  void count_refusal(Refusal reason, std::uint32_t count) override;
  void record_report_event(RadioId subject, IncidentTimeS time_s, ReportEvent event) override;
  bool needs_view_keys() override { return true; }
  core::gossip::DecodingCache* get_decoding_cache() override {
    return &environment_->caches.get_local().decodings;
  }

 private:
  /// A frame that awaits its carrier sense.
  struct ConditionalFrame {
    QueuedFrame queued;
    LocalTimeUs local_start_us = 0;
    TrueTimeUs idle_from_us = 0;
    TrueTimeUs decision_us = 0;
  };

  /// Calls `handler(local_time_us)`, then reads the node's next timeout and channel access.
  template <typename Handler>
  void call_node(TrueTimeUs time_us, Handler handler);
  /// Replaces the node's last `get_earliest_channel_access`.
  void set_access_time(TrueTimeUs time_us);
  void start_node(TrueTimeUs time_us, RadioId number);
  void check_channel_access() const;
  void schedule_next_event();
  void run_next_event();
  [[nodiscard]] TrueTimeUs get_decision_us() const;
  void decide_conditional_frame(TrueTimeUs time_us);
  void stop_transceiver();
  void check_transmission(const Transmission& transmission) const;
  void check_storage_range(std::size_t offset, std::size_t size) const;
  void save_old_content(std::size_t fault_index);
  void stop_node();
  void crash(const FaultStep& step);
  /// Completes a sync that ended while the node could not get its result.
  void settle_sync();
  [[noreturn]] void throw_contract_error(std::string_view cause) const;

  TrueTimeUs now_us_ = 0;
  TrueTimeUs sync_end_us_ = end_of_time_us;
  /// The node's last `get_next_timeout`, and its true time.
  LocalTimeUs local_timeout_us_ = no_timeout;
  TrueTimeUs timeout_us_ = end_of_time_us;
  std::uint32_t same_instant_event_count_ = 0;
  RadioId radio_id_;
  RadioEnvironment* environment_;
  std::size_t receiver_index_;
  LocalClock clock_;
  Transceiver transceiver_;
  RadioCondition condition_;
  /// The end of the last frame queued, as the node computes it.
  LocalTimeUs local_queue_end_us_ = 0;
  /// In order of their start.
  std::vector<ConditionalFrame> conditional_frames_;
  bool was_listening_before_pause_ = false;
  /// The user has changed the flag, and the node has yet to get or to save that input.
  bool is_emergency_input_due_ = false;
  TrueTimeUs emergency_saved_us_ = 0;
  RandomGenerator random_;
  GnssReceiver gnss_;
  Storage storage_;
  /// By index of the crash that restores it.
  std::map<std::size_t, Storage::Content> old_contents_;
  /// Null while crashed, except with a duplicate number. Declared last, because a node may use the
  /// platform until it is destroyed.
  std::unique_ptr<Node> node_;
};

}  // namespace ridgeline
