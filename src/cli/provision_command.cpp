#include <fmt/format.h>

#include <memory>

#include "cli/commands.hpp"
#include "cli/scenario_options.hpp"
#include "daemon/incident_info.hpp"
#include "provision/difference.hpp"
#include "provision/provisioning_directory.hpp"
#include "provision/sheet.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

struct ProvisionOptions {
  ProvisionRequest request;
  std::optional<std::string> incident_start;
  std::optional<std::string> key_change_time;
  std::filesystem::path output_directory;
  bool may_replace_files = false;
};

void print_changes(const std::optional<IncidentRecord>& previous, const IncidentRecord& record) {
  IncidentRecord unissued = record;
  unissued.assignments.assign(record.assignments.size(), {});
  unissued.key_change_times_s.clear();
  for (const std::string& line : list_changes(previous.value_or(unissued), record)) {
    fmt::print("{}\n", line);
  }
  fmt::print("{} of {} numbers are spare.\n", record.count_spares(), record.assignments.size());
  // The difference precedes an error, also in a pipe.
  std::fflush(stdout);
}

void run_provision(ProvisionOptions options) {
  if (options.incident_start) {
    options.request.start_unix_s = parse_unix_time_s(*options.incident_start);
  }
  if (options.key_change_time) {
    options.request.key_change_unix_s = parse_unix_time_s(*options.key_change_time);
  }
  ProvisioningDirectory directory(options.output_directory);
  Revision revision = make_revision(options.request, directory.get_previous_record());
  print_warnings(revision.warnings);
  if (directory.has_new_key()) {
    fmt::print("another key: restart every radio with its new bundle\n");
  }
  print_changes(directory.get_previous_record(), revision.record);
  directory.prepare_revision(std::move(revision));
  if (const auto& paths = directory.get_replaced_paths();
      !paths.empty() && !options.may_replace_files) {
    throw InputError(
        fmt::format("nothing was changed; pass --force to replace {}{}", paths.front().string(),
                    paths.size() == 1 ? "" : fmt::format(" and {} other files", paths.size() - 1)));
  }
  if (directory.count_written_files() == 0 && directory.get_replaced_paths().empty()) {
    fmt::print("{} is up to date.\n", options.output_directory.string());
  } else {
    directory.write_files();
    fmt::print("Wrote {} files to {}. Each bundle holds the key.\n",
               directory.count_written_files(), options.output_directory.string());
  }
  fmt::print("Giving orders takes the radio's secret from {}.\n",
             (options.output_directory / "command").string());
  fmt::print("Valid from {}.\nFingerprint {}, roster {}\n",
             format_incident_window(directory.get_record()), directory.get_fingerprint(),
             directory.get_roster_id());
  if (!directory.get_record().key_change_times_s.empty()) {
    fmt::print("{}\n", describe_key_change(directory.get_record()));
  }
}

}  // namespace

void add_provision_command(CLI::App& app) {
  const auto options = std::make_shared<ProvisionOptions>();
  ProvisionRequest& request = options->request;
  CLI::App& command = *app.add_subcommand(
      "provision", "Number the crews, and write a bundle for each radio and a sheet to print");
  command
      .add_option("INCIDENT", request.incident_path,
                  "Scenario file (TOML) with an [incident] table")
      ->required();
  command
      .add_option("--output", options->output_directory,
                  "The incident's directory; use the same one in each run")
      ->type_name("DIRECTORY")
      ->required();
  command.add_flag("--force", options->may_replace_files, "Apply the difference to that directory");
  command.add_option(
      "--spares", request.spare_count,
      "Numbers for later arrivals and replacements (default: up to half the radios, at least 40)");
  command
      .add_option("--incident-start", options->incident_start,
                  "ISO 8601 with a zone, or Unix seconds (default: this minute)")
      ->type_name("TIME");
  command.add_option("--duration-s", request.duration_s,
                     "Length of the incident (default: 40 days, or the last run's)");
  command
      .add_option("--key-change-at", options->key_change_time,
                  "Add a new key to the bundles, to which all radios switch at this time")
      ->type_name("TIME");
  command.add_flag("--cancel-key-change", request.cancels_key_change,
                   "Remove the last key change, which must lie in the future");
  command.add_option("--transmit-lead-ms", request.transmit_lead_ms, "As in `ridgeline radio`")
      ->check(CLI::Range(0.0, 1000.0));
  command
      .add_option(
          "--retire", request.retired_radio_ids,
          "Numbers of broken, lost or returned radios; a holder who is still listed gets a spare")
      ->type_name("UINT,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  command
      .add_option("--rename", request.renamings,
                  "Keep the numbers of a crew or person whose name has changed; may be repeated")
      ->type_name("OLD NEW")
      ->allow_extra_args(false);
  command
      .add_option("--set", request.overrides,
                  "Replace a scenario key, as in incident.crews=day2.csv; may be repeated")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.callback([options] { run_provision(*options); });
}

}  // namespace ridgeline
