#include "scoring/tally.hpp"

#include <algorithm>

namespace ridgeline {
namespace {

void merge_value(LiveCount& total, const LiveCount& other) {
  total.add_entries(other.scored_count, other.live_count);
}

void merge_value(ClassTally& total, const ClassTally& other) {
  total.error_cm.merge_histogram(other.error_cm);
  total.radius_cm.merge_histogram(other.radius_cm);
}

void merge_value(RadioTally& total, const RadioTally& other) {
  merge_value(total.as_observer, other.as_observer);
  merge_value(total.as_subject, other.as_subject);
  total.sent_bytes += other.sent_bytes;
  total.peak_airtime_ns = std::max(total.peak_airtime_ns, other.peak_airtime_ns);
}

void merge_value(MinuteTally& total, const MinuteTally& other) {
  merge_value(total.entries, other.entries);
  std::transform(total.purpose_units.begin(), total.purpose_units.end(),
                 other.purpose_units.begin(), total.purpose_units.begin(), std::plus<>());
  total.sent_bytes += other.sent_bytes;
  total.second_count += other.second_count;
  total.relay_view_count += other.relay_view_count;
  total.unrecovered.add_entries(other.unrecovered);
  total.foot_error_m.merge_histogram(other.foot_error_m);
  total.foot_radius_m.merge_histogram(other.foot_radius_m);
  total.aboard_error_m.merge_histogram(other.aboard_error_m);
  total.aboard_radius_m.merge_histogram(other.aboard_radius_m);
  total.lowest_battery_share = std::min(total.lowest_battery_share, other.lowest_battery_share);
}

template <typename Element>
void merge_elements(std::vector<Element>& total, const std::vector<Element>& other) {
  total.resize(std::max(total.size(), other.size()));
  for (std::size_t index = 0; index < other.size(); ++index) {
    merge_value(total[index], other[index]);
  }
}

void merge_counts(std::map<std::string, std::uint64_t>& total,
                  const std::map<std::string, std::uint64_t>& other) {
  for (const auto& [reason, count] : other) {
    total[reason] += count;
  }
}

}  // namespace

void merge_tally(Tally& total, const Tally& other) {
  merge_elements(total.radios, other.radios);
  merge_elements(total.minutes, other.minutes);
  total.violations.merge_log(other.violations);
  total.view_count += other.view_count;
  total.frame_count += other.frame_count;
  total.relayed_bytes += other.relayed_bytes;
  total.recovered_regression_count += other.recovered_regression_count;
  total.unrecovered.add_entries(other.unrecovered);
  total.outdated.add_entries(other.outdated);
  merge_value(total.foot, other.foot);
  merge_value(total.aboard, other.aboard);
  for (const auto histogram :
       {&Tally::age_ds, &Tally::cold_start_s, &Tally::restart_s, &Tally::partition_heal_s,
        &Tally::connected_stale_s, &Tally::emergency_latency_s}) {
    (total.*histogram).merge_histogram(other.*histogram);
  }
  total.limit_fault_entry_count += other.limit_fault_entry_count;
  total.limit_fault_worst_excess_cm =
      std::max(total.limit_fault_worst_excess_cm, other.limit_fault_worst_excess_cm);
  for (const auto& [subject, seconds] : other.limit_fault_wrong_seconds) {
    total.limit_fault_wrong_seconds[subject].insert(seconds.begin(), seconds.end());
  }
  merge_counts(total.dropped_frames, other.dropped_frames);
  merge_counts(total.refusals, other.refusals);
}

}  // namespace ridgeline
