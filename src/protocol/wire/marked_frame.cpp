#include "protocol/wire/marked_frame.hpp"

#include "protocol/platform/byte_order.hpp"

namespace ridgeline::core {
namespace {

constexpr std::size_t clear_bytes = MarkedFrame::framing_bytes - tag_bytes;

/// No radio has this sender number, so no slotted frame has the nonce.
FrameContext make_frame_context(const MarkedFrame& frame) {
  return {static_cast<RadioId>(0xfe00U | static_cast<std::uint8_t>(frame.marker)),
          static_cast<IncidentTimeUs>(frame.nonce >> 32U), frame.nonce & UINT32_MAX};
}

}  // namespace

void MarkedFrame::append_integer(std::uint64_t value, std::size_t byte_count) {
  store_little_endian(value, std::span(body).subspan(body_bytes, byte_count));
  body_bytes += byte_count;
}

std::uint64_t MarkedFrame::get_integer(std::size_t offset, std::size_t byte_count) const {
  return load_little_endian(std::span(body).subspan(offset, byte_count));
}

std::span<const std::uint8_t> seal_marked_frame(FrameCipher& cipher, const MarkedFrame& frame,
                                                MarkedFrame::Buffer& buffer) {
  const auto payload = std::span(buffer).first(MarkedFrame::framing_bytes + frame.body_bytes);
  payload[0] = static_cast<std::uint8_t>(frame.marker);
  store_little_endian(frame.nonce, payload.subspan(1, clear_bytes - 1));
  cipher.seal(make_frame_context(frame), std::span(frame.body).first(frame.body_bytes),
              payload.subspan(clear_bytes));
  return payload;
}

std::optional<MarkedFrame> open_marked_frame(FrameCipher& cipher, FrameMarker marker,
                                             std::span<const std::uint8_t> payload) {
  if (payload.size() < MarkedFrame::framing_bytes || payload.size() > sizeof(MarkedFrame::Buffer) ||
      payload[0] != static_cast<std::uint8_t>(marker)) {
    return std::nullopt;
  }
  MarkedFrame frame{.marker = marker,
                    .nonce = load_little_endian(payload.subspan(1, clear_bytes - 1)),
                    .body_bytes = payload.size() - MarkedFrame::framing_bytes};
  return cipher.open(make_frame_context(frame), payload.subspan(clear_bytes), frame.body)
             ? std::optional(frame)
             : std::nullopt;
}

}  // namespace ridgeline::core
