#include "tables.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <string>

#include "scoring/histogram.hpp"

namespace ridgeline::time_table {
namespace {

using Records = std::vector<EpisodeRecord>;

void print_header(std::string_view caption, const std::vector<std::string_view>& columns) {
  const std::vector<std::string_view> rules(columns.size(), "---");
  fmt::print("\n{}\n\n| {} |\n|{}|\n", caption, fmt::join(columns, " | "), fmt::join(rules, "|"));
}

/// Calls `visit(name, records)` for each phase that has records.
template <typename Visitor>
void visit_phases(const Measurements& measurements, Visitor visit) {
  for (std::size_t phase = 0; phase < phase_names.size(); ++phase) {
    Records records = measurements.episodes;
    std::erase_if(records, [&](const EpisodeRecord& record) { return record.phase != phase; });
    if (!records.empty()) {
      visit(phase_names[phase], records);
    }
  }
}

template <typename Projection>
double get_percentile(const Records& records, std::size_t percent, Projection get_value) {
  std::vector<double> values(records.size());
  std::ranges::transform(records, values.begin(), get_value);
  std::ranges::sort(values);
  return values[divide_rounding_up<std::size_t>(values.size() * percent, 100) - 1];
}

std::string format_time(double time_s) {
  return time_s == never_s ? fmt::format("over {}", episode_timeout_s)
                           : fmt::format("{:.3g}", time_s);
}

void print_times(std::string_view name, const Records& records) {
  fmt::print("| {} | {} |", name, records.size());
  for (std::size_t index = 0; index < finished_percents.size(); ++index) {
    const auto get_time = [&](const auto& record) { return record.result.finished_s[index]; };
    fmt::print(" {} / {} |", format_time(get_percentile(records, 50, get_time)),
               format_time(get_percentile(records, 99, get_time)));
  }
  fmt::print(" {:.2f} |\n", get_percentile(records, 50, [](const auto& record) {
               return record.result.limits_s.back();
             }));
}

void print_activity(std::string_view name, const Records& records) {
  Activity sum;
  for (const EpisodeRecord& record : records) {
    sum.add_activity(record.activity);
  }
  const double scale = 100 / sum.elapsed_s;
  fmt::print("| {} | {:.2f} | {:.1f} | {:.2f} | {:.1f} |\n", name, sum.sending_s * scale,
             sum.receiving_s * scale, sum.syncing_s * scale,
             100 - (sum.sending_s + sum.receiving_s + sum.syncing_s) * scale);
}

void print_last_pairs(std::string_view name, const Records& records) {
  const auto get_mean = [](const Records& selection, auto get_value) {
    return std::transform_reduce(selection.begin(), selection.end(), 0.0, std::plus<double>(),
                                 [&](const auto& record) { return get_value(record.result); }) /
           static_cast<double>(selection.size());
  };
  Records finished = records;
  std::erase_if(finished, [](const auto& record) { return !record.result.last.stages_s; });
  fmt::print("| {} |", name);
  for (std::size_t stage = 0; stage < 3; ++stage) {
    if (finished.empty()) {
      fmt::print(" - |");
      continue;
    }
    fmt::print(" {:.1f} |", get_mean(finished, [&](const auto& result) {
                 return result.last.stages_s->at(stage);
               }));
  }
  fmt::print(" {:.1f} | {:.0f} / {:.0f} | {:.0f}% | {} |\n",
             get_mean(records, [](const auto& result) { return result.last.hop_count; }),
             get_mean(records, [](const auto& result) { return result.last.link_count; }),
             get_mean(records, [](const auto& result) { return result.mean_link_count; }),
             get_mean(records, [](const auto& result) { return result.last.is_cut_off ? 100 : 0; }),
             records.size() - finished.size());
}

void print_deliveries(std::string_view name, const DeliverySum& sum) {
  fmt::print("| {} | {:.2f} |", name,
             std::reduce(sum.delays_s.begin(), sum.delays_s.end()) / sum.count);
  for (const double delay_s : sum.delays_s) {
    fmt::print(" {:.2f} |", delay_s / sum.count);
  }
  fmt::print(" {:.1f} |", sum.frame_count / sum.count);
  for (const double route_count : sum.route_counts) {
    fmt::print(" {:.0f}% |", 100 * route_count / sum.count);
  }
  fmt::print("\n");
}

}  // namespace

void print_bytes(const Report& full_report, std::span<const OracleCost> oracle_costs) {
  double oracle_bytes = 0;
  std::vector<std::string> oracle_cells;
  for (const auto& [purpose, bytes] : oracle_costs) {
    oracle_bytes += bytes;
    oracle_cells.push_back(fmt::format("{} {:.1f}", purpose, bytes));
  }
  std::vector<std::string> cells{
      fmt::format("overhead {:.1f}", full_report.bytes_by_purpose.at("overhead"))};
  for (const std::string_view purpose : purpose_names) {
    cells.push_back(
        fmt::format("{} {:.1f}", purpose, full_report.bytes_by_purpose.at(std::string(purpose))));
  }
  print_header("Bytes on air per radio per minute:", {"sender", "total", "by purpose"});
  fmt::print("| `{}` | {:.1f} ({:.2f} times the oracle) | {} |\n| oracle | {:.1f} | {} |\n",
             full_report.protocol_name, full_report.bytes_per_radio_minute,
             full_report.bytes_per_radio_minute / oracle_bytes, fmt::join(cells, ", "),
             oracle_bytes, fmt::join(oracle_cells, ", "));
  fmt::print(
      "\nLive share {:.4f}, median foot radius {:.0f} m, channel use {:.2f}, {} violations.\n",
      full_report.accuracy.live_share, full_report.accuracy.foot_radius_p50_m,
      full_report.channel_use, full_report.violations.get_failure_count());
}

void print_phases(const Measurements& measurements) {
  print_header("Seconds until a share of the radios had finished, as median / 99th percentile:",
               {"phase", "samples", "half", "90%", "all", "limit for all"});
  visit_phases(measurements, print_times);
  print_header("Percent of all radios' time, until 90% had finished:",
               {"phase", "sending", "receiving", "syncing", "waiting"});
  visit_phases(measurements, print_activity);
  print_header("The entry that was shown last, as means:",
               {"phase", "s to the first map", "s from there to a neighbor", "s for the last hop",
                "hops", "links: last / all radios", "cut off", "timeouts"});
  visit_phases(measurements, print_last_pairs);
}

void print_delays(const Measurements& measurements) {
  Records records = measurements.episodes;
  std::erase_if(records, [](const EpisodeRecord& record) { return !record.last_delivery; });
  if (records.empty()) {
    return;
  }
  const auto get_time = [](const auto& record) { return record.result.finished_s.back(); };
  const double tail_s = get_percentile(records, 99, get_time);
  DeliverySum last;
  DeliverySum tail;
  for (const EpisodeRecord& record : records) {
    last.add_delivery(*record.last_delivery);
    if (get_time(record) >= tail_s) {
      tail.add_delivery(*record.last_delivery);
    }
  }
  std::vector<std::string_view> columns{"maps", "total"};
  columns.insert(columns.end(), delay_cause_names.begin(), delay_cause_names.end());
  columns.emplace_back("frames in path");
  columns.insert(columns.end(), route_names.begin(), route_names.end());
  print_header("A report's mean delay in seconds by cause, and how its last hop carried it:",
               columns);
  print_deliveries("all", measurements.deliveries);
  print_deliveries("the last", last);
  print_deliveries("the last, slowest 1% of reports", tail);
}

}  // namespace ridgeline::time_table
