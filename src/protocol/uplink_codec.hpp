#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "protocol/node.hpp"
#include "protocol/wire/message.hpp"

namespace ridgeline::core {

/// Returns the encoded size. If that exceeds `buffer`, the content is invalid. A bare confirmation
/// by a radio on foot has size 0.
std::size_t encode_uplink(const Schedule& schedule, Cycle cycle, const Uplink& uplink,
                          std::span<std::uint8_t> buffer, PurposeBytes& purpose_bytes);
/// Returns `nullopt` if `bytes` are malformed.
std::optional<Uplink> decode_uplink(const Schedule& schedule, Cycle cycle,
                                    std::span<const std::uint8_t> bytes);
/// Returns the number of bits that `CycleRequest::age_mask` may use.
int get_request_window(const Schedule& schedule);

}  // namespace ridgeline::core
