#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <variant>

#include "protocol/wire/frame_cipher.hpp"

/// *Profile frames* need nothing but the incident key. Their key and layout are the same in every
/// wire version: a new version may only append records of a new type.
namespace ridgeline::core {

/// Holds any record, or a `GroupRecord` with a `MemberRecord`.
inline constexpr std::size_t min_profile_frame_bytes = 32;
inline constexpr std::size_t max_profile_frame_bytes = 128;

struct ProfileHeader {
  /// The frame repeats what other groups have stated. Otherwise it describes its sender's group.
  bool is_relayed = false;
  /// The sender's GNSS time in Unix seconds, or else its uptime plus a random number.
  std::uint32_t clock_s = 0;
  /// The current reading of another radio's `clock_s`, which answers it like a challenge.
  std::uint32_t peer_clock_s = 0;
  /// The sender's `hash_profile`, with the salt `clock_s`.
  std::uint16_t profile_hash = 0;
  /// Random bits that make the nonce unique. A frame omits them if its capacity is below
  /// `min_profile_frame_bytes` plus their size.
  std::optional<std::uint32_t> nonce_bits = std::nullopt;
};

/// The sender's `hash_parameter` values from `first_index` on, with the salt `clock_s`.
struct HashRecord {
  std::uint16_t first_index = 0;
  std::array<std::uint8_t, 15> hashes{};
};

/// A *group* is the radios that have `value` for a parameter. Its `MemberRecord`s follow.
struct GroupRecord {
  std::uint8_t parameter_index = 0;
  double value = 0;
  /// From 1 to `max_radio_count`.
  std::uint16_t size = 1;
  /// Covers which flags are raised on the group's maps.
  std::uint16_t flags_hash = 0;
  friend bool operator==(const GroupRecord&, const GroupRecord&) = default;
};

struct MemberRecord {
  static constexpr int max_age_s = 254;

  RadioId radio = 0;
  /// The time since the radio was known to be in the group. A frame rounds it up to 2 s.
  int age_s = 0;
  bool has_emergency = false;
  /// The number was also live in the group that heard this one.
  bool is_in_both_groups = false;
};

/// A `Notice` with times that do not depend on the incident's start.
struct NoticeRecord {
  static constexpr int bound_bit_count = 24;

  RadioId subject = 0;
  bool is_raised = false;
  bool is_provisional_raise = false;
  /// 0 stands for the incident time 1, which a subject issues if it knows no time.
  std::uint32_t unix_time_s = 0;
  std::uint16_t sequence = 0;
  std::uint32_t lineage = 0;
  std::uint16_t lineage_root = 0;
  /// The low `bound_bit_count` bits of `Notice::latest_time_s` in Unix seconds, or 0.
  std::uint32_t bound_bits = 0;
};

using ProfileRecord = std::variant<HashRecord, GroupRecord, MemberRecord, NoticeRecord>;

/// The plaintext of a frame, as a queue of records.
class ProfileMessage {
 public:
  /// `capacity_bytes` bounds the sealed frame.
  ProfileMessage(const ProfileHeader& header, std::size_t capacity_bytes);

  [[nodiscard]] const ProfileHeader& get_header() const { return header_; }
  [[nodiscard]] bool has_records() const { return size_ > read_offset_; }
  /// Appends all of `records`, or returns false and appends none.
  bool append_records(std::span<const ProfileRecord> records);
  /// Returns `nullopt` at the end, and at a truncated record or one of an unknown type.
  std::optional<ProfileRecord> take_record();

 private:
  friend class ProfileFrameCodec;

  ProfileHeader header_;
  std::array<std::uint8_t, max_profile_frame_bytes> bytes_{};
  std::size_t capacity_;
  std::size_t size_;
  std::size_t read_offset_;
};

class ProfileFrameCodec {
 public:
  explicit ProfileFrameCodec(const IncidentKey& key);

  void set_key(const IncidentKey& key);

  /// Returns the part of `buffer` that holds the frame.
  std::span<const std::uint8_t> seal_message(
      const ProfileMessage& message, std::array<std::uint8_t, max_profile_frame_bytes>& buffer);
  /// Returns `nullopt` unless `payload` is an authentic profile frame. It may be a replay.
  std::optional<ProfileMessage> open_message(std::span<const std::uint8_t> payload);

 private:
  IncidentKey key_;
  FrameCipher cipher_;
};

}  // namespace ridgeline::core
