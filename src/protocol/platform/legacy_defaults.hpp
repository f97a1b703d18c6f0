#pragma once

#include "protocol/platform/settings.hpp"

/// The defaults of commits fe364f0 to 098c126. Their stored records are bound to these values, bit
/// for bit, so nothing here may change or share code with the current defaults.
namespace ridgeline::core {

/// True for the rosters whose stored records state their error bound: from 616 radios at 20 kbps.
bool has_legacy_stated_bound(const Provisioning& provisioning);
/// Sets only the fields of `TrackParameters`.
Settings make_legacy_defaults(const Provisioning& provisioning);

}  // namespace ridgeline::core
