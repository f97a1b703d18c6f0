#include "episode.hpp"

#include <algorithm>
#include <cmath>

#include "medium/time.hpp"
#include "protocol/wire/frame_cipher.hpp"
#include "scoring/histogram.hpp"

namespace ridgeline::time_table {
namespace {

/// The mean coded size of an absolute position.
constexpr double anchor_bytes = 3.3;

}  // namespace

Episode::Episode(Phase phase, double start_s, std::vector<RadioId> observers,
                 std::vector<RadioId> subjects, const Scenario& scenario, const BitMatrix& links)
    : phase_(phase),
      start_s_(start_s),
      observers_(std::move(observers)),
      subjects_(std::move(subjects)),
      scenario_(&scenario),
      pairs_(scenario.get_radio_count() * subjects_.size()) {
  for (std::size_t index = 0; index < subjects_.size(); ++index) {
    const auto hop_counts = count_hops(links, scenario.get_radio_count(), subjects_[index]);
    for (const RadioId observer : observers_) {
      pairs_[observer * subjects_.size() + index].hop_count = hop_counts[observer];
      missing_count_ += hop_counts[observer] > 0 ? 1 : 0;
    }
  }
}

bool Episode::is_shown(const MapEntry& entry, std::int64_t time_us) const {
  if (phase_ == emergency) {
    return entry.has_emergency;
  }
  if (phase_ != report) {
    return entry.status == EntryStatus::live;
  }
  // `age_ms` includes a margin for the clock's error, and 1 s for a receiver with a latency.
  const double margin_s = scenario_->gnss.latency_ms > 0 ? 1.5 : 0.5;
  return (entry.status == EntryStatus::live || entry.status == EntryStatus::stale) &&
         to_seconds(time_us) - entry.age_ms / 1000.0 + margin_s >= start_s_;
}

void Episode::record_view(const ObserverView& view) {
  for (std::size_t index = 0; index < subjects_.size(); ++index) {
    Pair& pair = pairs_[view.observer * subjects_.size() + index];
    if (pair.shown_s == never_s && is_shown(view.entries[subjects_[index]], view.time_us)) {
      pair.shown_s = static_cast<float>(to_seconds(view.time_us));
      missing_count_ -= pair.hop_count > 0 ? 1 : 0;
    }
  }
}

double Episode::get_limit_s(int subject_count, int hop_count) const {
  const RadioParameters& radio = scenario_->radio;
  const double byte_s = 8.0 / radio.bitrate_bps;
  const double framing_s = (radio.overhead_bytes + core::tag_bytes) * byte_s;
  const double position_bytes = subject_count * anchor_bytes;
  const double frame_count =
      std::ceil(position_bytes / (radio.max_payload_bytes - core::tag_bytes));
  const double hop_s = framing_s + anchor_bytes * byte_s + radio.turnaround_ms / 1000;
  // Only in a cold start does no radio hold another's position, so that each must send a frame.
  const double receive_s =
      position_bytes * byte_s + framing_s * (phase_ == cold_start ? subject_count : frame_count);
  return receive_s + (hop_count - 1) * hop_s + scenario_->storage.sync_ms / 1000;
}

LastPair Episode::describe_pair(std::size_t pair_index, const BitMatrix& links) const {
  const auto observer = static_cast<RadioId>(pair_index / subjects_.size());
  const std::size_t subject_index = pair_index % subjects_.size();
  const RadioId subject = subjects_[subject_index];
  const RadioId radio_count = scenario_->get_radio_count();
  LastPair last{observer, pairs_[pair_index].hop_count, count_links(links, observer),
                count_hops(links, radio_count, subject)[observer] == unreachable, std::nullopt};
  const double shown_s = pairs_[pair_index].shown_s;
  double first_s = shown_s;
  double neighbor_s = shown_s;
  for (RadioId radio = 0; radio < radio_count; ++radio) {
    const double time_s = radio == subject ? never_s : get_shown_s(radio, subject_index);
    first_s = std::min(first_s, time_s);
    neighbor_s = links.test_cell(observer, radio) ? std::min(neighbor_s, time_s) : neighbor_s;
  }
  if (shown_s != never_s) {
    last.stages_s = {first_s - start_s_, neighbor_s - first_s, shown_s - neighbor_s};
  }
  return last;
}

std::optional<EpisodeResult> Episode::find_result(const BitMatrix& links) const {
  EpisodeResult result;
  std::vector<double> finished_s;
  std::vector<double> limits_s;
  std::optional<std::size_t> last_index;
  for (const RadioId observer : observers_) {
    double shown_s = start_s_;
    int subject_count = 0;
    int hop_count = 0;
    for (std::size_t index = observer * subjects_.size(); index < (observer + 1) * subjects_.size();
         ++index) {
      // An entry that the first view showed, as on the own side of a merge, needed no airtime.
      const Pair& pair = pairs_[index];
      if (pair.hop_count > 0 && pair.shown_s > start_s_) {
        shown_s = std::max<double>(shown_s, pair.shown_s);
        ++subject_count;
        hop_count = std::max(hop_count, pair.hop_count);
        last_index = last_index && pairs_[*last_index].shown_s >= pair.shown_s ? last_index : index;
      }
    }
    if (subject_count > 0) {
      finished_s.push_back(shown_s - start_s_);
      limits_s.push_back(get_limit_s(subject_count, hop_count));
      result.mean_link_count += count_links(links, observer);
    }
  }
  if (!last_index) {
    return std::nullopt;
  }
  std::ranges::sort(finished_s);
  std::ranges::sort(limits_s);
  for (std::size_t index = 0; index < finished_percents.size(); ++index) {
    const auto rank =
        divide_rounding_up<std::size_t>(finished_s.size() * finished_percents[index], 100) - 1;
    result.finished_s[index] = finished_s[rank];
    result.limits_s[index] = limits_s[rank];
  }
  result.mean_link_count /= static_cast<double>(finished_s.size());
  result.last = describe_pair(*last_index, links);
  return result;
}

}  // namespace ridgeline::time_table
