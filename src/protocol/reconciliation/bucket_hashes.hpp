#pragma once

#include <bitset>

#include "protocol/platform/hash.hpp"
#include "protocol/reconciliation/replicated_table.hpp"

namespace ridgeline::core {

inline constexpr std::size_t max_bucket_count = decltype(ExchangeMessage::bucket_hashes)::capacity;

/// Returns the hash of the entries in `bucket`, of `bucket_count` equal ranges, with the kind and
/// the salt of `message`.
inline std::uint8_t hash_bucket(const ReplicatedTable& table, const ExchangeMessage& message,
                                std::size_t bucket, std::size_t bucket_count) {
  const std::size_t size = table.get_size(message.kind);
  std::uint64_t hash = 0;
  for (std::size_t index = (bucket * size + bucket_count - 1) / bucket_count;
       index * bucket_count / size == bucket; ++index) {
    hash ^= table.hash_entry(message.kind, static_cast<RadioId>(index));
  }
  return static_cast<std::uint8_t>(hash == 0 ? empty_bucket_hash
                                             : 1 + mix_bits(hash ^ message.nonce) % UINT8_MAX);
}

/// Replaces the bucket hashes of `message` with `bucket_count` new ones.
inline void fill_buckets(const ReplicatedTable& table, std::size_t bucket_count,
                         ExchangeMessage& message) {
  message.bucket_hashes.resize(bucket_count);
  for (std::size_t bucket = 0; bucket < bucket_count; ++bucket) {
    message.bucket_hashes[bucket] = hash_bucket(table, message, bucket, bucket_count);
  }
}

/// Returns the buckets whose hashes in `message` differ from those of `table`.
inline std::bitset<max_bucket_count> find_different_buckets(const ReplicatedTable& table,
                                                            const ExchangeMessage& message) {
  std::bitset<max_bucket_count> is_different;
  const std::size_t bucket_count = message.bucket_hashes.size();
  for (std::size_t bucket = 0; bucket < bucket_count; ++bucket) {
    is_different[bucket] =
        hash_bucket(table, message, bucket, bucket_count) != message.bucket_hashes[bucket];
  }
  return is_different;
}

}  // namespace ridgeline::core
