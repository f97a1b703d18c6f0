#include "scoring/report.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <string_view>

#include "scoring/budget_checks.hpp"

namespace ridgeline {
namespace {

constexpr double no_value = std::numeric_limits<double>::quiet_NaN();

template <typename Numerator, typename Denominator>
double get_ratio(Numerator numerator, Denominator denominator) {
  return denominator > 0 ? static_cast<double>(numerator) / static_cast<double>(denominator)
                         : no_value;
}

double get_live_share(const LiveCount& count) {
  return get_ratio(count.live_count, count.scored_count);
}

template <typename Element>
double get_worst_live_share(const std::vector<Element>& elements, LiveCount Element::*count) {
  double worst_share = no_value;
  for (const Element& element : elements) {
    worst_share = std::fmin(worst_share, get_live_share(element.*count));
  }
  return worst_share;
}

/// Sums of `MinuteTally` over the run.
struct RunTotals {
  LiveCount entries;
  PurposeTally purpose_units{};
  std::uint64_t sent_bytes = 0;
  std::uint64_t second_count = 0;
  std::uint64_t relay_view_count = 0;
  double lowest_battery_share = 1;
};

RunTotals sum_minutes(const std::vector<MinuteTally>& minutes) {
  RunTotals totals;
  for (const MinuteTally& minute : minutes) {
    totals.entries.add_entries(minute.entries.scored_count, minute.entries.live_count);
    std::transform(totals.purpose_units.begin(), totals.purpose_units.end(),
                   minute.purpose_units.begin(), totals.purpose_units.begin(), std::plus<>());
    totals.sent_bytes += minute.sent_bytes;
    totals.second_count += minute.second_count;
    totals.relay_view_count += minute.relay_view_count;
    totals.lowest_battery_share =
        std::min(totals.lowest_battery_share, minute.lowest_battery_share);
  }
  return totals;
}

Accuracy build_accuracy(const Tally& tally, const LiveCount& entries) {
  return {.live_share = get_live_share(entries),
          .worst_subject_live_share = get_worst_live_share(tally.radios, &RadioTally::as_subject),
          .worst_observer_live_share = get_worst_live_share(tally.radios, &RadioTally::as_observer),
          .worst_minute_live_share = get_worst_live_share(tally.minutes, &MinuteTally::entries),
          .foot_error_p50_m = tally.foot.error_cm.get_percentile(50) / 100,
          .foot_error_p95_m = tally.foot.error_cm.get_percentile(95) / 100,
          .foot_radius_p50_m = tally.foot.radius_cm.get_percentile(50) / 100,
          .foot_radius_p95_m = tally.foot.radius_cm.get_percentile(95) / 100,
          .aboard_error_p95_m = tally.aboard.error_cm.get_percentile(95) / 100,
          .aboard_radius_p95_m = tally.aboard.radius_cm.get_percentile(95) / 100,
          .age_p50_s = tally.age_ds.get_percentile(50) / 10,
          .age_p95_s = tally.age_ds.get_percentile(95) / 10,
          .age_p99_s = tally.age_ds.get_percentile(99) / 10};
}

std::vector<ContractRow> build_contract(const Report& report, const ScoringSetup& setup) {
  const ContractSettings& contract = setup.contract;
  struct Limits {
    std::string_view key;
    double value = 0;
    bool is_minimum = false;
    std::array<double, accuracy_column_names.size()> by_column{};
  };
  const bool is_small = setup.get_person_count() <= small_roster_size;
  const AccuracyColumn column =
      contract.accuracy.value_or(is_small ? AccuracyColumn::standard : AccuracyColumn::large);
  const double max_bytes = contract.max_bytes_per_radio_minute.value_or(is_small ? 120 : 70);
  const Accuracy& accuracy = report.accuracy;
  const std::array<Limits, 10> table = {{
      {"live_share", accuracy.live_share, true, {0.995, 0.995, 0.99}},
      {"worst_subject_live_share", accuracy.worst_subject_live_share, true, {0.98, 0.95, 0.95}},
      {"worst_observer_live_share", accuracy.worst_observer_live_share, true, {0.98, 0.95, 0.95}},
      {"worst_minute_live_share", accuracy.worst_minute_live_share, true, {0.97, 0.97, 0.95}},
      {"foot_error_p95_m", accuracy.foot_error_p95_m, false, {20, 25, 40}},
      {"foot_radius_p50_m", accuracy.foot_radius_p50_m, false, {60, 75, 160}},
      {"foot_radius_p95_m", accuracy.foot_radius_p95_m, false, {120, 200, 400}},
      {"aboard_error_p95_m", accuracy.aboard_error_p95_m, false, {150, 200, 600}},
      {"aboard_radius_p95_m", accuracy.aboard_radius_p95_m, false, {600, 1000, 2000}},
      {"bytes_per_radio_minute",
       report.bytes_per_radio_minute,
       false,
       {max_bytes, max_bytes, max_bytes}},
  }};
  std::vector<ContractRow> rows;
  for (const Limits& limits : table) {
    const double limit = limits.by_column.at(static_cast<std::size_t>(column));
    const bool is_missed = limits.is_minimum ? limits.value < limit : limits.value > limit;
    rows.push_back({std::string(limits.key), limits.value, limit, limits.is_minimum, !is_missed});
  }
  return rows;
}

DurationSummary summarize_durations(const Histogram& durations_s) {
  return {durations_s.get_count(), durations_s.get_infinite_count(), durations_s.get_percentile(50),
          durations_s.get_percentile(99), durations_s.get_percentile(100)};
}

LimitFaultSummary summarize_limit_faults(const Tally& tally) {
  Histogram durations_s;
  for (const auto& [subject, seconds] : tally.limit_fault_wrong_seconds) {
    std::uint32_t duration_s = 0;
    for (const IncidentTimeS second : seconds) {
      ++duration_s;
      if (!seconds.contains(second + 1)) {
        durations_s.add_value(duration_s);
        duration_s = 0;
      }
    }
  }
  return {tally.limit_fault_wrong_seconds.size(), tally.limit_fault_entry_count,
          static_cast<double>(tally.limit_fault_worst_excess_cm) / 100,
          summarize_durations(durations_s)};
}

BytesByPurpose build_bytes_by_purpose(const PurposeTally& units, double radio_minutes) {
  BytesByPurpose bytes;
  for (std::size_t index = 0; index < units.size(); ++index) {
    bytes.emplace(index == 0 ? "overhead" : purpose_names.at(index - 1),
                  get_ratio(units.at(index), purpose_units_per_byte * radio_minutes));
  }
  return bytes;
}

double get_channel_use(const ScoringSetup& setup, std::uint64_t sent_bytes, double duration_s) {
  return get_ratio(sent_bytes * 8, setup.radio.bitrate_bps * duration_s);
}

MinuteReport build_minute(const ScoringSetup& setup, const MinuteTally& minute, double duration_s) {
  const double radio_minutes = setup.radio_count * duration_s / 60;
  return {.live_share = get_live_share(minute.entries),
          .foot_error_p50_m = minute.foot_error_m.get_percentile(50),
          .foot_error_p95_m = minute.foot_error_m.get_percentile(95),
          .foot_radius_p50_m = minute.foot_radius_m.get_percentile(50),
          .foot_radius_p95_m = minute.foot_radius_m.get_percentile(95),
          .aboard_error_p95_m = minute.aboard_error_m.get_percentile(95),
          .aboard_radius_p95_m = minute.aboard_radius_m.get_percentile(95),
          .bytes_per_radio_minute = get_ratio(minute.sent_bytes, radio_minutes),
          .bytes_by_purpose = build_bytes_by_purpose(minute.purpose_units, radio_minutes),
          .channel_use = get_channel_use(setup, minute.sent_bytes, duration_s),
          .relay_count = get_ratio(minute.relay_view_count, minute.second_count),
          .unrecovered = minute.unrecovered,
          .lowest_battery_share = minute.lowest_battery_share};
}

void fill_traffic(Report& report, const ScoringSetup& setup, const Tally& tally,
                  const RunTotals& totals) {
  const double duration_minutes = setup.duration_s / 60;
  const double radio_minutes = setup.radio_count * duration_minutes;
  report.bytes_per_radio_minute = get_ratio(totals.sent_bytes, radio_minutes);
  report.relayed_bytes_per_radio_minute = get_ratio(tally.relayed_bytes, radio_minutes);
  for (const RadioTally& radio : tally.radios) {
    report.busiest_radio_bytes_per_minute = std::max(report.busiest_radio_bytes_per_minute,
                                                     get_ratio(radio.sent_bytes, duration_minutes));
    report.peak_airtime_share = std::max(
        report.peak_airtime_share, get_ratio(radio.peak_airtime_ns, AirtimeWindow::length_ns));
  }
  report.channel_use = get_channel_use(setup, totals.sent_bytes, setup.duration_s);
  report.mean_relay_count = get_ratio(totals.relay_view_count, totals.second_count);
  report.frame_count = tally.frame_count;
  report.bytes_by_purpose = build_bytes_by_purpose(totals.purpose_units, radio_minutes);
  report.dropped_frames = tally.dropped_frames;
  report.refusals = tally.refusals;
}

Visibility build_visibility(const Tally& tally) {
  Visibility visibility;
  LiveCount total;
  for (std::size_t radio = 0; radio < tally.people.size(); ++radio) {
    const PersonTally& person = tally.people[radio];
    const LiveCount& count = person.on_all_maps;
    total.add_entries(count.scored_count, count.live_count);
    const auto list_person = [&](const CutOffTally& seconds, std::vector<CutOffPerson>& people) {
      if (seconds.is_listed) {
        people.push_back({static_cast<RadioId>(radio), get_live_share(count), seconds.longest_s,
                          seconds.current_s > 0});
      }
    };
    list_person(person.cut_off, visibility.cut_off_people);
    list_person(person.separated, visibility.separated_people);
  }
  std::ranges::stable_sort(visibility.cut_off_people, {}, &CutOffPerson::live_share);
  std::ranges::stable_sort(visibility.separated_people, {}, &CutOffPerson::live_share);
  visibility.flags = tally.flags;
  visibility.live_share = get_live_share(total);
  visibility.undelivered_flags = tally.undelivered_flags;
  visibility.late_flags = tally.late_flags;
  visibility.flag_latency = summarize_durations(tally.flag_reach_s);
  return visibility;
}

void fill_minute_visibility(std::vector<MinuteReport>& minutes, const Tally& tally) {
  const std::vector<GroupVisibility>& post_minutes = tally.command_post.minutes;
  for (std::size_t index = 0; index < minutes.size(); ++index) {
    minutes[index].everyone_live_share = index < tally.everyone_minutes.size()
                                             ? get_live_share(tally.everyone_minutes[index])
                                             : no_value;
    minutes[index].command_post_live_share =
        index < post_minutes.size() ? post_minutes[index].get_live_share() : no_value;
  }
}

}  // namespace

std::string Report::get_name(RadioId radio) const {
  const bool has_name = radio < radio_names.size() && !radio_names[radio].empty();
  return has_name ? radio_names[radio] : "Radio " + std::to_string(radio);
}

Report build_report(const ScoringSetup& setup, const Tally& tally) {
  const RunTotals totals = sum_minutes(tally.minutes);
  Report report;
  report.protocol_name = setup.protocol_name;
  report.radio_names = setup.radio_names;
  report.everyone = build_visibility(tally);
  report.blackouts = tally.blackouts;
  report.zones = tally.zones;
  if (setup.command_post) {
    report.command_post = build_command_post_report(setup, tally.command_post);
  }
  report.seed = setup.seed;
  report.radio_count = setup.radio_count;
  report.duration_s = setup.duration_s;
  fill_traffic(report, setup, tally, totals);
  report.lowest_battery_share = totals.lowest_battery_share;
  report.scored_share =
      get_ratio(totals.entries.scored_count,
                totals.second_count * setup.radio_count * (setup.radio_count - 1));
  report.view_count = tally.view_count;
  report.scored_entry_count = totals.entries.scored_count;
  report.violations = tally.violations;
  report.recovered_regressions = tally.recovered_regression_count;
  report.accuracy = build_accuracy(tally, totals.entries);
  report.contract = build_contract(report, setup);
  report.recovery = {summarize_durations(tally.cold_start_s),
                     summarize_durations(tally.restart_s),
                     summarize_durations(tally.partition_heal_s),
                     summarize_durations(tally.connected_stale_s),
                     tally.unrecovered.count,
                     tally.outdated};
  for (const OrderTally& order : tally.orders) {
    report.orders.push_back({order, summarize_durations(order.delivery_s),
                             summarize_durations(order.receipt_s),
                             summarize_durations(order.acknowledgment_s)});
  }
  report.command_acknowledgment = summarize_durations(tally.command_acknowledgment_s);
  report.emergency_latency = summarize_durations(tally.emergency_latency_s);
  report.limit_faults = summarize_limit_faults(tally);
  for (const RadioTally& radio : tally.radios) {
    report.radios.push_back(
        {get_ratio(radio.as_subject.scored_count, totals.second_count * (setup.radio_count - 1)),
         get_live_share(radio.as_subject), get_live_share(radio.as_observer),
         get_ratio(radio.sent_bytes, setup.duration_s / 60)});
  }
  double remaining_s = setup.duration_s;
  for (const MinuteTally& minute : tally.minutes) {
    report.minutes.push_back(build_minute(setup, minute, std::min(60.0, remaining_s)));
    remaining_s -= 60;
  }
  fill_minute_visibility(report.minutes, tally);
  return report;
}

}  // namespace ridgeline
