#include "sweep/tables.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <vector>

namespace ridgeline {
namespace {

struct Figure {
  std::string name;
  double value = 0;
  /// For the comparison table. CSV has the full precision.
  int decimal_count = 0;
};

/// Returns the same names in the same order for every report.
std::vector<Figure> list_figures(const Report& report) {
  const Accuracy& accuracy = report.accuracy;
  const auto missed_count = std::ranges::count_if(report.contract, [](const ContractRow& row) {
    return !row.is_met && row.key != "bytes_per_radio_minute";
  });
  std::vector<Figure> figures = {
      {"radio_count", static_cast<double>(report.radio_count), 0},
      {"bytes_per_radio_minute", report.bytes_per_radio_minute, 1},
      {"relayed_bytes_per_radio_minute", report.relayed_bytes_per_radio_minute, 1},
      {"busiest_radio_bytes_per_minute", report.busiest_radio_bytes_per_minute, 1},
      {"channel_use", report.channel_use, 2},
      {"lowest_battery_share", report.lowest_battery_share, 3},
      {"scored_share", report.scored_share, 4},
      {"live_share", accuracy.live_share, 4},
      {"worst_subject_live_share", accuracy.worst_subject_live_share, 4},
      {"worst_observer_live_share", accuracy.worst_observer_live_share, 4},
      {"worst_minute_live_share", accuracy.worst_minute_live_share, 4},
      {"age_p50_s", accuracy.age_p50_s, 1},
      {"foot_error_p50_m", accuracy.foot_error_p50_m, 1},
      {"foot_error_p95_m", accuracy.foot_error_p95_m, 1},
      {"foot_radius_p50_m", accuracy.foot_radius_p50_m, 1},
      {"foot_radius_p95_m", accuracy.foot_radius_p95_m, 1},
      {"aboard_error_p95_m", accuracy.aboard_error_p95_m, 1},
      {"aboard_radius_p95_m", accuracy.aboard_radius_p95_m, 1},
      {"accuracy_limits_missed", static_cast<double>(missed_count), 0}};
  for (std::size_t index = 0; index < check_names.size(); ++index) {
    figures.push_back({fmt::format("{}_violations", check_names.at(index)),
                       static_cast<double>(report.violations.counts.at(index)), 0});
  }
  return figures;
}

std::string quote_csv_cell(std::string_view text) {
  if (text.find_first_of(",\"\r\n") == std::string_view::npos) {
    return std::string(text);
  }
  std::string cell = "\"";
  for (const char character : text) {
    cell.append(character == '"' ? 2 : 1, character);
  }
  return cell + '"';
}

}  // namespace

std::string format_csv_header(std::span<const SweepAxis> axes) {
  std::string line;
  for (const SweepAxis& axis : axes) {
    line += quote_csv_cell(axis.key) + ',';
  }
  line += "protocol";
  for (const Figure& figure : list_figures({})) {
    line += ',' + figure.name;
  }
  return line + '\n';
}

std::string format_csv_row(const SweepResult& result) {
  std::string line;
  for (const std::string& value : result.axis_values) {
    line += quote_csv_cell(value) + ',';
  }
  line += result.report.protocol_name;
  for (const Figure& figure : list_figures(result.report)) {
    line += std::isnan(figure.value) ? "," : fmt::format(",{}", figure.value);
  }
  return line + '\n';
}

std::string format_comparison(std::span<const Report> reports) {
  constexpr std::size_t name_width = 30;
  constexpr std::size_t min_column_width = 10;
  std::vector<std::string> lines = {std::string(name_width, ' ')};
  for (const Figure& figure : list_figures({})) {
    lines.push_back(fmt::format("{:<{}}", figure.name, name_width));
  }
  for (const Report& report : reports) {
    const std::string_view label = get_protocol_spec(report.protocol_name).label;
    const std::size_t width = std::max(label.size(), min_column_width);
    auto line = lines.begin();
    *line += fmt::format("  {:>{}}", label, width);
    for (const Figure& figure : list_figures(report)) {
      *++line += std::isnan(figure.value)
                     ? fmt::format("  {:>{}}", "-", width)
                     : fmt::format("  {:>{}.{}f}", figure.value, width, figure.decimal_count);
    }
  }
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

}  // namespace ridgeline
