#include "protocol/harness/gossip_frame_codec.hpp"

#include "protocol/platform/byte_order.hpp"
#include "protocol/wire/frame_link.hpp"

namespace ridgeline::harness {

GossipFrameCodec::GossipFrameCodec(const Provisioning& provisioning)
    : context_(provisioning, core::resolve_settings(provisioning, {}), platform_),
      code_(context_.settings),
      codec_(context_, code_, UINT16_MAX),
      cipher_(provisioning.key, core::hash_configuration(provisioning, context_.settings)) {}

std::optional<GossipFrame> GossipFrameCodec::open_frame(const AirFrame& frame, int clock_error_s) {
  const std::optional<core::Slot> slot =
      context_.layout.find_slot(frame.start_us + clock_error_s * microseconds_per_second);
  if (!slot) {
    return std::nullopt;
  }
  GossipFrame opened{frame.sender, *slot, {}};
  const std::size_t clear_bytes = opened.is_owned() ? 0 : core::sender_bytes;
  if (frame.payload.size() < clear_bytes + core::tag_bytes) {
    return std::nullopt;
  }
  opened.body.resize(frame.payload.size() - clear_bytes - core::tag_bytes);
  const bool is_authentic = cipher_.open(
      {frame.sender, slot->start_us}, std::span(frame.payload).subspan(clear_bytes), opened.body);
  return is_authentic ? std::optional(opened) : std::nullopt;
}

Bytes GossipFrameCodec::seal_frame(const GossipFrame& frame) {
  const std::size_t clear_bytes = frame.is_owned() ? 0 : core::sender_bytes;
  Bytes payload(clear_bytes + frame.body.size() + core::tag_bytes);
  core::store_little_endian(frame.sender, std::span(payload).first(clear_bytes));
  cipher_.seal({frame.sender, frame.slot.start_us}, frame.body,
               std::span(payload).subspan(clear_bytes));
  return payload;
}

core::ReportIndex GossipFrameCodec::get_report_index(const GossipFrame& frame) const {
  return core::ReportIndex{frame.slot.round} * context_.provisioning.radio_count + frame.sender;
}

core::Codeword GossipFrameCodec::get_own_codeword(const GossipFrame& frame) const {
  if (frame.body.size() <= core::gossip::max_bare_report_bytes) {
    return codec_.decode_bare_report(frame.body);
  }
  core::RangeDecoder decoder(frame.body);
  core::Codeword codeword = 0;
  core::code_codeword(decoder, get_widths(), codeword);
  return codeword;
}

}  // namespace ridgeline::harness
