#include <fmt/format.h>

#include <memory>

#include "cli/commands.hpp"
#include "cli/output_options.hpp"
#include "import/import.hpp"

namespace ridgeline {

void add_import_command(CLI::App& app) {
  struct Arguments {
    std::vector<std::filesystem::path> paths;
    ImportOptions import;
    OutputOptions output;
    std::string since;
    std::string until;
  };
  auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand("import", "Turn GPX tracks into a scenario");
  command.add_option("FILE", arguments->paths, "GPX 1.0 or 1.1 files")->required();
  add_output_options(command, arguments->output);
  command.add_flag("--align-starts", arguments->import.aligns_starts,
                   "Start all tracks together, whenever they were recorded");
  command.add_flag("--align-centers", arguments->import.aligns_centers,
                   "Move all tracks onto the first one's site, wherever they were recorded");
  command.add_flag("--ignore-track-names", arguments->import.ignores_track_names,
                   "Join a file's consecutive tracks into one radio even if their names differ");
  command
      .add_option("--since", arguments->since, "Drop the points before this ISO 8601 date or time")
      ->type_name("TIME");
  command
      .add_option("--until", arguments->until, "Drop the points after this ISO 8601 date or time")
      ->type_name("TIME");
  command.callback([arguments] {
    arguments->import.window = parse_time_window(arguments->since, arguments->until);
    ImportResult result = import_gpx_files(arguments->paths, arguments->import);
    result.scenario.input_paths = arguments->paths;
    publish_scenario(result.scenario, arguments->output);
    fmt::print("{}", result.summary);
  });
}

}  // namespace ridgeline
