#include "cli/report_options.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <fstream>
#include <system_error>

#include "cli/commands.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {

void add_report_options(CLI::App& command, ReportOptions& options) {
  command.add_option("--report", options.report_path, "Write the report as JSON")
      ->type_name("FILE.json");
  CLI::Option* record = command
                            .add_option("--record", options.record_directory,
                                        "Write views.csv, frames.csv and events.csv")
                            ->type_name("DIRECTORY");
  command.add_option("--observers", options.observers, "Radios whose maps go into views.csv")
      ->type_name("UINT,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs(record);
}

void prepare_outputs(const ReportOptions& options, const Scenario& scenario,
                     const std::filesystem::path& other_output,
                     std::vector<std::filesystem::path> other_inputs) {
  for (const RadioId observer : options.observers) {
    if (observer >= scenario.get_radio_count()) {
      throw InputError(fmt::format("--observers: radio {} does not exist; the radios are 0 to {}",
                                   observer, scenario.get_radio_count() - 1));
    }
  }
  std::vector<std::filesystem::path> output_paths = {other_output, options.report_path};
  if (!options.record_directory.empty()) {
    for (const char* name : {"views.csv", "frames.csv", "events.csv"}) {
      output_paths.push_back(options.record_directory / name);
    }
  }
  other_inputs.insert(other_inputs.end(), scenario.input_paths.begin(), scenario.input_paths.end());
  prepare_output_files(output_paths, other_inputs);
}

int publish_report(const ReportOptions& options, const Report& report,
                   const nlohmann::ordered_json& document) {
  fmt::print("{}", format_summary(report));
  if (!options.report_path.empty()) {
    std::ofstream file(options.report_path);
    if (!(file << document.dump(2) << '\n' << std::flush)) {
      throw std::system_error(errno, std::generic_category(),
                              "cannot write " + options.report_path.string());
    }
  }
  return report.violations.get_failure_count() == 0 ? exit_success : exit_promise_violated;
}

}  // namespace ridgeline
