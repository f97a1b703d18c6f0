#pragma once

#include <cstdint>
#include <optional>

#include "protocol/bounded_list.hpp"
#include "protocol/hash.hpp"
#include "protocol/schedule.hpp"
#include "protocol/track.hpp"

/// The messages by which a restarted radio learns whether a neighbor holds a newer last known
/// position. A *query* lists subjects with the times of the tracks that its sender holds.
namespace ridgeline::core {

inline constexpr std::uint8_t max_queries_per_cycle = 8;
/// A query can be answered for this many rounds.
inline constexpr int answer_window_rounds = 2;
/// An answer with this many buckets fits a short contention slot.
inline constexpr std::uint32_t answer_bucket_count = 48;
using BucketMask = std::uint64_t;

struct QueryId {
  RadioId sender = 0;
  Cycle cycle = never;
  /// The number of the sender's earlier queries in `cycle`.
  std::uint8_t index = 0;
  friend bool operator==(const QueryId&, const QueryId&) = default;
};

/// Returns the bit of `subject` in the answers to `query`. Each query partitions the subjects
/// differently, so that no two share a bucket for long.
constexpr BucketMask get_bucket_bit(const QueryId& query, RadioId subject) {
  const std::uint64_t key = std::uint64_t{static_cast<std::uint32_t>(query.cycle)} << 40U |
                            std::uint64_t{query.index} << 32U | std::uint64_t{query.sender} << 16U |
                            subject;
  return BucketMask{1} << mix_bits(key) % answer_bucket_count;
}

/// States that the sender holds no newer fix than `query` for its subjects outside `newer_buckets`.
struct QueryAnswer {
  QueryId query;
  BucketMask newer_buckets = 0;
  friend bool operator==(const QueryAnswer&, const QueryAnswer&) = default;
};

/// States that the sender holds a track of `subject` that ends at `time_s` or later.
struct TrackVersion {
  RadioId subject = 0;
  IncidentTimeS time_s = no_time;
  friend bool operator==(const TrackVersion&, const TrackVersion&) = default;
};

/// What a radio states after it has heard queries.
struct VersionStatement {
  /// The most useful first.
  InlineList<QueryAnswer, 3> answers;
  /// A fix that a query has lacked.
  std::optional<TrackVersion> offer;
  friend bool operator==(const VersionStatement&, const VersionStatement&) = default;
};

/// Removes the least useful part of `statement`. Returns false if there is no statement.
inline bool shorten_statement(std::optional<VersionStatement>& statement) {
  if (!statement) {
    return false;
  }
  if (statement->answers.size() > 1) {
    statement->answers.resize(statement->answers.size() - 1);
  } else if (statement->answers.size() == 1 && statement->offer) {
    // An objection prevents a wrong position, and a clear answer only a late one.
    if (statement->answers.begin()->newer_buckets == 0) {
      statement->offer.reset();
    } else {
      statement->answers.resize(0);
    }
  } else {
    statement.reset();
  }
  return true;
}

}  // namespace ridgeline::core
