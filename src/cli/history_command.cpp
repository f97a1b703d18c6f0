#include <fmt/format.h>

#include <memory>

#include "cli/commands.hpp"
#include "history/exports.hpp"
#include "scenario/input_error.hpp"
#include "scenario/output_file.hpp"
#include "scenario/text_file.hpp"
#include "scenario/utc_time.hpp"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

struct HistoryArguments {
  fs::path path;
  std::vector<fs::path> output_paths;
  std::optional<std::string> from;
  std::optional<std::string> to;
  history::PersonFilter people;
};

fs::path find_history_file(const fs::path& path) {
  for (const fs::path& candidate :
       {path, path / history::file_name, path / "history" / history::file_name}) {
    if (std::error_code error; fs::is_regular_file(candidate, error)) {
      return candidate;
    }
  }
  throw InputError(fmt::format("{} is neither a file nor a directory with {}", path.string(),
                               history::file_name));
}

const history::ExportFormat& get_format(const fs::path& path) {
  const auto* format =
      std::ranges::find(history::export_formats, to_lowercase(path.extension().string()),
                        &history::ExportFormat::extension);
  if (format == history::export_formats.end()) {
    throw InputError(
        fmt::format("--output {} does not end in .gpx, .geojson or .csv", path.string()));
  }
  return *format;
}

void print_spans(const history::FileReader& reader) {
  fmt::print("history of radio {}\n", reader.get_identity().observer);
  for (const history::StoredPeriod& span : history::list_spans(reader)) {
    const char* absence = span.is_pruned ? ", positions deleted at the limit" : ", events only";
    fmt::print("{} to {}{}{}\n", format_utc_time(span.start_unix_s * 1000),
               format_utc_time(span.end_unix_s * 1000), span.has_positions ? "" : absence,
               span.has_gnss_time ? "" : ", by the host's clock");
  }
}

void run_history(const HistoryArguments& arguments) {
  history::Selection selection{.people = arguments.people};
  if (arguments.from) {
    selection.range.from_unix_s = parse_unix_time_s(*arguments.from);
  }
  if (arguments.to) {
    selection.range.to_unix_s = parse_unix_time_s(*arguments.to);
  }
  std::ranges::for_each(arguments.output_paths, get_format);
  const fs::path path = find_history_file(arguments.path);
  history::FileReader reader(path);
  history::check_selection(reader, selection);
  if (arguments.output_paths.empty()) {
    print_spans(reader);
    return;
  }
  if (std::ranges::none_of(reader.get_periods(), [&](const history::StoredPeriod& period) {
        return period.overlaps_range(selection.range);
      })) {
    throw InputError(
        "nothing was recorded in that range; omit --output to list the recorded times");
  }
  prepare_output_files(arguments.output_paths, {&path, 1});
  for (const fs::path& output_path : arguments.output_paths) {
    write_text_file(output_path, [&](std::ostream& stream) {
      get_format(output_path).write_export(reader, selection, [&](std::string_view text) {
        stream << text;
      });
    });
    fmt::print("wrote {}\n", output_path.string());
  }
  if (reader.get_damaged_block_count() > 0) {
    throw std::runtime_error(
        fmt::format("{} has damaged positions, which are gaps in the output", path.string()));
  }
}

}  // namespace

void add_history_command(CLI::App& app) {
  const auto arguments = std::make_shared<HistoryArguments>();
  CLI::App& command = *app.add_subcommand("history", "Export what a radio has recorded");
  command.add_option("PATH", arguments->path, "A history file, or a radio's state directory")
      ->required();
  CLI::Option* output =
      command
          .add_option("-o,--output", arguments->output_paths,
                      "Tracks as .gpx or .geojson, or events as .csv; may be repeated. Without "
                      "it, the recorded times are listed")
          ->type_name("FILE")
          ->allow_extra_args(false);
  command
      .add_option("--from", arguments->from, "First time: ISO 8601 with a zone, or Unix seconds")
      ->type_name("TIME")
      ->needs(output);
  command.add_option("--to", arguments->to, "Last time")->type_name("TIME")->needs(output);
  command.add_option("--radio", arguments->people.radio, "Only this radio number")->needs(output);
  command.add_option("--name", arguments->people.name, "Only this person")->needs(output);
  command.add_option("--crew", arguments->people.crew, "Only this crew")->needs(output);
  command.callback([arguments] { run_history(*arguments); });
}

}  // namespace ridgeline
