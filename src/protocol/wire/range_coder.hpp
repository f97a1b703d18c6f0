#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <span>

#include "protocol/node.hpp"

/// An adaptive range coder. Both directions have the same `code_` methods, which take the value by
/// reference, so that each format is written once as a template. Trailing zero bytes are implicit:
/// a message in which every value is 0 or false has no bytes at all.
namespace ridgeline::core {

/// Counts of the bits seen so far, starting from a prior.
struct BitModel {
  std::uint16_t zero_weight = 2;
  std::uint16_t one_weight = 2;
};

inline constexpr std::uint32_t min_coder_range = 1U << 24U;
inline constexpr std::uint32_t max_uniform_count = 1U << 18U;

/// The operations that follow from `Derived::code_fraction`.
template <typename Derived>
class RangeCoder {
 public:
  void code_bit(BitModel& model, bool& bit) {
    static_cast<Derived*>(this)->code_fraction(model.zero_weight,
                                               model.zero_weight + model.one_weight, bit);
    // A message has fewer than 2^14 bits per model, so the weights cannot wrap.
    model.zero_weight += bit ? 0 : 2;
    model.one_weight += bit ? 2 : 0;
  }

  /// Codes a bit that is true in about one of `period` cases.
  void code_flag(std::uint32_t period, bool& bit) {
    static_cast<Derived*>(this)->code_fraction(period - 1, period, bit);
  }
};

class RangeEncoder : public RangeCoder<RangeEncoder> {
 public:
  static constexpr bool is_encoder = true;

  explicit RangeEncoder(std::span<std::uint8_t> buffer) : buffer_(buffer) {}

  /// Codes a bit that is false with probability `zero_weight / total_weight`.
  void code_fraction(std::uint32_t zero_weight, std::uint32_t total_weight, const bool& bit) {
    const std::uint32_t bound = range_ / total_weight * zero_weight;
    narrow(bit ? bound : 0, bit ? range_ - bound : bound);
  }

  /// Codes a value below `count`, which is at most `max_uniform_count`.
  void code_uniform(std::uint32_t count, const std::uint32_t& value) {
    const std::uint32_t width = range_ / count;
    narrow(width * value, width);
  }

  /// Returns the length of the code so far, also beyond the buffer.
  [[nodiscard]] float get_bit_count() const {
    return 8 * (static_cast<float>(size_) + 4) - std::log2(static_cast<float>(range_));
  }
  /// Attributes the bits since the last call to `purpose`.
  void account(Purpose purpose) {
    const float bytes = get_bit_count() / 8;
    purpose_bytes_[static_cast<std::size_t>(purpose)] += bytes - accounted_bytes_;
    accounted_bytes_ = bytes;
  }
  [[nodiscard]] const PurposeBytes& get_purpose_bytes() const { return purpose_bytes_; }

  /// Ends the message and returns its size. If that exceeds the buffer, the content is invalid.
  std::size_t finish() {
    // Selects the value with the most trailing zero bytes in the final interval.
    const std::uint64_t to_zero = (0x1'0000'0000ULL - low_) & 0xffff'ffffULL;
    add_to_low(static_cast<std::uint32_t>(to_zero < range_ ? to_zero : to_zero % min_coder_range));
    shift_byte();
    while (size_ > 0 && size_ <= buffer_.size() + 1 && get_byte(size_ - 1) == 0) {
      --size_;
    }
    return size_;
  }

 private:
  std::uint8_t& get_byte(std::size_t index) {
    return index < buffer_.size() ? buffer_[index] : overflow_byte_;
  }

  void add_to_low(std::uint32_t offset) {
    low_ += offset;
    if (low_ < offset && size_ <= buffer_.size() + 1) {
      for (std::size_t index = size_; index > 0 && ++get_byte(index - 1) == 0; --index) {
      }
    }
  }

  void shift_byte() {
    get_byte(size_++) = static_cast<std::uint8_t>(low_ >> 24U);
    low_ <<= 8U;
  }

  void narrow(std::uint32_t offset, std::uint32_t range) {
    add_to_low(offset);
    for (range_ = range; range_ < min_coder_range; range_ <<= 8U) {
      shift_byte();
    }
  }

  std::span<std::uint8_t> buffer_;
  std::size_t size_ = 0;
  std::uint32_t low_ = 0;
  std::uint32_t range_ = 0xffff'ffffU;
  std::uint8_t overflow_byte_ = 0;
  float accounted_bytes_ = 0;
  PurposeBytes purpose_bytes_{};
};

class RangeDecoder : public RangeCoder<RangeDecoder> {
 public:
  static constexpr bool is_encoder = false;

  explicit RangeDecoder(std::span<const std::uint8_t> bytes) : bytes_(bytes) {
    for (int index = 0; index < 4; ++index) {
      shift_byte();
    }
  }

  void code_fraction(std::uint32_t zero_weight, std::uint32_t total_weight, bool& bit) {
    const std::uint32_t bound = range_ / total_weight * zero_weight;
    bit = code_ >= bound;
    narrow(bit ? bound : 0, bit ? range_ - bound : bound);
  }

  void code_uniform(std::uint32_t count, std::uint32_t& value) {
    const std::uint32_t width = range_ / count;
    value = code_ / width;
    if (value >= count) {
      value = 0;
      reject();
    }
    narrow(width * value, width);
  }

  static void account(Purpose /*purpose*/) {}
  /// Marks the message as malformed. Decoding continues with in-range values.
  void reject() { is_valid_ = false; }
  [[nodiscard]] bool is_valid() const { return is_valid_; }

 private:
  void shift_byte() {
    code_ = (code_ << 8U) | (position_ < bytes_.size() ? bytes_[position_] : 0U);
    ++position_;
  }

  void narrow(std::uint32_t offset, std::uint32_t range) {
    code_ -= offset;
    for (range_ = range; range_ < min_coder_range; range_ <<= 8U) {
      shift_byte();
    }
  }

  std::span<const std::uint8_t> bytes_;
  std::size_t position_ = 0;
  std::uint32_t code_ = 0;
  std::uint32_t range_ = 0xffff'ffffU;
  bool is_valid_ = true;
};

}  // namespace ridgeline::core
