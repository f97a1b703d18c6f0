#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/provisioning.hpp"
#include "scenario/fault.hpp"
#include "scenario/feature_protocol.hpp"
#include "scenario/geodesy.hpp"
#include "scenario/key_change_event.hpp"
#include "scenario/order_event.hpp"
#include "scenario/output_file.hpp"
#include "scenario/repeater.hpp"
#include "scenario/roster.hpp"
#include "scenario/terrain.hpp"
#include "scenario/tracks.hpp"
#include "scenario/zone.hpp"
#include "scoring/contract.hpp"

namespace ridgeline {

inline constexpr IncidentTimeS max_duration_s = 40 * 24 * 3600;
/// After the longest incident, radios still show their stored positions for some days.
static_assert(max_duration_s < max_incident_duration_s);
/// Limit on radios times seconds for generated and imported tracks, which then take 4 GB.
inline constexpr double max_generated_row_count = 500e6;

/// The `[channel]` table.
struct ChannelParameters {
  /// The loader replaces this default with `derive_range_m`.
  double range_m = 2500;
  double path_loss_exponent = 3.5;
  double shadowing_db = 4;
  double shadowing_distance_m = 100;
  double capture_db = 10;
  double loss = 0.15;
  double loss_burst_s = 0.2;
  double corruption = 0.01;
  /// Highest `loss` of a link on a scored pair's path. Raising it scores more pairs, which the
  /// accuracy contract does not cover; use it to measure above 30% loss (journal/baselines.md).
  double max_scored_loss = 0.30;

  // The remaining effects are those of real radios. They are off by default, so that a seed keeps
  // its results. Turn them on to judge a design (journal/honest-channel.md).

  /// At the sensitivity. See `BitErrorModel`.
  double bit_error_rate = 0;
  /// If true, a frame is also lost if its link turns bad during it.
  bool mid_frame_fades = false;
  /// The probability that a receiver's carrier sense misses a frame.
  double carrier_miss = 0;
  /// Carrier sense triggers this far above the sensitivity.
  double carrier_margin_db = 0;
  /// Bounds on the fields of `RadioDeviation`.
  double tx_power_spread_db = 0;
  double sensitivity_spread_db = 0;
  double noise_rise_db = 0;
};

/// The keys of the `[gnss]` table that radios do not know.
struct GnssErrorModel {
  double error_sigma_m = 1.5;
  double error_correlation_s = 60;
  double first_fix_s = 30;
};

/// The `[storage]` table. Only the simulator uses it: real processes sync to a real disk.
struct StorageParameters {
  double sync_ms = 5;
  friend bool operator==(const StorageParameters&, const StorageParameters&) = default;
};

enum class TerrainModel : std::uint8_t {
  /// The complete method of ITU-R P.452.
  delta_bullington,
  /// Only its Bullington part, and no gain from height: a worst case for planning. Not the default,
  /// because it overstates the loss behind a ridge (journal/terrain-loss.md).
  pessimistic
};
inline constexpr std::array<std::string_view, 2> terrain_model_names = {"delta-bullington",
                                                                        "pessimistic"};

/// The `[terrain]` table.
struct Terrain {
  /// Null without a `[terrain]` table.
  std::shared_ptr<const ElevationGrid> grid;
  double antenna_height_m = 1.5;
  double frequency_mhz = 915;
  TerrainModel model = TerrainModel::delta_bullington;
};

/// One key of the `[protocol]` table. The protocol registry validates it.
struct ProtocolSetting {
  std::string name;
  double value = 0;
  /// Prefix for error messages, such as `fire.toml:12`.
  std::string location;
};

/// A loaded and validated scenario. Copies share the tracks and the elevation grid.
struct Scenario {
  /// The file that was loaded, or empty.
  std::filesystem::path path;
  /// Every file that was read: `path`, and the tracks, roster and grid that it names.
  std::vector<std::filesystem::path> input_paths;
  /// One message for each part of those files that was skipped.
  std::vector<std::string> warnings;
  std::uint64_t seed = 1;
  IncidentTimeS duration_s = 0;
  GeodeticPosition origin{39.5, -121.0};
  RadioParameters radio;
  /// The keys `radio.profile` and `radio.region`, or empty. The other fields include their effects.
  std::string radio_profile;
  std::string radio_region;
  ChannelParameters channel;
  GnssLimits gnss;
  GnssErrorModel gnss_error;
  MotionLimits motion;
  Budget budget;
  StorageParameters storage;
  Terrain terrain;
  ContractSettings contract;
  /// In file order.
  std::vector<Fault> faults;
  /// In ascending order of time.
  std::vector<KeyChangeEvent> key_changes;
  std::vector<ProtocolSetting> protocol_settings;
  std::shared_ptr<const Tracks> tracks;
  /// One entry per radio after `load_scenario`, also without a `roster` key.
  Roster roster;
  /// The last radios, in order. `append_repeaters` keeps `tracks` and `roster` consistent with it.
  std::vector<Repeater> repeaters;
  /// The radio at the command post.
  std::optional<RadioId> command_post;
  CommandModel command;
  /// In file order.
  std::vector<OrderEvent> orders;
  std::vector<Zone> zones;
  /// The lines and named points that the map shows, such as the perimeter.
  std::vector<Feature> landmarks;

  [[nodiscard]] std::uint32_t get_radio_count() const {
    return static_cast<std::uint32_t>(tracks->size());
  }
  /// People have the radio numbers below this count, and repeaters the others.
  [[nodiscard]] std::uint32_t get_person_count() const {
    return get_radio_count() - static_cast<std::uint32_t>(repeaters.size());
  }
  /// Returns null for a person's radio.
  [[nodiscard]] const Repeater* find_repeater(std::size_t radio_id) const {
    return radio_id < get_person_count() ? nullptr : &repeaters.at(radio_id - get_person_count());
  }
  [[nodiscard]] double get_antenna_height_m(std::size_t radio_id) const;
  /// Returns the amount by which each of the radio's power levels exceeds `radio.tx_power_dbm`.
  [[nodiscard]] double get_power_offset_db(std::size_t radio_id) const;
  [[nodiscard]] double get_tx_power_dbm(std::size_t radio_id, std::size_t power_index) const {
    return radio.tx_power_dbm.at(power_index) + get_power_offset_db(radio_id);
  }
  [[nodiscard]] Budget get_budget(std::size_t radio_id) const;
  /// Returns the radio's track at `time_s`, without the effect of any fault.
  [[nodiscard]] TrackState get_track_state(std::size_t radio_id, double time_s) const {
    return (*tracks)[radio_id].get_state(time_s);
  }
};

/// Returns why `duration_s` is refused, or an empty string if it is at most `max_duration_s`.
std::string find_duration_error(double duration_s);

/// Adds each repeater as a new last radio, with a stationary track and a roster entry. Throws
/// `InputError` if that exceeds `max_radio_count`.
void append_repeaters(Scenario& scenario, std::span<const Repeater> repeaters);

/// Loads a scenario and the files that it names. Throws `InputError`.
///
/// Each override replaces one key, as in `channel.loss=0.3`, `seed=7`, `generator.radio_count=800`
/// or `fault.0.at_s=60`. Pass `--seed` as an override: the movement generator depends on the seed.
Scenario load_scenario(const std::filesystem::path& path,
                       const std::vector<std::string>& overrides = {});

/// Loads a scenario for a real radio, which must not see ground truth: the result has no faults and
/// `radio_count` tracks, of which only the repeaters' have a row. If `copy_path` is not empty, the
/// output of `write_scenario_copy` is read instead of `path`, and the roster is left to the caller.
Scenario load_scenario_without_tracks(const std::filesystem::path& path,
                                      const std::vector<std::string>& overrides,
                                      std::uint32_t radio_count,
                                      const std::filesystem::path& copy_path = {});

/// Returns the text of `scenario.toml`; see `write_scenario`.
std::string format_scenario(const Scenario& scenario, bool has_roster);
/// Returns the settings and repeaters in a result of `format_scenario`, without tracks or a roster.
/// Error messages name `path`.
Scenario parse_scenario_settings(std::string_view text, const std::filesystem::path& path);

/// Writes `scenario.toml`, `tracks.csv` and, where present, `roster.csv` and `terrain.asc`,
/// creating `output_directory` if needed. Returns the path of `scenario.toml`, which loads to equal
/// values.
std::filesystem::path write_scenario(const Scenario& scenario,
                                     const std::filesystem::path& output_directory);
/// Like `write_scenario`, but the caller commits `transaction`.
std::filesystem::path stage_scenario(const Scenario& scenario,
                                     const std::filesystem::path& output_directory,
                                     OutputTransaction& transaction);

/// Returns a radio's provisioning for an incident that starts at scenario time 0.
/// `transmit_lead_us` is 0.
Provisioning make_provisioning(const Scenario& scenario, RadioId radio_id, const IncidentKey& key,
                               std::int64_t incident_start_unix_s);

/// Sets the lead of a simulated or real-time radio, which has listen-before-talk unless that is 0.
inline void set_transmit_lead(Provisioning& provisioning, std::int64_t lead_us) {
  provisioning.transmit_lead_us = lead_us;
  provisioning.has_listen_before_talk = lead_us > 0;
}

}  // namespace ridgeline
