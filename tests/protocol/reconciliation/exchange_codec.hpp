#pragma once

#include "protocol/harness/test_mesh.hpp"
#include "protocol/wire/exchange_frame.hpp"

namespace ridgeline::harness {

/// Reads and writes exchange frames with the incident's key.
class ExchangeFrameCodec {
 public:
  explicit ExchangeFrameCodec(const Provisioning& provisioning)
      : context_(provisioning, core::resolve_settings(provisioning, {}), platform_),
        cipher_(provisioning.key, core::hash_configuration(provisioning, context_.settings)) {}

  Bytes seal_message(core::ExchangeMessage message) {
    Bytes frame(max_frame_payload_bytes);
    frame.resize(codec_.seal_message(message, frame));
    return frame;
  }
  std::optional<core::ExchangeMessage> open_message(const Bytes& frame) {
    return codec_.open_message(frame);
  }

 private:
  MemoryPlatform platform_{1};
  core::Context context_;
  core::FrameCipher cipher_;
  core::ExchangeCodec codec_{context_, cipher_};
};

}  // namespace ridgeline::harness
