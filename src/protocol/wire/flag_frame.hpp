#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "protocol/state/notice.hpp"
#include "protocol/wire/frame_cipher.hpp"
#include "protocol/wire/message.hpp"

namespace ridgeline::core {

enum class FlagMessageKind : std::uint8_t {
  /// The subject states its own notice, and asks for an echo.
  announcement,
  /// Another radio answers with the subject's newest notice that it holds.
  echo
};

inline constexpr int challenge_count = 1 << 26;

/// The content of a *flag frame*, which needs no slot and no time.
struct FlagMessage {
  FlagMessageKind kind = FlagMessageKind::announcement;
  RadioId subject = 0;
  Notice notice;
  /// Random and below `challenge_count` in an announcement. An echo repeats it, and so proves that
  /// it is no replay.
  std::uint32_t challenge = 0;
  /// In an echo, the time of its sender's verified clock, up to `max_verified_time_s`. Otherwise 0.
  /// A frame carries `Notice::latest_time_s` only if this is 0.
  IncidentTimeS verified_time_s = 0;
  friend bool operator==(const FlagMessage&, const FlagMessage&) = default;
};

/// Many short hashes locate a difference best. A frame with another salt finds what they miss.
inline constexpr int bucket_hash_count = 4;

struct TableHash {
  /// Covers which flags are raised.
  std::uint16_t flags = 0;
  /// Covers all notices.
  std::uint8_t notices = 0;
  friend bool operator==(const TableHash&, const TableHash&) = default;
};

/// The content of a *table frame*, with which neighbors compare and repair their notices. It needs
/// no slot and no time either.
struct TableMessage {
  /// 64 fresh random bits. They are also the salt of the hashes.
  std::uint64_t nonce = 0;
  std::uint8_t power_index = 0;
  TableHash table_hash{};
  /// `bucket_hashes` cover only which flags are raised, and not the versions of the notices.
  bool is_flags_only = false;
  /// Entry `k` is below `bucket_hash_count`, and covers the subjects congruent to `k` modulo the
  /// size.
  InlineList<std::uint8_t, 255> bucket_hashes{};
  InlineList<NoticeEntry, 127> notices{};
  /// If false, no relay delivers notices to the sender.
  bool has_slots = false;
  /// The sender has had no slots for longer than a boot explains.
  bool is_in_long_outage = false;
  friend bool operator==(const TableMessage&, const TableMessage&) = default;
};

inline constexpr std::size_t flag_frame_bytes = 32;
using FlagFrame = std::array<std::uint8_t, flag_frame_bytes>;

/// Encrypts and authenticates flag and table frames, under a key of their own and a random nonce.
class FlagFrameCodec {
 public:
  explicit FlagFrameCodec(const Provisioning& provisioning);

  /// `nonce` must be 64 fresh random bits.
  [[nodiscard]] FlagFrame seal_message(const FlagMessage& message, std::uint64_t nonce);
  /// Returns `nullopt` unless `payload` is an authentic flag frame with all values in range.
  [[nodiscard]] std::optional<FlagMessage> open_message(std::span<const std::uint8_t> payload);

  /// Returns the frame's size, and writes it if it fits `buffer`.
  [[nodiscard]] std::size_t seal_table_message(TableMessage& message,
                                               std::span<std::uint8_t> buffer);
  /// Returns `nullopt` unless `payload` is an authentic table frame with all values in range.
  [[nodiscard]] std::optional<TableMessage> open_table_message(
      std::span<const std::uint8_t> payload);

 private:
  FrameCipher cipher_;
  std::uint32_t radio_count_;
};

}  // namespace ridgeline::core
