#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "protocol/orders/order_entry.hpp"

/// The fixed-width form of an entry, for its hash and its stored record.
namespace ridgeline::core {

using OrderWords = std::array<std::uint64_t, 3>;

OrderWords pack_order_value(const OrderValue& value);
/// Returns `nullopt` if a field is out of range, or if an unused bit is set.
std::optional<OrderValue> unpack_order_value(const OrderLayout& layout, OrderIndex index,
                                             const OrderWords& words);
/// Returns the checksum of the stored records, which starts from `seed`.
std::uint64_t hash_order_words(std::uint64_t seed, OrderIndex index,
                               std::span<const std::uint64_t> words);

}  // namespace ridgeline::core
