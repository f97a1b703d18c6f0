#include "protocol/mismatch/mismatch_table.hpp"

#include <algorithm>
#include <utility>

#include "protocol/mismatch/profile.hpp"

namespace ridgeline::core {
namespace {

/// Outlasts three lost announcements, and the relaying after them.
constexpr int expiry_s = 240;
/// Times that differ by less stem from the same announcement: each hop rounds the age up.
constexpr int min_refresh_s = 10;
/// A member this much older than a record has missed an announcement. It yields to another radio,
/// and to a later parameter of its own radio, whose first difference must have been fixed.
constexpr int replacement_age_s = 60;

std::int32_t get_uptime_s(LocalTimeUs now_us) {
  return static_cast<std::int32_t>(now_us / microseconds_per_second);
}

bool is_same_group(const GroupRecord& first, const GroupRecord& second) {
  return first.parameter_index == second.parameter_index && first.value == second.value;
}

}  // namespace

std::optional<int> find_live_age_s(const RadioState& radio, LocalTimeUs now_us, RadioId subject) {
  if (!radio.clock.has_time() || subject >= radio.table.get_size()) {
    return std::nullopt;
  }
  const IncidentTimeS time_s = radio.table[subject].track.confirmed_time_s;
  const std::int64_t age_s = radio.clock.get_time_us(now_us) / microseconds_per_second - time_s;
  return time_s != no_time && age_s >= 0 && age_s * 1000 < stale_age_ms
             ? std::optional(static_cast<int>(age_s))
             : std::nullopt;
}

bool MismatchTable::may_have_members(LocalTimeUs now_us) const {
  return get_uptime_s(now_us) - newest_time_s_ < expiry_s;
}

bool MismatchTable::is_current(LocalTimeUs now_us, const Member& member) const {
  const int age_s = get_uptime_s(now_us) - member.time_s;
  return age_s < expiry_s &&
         (member.is_in_both_groups ||
          find_live_age_s(radio_, now_us, member.radio).value_or(age_s) >= age_s);
}

bool MismatchTable::is_group_used(LocalTimeUs now_us, std::size_t group_index) const {
  return std::ranges::any_of(members_, [&](const Member& member) {
    return member.group_index == group_index && is_current(now_us, member);
  });
}

MismatchTable::Group* MismatchTable::find_group(LocalTimeUs now_us, const GroupRecord& record) {
  Group* free_group = nullptr;
  for (std::size_t index = 0; index < groups_.size(); ++index) {
    if (is_same_group(groups_[index].record, record)) {
      return &groups_[index];
    }
    if (free_group == nullptr && !is_group_used(now_us, index)) {
      free_group = &groups_[index];
    }
  }
  return free_group;
}

MismatchTable::Member* MismatchTable::find_member(LocalTimeUs now_us, const GroupRecord& group,
                                                  const MemberRecord& record) {
  auto* member = std::ranges::find(members_, record.radio, &Member::radio);
  if (member != members_.end()) {
    return member;
  }
  // Emergencies come first, and then the small groups, which most likely have the wrong value.
  const auto get_priority = [&](const Member& candidate) {
    return std::tuple(is_current(now_us, candidate), candidate.has_emergency,
                      -groups_[candidate.group_index].record.size, candidate.time_s);
  };
  member = std::ranges::min_element(members_, {}, get_priority);
  return get_priority(*member) < std::tuple(true, record.has_emergency, -group.size,
                                            get_uptime_s(now_us) - record.age_s - replacement_age_s)
             ? member
             : nullptr;
}

MismatchTable::Change MismatchTable::update_group(std::size_t group_index, const Group& next,
                                                  bool is_new_group) {
  Group& group = groups_[group_index];
  if (is_new_group) {
    std::ranges::replace_if(
        members_, [&](const Member& member) { return member.group_index == group_index; },
        Member{});
    group = next;
    return Change::new_group;
  }
  if (next.time_s <= group.time_s) {
    return Change::none;
  }
  group.time_s = next.time_s;
  const GroupRecord previous = std::exchange(group.record, next.record);
  return previous.flags_hash == next.record.flags_hash ? Change::none : Change::flags;
}

MismatchTable::Change MismatchTable::merge_member(LocalTimeUs now_us, const GroupRecord& group,
                                                  const MemberRecord& record, int copy_weight) {
  Member next{get_uptime_s(now_us) - record.age_s, record.radio, 0, record.has_emergency,
              record.is_in_both_groups};
  Group* const held_group = find_group(now_us, group);
  if (held_group == nullptr || record.radio == radio_.context.get_own_id() ||
      !is_current(now_us, next)) {
    return Change::none;
  }
  next.group_index = static_cast<std::uint8_t>(held_group - groups_.data());
  const bool is_new_group = !is_group_used(now_us, next.group_index);
  Member* const member = find_member(now_us, group, record);
  const bool is_known =
      member != nullptr && member->radio == record.radio && is_current(now_us, *member);
  const int advance_s = is_known ? next.time_s - member->time_s : expiry_s;
  const std::uint8_t held_index =
      is_known ? groups_[member->group_index].record.parameter_index : group.parameter_index;
  if (is_new_group && member == nullptr) {
    return Change::none;
  }
  if (group.parameter_index > held_index && advance_s < replacement_age_s) {
    return Change::none;
  }

  Change change = update_group(next.group_index, {group, next.time_s}, is_new_group);
  if (member == nullptr) {
    return change;
  }
  if (advance_s > 0 || group.parameter_index < held_index) {
    const bool has_new_flag = next.has_emergency != (is_known && member->has_emergency);
    const Change refresh = advance_s >= min_refresh_s ? Change::refresh : Change::none;
    change = std::max(change, has_new_flag ? Change::flags : refresh);
    next.copy_weight = change == Change::none ? member->copy_weight : 0;
    *member = next;
    newest_time_s_ = std::max(newest_time_s_, next.time_s);
  } else if (is_new_group) {
    return Change::none;
  }
  if (advance_s > -min_refresh_s && held_group->record.flags_hash == group.flags_hash) {
    member->copy_weight =
        static_cast<std::uint8_t>(std::min<int>(member->copy_weight + copy_weight, UINT8_MAX));
  }
  return change;
}

void MismatchTable::reset_copies() {
  for (Member& member : members_) {
    member.copy_weight = 0;
  }
}

void MismatchTable::update_own_request(LocalTimeUs now_us, bool is_raised,
                                       std::uint16_t flags_hash) {
  const bool is_new_request = std::exchange(is_own_flag_raised_, is_raised) != is_raised;
  own_request_time_s_ = is_new_request ? get_uptime_s(now_us) : own_request_time_s_;
  for (Group& group : groups_) {
    group.has_own_request =
        !is_new_request && (group.has_own_request || (group.record.flags_hash == flags_hash &&
                                                      group.time_s >= own_request_time_s_));
  }
}

std::optional<bool> MismatchTable::is_own_request_delivered(LocalTimeUs now_us,
                                                            bool is_raised) const {
  std::optional<bool> is_delivered;
  visit_members(now_us, [&](const Group& group, const Member& /*member*/) {
    is_delivered = is_delivered.value_or(is_raised == is_own_flag_raised_) && group.has_own_request;
  });
  return is_delivered;
}

MemberRecord MismatchTable::make_record(LocalTimeUs now_us, const Member& member) {
  // The extra second keeps a member from staying current by circulating.
  return {member.radio, get_uptime_s(now_us) + 1 - member.time_s, member.has_emergency,
          member.is_in_both_groups};
}

std::size_t MismatchTable::get_mismatches(LocalTimeUs now_us,
                                          std::span<SettingMismatch> mismatches) const {
  std::size_t count = 0;
  visit_members(now_us, [&](const Group& group, const Member& member) {
    if (count < mismatches.size()) {
      const SettingValue own = get_parameter(radio_.context, group.record.parameter_index);
      mismatches[count++] = {member.radio, group.record.size,  member.has_emergency,
                             own.name,     group.record.value, own.value};
    }
  });
  return count;
}

}  // namespace ridgeline::core
