#pragma once

#include <algorithm>
#include <cstdlib>
#include <span>
#include <stdexcept>
#include <string_view>
#include <vector>

#include "protocol/core.hpp"

namespace ridgeline::harness {

/// True if the environment variable `RIDGELINE_TEST_PROTOCOL` is `coded`. That protocol then
/// replaces the default one in `TestMesh`, `NodeDriver`, `FrameInspector` and `make_protocol`.
/// tests/coded_exclusions.txt lists the tests that CTest does not repeat in this way.
inline bool is_coded_gossip_tested() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no test changes the environment.
  const char* name = std::getenv("RIDGELINE_TEST_PROTOCOL");
  if (name != nullptr && std::string_view(name) != "coded") {
    throw std::invalid_argument("RIDGELINE_TEST_PROTOCOL must be unset or 'coded'");
  }
  return name != nullptr;
}

/// Adds the setting that selects the tested protocol, unless `settings` select the slotted flood.
inline std::vector<SettingValue> add_protocol_setting(std::span<const SettingValue> settings) {
  std::vector<SettingValue> result(settings.begin(), settings.end());
  const bool is_slotted = std::ranges::any_of(settings, [](const SettingValue& setting) {
    return setting.name == "slotted_flood" && setting.value != 0;
  });
  if (!is_slotted && is_coded_gossip_tested()) {
    result.push_back({"coded_gossip", 1});
  }
  return result;
}

}  // namespace ridgeline::harness
