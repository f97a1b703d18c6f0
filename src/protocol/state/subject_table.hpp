#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "protocol/state/entries.hpp"
#include "protocol/tracking/context.hpp"

namespace ridgeline::core {

/// Bit `k < log_depth` selects `Subject::log[k]`; `anchor_bit` selects the track.
using ItemMask = std::uint8_t;
inline constexpr ItemMask step_bits = (1U << static_cast<unsigned>(log_depth)) - 1;
inline constexpr ItemMask anchor_bit = 0x80;

/// Everything that a radio holds about one subject's reports.
struct Subject {
  /// True if a logged step cannot be applied, because its base is missing.
  [[nodiscard]] bool has_gap() const { return log_time_s > track.confirmed_time_s; }

  Track track;
  /// `log[k]` is the step `k` rounds before `log_time_s`, if bit `k` of `logged` is set.
  IncidentTimeS log_time_s = no_time;
  ItemMask logged = 0;
  bool is_changed = false;
  std::array<Step, log_depth> log{};
};

inline constexpr std::uint8_t max_handover_count = 3;

struct NoticeState {
  Notice notice;
  /// The number of frames that are to carry it, because it is new here or to a neighbor.
  std::uint8_t queued_count = 0;
  /// Not 0 if it came in a flag frame, and the relays may lack it: the number of slotted frames in
  /// which a listener is still to offer it to them.
  std::uint8_t handover_count = 0;
  /// The last cycle in which a sent or received frame carried it.
  Cycle frame_cycle = never;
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
  void prefetch(RadioId subject) const {
    __builtin_prefetch(&subjects_[subject].track);
    __builtin_prefetch(std::as_bytes(std::span(&subjects_[subject], 1)).last(1).data());
  }
  [[nodiscard]] RadioId get_size() const { return static_cast<RadioId>(subjects_.size()); }

  /// Logs the step and applies it if its base is held. Returns true if the step is new.
  bool merge_step(RadioId subject, IncidentTimeS time_s, const Step& step);
  /// Returns true if `track` is newer than the held one.
  bool merge_anchor(RadioId subject, const Track& track);
  /// Returns true if `notice` is newer than the held one.
  bool merge_notice(RadioId subject, const Notice& notice);

  /// Tracks from before `time_s` have too late a time; see `BackwardStep`.
  void set_backward_step_time(IncidentTimeS time_s) { backward_step_time_s_ = time_s; }
  /// True if the subject has a track that may be sent at `time_s`. One from before a backward clock
  /// step may not, because a receiver that did not make the step would understate its age.
  [[nodiscard]] bool has_sendable_track(const Subject& subject, IncidentTimeS time_s) const {
    const IncidentTimeS held_s = subject.track.confirmed_time_s;
    return held_s >= backward_step_time_s_ && held_s <= time_s;
  }

  /// Returns the bit of the step at `time_s`, or 0 if that time is outside the subject's log.
  [[nodiscard]] ItemMask get_step_bit(const Subject& subject, IncidentTimeS time_s) const {
    IncidentTimeS slot_time_s = subject.log_time_s;
    for (ItemMask bit = 1; (bit & step_bits) != 0; bit <<= 1U, slot_time_s -= round_s_) {
      if (slot_time_s == time_s) {
        return bit;
      }
    }
    return 0;
  }
  /// Returns `Subject::log[index]` as an entry of a digest of `cycle`.
  [[nodiscard]] StepEntry make_step_entry(RadioId subject, int index, Cycle cycle) const;
  /// Returns what is missing to bring the subject up to its report at `time_s`.
  [[nodiscard]] std::optional<NeedEntry> find_need(RadioId subject, IncidentTimeS time_s) const;
  /// Returns the held items that satisfy `need`, which refers to the report at `time_s`.
  [[nodiscard]] ItemMask find_answer(const NeedEntry& need, IncidentTimeS time_s) const;

  NoticeState& get_notice(RadioId subject) { return notices_[subject]; }
  [[nodiscard]] const NoticeState& get_notice(RadioId subject) const { return notices_[subject]; }
  /// True if the subject's track states the flag of its notice, and so delivers it too.
  [[nodiscard]] bool is_notice_in_track(RadioId subject) const {
    return notices_[subject].notice.is_raised == subjects_[subject].track.attributes.has_emergency;
  }
  [[nodiscard]] bool has_notices() const { return has_notices_; }

  /// Lists the subjects whose `is_changed` is set. The consumer clears both.
  std::vector<RadioId>& get_changed() { return changed_; }
  [[nodiscard]] bool has_changes() const { return !changed_.empty(); }
  void mark_changed(RadioId subject);

 private:
  void set_track(RadioId subject, const Track& track);
  /// Sets a track that continues the held one, so that a cleared flag in it is a real change.
  void continue_track(RadioId subject, const Track& track);
  void adopt_flag(RadioId subject);
  void apply_logged_steps(RadioId subject);

  const Context& context_;
  IncidentTimeS round_s_;
  IncidentTimeS backward_step_time_s_ = 0;
  std::vector<Subject> subjects_;
  std::vector<NoticeState> notices_;
  std::vector<RadioId> changed_;
  bool has_notices_ = false;
};

}  // namespace ridgeline::core
