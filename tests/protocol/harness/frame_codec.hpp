#pragma once

#include <optional>

#include "protocol/harness/test_mesh.hpp"
#include "protocol/wire/frame_cipher.hpp"
#include "protocol/wire/message.hpp"

namespace ridgeline::harness {

/// A decoded frame from the relay phase.
struct RelayFrame {
  RadioId sender = 0;
  core::Slot slot;
  std::vector<core::AnchorEntry> anchors;
};

/// Reads and writes frames with the incident's key.
class FrameCodec {
 public:
  explicit FrameCodec(const Provisioning& provisioning,
                      std::span<const SettingValue> settings = {});

  [[nodiscard]] const core::Schedule& get_schedule() const { return schedule_; }
  /// Returns `nullopt` unless `frame.is_relayed`. Throws `std::logic_error` for an invalid frame.
  [[nodiscard]] std::optional<RelayFrame> open_relay_frame(const AirFrame& frame);
  /// Returns the payload in which `sender` would send `body` in `slot`.
  [[nodiscard]] Bytes seal_frame(RadioId sender, const core::Slot& slot,
                                 std::span<const std::uint8_t> body);

 private:
  core::Settings settings_;
  core::Schedule schedule_;
  core::FrameCipher cipher_;
};

}  // namespace ridgeline::harness
