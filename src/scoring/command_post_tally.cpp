#include "scoring/command_post_tally.hpp"

#include <algorithm>
#include <functional>
#include <limits>
#include <numeric>

namespace ridgeline {
namespace {

double get_share(std::uint64_t part, std::uint64_t total) {
  return total == 0 ? std::numeric_limits<double>::quiet_NaN()
                    : static_cast<double>(part) / static_cast<double>(total);
}

}  // namespace

std::vector<GapCause> rank_causes(const SecondsByCause& seconds) {
  std::vector<GapCause> causes;
  for (std::size_t index = 0; index < seconds.size(); ++index) {
    if (seconds[index] > 0) {
      causes.push_back(static_cast<GapCause>(index));
    }
  }
  std::ranges::stable_sort(causes, std::greater(), [&](GapCause cause) {
    return seconds.at(static_cast<std::size_t>(cause));
  });
  return causes;
}

void GroupVisibility::add_group(const GroupVisibility& other) {
  if (person_count == 0 || other.longest_silence.duration_s > longest_silence.duration_s) {
    longest_silence = other.longest_silence;
  }
  person_count += other.person_count;
  second_count += other.second_count;
  gap_count += other.gap_count;
  std::ranges::transform(gap_seconds, other.gap_seconds, gap_seconds.begin(), std::plus());
}

double GroupVisibility::get_live_share() const {
  return get_share(second_count - std::reduce(gap_seconds.begin(), gap_seconds.end()),
                   second_count);
}

double GroupVisibility::get_gap_share(GapCause cause) const {
  return get_share(gap_seconds.at(static_cast<std::size_t>(cause)), second_count);
}

}  // namespace ridgeline
