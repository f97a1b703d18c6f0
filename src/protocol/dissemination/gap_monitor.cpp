#include "protocol/dissemination/gap_monitor.hpp"

#include <algorithm>

namespace ridgeline::core::gossip {
namespace {

constexpr int gap_round_count = 2;
/// A radio catches up from this many subjects with a gap, down to the next count.
constexpr int start_gap_count = 200;
constexpr int end_gap_count = 30;

}  // namespace

ReportIndex GapMonitor::get_gap_end(RadioId subject) const {
  const ReportIndex next_index = window_.get_next_index(subject);
  return next_index < 0 ? subject : next_index + ReportIndex{gap_round_count} * context_.radio_count;
}

bool GapMonitor::has_gap(RadioId subject) const {
  const int radio_count = context_.radio_count;
  const ReportIndex min_index = std::max(get_gap_end(subject), window_.get_end() - 3 * radio_count);
  if (min_index >= window_.get_end()) {
    return false;
  }
  const ReportIndex last_index = window_.get_end() - 1;
  for (ReportIndex index = last_index - (last_index + radio_count - subject) % radio_count;
       index >= min_index; index -= radio_count) {
    if (window_[index].is_offered) {
      return true;
    }
  }
  return false;
}

void GapMonitor::update_state() {
  // Until the first keyframes have left the window, they serve the subjects without a track.
  const bool has_keyframes = context_.get_elapsed_s(context_.start_cs) * context_.radio_count <
                             window_.get_size() * context_.round_s;
  int count = 0;
  for (RadioId subject = 0; subject < context_.radio_count && context_.layout.get_group_size() > 1;
       ++subject) {
    count += (!has_keyframes || window_.get_next_index(subject) >= 0) && has_gap(subject) ? 1 : 0;
  }
  gap_count = count;
  is_catching_up_ = count > (is_catching_up_ ? end_gap_count : start_gap_count);
}

}  // namespace ridgeline::core::gossip
