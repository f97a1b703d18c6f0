#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "protocol/node.hpp"
#include "protocol/wire/message.hpp"
#include "protocol/wire/range_coder.hpp"

namespace ridgeline::core {

/// Sorts the lists of `digest` into wire order and returns the encoded size. If that exceeds
/// `buffer`, the content is invalid. No time in `digest` may be later than the end of `cycle`.
std::size_t encode_digest(const Schedule& schedule, Cycle cycle, Digest& digest,
                          std::span<std::uint8_t> buffer, PurposeBytes& purpose_bytes);
/// Returns false if `bytes` are malformed. All times are coded as ages, so none is in the future.
bool decode_digest(const Schedule& schedule, Cycle cycle, std::span<const std::uint8_t> bytes,
                   Digest& digest);

/// Codes all of `digest` except its header. A decoder appends to the lists.
void code_digest_lists(RangeEncoder& coder, const Schedule& schedule, Cycle cycle, Digest& digest);
void code_digest_lists(RangeDecoder& coder, const Schedule& schedule, Cycle cycle, Digest& digest);

}  // namespace ridgeline::core
