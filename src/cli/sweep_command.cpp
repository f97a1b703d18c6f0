#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <memory>
#include <system_error>

#include "cli/commands.hpp"
#include "cli/sweep_options.hpp"
#include "scenario/output_file.hpp"
#include "sweep/tables.hpp"

namespace ridgeline {
namespace {

struct SweepCommandOptions {
  SweepOptions sweep;
  std::vector<std::string> axis_texts;
  std::filesystem::path output_path;
};

int run_sweep_command(const SweepCommandOptions& options) {
  std::vector<SweepAxis> axes;
  std::ranges::transform(options.axis_texts, std::back_inserter(axes), parse_sweep_axis);
  const Sweep sweep = create_sweep(options.sweep, axes);
  std::ofstream file;
  if (!options.output_path.empty()) {
    prepare_output_files({&options.output_path, 1}, sweep.get_input_paths());
    file.open(options.output_path);
  }
  std::ostream& output = options.output_path.empty() ? std::cout : file;
  // Each line is flushed, so that an interrupted sweep keeps its finished rows.
  const auto write_line = [&](const std::string& line) {
    if (!(output << line << std::flush)) {
      throw std::system_error(errno, std::generic_category(), "cannot write the CSV output");
    }
  };
  write_line(format_csv_header(axes));
  return run_sweep(sweep, [&](const SweepResult& result) { write_line(format_csv_row(result)); });
}

}  // namespace

void add_sweep_command(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<SweepCommandOptions>();
  options->sweep.protocol_names = {std::string(default_protocol_name)};
  CLI::App& command =
      *app.add_subcommand("sweep", "Simulate over the values of scenario keys and write CSV");
  add_sweep_options(command, options->sweep);
  command
      .add_option("--vary", options->axis_texts,
                  "A key and its values, as in channel.loss=0:0.5:0.1 or seed=1,2,7; repeat it to "
                  "run every combination")
      ->type_name("KEY=VALUES")
      ->allow_extra_args(false)
      ->required();
  command.add_option("--output", options->output_path, "CSV file (default: standard output)")
      ->type_name("FILE.csv");
  command.callback([options, &exit_status] { exit_status = run_sweep_command(*options); });
}

}  // namespace ridgeline
