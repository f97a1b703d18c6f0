#pragma once

#include <optional>
#include <span>

#include "protocol/wire/flood_message.hpp"
#include "protocol/wire/frame_link.hpp"

namespace ridgeline::core {

/// The encoders set `body.size` beyond the buffer if the message does not fit into it.
void encode_flood_uplink(const Schedule& schedule, Cycle cycle, FloodUplink uplink, Body& body);
/// Sorts the lists of `digest`, and ignores its header.
void encode_flood_frame(const Schedule& schedule, Cycle cycle, FloodHeader header, Digest& digest,
                        Body& body);
void encode_peer_frame(const Schedule& schedule, Cycle cycle, PeerHeader header, Digest& digest, Body& body);

/// The decoders return `nullopt` for a malformed message.
std::optional<FloodUplink> decode_flood_uplink(const Schedule& schedule, Cycle cycle,
                                               std::span<const std::uint8_t> bytes);
std::optional<FloodHeader> decode_flood_frame(const Schedule& schedule, Cycle cycle,
                                              std::span<const std::uint8_t> bytes, Digest& digest);
std::optional<PeerHeader> decode_peer_frame(const Schedule& schedule, Cycle cycle, std::span<const std::uint8_t> bytes, Digest& digest);

}  // namespace ridgeline::core
