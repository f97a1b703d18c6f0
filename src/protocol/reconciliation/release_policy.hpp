#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/platform/task.hpp"
#include "protocol/reconciliation/contact_monitor.hpp"
#include "protocol/reconciliation/replicated_table.hpp"
#include "protocol/reconciliation/track_fetcher.hpp"

namespace ridgeline::core {

/// Decides when a restarted radio shows the last known positions that it holds. Its storage may be
/// older than what it showed before, so each needs a neighbor's statement that it has none newer.
class ReleasePolicy {
 public:
  ReleasePolicy(RadioState& radio, const ReplicatedTable& table, const TrackFetcher& fetcher,
                TrackDemand& demand);

  /// The clock has been set or has stepped, or a pause has ended.
  void restart_timers(LocalTimeUs now_us);
  /// Call for each slotted frame that needs a verified clock, with its signal strength at full
  /// power.
  void record_neighbor(LocalTimeUs now_us, RadioId sender, float rssi_dbm);
  /// A neighbor has stated a summary of its tracks, which is one of `hash_count`.
  void record_summary(LocalTimeUs now_us, bool is_equal, std::uint32_t hash_count);
  /// Call after the merge of a message about tracks. `is_equal` compares its summary.
  void record_message(LocalTimeUs now_us, const ExchangeMessage& message, float rssi_dbm,
                      bool is_equal);
  /// The tracks of the silent subjects have changed.
  void record_change() { has_change_ = true; }
  /// See `ContactMonitor`.
  void record_report() { contact_.record_report(); }
  void record_neighbor_count(int count) { contact_.record_neighbor_count(count); }
  /// Call once a second while the clock has a time.
  Task<> update_view(Slicer& slicer, LocalTimeUs now_us);

  /// True until a radio that has restarted shows all tracks that it holds.
  [[nodiscard]] bool is_recovering() const { return !is_complete_ && !radio_.view.is_first_run(); }

 private:
  enum class Evidence : std::uint8_t {
    /// A neighbor has stated a newer track, which has yet to arrive.
    disputed,
    none,
    /// A neighbor holds no newer track, but its own storage may be old.
    shared,
    confirmed
  };

  [[nodiscard]] bool is_strong(float rssi_dbm) const;
  /// True if the subject's track is from before the boot, and is not shown.
  [[nodiscard]] bool is_withheld(RadioId subject) const;
  /// True if a neighbor's hash says something about the subject's track.
  [[nodiscard]] bool is_silent(RadioId subject) const {
    return table_.hash_entry(EntryKind::track, subject) != 0;
  }
  [[nodiscard]] bool has_newer_offer(RadioId subject) const {
    return radio_.table[subject].track.confirmed_time_s < offered_times_s_[subject];
  }
  /// Applies to the silent subjects in the range.
  void add_evidence(RadioId begin_index, RadioId end_index, Evidence evidence);
  [[nodiscard]] Evidence get_evidence(LocalTimeUs now_us, RadioId subject) const;
  /// A radio has stated `version`, which is newer than the held one. Unless it `is_near`, its track
  /// may never arrive.
  void record_offer(LocalTimeUs now_us, RadioId subject, Version version, bool is_near);
  [[nodiscard]] LocalTimeUs get_rounds_us(std::int64_t round_count) const {
    return round_count * radio_.context.schedule.get_round_s() * microseconds_per_second;
  }
  void record_answer(LocalTimeUs now_us, const ExchangeMessage& answer, Evidence evidence);
  void update_demand(LocalTimeUs now_us);
  /// True if each neighbor has had the time to state a different summary.
  [[nodiscard]] bool is_undisputed(LocalTimeUs now_us) const;
  /// Returns the evidence that queries are to obtain.
  [[nodiscard]] Evidence get_expected_evidence() const;
  /// Returns the least evidence with which a track is shown now.
  [[nodiscard]] std::optional<Evidence> find_required_evidence(LocalTimeUs now_us) const;

  RadioState& radio_;
  const ReplicatedTable& table_;
  const TrackFetcher& fetcher_;
  TrackDemand& demand_;
  ContactMonitor contact_;
  /// By subject: the evidence, which also holds for each newer track, the newest time that a radio
  /// has stated, and whether the track is withheld until it has that time.
  std::vector<Evidence> evidence_;
  std::vector<IncidentTimeS> offered_times_s_;
  std::vector<bool> is_disputed_;
  /// By subject: its track has changed shortly before the deadline.
  std::vector<bool> is_late_arrival_;
  LocalTimeUs release_us_ = no_timeout;
  /// The deadline, counted from the first fix or the end of a pause, for tracks that arrive later.
  LocalTimeUs late_release_us_ = 0;
  /// When `TrackDemand::holder` was last heard over a strong link.
  LocalTimeUs holder_us_ = -no_timeout;
  /// The number of answers since the last new offer.
  int answer_count_ = 0;
  /// The time of the last different summary, and the bits of the equal ones since.
  LocalTimeUs agreement_start_us_ = 0;
  std::int64_t equal_bit_count_ = 0;
  /// The deadline has passed, and no track is withheld.
  bool is_complete_ = false;
  bool has_change_ = false;
};

}  // namespace ridgeline::core
