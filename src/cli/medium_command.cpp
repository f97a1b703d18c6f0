#include <fmt/format.h>
#include <unistd.h>

#include <ctime>
#include <iterator>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <sstream>

#include "cli/commands.hpp"
#include "cli/host_options.hpp"
#include "cluster/evidence_spool.hpp"
#include "daemon/incident_info.hpp"
#include "daemon/key_file.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

struct MediumOptions {
  HostOptions host;
  std::optional<std::string> incident_start;
  std::filesystem::path spool_path;
  bool should_emit_records = false;
};

void run_medium_command(const MediumOptions& options) {
  start_logging("medium");
  const Scenario scenario = load_scenario(options.host.scenario);
  Deployment deployment = options.host.make_deployment(scenario);
  deployment.key = read_key_file(options.host.key_path);
  MediumSettings settings = options.host.medium;
  if (options.incident_start) {
    settings.incident_start_unix_s = parse_unix_time_s(*options.incident_start);
    // `cluster` has its own message for this, and among several hosts no wall clock is binding.
    if (!options.should_emit_records && options.host.hosts.empty() &&
        *settings.incident_start_unix_s + scenario.duration_s < std::time(nullptr)) {
      throw InputError(
          fmt::format("--incident-start {}: the scenario's duration_s={} has already ended",
                      *options.incident_start, scenario.duration_s));
    }
  }
  std::unique_ptr<EvidenceSpool> spool;
  if (!options.spool_path.empty()) {
    spool = std::make_unique<EvidenceSpool>(options.spool_path);
  }
  const MediumCounters counters = run_medium(scenario, deployment, settings, [&](Record record) {
    if (spool) {
      spool->add_record(record);
    }
    if (options.should_emit_records) {
      write_all(STDOUT_FILENO, encode_record(std::move(record)));
    }
  });
  if (!options.should_emit_records) {
    fmt::print("{}\n", convert_counters_to_json(counters).dump(2));
  }
}

}  // namespace

void add_medium_command(CLI::App& app) {
  const auto options = std::make_shared<MediumOptions>();
  options->host.medium.radio_port = default_radio_port;
  CLI::App& command =
      *app.add_subcommand("medium", "Run the radio channel in real time for this host's radios");
  add_host_options(command, options->host);
  command.get_option("--key-file")->required();
  command
      .add_option("--port", options->host.medium.radio_port,
                  "UDP port on 127.0.0.1 for the radios; 0: any")
      ->capture_default_str();
  command
      .add_option(
          "--incident-start", options->incident_start,
          "Scenario time 0: ISO 8601 with a zone, or Unix seconds (default: in a few seconds)")
      ->type_name("TIME");
  command.add_flag("--emit-records", options->should_emit_records,
                   "Write the binary records that `cluster` reads, instead of the final counters");
  // Only `cluster` passes the options without a group, which `--help` omits.
  command.add_option("--spool", options->spool_path)->group("");
  command.add_option("--protocol", options->host.protocol_name)->group("");
  command.add_option("--checkpoint")
      ->take_all()
      ->group("")
      ->each([options](const std::string& text) {
        RadioId radio = 0;
        RadioCheckpoint checkpoint;
        if (!(std::istringstream(text) >> radio >> checkpoint.last_running_s >>
              checkpoint.battery_share)) {
          throw CLI::ValidationError("expected RADIO LAST_RUNNING_S BATTERY_SHARE");
        }
        options->host.medium.checkpoints[radio] = checkpoint;
      });
  command.add_option("--selection")
      ->take_all()
      ->group("")
      ->each([options](const std::string& text) {
        std::istringstream stream(text);
        std::uint32_t fault_index = 0;
        if (!(stream >> fault_index)) {
          throw CLI::ValidationError("expected FAULT_INDEX [RADIO ...]");
        }
        options->host.medium.fault_selections[fault_index] = {
            std::istream_iterator<RadioId>(stream), std::istream_iterator<RadioId>()};
      });
  command.callback([options] { run_medium_command(*options); });
}

}  // namespace ridgeline
