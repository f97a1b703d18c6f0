#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <variant>

#include "protocol/tracking/track.hpp"
#include "protocol/wire/range_coder.hpp"

/// Codes for the fields that several messages share. `Coder` is a range encoder or decoder.
namespace ridgeline::core {

/// Adaptive Elias gamma code: the exponent in unary, then the mantissa.
struct NumberModel {
  static constexpr std::size_t exponent_count = 31;
  std::array<BitModel, exponent_count> is_larger;
  std::array<BitModel, 4> top_mantissa_bit;

  /// Returns a prior in which numbers have about `exponent` bits.
  static constexpr NumberModel centered_on(std::size_t exponent) {
    NumberModel model;
    for (std::size_t index = 0; index < exponent; ++index) {
      model.is_larger[index] = index + 1 < exponent ? BitModel{1, 23} : BitModel{2, 6};
    }
    model.is_larger[exponent] = {5, 3};
    return model;
  }
};

/// Marks the message as malformed unless `is_valid`. An encoder's values are always valid.
template <typename Coder>
bool require(Coder& coder, bool is_valid) {
  if constexpr (!Coder::is_encoder) {
    if (!is_valid) {
      coder.reject();
    }
  }
  return is_valid;
}

/// Codes an integer of any type in `[0, count)`.
template <typename Coder, typename Integer>
void code_index(Coder& coder, std::size_t count, Integer& value) {
  auto wide_value = static_cast<std::uint32_t>(value);
  coder.code_uniform(static_cast<std::uint32_t>(count), wide_value);
  value = static_cast<Integer>(wide_value);
}

template <typename Coder>
void code_bits(Coder& coder, std::uint32_t bit_count, std::uint32_t& value) {
  std::uint32_t result = 0;
  for (std::uint32_t shift = 0; shift < bit_count; shift += 8) {
    const std::uint32_t count = 1U << std::min<std::uint32_t>(8, bit_count - shift);
    std::uint32_t part = (value >> shift) % count;
    coder.code_uniform(count, part);
    result |= part << shift;
  }
  value = result;
}

/// Codes a number below 2^31 - 1.
template <typename Coder, typename Integer>
void code_number(Coder& coder, NumberModel& model, Integer& value) {
  const std::uint32_t shifted = static_cast<std::uint32_t>(value) + 1;
  std::uint32_t exponent = 0;
  for (; exponent + 1 < NumberModel::exponent_count; ++exponent) {
    bool is_larger = (shifted >> (exponent + 1)) != 0;
    coder.code_bit(model.is_larger[exponent], is_larger);
    if (!is_larger) {
      break;
    }
  }
  std::uint32_t result = 1;
  if (exponent > 0) {
    bool top_bit = ((shifted >> (exponent - 1)) & 1U) != 0;
    coder.code_bit(model.top_mantissa_bit[std::min<std::uint32_t>(exponent - 1, 3)], top_bit);
    std::uint32_t low_bits = shifted;
    code_bits(coder, exponent - 1, low_bits);
    result = ((top_bit ? 3U : 2U) << (exponent - 1)) | low_bits;
  }
  value = static_cast<Integer>(result - 1);
}

/// Codes whether `value` is present, in about one of `period` cases, and returns that.
template <typename Coder, typename Value>
bool code_presence(Coder& coder, std::uint32_t period, std::optional<Value>& value) {
  bool is_present = value.has_value();
  coder.code_flag(period, is_present);
  if (is_present && !value) {
    value = Value{};
  }
  return is_present;
}

/// Returns the alternative that `variant` is to have. A decoder's variant may have another one.
template <typename Value, typename Variant>
Value& select_alternative(Variant& variant) {
  Value* held = std::get_if<Value>(&variant);
  return held != nullptr ? *held : variant.template emplace<Value>();
}

/// Codes the length of `list`, and then each entry.
template <typename Coder, typename List, typename CodeEntry>
void code_list(Coder& coder, List& list, CodeEntry code_entry) {
  std::size_t size = list.size();
  code_index(coder, List::capacity + 1, size);
  list.resize(size);
  std::for_each(list.begin(), list.end(), code_entry);
}

}  // namespace ridgeline::core
