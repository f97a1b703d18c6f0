#include "daemon/gpsd_devices.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace ridgeline {
namespace {

/// Within this many reports of one receiver, every other active receiver has reported too.
constexpr std::size_t selection_report_count = 10;
constexpr std::ptrdiff_t min_used_satellite_count = 3;

std::string get_string(const nlohmann::json& message, const char* key) {
  return message.contains(key) && message[key].is_string() ? message[key].get<std::string>() : "";
}

std::optional<std::ptrdiff_t> count_used_satellites(const nlohmann::json& sky) {
  if (sky.contains("uSat") && sky["uSat"].is_number_integer()) {
    return sky["uSat"].get<std::ptrdiff_t>();
  }
  if (!sky.contains("satellites")) {
    return std::nullopt;
  }
  return std::count_if(sky["satellites"].begin(), sky["satellites"].end(),
                       [](const nlohmann::json& satellite) {
                         return satellite.contains("used") && satellite["used"] == true;
                       });
}

}  // namespace

bool GpsdDevices::add_message(std::string_view line) {
  const auto message = nlohmann::json::parse(line, nullptr, false);
  const std::string kind = get_string(message, "class");
  const std::string path = get_string(message, "device");
  if (kind == "TPV") {
    if (++devices_[path].report_count >= selection_report_count && !first_path_) {
      first_path_ = find_only_receiver(false);
    }
  } else if (kind == "PPS") {
    devices_[path].has_pulse = true;
  } else if (kind == "SKY") {
    // gpsd omits the list when a receiver that had satellites sees none.
    std::optional<std::ptrdiff_t>& count = devices_[path].used_satellite_count;
    if (const auto stated_count = count_used_satellites(message); stated_count || count) {
      count = stated_count.value_or(0);
    }
  } else if (kind == "DEVICE" && message.contains("activated") && message["activated"] == 0 &&
             find_only_receiver(false) == get_string(message, "path")) {
    // A USB receiver that is plugged in again may get another path.
    devices_.clear();
    first_path_.reset();
  }
  // A device without positions, such as /dev/pps0, supplies the receiver's pulses.
  return devices_[path].report_count == 0 || find_receiver_path().value_or(path) == path;
}

std::string GpsdDevices::find_error() const {
  const std::optional<std::string> receiver_path = find_receiver_path();
  std::string paths;
  for (const auto& [path, device] : devices_) {
    const std::ptrdiff_t count = device.used_satellite_count.value_or(min_used_satellite_count);
    if (path == receiver_path && count < min_used_satellite_count) {
      return fmt::format("the receiver has no GNSS fix: it uses {} satellites", count);
    }
    paths += device.report_count > 0 ? " " + path : "";
  }
  return receiver_path ? "" : "gpsd has several receivers; set --gpsd-device to one of" + paths;
}

std::optional<std::string> GpsdDevices::find_receiver_path() const {
  if (!configured_path_.empty()) {
    return configured_path_;
  }
  if (std::optional<std::string> path = find_only_receiver(true); path && !first_path_) {
    return path;
  }
  return first_path_ ? first_path_ : find_only_receiver(false);
}

std::optional<std::string> GpsdDevices::find_only_receiver(bool needs_pulse) const {
  std::optional<std::string> result;
  for (const auto& [path, device] : devices_) {
    if (device.report_count > 0 && (device.has_pulse || !needs_pulse) &&
        std::exchange(result, path)) {
      return std::nullopt;
    }
  }
  return result;
}

}  // namespace ridgeline
