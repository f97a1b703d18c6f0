#include "protocol/dissemination/report_window.hpp"

#include <algorithm>
#include <cassert>
#include <cmath>

#include "protocol/platform/prefetch.hpp"

namespace ridgeline::core::gossip {
namespace {

/// Old steps are cheaper than the anchors that would replace them. In a longer window, a
/// congested mesh spends its frames on reports that are stale when they arrive.
constexpr float window_round_count = 3.5;
/// Old rounds add little to a batch, and the keyframes of a cold start take four to spread.
constexpr float batch_window_round_count = 6;
/// Delays an anchor request while a keyframe may arrive.
constexpr float keyframe_wait_s = 5;

int count_window_reports(const GossipContext& context) {
  const auto count = static_cast<int>(
      std::lerp(window_round_count, batch_window_round_count, context.large_roster_share) *
      static_cast<float>(context.radio_count));
  return std::clamp<int>(count, bitmap_unit, UINT16_MAX);
}

}  // namespace

ReportWindow::ReportWindow(const GossipContext& context, SubjectTable& table)
    : context_(context),
      table_(table),
      size_(count_window_reports(context)),
      reports_(static_cast<std::size_t>(size_)),
      active_(reports_.size()),
      next_indexes_(static_cast<std::size_t>(context.radio_count), -1),
      quarantine_(context.radio_count) {}

void ReportWindow::clear() {
  lap_begin_ = begin_index_ = end_index_ = dropped_end_index_ = 0;
  quarantine_.clear();
  own_conflict_end_index_ = -1;
  for (RadioId subject = 0; subject < context_.radio_count; ++subject) {
    next_indexes_[subject] = find_next_index(subject);
  }
}

void ReportWindow::drop_reports(ReportIndex end_index) {
  dropped_end_index_ = end_index;
  for (ReportIndex index = begin_index_; index < std::min(end_index, end_index_); ++index) {
    (*this)[index] = {.subject = (*this)[index].subject};
  }
}

void ReportWindow::advance(ReportIndex end_index, ColumnMask demand) {
  if (end_index <= end_index_) {
    return;
  }
  const ReportIndex size = get_size();
  begin_index_ = std::max<ReportIndex>(0, end_index - size);
  if (end_index > lap_begin_ + size) {
    lap_begin_ = (end_index - 1) / size * size;
  }
  ReportIndex index = std::max(end_index_, begin_index_);
  auto subject = static_cast<RadioId>(index % context_.radio_count);
  for (; index < end_index; ++index) {
    Report& report = (*this)[index] = Report{};
    report.demand = demand;
    report.subject = subject;
    subject = subject + 1 < context_.radio_count ? subject + 1 : 0;
  }
  end_index_ = end_index;
}

void ReportWindow::prefetch_recent_reports() const {
  static constexpr std::size_t future_count = 16;
  const auto prefetch_around = [](auto values, std::size_t position, std::size_t past_count) {
    const std::size_t begin = position - std::min(position, past_count);
    prefetch_values(
        values.subspan(begin, std::min(position + future_count, values.size()) - begin));
  };
  prefetch_around(std::span(reports_), static_cast<std::size_t>(end_index_ - lap_begin_), 160);
  prefetch_around(std::span(next_indexes_),
                  static_cast<std::size_t>(end_index_ % context_.radio_count), 64);
}

void ReportWindow::prefetch_active_reports(ReportIndex end_index) {
  // A microcontroller has no data cache.
  if constexpr (sizeof(void*) == 8) {
    active_.visit_indexes(begin_index_, end_index, [&](ReportIndex index) {
      const Report& report = (*this)[index];
      prefetch_line(&report.demand);
      prefetch_line(&report.width);
      return true;
    });
  }
}

void ReportWindow::fill_batch(ReportIndex first_index, std::span<const std::uint16_t> offsets,
                              ReportBatch& batch) const {
  if (offsets.empty() || !contains(first_index + offsets.front()) ||
      !contains(first_index + offsets.back())) {
    batch.fill_reports(first_index, offsets, *this);
    return;
  }
  // Which reports are held is unpredictable, so this loop has no branches.
  const Report* const reports = reports_.data();
  const ReportIndex first_position = first_index - lap_begin_;
  const ReportIndex size = size_;
  batch.load_reports(first_index, offsets, [=](std::uint16_t offset) {
    const ReportIndex position = first_position + offset;
    const Report& report = reports[position + (position >> 63U & size)];
    return std::pair<Codeword, bool>(report.codeword, report.has_codeword);
  });
}

ReportIndex ReportWindow::find_next_index(RadioId subject) const {
  const std::optional<ReportIndex> index =
      table_.has_base(subject)
          ? context_.layout.find_report(subject, table_[subject].track.confirmed_time_s)
          : std::nullopt;
  return index ? *index + context_.radio_count : -1;
}

template <typename Visit>
void ReportWindow::visit_subject_reports(RadioId subject, Visit visit) {
  for (ReportIndex index = get_last_index(subject); index >= begin_index_;
       index -= context_.radio_count) {
    visit(index);
  }
}

void ReportWindow::apply_reports(RadioId subject) {
  const ReportIndex old_index = next_indexes_[subject];
  ReportIndex& index = next_indexes_[subject] = find_next_index(subject);
  bool is_blocked = false;
  for (; subject != context_.own_id && contains(index) && (*this)[index].has_codeword;
       index += context_.radio_count) {
    Report& report = (*this)[index];
    const std::optional<Step> step =
        context_.code.decode_step(report.codeword, table_[subject].track);
    if (!step) {
      is_blocked = true;
      break;
    }
    table_.apply_step(subject, *step);
    assert(table_[subject].track.confirmed_time_s == context_.layout.get_report_time_s(index) &&
           "a step applies only to the track of one round earlier");
    report.since_cs = context_.now_cs;
    report.is_applied = true;
  }
  if (is_blocked || index < old_index) [[unlikely]] {
    visit_subject_reports(subject,
                          [this](ReportIndex other) { (*this)[other].is_applied = false; });
  }
}

bool ReportWindow::merge_anchor(RadioId subject, const Track& track) {
  return merge_track(subject, track, false);
}

bool ReportWindow::merge_track(RadioId subject, const Track& track, bool is_keyframe) {
  if (subject == context_.own_id) {
    return false;
  }
  const ReportIndex old_next_index = next_indexes_[subject];
  table_.merge_anchor(subject, track);
  apply_reports(subject);
  const ReportIndex next_index = next_indexes_[subject];
  if (next_index <= old_next_index) {
    return false;
  }
  const int radio_count = context_.radio_count;
  const bool has_base = !needs_anchor(subject);
  visit_subject_reports(subject, [&](ReportIndex index) {
    Report& report = (*this)[index];
    // The neighbors need a keyframe and the steps after it, but no earlier report.
    if (index + radio_count < next_index &&
        (!is_keyframe || context_.layout.get_report_time_s(index) < track.confirmed_time_s)) {
      report.demand = 0;
    }
    if (report.has_codeword) {
      report.since_cs = context_.now_cs;
      report.is_applied = has_base && index < next_index;
    }
  });
  return true;
}

void ReportWindow::set_codeword(ReportIndex index, Codeword codeword) {
  Report& report = (*this)[index];
  report.codeword = codeword;
  report.is_keyframe = context_.code.is_keyframe(codeword);
  report.width = static_cast<std::uint8_t>(context_.get_width(codeword));
  report.has_codeword = true;
  report.is_requested = false;
  report.since_cs = context_.now_cs;
  active_.insert(index);
}

void ReportWindow::store_own_report(ReportIndex index, Codeword codeword, ColumnMask demand) {
  apply_reports(context_.own_id);
  if (contains(index) && !quarantine_.is_excluded(index)) {
    set_codeword(index, codeword);
    (*this)[index].demand = demand;
  }
}

bool ReportWindow::exclude_report(ReportIndex index) {
  if (!contains(index) || (*this)[index].has_conflict || quarantine_.is_excluded(index)) {
    return false;
  }
  quarantine_.record_conflict(index);
  const RadioId subject = (*this)[index].subject;
  own_conflict_end_index_ = subject == context_.own_id ? end_index_ : own_conflict_end_index_;
  for (ReportIndex later = index; later < end_index_; later += context_.radio_count) {
    if (quarantine_.is_excluded(later)) {
      (*this)[later] = {.subject = subject, .has_conflict = true};
    }
  }
  return true;
}

bool ReportWindow::store_report(ReportIndex index, Codeword codeword) {
  if (!contains(index) || index < dropped_end_index_ || (*this)[index].has_codeword ||
      quarantine_.is_excluded(index)) {
    return false;
  }
  set_codeword(index, codeword);
  Report& report = (*this)[index];
  const RadioId subject = report.subject;
  if (index + context_.radio_count < next_indexes_[subject]) {
    report.demand = 0;
  }
  if (report.is_keyframe) {
    if (const std::optional<Track> track =
            context_.code.decode_keyframe(codeword, context_.layout.get_report_time_s(index))) {
      merge_track(subject, *track, true);
    }
  }
  apply_reports(subject);
  if (!report.is_applied && subject != context_.own_id) {
    if (index < next_indexes_[subject]) {
      report.is_applied = !needs_anchor(subject);
    } else {
      context_.node.platform.count_refusal(Refusal::anchor_missing, 1);
      request_gaps(index);
    }
  }
  return index + context_.radio_count == next_indexes_[subject];
}

void ReportWindow::request_gaps(ReportIndex index) {
  Report& report = (*this)[index];
  if (!needs_anchor(report.subject)) {
    for (ReportIndex gap = next_indexes_[report.subject]; gap < index;
         gap += context_.radio_count) {
      if (!(*this)[gap].has_codeword) {
        request_report(gap);
      }
    }
  }
  if (!is_baseless(index)) {
    return;
  }
  request_report(index);
  // An earlier report that a neighbor has offered may be the keyframe.
  const ReportIndex previous = index - context_.radio_count;
  if (contains(previous) && !(*this)[previous].has_codeword && (*this)[previous].is_requested) {
    report.since_cs += to_centiseconds(keyframe_wait_s);
  }
}

void ReportWindow::request_report(ReportIndex index) {
  Report& report = (*this)[index];
  if (!report.is_requested && index >= dropped_end_index_ && !quarantine_.is_excluded(index)) {
    report.is_requested = true;
    report.since_cs = context_.now_cs;
  }
  active_.insert(index);
}

void ReportWindow::request_overdue_reports(float delay_s) {
  for (const ReportIndex index : next_indexes_) {
    if (contains(index) && !(*this)[index].has_codeword &&
        (*this)[index].subject != context_.own_id &&
        context_.get_elapsed_s(100 * context_.layout.get_report_time_s(index)) > delay_s) {
      request_report(index);
    }
  }
}

}  // namespace ridgeline::core::gossip
