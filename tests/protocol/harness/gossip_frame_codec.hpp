#pragma once

#include <optional>

#include "protocol/harness/test_mesh.hpp"
#include "protocol/wire/frame_cipher.hpp"
#include "protocol/wire/gossip_codec.hpp"
#include "protocol/wire/report_code.hpp"

namespace ridgeline::harness {

/// A frame of coded gossip in the clear.
struct GossipFrame {
  [[nodiscard]] bool is_owned() const { return slot.kind == core::SlotKind::owned; }

  RadioId sender = 0;
  core::Slot slot;
  Bytes body;
};

/// Reads and writes the frames of coded gossip with the incident's key.
class GossipFrameCodec {
 public:
  explicit GossipFrameCodec(const Provisioning& provisioning);

  [[nodiscard]] const core::Context& get_context() const { return context_; }
  [[nodiscard]] const core::LayerWidths& get_widths() const { return code_.get_layer_widths(); }
  [[nodiscard]] const core::gossip::MessageCodec& get_message_codec() const { return codec_; }

  /// Returns `nullopt` for a beacon or a frame without a slot. The sender's clock was
  /// `clock_error_s` ahead.
  [[nodiscard]] std::optional<GossipFrame> open_frame(const AirFrame& frame, int clock_error_s = 0);
  [[nodiscard]] Bytes seal_frame(const GossipFrame& frame);

  /// These require `frame.is_owned()`.
  [[nodiscard]] core::ReportIndex get_report_index(const GossipFrame& frame) const;
  [[nodiscard]] core::Codeword get_own_codeword(const GossipFrame& frame) const;

 private:
  MemoryPlatform platform_{1};
  core::Context context_;
  core::ReportCode code_;
  core::gossip::MessageCodec codec_;
  core::FrameCipher cipher_;
};

}  // namespace ridgeline::harness
