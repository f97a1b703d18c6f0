#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <variant>

#include "protocol/orders/order_words.hpp"
#include "protocol/platform/bounded_list.hpp"
#include "protocol/tracking/context.hpp"
#include "protocol/wire/frame_cipher.hpp"

namespace ridgeline::core {

/// The kinds of entries in the replicated table, in the order of their digits in a slot summary.
enum class EntryKind : std::uint8_t { notice, track, time_error, order };
inline constexpr std::array entry_kinds = {EntryKind::notice, EntryKind::track,
                                           EntryKind::time_error, EntryKind::order};
/// The alternatives are in the order of `EntryKind`.
using EntryValue = std::variant<Notice, Track, IncidentTimeS, PackedOrderValue>;

/// Identifies an entry's value in a few bits. If `has_ordered_versions`, the higher one is newer.
/// Otherwise it is a salted hash from 1 to `max_hashed_version`.
using Version = IncidentTimeS;
inline constexpr Version absent_version = 0;
inline constexpr Version max_hashed_version = 64;
/// Stands for any track whose subject is not silent.
inline constexpr Version live_version = max_notice_time_s;
constexpr bool has_ordered_versions(EntryKind kind) {
  return kind == EntryKind::track || kind == EntryKind::time_error;
}

/// A salted hash over all entries of one kind, below `hash_count`.
struct Summary {
  std::uint32_t hash_count = 1;
  std::uint32_t hash = 0;
  friend bool operator==(const Summary&, const Summary&) = default;
};
inline constexpr std::uint32_t frame_hash_count = 1U << 16U;
/// The summary in a radio's own slot is a number with one digit per kind: 0, or 1 plus a hash. Two
/// digits and the bit of a confirmation fit one byte.
inline constexpr std::uint32_t slot_hash_count = 10;

/// The steps of an exchange, in their order.
enum class ExchangeStep : std::uint8_t {
  /// Only the hash, to all neighbors.
  summary,
  /// A hash for each of several equal ranges of indices.
  buckets,
  /// The sender's versions. The other indices from `begin_index` to `end_index` are in buckets
  /// that equal those of `peer`.
  offer,
  /// The sender's versions of the entries that it lacks.
  request,
  /// A restarted sender's exact versions of the tracks that it needs from `begin_index` to
  /// `end_index`.
  query,
  /// In an *answer* to a query, no other track of the query from `begin_index` to `end_index` is
  /// newer. Otherwise that range is empty.
  entries
};

struct IndexedVersion {
  RadioId index = 0;
  Version version = absent_version;
  friend bool operator==(const IndexedVersion&, const IndexedVersion&) = default;
};

struct IndexedEntry {
  RadioId index = 0;
  EntryValue value;
  friend bool operator==(const IndexedEntry&, const IndexedEntry&) = default;
};

/// The unit of `ExchangeMessage::time`.
inline constexpr std::int64_t exchange_time_unit_us = 250'000;
/// The hash of a bucket without entries. No other bucket has it.
inline constexpr std::uint8_t empty_bucket_hash = 0;

/// The content of an *exchange frame*, which needs no slot.
struct ExchangeMessage {
  [[nodiscard]] bool is_answer() const { return step == ExchangeStep::entries && end_index > 0; }

  /// 64 fresh random bits. They are also the salt of all hashes.
  std::uint64_t nonce = 0;
  EntryKind kind = EntryKind::notice;
  ExchangeStep step = ExchangeStep::summary;
  RadioId sender = 0;
  /// The only radio that answers. 0 in a summary.
  RadioId peer = 0;
  std::uint8_t power_index = 0;
  /// Earlier attempts have failed, so `peer` must answer at full power.
  bool needs_full_power = false;
  /// In a query: every neighbor may add its newer entries.
  bool is_open_query = false;
  /// In a summary: the sender receives digests.
  bool is_in_mesh = false;
  /// The sender's `Summary` with `frame_hash_count`.
  std::uint32_t hash = 0;
  /// In a summary of notices: the same for the orders, if the sender has any.
  std::optional<std::uint16_t> order_hash = std::nullopt;
  /// For tracks, the sender's incident time. A radio with another time would misjudge their ages.
  std::uint32_t time = 0;
  /// For tracks, the sender's `MapView::may_have_lost_positions`.
  bool may_be_outdated = false;
  RadioId begin_index = 0;
  RadioId end_index = 0;
  InlineList<std::uint8_t, 16> bucket_hashes{};
  InlineList<IndexedVersion, 191> versions{};
  InlineList<IndexedEntry, 63> entries{};
  friend bool operator==(const ExchangeMessage&, const ExchangeMessage&) = default;
};

/// Encodes, encrypts and authenticates exchange frames under a random nonce.
class ExchangeCodec {
 public:
  /// `cipher` is that of the slotted frames.
  ExchangeCodec(const Context& context, FrameCipher& cipher) : context_(context), cipher_(cipher) {}

  /// Returns the frame's size, and writes it if it fits `buffer`.
  [[nodiscard]] std::size_t seal_message(ExchangeMessage& message, std::span<std::uint8_t> buffer);
  /// Returns false quickly for most frames that are no exchange frames.
  [[nodiscard]] static bool has_marker(std::span<const std::uint8_t> payload);
  /// Returns `nullopt` unless `payload` is an authentic exchange frame with all values in range.
  [[nodiscard]] std::optional<ExchangeMessage> open_message(std::span<const std::uint8_t> payload);

 private:
  const Context& context_;
  FrameCipher& cipher_;
};

}  // namespace ridgeline::core
