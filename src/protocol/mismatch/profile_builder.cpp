#include "protocol/mismatch/profile_builder.hpp"

#include <array>

namespace ridgeline::core {
namespace {

using Group = MismatchTable::Group;
using Member = MismatchTable::Member;

/// Enough for a hand crew. A larger group names those with an emergency and its lowest numbers.
constexpr std::size_t max_named_count = 24;

}  // namespace

bool ProfileBuilder::add_item(const ProfileRecord& record,
                              const std::optional<GroupRecord>& group) {
  const std::size_t item = item_count_++;
  if (item < first_item_ || next_item_ > 0) {
    return false;
  }
  const std::array<ProfileRecord, 2> records = {group.value_or(GroupRecord{}), record};
  if (!message_.append_records(std::span(records).last(group && group != last_group_ ? 2 : 1))) {
    next_item_ = item;
    return false;
  }
  last_group_ = group;
  return true;
}

void ProfileBuilder::add_own_group(LocalTimeUs now_us, const RadioState& radio,
                                   const MismatchTable& mismatches, const NoticeBridge& bridge,
                                   std::size_t parameter_index) {
  const RadioId own_id = radio.context.get_own_id();
  // Some differences let a part of the frames pass, and a live radio can then have either value.
  const bool is_separated = mismatches.has_member(now_us, [&](const Group& group,
                                                              const Member& member) {
    return group.record.parameter_index == parameter_index && !member.is_in_both_groups;
  }) || parameter_index == radio_count_parameter;
  const auto find_age_s = [&](RadioId subject) {
    return is_separated && subject != own_id ? find_live_age_s(radio, now_us, subject)
                                             : std::nullopt;
  };
  GroupRecord group{static_cast<std::uint8_t>(parameter_index),
                    get_parameter(radio.context, parameter_index).value, 1, bridge.hash_flags()};
  for (RadioId subject = 0; subject < radio.table.get_size(); ++subject) {
    group.size += find_age_s(subject) ? 1 : 0;
  }
  add_item(MemberRecord{own_id, 0, bridge.is_raised(own_id)}, group);
  std::size_t named_count = 1;
  for (const bool is_raised : {true, false}) {
    for (RadioId subject = 0; subject < radio.table.get_size() && named_count < max_named_count;
         ++subject) {
      if (const auto age_s = find_age_s(subject); age_s && bridge.is_raised(subject) == is_raised) {
        add_item(MemberRecord{subject, *age_s, is_raised}, group);
        ++named_count;
      }
    }
  }
}

void ProfileBuilder::add_announcement(LocalTimeUs now_us, const RadioState& radio,
                                      const MismatchTable& mismatches, NoticeBridge& bridge,
                                      ParameterSet parameters) {
  const std::uint16_t flags_hash = bridge.hash_flags();
  bool has_flag_difference = false;
  mismatches.visit_members(now_us, [&](const Group& group, const Member& /*member*/) {
    parameters.set(group.record.parameter_index);
    has_flag_difference = has_flag_difference || group.record.flags_hash != flags_hash;
  });
  for (std::size_t index = 0; index < get_parameter_count(); ++index) {
    if (parameters[index]) {
      add_own_group(now_us, radio, mismatches, bridge, index);
    }
  }
  if (has_flag_difference) {
    for (const RadioId subject : bridge.list_exports()) {
      if (const NoticeRecord record = bridge.make_record(subject); add_item(record)) {
        bridge.record_export(record);
      }
    }
  }
  for (HashRecord record; record.first_index < get_parameter_count();
       record.first_index += record.hashes.size()) {
    for (std::size_t offset = 0; offset < record.hashes.size(); ++offset) {
      record.hashes[offset] =
          hash_parameter(radio.context, record.first_index + offset, message_.get_header().clock_s);
    }
    add_item(record);
  }
}

void ProfileBuilder::add_relay(LocalTimeUs now_us, const MismatchTable& mismatches,
                               int max_copy_weight) {
  mismatches.visit_members(now_us, [&](const Group& group, const Member& member) {
    if (member.copy_weight < max_copy_weight) {
      add_item(MismatchTable::make_record(now_us, member), group.record);
    } else {
      ++item_count_;
    }
  });
}

}  // namespace ridgeline::core
