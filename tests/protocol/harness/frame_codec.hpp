#pragma once

#include <optional>

#include "protocol/harness/test_mesh.hpp"
#include "protocol/wire/frame_cipher.hpp"
#include "protocol/wire/message.hpp"

namespace ridgeline::harness {

/// A decoded frame from the relay phase.
struct RelayFrame {
  /// Returns the relay whose team sent the frame.
  [[nodiscard]] RadioId get_relay() const { return header.principal.value_or(sender); }

  RadioId sender = 0;
  core::Slot slot;
  core::DigestHeader header;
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
  /// The same for a digest in any slot.
  [[nodiscard]] RelayFrame open_digest(const AirFrame& frame);
  /// Returns `nullopt` unless `frame` is a valid uplink of its sender.
  [[nodiscard]] std::optional<core::Uplink> open_uplink(const AirFrame& frame);
  /// Returns the payload in which `sender` would send `body` in `slot`.
  [[nodiscard]] Bytes seal_frame(RadioId sender, const core::Slot& slot,
                                 std::span<const std::uint8_t> body);

 private:
  core::Settings settings_;
  core::Schedule schedule_;
  core::FrameCipher cipher_;
};

}  // namespace ridgeline::harness
