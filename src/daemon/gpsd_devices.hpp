#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "scenario/geodesy.hpp"

namespace ridgeline {

/// Tracks the devices of one gpsd, and selects the one that is this radio's receiver. libgps merges
/// all devices into one structure, and does not tell a missing satellite count from 0.
class GpsdDevices {
 public:
  /// With an empty `configured_path`, the receiver is the device that was the only one with
  /// positions at first, or else the only device with both positions and pulses.
  explicit GpsdDevices(std::string configured_path)
      : configured_path_(std::move(configured_path)) {}

  /// Starts a new selection, as for a new connection, on which the receiver may have another path.
  void reset_selection();
  /// Records one line of gpsd's JSON protocol. Returns false if it is from another receiver.
  bool add_message(std::string_view line);
  /// Returns why the receiver's positions are unusable, or an empty string. A sky view can omit
  /// satellites, so `stated_satellite_count` from the receiver's own sentences counts too.
  [[nodiscard]] std::string find_error(int stated_satellite_count = 0) const;
  /// Returns advice that lists the devices with positions, if any of them is not the receiver.
  [[nodiscard]] std::string format_remedy() const;
  /// Returns the receiver's path if both it and another device have sent reports.
  [[nodiscard]] std::optional<std::string> find_path_among_several() const;

 private:
  struct Device {
    std::size_t report_count = 0;
    bool has_pulse = false;
    /// gpsd lists no satellites for some binary protocols.
    bool lists_satellites = false;
    /// An NMEA receiver without GSA sentences never marks a satellite as used.
    bool marks_used_satellites = false;
    std::optional<std::ptrdiff_t> used_satellite_count;
    /// That of the last report, if it had a 3D fix.
    std::optional<GeodeticPosition> position;
    /// True from a report until the receiver's next one.
    bool has_new_report = false;
  };

  void add_device_list(const nlohmann::json& devices);
  void remove_device(const std::string& path);
  void add_report(const std::string& path, const nlohmann::json& report);
  void compare_with_receiver(const std::string& receiver_path);
  void add_sky_view(Device& device, const nlohmann::json& sky) const;
  [[nodiscard]] std::optional<std::string> find_receiver_path() const;
  [[nodiscard]] std::optional<std::string> find_only_receiver(bool needs_pulse) const;
  /// False while a device that has not reported yet could still change the selection of `path`.
  [[nodiscard]] bool is_selection_final(const std::string& path) const;

  std::string configured_path_;
  std::optional<std::string> first_path_;
  std::map<std::string, Device> devices_;
  /// Devices that last reported beside the receiver without being at its position. They are
  /// neither that receiver under a new path nor its replacement.
  std::set<std::string> remote_paths_;
  /// Those of them that were added later, and could not be compared for lack of a fix. They count
  /// as replacements once the receiver is removed.
  std::set<std::string> uncompared_paths_;
  /// The devices that the first connection listed.
  std::optional<std::set<std::string>> initial_paths_;
  /// True if gpsd has no receiver but those in `devices_`, or the next one to report.
  bool has_all_receivers_ = false;
  /// Before 3.24, gpsd omits the satellites from a sky view only if there are none.
  bool omits_empty_satellite_list_ = false;
};

}  // namespace ridgeline
