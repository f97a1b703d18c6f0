#include "protocol/reconciliation/track_fetcher.hpp"

#include <algorithm>
#include <utility>

#include "protocol/reconciliation/delays.hpp"
#include "protocol/reconciliation/link_power.hpp"

namespace ridgeline::core {
namespace {

constexpr LocalTimeUs urgent_pass_interval_us = 500'000;
constexpr LocalTimeUs routine_pass_interval_us = 12 * microseconds_per_second;
constexpr LocalTimeUs repeated_pass_interval_us = microseconds_per_second;
constexpr float max_repeating_share = 0.4F;
/// Evidence ages, so one pass ends within this time before the deadline. Another one at full power
/// follows if a summary has differed within the second time, unless long slots are scarce.
constexpr LocalTimeUs final_pass_us = 26 * microseconds_per_second;
constexpr LocalTimeUs recent_difference_us = 30 * microseconds_per_second;
/// The map is due this long after the deadline.
constexpr LocalTimeUs deadline_margin_us = 3 * microseconds_per_second;
/// The most subjects of exempt queries, also as a share of the roster.
constexpr int max_exempt_count = 48;
constexpr int exempt_roster_divisor = 8;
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
                           const TrackDemand& demand)
    : radio_(radio),
      table_(table),
      demand_(demand),
      peers_(radio.context),
      pacer_(radio),
      was_live_(radio.table.get_size()),
      is_open_(radio.table.get_size()) {}

void TrackFetcher::restart(LocalTimeUs now_us) {
  peers_.clear();
  pacer_.restart(now_us);
  pass_.reset();
  // A radio that has recovered leaves later gaps to the comparisons.
  first_pass_end_us_ = demand_.is_recovering ? no_timeout : first_pass_end_us_;
  due_us_ = no_timeout;
}

void TrackFetcher::update_live_subjects() {
  never_live_count_ = 0;
  for (RadioId subject = 0; subject < radio_.table.get_size(); ++subject) {
    was_live_[subject] = was_live_[subject] || subject == radio_.context.get_own_id() ||
                         (table_.get_version(EntryKind::track, subject, 0) == live_version &&
                          radio_.view.is_confirmed_since_boot(radio_.table[subject].track));
    never_live_count_ += was_live_[subject] ? 0 : 1;
  }
}

bool TrackFetcher::is_urgent() const {
  return demand_.is_urgent || (!has_completed_pass() && radio_.view.may_have_lost_positions());
}

bool TrackFetcher::is_deadline_near(LocalTimeUs now_us) const {
  return now_us < demand_.deadline_us + deadline_margin_us &&
         now_us + final_pass_us > demand_.deadline_us;
}

bool TrackFetcher::is_final_remainder(LocalTimeUs now_us, int subject_count) const {
  return subject_count > 0 && is_deadline_near(now_us) &&
         subject_count <=
             std::min(max_exempt_count, radio_.table.get_size() / exempt_roster_divisor);
}

bool TrackFetcher::is_exempt(LocalTimeUs now_us) const {
  return is_final_remainder(now_us, demand_.lacking_count) ||
         (!has_completed_pass() && is_final_remainder(now_us, never_live_count_));
}

void TrackFetcher::update_timers(LocalTimeUs now_us) {
  const bool is_overdue = !has_completed_pass() && !radio_.view.is_first_run() &&
                          now_us - max_overdue_us < demand_.deadline_us;
  if (!(demand_.is_recovering || is_overdue) || !table_.is_comparable(EntryKind::track)) {
    pass_.reset();
    due_us_ = no_timeout;
    return;
  }
  update_live_subjects();
  if (!pacer_.update_start(now_us)) {
    due_us_ = no_timeout;
  } else if (is_exempt(now_us) && !query_.is_awaiting_answer) {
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
  if (!pass_) {
    return false;
  }
  record_result(true);
  if (!answer.may_be_outdated && answer.entries.size() > 0) {
    pacer_.record_supply();
  }
  pass_->has_several_responders |= pass_->responder.value_or(answer.sender) != answer.sender;
  pass_->responder = answer.sender;
  std::fill(is_open_.begin() + answer.begin_index, is_open_.begin() + answer.end_index, false);
  next_index_ = answer.end_index;
  due_us_ = now_us + (answer.end_index < query_.end_index
                          ? pacer_.draw_answer_timeout_us()
                          : radio_.context.draw_delay_us(min_reply_delay_us));
  if (std::ranges::find(is_open_, true) != is_open_.end()) {
    return false;
  }
  const Pass pass = *pass_;
  pass_.reset();
  first_pass_end_us_ = pass.is_partial ? first_pass_end_us_ : std::min(first_pass_end_us_, now_us);
  pass_end_us_ = now_us;
  whole_pass_end_us_ = pass.is_partial ? whole_pass_end_us_ : now_us;
  return !pass.has_several_responders;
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
    peer->is_due &= !is_checked;
  }
}

void TrackFetcher::start_pass(LocalTimeUs now_us, const PeerTable::Peer& peer) {
  const LocalTimeUs final_us = demand_.deadline_us - final_pass_us;
  const bool is_final = now_us >= final_us && whole_pass_end_us_ < final_us;
  const bool may_broadcast = is_deadline_near(now_us) && broadcast_us_ < final_us &&
                             radio_.context.layout.get_group_size() == 1;
  // Subjects that an answered pass has left without evidence show that the neighbors differ, and
  // must not hold up all other subjects for good.
  const bool has_open_remainder = may_broadcast && has_completed_pass() &&
                                  pass_end_us_ > whole_pass_end_us_ && demand_.is_urgent;
  const bool is_broadcast = has_open_remainder || (may_broadcast && !is_final &&
                                                   difference_us_ > now_us - recent_difference_us);
  // The second pass is the first one that all neighbors in range may add to.
  const bool is_routine =
      peer.is_due && whole_pass_end_us_ < now_us - routine_pass_interval_us &&
      (whole_pass_end_us_ == first_pass_end_us_ || difference_us_ > whole_pass_end_us_);
  // A peer that is still catching up itself may get newer tracks until the deadline.
  const bool is_repeated = peer.may_be_outdated && radio_.view.may_have_lost_positions() &&
                           is_deadline_near(now_us) &&
                           whole_pass_end_us_ < now_us - repeated_pass_interval_us &&
                           get_restarted_share() < max_repeating_share;
  const bool is_whole = !has_completed_pass() || is_final || is_broadcast || is_routine;
  if (!is_whole && !is_repeated &&
      (!is_urgent() || pass_end_us_ > now_us - urgent_pass_interval_us)) {
    return;
  }
  const bool is_partial =
      (is_final_remainder(now_us, demand_.lacking_count) && !has_open_remainder) ||
      (!is_whole && is_urgent());
  pass_ = Pass{is_partial, is_partial ? demand_.has_dispute : is_broadcast,
               has_completed_pass() && (is_whole || is_partial)};
  broadcast_us_ = !is_partial && is_broadcast ? now_us : broadcast_us_;
  is_open_.assign(is_open_.size(), true);
}

bool TrackFetcher::fill_versions(ExchangeMessage& message) {
  const RadioId size = radio_.table.get_size();
  const bool is_partial = pass_ && pass_->is_partial;
  update_live_subjects();
  for (RadioId subject = 0; subject < size; ++subject) {
    is_open_[subject] = is_open_[subject] && !was_live_[subject] &&
                        (!is_partial || demand_.lacks_evidence[subject]);
  }
  const bool has_later_subject =
      std::find(is_open_.begin() + next_index_, is_open_.end(), true) != is_open_.end();
  RadioId subject = message.begin_index = has_later_subject ? next_index_ : 0;
  while (subject < size && (!is_open_[subject] ||
                            message.versions.append({subject, table_.get_held_version(subject)}))) {
    ++subject;
  }
  message.end_index = subject;
  return message.versions.size() > 0;
}

bool TrackFetcher::fill_message(LocalTimeUs now_us, ExchangeMessage& message) {
  record_result(false);
  if (const LocalTimeUs earliest_us =
          pacer_.get_earliest_us(is_urgent() && is_deadline_near(now_us));
      now_us < earliest_us && !is_exempt(now_us)) {
    due_us_ = earliest_us + pacer_.draw_jitter_us();
    return false;
  }
  const PeerTable::Peer* peer =
      pass_ && pass_->responder ? peers_.find_peer(*pass_->responder) : nullptr;
  peer = peer != nullptr && peer->failure_count == 0 && !peer->may_be_outdated
             ? peer
             : peers_.select_peer(now_us);
  // The subjects that lack evidence come first.
  if (pass_ && !pass_->is_partial && !pass_->needs_full_power &&
      is_final_remainder(now_us, demand_.lacking_count)) {
    pass_.reset();
  }
  if (peer != nullptr && !pass_) {
    start_pass(now_us, *peer);
  }
  if (peer == nullptr || !pass_ || !table_.is_comparable(EntryKind::track) ||
      !fill_versions(message)) {
    pass_.reset();
    due_us_ = no_timeout;
    return false;
  }
  message.step = ExchangeStep::query;
  message.peer = peer->id;
  message.is_open_query = pass_->is_open;
  const float margin_db =
      interference_margin_db + margin_db_per_failure * static_cast<float>(std::max<int>(
                                                           failure_level_, peer->failure_count));
  const RadioParameters& radio = radio_.context.provisioning.radio;
  // Where long slots are scarce, a frame at full power would wait for an idle one.
  const bool avoids_full_power =
      radio_.context.layout.get_group_size() > 1 && find_power_index(radio, peer->rssi_dbm) > 0;
  message.power_index = std::max<std::uint8_t>(
      avoids_full_power ? 1 : 0,
      pass_->needs_full_power ? 0 : find_power_index(radio, peer->rssi_dbm - margin_db));
  return true;
}

void TrackFetcher::record_sent(LocalTimeUs now_us, const ExchangeMessage& message,
                               std::int64_t airtime_us, bool was_deferred) {
  pacer_.record_query(now_us, airtime_us, message.power_index, was_deferred);
  pacer_.record_frame(now_us, airtime_us, is_urgent());
  query_ = {message.peer, message.end_index, true};
  due_us_ = now_us + pacer_.draw_answer_timeout_us();
}

}  // namespace ridgeline::core
