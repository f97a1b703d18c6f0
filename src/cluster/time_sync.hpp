#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <tuple>
#include <vector>

#include "link/host_clock.hpp"
#include "medium/time.hpp"

namespace ridgeline {

using HostIndex = std::uint16_t;

inline constexpr std::int64_t heartbeat_period_us = 100'000;
/// A peer is unreachable if no heartbeat has made a round trip for this long.
inline constexpr std::int64_t peer_timeout_us = 1'000'000;
/// Largest difference between two hosts' scenario times at which they exchange frames.
inline constexpr std::int64_t clock_tolerance_us = 10'000;

/// Maps one host's clock to scenario time.
struct Timebase {
  /// Identifies the run: scenario time 0 in the GNSS samples.
  std::int64_t incident_start_unix_s = 0;
  /// The host clock at scenario time 0.
  HostTimeUs origin_us = 0;
};

/// Medium to medium, every `heartbeat_period_us`. The times are those of an NTP exchange.
struct Heartbeat {
  HostTimeUs send_time_us = 0;
  /// `send_time_us` of the newest heartbeat from the addressee, or 0, and when it arrived.
  HostTimeUs echoed_send_time_us = 0;
  HostTimeUs echoed_receive_time_us = 0;
  bool is_synchronized = false;
  /// Unless `is_synchronized`, only the start time of a run that the sender can resume, or 0.
  Timebase timebase;

  auto get_fields() {
    return std::tie(send_time_us, echoed_send_time_us, echoed_receive_time_us, is_synchronized,
                    timebase.incident_start_unix_s, timebase.origin_us);
  }
};

enum class PeerState : std::uint8_t { unreachable, joining, agreeing, disagreeing };

/// Keeps one host's scenario time in agreement with its peers, without a leader. Performs no I/O.
///
/// A joining host copies a running peer's timebase and then verifies that the clock rates match.
/// A running host slews towards the median of its peers. One that disagrees with the majority gives
/// up its timebase and joins again, never at a scenario time that it has already passed.
class TimeSync {
 public:
  /// `max_slew_ppm` bounds the drift that the radios see between the host clock and GNSS time.
  TimeSync(HostIndex host_index, std::size_t host_count, double max_slew_ppm);

  [[nodiscard]] Heartbeat make_heartbeat(HostIndex peer_index, HostTimeUs now_us) const;
  void handle_heartbeat(HostIndex peer_index, const Heartbeat& heartbeat, HostTimeUs now_us);
  /// Joins, slews or leaves. Call it every `heartbeat_period_us`.
  void update_timebase(HostTimeUs now_us);

  /// True on host 0 while every host is reachable and none has a timebase, unless most of them can
  /// resume a run that this host cannot.
  [[nodiscard]] bool should_start_run(HostTimeUs now_us) const;
  /// True once most hosts have been reachable for some seconds, and none has a timebase. A host
  /// that has taken part in a run may then continue it. Hosts with lower indices go first.
  [[nodiscard]] bool should_resume_run(HostTimeUs now_us);
  void set_resumable_run(std::int64_t incident_start_unix_s) {
    resumable_start_unix_s_ = incident_start_unix_s;
  }
  void start_run(const Timebase& timebase) { timebase_ = timebase; }

  /// Empty while this host is joining.
  [[nodiscard]] const std::optional<Timebase>& get_timebase() const { return timebase_; }
  [[nodiscard]] PeerState get_peer_state(HostIndex peer_index, HostTimeUs now_us) const;
  /// Returns the largest estimated difference from an agreeing peer's scenario time.
  [[nodiscard]] std::int64_t get_largest_difference_us(HostTimeUs now_us) const;

 private:
  struct ClockSample {
    HostTimeUs time_us = 0;
    /// The peer's `origin_us` on this host's clock, within half of `round_trip_us`.
    HostTimeUs origin_us = 0;
    std::int64_t round_trip_us = 0;
  };
  struct Peer {
    Heartbeat heartbeat;
    HostTimeUs receive_time_us = 0;
    std::optional<HostTimeUs> round_trip_end_us;
    /// Recent samples, oldest first. Empty unless the peer is synchronized.
    std::deque<ClockSample> samples;

    [[nodiscard]] bool is_reachable(HostTimeUs now_us) const;
    [[nodiscard]] const ClockSample& get_best_sample() const;
  };
  struct JoinAttempt {
    HostIndex peer_index = 0;
    ClockSample sample;
  };

  void continue_join(HostTimeUs now_us);
  void slew_to_median(HostTimeUs now_us);
  [[nodiscard]] bool is_outvoted(HostTimeUs now_us) const;
  /// Returns `origin_us` of each agreeing peer minus this host's.
  [[nodiscard]] std::vector<std::int64_t> get_differences_us(HostTimeUs now_us) const;

  HostIndex host_index_;
  double max_slew_ppm_;
  /// Indexed by host. This host's own element stays unreachable.
  std::vector<Peer> peers_;
  std::optional<Timebase> timebase_;
  std::optional<JoinAttempt> join_attempt_;
  std::optional<HostTimeUs> outvoted_since_us_;
  std::int64_t resumable_start_unix_s_ = 0;
  std::optional<HostTimeUs> quorum_since_us_;
  TrueTimeUs earliest_join_us_ = -end_of_time_us;
  double slew_allowance_us_ = 0;
};

}  // namespace ridgeline
