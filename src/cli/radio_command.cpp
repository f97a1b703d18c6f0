#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "baselines/registry.hpp"
#include "cli/commands.hpp"
#include "cli/option_values.hpp"
#include "cli/scenario_options.hpp"
#include "daemon/key_change.hpp"
#include "daemon/key_file.hpp"
#include "daemon/radio.hpp"
#include "daemon/vehicle_signal.hpp"
#include "link/messages.hpp"
#include "medium/time.hpp"
#include "provision/roster_files.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

struct RadioOptions {
  ScenarioOptions scenario;
  RadioId radio_id = 0;
  std::uint32_t radio_count = 0;
  std::string incident_start;
  std::filesystem::path key_path;
  std::optional<std::filesystem::path> previous_key_path;
  std::vector<std::filesystem::path> next_key_paths;
  std::vector<std::string> key_change_times;
  std::optional<std::filesystem::path> command_secret_path;
  std::optional<int> command_index;
  std::filesystem::path state_directory;
  std::string medium;
  std::string protocol_name{default_protocol_name};
  double transmit_lead_ms = default_transmit_lead_ms;
  std::string http = format_network_address(HttpOptions().address);
  std::vector<std::string> http_host_names;
  std::optional<std::filesystem::path> roster_path;
  std::filesystem::path scenario_copy_path;
  std::optional<std::string> gpsd;
  std::string gpsd_time = "pps";
  std::string gpsd_device;
  double gpsd_accuracy_m = default_receiver_accuracy_m;
  bool is_on_foot = false;
  std::optional<std::string> cot_url;
  int cot_period_s = 5;
  bool enables_history = false;
  bool disables_history = false;
  std::optional<std::filesystem::path> history_directory;
  std::optional<std::int64_t> history_limit_mb;
};

std::map<std::string, GnssTimeSource> get_time_sources() {
  return {{"pps", GnssTimeSource::pps},
          {"host", GnssTimeSource::host},
          {"arrival", GnssTimeSource::arrival}};
}

void check_surveyed_positions(const Scenario& scenario) {
  constexpr double max_distance_m = max_coordinate_cm / 100.0;
  for (std::size_t radio_id = 0; radio_id < scenario.roster.size(); ++radio_id) {
    const std::optional<GeodeticPosition>& position = scenario.roster[radio_id].surveyed_position;
    if (position && !(get_geodesic_distance_m(*position, scenario.origin) <= max_distance_m)) {
      throw InputError(fmt::format(
          "the surveyed position {}, {} of radio {} is more than {} km from the scenario's origin",
          position->latitude_deg, position->longitude_deg, radio_id, max_distance_m / 1000));
    }
  }
}

/// What defines a radio: a bundle, or a scenario with options.
struct RadioSource {
  Scenario scenario;
  IncidentKey key{};
  std::int64_t start_unix_s = 0;
};

RadioSource read_scenario_source(const RadioOptions& options) {
  if (options.radio_id >= options.radio_count) {
    throw InputError(fmt::format("--id {} must be below --radio-count {}", options.radio_id,
                                 options.radio_count));
  }
  Scenario scenario =
      load_scenario_without_tracks(options.scenario.path, options.scenario.get_overrides(),
                                   options.radio_count, options.scenario_copy_path);
  if (options.roster_path) {
    scenario.roster = read_roster(*options.roster_path, options.radio_count, scenario.warnings);
  }
  print_warnings(scenario.warnings);
  check_surveyed_positions(scenario);
  return {std::move(scenario), read_key_file(options.key_path),
          parse_unix_time_s(options.incident_start)};
}

KeySchedule read_key_schedule(const RadioOptions& options, const IncidentInfo& incident) {
  if (options.next_key_paths.size() != options.key_change_times.size()) {
    throw InputError(
        fmt::format("each --next-key-file needs one --key-change-at, but there are {} and {}",
                    options.next_key_paths.size(), options.key_change_times.size()));
  }
  KeySchedule schedule;
  std::vector<IncidentTimeS> times_s;
  for (const std::string& time : options.key_change_times) {
    append_key_change_time(times_s, parse_unix_time_s(time), incident.start_unix_s,
                           incident.duration_s);
    schedule.append_change(
        {times_s.back(), read_key_file(options.next_key_paths[schedule.change_count])});
  }
  return schedule;
}

RadioConfiguration make_configuration(const RadioOptions& options, const RadioSource& source) {
  const Scenario& scenario = source.scenario;
  RadioConfiguration configuration;
  configuration.provisioning =
      make_provisioning(scenario, options.radio_id, source.key, source.start_unix_s);
  set_transmit_lead(configuration.provisioning, to_microseconds(options.transmit_lead_ms / 1000));
  configuration.protocol = Protocol(options.protocol_name, scenario.protocol_settings);
  configuration.incident = {.observer = options.radio_id,
                            .protocol_name = options.protocol_name,
                            .start_unix_s = configuration.provisioning.incident_start_unix_s,
                            .duration_s = scenario.duration_s,
                            .origin = scenario.origin,
                            .motion = scenario.motion,
                            .roster = scenario.roster,
                            .terrain = scenario.terrain.grid,
                            .command_post = scenario.command_post,
                            .landmarks = scenario.landmarks};
  configuration.zones = scenario.zones;
  if (!options.scenario_copy_path.empty() && !scenario.command.radios.empty()) {
    // `cluster` adds these over HTTP.
    std::erase_if(configuration.zones, [](const Zone& zone) { return zone.at_s.has_value(); });
  }
  configuration.state_directory = options.state_directory;
  if (options.previous_key_path) {
    configuration.key_change = {read_key_file(*options.previous_key_path)};
    if (configuration.key_change->previous_key == configuration.provisioning.key) {
      throw InputError("--previous-key-file and --key-file hold the same key");
    }
  }
  configuration.medium = parse_remote_address(options.medium);
  configuration.http = {parse_network_address(options.http), options.http_host_names};
  configuration.provisioning.uses_mesh_time |= options.gpsd.has_value();
  const RadioKind roster_kind = scenario.roster.at(options.radio_id).kind;
  configuration.kind = options.is_on_foot ? RadioKind::foot
                                          : select_host_kind(roster_kind, options.gpsd.has_value());
  if (options.gpsd) {
    configuration.gpsd = {parse_remote_address(*options.gpsd),
                          get_time_sources().at(options.gpsd_time), options.gpsd_device,
                          options.gpsd_accuracy_m};
  }
  if (options.cot_url) {
    configuration.cot = {parse_cot_url(*options.cot_url),
                         std::chrono::seconds(options.cot_period_s)};
  }
  return configuration;
}

/// `index` and `secret` are those of the scenario or the bundle, which the options replace.
void set_command_role(const RadioOptions& options, std::optional<std::uint8_t> index,
                      std::optional<CommandSecret> secret, RadioConfiguration& configuration) {
  if (options.command_index) {
    index = static_cast<std::uint8_t>(*options.command_index);
  }
  if (options.command_secret_path) {
    if (!index) {
      throw InputError(fmt::format(
          "--command-secret-file: radio {} is not a command radio; add a --command-index that no "
          "other radio has",
          options.radio_id));
    }
    secret = CommandSecret::read_or_create_file(*options.command_secret_path);
  }
  configuration.provisioning.command_post_index = secret ? index : std::nullopt;
  configuration.command_secret = index ? std::move(secret) : std::nullopt;
}

RadioConfiguration configure_from_scenario(const CLI::App& command, const RadioOptions& options) {
  for (const char* name : {"--id", "--radio-count", "--incident-start", "--key-file",
                           "--state-directory", "--medium"}) {
    if (command.count(name) == 0) {
      throw CLI::RequiredError(name);
    }
  }
  RadioConfiguration configuration = make_configuration(options, read_scenario_source(options));
  configuration.provisioning.key_schedule = read_key_schedule(options, configuration.incident);
  set_command_role(options, configuration.provisioning.command_post_index, std::nullopt,
                   configuration);
  return configuration;
}

RadioConfiguration configure_from_bundle(const CLI::App& command, RadioOptions options) {
  for (const char* name : {"--id", "--radio-count", "--incident-start", "--key-file", "--protocol",
                           "--transmit-lead-ms", "--roster", "--set", "--seed", "--duration-s",
                           "--next-key-file", "--key-change-at"}) {
    if (command.count(name) != 0) {
      throw InputError(fmt::format("{} cannot be combined with a bundle, which sets it", name));
    }
  }
  const std::filesystem::path& path = options.scenario.path;
  const auto files = std::make_shared<RosterFiles>(path);
  warn_if_key_is_exposed(path);
  const Bundle& bundle = files->get_bundle();
  const IncidentRecord& record = files->get_record();
  options.radio_id = bundle.radio_id;
  options.transmit_lead_ms = record.transmit_lead_ms;
  if (options.medium.empty()) {
    options.medium = fmt::format("127.0.0.1:{}", default_radio_port);
  }
  if (options.state_directory.empty()) {
    options.state_directory = get_default_state_directory(path, record, bundle.radio_id);
  }
  const IncidentKey& key = bundle.keys.current;
  RadioConfiguration configuration =
      make_configuration(options, {make_scenario(record, path), key, record.start_unix_s});
  if (bundle.keys.previous && !configuration.key_change) {
    configuration.key_change = {*bundle.keys.previous};
  }
  set_command_role(options, record.assignments.at(bundle.radio_id).command_index,
                   bundle.command_secret, configuration);
  configuration.provisioning.key_schedule = bundle.keys.schedule;
  configuration.incident.fingerprint = files->get_fingerprint();
  configuration.incident.roster_id = files->get_roster_id();
  configuration.incident.roster_feed = std::make_shared<RosterFeed>();
  configuration.poll_roster = [files] { return files->poll_update(); };
  return configuration;
}

void configure_history(const RadioOptions& options, RadioConfiguration& configuration) {
  const bool is_command_radio =
      configuration.incident.command_post == configuration.incident.observer ||
      configuration.provisioning.command_post_index;
  configuration.incident.has_history = options.enables_history || options.history_directory ||
                                       options.history_limit_mb ||
                                       (is_command_radio && !options.disables_history);
  configuration.history = {
      options.history_directory.value_or(configuration.state_directory / "history"),
      options.history_limit_mb.value_or(history::default_limit_mb) * history::bytes_per_megabyte};
}

void add_identity_options(CLI::App& command, RadioOptions& options) {
  command.add_option("--id", options.radio_id, "This radio's number, from 0");
  command.add_option("--radio-count", options.radio_count, "Roster size")
      ->check(CLI::Range(std::size_t{1}, max_radio_count));
  command
      .add_option("--incident-start", options.incident_start,
                  "Start of the incident: ISO 8601 with a zone, or Unix seconds")
      ->type_name("TIME");
  command.add_option("--key-file", options.key_path, "Output of `ridgeline keygen`")
      ->type_name("FILE");
  command
      .add_option("--previous-key-file", options.previous_key_path,
                  "After a change of the key: keep the flags and positions stored under this one")
      ->type_name("FILE");
  command
      .add_option("--next-key-file", options.next_key_paths,
                  "The key on air from --key-change-at on; repeat both for each change")
      ->type_name("FILE")
      ->allow_extra_args(false);
  command.add_option("--key-change-at", options.key_change_times, "Like --incident-start")
      ->type_name("TIME")
      ->allow_extra_args(false);
  command.add_option("--state-directory", options.state_directory, "Created if missing")
      ->type_name("DIRECTORY");
  CLI::Option* secret =
      command
          .add_option("--command-secret-file", options.command_secret_path,
                      "Let whoever has this secret give orders here; created if missing")
          ->type_name("FILE");
  command
      .add_option("--command-index", options.command_index,
                  "Give this radio the command role; each such radio needs another index")
      ->check(CLI::Range(0, static_cast<int>(max_command_post_count) - 1))
      ->needs(secret);
  command.add_option("--protocol", options.protocol_name, "Protocol that the radio runs")
      ->check(make_protocol_validator())
      ->capture_default_str();
}

void add_input_options(CLI::App& command, RadioOptions& options) {
  command.add_option("--medium", options.medium, "UDP endpoint of the medium on this host")
      ->type_name("ADDRESS:PORT");
  command
      .add_option("--transmit-lead-ms", options.transmit_lead_ms,
                  "Time by which each frame is submitted to the medium early")
      ->check(CLI::Range(0.0, 1000.0))
      ->capture_default_str();
  CLI::Option* gpsd =
      command.add_option("--gpsd", options.gpsd, "Take GNSS from gpsd, as in localhost:2947")
          ->type_name("HOST:PORT");
  command
      .add_option("--gpsd-time", options.gpsd_time,
                  "Source of exact time: the receiver's pulse, a disciplined host clock, or the "
                  "arrival of each report (0.6 s)")
      ->check(CLI::IsMember(get_time_sources()))
      ->needs(gpsd)
      ->capture_default_str();
  command
      .add_option("--gpsd-device", options.gpsd_device,
                  "This radio's receiver, if gpsd has several")
      ->type_name("PATH")
      ->needs(gpsd);
  command
      .add_option("--gpsd-accuracy-m", options.gpsd_accuracy_m,
                  "Least bound on the position error of this radio's receiver")
      ->check(CLI::Range(0.0, 1000.0))
      ->needs(gpsd)
      ->capture_default_str();
  command
      .add_flag("--on-foot", options.is_on_foot,
                "Set this radio's kind to foot, whatever the roster states")
      ->needs(gpsd);
}

void add_output_options(CLI::App& command, RadioOptions& options) {
  command.add_option("--http", options.http, "Address of the map and the API; port 0: any")
      ->type_name("ADDRESS:PORT")
      ->capture_default_str();
  command
      .add_option("--http-host", options.http_host_names,
                  "DNS name under which the server may be addressed; may be repeated")
      ->type_name("NAME")
      ->allow_extra_args(false);
  // Only `cluster` passes this option, which `--help` omits.
  command.add_option("--scenario-copy", options.scenario_copy_path)->group("");
  command.add_option("--roster", options.roster_path, "Replace the scenario's roster (CSV)")
      ->type_name("FILE");
  CLI::Option* cot =
      command
          .add_option("--cot", options.cot_url,
                      "Send the view as unencrypted Cursor on Target to udp://HOST:PORT or "
                      "tcp://HOST:PORT")
          ->type_name("URL");
  command.add_option("--cot-period-s", options.cot_period_s, "Time between updates of an entry")
      ->check(CLI::Range(1, 30))
      ->needs(cot)
      ->capture_default_str();
}

void add_history_options(CLI::App& command, RadioOptions& options) {
  CLI::Option* disabled = command.add_flag("--no-history", options.disables_history,
                                           "Record no history, even on a command radio");
  command
      .add_flag("--history", options.enables_history,
                "Record positions and events; by default only command radios do")
      ->excludes(disabled);
  command
      .add_option("--history-directory", options.history_directory,
                  "Record there, instead of in history/ in the state directory")
      ->type_name("DIRECTORY")
      ->excludes(disabled);
  command
      .add_option("--history-limit-mb", options.history_limit_mb,
                  "Record, and delete the oldest positions at this size")
      ->check(CLI::Range(history::min_limit_mb, std::int64_t{1'000'000}))
      ->excludes(disabled)
      ->default_str(std::to_string(history::default_limit_mb));
}

}  // namespace

void add_radio_command(CLI::App& app, int& /*exit_status*/) {
  const auto options = std::make_shared<RadioOptions>();
  CLI::App& command = *app.add_subcommand("radio", "Run one radio in real time and serve its map");
  add_scenario_options(command, options->scenario);
  command.get_option("SCENARIO")
      ->description("A bundle from `ridgeline provision`, or a scenario file (TOML)");
  command.footer(
      "A bundle needs no option. A scenario needs --id, --radio-count, --incident-start, "
      "--key-file,\n--state-directory and --medium.");
  add_identity_options(command, *options);
  add_input_options(command, *options);
  add_output_options(command, *options);
  add_history_options(command, *options);
  command.callback([options, &command] {
    // A log pipe without a reader must not stop the radio.
    std::signal(SIGPIPE, SIG_IGN);
    RadioConfiguration configuration = is_bundle_file(options->scenario.path)
                                           ? configure_from_bundle(command, *options)
                                           : configure_from_scenario(command, *options);
    configure_history(*options, configuration);
    run_radio(configuration);
  });
}

}  // namespace ridgeline
