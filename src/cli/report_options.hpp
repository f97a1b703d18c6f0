#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <vector>

#include "scenario/scenario.hpp"
#include "scoring/report.hpp"

namespace ridgeline {

/// The arguments `--report`, `--record` and `--observers`.
struct ReportOptions {
  std::filesystem::path report_path;
  std::filesystem::path record_directory;
  std::vector<RadioId> observers;
};

/// `options` must outlive `command`.
void add_report_options(CLI::App& command, ReportOptions& options);
/// Checks the observers, and calls `prepare_output_files` for these outputs and for `other_output`,
/// which may be empty. `other_inputs` are the command's inputs besides the scenario's.
void prepare_outputs(const ReportOptions& options, const Scenario& scenario,
                     const std::filesystem::path& other_output,
                     std::vector<std::filesystem::path> other_inputs = {});
/// Prints the summary, writes `document` to the `--report` file, and returns the exit status.
int publish_report(const ReportOptions& options, const Report& report,
                   const nlohmann::ordered_json& document);

}  // namespace ridgeline
