#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "protocol/tracking/context.hpp"
#include "protocol/wire/message.hpp"

namespace ridgeline::core {

/// Bit `k < log_depth` selects entry `k` of a `StepLog`; `anchor_bit` selects the track.
using ItemMask = std::uint8_t;
inline constexpr ItemMask step_bits = (1U << static_cast<unsigned>(log_depth)) - 1;
inline constexpr ItemMask anchor_bit = 0x80;

/// Why an item waits to be sent, in order of priority.
enum class Queue : std::uint8_t {
  /// It has yet to go toward the root.
  gather,
  /// It has yet to go to the team's children and listeners.
  spread,
  /// Another relay lacks it.
  repair,
  /// A listener missed the frame that carried it.
  repeat,
  /// A neighbor asked for it at low power, and gets it in a contention slot.
  near_reply,
  /// The same at full power.
  far_reply
};

using StepLog = std::array<Step, log_depth>;

/// Everything that a radio holds about one subject's reports.
struct Subject {
  [[nodiscard]] ItemMask& get_queued(Queue queue) {
    return queued[static_cast<std::size_t>(queue)];
  }
  [[nodiscard]] ItemMask get_queued(Queue queue) const {
    return queued[static_cast<std::size_t>(queue)];
  }
  void queue_news(ItemMask items) {
    get_queued(Queue::gather) |= items;
    get_queued(Queue::spread) |= items;
  }
  void dequeue(Queue queue, ItemMask items) { get_queued(queue) &= static_cast<ItemMask>(~items); }
  /// Increments `absence_count`, which saturates.
  void count_absence() {
    constexpr int max_absence_count = 101;
    absence_count = static_cast<std::uint8_t>(std::min(absence_count + 1, max_absence_count));
  }
  /// True if a logged step cannot be applied, because its base is missing.
  [[nodiscard]] bool has_gap() const { return log_time_s > track.confirmed_time_s; }

  Track track;
  /// Entry `k` of its `StepLog` is the step `k` rounds before `log_time_s`, if bit `k` of `logged`
  /// is set.
  IncidentTimeS log_time_s = no_time;
  ItemMask logged = 0;
  /// Steps that this relay forwarded after their own cycle.
  ItemMask late = 0;
  std::array<ItemMask, 6> queued{};
  /// A relay has said that it lacks the subject's newest report, so asking for it is useless.
  bool is_lacked_by_relay : 1 = false;
  bool is_changed : 1 = false;
  /// The newest report came in a reply.
  bool is_pulled : 1 = false;
  /// False from a new report until a relay's frame has carried it, or has shown that it lacks it.
  bool is_relayed = false;
  /// The number of consecutive reports that this radio has heard and a relay has lacked.
  std::uint8_t absence_count = 0;
};

inline constexpr std::uint8_t max_handover_count = 3;
/// Among more notices, table frames repair versions slowly.
inline constexpr int max_small_notice_count = 6;

struct NoticeState {
  Notice notice;
  /// The number of frames that are to carry it, because it is new here or to a neighbor.
  std::uint8_t queued_count = 0;
  /// Not 0 if it came in a flag frame, and the relays may lack it: the number of slotted frames in
  /// which a listener is still to offer it to them.
  std::uint8_t handover_count = 0;
  /// See `StoredRecord::is_provisional`.
  bool is_provisional = false;
  /// The last cycle in which a sent or received frame carried it.
  Cycle frame_cycle = never;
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
    __builtin_prefetch(logs_.data() + (logs_.empty() ? 0 : subject));
  }
  /// Coded gossip has no logs, because its window holds the steps.
  [[nodiscard]] const StepLog& get_log(RadioId subject) const { return logs_[subject]; }
  [[nodiscard]] RadioId get_size() const { return static_cast<RadioId>(subjects_.size()); }

  /// Logs the step and applies it if its base is held. Returns true if the step is new.
  bool merge_step(RadioId subject, IncidentTimeS time_s, const Step& step);
  /// Advances the subject's track by one round. Requires `has_base`.
  void apply_step(RadioId subject, const Step& step);
  /// Returns true if `track` is newer than the held one.
  bool merge_anchor(RadioId subject, const Track& track);
  /// Returns true if `renewal` has advanced the held track.
  bool merge_renewal(RadioId subject, const Renewal& renewal);
  /// The only way to change a notice; see `merge_notices`. Returns true if it has changed.
  bool merge_notice(RadioId subject, const Notice& notice);
  /// Sets each missing `Notice::latest_time_s` to `now_s`, which must be verified.
  void bound_provisional_raises(IncidentTimeS now_s);

  /// The clock has stepped, so no held track is a base, and no logged step may be sent. Tracks from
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
    return has_track_until(subject, time_s) &&
           (subject.track.attributes.time_error_level <= unchecked_time_level ||
            time_s - get_earliest_time_s(subject.track) >= log_depth * round_s_);
  }

  /// True if steps apply to the subject's track. They name their base only by time, and under
  /// another clock a subject that has lost its storage may have reported that time again.
  [[nodiscard]] bool has_base(RadioId subject) const {
    return has_current_time(subject) ||
           (is_corrected_base_[subject] && subjects_[subject].track.confirmed_time_s != no_time);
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
  /// The only way to add items to `Queue::near_reply` or `Queue::far_reply`.
  void queue_reply(RadioId subject, Queue queue, ItemMask items);
  /// Returns the subjects that have items in either of those queues, in any order.
  std::span<const RadioId> list_reply_subjects();
  /// Empties the queues that only a team member uses.
  void clear_team_queues();

  NoticeState& get_notice(RadioId subject) { return notices_[subject]; }
  [[nodiscard]] const NoticeState& get_notice(RadioId subject) const { return notices_[subject]; }
  /// True if relays leave the notice to table frames: a raise that the subject's track states, and
  /// whose lineage makes it too long to flood as well.
  [[nodiscard]] bool is_notice_deferrable(RadioId subject) const {
    const Notice& notice = notices_[subject].notice;
    return notice.is_first_raise && notice.lineage != 0 &&
           subjects_[subject].track.attributes.has_emergency;
  }
  [[nodiscard]] bool has_many_notices() const { return notice_count_ > max_small_notice_count; }
  [[nodiscard]] bool has_notices() const { return notice_count_ > 0; }
  [[nodiscard]] int get_notice_count() const { return notice_count_; }
  /// Returns 0 if the subject has no notice.
  [[nodiscard]] std::uint64_t hash_notice(RadioId subject) const;
  /// Returns 0 unless the subject's flag is raised.
  [[nodiscard]] std::uint64_t hash_flag(RadioId subject) const;
  /// These return the XOR of the hashes of all subjects.
  [[nodiscard]] std::uint64_t get_flags_hash() const { return flags_hash_; }
  [[nodiscard]] std::uint64_t get_notices_hash() const { return notices_hash_; }

  /// Lists the subjects whose `is_changed` is set. The consumer clears both.
  std::vector<RadioId>& get_changed() { return changed_; }
  [[nodiscard]] bool has_changes() const { return !changed_.empty(); }
  void mark_changed(RadioId subject);

 private:
  /// True if the subject has a track that only the current clock has timed.
  [[nodiscard]] bool has_current_time(RadioId subject) const {
    const Track& track = subjects_[subject].track;
    return track.confirmed_time_s != no_time && track.attributes.time_error_level == 0;
  }
  void set_track(RadioId subject, const Track& track, ReportEvent event);
  void apply_logged_steps(RadioId subject);

  const Context& context_;
  IncidentTimeS round_s_;
  std::uint8_t known_error_level_ = 0;
  std::vector<Subject> subjects_;
  std::vector<StepLog> logs_;
  std::vector<NoticeState> notices_;
  std::vector<RadioId> changed_;
  /// A superset of `list_reply_subjects`, and its membership by subject.
  std::vector<RadioId> reply_subjects_;
  std::vector<bool> is_reply_subject_;
  /// Indexed by subject: its track had the current time until a leap-second correction.
  std::vector<bool> is_corrected_base_;
  int notice_count_ = 0;
  bool has_unbounded_raise_ = false;
  std::uint64_t notices_hash_ = 0;
  std::uint64_t flags_hash_ = 0;
};

}  // namespace ridgeline::core
