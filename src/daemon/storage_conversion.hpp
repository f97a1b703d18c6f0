#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/core.hpp"

namespace ridgeline {

/// Returns the core protocol's `storage`, which was written under `previous_key` and
/// `previous_parameters`, for `provisioning` and `settings`. It keeps flags, orders and last known
/// positions. With another key, it keeps no time that would lock the radio out or outrank a later
/// request; see journal/bugs/key-change-ends-emergencies.md.
/// `previous_parameters` replaces the values of `core::list_track_parameters` that it names.
/// `marker` is the one of `storage`, and selects no record of the result.
/// `shown_fix_times_s` is empty, or has `Platform::get_shown_fix_time_s` for each subject.
/// `has_unsynced_clear` states that the radio's last request was a clear whose sync failed.
std::vector<std::uint8_t> reencode_storage(const Provisioning& provisioning,
                                           std::span<const SettingValue> settings,
                                           const IncidentKey& previous_key,
                                           std::span<const std::uint8_t> storage,
                                           const OutdatedMarker& marker, bool has_unsynced_clear,
                                           std::span<const IncidentTimeS> shown_fix_times_s = {},
                                           std::span<const SettingValue> previous_parameters = {});

/// Returns a storage that has each subject's newest record in both encodings. `reencoded_storage`
/// is the result of `reencode_storage` for `previous_storage`, which must have no version 1
/// records.
std::vector<std::uint8_t> combine_storages(const Provisioning& provisioning,
                                           std::span<const SettingValue> settings,
                                           std::span<const std::uint8_t> previous_storage,
                                           std::span<const std::uint8_t> reencoded_storage);

}  // namespace ridgeline
