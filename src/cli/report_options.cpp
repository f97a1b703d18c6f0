#include "cli/report_options.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <fstream>
#include <system_error>

#include "cli/commands.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

/// Neither file needs to exist.
bool is_same_file(const std::filesystem::path& first, const std::filesystem::path& second) {
  std::error_code ignored_error;
  const auto resolve_path = [&](const std::filesystem::path& path) {
    return std::filesystem::weakly_canonical(std::filesystem::absolute(path, ignored_error),
                                             ignored_error);
  };
  const std::filesystem::path first_resolved = resolve_path(first);
  return std::filesystem::equivalent(first, second, ignored_error) ||
         (!first_resolved.empty() && first_resolved == resolve_path(second));
}

}  // namespace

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

void prepare_output_file(const std::filesystem::path& path,
                         std::span<const std::filesystem::path> used_paths) {
  for (const std::filesystem::path& used_path : used_paths) {
    if (is_same_file(path, used_path)) {
      throw InputError(fmt::format("cannot write {}: this command already uses that file as {}",
                                   path.string(), used_path.string()));
    }
  }
  // A directory that cannot be created makes opening the file fail, which reports the cause.
  std::error_code ignored_error;
  std::filesystem::create_directories(path.parent_path(), ignored_error);
  const bool existed = std::filesystem::exists(path, ignored_error);
  if (!std::ofstream(path, std::ios::app)) {
    throw InputError(
        fmt::format("cannot write {}: {}", path.string(), std::generic_category().message(errno)));
  }
  if (!existed) {
    std::filesystem::remove(path);
  }
}

void prepare_outputs(const ReportOptions& options, const Scenario& scenario,
                     const std::filesystem::path& other_path) {
  for (const RadioId observer : options.observers) {
    if (observer >= scenario.get_radio_count()) {
      throw InputError(fmt::format("--observers: radio {} does not exist; the radios are 0 to {}",
                                   observer, scenario.get_radio_count() - 1));
    }
  }
  std::vector<std::filesystem::path> used_paths = scenario.input_paths;
  used_paths.push_back(other_path);
  if (!options.report_path.empty()) {
    prepare_output_file(options.report_path, used_paths);
    used_paths.push_back(options.report_path);
  }
  if (!options.record_directory.empty()) {
    for (const char* name : {"views.csv", "frames.csv", "events.csv"}) {
      prepare_output_file(options.record_directory / name, used_paths);
    }
  }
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
  return report.violations.get_total_count() == 0 ? exit_success : exit_promise_violated;
}

}  // namespace ridgeline
