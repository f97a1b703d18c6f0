#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "protocol/types.hpp"

namespace ridgeline {

using IncidentKey = std::array<std::uint8_t, 16>;

inline constexpr std::size_t max_key_change_count = 12;

/// From `time_s` on, frames are under `key`.
struct ScheduledKey {
  IncidentTimeS time_s = 0;
  IncidentKey key{};
  friend bool operator==(const ScheduledKey&, const ScheduledKey&) = default;
};

/// The keys that follow `Provisioning::key` on air, past and future, in ascending order of time.
/// Storage stays under `Provisioning::key`.
struct KeySchedule {
  [[nodiscard]] std::span<const ScheduledKey> get_changes() const {
    return std::span(changes).first(change_count);
  }
  /// Requires `change_count < max_key_change_count`.
  void append_change(const ScheduledKey& change) { changes[change_count++] = change; }

  std::array<ScheduledKey, max_key_change_count> changes{};
  std::uint8_t change_count = 0;
  friend bool operator==(const KeySchedule&, const KeySchedule&) = default;
};

}  // namespace ridgeline
