#pragma once

#include <cstdint>
#include <optional>

#include "protocol/platform/divisor.hpp"
#include "protocol/platform/schedule.hpp"
#include "protocol/wire/codeword.hpp"

namespace ridgeline::core {

/// Counts the periods since the start of the incident.
using Period = std::int64_t;

/// A round has equal *periods*, one per *group* of consecutive radios.
/// A period has short slots for all but one radio of the group, and then a long slot, whose owner
/// rotates. Up to about 500 radios, a group is one radio. In a small roster, most periods have no
/// owner. In a large one, several *lanes* share the short slots: a receiver captures the nearest
/// sender, and parity repairs a collision like any other loss.
class SlotLayout {
 public:
  SlotLayout(const Provisioning& provisioning, const Schedule& schedule);

  /// False if a long slot is too short for an extra frame.
  [[nodiscard]] bool is_feasible() const;
  [[nodiscard]] int get_group_size() const { return group_size_; }
  [[nodiscard]] int get_lane_count() const { return lane_count_; }
  [[nodiscard]] std::int64_t get_period_us() const { return round_us_ / period_count_; }
  [[nodiscard]] std::int64_t get_long_slot_us() const {
    return get_period_us() - get_short_slot_count() * short_slot_us_;
  }
  /// False if two clocks can differ by more than `find_slot` tolerates.
  [[nodiscard]] bool is_slot_unambiguous() const { return 4 * guard_us_ < short_slot_us_; }

  /// Returns the period in progress at `time_us`, or 0 before the first.
  [[nodiscard]] Period find_period(IncidentTimeUs time_us) const;
  [[nodiscard]] Period get_period(const Slot& slot) const {
    return Period{slot.round} * period_count_ + slot.index;
  }
  /// Returns the index after the last report whose slot is in `period` or earlier.
  [[nodiscard]] ReportIndex get_end_index(Period period) const;

  /// Returns the time of the GNSS sample that the report states.
  [[nodiscard]] IncidentTimeS get_report_time_s(ReportIndex index) const;
  /// Returns the index of the subject's report at `time_s`, if it reports then.
  [[nodiscard]] std::optional<ReportIndex> find_report(RadioId subject, IncidentTimeS time_s) const;
  [[nodiscard]] Slot get_report_slot(ReportIndex index) const;
  [[nodiscard]] bool has_long_slot(ReportIndex index) const {
    return get_rank(index) == group_size_ - 1;
  }
  /// Returns the long slot of `period` for an *extra frame*, with the least `delay_us`: any radio
  /// may send there under carrier sense, after an owner's frame without a digest.
  [[nodiscard]] Slot get_extra_slot(Period period) const;

  /// Returns the slot of a frame that starts at `time_us`, if the first round has begun.
  [[nodiscard]] std::optional<Slot> find_slot(IncidentTimeUs time_us) const;
  /// Returns the radio that owns `slot` in `lane`, if there is one.
  [[nodiscard]] std::optional<RadioId> find_owner(const Slot& slot, int lane) const;
  [[nodiscard]] std::optional<RadioId> find_long_slot_owner(Period period) const {
    return find_owner(get_owned_slot(period, get_short_slot_count()), 0);
  }

 private:
  /// Sets the group size and the period count for `lane_count_`.
  void select_group_size(const RadioParameters& radio);
  [[nodiscard]] int get_short_slot_count() const {
    return (group_size_ - 1 + lane_count_ - 1) / lane_count_;
  }
  [[nodiscard]] int get_rank(ReportIndex index) const {
    return static_cast<int>((index % radio_count_ + index / radio_count_) % group_size_);
  }
  [[nodiscard]] IncidentTimeS get_report_time_s(std::int64_t round, std::int64_t subject) const;
  [[nodiscard]] Period get_report_period(ReportIndex index) const;
  [[nodiscard]] IncidentTimeUs get_period_start_us(Period period) const;
  /// `position` counts the slots of the period.
  [[nodiscard]] Slot get_owned_slot(Period period, int position) const;

  int radio_count_;
  int round_s_;
  std::int64_t round_us_;
  /// The time from a GNSS second to the first slot that may state its sample.
  std::int64_t offset_us_;
  std::int64_t guard_us_;
  std::int64_t short_slot_us_;
  std::int64_t min_extra_delay_us_;
  std::int64_t min_extra_frame_us_;
  int lane_count_ = 1;
  int group_size_ = 1;
  /// Every `period_stride_`-th period has a group.
  int period_stride_ = 1;
  int period_count_ = 1;
  /// `radio_count_`, `round_s_`, `group_size_` and `period_count_`.
  Divisor radio_divisor_{radio_count_};
  Divisor round_divisor_{round_s_};
  Divisor group_divisor_;
  Divisor period_divisor_;
};

}  // namespace ridgeline::core
