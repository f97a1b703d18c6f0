#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "scenario/scenario.hpp"

namespace ridgeline {

/// Like `load_scenario`, with the defaults of the releases that wrote records of `format_version`.
/// Scoring recomputes links and GNSS errors from the scenario, and `Deployment::digest` covers only
/// the keys that are stated. So a changed default needs a new `record_version` and an entry here.
Scenario load_recorded_scenario(const std::filesystem::path& path,
                                const std::vector<std::string>& overrides,
                                std::uint8_t format_version);

}  // namespace ridgeline
