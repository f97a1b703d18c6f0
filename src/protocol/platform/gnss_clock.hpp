#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "protocol/node.hpp"
#include "protocol/platform/schedule.hpp"
#include "protocol/platform/time_reservation.hpp"
#include "protocol/provisioning.hpp"

namespace ridgeline::core {

/// Reports from before `time_s` were timed by a clock that was up to `size_us` ahead.
struct BackwardStep {
  IncidentTimeS time_s = 0;
  std::int64_t size_us = 0;
  friend bool operator==(const BackwardStep&, const BackwardStep&) = default;
};

/// What a clock passes on to later boots.
struct ClockRecord {
  /// See `TimeReservation`.
  IncidentTimeS reached_s = 0;
  IncidentTimeS reserved_s = 0;
  /// The `BackwardStep`, including one that the clock has yet to make.
  IncidentTimeS step_time_s = 0;
  IncidentTimeS step_size_s = 0;
  /// The sum of the backward steps from times that other radios have shared, rounded up.
  IncidentTimeS shared_error_s = 0;
  friend bool operator==(const ClockRecord&, const ClockRecord&) = default;
};

/// Maps the local clock to incident time, with an error bound, and refuses implausible GNSS times.
/// The mapping is *verified* once a frame from another radio has been authenticated under it.
class GnssClock {
 public:
  explicit GnssClock(const Provisioning& provisioning);

  enum class Update : std::uint8_t { refused, accepted, corrected, stepped };
  /// Returns `stepped` for the first time and for a lasting shift that the drift cannot explain,
  /// except `corrected` for a leap-second correction, after which the clock is still verified.
  /// `mesh_error_us` marks a time from a neighbor, whose error may exceed the limit by that much.
  Update update(const GnssSample& sample, std::optional<std::int64_t> mesh_error_us = std::nullopt);
  /// Records an authenticated frame that started `lateness_us` after its nominal time.
  void verify(LocalTimeUs now_us, std::int64_t lateness_us);
  /// Records that `time_us` went into a nonce or a map entry, so that it never recurs.
  void record_use(IncidentTimeUs time_us);
  /// Records a time from storage that an earlier boot has reached.
  void record_stored_time(IncidentTimeS time_s);
  [[nodiscard]] IncidentTimeUs get_stored_time_us() const { return stored_time_us_; }
  /// Call before the first sample.
  void restore_record(const ClockRecord& record);
  /// Records the time at the boot by an earlier boot's clock. Call before the first sample.
  void restore_boot_time(IncidentTimeUs time_us) { earlier_offset_us_ = time_us; }
  /// Extends the reservation of a verified clock, and returns the values to store.
  ClockRecord update_record(LocalTimeUs now_us);
  TimeReservation& get_reservation() { return reservation_; }

  /// True while the receiver persistently states another time than the mapping's.
  [[nodiscard]] bool is_contradicted() const;
  /// These tell if a sample has arrived, a sample has been accepted, and a frame has been
  /// authenticated under the current mapping, after `local_us`.
  [[nodiscard]] bool has_input_since(LocalTimeUs local_us) const {
    return last_input_us_ && *last_input_us_ > local_us;
  }
  [[nodiscard]] bool has_update_since(LocalTimeUs local_us) const {
    return current_ && current_->sampled_us > local_us;
  }
  [[nodiscard]] bool has_frame_since(LocalTimeUs local_us) const {
    return is_verified_ && last_frame_us_ > local_us;
  }
  /// Returns the time by the receiver's samples. Requires `is_contradicted`.
  [[nodiscard]] IncidentTimeUs get_receiver_time_us(LocalTimeUs local_us) const {
    return local_us + candidate_.offset_us;
  }
  /// Records that another radio's frame is authentic under `get_receiver_time_us`.
  void confirm_receiver_time() { is_candidate_confirmed_ = true; }
  /// True while the receiver states a time that the clock will step to, whatever it hears under the
  /// current one. The radio must then neither send nor accept a slotted frame, because each use of
  /// the old time postpones a backward step.
  [[nodiscard]] bool is_abandoned(LocalTimeUs now_us) const;
  /// Returns the time until the receiver's time passes all used times, if it is refused for that.
  [[nodiscard]] IncidentTimeS get_lockout_remaining_s() const { return lockout_remaining_s_; }
  [[nodiscard]] BackwardStep get_backward_step() const { return backward_step_; }
  /// Records another radio's `get_known_error_us`.
  void record_neighbor_error(std::int64_t error_us) {
    neighbor_error_us_ = std::max(neighbor_error_us_, error_us);
  }
  /// Returns the largest known error of a shared time. Radios correct it at different moments, or
  /// while they are off, so any track from storage may have it.
  [[nodiscard]] std::int64_t get_known_error_us() const {
    return std::max(shared_error_us_, neighbor_error_us_);
  }
  [[nodiscard]] TimeSource get_source(LocalTimeUs now_us) const;
  [[nodiscard]] bool has_time() const { return current_.has_value(); }
  [[nodiscard]] bool is_verified() const { return is_verified_ && !may_repeat_time_; }
  /// Like `is_verified`, but also true while `may_repeat_time`.
  [[nodiscard]] bool has_shared_time() const { return is_verified_; }
  /// True if an earlier boot may have used the last sample's time.
  [[nodiscard]] bool may_repeat_time() const { return may_repeat_time_; }
  /// Ends `may_repeat_time` if that is due although no sample has arrived.
  void advance_time(LocalTimeUs now_us);
  /// True if a nonce may consist of `time_us`.
  [[nodiscard]] bool is_usable(IncidentTimeUs time_us) const {
    return is_verified() && reservation_.is_usable(time_us) &&
           time_us >= reservation_.get_first_unused_us(current_->offset_us);
  }
  /// True if the clock has no time, because its receiver persistently states one after the
  /// incident's end. Such a time serves only for the ages of stored tracks.
  [[nodiscard]] bool has_only_late_time() const { return !current_ && late_mapping_; }
  struct AgeReference {
    IncidentTimeUs time_us = 0;
    /// See `get_age_margin_us`.
    std::int64_t margin_us = 0;
    BackwardStep step;
  };
  /// Returns a value if `has_time` or `has_only_late_time`.
  [[nodiscard]] std::optional<AgeReference> find_age_reference(LocalTimeUs local_us) const;
  /// The methods below require `has_time`.
  [[nodiscard]] IncidentTimeUs get_time_us(LocalTimeUs local_us) const {
    return local_us + current_->offset_us;
  }
  [[nodiscard]] std::int64_t get_error_us(LocalTimeUs local_us) const {
    return get_error_us(*current_, local_us);
  }
  /// Returns what an age must include: the error bound and excess jitter.
  [[nodiscard]] std::int64_t get_age_margin_us(LocalTimeUs local_us) const {
    return get_error_us(local_us) + jitter_us_;
  }
  /// Slot time follows received frames during a GNSS outage. It is never used for ages.
  [[nodiscard]] IncidentTimeUs get_slot_time_us(LocalTimeUs local_us) const {
    return get_time_us(local_us) + slot_correction_us_;
  }
  [[nodiscard]] LocalTimeUs get_local_time_us(IncidentTimeUs slot_time_us) const {
    return slot_time_us - slot_correction_us_ - current_->offset_us;
  }
  [[nodiscard]] bool has_recent_frame(LocalTimeUs now_us) const;

 private:
  struct Mapping {
    std::int64_t offset_us = 0;
    LocalTimeUs sampled_us = 0;
    /// See `update`.
    std::int32_t mesh_error_us = 0;
    bool is_from_mesh = false;
  };

  [[nodiscard]] std::int64_t get_error_us(const Mapping& mapping, LocalTimeUs local_us) const;
  [[nodiscard]] bool is_consistent(const Mapping& mapping, const Mapping& sample) const;
  /// Returns by how much the offsets differ more than the provisioned limits allow.
  [[nodiscard]] std::int64_t get_excess_us(const Mapping& mapping, const Mapping& sample) const;
  [[nodiscard]] bool is_leap_correction(const Mapping& sample) const;
  /// Updates `lockout_remaining_s_`, and returns true if a new mapping may start at `sample`.
  bool check_step_time(const Mapping& sample);
  bool accept_shift(const Mapping& sample);
  void record_candidate(const Mapping& sample);
  void record_late_sample(const Mapping& sample);
  /// Returns the `BackwardStep` that results if the clock steps to `sample`.
  [[nodiscard]] BackwardStep find_step(const Mapping& sample) const;
  /// Returns by how much `sample` lies before the last verified mapping, or 0.
  [[nodiscard]] std::int64_t get_backward_shift_us(const Mapping& sample) const;
  /// Returns by how much a clock that no frame has verified in this boot was ahead of `sample`.
  [[nodiscard]] std::int64_t get_unverified_shift_us(const Mapping& sample) const;
  /// True if, by `sample`, this boot began before a stored time. One of the two is then wrong.
  [[nodiscard]] bool contradicts_storage(const Mapping& sample) const;

  std::int64_t incident_start_unix_s_;
  IncidentTimeS incident_duration_s_;
  std::int64_t time_error_us_;
  double drift_;
  std::optional<Mapping> current_;
  std::optional<Mapping> last_verified_;
  Mapping candidate_;
  int candidate_count_ = 0;
  bool is_candidate_confirmed_ = false;
  /// The last sample after the incident's end, the start of the consistent samples before it, and
  /// the last one of a sufficient series.
  Mapping late_candidate_;
  LocalTimeUs late_candidate_start_us_ = 0;
  std::optional<Mapping> late_mapping_;
  /// A new mapping must start at or after this time.
  IncidentTimeUs earliest_step_us_ = 0;
  IncidentTimeUs stored_time_us_ = 0;
  TimeReservation reservation_;
  bool may_repeat_time_ = false;
  IncidentTimeS lockout_remaining_s_ = 0;
  /// The steps up to `current_`, and those up to `last_verified_`.
  BackwardStep backward_step_;
  BackwardStep verified_backward_step_;
  std::int64_t shared_error_us_ = 0;
  std::int64_t neighbor_error_us_ = 0;
  /// The largest offset that the clock has had. It counts until the clock is first verified.
  std::int64_t max_unverified_offset_us_ = 0;
  /// See `restore_boot_time`.
  std::int64_t earlier_offset_us_ = 0;
  /// A decaying maximum of `get_excess_us` over the accepted samples.
  std::int64_t jitter_us_ = 0;
  std::optional<LocalTimeUs> last_input_us_;
  bool is_verified_ = false;
  LocalTimeUs last_frame_us_ = 0;
  /// A decaying maximum of the time between authentic frames.
  std::int64_t frame_gap_us_ = 0;
  std::int64_t slot_correction_us_ = 0;
};

}  // namespace ridgeline::core
