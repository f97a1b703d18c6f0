#include "protocol/reconciliation/track_fetcher.hpp"

#include <algorithm>
#include <utility>

#include "protocol/reconciliation/delays.hpp"
#include "protocol/reconciliation/link_power.hpp"

namespace ridgeline::core {
namespace {

/// The pauses between passes while neighbors differ, and within `final_pass_us` of the deadline.
constexpr LocalTimeUs routine_pass_interval_us = 12 * microseconds_per_second;
constexpr LocalTimeUs repeated_pass_interval_us = microseconds_per_second;
constexpr float common_restart_share = 0.3F;
/// Evidence ages, so one pass starts within this time before the deadline. One at full power
/// follows if a summary has differed within the second time, unless long slots are scarce.
constexpr LocalTimeUs final_pass_us = 26 * microseconds_per_second;
constexpr LocalTimeUs recent_difference_us = 30 * microseconds_per_second;
/// The map is due this long after the deadline.
constexpr LocalTimeUs deadline_margin_us = 3 * microseconds_per_second;
/// The last check starts in this time after it, so that its result can reach a further neighbor.
constexpr LocalTimeUs last_check_us = 1'500'000;
/// The most subjects of a short query, also as a share of the roster.
constexpr int max_short_count = 48;
constexpr int short_roster_divisor = 8;
/// Near the deadline, a query at full power waits at most the first time, and the second if all
/// neighbors have restarted too, unless it lacks only a few tracks.
constexpr float lone_wait_s = 3;
constexpr float common_wait_s = 40;
constexpr int max_few_count = 12;
/// A radio that withholds nothing tries to complete its first pass for this long after the
/// deadline.
constexpr LocalTimeUs max_overdue_us = 120 * microseconds_per_second;

/// The power of a query has this margin for interference, and more after failures.
constexpr float interference_margin_db = 6;
constexpr float margin_db_per_failure = 8;
constexpr int max_failure_level = 2;
constexpr int max_failure_count = 12;

}  // namespace

TrackFetcher::TrackFetcher(const RadioState& radio, const ReplicatedTable& table,
                           const Throttle& throttle, const AirtimeShare& airtime,
                           const TrackDemand& demand)
    : radio_(radio),
      table_(table),
      throttle_(throttle),
      airtime_(airtime),
      demand_(demand),
      peers_(radio.context),
      pacer_(radio),
      was_live_(radio.table.get_size()),
      is_due_(radio.table.get_size()),
      is_queried_(radio.table.get_size()) {}

void TrackFetcher::restart(LocalTimeUs now_us) {
  peers_.clear();
  pacer_.restart(now_us);
  is_queried_.assign(is_queried_.size(), false);
  // A radio that has recovered leaves later gaps to the comparisons.
  if (demand_.is_catching_up) {
    was_live_.assign(was_live_.size(), false);
    pass_ = {};
  } else if (demand_.is_recovering) {
    pass_ = {};
    completed_pass_count_ = 0;
  }
  due_us_ = no_timeout;
}

void TrackFetcher::update_due_subjects(LocalTimeUs now_us) {
  due_count_ = 0;
  for (RadioId subject = 0; subject < radio_.table.get_size(); ++subject) {
    was_live_[subject] = was_live_[subject] || subject == radio_.context.get_own_id() ||
                         (table_.get_version(EntryKind::track, subject, 0) == live_version &&
                          radio_.view.is_confirmed_since_boot(radio_.table[subject].track));
    is_due_[subject] = is_due_[subject] && !was_live_[subject];
    due_count_ += is_due_[subject] ? 1 : 0;
  }
  if (due_count_ == 0 && pass_.end_us == no_timeout) {
    pass_.end_us = now_us;
    ++completed_pass_count_;
  }
}

bool TrackFetcher::is_common_restart() const {
  return pacer_.get_restarted_share() > common_restart_share;
}

bool TrackFetcher::is_urgent() const {
  return demand_.lacking_count > 0 || demand_.is_catching_up ||
         (!has_completed_pass() && radio_.view.may_have_lost_positions());
}

bool TrackFetcher::is_deadline_near(LocalTimeUs now_us) const {
  return now_us - deadline_margin_us < demand_.deadline_us &&
         now_us + final_pass_us > demand_.deadline_us;
}

bool TrackFetcher::is_last_check_due(LocalTimeUs now_us) const {
  return demand_.absent_count > 0 && now_us >= demand_.deadline_us &&
         now_us - last_check_us < demand_.deadline_us && !radio_.view.is_first_run();
}

bool TrackFetcher::is_final_remainder(LocalTimeUs now_us, int subject_count) const {
  return subject_count > 0 && is_deadline_near(now_us) &&
         subject_count <= std::min(max_short_count, radio_.table.get_size() / short_roster_divisor);
}

std::optional<float> TrackFetcher::find_max_wait_s(LocalTimeUs now_us) const {
  if (!is_deadline_near(now_us) || demand_.lacking_count == 0) {
    return std::nullopt;
  }
  const float share = get_restarted_share();
  const float wait_s = lone_wait_s + common_wait_s * share * share;
  return demand_.lacking_count <= max_few_count ? std::min(wait_s, 2 * lone_wait_s) : wait_s;
}

bool TrackFetcher::has_final_remainder(LocalTimeUs now_us) const {
  return is_final_remainder(now_us, demand_.lacking_count) ||
         (!has_completed_pass() && is_final_remainder(now_us, due_count_));
}

void TrackFetcher::update_timers(LocalTimeUs now_us) {
  const bool is_overdue = !has_completed_pass() && !radio_.view.is_first_run() &&
                          now_us - max_overdue_us < demand_.deadline_us;
  if (!(demand_.is_recovering || is_overdue || is_last_check_due(now_us) ||
        demand_.is_catching_up) ||
      !table_.is_comparable(EntryKind::track)) {
    due_us_ = no_timeout;
    return;
  }
  update_due_subjects(now_us);
  if (!pacer_.update_start(now_us)) {
    due_us_ = no_timeout;
  } else if (has_final_remainder(now_us) && !query_.is_awaiting_answer) {
    due_us_ = std::min(due_us_, now_us + radio_.context.draw_delay_us(min_reply_delay_us));
  } else if (due_us_ == no_timeout) {
    due_us_ = now_us + min_reply_delay_us + pacer_.draw_jitter_us();
  }
}

void TrackFetcher::record_slotted_frame(LocalTimeUs now_us, const OpenedFrame& frame,
                                        float rssi_dbm, bool is_different) {
  difference_us_ = is_different ? now_us : difference_us_;
  PeerTable::Peer* peer = peers_.record_frame(now_us, frame.sender, rssi_dbm, is_different);
  if (frame.slot.kind != SlotKind::owned) {
    return;
  }
  const Track& track = radio_.table[frame.sender].track;
  pacer_.record_report(frame.is_beacon ||
                       (track.is_chain_start && radio_.view.is_confirmed_since_boot(track)));
  if (peer != nullptr && !frame.is_beacon) {
    peer->report_us = now_us;
  }
}

void TrackFetcher::record_result(bool is_answered) {
  if (!std::exchange(query_.is_awaiting_answer, false)) {
    return;
  }
  pacer_.record_result(is_answered);
  failure_level_ = std::clamp(failure_level_ + (is_answered ? -1 : 1), 0, max_failure_level);
  if (PeerTable::Peer* peer = peers_.find_peer(query_.peer); peer != nullptr && !is_answered) {
    peer->failure_count += peer->failure_count < max_failure_count ? 1 : 0;
  }
}

bool TrackFetcher::record_answer(LocalTimeUs now_us, const ExchangeMessage& answer) {
  record_result(true);
  unanswered_count_ = 0;
  if (!answer.may_be_outdated && answer.entries.size() > 0) {
    pacer_.record_supply();
  }
  pass_.has_several_responders |= pass_.responder.value_or(answer.sender) != answer.sender;
  pass_.responder = answer.sender;
  pass_.may_be_outdated = answer.may_be_outdated;
  for (RadioId subject = answer.begin_index; subject < answer.end_index; ++subject) {
    is_due_[subject] = is_due_[subject] && !is_queried_[subject];
  }
  if (due_us_ != no_timeout) {
    const bool has_more_frames =
        answer.end_index < query_.end_index && answer.sender == query_.peer;
    due_us_ = now_us + (has_more_frames ? pacer_.draw_answer_timeout_us()
                                        : radio_.context.draw_delay_us(min_reply_delay_us));
  }
  update_due_subjects(now_us);
  return pass_.end_us == now_us && !pass_.has_several_responders;
}

void TrackFetcher::receive_message(LocalTimeUs now_us, const ExchangeMessage& message,
                                   float rssi_dbm, bool is_equal, std::int64_t airtime_us) {
  if (message.step == ExchangeStep::query || message.is_answer()) {
    pacer_.record_frame(now_us, airtime_us, is_urgent());
  }
  const bool is_own_answer = message.is_answer() && message.peer == radio_.context.get_own_id();
  const bool is_checked = (is_own_answer && record_answer(now_us, message)) || is_equal;
  if (PeerTable::Peer* peer = peers_.record_frame(now_us, message.sender, rssi_dbm, false)) {
    peer->may_be_outdated = message.may_be_outdated;
    peer->failure_count = is_own_answer ? 0 : peer->failure_count;
    peer->is_different = !is_equal;
    peer->was_checked |= is_checked;
    peer->is_due =
        !is_checked && (peer->is_due || (!is_equal && !is_own_answer && demand_.has_dispute));
  }
}

void TrackFetcher::start_pass_if_due(LocalTimeUs now_us, const PeerTable::Peer& peer) {
  const LocalTimeUs final_us = demand_.deadline_us - final_pass_us;
  const bool is_different = difference_us_ > now_us - recent_difference_us;
  const bool has_ended = pass_.end_us != no_timeout;
  const bool is_final = has_ended && now_us >= final_us && pass_.start_us < final_us;
  // The channel may be congested later, so old storage is checked from the first pass on.
  const bool is_broadcast_due =
      (is_deadline_near(now_us) && pass_.end_us >= final_us && broadcast_us_ < final_us) ||
      (radio_.view.may_have_lost_positions() && !airtime_.is_congested() && !is_common_restart() &&
       now_us < final_us && broadcast_us_ < now_us - 2 * routine_pass_interval_us);
  const bool is_broadcast = has_ended && is_broadcast_due &&
                            airtime_.has_airtime(TrafficClass::query) && is_different &&
                            radio_.context.layout.get_group_size() == 1;
  const bool is_due = peer.is_due && pass_.end_us < now_us - routine_pass_interval_us;
  // The second pass is the first one that all neighbors in range may add to.
  const bool is_second = completed_pass_count_ == 1 && (is_due || (has_ended && is_urgent()));
  // A peer that is catching up itself, or is in a merge, may get newer tracks until the deadline.
  const bool is_repeated = (peer.may_be_outdated || pass_.may_be_outdated || is_different) &&
                           is_deadline_near(now_us) && radio_.view.may_have_lost_positions() &&
                           pass_.end_us < now_us - repeated_pass_interval_us;
  const bool is_last =
      is_last_check_due(now_us) && pass_.end_us < now_us - repeated_pass_interval_us;
  if (pass_.start_us == -no_timeout || is_second || (is_due && difference_us_ > pass_.end_us) ||
      is_final || is_broadcast || is_repeated || is_last || (demand_.is_catching_up && has_ended)) {
    pass_ = {now_us, no_timeout, is_broadcast};
    broadcast_us_ = is_broadcast ? now_us : broadcast_us_;
    is_due_.assign(is_due_.size(), true);
  }
}

const PeerTable::Peer* TrackFetcher::select_peer(LocalTimeUs now_us) {
  // Every other query goes to a neighbor that has stated a newer track.
  if (const PeerTable::Peer* holder = demand_.holder ? peers_.find_peer(*demand_.holder) : nullptr;
      holder != nullptr && demand_.has_dispute && holder->id != query_.peer) {
    return holder;
  }
  const PeerTable::Peer* peer =
      pass_.responder && pass_.end_us == no_timeout ? peers_.find_peer(*pass_.responder) : nullptr;
  return peer != nullptr && peer->failure_count <= 1 && !peer->may_be_outdated
             ? peer
             : peers_.select_peer(now_us);
}

std::uint8_t TrackFetcher::find_query_power_index(const PeerTable::Peer& peer,
                                                  bool includes_due) const {
  const float margin_db =
      interference_margin_db +
      margin_db_per_failure * static_cast<float>(std::max<int>(failure_level_, peer.failure_count));
  const RadioParameters& radio = radio_.context.provisioning.radio;
  const bool is_broadcast =
      includes_due ? pass_.is_broadcast : demand_.has_dispute && query_.power_index > 0;
  // A frame at full power would wait for airtime, or for an idle long slot where those are scarce.
  const bool avoids_full_power =
      (radio_.context.layout.get_group_size() > 1 || !airtime_.has_airtime(TrafficClass::query)) &&
      find_power_index(radio, peer.rssi_dbm) > 0;
  return std::max<std::uint8_t>(
      avoids_full_power ? 1 : 0,
      is_broadcast ? 0 : find_power_index(radio, peer.rssi_dbm - margin_db));
}

void TrackFetcher::fill_versions(bool includes_due, ExchangeMessage& message) const {
  const RadioId size = radio_.table.get_size();
  const auto is_selected = [&](RadioId subject) {
    return (includes_due && is_due_[subject]) || demand_.is_lacking[subject];
  };
  int count = 0;
  bool has_later_subject = false;
  for (RadioId subject = 0; subject < size; ++subject) {
    count += is_selected(subject) ? 1 : 0;
    has_later_subject |= subject >= next_index_ && is_selected(subject);
  }
  RadioId subject = message.begin_index =
      has_later_subject && count > max_short_count ? next_index_ : 0;
  while (subject < size && (!is_selected(subject) ||
                            message.versions.append({subject, table_.get_held_version(subject)}))) {
    ++subject;
  }
  message.end_index = subject;
}

bool TrackFetcher::fill_message(LocalTimeUs now_us, ExchangeMessage& message) {
  record_result(false);
  const LocalTimeUs earliest_us = pacer_.get_earliest_us(
      (is_urgent() && is_deadline_near(now_us)) || is_last_check_due(now_us));
  if (now_us < earliest_us && !has_final_remainder(now_us)) {
    due_us_ = earliest_us + pacer_.draw_jitter_us();
    return false;
  }
  const PeerTable::Peer* peer = select_peer(now_us);
  if (peer == nullptr || !table_.is_comparable(EntryKind::track)) {
    due_us_ = no_timeout;
    return false;
  }
  start_pass_if_due(now_us, *peer);
  update_due_subjects(now_us);
  message.power_index = find_query_power_index(*peer, due_count_ > 0);
  const bool is_allowed =
      now_us >=
      std::max(earliest_us, throttle_.get_earliest_us(EntryKind::track, message.power_index));
  if (!is_allowed && !has_final_remainder(now_us)) {
    due_us_ = now_us + radio_.context.draw_delay_us(min_reply_delay_us);
    return false;
  }
  // The last few lacking subjects have every other query to themselves.
  const bool is_short = is_final_remainder(now_us, demand_.lacking_count) &&
                        (!is_allowed || !query_.is_short) && due_count_ > max_short_count;
  message.power_index = is_short ? find_query_power_index(*peer, false) : message.power_index;
  fill_versions(!is_short, message);
  if (message.versions.size() == 0) {
    due_us_ = no_timeout;
    return false;
  }
  message.step = ExchangeStep::query;
  message.peer = peer->id;
  message.is_open_query =
      has_completed_pass() || (is_deadline_near(now_us) && radio_.view.may_have_lost_positions());
  message.needs_full_power = peer->failure_count > 1;
  return true;
}

void TrackFetcher::record_sent(LocalTimeUs now_us, const ExchangeMessage& message,
                               std::int64_t airtime_us, bool was_deferred) {
  pacer_.record_query(now_us, airtime_us, message.power_index, was_deferred);
  pacer_.record_frame(now_us, airtime_us, is_urgent());
  std::fill(is_queried_.begin() + message.begin_index, is_queried_.begin() + message.end_index,
            false);
  // Any holder adds its newer tracks to a broadcast. Retries of a long one would delay the queries
  // for the lacking subjects.
  const bool needs_answer = !pass_.is_broadcast || message.power_index > 0 ||
                            (demand_.lacking_count == 0 && is_deadline_near(now_us));
  for (const IndexedVersion& entry : message.versions) {
    is_queried_[entry.index] = true;
    is_due_[entry.index] = is_due_[entry.index] && needs_answer;
  }
  const bool is_whole = message.begin_index == 0 && message.end_index == is_queried_.size();
  next_index_ = is_whole ? next_index_ : message.end_index;
  query_ = {message.peer, message.end_index, true,
            is_whole && message.versions.size() <= max_short_count, message.power_index};
  ++unanswered_count_;
  // Little time is left, and on an idle channel a short query costs little.
  const bool is_hurried = query_.is_short && is_urgent() && is_deadline_near(now_us) &&
                          throttle_.get_earliest_us(EntryKind::track, 0) <= now_us;
  due_us_ = now_us + pacer_.draw_answer_timeout_us() / (is_hurried ? 2 : 1);
}

}  // namespace ridgeline::core
