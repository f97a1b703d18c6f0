#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "medium/time.hpp"

namespace ridgeline {

enum class FrameKind : std::uint8_t {
  /// Sent by a radio of the scenario.
  own,
  /// Sent by the copy of `Frame::sender` in a `second_incident`.
  foreign,
  /// Energy that no radio can decode, from a `stuck_transmitter` or a `foreign_carrier`.
  carrier,
  /// A `carrier` that began earlier, so carrier sense needs no time to detect it.
  continued_carrier
};

/// A transmission on air.
struct Frame {
  RadioId sender = 0;
  TrueTimeUs start_us = 0;
  TrueTimeUs end_us = 0;
  double power_dbm = 0;
  std::vector<std::uint8_t> payload;
  FrameKind kind = FrameKind::own;
  /// The index in `Scenario::faults` of the source, unless `kind` is `own`.
  std::uint32_t fault_index = 0;

  [[nodiscard]] bool is_decodable() const {
    return kind == FrameKind::own || kind == FrameKind::foreign;
  }
  /// Differs between any two frames that are on air together, and so orders simultaneous frames.
  [[nodiscard]] std::uint64_t get_source_key() const {
    return (kind == FrameKind::own ? 0 : (std::uint64_t{fault_index} + 1) << 16U) | sender;
  }
};

}  // namespace ridgeline
