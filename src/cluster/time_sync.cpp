#include "cluster/time_sync.hpp"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace ridgeline {
namespace {

constexpr std::int64_t sample_window_us = 1'000'000;
/// A joining host compares two estimates that are this far apart, to verify its clock's rate.
constexpr std::int64_t join_interval_us = 2'000'000;
constexpr std::int64_t join_tolerance_us = 500;
/// Covers the moment after a stall in which only some peers have been heard again.
constexpr std::int64_t outvoted_timeout_us = 500'000;

}  // namespace

bool TimeSync::Peer::is_reachable(HostTimeUs now_us) const {
  return round_trip_end_us && now_us - *round_trip_end_us < peer_timeout_us;
}

const TimeSync::ClockSample& TimeSync::Peer::get_best_sample() const {
  return *std::min_element(samples.rbegin(), samples.rend(), [](auto& first, auto& second) {
    return first.round_trip_us < second.round_trip_us;
  });
}

TimeSync::TimeSync(HostIndex host_index, std::size_t host_count, double max_slew_ppm)
    : host_index_(host_index), max_slew_ppm_(max_slew_ppm), peers_(host_count) {}

Heartbeat TimeSync::make_heartbeat(HostIndex peer_index, HostTimeUs now_us) const {
  const Peer& peer = peers_.at(peer_index);
  return {.send_time_us = now_us,
          .echoed_send_time_us = peer.heartbeat.send_time_us,
          .echoed_receive_time_us = peer.receive_time_us,
          .is_synchronized = timebase_.has_value(),
          .timebase = timebase_.value_or(Timebase{resumable_start_unix_s_})};
}

void TimeSync::handle_heartbeat(HostIndex peer_index, const Heartbeat& heartbeat,
                                HostTimeUs now_us) {
  Peer& peer = peers_.at(peer_index);
  // The echo proves freshness: a delayed or replayed heartbeat cannot affect a reachable peer.
  const std::int64_t echo_age_us = now_us - heartbeat.echoed_send_time_us;
  const bool is_fresh =
      heartbeat.echoed_send_time_us != 0 && echo_age_us >= 0 && echo_age_us < peer_timeout_us;
  if (!is_fresh && peer.is_reachable(now_us)) {
    return;
  }
  peer.heartbeat = heartbeat;
  peer.receive_time_us = now_us;
  if (!is_fresh) {
    return;
  }
  peer.round_trip_end_us = now_us;
  if (!heartbeat.is_synchronized) {
    peer.samples.clear();
    return;
  }
  const std::int64_t hold_time_us = heartbeat.send_time_us - heartbeat.echoed_receive_time_us;
  const std::int64_t round_trip_us = std::max<std::int64_t>(echo_age_us - hold_time_us, 0);
  const TrueTimeUs scenario_time_us = heartbeat.send_time_us - heartbeat.timebase.origin_us;
  peer.samples.push_back({now_us, now_us - round_trip_us / 2 - scenario_time_us, round_trip_us});
  while (now_us - peer.samples.front().time_us > sample_window_us) {
    peer.samples.pop_front();
  }
}

PeerState TimeSync::get_peer_state(HostIndex peer_index, HostTimeUs now_us) const {
  const Peer& peer = peers_.at(peer_index);
  if (!peer.is_reachable(now_us)) {
    return PeerState::unreachable;
  }
  if (peer.samples.empty() || !timebase_) {
    return PeerState::joining;
  }
  // Each sample bounds the difference whatever the delays were, so load cannot cause this result.
  const bool is_outside_tolerance =
      std::any_of(peer.samples.begin(), peer.samples.end(), [this](const ClockSample& sample) {
        return std::abs(sample.origin_us - timebase_->origin_us) - sample.round_trip_us / 2 >
               clock_tolerance_us;
      });
  const bool is_other_run =
      peer.heartbeat.timebase.incident_start_unix_s != timebase_->incident_start_unix_s;
  return is_outside_tolerance || is_other_run ? PeerState::disagreeing : PeerState::agreeing;
}

bool TimeSync::should_start_run(HostTimeUs now_us) const {
  const bool has_left_run = earliest_join_us_ != -end_of_time_us;
  const auto resumer_count = std::ranges::count_if(
      peers_, [](const Peer& peer) { return peer.heartbeat.timebase.incident_start_unix_s != 0; });
  const bool should_defer = resumable_start_unix_s_ == 0 && 2 * resumer_count > std::ssize(peers_);
  return host_index_ == 0 && !should_defer && !timebase_ && !has_left_run &&
         std::all_of(peers_.begin() + 1, peers_.end(), [now_us](const Peer& peer) {
           return peer.is_reachable(now_us) && peer.samples.empty();
         });
}

bool TimeSync::should_resume_run(HostTimeUs now_us) {
  const auto is_reachable = [now_us](const Peer& peer) { return peer.is_reachable(now_us); };
  const bool has_running_peer = std::ranges::any_of(
      peers_, [&](const Peer& peer) { return is_reachable(peer) && !peer.samples.empty(); });
  const bool has_quorum =
      2 * (1 + std::ranges::count_if(peers_, is_reachable)) > std::ssize(peers_);
  if (resumable_start_unix_s_ == 0 || timebase_ || earliest_join_us_ != -end_of_time_us ||
      has_running_peer || !has_quorum) {
    quorum_since_us_.reset();
    return false;
  }
  quorum_since_us_ = quorum_since_us_.value_or(now_us);
  const auto rank = std::count_if(peers_.begin(), peers_.begin() + host_index_, is_reachable);
  return now_us - *quorum_since_us_ >= (2 + rank) * peer_timeout_us;
}

void TimeSync::update_timebase(HostTimeUs now_us) {
  if (!timebase_) {
    continue_join(now_us);
  } else if (!is_outvoted(now_us)) {
    outvoted_since_us_.reset();
    slew_to_median(now_us);
  } else if (!outvoted_since_us_) {
    outvoted_since_us_ = now_us;
  } else if (now_us - *outvoted_since_us_ >= outvoted_timeout_us) {
    earliest_join_us_ = now_us - timebase_->origin_us + 2 * microseconds_per_second;
    timebase_.reset();
    outvoted_since_us_.reset();
  }
}

void TimeSync::continue_join(HostTimeUs now_us) {
  const auto source = std::find_if(peers_.begin(), peers_.end(), [now_us](const Peer& peer) {
    return peer.is_reachable(now_us) && !peer.samples.empty();
  });
  if (source == peers_.end()) {
    join_attempt_.reset();
    return;
  }
  const JoinAttempt attempt = {static_cast<HostIndex>(source - peers_.begin()),
                               source->get_best_sample()};
  if (!join_attempt_ || join_attempt_->peer_index != attempt.peer_index) {
    join_attempt_ = attempt;
  }
  const ClockSample& first = join_attempt_->sample;
  const ClockSample& last = attempt.sample;
  if (last.time_us - first.time_us < join_interval_us) {
    return;
  }
  const bool is_rate_equal = std::abs(last.origin_us - first.origin_us) <=
                             join_tolerance_us + (first.round_trip_us + last.round_trip_us) / 2;
  if (is_rate_equal && now_us - last.origin_us >= earliest_join_us_) {
    timebase_ = {source->heartbeat.timebase.incident_start_unix_s, last.origin_us};
  }
  join_attempt_.reset();
}

bool TimeSync::is_outvoted(HostTimeUs now_us) const {
  // Pairs of host index and origin, for all reachable hosts that have a timebase.
  std::vector<std::pair<HostIndex, HostTimeUs>> voters = {{host_index_, timebase_->origin_us}};
  std::vector<std::pair<HostIndex, HostTimeUs>> opponents;
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    const auto peer_index = static_cast<HostIndex>(index);
    const PeerState state = get_peer_state(peer_index, now_us);
    if (state == PeerState::agreeing || state == PeerState::disagreeing) {
      voters.emplace_back(peer_index, peers_[index].get_best_sample().origin_us);
    }
    if (state == PeerState::disagreeing) {
      opponents.push_back(voters.back());
    }
  }
  // The rank is a total order, so the highest-ranked host always keeps its timebase.
  const auto get_rank = [&voters](const std::pair<HostIndex, HostTimeUs>& host) {
    const auto vote_count = std::count_if(voters.begin(), voters.end(), [&host](const auto& voter) {
      return std::abs(voter.second - host.second) <= clock_tolerance_us / 2;
    });
    return std::pair(vote_count, -int{host.first});
  };
  return std::any_of(opponents.begin(), opponents.end(), [&](const auto& opponent) {
    return get_rank(opponent) > get_rank(voters.front());
  });
}

std::vector<std::int64_t> TimeSync::get_differences_us(HostTimeUs now_us) const {
  std::vector<std::int64_t> differences_us;
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    if (get_peer_state(static_cast<HostIndex>(index), now_us) == PeerState::agreeing) {
      differences_us.push_back(peers_[index].get_best_sample().origin_us - timebase_->origin_us);
    }
  }
  return differences_us;
}

void TimeSync::slew_to_median(HostTimeUs now_us) {
  std::vector<std::int64_t> differences_us = get_differences_us(now_us);
  differences_us.push_back(0);
  std::sort(differences_us.begin(), differences_us.end());
  const std::size_t count = differences_us.size();
  const std::int64_t median_us = (differences_us[(count - 1) / 2] + differences_us[count / 2]) / 2;
  slew_allowance_us_ += max_slew_ppm_ * to_seconds(heartbeat_period_us);
  const auto max_step_us = static_cast<std::int64_t>(slew_allowance_us_);
  slew_allowance_us_ -= static_cast<double>(max_step_us);
  timebase_->origin_us += std::clamp(median_us, -max_step_us, max_step_us);
}

std::int64_t TimeSync::get_largest_difference_us(HostTimeUs now_us) const {
  std::int64_t largest_us = 0;
  for (const std::int64_t difference_us : get_differences_us(now_us)) {
    largest_us = std::max(largest_us, std::abs(difference_us));
  }
  return largest_us;
}

}  // namespace ridgeline
