#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <span>

#include "protocol/orders/order_entry.hpp"

/// The fixed-width form of an entry, for its hash and its stored record.
namespace ridgeline::core {

using OrderWords = std::array<std::uint64_t, 3>;

/// Returns the key in the first word of a header or a block.
OrderKey unpack_key(std::uint64_t word);
OrderWords pack_order_value(const OrderValue& value);
/// Returns `nullopt` if a field is out of range, or if an unused bit is set.
std::optional<OrderValue> unpack_order_value(const OrderLayout& layout, OrderIndex index,
                                             const OrderWords& words);

/// An entry's words with the size and alignment of a `Track`, so that they enlarge no message.
struct PackedOrderValue {
  PackedOrderValue() = default;
  explicit PackedOrderValue(const OrderValue& value)
      : halves(std::bit_cast<decltype(halves)>(pack_order_value(value))) {}

  [[nodiscard]] std::optional<OrderValue> unpack_value(const OrderLayout& layout,
                                                       OrderIndex index) const {
    return unpack_order_value(layout, index, std::bit_cast<OrderWords>(halves));
  }

  std::array<std::uint32_t, 2 * std::tuple_size_v<OrderWords>> halves{};
  friend bool operator==(const PackedOrderValue&, const PackedOrderValue&) = default;
};

/// Returns the hash of an entry, or the checksum of a stored record.
std::uint64_t hash_order_words(std::uint64_t seed, OrderIndex index,
                               std::span<const std::uint64_t> words);

}  // namespace ridgeline::core
