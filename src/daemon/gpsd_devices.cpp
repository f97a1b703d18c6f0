#include "daemon/gpsd_devices.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>
#include <nlohmann/json.hpp>

namespace ridgeline {
namespace {

/// Within this many reports of one receiver, every other active receiver has reported too.
constexpr std::size_t selection_report_count = 10;
constexpr std::ptrdiff_t min_used_satellite_count = 3;
/// A replacement agrees with the receiver within this distance.
constexpr double max_receiver_separation_m = 10;

std::string get_string(const nlohmann::json& message, const char* key) {
  return message.contains(key) && message[key].is_string() ? message[key].get<std::string>() : "";
}

std::optional<double> find_number(const nlohmann::json& message, const char* key) {
  return message.contains(key) && message[key].is_number()
             ? std::optional(message[key].get<double>())
             : std::nullopt;
}

/// Returns the integer `sky[count_key]`, or else the number of listed satellites that `is_counted`.
template <typename Predicate>
std::optional<std::ptrdiff_t> count_satellites(const nlohmann::json& sky, const char* count_key,
                                               Predicate is_counted) {
  if (sky.contains(count_key) && sky[count_key].is_number_integer()) {
    return sky[count_key].get<std::ptrdiff_t>();
  }
  if (!sky.contains("satellites")) {
    return std::nullopt;
  }
  return std::count_if(sky["satellites"].begin(), sky["satellites"].end(), is_counted);
}

bool has_dilution_of_precision(const nlohmann::json& sky) {
  constexpr std::array keys = {"xdop", "ydop", "vdop", "tdop", "hdop", "gdop", "pdop"};
  return std::ranges::any_of(keys, [&](const char* key) { return sky.contains(key); });
}

/// gpsd itself recognizes a device that only has pulses by this prefix.
bool may_have_positions(const nlohmann::json& device) {
  return !get_string(device, "path").starts_with("/dev/pps");
}

/// Either path may be a symbolic link, such as /dev/gps0.
bool is_same_device(const std::string& first_path, const std::string& second_path) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::canonical(first_path, error);
  return first_path == second_path ||
         (!error && target == std::filesystem::canonical(second_path, error));
}

}  // namespace

void GpsdDevices::reset_selection() {
  devices_.clear();
  first_path_.reset();
  has_all_receivers_ = false;
}

bool GpsdDevices::add_message(std::string_view line) {
  const auto message = nlohmann::json::parse(line, nullptr, false);
  const std::string kind = get_string(message, "class");
  const std::string path = get_string(message, "device");
  // A gpsd that reads another one forwards its reports, and derives duplicates from its sentences.
  if (path.substr(path.rfind('#') + 1).starts_with("gpsd://")) {
    return false;
  }
  if (kind == "TPV") {
    add_report(path, message);
  } else if (kind == "PPS") {
    devices_[path].has_pulse = true;
  } else if (kind == "SKY") {
    add_sky_view(devices_[path], message);
  } else if (kind == "VERSION") {
    omits_empty_satellite_list_ = strverscmp(get_string(message, "release").c_str(), "3.23.2") < 0;
  } else if (kind == "DEVICES" && message.contains("devices")) {
    add_device_list(message["devices"]);
  } else if (kind == "DEVICE" && message.contains("activated") && message["activated"] == 0) {
    remove_device(get_string(message, "path"));
  }
  const std::string receiver_path = find_receiver_path().value_or(path);
  // A device without positions, such as /dev/pps0, supplies the pulses of a receiver that has none.
  return receiver_path == path ||
         (devices_[path].report_count == 0 && !devices_[receiver_path].has_pulse);
}

void GpsdDevices::add_device_list(const nlohmann::json& devices) {
  has_all_receivers_ = std::count_if(devices.begin(), devices.end(), may_have_positions) == 1;
  if (!initial_paths_) {
    initial_paths_.emplace();
    for (const nlohmann::json& device : devices) {
      initial_paths_->insert(get_string(device, "path"));
    }
  }
}

void GpsdDevices::remove_device(const std::string& path) {
  if (find_only_receiver(false) != path) {
    return;
  }
  // A USB receiver that is plugged in again may get another path.
  devices_.clear();
  first_path_.reset();
  for (const std::string& replacement_path : std::exchange(uncompared_paths_, {})) {
    remote_paths_.erase(replacement_path);
  }
}

void GpsdDevices::add_report(const std::string& path, const nlohmann::json& report) {
  Device& device = devices_[path];
  const bool is_established = ++device.report_count >= selection_report_count;
  has_all_receivers_ = has_all_receivers_ || is_established;
  if (!configured_path_.empty()) {
    first_path_ = is_same_device(path, configured_path_) ? path : first_path_;
  } else if (!first_path_ && is_established && find_number(report, "mode").value_or(2) >= 2) {
    first_path_ = find_only_receiver(false);
  }
  const auto latitude_deg = find_number(report, "lat");
  const auto longitude_deg = find_number(report, "lon");
  device.position.reset();
  if (find_number(report, "mode") == 3 && latitude_deg && longitude_deg) {
    device.position = GeodeticPosition{*latitude_deg, *longitude_deg};
  }
  device.has_new_report = true;
  if (find_receiver_path() == path && is_selection_final(path)) {
    compare_with_receiver(path);
  }
}

void GpsdDevices::compare_with_receiver(const std::string& receiver_path) {
  const std::optional<GeodeticPosition> position = devices_[receiver_path].position;
  for (auto& [path, device] : devices_) {
    if (!std::exchange(device.has_new_report, false) || path == receiver_path) {
      continue;
    }
    if (position && device.position) {
      uncompared_paths_.erase(path);
      if (get_geodesic_distance_m(*device.position, *position) <= max_receiver_separation_m) {
        remote_paths_.erase(path);
        continue;
      }
    } else if (initial_paths_ && !initial_paths_->contains(path) && !remote_paths_.contains(path)) {
      uncompared_paths_.insert(path);
    }
    remote_paths_.insert(path);
  }
}

void GpsdDevices::add_sky_view(Device& device, const nlohmann::json& sky) const {
  const auto used_count = count_satellites(sky, "uSat", [](const nlohmann::json& satellite) {
    return satellite.contains("used") && satellite["used"] == true;
  });
  if (used_count) {
    device.marks_used_satellites = device.marks_used_satellites || *used_count > 0;
    const auto visible_count =
        count_satellites(sky, "nSat", [](const nlohmann::json&) { return true; });
    device.lists_satellites = device.lists_satellites || visible_count > 0 || *used_count > 0;
    if (!device.lists_satellites) {
      return;
    }
    const bool may_use_unmarked =
        !device.marks_used_satellites && visible_count >= min_used_satellite_count;
    device.used_satellite_count = may_use_unmarked ? visible_count : used_count;
  } else if (device.used_satellite_count &&
             (omits_empty_satellite_list_ || !has_dilution_of_precision(sky))) {
    device.used_satellite_count = 0;
  }
}

std::string GpsdDevices::find_error(int stated_satellite_count) const {
  const std::optional<std::string> path = find_receiver_path();
  if (!path || !devices_.contains(*path)) {
    return "gpsd has or had several receivers" + format_remedy();
  }
  if (const auto count = devices_.at(*path).used_satellite_count;
      count &&
      std::max<std::ptrdiff_t>(*count, stated_satellite_count) < min_used_satellite_count) {
    return fmt::format("the receiver has no GNSS fix: it uses {} satellites", *count);
  }
  return is_selection_final(*path) ? "" : "waiting for reports of gpsd's other devices";
}

std::string GpsdDevices::format_remedy() const {
  std::string paths;
  for (const auto& [path, device] : devices_) {
    paths += device.report_count > 0 ? " " + path : "";
  }
  const bool has_choice = !paths.empty() && paths.substr(1) != find_receiver_path();
  return has_choice ? "; set --gpsd-device to one of" + paths : "";
}

std::optional<std::string> GpsdDevices::find_path_among_several() const {
  const auto has_reports = [](const auto& entry) { return entry.second.report_count > 0; };
  const std::optional<std::string> path = find_receiver_path();
  const auto receiver = path ? devices_.find(*path) : devices_.end();
  return receiver != devices_.end() && has_reports(*receiver) &&
                 std::ranges::count_if(devices_, has_reports) > 1
             ? path
             : std::nullopt;
}

std::optional<std::string> GpsdDevices::find_receiver_path() const {
  if (!configured_path_.empty()) {
    return first_path_.value_or(configured_path_);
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
        !remote_paths_.contains(path) && std::exchange(result, path)) {
      return std::nullopt;
    }
  }
  return result;
}

bool GpsdDevices::is_selection_final(const std::string& path) const {
  // All pulses of a second precede its reports.
  const bool has_only_pulse = std::ranges::all_of(
      devices_, [&](const auto& entry) { return entry.second.has_pulse == (entry.first == path); });
  return !configured_path_.empty() || has_all_receivers_ || has_only_pulse;
}

}  // namespace ridgeline
