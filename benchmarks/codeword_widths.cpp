// Measures the mean width of the reports' codewords beside their entropy, without a channel.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <array>
#include <cmath>
#include <cstdio>
#include <map>

#include "protocol/harness/memory_platform.hpp"
#include "protocol/tracking/codeword_reporter.hpp"
#include "report_source.hpp"

namespace ridgeline {
namespace {

/// The reports whose base has one kind of motion.
struct ReportStatistics {
  /// Returns the entropy of the codewords' observed frequencies. With many rare codewords, it is
  /// below that of their source.
  [[nodiscard]] double get_entropy_bits() const {
    double bit_count = 0;
    for (const auto& [codeword, count] : codeword_counts) {
      bit_count += count * std::log2(report_count / count);
    }
    return bit_count / report_count;
  }

  double report_count = 0;
  double total_bits = 0;
  double total_error_m = 0;
  std::map<core::Codeword, double> codeword_counts;
  std::map<int, double> width_counts;
};

void print_row(std::string_view name, const ReportStatistics& row, double report_count) {
  fmt::print("| {} | {:.1f}% | {:.2f} | {:.2f} | {:.1f} |", name,
             100 * row.report_count / report_count, row.total_bits / row.report_count,
             row.get_entropy_bits(), row.total_error_m / row.report_count);
  for (const auto& [width, count] : row.width_counts) {
    fmt::print(" {}: {:.1f}%", width, 100 * count / row.report_count);
  }
  fmt::print(" |\n");
}

void measure_widths(const Scenario& scenario, const core::ReportPolicy& policy) {
  harness::MemoryPlatform platform(scenario.seed);
  const core::Context context = make_context(scenario, platform);
  const core::ReportCode code(context.settings);
  ReportSource source(scenario, context);
  std::vector<core::Track> tracks(scenario.get_radio_count());
  std::map<std::string_view, ReportStatistics> rows;
  const auto round_s = static_cast<std::size_t>(context.schedule.get_round_s());
  for (IncidentTimeS time_s = 0; time_s < scenario.duration_s; ++time_s) {
    source.advance_to(time_s);
    for (std::size_t radio = time_s % round_s; radio < tracks.size(); radio += round_s) {
      const core::Observation sample = source.get_observation(radio);
      const core::Track base = tracks[radio];
      const auto codeword = make_own_codeword(context, code, base, sample, policy, false);
      if (sample.time_s != time_s || !codeword) {
        continue;
      }
      const auto step = code.decode_step(*codeword, base);
      const core::Track& track = tracks[radio] =
          step ? context.model.apply_step(base, *step)
               : code.decode_keyframe(*codeword, time_s).value_or(core::Track{});
      if (base.confirmed_time_s == core::no_time) {
        continue;
      }
      const int width = code.get_layer_widths().get_total_width(*codeword);
      const Position estimate = predict_position(context.model.get_fix(track), time_s);
      for (const std::string_view name :
           {"all", base.motion == core::foot_motion ? "foot" : "aboard"}) {
        ReportStatistics& row = rows[name];
        ++row.report_count;
        row.total_bits += width;
        row.total_error_m += get_distance_cm(estimate, sample.position) / 100.0;
        ++row.codeword_counts[*codeword];
        ++row.width_counts[width];
      }
    }
  }
  fmt::print("| base | reports | mean bits | entropy | mean error (m) | share by width |\n");
  fmt::print("|---|---|---|---|---|---|\n");
  for (const auto& [name, row] : rows) {
    print_row(name, row, rows.at("all").report_count);
  }
}

}  // namespace
}  // namespace ridgeline

int main(int argc, char** argv) try {
  CLI::App app("Measure the width of the reports' codewords without a channel");
  std::string scenario_path;
  std::vector<std::string> overrides;
  ridgeline::core::ReportPolicy policy;
  app.add_option("scenario", scenario_path)->required();
  app.add_option("--set", overrides, "Replace a scenario key, as in protocol.error_bound_m=4.95");
  app.add_option("--foot-slack-level", policy.foot_slack_level)->check(CLI::Range(0, 14));
  app.add_option("--aboard-slack-level", policy.aboard_slack_level)->check(CLI::Range(0, 14));
  CLI11_PARSE(app, argc, argv);
  ridgeline::measure_widths(ridgeline::load_scenario(scenario_path, overrides), policy);
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  std::fputc('\n', stderr);
  return 2;
}
