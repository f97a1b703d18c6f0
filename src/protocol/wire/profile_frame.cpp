#include "protocol/wire/profile_frame.hpp"

#include <algorithm>
#include <bit>

#include "protocol/platform/byte_order.hpp"

namespace ridgeline::core {
namespace {

constexpr std::uint8_t profile_key_domain = 0x83;
/// The wire version that introduced profile frames, whose key they keep.
constexpr std::uint8_t profile_key_version = 6;
/// The first byte spares most other frames a decryption.
constexpr std::uint8_t marker_base = 0xe4;
constexpr std::uint8_t relayed_bit = 1;
constexpr std::uint8_t short_nonce_bit = 2;
constexpr std::size_t random_bytes = 3;
constexpr std::size_t clock_bytes = 4;
constexpr std::size_t salt_field_bytes = 1 + clock_bytes;
constexpr std::size_t profile_hash_bytes = 2;
constexpr std::size_t header_bytes = clock_bytes + profile_hash_bytes;

/// A record starts with 16 bits: a number below `max_radio_count`, and the type above it.
enum RecordType : std::uint8_t {
  hashes_type,
  group_type,
  member_type,
  emergency_member_type,
  clear_type,
  raise_type,
  provisional_raise_type
};

/// Both cursors pass over bytes beyond the end, so that one check after a record suffices.
struct WriteCursor {
  void write(std::uint64_t value, std::size_t byte_count) {
    if (offset + byte_count <= bytes.size()) {
      store_little_endian(value, bytes.subspan(offset, byte_count));
    }
    offset += byte_count;
  }
  void write_start(RecordType type, std::size_t number) {
    write(type * max_radio_count + number, 2);
  }

  std::span<std::uint8_t> bytes;
  std::size_t offset = 0;
};

struct ReadCursor {
  template <typename Value>
  Value read(std::size_t byte_count = sizeof(Value)) {
    offset += byte_count;
    return static_cast<Value>(
        offset <= bytes.size() ? load_little_endian(bytes.first(offset).last(byte_count)) : 0);
  }

  std::span<const std::uint8_t> bytes;
  std::size_t offset = 0;
};

void write_record(WriteCursor& cursor, const HashRecord& record) {
  cursor.write_start(hashes_type, record.first_index);
  for (const std::uint8_t hash : record.hashes) {
    cursor.write(hash, 1);
  }
}

void write_record(WriteCursor& cursor, const GroupRecord& record) {
  cursor.write_start(group_type, record.size - 1U);
  cursor.write(record.parameter_index, 1);
  cursor.write(std::bit_cast<std::uint64_t>(record.value), 8);
  cursor.write(record.flags_hash, 2);
}

void write_record(WriteCursor& cursor, const MemberRecord& record) {
  cursor.write_start(record.has_emergency ? emergency_member_type : member_type, record.radio);
  const int even_age_s = (std::clamp(record.age_s, 0, MemberRecord::max_age_s) + 1) / 2 * 2;
  cursor.write(even_age_s + (record.is_in_both_groups ? 1 : 0), 1);
}

void write_record(WriteCursor& cursor, const NoticeRecord& record) {
  const RecordType type = record.is_provisional_raise ? provisional_raise_type : raise_type;
  cursor.write_start(record.is_raised ? type : clear_type, record.subject);
  cursor.write(record.unix_time_s, 4);
  cursor.write(record.sequence, 2);
  cursor.write(record.lineage, 4);
  cursor.write(record.lineage_root, 2);
  cursor.write(record.bound_bits, NoticeRecord::bound_bit_count / 8);
}

std::optional<ProfileRecord> read_record(ReadCursor& cursor) {
  const auto start = cursor.read<std::uint16_t>();
  const auto number = static_cast<std::uint16_t>(start % max_radio_count);
  const std::size_t type = start / max_radio_count;
  switch (type) {
    case hashes_type: {
      HashRecord record{number};
      std::ranges::generate(record.hashes, [&] { return cursor.read<std::uint8_t>(); });
      return record;
    }
    case group_type:
      return GroupRecord{cursor.read<std::uint8_t>(),
                         std::bit_cast<double>(cursor.read<std::uint64_t>()),
                         static_cast<std::uint16_t>(number + 1), cursor.read<std::uint16_t>()};
    case member_type:
    case emergency_member_type: {
      const int age_byte = cursor.read<std::uint8_t>();
      return MemberRecord{number, age_byte / 2 * 2, type == emergency_member_type,
                          age_byte % 2 != 0};
    }
    case clear_type:
    case raise_type:
    case provisional_raise_type:
      return NoticeRecord{number,
                          type != clear_type,
                          type == provisional_raise_type,
                          cursor.read<std::uint32_t>(),
                          cursor.read<std::uint16_t>(),
                          cursor.read<std::uint32_t>(),
                          cursor.read<std::uint16_t>(),
                          cursor.read<std::uint32_t>(NoticeRecord::bound_bit_count / 8)};
    default:
      return std::nullopt;
  }
}

/// Radios share this nonce within a second, which the cipher's synthetic IV allows.
std::size_t count_clear_bytes(bool has_nonce_bits) {
  return salt_field_bytes + (has_nonce_bits ? random_bytes : 0);
}

FrameContext make_frame_context(std::span<const std::uint8_t> clear) {
  return {.slot_start_us =
              static_cast<IncidentTimeUs>(load_little_endian(clear.subspan(salt_field_bytes))),
          .salt = load_little_endian(clear.first(salt_field_bytes))};
}

}  // namespace

ProfileMessage::ProfileMessage(const ProfileHeader& header, std::size_t capacity_bytes)
    : header_(header),
      capacity_(std::clamp(capacity_bytes, min_profile_frame_bytes, max_profile_frame_bytes) -
                salt_field_bytes - tag_bytes),
      size_(header_bytes),
      read_offset_(header_bytes) {
  if (capacity_bytes < min_profile_frame_bytes + random_bytes) {
    header_.nonce_bits.reset();
  }
  capacity_ -= header_.nonce_bits ? random_bytes : 0;
  WriteCursor cursor{bytes_};
  cursor.write(header.peer_clock_s, clock_bytes);
  cursor.write(header.profile_hash, profile_hash_bytes);
}

bool ProfileMessage::append_records(std::span<const ProfileRecord> records) {
  WriteCursor cursor{bytes_, size_};
  for (const ProfileRecord& record : records) {
    std::visit([&](const auto& alternative) { write_record(cursor, alternative); }, record);
  }
  if (cursor.offset > capacity_) {
    return false;
  }
  size_ = cursor.offset;
  return true;
}

std::optional<ProfileRecord> ProfileMessage::take_record() {
  ReadCursor cursor{std::span(bytes_).first(size_), read_offset_};
  const std::optional<ProfileRecord> record = read_record(cursor);
  const bool is_complete = record && cursor.offset <= size_;
  read_offset_ = is_complete ? cursor.offset : size_;
  return is_complete ? record : std::nullopt;
}

ProfileFrameCodec::ProfileFrameCodec(const IncidentKey& key)
    : key_(key), cipher_(derive_key(key, profile_key_domain, 0), 0, profile_key_version) {}

void ProfileFrameCodec::set_key(const IncidentKey& key) {
  if (key != key_) {
    key_ = key;
    cipher_.set_key(derive_key(key, profile_key_domain, 0));
  }
}

std::span<const std::uint8_t> ProfileFrameCodec::seal_message(
    const ProfileMessage& message, std::array<std::uint8_t, max_profile_frame_bytes>& buffer) {
  const std::optional<std::uint32_t>& nonce_bits = message.header_.nonce_bits;
  const std::size_t clear_bytes = count_clear_bytes(nonce_bits.has_value());
  const auto frame = std::span(buffer).first(clear_bytes + message.size_ + tag_bytes);
  frame[0] = marker_base | (message.header_.is_relayed ? relayed_bit : 0) |
             (nonce_bits ? 0 : short_nonce_bit);
  store_little_endian(nonce_bits.value_or(0), frame.first(clear_bytes).subspan(salt_field_bytes));
  store_little_endian(message.header_.clock_s, frame.subspan(1, clock_bytes));
  cipher_.seal(make_frame_context(frame.first(clear_bytes)),
               std::span(message.bytes_).first(message.size_), frame.subspan(clear_bytes));
  return frame;
}

std::optional<ProfileMessage> ProfileFrameCodec::open_message(
    std::span<const std::uint8_t> payload) {
  if (payload.empty() || (payload[0] & ~(relayed_bit | short_nonce_bit)) != marker_base) {
    return std::nullopt;
  }
  const std::size_t clear_bytes = count_clear_bytes((payload[0] & short_nonce_bit) == 0);
  if (payload.size() < clear_bytes + header_bytes + tag_bytes ||
      payload.size() > max_profile_frame_bytes) {
    return std::nullopt;
  }
  ProfileMessage message({}, payload.size());
  if (!cipher_.open(make_frame_context(payload.first(clear_bytes)), payload.subspan(clear_bytes),
                    message.bytes_)) {
    return std::nullopt;
  }
  message.size_ = payload.size() - clear_bytes - tag_bytes;
  ReadCursor cursor{message.bytes_};
  message.header_ = {(payload[0] & relayed_bit) != 0, ReadCursor{payload, 1}.read<std::uint32_t>(),
                     cursor.read<std::uint32_t>(), cursor.read<std::uint16_t>()};
  return message;
}

}  // namespace ridgeline::core
