#include "protocol/state/track_store.hpp"

#include <algorithm>
#include <tuple>

namespace ridgeline::core {
namespace {

/// Any higher number shows that the migration was durable, and that version 1 may be overwritten.
constexpr std::uint32_t migration_commit_number = 1;

/// Returns the key by which version 1 ordered a subject's copies.
auto get_version_1_order_key(const StoredRecord& record) {
  return std::tuple(record.track.confirmed_time_s, record.notice.time_s, record.notice.sequence,
                    record.notice.is_raised);
}

}  // namespace

TrackStore::TrackStore(const Context& context)
    : context_(context), codec_(context), write_copy_(context.provisioning.radio_count) {}

std::size_t TrackStore::get_offset(RadioId subject, bool copy) const {
  return (copy ? 0 : get_copy_0_offset(write_copy_.size())) + subject * stored_record_bytes;
}

RecordCodec::Bytes TrackStore::read_bytes(RadioId subject, bool copy) const {
  RecordCodec::Bytes bytes{};
  context_.platform.read_storage(get_offset(subject, copy), bytes);
  return bytes;
}

StoredRecord TrackStore::read_copy(RadioId subject, bool copy) const {
  return codec_.decode_record(subject, read_bytes(subject, copy)).value_or(StoredRecord{});
}

std::optional<StoredRecord> TrackStore::read_version_1_record(RadioId subject) const {
  std::optional<StoredRecord> newest;
  for (const std::size_t copy : {0, 1}) {
    RecordCodec::Version1Bytes bytes{};
    context_.platform.read_storage((2 * std::size_t{subject} + copy) * bytes.size(), bytes);
    const std::optional<StoredRecord> record = codec_.decode_version_1_record(subject, bytes);
    if (record &&
        (!newest || get_version_1_order_key(*record) > get_version_1_order_key(*newest))) {
      newest = record;
    }
  }
  return newest;
}

void TrackStore::scan_records() {
  for (RadioId subject = 0; subject < static_cast<RadioId>(write_copy_.size()); ++subject) {
    const std::uint32_t first_number = read_copy(subject, false).commit_number;
    const std::uint32_t second_number = read_copy(subject, true).commit_number;
    write_copy_[subject] = first_number > second_number;
    loaded_commit_number_ = std::max({loaded_commit_number_, first_number, second_number});
  }
  // The marker outlives storage that is deleted or restored, and must select no later write.
  commit_number_ = std::max({loaded_commit_number_, migration_commit_number,
                             context_.platform.get_outdated_marker().max_commit_number}) +
                   1;
}

void TrackStore::migrate_records() {
  if (loaded_commit_number_ > migration_commit_number) {
    return;
  }
  for (RadioId subject = 0; subject < static_cast<RadioId>(write_copy_.size()); ++subject) {
    // A torn commit may have damaged the source of an earlier copy. A failed sync may have dropped
    // that copy, so it is written again.
    const StoredRecord copied = read_copy(subject, false);
    if (auto record = copied.commit_number > 0 ? copied : read_version_1_record(subject)) {
      context_.platform.write_storage(
          get_offset(subject, false),
          codec_.encode_record(subject, *record, migration_commit_number));
      write_copy_[subject] = true;
    }
  }
}

StoredRecord TrackStore::load_record(RadioId subject) const {
  return read_copy(subject, !write_copy_[subject]);
}

StoredRecord TrackStore::load_durable_record(RadioId subject) const {
  const StoredRecord record = load_record(subject);
  const bool may_be_unsynced = record.commit_number == loaded_commit_number_ &&
                               record.commit_number > migration_commit_number &&
                               context_.platform.may_have_unsynced_writes();
  return may_be_unsynced ? read_copy(subject, write_copy_[subject]) : record;
}

StoredRecord TrackStore::load_written_record(RadioId subject) const {
  const StoredRecord record = read_copy(subject, write_copy_[subject]);
  return record.commit_number == commit_number_ ? record : StoredRecord{};
}

bool TrackStore::is_outdated(RadioId subject, const StoredRecord& record) const {
  return context_.platform.get_outdated_marker().selects_track(subject, record.commit_number,
                                                               record.track.confirmed_time_s) ||
         (record.track.confirmed_time_s != no_time &&
          record.track.fix_time_s < context_.platform.get_shown_fix_time_s(subject));
}

OutdatedMarker TrackStore::make_empty_marker() const {
  OutdatedMarker marker{get_readable_commit_number(), max_notice_time_s};
  marker.excluded_subjects.set();
  return marker;
}

void TrackStore::mark_outdated(OutdatedMarker marker) {
  is_commit_marked_ = has_failed_writes_;
  const OutdatedMarker stored = context_.platform.get_outdated_marker();
  // Later writes have replaced the records of a failed sync in memory, but maybe not on the disk.
  if (stored.max_commit_number == commit_number_) {
    marker.min_time_s = std::min(marker.min_time_s, stored.min_time_s);
    marker.excluded_subjects &= stored.excluded_subjects;
  }
  for (RadioId subject = 0; subject < static_cast<RadioId>(write_copy_.size()); ++subject) {
    for (const StoredRecord& record : {load_record(subject), load_durable_record(subject)}) {
      if (stored.selects_track(subject, record.commit_number, record.track.confirmed_time_s)) {
        marker.add_tracks(subject, record.track.confirmed_time_s);
      }
      // A key change drops the selected tracks, but the disk keeps them until a sync succeeds.
      if (record.track.confirmed_time_s == no_time && record.commit_number > 0 &&
          subject != context_.get_own_id() && stored.selects_track(subject, 1, stored.min_time_s)) {
        marker.add_tracks(subject, stored.min_time_s);
      }
    }
  }
  if (stored.max_commit_number < marker.max_commit_number ||
      stored.min_time_s > marker.min_time_s ||
      (stored.excluded_subjects & ~marker.excluded_subjects).any()) {
    context_.platform.store_outdated_marker(marker);
  }
}

bool TrackStore::is_marked(RadioId subject, IncidentTimeS time_s) const {
  return context_.platform.get_outdated_marker().selects_track(
      subject, get_readable_commit_number(), time_s);
}

bool TrackStore::has_damaged_copy(RadioId subject) const {
  const RecordCodec::Bytes bytes = read_bytes(subject, write_copy_[subject]);
  // The other copy of a migrated record still holds bytes of version 1.
  return bytes != RecordCodec::Bytes{} && !codec_.decode_record(subject, bytes) &&
         load_record(subject).commit_number != migration_commit_number;
}

void TrackStore::write_record(RadioId subject, const StoredRecord& record) {
  context_.platform.write_storage(get_offset(subject, write_copy_[subject]),
                                  codec_.encode_record(subject, record, commit_number_));
}

std::optional<SampleRecord> TrackStore::load_sample_record() const {
  return codec_.decode_sample_record(read_bytes(static_cast<RadioId>(write_copy_.size()), true));
}

void TrackStore::write_sample_record(const SampleRecord& record) {
  context_.platform.write_storage(get_offset(static_cast<RadioId>(write_copy_.size()), true),
                                  codec_.encode_sample_record(record));
}

}  // namespace ridgeline::core
