#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/reconciliation/replicated_table.hpp"

namespace ridgeline::core {

/// Decides when a restarted radio shows the last known positions that it holds. Its storage may be
/// older than what it showed before, so each needs a neighbor's statement that it has none newer.
class ReleasePolicy {
 public:
  ReleasePolicy(RadioState& radio, const ReplicatedTable& table);

  /// The clock has been set or has stepped, or a pause has ended.
  void restart_timers(LocalTimeUs now_us);
  /// Call for each slotted frame.
  void record_neighbor(LocalTimeUs now_us, float rssi_dbm);
  /// A neighbor has stated a summary of its tracks, which is one of `hash_count`.
  void record_summary(LocalTimeUs now_us, bool is_equal, std::uint32_t hash_count);
  /// Call after the merge of a message about tracks. `is_equal` compares its summary.
  void record_message(LocalTimeUs now_us, const ExchangeMessage& message, bool is_equal);
  /// The tracks of the silent subjects have changed.
  void record_change() { has_change_ = true; }
  /// Call once a second while the clock has a time.
  void update_view(LocalTimeUs now_us);

  /// True if the evidence that has arrived unasked does not suffice.
  [[nodiscard]] bool needs_comparison() const { return needs_comparison_; }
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

  /// True if the subject's track is from before the boot, and is not shown.
  [[nodiscard]] bool is_withheld(RadioId subject) const;
  /// True if a neighbor's hash says something about the subject's track.
  [[nodiscard]] bool is_silent(RadioId subject) const {
    return table_.hash_entry(EntryKind::track, subject) != 0;
  }
  void add_evidence(RadioId begin_index, RadioId end_index, Evidence evidence);
  [[nodiscard]] Evidence get_evidence(RadioId subject) const;
  [[nodiscard]] LocalTimeUs get_rounds_us(std::int64_t round_count) const {
    return round_count * radio_.context.schedule.get_round_s() * microseconds_per_second;
  }
  /// True if each neighbor has had the time to state a different summary.
  [[nodiscard]] bool is_undisputed(LocalTimeUs now_us) const;
  /// Returns the least evidence that suffices at the deadline, while a neighbor is in range.
  [[nodiscard]] Evidence get_expected_evidence() const;
  /// Returns the least evidence with which a track is shown now.
  [[nodiscard]] std::optional<Evidence> find_required_evidence(LocalTimeUs now_us) const;

  RadioState& radio_;
  const ReplicatedTable& table_;
  /// By subject. A track is disputed while it is confirmed before its offered time.
  std::vector<Evidence> evidence_;
  std::vector<IncidentTimeS> offered_times_s_;
  LocalTimeUs release_us_ = no_timeout;
  /// The deadline, counted from the first fix or the end of a pause, for tracks that arrive later.
  LocalTimeUs late_release_us_ = 0;
  /// The times of the last frames over strong links, newest first.
  std::array<LocalTimeUs, 3> frame_times_us_{-no_timeout, -no_timeout, -no_timeout};
  /// A moving average over the summaries.
  float different_share_ = 0;
  /// The time of the last different summary, and the bits of the equal ones since.
  LocalTimeUs agreement_start_us_ = 0;
  std::int64_t equal_bit_count_ = 0;
  LocalTimeUs last_offer_us_ = 0;
  /// A neighbor has stated an equal table, or what differs.
  bool has_answer_ = false;
  bool needs_comparison_ = false;
  /// The deadline has passed, and no track is withheld.
  bool is_complete_ = false;
  bool has_change_ = false;
};

}  // namespace ridgeline::core
