#include <fmt/format.h>

#include <filesystem>
#include <memory>
#include <vector>

#include "cli/commands.hpp"
#include "cli/sweep_options.hpp"
#include "scenario/output_file.hpp"
#include "scenario/text_file.hpp"
#include "sweep/tables.hpp"

namespace ridgeline {
namespace {

struct CompareOptions {
  SweepOptions sweep;
  std::filesystem::path report_path;
};

int run_compare_command(const CompareOptions& options) {
  const Sweep sweep = create_sweep(options.sweep, {});
  prepare_output_files({&options.report_path, 1}, sweep.get_input_paths());
  std::vector<Report> reports;
  const int exit_status =
      run_sweep(sweep, [&](const SweepResult& result) { reports.push_back(result.report); });
  fmt::print("{}", format_comparison(reports));
  if (!options.report_path.empty()) {
    nlohmann::ordered_json document;
    for (const Report& report : reports) {
      document[report.protocol_name] = convert_report_to_json(report);
    }
    write_text_file(options.report_path,
                    [&](std::ostream& stream) { stream << document.dump(2) << '\n'; });
  }
  return exit_status;
}

}  // namespace

void add_compare_command(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<CompareOptions>();
  options->sweep.protocol_names = get_protocol_names();
  CLI::App& command = *app.add_subcommand("compare", "Run protocols side by side on one scenario");
  add_sweep_options(command, options->sweep);
  command.add_option("--report", options->report_path, "Write each protocol's report as JSON")
      ->type_name("FILE.json");
  command.callback([options, &exit_status] { exit_status = run_compare_command(*options); });
}

}  // namespace ridgeline
