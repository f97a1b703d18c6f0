#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/reach.hpp"

namespace ridgeline::history {

/// What the radio knew of one subject, from `offset_s` until the subject's next sample. Times count
/// from the start of the sample's period.
struct Sample {
  std::int32_t offset_s = 0;
  /// The last confirmation was at most `confirmation_tolerance_ms` before this time.
  std::int32_t confirmed_offset_s = 0;
  /// Where the subject was at the confirmation, within `radius_cm`.
  Position position;
  std::uint32_t radius_cm = 0;
  /// Bounds how far the live map had moved the entry from `position`, which widened its radius.
  std::uint32_t margin_m = 0;
  MotionState motion;
  EntryStatus status = EntryStatus::unknown;
  friend bool operator==(const Sample&, const Sample&) = default;
};

/// Exceeds the error bound of a GNSS clock, so that a confirmation keeps its whole second.
inline constexpr std::int64_t confirmation_tolerance_ms = 100;

/// Returns the position, age, radius and status that `sample` implies at `offset_s`.
MapEntry age_sample(const Sample& sample, std::int32_t offset_s, const ReachModel& reach);

// A block is the encoding of one subject's samples in one period. A fragment extends the blocks of
// several subjects. The functions that read them throw `DamagedData`.

/// Appends to `fragment` the part of a block that encodes `sample` after `previous`.
void append_sample(RadioId subject, const Sample& previous, const Sample& sample,
                   std::string& fragment);
void apply_fragment(std::string_view fragment, std::map<RadioId, std::string>& blocks);
std::vector<Sample> decode_block(std::string_view block);

/// Returns `bytes` followed by their CRC-32, since SQLite does not detect a changed value.
std::string append_checksum(std::string bytes);
std::string_view remove_checksum(std::string_view bytes);

}  // namespace ridgeline::history
