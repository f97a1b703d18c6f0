#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "protocol/state/stored_record.hpp"
#include "protocol/tracking/context.hpp"

namespace ridgeline::core {

/// Storage format version 2: two checksummed copies of one record per subject, in separate pages.
/// A write replaces the older copy, so a torn write never loses a synced record.
///
/// That needs the newer copy to be durable, which reading it does not prove. So `write_record`
/// requires that a sync has succeeded since the boot.
class TrackStore {
 public:
  explicit TrackStore(const Context& context);

  /// Finds each subject's newer copy. Call it first.
  void scan_records();
  /// Copies the records of version 1, if there are any, without overwriting them. Call it before
  /// each sync until one has succeeded.
  void migrate_records();

  /// Returns the newer copy as of the scan or the last `mark_durable`.
  [[nodiscard]] StoredRecord load_record(RadioId subject) const;
  /// Like `load_record`, but without an earlier boot's last commit if that may not be durable.
  [[nodiscard]] StoredRecord load_durable_record(RadioId subject) const;
  /// Returns the subject's last write since the last successful sync, or an empty record.
  [[nodiscard]] StoredRecord load_written_record(RadioId subject) const;
  /// True if a copy is invalid although it was written. It may have been the newer one.
  [[nodiscard]] bool has_damaged_copy(RadioId subject) const;

  /// True if a newer track than that of `record` may have been shown.
  [[nodiscard]] bool is_outdated(RadioId subject, const StoredRecord& record) const;
  /// Returns a marker for all commits that storage may have, which selects no track yet.
  [[nodiscard]] OutdatedMarker make_empty_marker() const;
  /// Asks the host for a marker that selects the tracks of both `marker` and the present one.
  void mark_outdated(OutdatedMarker marker);
  /// True if the host's marker selects all that storage may have of `subject` from `time_s` on.
  [[nodiscard]] bool is_marked(RadioId subject, IncidentTimeS time_s) const;
  /// Call when a sync has failed whose writes a later boot may read.
  void record_failed_writes() { has_failed_writes_ = true; }
  /// True if a marker may select the records of the current commit.
  [[nodiscard]] bool is_commit_marked() const { return is_commit_marked_; }

  /// Sets the `commit_number` itself.
  void write_record(RadioId subject, const StoredRecord& record);
  /// Call when a sync has made the subject's last write durable.
  void mark_durable(RadioId subject) { write_copy_[subject].flip(); }
  /// Makes each subject's next write go to the copy that `other` would write.
  void copy_write_targets(const TrackStore& other) { write_copy_ = other.write_copy_; }
  /// Returns where `load_record` reads.
  [[nodiscard]] std::size_t get_record_offset(RadioId subject) const {
    return get_offset(subject, !write_copy_[subject]);
  }
  /// Call after each successful sync.
  void advance_commit_number() {
    ++commit_number_;
    has_failed_writes_ = is_commit_marked_ = false;
  }

  /// It has one copy, since its loss only leaves a boot's first sample unchecked. A write requires
  /// the same as `write_record`.
  [[nodiscard]] std::optional<SampleRecord> load_sample_record() const;
  void write_sample_record(const SampleRecord& record);

 private:
  /// Returns the highest commit number that a later boot may read.
  [[nodiscard]] std::uint32_t get_readable_commit_number() const {
    return has_failed_writes_ ? commit_number_ : commit_number_ - 1;
  }
  [[nodiscard]] std::size_t get_offset(RadioId subject, bool copy) const;
  [[nodiscard]] RecordCodec::Bytes read_bytes(RadioId subject, bool copy) const;
  [[nodiscard]] StoredRecord read_copy(RadioId subject, bool copy) const;
  [[nodiscard]] std::optional<StoredRecord> read_version_1_record(RadioId subject) const;

  const Context& context_;
  RecordCodec codec_;
  std::vector<bool> write_copy_;
  /// The highest number that the scan found, and the number of the next writes.
  std::uint32_t loaded_commit_number_ = 0;
  std::uint32_t commit_number_ = 0;
  /// Storage may have records with `commit_number_`, although no sync of them has succeeded.
  bool has_failed_writes_ = false;
  bool is_commit_marked_ = false;
};

}  // namespace ridgeline::core
