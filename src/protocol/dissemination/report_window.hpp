#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "protocol/dissemination/gossip_context.hpp"
#include "protocol/platform/index_ring.hpp"
#include "protocol/platform/task.hpp"
#include "protocol/state/subject_table.hpp"
#include "protocol/wire/conflict_quarantine.hpp"
#include "protocol/wire/gossip_message.hpp"
#include "protocol/wire/report_batch.hpp"

namespace ridgeline::core::gossip {

struct Report {
  /// 0 without `has_codeword`.
  Codeword codeword = 0;
  /// The columns that may lack it.
  ColumnMask demand = 0;
  /// The start of the wait that adds to the urgency. A later time postpones a request.
  TimeCs since_cs = 0;
  RadioId subject = 0;
  bool has_codeword : 1 = false;
  bool is_keyframe : 1 = false;
  /// A neighbor has named it as held.
  bool is_offered : 1 = false;
  /// That was before the next report of its subject.
  bool was_offered_in_time : 1 = false;
  /// This radio lacks it or its base, and asks for that.
  bool is_requested : 1 = false;
  /// It was excluded. Unlike the quarantine, this cannot overflow, so a flood of conflicts ends.
  bool has_conflict : 1 = false;
  /// A neighbor has asked for it again while its first request was unserved.
  bool has_repeated_request : 1 = false;
  /// Implies that it is another radio's report, is held, and that its subject needs no anchor. It
  /// spares the frequent cases the access to the subject's state.
  bool is_applied : 1 = false;
  /// Of its codeword.
  std::uint8_t width = 0;
};

/// The codewords of the recent rounds, by index. It applies each to the subject table as soon as
/// its base is there, and marks the gaps as requested.
class ReportWindow {
 public:
  ReportWindow(const GossipContext& context, SubjectTable& table);

  /// Forgets all reports. After a clock step, an index may stand for another report than before.
  void clear();
  /// Forgets the reports before `end_index`, and takes none of them again.
  void drop_reports(ReportIndex end_index);
  /// Makes room for the reports before `end_index`, with the given initial demand.
  void advance(ReportIndex end_index, ColumnMask demand);
  /// Follows the changes that other components have made to the subject's track.
  void apply_reports(RadioId subject);

  /// The number of reports that a digest can name.
  [[nodiscard]] int get_size() const { return size_; }
  [[nodiscard]] ReportIndex get_begin() const { return begin_index_; }
  [[nodiscard]] ReportIndex get_end() const { return end_index_; }
  /// Returns the last argument of `drop_reports`, or 0.
  [[nodiscard]] ReportIndex get_dropped_end() const { return dropped_end_index_; }
  [[nodiscard]] bool contains(ReportIndex index) const {
    return index >= begin_index_ && index < end_index_;
  }
  /// Returns the last report of `subject` before the end, which can precede the window.
  [[nodiscard]] ReportIndex get_last_index(RadioId subject) const {
    const int radio_count = context_.radio_count;
    return end_index_ - 1 - (end_index_ - 1 + radio_count - subject) % radio_count;
  }
  /// True if the subject's next report is in the window too.
  [[nodiscard]] bool is_old(ReportIndex index) const {
    return index + context_.radio_count < end_index_;
  }
  /// Requires `contains(index)`.
  Report& operator[](ReportIndex index) { return reports_[get_position(index)]; }
  const Report& operator[](ReportIndex index) const { return reports_[get_position(index)]; }
  [[nodiscard]] const Codeword* find_codeword(ReportIndex index) const {
    if (!contains(index)) {
      return nullptr;
    }
    const Report& report = (*this)[index];
    return report.has_codeword ? &report.codeword : nullptr;
  }

  /// Calls `visit(entry, report)` for each of `entries`, last to first, without a branch. Requires
  /// that the window contains their reports.
  template <typename Visit>
  void visit_entries(const Digest& digest, std::span<const DigestEntry> entries, Visit visit) {
    Report* const reports = reports_.data();
    const auto last_position = static_cast<std::ptrdiff_t>(digest.end_index - 1 - lap_begin_);
    const std::ptrdiff_t size = size_;
    for (std::size_t index = entries.size(); index-- > 0;) {
      const std::ptrdiff_t position = last_position - entries[index].depth;
      visit(entries[index], reports[position < 0 ? position + size : position]);
    }
  }
  /// Has the effect of `batch.fill_reports` with this store.
  void fill_batch(ReportIndex first_index, std::span<const std::uint16_t> offsets,
                  ReportBatch& batch) const;

  /// Returns the first report of `subject` that is not applied, or -1 if its track is no base.
  [[nodiscard]] ReportIndex get_next_index(RadioId subject) const { return next_indexes_[subject]; }
  /// True if no report that can still arrive applies to the subject's track.
  [[nodiscard]] bool needs_anchor(RadioId subject) const {
    const ReportIndex next_index = next_indexes_[subject];
    return next_index < std::max(begin_index_, dropped_end_index_) ||
           (next_index < end_index_ && (*this)[next_index].has_codeword);
  }
  /// True if the report takes an anchor. A gap that has lasted for two rounds may never close: the
  /// neighbors can have skipped that report by an anchor. Nor does one after a track from before a
  /// leap correction, which has cleared the neighbors' windows too.
  [[nodiscard]] bool is_baseless(ReportIndex index) const {
    const RadioId subject = (*this)[index].subject;
    const ReportIndex gap = index - next_indexes_[subject];
    return needs_anchor(subject) || gap >= 2 * context_.radio_count ||
           (gap > 0 && !table_.has_current_time(subject));
  }
  /// Only an applied step counts as held. Otherwise a step after a gap would spread, and every
  /// receiver would request the gap from neighbors that lack it too.
  [[nodiscard]] ReportStatus get_status(ReportIndex index) const {
    const Report& report = (*this)[index];
    if (report.is_applied) {
      return ReportStatus::held;
    }
    if (!report.has_codeword) {
      return ReportStatus::lacking;
    }
    if (index < next_indexes_[report.subject] || report.subject == context_.own_id) {
      return ReportStatus::held;
    }
    return is_baseless(index) ? ReportStatus::baseless : ReportStatus::lacking;
  }

  /// Returns true if the report is new, and is now the last one applied to its subject's track.
  bool store_report(ReportIndex index, Codeword codeword);
  /// Replaces whatever another radio with this number has reported.
  void store_own_report(ReportIndex index, Codeword codeword, ColumnMask demand);
  /// Forgets a report of which neighbors hold another variant; see `ConflictQuarantine`. Returns
  /// false if it is outside the window, or was excluded before.
  bool exclude_report(ReportIndex index);
  [[nodiscard]] bool has_lasting_conflict(RadioId subject) const {
    return quarantine_.has_lasting_conflict(end_index_ - end_index_ % context_.radio_count +
                                            subject);
  }
  /// True if radios may have applied another variant of an own report that precedes `index`, and no
  /// keyframe has followed that they accept.
  [[nodiscard]] bool has_own_conflict(ReportIndex index) const {
    const ReportIndex previous_index = index - context_.radio_count;
    return previous_index < own_conflict_end_index_ || quarantine_.is_excluded(previous_index);
  }
  /// Merges an anchor that came in plain. Returns true if it is newer than the held track.
  bool merge_anchor(RadioId subject, const Track& track);
  void request_report(ReportIndex index);
  /// Requests the next report of each subject if its sample is older than `delay_s`.
  void request_overdue_reports(float delay_s);
  void add_demand(ReportIndex index, ColumnMask columns) {
    (*this)[index].demand |= columns;
    active_.insert(index);
  }

  /// Hides the cache misses on the reports that most digests name, and on those that come next.
  void prefetch_recent_reports() const;
  /// Calls `visit(index)` for each *active* report before `end_index`, oldest first: one that is
  /// requested, or has a codeword and is in demand. `visit` must not activate another report.
  template <typename Visit>
  void visit_active_reports(ReportIndex end_index, Visit visit) {
    end_index = std::min(end_index, end_index_);
    prefetch_active_reports(end_index);
    visit_active_reports(begin_index_, end_index, visit);
  }
  /// The same for the whole window, in slices.
  template <typename Visit>
  Task<> visit_active_reports(Slicer& slicer, Visit visit) {
    constexpr ReportIndex slice_size = 256;
    prefetch_active_reports(end_index_);
    for (ReportIndex begin = begin_index_; begin < end_index_; begin += slice_size) {
      visit_active_reports(begin, std::min(begin + slice_size, end_index_), visit);
      co_await slicer.check_slice();
    }
  }
  /// The same for a range within the window.
  template <typename Visit>
  void visit_active_reports(ReportIndex begin_index, ReportIndex end_index, Visit visit) {
    active_.visit_indexes(begin_index, end_index, [&](ReportIndex index) {
      const Report& report = (*this)[index];
      const bool is_active = report.is_requested || (report.has_codeword && report.demand != 0);
      if (is_active) {
        visit(index);
      }
      return is_active;
    });
  }

 private:
  [[nodiscard]] std::size_t get_position(ReportIndex index) const {
    // A microcontroller computes 32 bits in a third of the instructions.
    const auto position = static_cast<std::ptrdiff_t>(index - lap_begin_);
    return static_cast<std::size_t>(position >= 0 ? position : position + size_);
  }
  void prefetch_active_reports(ReportIndex end_index);
  [[nodiscard]] ReportIndex find_next_index(RadioId subject) const;
  /// Calls `visit(index)` for the subject's reports in the window, newest first.
  template <typename Visit>
  void visit_subject_reports(RadioId subject, Visit visit);
  void set_codeword(ReportIndex index, Codeword codeword);
  bool merge_track(RadioId subject, const Track& track, bool is_keyframe);
  void request_gaps(ReportIndex index);

  const GossipContext& context_;
  SubjectTable& table_;
  int size_;
  /// A ring, in which `lap_begin_` is at position 0.
  std::vector<Report> reports_;
  /// A superset of the active reports.
  IndexRing active_;
  std::vector<ReportIndex> next_indexes_;
  ConflictQuarantine quarantine_;
  /// The window's end when this radio last learned of a conflict in an own report.
  ReportIndex own_conflict_end_index_ = -1;
  ReportIndex dropped_end_index_ = 0;
  ReportIndex lap_begin_ = 0;
  ReportIndex begin_index_ = 0;
  ReportIndex end_index_ = 0;
};

}  // namespace ridgeline::core::gossip
