#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "cluster/deployment.hpp"
#include "cluster/peer_messages.hpp"
#include "cluster/radio_checkpoint.hpp"
#include "cluster/records.hpp"
#include "cluster/scenario_timeline.hpp"
#include "cluster/unconfirmed_frames.hpp"
#include "medium/channel.hpp"
#include "medium/foreign_traffic.hpp"
#include "medium/gnss_receiver.hpp"
#include "medium/transceiver.hpp"

namespace ridgeline {

/// A frame or a GNSS sample that is later than this is not delivered.
inline constexpr std::int64_t delivery_deadline_us = 500'000;
/// How long frames are kept for carrier queries. A query that begins earlier is answered as busy.
inline constexpr std::int64_t carrier_history_us = 100'000;

/// The I/O of a `RealTimeChannel`.
class MediumIo {
 public:
  virtual ~MediumIo() = default;

  virtual HostTimeUs read_clock() = 0;
  /// The result's `origin_us` changes slowly.
  virtual const Timebase& get_timebase() = 0;
  HostTimeUs get_origin_us() { return get_timebase().origin_us; }
  virtual void send_to_radio(RadioId radio, LinkMessage message) = 0;
  /// Follows the messages for a frame that ended at `end_us`, to measure their latency.
  virtual void end_delivery(HostTimeUs end_us) = 0;
  virtual void send_to_peers(const PeerPayload& payload) = 0;
  /// A `HostSecond` lacks the fields that describe the peers.
  virtual void emit_record(Record record) = 0;
};

/// The simulator's channel, GNSS and battery models for one host's radios, driven by a clock.
/// Events are decided in the order of their logical times, so scheduling delays change when a radio
/// learns a result, but not the result.
class RealTimeChannel {
 public:
  /// Skips to the present, and emits a boot for each local radio that is not crashed then.
  /// All references but `checkpoints` and `fault_selections` must outlive this object.
  RealTimeChannel(const Scenario& scenario, const Deployment& deployment,
                  std::int64_t transmit_lead_us, MediumIo& io, MediumCounters& counters,
                  const RadioCheckpoints& checkpoints = {},
                  const FaultSelections& fault_selections = {});

  /// Returns the reply, unless the status is outdated or not from a local radio that may run.
  std::optional<MediumStatus> handle_radio_status(const RadioStatus& status);
  void handle_local_frame(TransmitRequest request);
  void handle_peer_frame(TransmitRequest request);
  /// Every medium senses the carrier at the sender's position, so that the next turn need not wait
  /// for a datagram. Only the sender's medium can make the frame receivable, by its confirmation.
  void handle_local_conditional_frame(ConditionalRequest request);
  void handle_peer_conditional_frame(ConditionalRequest request);
  void handle_peer_confirmation(const TransmitConfirmation& confirmation);
  void handle_local_report(const ReportLogEntry& entry);
  void handle_local_emergency(EmergencyLogEntry entry);
  /// Queues the reply until all events up to the query's end are decided. Returns false, and never
  /// replies, if the query is invalid.
  bool handle_carrier_query(const CarrierQuery& query);

  /// From now on, a local frame that starts before the scenario time `horizon_us` is late.
  void set_horizon(TrueTimeUs horizon_us) { horizon_us_ = horizon_us; }
  /// Returns the host time up to which events must be decided to answer all carrier queries, or 0.
  [[nodiscard]] HostTimeUs get_last_query_time() const {
    return carrier_queries_.empty() ? 0 : carrier_queries_.rbegin()->first;
  }

  /// Decides all events up to the host time `now_us`. Frames submitted by then are handled first.
  void advance_to(HostTimeUs now_us);
  /// Returns the host time of the next event.
  [[nodiscard]] HostTimeUs get_next_event_time();
  /// True one second after the scenario's last second.
  [[nodiscard]] bool has_ended() const { return timeline_.get_time_s() > scenario_.duration_s; }

 private:
  struct LocalRadio {
    RadioId radio_id = 0;
    Transceiver transceiver;
    GnssReceiver gnss;
    /// Empty until the process has announced itself, and again after a crash.
    std::optional<RadioStatus> status;
    bool is_emergency_input_due = false;
  };

  struct ConditionalFrame {
    ConditionalRequest request;
    /// For a local frame, the start as its radio stated it. The origin may have changed since.
    HostTimeUs host_start_us = 0;
  };

  [[nodiscard]] LocalRadio* find_local_radio(RadioId radio);
  [[nodiscard]] TrueTimeUs get_scenario_time() { return io_.read_clock() - io_.get_origin_us(); }
  [[nodiscard]] TrueTimeUs get_next_start_us() const;
  [[nodiscard]] TrueTimeUs get_next_decision_us() const;
  [[nodiscard]] TrueTimeUs get_next_query_us();
  [[nodiscard]] TrueTimeUs get_end_us(const TransmitRequest& request) const;
  [[nodiscard]] bool is_valid_frame(const TransmitRequest& request);
  /// Returns false, and counts `late_reason`, if the frame starts before `earliest_start_us`.
  bool check_deadline(const TransmitRequest& request, TrueTimeUs earliest_start_us,
                      LatencyHistogram& latencies, TransportDrop late_reason);
  /// These count the reason and return false if the frame is invalid or late.
  bool accept_local_frame(const TransmitRequest& request);
  bool accept_peer_frame(const TransmitRequest& request);
  void reserve_transceiver(const TransmitRequest& request);
  /// True if a frame that has started by now is a carrier in the interval that `request` senses.
  [[nodiscard]] bool has_carrier(const ConditionalRequest& request);
  [[nodiscard]] TrueTimeUs get_idle_from_us(const ConditionalRequest& request) const;
  void decide_next_frame();
  void start_next_frame();
  std::vector<FrameDelivery> decide_receptions(const CompletedFrame& completed);
  void deliver_next_frame();
  void answer_next_query();
  [[nodiscard]] std::vector<RadioId> list_local_radios(const FaultStep& step) const;
  /// Emits a `FaultSelection` if `step` begins a `busiest` fault.
  void record_selection(const FaultStep& step);
  void apply_fault_step(const FaultStep& step);
  void apply_condition_change(LocalRadio& radio, const ConditionChange& change);
  void send_emergency_input(LocalRadio& radio);
  void begin_second();
  bool send_gnss_sample(LocalRadio& radio);

  const Scenario& scenario_;
  const Deployment& deployment_;
  std::int64_t turnaround_us_;
  std::int64_t submission_lead_us_;
  /// How long frames are kept after their end.
  std::int64_t history_us_;
  MediumIo& io_;
  MediumCounters& counters_;
  ScenarioTimeline timeline_;
  ForeignTraffic foreign_traffic_;
  /// Its receivers are all radios, since any of them may sense the carrier.
  Channel channel_;
  /// In the order of their numbers.
  std::vector<LocalRadio> radios_;
  /// Frames that await their carrier sense.
  std::map<FrameKey, ConditionalFrame> conditional_frames_;
  /// Frames that await their start.
  std::map<FrameKey, TransmitRequest> queued_frames_;
  UnconfirmedFrames unconfirmed_frames_;
  /// By `end_time_us`.
  std::multimap<HostTimeUs, CarrierQuery> carrier_queries_;
  /// By sender: the end of the newest frame that has started.
  std::vector<TrueTimeUs> last_end_us_;
  /// Results up to this time are final. A frame that starts earlier is late.
  TrueTimeUs decided_us_ = 0;
  TrueTimeUs horizon_us_ = 0;
};

}  // namespace ridgeline
