#pragma once

#include "protocol/wire/flood_message.hpp"
#include "protocol/wire/message.hpp"

/// RapidCheck generators of messages that are well-formed, and otherwise arbitrary.
namespace ridgeline::core {

/// `cycle` must have `log_depth` full rounds before it.
Digest draw_digest(const Schedule& schedule, Cycle cycle);
/// `cycle` must be positive.
FloodUplink draw_flood_uplink(const Schedule& schedule, Cycle cycle);
FloodHeader draw_flood_header(const Schedule& schedule);

}  // namespace ridgeline::core
