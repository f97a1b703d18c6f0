#pragma once

#include <cstddef>

#include "protocol/orders/order_entry.hpp"

/// The offsets of the records in storage, as docs/wire-format.md lists them.
namespace ridgeline::core {

inline constexpr std::size_t stored_record_bytes = 48;
inline constexpr std::size_t version_1_record_bytes = 40;

/// Copy 0 of the subjects' records lies in the pages after the records of version 1. Copy 1
/// replaces those, from offset 0 on.
constexpr std::size_t get_copy_0_offset(std::size_t radio_count) {
  constexpr std::size_t page_bytes = 4096;
  return (2 * version_1_record_bytes * radio_count + page_bytes - 1) / page_bytes * page_bytes;
}

constexpr std::size_t get_track_records_end(std::size_t radio_count) {
  return get_copy_0_offset(radio_count) + radio_count * stored_record_bytes;
}

inline constexpr std::size_t acknowledgments_per_record = 5;

/// The records of the `OrderStore` follow: first copy 0 of each, then copy 1.
constexpr std::size_t get_order_record_count(std::size_t radio_count) {
  return OrderLayout(radio_count).get_subject_index(0) +
         (radio_count + acknowledgments_per_record - 1) / acknowledgments_per_record;
}

/// A node accesses no byte from this offset on.
constexpr std::size_t get_storage_bytes(std::size_t radio_count) {
  return get_track_records_end(radio_count) +
         2 * get_order_record_count(radio_count) * stored_record_bytes;
}
static_assert(get_storage_bytes(max_radio_count) <= storage_capacity_bytes);

}  // namespace ridgeline::core
