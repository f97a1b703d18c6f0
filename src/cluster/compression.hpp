#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include "daemon/zlib_stream.hpp"
#include "link/field_codec.hpp"

namespace ridgeline {

/// The deflated fields of a value with `get_fields`.
struct CompressedFields {
  std::uint32_t inflated_size = 0;
  std::vector<std::uint8_t> bytes;
  auto get_fields() { return std::tie(inflated_size, bytes); }
};

template <FieldList Value>
CompressedFields compress_fields(Value& value) {
  constexpr int level = 6;
  FieldWriter writer;
  writer.write(value);
  const std::vector<std::uint8_t> bytes = writer.take_bytes();
  return {static_cast<std::uint32_t>(bytes.size()),
          deflate_bytes(std::as_bytes(std::span(bytes)), level)};
}

/// Returns false if `compressed` does not hold a `Value`.
template <FieldList Value>
bool decompress_fields(const CompressedFields& compressed, Value& value) {
  std::vector<std::uint8_t> bytes(compressed.inflated_size);
  if (!inflate_bytes(compressed.bytes, std::as_writable_bytes(std::span(bytes)))) {
    return false;
  }
  FieldReader reader(bytes);
  reader.read(value);
  return reader.is_complete();
}

}  // namespace ridgeline
