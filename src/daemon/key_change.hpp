#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/core.hpp"

namespace ridgeline {

/// Returns the core protocol's `storage`, which was written under `previous_key`, for the key of
/// `provisioning`. It keeps flags and last known positions, but no time that would lock the radio
/// out or outrank a later request; see journal/bugs/key-change-ends-emergencies.md.
/// `marker` is the one of `storage`, and selects no record of the result.
/// `shown_fix_times_s` is empty, or has `Platform::get_shown_fix_time_s` for each subject.
/// `has_unsynced_clear` states that the radio's last request was a clear whose sync failed.
std::vector<std::uint8_t> reencode_storage(const Provisioning& provisioning,
                                           std::span<const SettingValue> settings,
                                           const IncidentKey& previous_key,
                                           std::span<const std::uint8_t> storage,
                                           const OutdatedMarker& marker, bool has_unsynced_clear,
                                           std::span<const IncidentTimeS> shown_fix_times_s = {});

/// Returns a storage that has each subject's newest record under both keys. `reencoded_storage` is
/// the result of `reencode_storage` for `previous_storage`, which must have no version 1 records.
std::vector<std::uint8_t> combine_storages(const Provisioning& provisioning,
                                           std::span<const SettingValue> settings,
                                           std::span<const std::uint8_t> previous_storage,
                                           std::span<const std::uint8_t> reencoded_storage);

}  // namespace ridgeline
