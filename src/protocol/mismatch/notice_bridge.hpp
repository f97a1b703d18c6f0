#pragma once

#include <cstddef>
#include <cstdint>

#include "protocol/mismatch/mismatch_table.hpp"
#include "protocol/node/radio_state.hpp"
#include "protocol/platform/bounded_list.hpp"
#include "protocol/wire/profile_frame.hpp"

namespace ridgeline::core {

/// Passes notices between this radio's table and groups with another profile. An announcement
/// states the raises, and a group that holds a newer clear answers with it.
class NoticeBridge {
 public:
  static constexpr std::size_t max_export_count = 32;
  using SubjectList = InlineList<RadioId, 2 * max_export_count>;

  NoticeBridge(RadioState& radio, const MismatchTable& mismatches)
      : radio_(radio), mismatches_(mismatches) {}

  /// See `GroupRecord::flags_hash`.
  [[nodiscard]] std::uint16_t hash_flags() const;
  [[nodiscard]] bool is_raised(RadioId subject) const;
  /// `record` must come from a fresh frame of another group.
  void import_notice(LocalTimeUs now_us, const NoticeRecord& record);
  /// Returns the subjects whose notices the next announcement states.
  [[nodiscard]] SubjectList list_exports() const;
  [[nodiscard]] NoticeRecord make_record(RadioId subject) const;
  /// A radio of the own group has stated `record`.
  void record_export(const NoticeRecord& record);
  /// A radio of the own group has sent an announcement.
  void finish_announcement();

 private:
  [[nodiscard]] bool is_same_radio(LocalTimeUs now_us, const NoticeRecord& record) const;

  RadioState& radio_;
  const MismatchTable& mismatches_;
  /// The subjects for which another group has stated an outdated raise.
  InlineList<RadioId, max_export_count> outdated_subjects_;
  /// Among more than `max_export_count` raises, each announcement continues the last one.
  RadioId first_subject_ = 0;
  RadioId next_first_subject_ = 0;
};

}  // namespace ridgeline::core
