#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace ridgeline {

/// Tracks the devices of one gpsd, and selects the one that is this radio's receiver. libgps merges
/// all devices into one structure, and does not tell a missing satellite count from 0.
class GpsdDevices {
 public:
  /// With an empty `configured_path`, the receiver is the device that was the only one with
  /// positions at first, or else the only device with both positions and pulses.
  explicit GpsdDevices(std::string configured_path)
      : configured_path_(std::move(configured_path)) {}

  /// Records one line of gpsd's JSON protocol. Returns false if it is from another receiver.
  bool add_message(std::string_view line);
  /// Returns why the receiver's positions are unusable, or an empty string.
  [[nodiscard]] std::string find_error() const;

 private:
  struct Device {
    std::size_t report_count = 0;
    bool has_pulse = false;
    std::optional<std::ptrdiff_t> used_satellite_count;
  };

  [[nodiscard]] std::optional<std::string> find_receiver_path() const;
  [[nodiscard]] std::optional<std::string> find_only_receiver(bool needs_pulse) const;

  std::string configured_path_;
  std::optional<std::string> first_path_;
  std::map<std::string, Device> devices_;
};

}  // namespace ridgeline
