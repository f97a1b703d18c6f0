#pragma once

#include "protocol/wire/message.hpp"
#include "protocol/wire/range_coder.hpp"

namespace ridgeline::core {

/// Sorts the lists of `digest` into wire order. No time in it may be later than the end of `cycle`.
void code_digest_lists(RangeEncoder& coder, const Schedule& schedule, Cycle cycle, Digest& digest);
/// Appends to the lists of `digest`. All times are coded as ages, so none is in the future.
void code_digest_lists(RangeDecoder& coder, const Schedule& schedule, Cycle cycle, Digest& digest);

}  // namespace ridgeline::core
