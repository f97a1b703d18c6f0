#pragma once

#include <optional>
#include <span>

#include "protocol/frame_link.hpp"
#include "protocol/message.hpp"
#include "protocol/wire/token_message.hpp"

namespace ridgeline::core {

/// The encoders set `body.size` beyond the buffer if the message does not fit into it.
void encode_token_uplink(const Schedule& schedule, Cycle cycle, TokenUplink uplink, Body& body);
/// Sorts the lists of `digest`, and ignores its header.
void encode_token_frame(const Schedule& schedule, Cycle cycle, FrameHeader header, Digest& digest,
                        Body& body);

/// The decoders fail for a malformed message.
std::optional<TokenUplink> decode_token_uplink(const Schedule& schedule, Cycle cycle,
                                               std::span<const std::uint8_t> bytes);
std::optional<FrameHeader> decode_token_frame(const Schedule& schedule, Cycle cycle,
                                              std::span<const std::uint8_t> bytes, Digest& digest);

}  // namespace ridgeline::core
