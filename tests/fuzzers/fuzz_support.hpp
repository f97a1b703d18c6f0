#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "protocol/harness/node_driver.hpp"
#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::harness {

inline constexpr std::uint32_t fuzz_radio_count = 12;
inline constexpr int recording_duration_s = 120;

/// A run of a line of walking radios with a restart, a death and an emergency.
struct Recording {
  /// The frames of all radios but radio 0, which is the radio under test.
  std::vector<AirFrame> frames;
  /// The final storage of radio 0.
  Bytes storage;
};

const Recording& get_recording();

/// Aborts with `description` if `condition` is false.
void require(bool condition, std::string_view description);

/// Aborts if a map breaks a rule that holds for any input, even from a holder of the key.
class ViewChecker {
 public:
  void check_view(NodeDriver& driver);

 private:
  std::vector<MapEntry> previous_view_;
};

}  // namespace ridgeline::harness
