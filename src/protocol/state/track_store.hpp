#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "protocol/state/notice.hpp"
#include "protocol/tracking/context.hpp"

namespace ridgeline::core {

inline constexpr std::size_t stored_record_bytes = 40;

struct StoredRecord {
  Track track;
  Notice notice;
  /// The radio's own notice has no final time, because its clock was not yet verified.
  bool is_provisional = false;
  /// In the radio's own record: it may have lost storage, and has not caught up since.
  bool is_incomplete = false;
  friend bool operator==(const StoredRecord&, const StoredRecord&) = default;
};

/// Storage format version 1: two checksummed copies of one record per subject. A write replaces
/// the copy that is not known to be durable, so a torn write never loses a synced record.
class TrackStore {
 public:
  explicit TrackStore(const Context& context);

  /// Returns the newest valid values. Records of another incident, key or subject are invalid.
  /// A track that was stored under `Settings::legacy_track_parameters` is converted.
  StoredRecord load(RadioId subject);
  void write(RadioId subject, const StoredRecord& record);
  /// Call when a sync has made the subject's last write durable.
  void mark_durable(RadioId subject) { write_copy_[subject].flip(); }

 private:
  [[nodiscard]] Track convert_legacy_track(RadioId subject, const Track& track) const;

  const Context& context_;
  std::uint64_t checksum_seed_;
  /// The seed under `Settings::legacy_track_parameters`.
  std::uint64_t legacy_checksum_seed_;
  /// Records up to commit fe364f0 are bound only to the key and the incident's start.
  std::uint64_t unbound_checksum_seed_;
  std::vector<bool> write_copy_;
};

}  // namespace ridgeline::core
