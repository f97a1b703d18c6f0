#include "protocol/mismatch/profile_exchange.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ridgeline::core {
namespace {

using Change = MismatchTable::Change;

/// A frame is fresh if one of its clocks is this close to the receiver's.
constexpr std::uint32_t clock_tolerance_s = 30;
constexpr LocalTimeUs sample_timeout_us = 5 * microseconds_per_second;
/// A radio without GNSS time refuses all slotted frames. They count once its raise is this old.
constexpr int raise_timeout_s = 20;

constexpr LocalTimeUs response_window_us = 3 * microseconds_per_second;
constexpr LocalTimeUs contact_timeout_us = 130 * microseconds_per_second;
/// The interval between announcements doubles from the first value: to the second while another
/// group is heard, and to the third while they get no answer.
constexpr LocalTimeUs min_interval_us = 5 * microseconds_per_second;
constexpr LocalTimeUs contact_interval_us = 40 * microseconds_per_second;
constexpr LocalTimeUs unanswered_interval_us = 120 * microseconds_per_second;
/// An announcement that follows the own group's within this is its answer, and gets none.
constexpr LocalTimeUs answer_timeout_us = 15 * microseconds_per_second;

/// Members that are only refreshed are relayed at most once in the first interval. To repair lost
/// relays, they repeat after a change at an interval that doubles up to the second.
constexpr LocalTimeUs min_relay_interval_us = 20 * microseconds_per_second;
constexpr LocalTimeUs max_relay_interval_us = 60 * microseconds_per_second;
/// A listener omits a member that a near neighbor or this many others have repeated.
constexpr int max_copy_weight = 3;
constexpr double near_margin_db = 15;

std::uint32_t get_uptime_s(LocalTimeUs now_us) {
  return static_cast<std::uint32_t>(now_us / microseconds_per_second);
}

}  // namespace

ProfileExchange::ProfileExchange(RadioState& radio)
    : radio_(radio), codec_(radio.context.provisioning.key) {}

void ProfileExchange::record_sample(const GnssSample& sample) {
  const Provisioning& provisioning = radio_.context.provisioning;
  clock_offset_s_ =
      static_cast<std::uint32_t>(sample.unix_time_s) - get_uptime_s(sample.local_time_us);
  has_gnss_clock_ = true;
  is_outside_incident_ =
      sample.unix_time_s < provisioning.incident_start_unix_s ||
      sample.unix_time_s > provisioning.incident_start_unix_s + provisioning.incident_duration_s;
}

void ProfileExchange::record_slotted_frame(LocalTimeUs now_us, bool is_authentic) {
  const GnssClock& clock = radio_.clock;
  // Any other refusal may be due to this radio's clock.
  if (is_authentic || unconfirmed_raise_s_ >= raise_timeout_s ||
      (clock.has_time() ? clock.has_update_since(now_us - sample_timeout_us) &&
                              !clock.is_contradicted() && !clock.is_abandoned(now_us)
                        : is_outside_incident_)) {
    refusals_.record_frame(is_authentic);
  }
}

bool ProfileExchange::is_current_clock(LocalTimeUs now_us, std::uint32_t clock_s) const {
  return clock_offset_s_ &&
         clock_s - (*clock_offset_s_ + get_uptime_s(now_us)) + clock_tolerance_s <=
             2 * clock_tolerance_s;
}

bool ProfileExchange::receive_frame(LocalTimeUs now_us, const ReceivedFrame& frame) {
  codec_.set_key(radio_.link.get_keys().get_current_key());
  std::optional<ProfileMessage> message = codec_.open_message(frame.payload);
  if (!message) {
    return false;
  }
  const ProfileHeader header = message->get_header();
  const bool is_fresh =
      is_current_clock(now_us, header.clock_s) || is_current_clock(now_us, header.peer_clock_s);
  const bool is_own_group = header.profile_hash == hash_profile(radio_.context, header.clock_s);
  if (!is_current_clock(now_us, header.clock_s) && (!is_own_group || !peer_offset_s_)) {
    peer_offset_s_ = header.clock_s - get_uptime_s(now_us);
  }
  // The own profile includes the incident's start, so its frames are from no other incident.
  const bool is_trusted = is_fresh || !has_gnss_clock_;
  if (!is_own_group && !header.is_relayed) {
    receive_other_announcement(now_us, *message, is_fresh);
  } else if (is_own_group && is_trusted && header.is_relayed) {
    receive_relay(now_us, *message, frame.rssi_dbm);
  } else if (is_own_group && is_trusted) {
    receive_own_announcement(now_us, *message);
  }
  return true;
}

void ProfileExchange::receive_own_announcement(LocalTimeUs now_us, ProfileMessage& message) {
  bool has_own_flags = true;
  while (const std::optional<ProfileRecord> record = message.take_record()) {
    if (const auto* notice = std::get_if<NoticeRecord>(&*record)) {
      bridge_.record_export(*notice);
    } else if (const auto* group = std::get_if<GroupRecord>(&*record)) {
      has_own_flags = group->flags_hash == bridge_.hash_flags();
    }
  }
  // The sender may have yet to receive the flag that this radio is about to announce.
  if (has_own_flags && (next_item_ == 0 || is_relaying_)) {
    finish_announcement(now_us);
  }
}

bool ProfileExchange::compare_hashes(const HashRecord& record, std::uint32_t salt) {
  for (std::size_t offset = 0; offset < record.hashes.size(); ++offset) {
    const std::size_t index = record.first_index + offset;
    if (index < get_parameter_count() &&
        record.hashes[offset] != hash_parameter(radio_.context, index, salt)) {
      differing_parameters_.set(index);
      return true;
    }
  }
  return false;
}

Change ProfileExchange::merge_member(LocalTimeUs now_us, const std::optional<GroupRecord>& group,
                                     const MemberRecord& member, int copy_weight) {
  if (!group || group->parameter_index >= get_parameter_count() || !std::isfinite(group->value) ||
      group->value == get_parameter(radio_.context, group->parameter_index).value) {
    return Change::none;
  }
  return mismatches_.merge_member(now_us, *group, member, copy_weight);
}

void ProfileExchange::receive_other_announcement(LocalTimeUs now_us, ProfileMessage& message,
                                                 bool is_fresh) {
  Change change = Change::none;
  std::optional<GroupRecord> group;
  bool has_difference = false;
  bool has_notice = false;
  while (std::optional<ProfileRecord> record = message.take_record()) {
    if (const auto* hashes = std::get_if<HashRecord>(&*record)) {
      has_difference = has_difference || compare_hashes(*hashes, message.get_header().clock_s);
    } else if (const auto* next_group = std::get_if<GroupRecord>(&*record)) {
      group = *next_group;
    } else if (auto* member = std::get_if<MemberRecord>(&*record); member != nullptr && is_fresh) {
      member->is_in_both_groups = find_live_age_s(radio_, now_us, member->radio).has_value();
      change = std::max(change, merge_member(now_us, group, *member, 0));
    } else if (const auto* notice = std::get_if<NoticeRecord>(&*record);
               notice != nullptr && is_fresh && mismatches_.may_have_members(now_us)) {
      bridge_.import_notice(now_us, *notice);
      has_notice = true;
    }
  }
  if (is_fresh) {
    contact_end_us_ = now_us + contact_timeout_us;
    periodic_announcement_us_ =
        std::min(periodic_announcement_us_, now_us + contact_interval_us * 3 / 2);
  }
  if (change >= Change::flags) {
    announcement_interval_us_ = 0;
  }
  // A notice that is repeated soon after a change shows that the answer was lost.
  if (change >= Change::flags || (has_notice && announcement_interval_us_ < contact_interval_us) ||
      last_announcement_us_ < now_us - answer_timeout_us) {
    request_announcement(now_us);
  }
  request_relay(now_us, change);
}

void ProfileExchange::receive_relay(LocalTimeUs now_us, ProfileMessage& message, float rssi_dbm) {
  const bool is_near =
      rssi_dbm >= radio_.context.provisioning.radio.sensitivity_dbm + near_margin_db;
  const int copy_weight = is_near && !is_relay_ ? max_copy_weight : 1;
  Change change = Change::none;
  std::optional<GroupRecord> group;
  while (const std::optional<ProfileRecord> record = message.take_record()) {
    if (const auto* next_group = std::get_if<GroupRecord>(&*record)) {
      group = *next_group;
    } else if (const auto* member = std::get_if<MemberRecord>(&*record)) {
      change = std::max(change, merge_member(now_us, group, *member, copy_weight));
    }
  }
  request_relay(now_us, change);
}

LocalTimeUs ProfileExchange::draw_response_time_us(LocalTimeUs now_us) const {
  return now_us + min_delay_us +
         static_cast<LocalTimeUs>(radio_.context.draw_response_share() * response_window_us);
}

void ProfileExchange::request_announcement(LocalTimeUs now_us) {
  if (announcement_us_ == no_timeout) {
    announcement_us_ = draw_response_time_us(now_us);
  }
}

void ProfileExchange::request_relay(LocalTimeUs now_us, Change change) {
  if (change >= Change::flags) {
    relay_interval_us_ = 0;
  }
  const LocalTimeUs earliest_us =
      change == Change::refresh ? std::max(now_us, last_relay_us_ + min_relay_interval_us) : now_us;
  if (change != Change::none && relay_us_ > earliest_us + min_delay_us + 2 * response_window_us) {
    // Relays go first, since they reach every radio with the fewest frames.
    relay_us_ = draw_response_time_us(earliest_us + (is_relay_ ? 0 : response_window_us));
  }
}

void ProfileExchange::update_timers(LocalTimeUs now_us, bool is_relay) {
  is_relay_ = is_relay;
  refusals_.update_rates();
  NodeStatus status;
  radio_.emergency.fill_status(status);
  const bool is_raise_unconfirmed =
      status.is_emergency_requested &&
      (status.emergency_delivery != EmergencyDelivery::echoed ||
       radio_.table.get_notice(radio_.context.get_own_id()).is_provisional);
  unconfirmed_raise_s_ = static_cast<std::uint8_t>(
      is_raise_unconfirmed ? std::min(unconfirmed_raise_s_ + 1, raise_timeout_s) : 0);
  if (mismatches_.may_have_members(now_us)) {
    const std::uint16_t flags_hash = bridge_.hash_flags();
    mismatches_.update_own_request(now_us, status.is_emergency_requested, flags_hash);
    if (std::exchange(flags_hash_, flags_hash) != flags_hash && has_contact(now_us)) {
      announcement_interval_us_ = 0;
      request_announcement(now_us);
    }
  }
  if (now_us >= periodic_announcement_us_ && (refusals_.has_excess() || has_contact(now_us))) {
    request_announcement(now_us);
  }
}

void ProfileExchange::finish_announcement(LocalTimeUs now_us) {
  // The frames of one announcement, and those of hidden neighbors, count once.
  if (last_announcement_us_ < now_us - min_interval_us || announcement_interval_us_ == 0) {
    const bool is_resumed = last_announcement_us_ < now_us - 4 * unanswered_interval_us;
    announcement_interval_us_ =
        std::clamp(is_resumed ? 0 : 2 * announcement_interval_us_, min_interval_us,
                   has_contact(now_us) ? contact_interval_us : unanswered_interval_us);
  }
  // It repeats soon after the groups agree too, because a distant requester accepts only an
  // agreement whose age, with its margin for each hop, is less than that of its request.
  periodic_announcement_us_ = now_us + radio_.context.draw_delay_us(announcement_interval_us_);
  last_announcement_us_ = now_us;
  announcement_us_ = no_timeout;
  differing_parameters_.reset();
  refusals_.clear_excess();
  bridge_.finish_announcement();
}

LocalTimeUs ProfileExchange::get_next_timeout() const {
  const LocalTimeUs retry_us = sender_.get_retry_time_us();
  return next_item_ > 0 ? retry_us : std::max(retry_us, std::min(announcement_us_, relay_us_));
}

ProfileHeader ProfileExchange::make_header(LocalTimeUs now_us) {
  if (!clock_offset_s_) {
    clock_offset_s_ = static_cast<std::uint32_t>(radio_.context.platform.get_random());
  }
  const std::uint32_t clock_s = *clock_offset_s_ + get_uptime_s(now_us);
  return {is_relaying_, clock_s, peer_offset_s_.value_or(*clock_offset_s_) + get_uptime_s(now_us),
          hash_profile(radio_.context, clock_s),
          static_cast<std::uint32_t>(radio_.context.platform.get_random())};
}

void ProfileExchange::handle_timeout(LocalTimeUs now_us) {
  FrameLink& link = radio_.link;
  sender_.forget_pending_frame();
  if (next_item_ == 0) {
    is_relaying_ = announcement_us_ > now_us;
  }
  if (const LocalTimeUs wait_us = link.draw_unslotted_wait_us(now_us); wait_us > 0) {
    sender_.set_retry_time(now_us + wait_us);
    return;
  }
  const std::size_t capacity = link.request_unslotted_capacity(now_us, min_profile_frame_bytes);
  ProfileMessage message(make_header(now_us), capacity);
  ProfileBuilder builder(message, next_item_);
  if (is_relaying_) {
    builder.add_relay(now_us, mismatches_, max_copy_weight);
  } else {
    builder.add_announcement(now_us, radio_, mismatches_, bridge_, differing_parameters_);
  }
  if (!message.has_records()) {
    finish_frame(now_us, 0);
    return;
  }
  std::array<std::uint8_t, max_profile_frame_bytes> buffer{};
  codec_.set_key(link.get_keys().get_current_key());
  pending_next_item_ = builder.get_next_item();
  if (sender_.send_frame(now_us, codec_.seal_message(message, buffer)) ==
      UnslottedSender::Outcome::sent) {
    finish_frame(now_us, pending_next_item_);
  }
}

void ProfileExchange::handle_transmit_result(LocalTimeUs now_us, LocalTimeUs start_us,
                                             bool is_sent) {
  if (sender_.take_result(start_us, is_sent) && is_sent) {
    finish_frame(now_us, pending_next_item_);
  }
}

void ProfileExchange::finish_frame(LocalTimeUs now_us, std::size_t next_item) {
  next_item_ = next_item;
  sender_.reset_attempts();
  if (next_item_ > 0) {
    return;
  }
  if (!is_relaying_) {
    finish_announcement(now_us);
    return;
  }
  mismatches_.reset_copies();
  last_relay_us_ = now_us;
  relay_interval_us_ = std::clamp(2 * relay_interval_us_, min_interval_us, max_relay_interval_us);
  relay_us_ = mismatches_.may_have_members(now_us)
                  ? now_us + radio_.context.draw_delay_us(relay_interval_us_)
                  : no_timeout;
}

void ProfileExchange::update_delivery(LocalTimeUs now_us, NodeStatus& status) const {
  const std::optional<bool> is_delivered =
      mismatches_.is_own_request_delivered(now_us, status.is_emergency_requested);
  if (is_delivered && status.emergency_delivery >= EmergencyDelivery::sent) {
    status.emergency_delivery = *is_delivered ? EmergencyDelivery::echoed : EmergencyDelivery::sent;
  }
}

}  // namespace ridgeline::core
