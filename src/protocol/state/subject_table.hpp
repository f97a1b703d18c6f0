#pragma once

#include <cstdint>
#include <vector>

#include "protocol/orders/order_table.hpp"
#include "protocol/platform/prefetch.hpp"
#include "protocol/state/cleared_lineages.hpp"
#include "protocol/tracking/context.hpp"

namespace ridgeline::core {

/// Everything that a radio holds about one subject's reports.
struct Subject {
  Track track;
  bool is_changed = false;
};

struct NoticeState {
  Notice notice;
  /// See `StoredRecord::is_provisional`.
  bool is_provisional = false;
};

/// The replicated state. Merging takes the newer value per subject, so duplicates, reordering and
/// restarts cannot make it wrong.
class SubjectTable {
 public:
  explicit SubjectTable(const Context& context);

  Subject& operator[](RadioId subject) { return subjects_[subject]; }
  const Subject& operator[](RadioId subject) const { return subjects_[subject]; }
  /// Hides the cache miss of a later access. A simulator's tables exceed any processor's cache.
  void prefetch(RadioId subject) const { prefetch_line(&subjects_[subject]); }
  [[nodiscard]] RadioId get_size() const { return static_cast<RadioId>(subjects_.size()); }

  /// Advances the subject's track by one round. Requires `has_base`.
  void apply_step(RadioId subject, const Step& step);
  /// Returns true if `track` is newer than the held one.
  bool merge_anchor(RadioId subject, const Track& track);
  /// The only way to change a notice; see `merge_notices`. Returns true if it has changed.
  bool merge_notice(RadioId subject, const Notice& notice);
  /// Sets each missing `Notice::latest_time_s` to the time of the first call after the last such
  /// raise has arrived, once there is a verified `now_s`. Call once a second.
  void bound_provisional_raises(LocalTimeUs now_us, std::optional<IncidentTimeS> now_s);

  /// The clock has stepped, so no held track is a base. Tracks from
  /// before `time_s` may be too late by `error_level`; see `BackwardStep`. One leap-second
  /// correction keeps the bases, because the wait after a boot keeps a subject from repeating their
  /// times.
  void record_clock_step(IncidentTimeS time_s, std::uint8_t error_level, bool is_leap_correction);
  /// Each later anchor that has a `time_error_level` gets at least `level`.
  void set_known_error_level(std::uint8_t level) { known_error_level_ = level; }
  /// Raises the `time_error_level` of the subject's track to at least `level`.
  void raise_time_error(RadioId subject, std::uint8_t level);
  /// True if the subject has a track whose time is at most `time_s`.
  [[nodiscard]] static bool has_track_until(const Subject& subject, IncidentTimeS time_s) {
    return subject.track.confirmed_time_s != no_time && subject.track.confirmed_time_s <= time_s;
  }
  /// True if the subject's track may be sent at `time_s`. One with a known time error is no base,
  /// so it is not worth its airtime until its subject has fallen silent.
  [[nodiscard]] bool has_sendable_track(const Subject& subject, IncidentTimeS time_s) const {
    constexpr int silent_round_count = 4;
    return has_track_until(subject, time_s) &&
           (subject.track.attributes.time_error_level <= unchecked_time_level ||
            time_s - get_earliest_time_s(subject.track) >= silent_round_count * round_s_);
  }

  /// True if the subject has a track that only the current clock has timed.
  [[nodiscard]] bool has_current_time(RadioId subject) const {
    const Track& track = subjects_[subject].track;
    return track.confirmed_time_s != no_time && track.attributes.time_error_level == 0;
  }
  /// True if steps apply to the subject's track. They name their base only by time, and under
  /// another clock a subject that has lost its storage may have reported that time again.
  [[nodiscard]] bool has_base(RadioId subject) const {
    return has_current_time(subject) ||
           (is_corrected_base_[subject] && subjects_[subject].track.confirmed_time_s != no_time);
  }

  NoticeState& get_notice(RadioId subject) { return notices_[subject]; }
  [[nodiscard]] const NoticeState& get_notice(RadioId subject) const { return notices_[subject]; }
  /// True for a raise that the subject's track states, and whose lineage makes it long.
  [[nodiscard]] bool is_notice_deferrable(RadioId subject) const {
    const Notice& notice = notices_[subject].notice;
    return notice.is_first_raise && (notice.lineage != 0 || notice == first_raise_notice) &&
           subjects_[subject].track.attributes.has_emergency;
  }
  /// True if so many are that the reports alone are to spread them at first.
  [[nodiscard]] bool has_many_deferrable_notices() const;
  [[nodiscard]] bool has_notices() const { return notice_count_ > 0; }
  /// True if a comparison of the notices can take several frames.
  [[nodiscard]] bool has_many_notices() const {
    constexpr int max_single_frame_count = 32;
    return notice_count_ > max_single_frame_count;
  }
  /// Returns 0 if the subject has no notice.
  [[nodiscard]] std::uint64_t hash_notice(RadioId subject) const;
  /// Returns the XOR of the hashes of all subjects.
  [[nodiscard]] std::uint64_t get_notices_hash() const { return notices_hash_; }

  OrderTable& get_orders() { return orders_; }
  [[nodiscard]] const OrderTable& get_orders() const { return orders_; }

  /// Lists the subjects whose `is_changed` is set. The consumer clears both.
  std::vector<RadioId>& get_changed() { return changed_; }
  [[nodiscard]] bool has_changes() const { return !changed_.empty(); }
  void mark_changed(RadioId subject);

 private:
  void set_track(RadioId subject, const Track& track, ReportEvent event);

  const Context& context_;
  IncidentTimeS round_s_;
  std::uint8_t known_error_level_ = 0;
  std::vector<Subject> subjects_;
  std::vector<NoticeState> notices_;
  std::vector<RadioId> changed_;
  /// Indexed by subject: its track had the current time until a leap-second correction.
  std::vector<bool> is_corrected_base_;
  ClearedLineages cleared_lineages_;
  int notice_count_ = 0;
  /// A raise without a bound has arrived since the last tick; the tick after the last such arrival.
  bool has_unbounded_raise_ = false;
  std::optional<LocalTimeUs> unbounded_raise_us_;
  std::uint64_t notices_hash_ = 0;
  OrderTable orders_{context_.provisioning.radio_count, context_.get_own_id()};
};

}  // namespace ridgeline::core
