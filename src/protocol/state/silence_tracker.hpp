#pragma once

#include <algorithm>
#include <vector>

#include "protocol/state/subject_table.hpp"

namespace ridgeline::core {

/// True if no report of `subject` has arrived for so long that its entry is stale. Requests for
/// recent reports then cannot bring its final one, which only a query for last known positions can.
[[nodiscard]] bool has_long_silence(const Schedule& schedule, Cycle cycle, const Subject& subject);

/// Detects the subjects that fall silent or report again. A subject that reports again shows that
/// the radio has regained contact with others, which may hold newer last known positions.
class SilenceTracker {
 public:
  SilenceTracker(const Schedule& schedule, const SubjectTable& table)
      : schedule_(schedule),
        table_(table),
        is_silent_(table.get_size(), true),
        was_silent_(table.get_size(), true) {}

  /// Once per round, calls `handle_change(subject, is_silent)` for the changes of the round before.
  /// That delay lets the reports of a healed partition arrive first.
  template <typename Handler>
  void start_cycle(Cycle cycle, Handler handle_change) {
    const int round_count = (cycle - scan_cycle_) / schedule_.get_shard_count();
    if (round_count == 0) {
      return;
    }
    scan_cycle_ = cycle;
    for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
      if (is_silent_[subject] != was_silent_[subject]) {
        handle_change(subject, is_silent_[subject]);
      }
      // A radio that was paused has missed the silence.
      was_silent_[subject] = is_silent_[subject] || round_count > request_depth;
      is_silent_[subject] = has_long_silence(schedule_, cycle, table_[subject]);
    }
  }

  /// These return the results of the last scan.
  [[nodiscard]] bool is_silent(RadioId subject) const { return is_silent_[subject]; }
  [[nodiscard]] bool has_silent_subject() const {
    return std::find(is_silent_.begin(), is_silent_.end(), true) != is_silent_.end();
  }

 private:
  const Schedule& schedule_;
  const SubjectTable& table_;
  /// Indexed by subject: the results of the last scan and of the one before.
  std::vector<bool> is_silent_;
  std::vector<bool> was_silent_;
  Cycle scan_cycle_ = never;
};

}  // namespace ridgeline::core
