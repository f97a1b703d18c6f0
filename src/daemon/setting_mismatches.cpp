#include "daemon/setting_mismatches.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "daemon/incident_info.hpp"
#include "protocol/mismatch/profile.hpp"

namespace ridgeline {
namespace {

/// Another radio may state any finite `value`.
std::string format_value(std::string_view setting, double value) {
  if (setting == core::start_parameter_name && value >= 0 && value <= UINT32_MAX) {
    return format_utc_time(static_cast<std::int64_t>(value) * 1000);
  }
  return fmt::to_string(value);
}

std::string format_radios(const std::vector<RadioId>& radios) {
  return fmt::format("radio{} {}", radios.size() == 1 ? "" : "s", fmt::join(radios, ", "));
}

}  // namespace

std::vector<MismatchGroup> list_mismatch_groups(const Node& node, LocalTimeUs now_us) {
  std::array<SettingMismatch, max_setting_mismatch_count> buffer;
  const auto mismatches = std::span(buffer).first(node.get_setting_mismatches(now_us, buffer));
  std::ranges::sort(mismatches, {}, [](const SettingMismatch& mismatch) {
    return std::tuple(mismatch.setting, mismatch.value, mismatch.radio);
  });
  std::vector<MismatchGroup> groups;
  for (const SettingMismatch& mismatch : mismatches) {
    const std::string value = format_value(mismatch.setting, mismatch.value);
    if (groups.empty() || groups.back().setting != mismatch.setting ||
        groups.back().value != value) {
      groups.push_back({std::string(mismatch.setting), value,
                        format_value(mismatch.setting, mismatch.own_value), mismatch.group_size});
    }
    MismatchGroup& group = groups.back();
    group.radios.push_back(mismatch.radio);
    group.radio_count = std::max(group.radio_count, group.radios.size());
    if (mismatch.has_emergency) {
      group.emergency_radios.push_back(mismatch.radio);
    }
  }
  return groups;
}

std::string describe_mismatch(const MismatchGroup& group) {
  const std::size_t omitted_count = group.radio_count - group.radios.size();
  return fmt::format(
      "settings differ: {} is {} on this radio, but {} on {}{}, so they cannot exchange "
      "positions{}",
      group.setting, group.own_value, group.value, format_radios(group.radios),
      omitted_count == 0 ? "" : fmt::format(" and {} more", omitted_count),
      group.emergency_radios.empty() ? ""
                                     : "; EMERGENCY on " + format_radios(group.emergency_radios));
}

void MismatchLogger::log_changes(const std::vector<MismatchGroup>& groups) {
  auto ended_groups = std::exchange(logged_groups_, {});
  for (const MismatchGroup& group : groups) {
    const auto logged = ended_groups.extract({group.setting, group.value});
    const bool is_news = !logged || group.radios.size() > logged.mapped().radios.size() ||
                         group.emergency_radios != logged.mapped().emergency_radios;
    if (is_news) {
      spdlog::error("{}", describe_mismatch(group));
    }
    logged_groups_[{group.setting, group.value}] = is_news ? group : logged.mapped();
  }
  for (const auto& [key, group] : ended_groups) {
    spdlog::info("no radio is heard with {}={} any more", group.setting, group.value);
  }
}

}  // namespace ridgeline
