// Runs the protocol's sample filter, reporter and entropy code over a scenario's tracks, without a
// channel. Prints the size of the reports, and the accuracy under a fixed latency distribution.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <array>
#include <vector>

#include "protocol/harness/memory_platform.hpp"
#include "protocol/wire/report_model.hpp"
#include "report_source.hpp"
#include "scoring/histogram.hpp"

namespace ridgeline {
namespace {

/// Of 100 observers, so many first show a report after the least latency, and so many at most one
/// second later. The others show it one round late.
constexpr std::uint64_t prompt_percent = 85;
constexpr std::uint64_t timely_percent = 98;
/// Transmissions of each digest, and bytes of each uplink besides its body.
constexpr double digest_copy_count = 17;
constexpr double uplink_overhead_bytes = 11;
constexpr std::size_t anchors_per_frame = 60;

using core::Context;
using core::ReportModel;

/// The reports of one shard for one second.
using ShardReports = std::vector<SubjectReport>;

/// Error and radius in centimeters, for subjects on foot or aboard.
struct Accuracy {
  Histogram error;
  Histogram radius;
};

class Study {
 public:
  Study(const Scenario& scenario, const Context& context, int latency_s)
      : scenario_(scenario), context_(context), latency_s_(latency_s) {
    ReportSource source(scenario, context);
    const int end_s = scenario.duration_s - latency_s - 2 * context.schedule.get_round_s();
    for (core::Cycle cycle = 0; context.schedule.get_report_time_s(cycle) < end_s; ++cycle) {
      const std::uint8_t load_level = core::get_load_level(
          context, source.count_aboard(), static_cast<int>(scenario.get_radio_count()));
      max_load_level = std::max(max_load_level, load_level);
      for (const SubjectReport& report :
           cycles.emplace_back(source.make_reports(cycle, load_level))) {
        score_track(report.subject, report.track);
      }
    }
  }

  std::vector<ShardReports> cycles;
  /// Indexed by the subject's `aboard` flag.
  std::array<Accuracy, 2> accuracy;
  std::uint64_t radius_violation_count = 0;
  std::uint8_t max_load_level = 0;

 private:
  /// Returns how many of 100 observers show a report or a later one at `age_s`.
  [[nodiscard]] std::uint64_t get_shown_percent(int age_s) const {
    if (age_s <= latency_s_) {
      return age_s < latency_s_ ? 0 : prompt_percent;
    }
    return age_s < latency_s_ + context_.schedule.get_round_s() ? timely_percent : 100;
  }

  void score_track(std::size_t radio, const core::Track& track) {
    const core::TrackModel& model = context_.model;
    const int round_s = context_.schedule.get_round_s();
    const Fix fix = model.get_fix(track);
    const Position confirmed = predict_position(fix, track.confirmed_time_s);
    for (int age_s = latency_s_; age_s < latency_s_ + 2 * round_s; ++age_s) {
      const std::uint64_t weight = get_shown_percent(age_s) - get_shown_percent(age_s - round_s);
      const TrackState truth = scenario_.get_track_state(radio, track.confirmed_time_s + age_s);
      const Position estimate = predict_position(fix, track.confirmed_time_s + age_s);
      const Vector2 estimate_m{estimate.east_cm / 100.0, estimate.north_cm / 100.0};
      const auto error_cm =
          static_cast<std::uint32_t>(std::ceil(100 * get_length(estimate_m - truth.position_m)));
      // An observer adds its clock error to the age, which rounds up to 1 ms.
      const std::uint32_t radius_cm =
          model.get_slack_cm(track) + get_distance_cm(estimate, confirmed) +
          model.get_reach_model().get_reach_cm(model.get_motion_state(track.motion),
                                               static_cast<std::uint32_t>(age_s) * 1000 + 1);
      Accuracy& class_accuracy = accuracy[truth.is_aboard ? 1 : 0];
      class_accuracy.error.add_value(error_cm, weight);
      class_accuracy.radius.add_value(radius_cm, weight);
      radius_violation_count += error_cm > radius_cm ? 1 : 0;
    }
  }

  const Scenario& scenario_;
  const Context& context_;
  int latency_s_;
};

/// Returns the bytes of a message that `code_reports(encoder, model)` writes.
template <typename CodeReports>
double measure_bytes(ReportModel model, CodeReports code_reports) {
  static std::array<std::uint8_t, 1U << 16U> buffer;
  core::RangeEncoder encoder(buffer);
  code_reports(encoder, model);
  return static_cast<double>(encoder.finish());
}

double measure_step_bytes(const ReportModel& initial_model,
                          std::span<const SubjectReport> reports) {
  return measure_bytes(initial_model, [&](core::RangeEncoder& encoder, ReportModel& model) {
    for (SubjectReport report : reports) {
      if (report.step) {
        model.code_step(encoder, *report.step);
      }
    }
  });
}

double measure_anchor_bytes(const ReportModel& initial_model,
                            std::span<const SubjectReport> reports) {
  return measure_bytes(initial_model, [&](core::RangeEncoder& encoder, ReportModel& model) {
    for (SubjectReport report : reports) {
      model.code_anchor(encoder, report.track);
    }
  });
}

void print_sizes(const std::vector<ShardReports>& cycles, const Context& context) {
  const ReportModel digest_model = ReportModel::for_digest(context.settings.error_bound_m);
  const ReportModel uplink_model = ReportModel::for_uplink(context.settings.error_bound_m);
  double step_count = 0;
  double delta_count = 0;
  double digest_bytes = 0;
  double uplink_bytes = 0;
  double anchor_count = 0;
  double anchor_bytes = 0;
  Histogram digest_centibits;
  for (const ShardReports& reports : cycles) {
    if (reports.empty() || !reports.front().step) {
      continue;
    }
    const double bytes = measure_step_bytes(digest_model, reports);
    digest_bytes += bytes;
    digest_centibits.add_value(static_cast<std::uint32_t>(800 * bytes) / reports.size());
    for (const SubjectReport& report : reports) {
      ++step_count;
      delta_count += report.step && report.step->is_delta ? 1 : 0;
      uplink_bytes += measure_step_bytes(uplink_model, {&report, 1});
    }
    const std::size_t count = std::min(reports.size(), anchors_per_frame);
    anchor_count += static_cast<double>(count);
    anchor_bytes += measure_anchor_bytes(digest_model, {reports.data(), count});
  }
  const double report_bytes =
      uplink_overhead_bytes + (uplink_bytes + digest_copy_count * digest_bytes) / step_count;
  fmt::print(
      "{:.3f} bits/step (p99 of digests {:.2f}), {:.1f}% deltas, {:.3f} B/uplink body, "
      "{:.1f} B/radio/min, {:.1f} bits/anchor\n",
      8 * digest_bytes / step_count, digest_centibits.get_percentile(99) / 100,
      100 * delta_count / step_count, uplink_bytes / step_count,
      report_bytes * 60 / context.schedule.get_round_s(), 8 * anchor_bytes / anchor_count);
}

void print_accuracy(const char* class_name, const Accuracy& accuracy, std::uint32_t limit_m) {
  double within_count = 0;
  accuracy.radius.visit_bins([&](std::uint32_t radius_cm, std::uint64_t count) {
    within_count += radius_cm <= 100 * limit_m ? static_cast<double>(count) : 0;
  });
  fmt::print("{} error p50/p95 {:.1f}/{:.1f} m, radius {:.1f}/{:.1f} m, {:.1f}% within {} m\n",
             class_name, accuracy.error.get_percentile(50) / 100,
             accuracy.error.get_percentile(95) / 100, accuracy.radius.get_percentile(50) / 100,
             accuracy.radius.get_percentile(95) / 100,
             100 * within_count / static_cast<double>(accuracy.radius.get_count()), limit_m);
}

int run_study(const Scenario& scenario, int latency_s) {
  harness::MemoryPlatform platform(scenario.seed);
  const Context context = make_context(scenario, platform);
  const Study study(scenario, context, latency_s);
  print_sizes(study.cycles, context);
  print_accuracy("foot", study.accuracy[0], 60);
  print_accuracy("aboard", study.accuracy[1], 600);
  fmt::print("{} radius violations, highest load level {}\n", study.radius_violation_count,
             study.max_load_level);
  return study.radius_violation_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace ridgeline

int main(int argc, char** argv) try {
  CLI::App app("Measure report sizes and accuracy without a channel");
  std::string scenario_path;
  std::vector<std::string> overrides;
  int latency_s = 2;
  app.add_option("scenario", scenario_path)->required();
  app.add_option("--set", overrides, "Replace a scenario key, as in protocol.error_bound_m=4.95");
  app.add_option("--latency-s", latency_s, "Least age at which a report is shown")
      ->check(CLI::Range(0, 60));
  CLI11_PARSE(app, argc, argv);
  return ridgeline::run_study(ridgeline::load_scenario(scenario_path, overrides), latency_s);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  std::fputc('\n', stderr);
  return 2;
}
