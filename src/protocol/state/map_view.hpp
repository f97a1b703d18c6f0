#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/platform/gnss_clock.hpp"
#include "protocol/state/subject_table.hpp"
#include "protocol/state/track_store.hpp"
#include "protocol/state/view_cache.hpp"
#include "protocol/tracking/context.hpp"

namespace ridgeline::core {

/// The map that a radio shows: the part of the subject table that has been synced to storage.
/// While syncs fail, it also has the new reports of the subjects that have no stored track.
class MapView {
 public:
  MapView(const Context& context, const GnssClock& clock, SubjectTable& table);

  /// Loads the stored records into the table. They are last known positions, not fixes.
  void load_storage();
  /// Returns the steps of earlier boots, which the stored tracks' ages must include.
  BackwardStep load_backward_step();
  /// Adds the clock's changed `BackwardStep` to the next commit.
  void store_backward_step();
  /// Writes the table's changes and starts a sync. Requires that no sync is in progress.
  void start_commit();
  void finish_commit(bool is_durable);
  [[nodiscard]] bool is_committing() const { return is_committing_; }

  /// True if the subject has confirmed its held track since this radio booted.
  [[nodiscard]] bool is_confirmed_since_boot(const Track& track) const;
  /// True if the radio may have shown newer positions than it holds, because its storage ended
  /// long before this boot or an earlier one. It is stored, and lasts until `mark_complete`.
  [[nodiscard]] bool may_have_lost_storage() const { return is_incomplete_; }
  /// Like `may_have_lost_storage`, but false after an empty boot at the incident's start.
  [[nodiscard]] bool may_have_lost_positions() const { return is_incomplete_ && !is_first_run_; }
  /// True after an empty boot at the incident's start.
  [[nodiscard]] bool is_first_run() const { return is_first_run_; }
  /// Call when the clock has been set.
  void check_storage_age();
  void mark_complete() { set_incomplete(false); }
  /// Shows the subject's last known position from now on, once there is one.
  void show_recovered(RadioId subject);
  [[nodiscard]] bool is_recovered(RadioId subject) const { return shown_[subject].is_recovered; }
  /// Forgets this radio's own entry, whose time is wrong after a clock step.
  void reset_own_entry();
  void get_view(LocalTimeUs now_us, std::span<MapEntry> entries) const;

 private:
  void set_incomplete(bool is_incomplete);
  void show_track(RadioId subject, const Track& track, bool is_fix);
  void fill_entry(const ShownTrack& shown, ViewTime time, MapEntry& entry) const;
  void fill_entries(ViewTime time, std::span<MapEntry> entries) const;

  const Context& context_;
  const GnssClock& clock_;
  SubjectTable& table_;
  TrackStore store_;
  std::vector<ShownTrack> shown_;
  /// Indexed by subject: storage holds a synced track.
  std::vector<bool> has_durable_track_;
  std::vector<RadioId> written_;
  bool is_committing_ = false;

  bool is_incomplete_ = false;
  /// The radio booted empty at the incident's start, so it has shown nothing that it has lost, and
  /// `is_incomplete_` is not stored.
  bool is_first_run_ = false;
  IncidentTimeS own_version_s_ = no_time;
  IncidentTimeS stored_time_s_ = no_time;
};

}  // namespace ridgeline::core
