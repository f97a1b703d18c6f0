#include "history/sample.hpp"

#include <zlib.h>

#include <array>
#include <cstring>

#include "history/records.hpp"

namespace ridgeline::history {
namespace {

/// All but `offset_s`, so that one byte tells which have changed.
using Fields = std::array<std::int64_t, 8>;
using Checksum = std::uint32_t;

Fields list_fields(const Sample& sample) {
  return {sample.confirmed_offset_s,
          sample.position.east_cm,
          sample.position.north_cm,
          sample.radius_cm,
          sample.margin_m,
          sample.motion.speed_ceiling_cmps,
          sample.motion.foot_limit_s,
          static_cast<int>(sample.status) | (sample.motion.is_aboard ? 4 : 0)};
}

Sample make_sample(std::int64_t offset_s, const Fields& fields) {
  return {static_cast<std::int32_t>(offset_s),
          static_cast<std::int32_t>(fields[0]),
          {static_cast<std::int32_t>(fields[1]), static_cast<std::int32_t>(fields[2])},
          static_cast<std::uint32_t>(fields[3]),
          static_cast<std::uint32_t>(fields[4]),
          {static_cast<std::uint16_t>(fields[5]), static_cast<std::uint16_t>(fields[6]),
           (fields[7] & 4) != 0},
          static_cast<EntryStatus>(fields[7] & 3)};
}

/// Writes the zigzag form of `value` in LEB128.
void append_varint(std::int64_t value, std::string& bytes) {
  auto bits = static_cast<std::uint64_t>(value < 0 ? -2 * value - 1 : 2 * value);
  for (; bits >= 0x80; bits >>= 7U) {
    bytes += static_cast<char>(bits | 0x80U);
  }
  bytes += static_cast<char>(bits);
}

std::string_view take_bytes(std::string_view& bytes, std::size_t byte_count) {
  if (byte_count > bytes.size()) {
    throw DamagedData("a sample is truncated");
  }
  const std::string_view prefix = bytes.substr(0, byte_count);
  bytes.remove_prefix(byte_count);
  return prefix;
}

std::int64_t take_varint(std::string_view& bytes) {
  std::uint64_t bits = 0;
  for (unsigned shift = 0; shift < 35; shift += 7) {
    const auto byte = static_cast<std::uint8_t>(take_bytes(bytes, 1)[0]);
    bits |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) {
      const auto magnitude = static_cast<std::int64_t>(bits >> 1U);
      return (bits & 1U) != 0 ? -magnitude - 1 : magnitude;
    }
  }
  throw DamagedData("a number in a sample exceeds 35 bits");
}

Checksum compute_checksum(std::string_view bytes) {
  return crc32_z(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
}

}  // namespace

MapEntry age_sample(const Sample& sample, std::int32_t offset_s, const ReachModel& reach) {
  MapEntry entry;
  if (sample.status == EntryStatus::unknown) {
    return entry;
  }
  entry.estimate = sample.position;
  entry.motion = sample.motion;
  entry.age_ms = static_cast<std::uint32_t>(std::clamp<std::int64_t>(
      (std::int64_t{offset_s} - sample.confirmed_offset_s) * 1000 + confirmation_tolerance_ms, 0,
      std::numeric_limits<std::uint32_t>::max()));
  entry.radius_cm =
      sample.radius_cm + sample.margin_m * 100 + reach.get_reach_cm(entry.motion, entry.age_ms);
  const bool has_expired = sample.status == EntryStatus::live && entry.age_ms >= stale_age_ms;
  entry.status = has_expired ? EntryStatus::stale : sample.status;
  return entry;
}

void append_sample(RadioId subject, const Sample& previous, const Sample& sample,
                   std::string& fragment) {
  const Fields previous_fields = list_fields(previous);
  const Fields fields = list_fields(sample);
  std::string bytes(1, '\0');
  append_varint(sample.offset_s - previous.offset_s, bytes);
  for (std::size_t index = 0; index < fields.size(); ++index) {
    if (fields[index] != previous_fields[index]) {
      bytes[0] = static_cast<char>(bytes[0] | 1 << index);
      append_varint(fields[index] - previous_fields[index], bytes);
    }
  }
  append_varint(subject, fragment);
  append_varint(std::ssize(bytes), fragment);
  fragment += bytes;
}

void apply_fragment(std::string_view fragment, std::map<RadioId, std::string>& blocks) {
  while (!fragment.empty()) {
    const auto subject = static_cast<RadioId>(take_varint(fragment));
    const auto byte_count = static_cast<std::size_t>(take_varint(fragment));
    blocks[subject] += take_bytes(fragment, byte_count);
  }
}

std::vector<Sample> decode_block(std::string_view block) {
  std::vector<Sample> samples;
  samples.reserve(block.size() / 3);
  std::int64_t offset_s = 0;
  Fields fields{};
  while (!block.empty()) {
    const auto mask = static_cast<std::uint8_t>(take_bytes(block, 1)[0]);
    offset_s += take_varint(block);
    for (std::size_t index = 0; index < fields.size(); ++index) {
      fields[index] += (mask >> index & 1U) != 0 ? take_varint(block) : 0;
    }
    samples.push_back(make_sample(offset_s, fields));
  }
  return samples;
}

std::string append_checksum(std::string bytes) {
  const Checksum checksum = compute_checksum(bytes);
  bytes.append(reinterpret_cast<const char*>(&checksum), sizeof(checksum));
  return bytes;
}

std::string_view remove_checksum(std::string_view bytes) {
  const std::string_view content = take_bytes(bytes, bytes.size() - sizeof(Checksum));
  Checksum checksum = 0;
  std::memcpy(&checksum, bytes.data(), sizeof(checksum));
  if (checksum != compute_checksum(content)) {
    throw DamagedData("the checksum of stored positions does not match");
  }
  return content;
}

}  // namespace ridgeline::history
