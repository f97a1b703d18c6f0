#include "protocol/mismatch/notice_bridge.hpp"

#include <algorithm>

#include "protocol/mismatch/profile.hpp"
#include "protocol/platform/hash.hpp"

namespace ridgeline::core {
namespace {

constexpr std::int64_t bound_modulus = std::int64_t{1} << NoticeRecord::bound_bit_count;

/// Returns the incident time nearest to the start whose Unix time has the low bits `bound_bits`.
IncidentTimeS restore_bound_s(std::uint32_t bound_bits, std::int64_t start_unix_s) {
  const std::int64_t remainder_s = (bound_bits - start_unix_s) & (bound_modulus - 1);
  if (bound_bits == 0 || (remainder_s > max_verified_time_s && remainder_s < bound_modulus / 2)) {
    return 0;
  }
  return remainder_s > max_verified_time_s ? 1 : std::max(1, static_cast<int>(remainder_s));
}

}  // namespace

bool NoticeBridge::is_raised(RadioId subject) const {
  return radio_.table.get_notice(subject).notice.is_raised;
}

std::uint16_t NoticeBridge::hash_flags() const {
  std::uint64_t hash = 0;
  for (RadioId subject = 0; subject < radio_.table.get_size(); ++subject) {
    hash ^= is_raised(subject) ? mix_bits(subject) : 0;
  }
  return static_cast<std::uint16_t>(hash);
}

/// Under another roster size, a number can belong to a radio of each group.
bool NoticeBridge::is_same_radio(LocalTimeUs now_us, const NoticeRecord& record) const {
  using Group = MismatchTable::Group;
  using Member = MismatchTable::Member;
  if (!mismatches_.has_member(now_us, [](const Group& group, const Member& /*member*/) {
        return group.record.parameter_index == radio_count_parameter;
      })) {
    return true;
  }
  const bool is_listed = mismatches_.has_member(
      now_us,
      [&](const Group& /*group*/, const Member& member) { return member.radio == record.subject; });
  return record.subject != radio_.context.get_own_id() &&
         !find_live_age_s(radio_, now_us, record.subject) && (record.is_raised || is_listed);
}

void NoticeBridge::import_notice(LocalTimeUs now_us, const NoticeRecord& record) {
  const std::int64_t start_unix_s = radio_.context.provisioning.incident_start_unix_s;
  const std::int64_t time_s = record.unix_time_s == 0 ? 1 : record.unix_time_s - start_unix_s;
  if (record.subject >= radio_.table.get_size() || time_s > max_notice_time_s) {
    return;
  }
  const Notice held = radio_.table.get_notice(record.subject).notice;
  Notice notice{.time_s = static_cast<IncidentTimeS>(std::max<std::int64_t>(1, time_s)),
                .is_raised = record.is_raised,
                .sequence = record.sequence,
                .lineage = record.lineage,
                .lineage_root = record.lineage_root,
                .is_provisional_raise = record.is_provisional_raise};
  notice.latest_time_s =
      record.is_provisional_raise ? restore_bound_s(record.bound_bits, start_unix_s) : 0;
  // Requests from before this radio's start all get the time 1, and are ordered by their arrival.
  const bool is_before_start = time_s < 1 && held.time_s == 1;
  if (is_before_start) {
    notice.sequence = held.make_successor(record.is_raised).sequence;
  }
  const bool is_repetition = is_before_start ? held.is_raised == notice.is_raised : held == notice;
  if (!is_repetition && is_same_radio(now_us, record)) {
    if (record.subject == radio_.context.get_own_id()) {
      radio_.emergency.receive_notice(notice, false);
    } else {
      radio_.table.merge_notice(record.subject, notice);
    }
  }
  if (record.is_raised && !is_raised(record.subject) && held.time_s > 0 &&
      std::ranges::count(outdated_subjects_, record.subject) == 0) {
    outdated_subjects_.append(record.subject);
  }
}

NoticeBridge::SubjectList NoticeBridge::list_exports() const {
  SubjectList subjects;
  const RadioId radio_count = radio_.table.get_size();
  for (RadioId offset = 0; offset < radio_count && subjects.size() < max_export_count; ++offset) {
    if (const auto subject = static_cast<RadioId>((first_subject_ + offset) % radio_count);
        is_raised(subject)) {
      subjects.append(subject);
    }
  }
  const RadioId own_id = radio_.context.get_own_id();
  if (!is_raised(own_id) && radio_.emergency.get_notice().time_s > 0) {
    subjects.append(own_id);
  }
  for (const RadioId subject : outdated_subjects_) {
    if (subject != own_id && !is_raised(subject)) {
      subjects.append(subject);
    }
  }
  return subjects;
}

NoticeRecord NoticeBridge::make_record(RadioId subject) const {
  const Notice& notice = radio_.table.get_notice(subject).notice;
  const std::int64_t start_unix_s = radio_.context.provisioning.incident_start_unix_s;
  return {subject,
          notice.is_raised,
          notice.is_provisional_raise,
          static_cast<std::uint32_t>(notice.time_s == 1 ? 0 : start_unix_s + notice.time_s),
          notice.sequence,
          notice.lineage,
          notice.lineage_root,
          static_cast<std::uint32_t>(notice.latest_time_s == 0
                                         ? 0
                                         : (start_unix_s + notice.latest_time_s) % bound_modulus)};
}

void NoticeBridge::record_export(const NoticeRecord& record) {
  if (record.is_raised) {
    next_first_subject_ = static_cast<RadioId>(record.subject + 1);
  }
}

void NoticeBridge::finish_announcement() {
  first_subject_ = next_first_subject_;
  outdated_subjects_.resize(0);
}

}  // namespace ridgeline::core
