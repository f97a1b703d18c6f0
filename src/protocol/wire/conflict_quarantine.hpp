#pragma once

#include <array>
#include <cstdint>

#include "protocol/wire/codeword.hpp"

namespace ridgeline::core {

/// Selects the reports that a radio must neither hold nor name, because they exist in two variants
/// and would make each parity block that names them undecodable.
///
/// A first conflict excludes that report. A conflict in another report of the same subject within
/// `repeat_round_count` rounds indicates a lasting cause, such as a duplicate radio number. It
/// excludes the subject for `exclusion_round_count` rounds, so that its entry turns stale.
class ConflictQuarantine {
 public:
  static constexpr int repeat_round_count = 4;
  static constexpr int exclusion_round_count = 20;
  /// With more conflicting subjects, the exclusion that ends first is forgotten.
  static constexpr int max_subject_count = 16;

  explicit ConflictQuarantine(int radio_count) : radio_count_(radio_count) {}

  /// Takes `SliceResult::conflict_index`. Returns true if this excludes the whole subject.
  bool record_conflict(ReportIndex index);
  [[nodiscard]] bool is_excluded(ReportIndex index) const {
    return index <= max_excluded_index_ && contains_index(index);
  }
  /// True while all reports of the subject of `index` are excluded, and until a lasting cause would
  /// have renewed that.
  [[nodiscard]] bool has_lasting_conflict(ReportIndex index) const;
  /// Required after a clock step, which changes the meaning of the indexes.
  void clear() { *this = ConflictQuarantine(radio_count_); }

 private:
  /// One subject's reports from `first_index` to `last_index`.
  struct Exclusion {
    ReportIndex first_index = -1;
    ReportIndex last_index = -1;
  };

  [[nodiscard]] bool contains_index(ReportIndex index) const;

  int radio_count_;
  ReportIndex max_excluded_index_ = -1;
  std::array<Exclusion, max_subject_count> exclusions_{};
};

}  // namespace ridgeline::core
