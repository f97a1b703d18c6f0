#include "protocol/platform/slot_layout.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/wire/frame_cipher.hpp"

namespace ridgeline::core {
namespace {

/// Equal slots give the most opportunities to send, so they are kept while they hold this body.
constexpr std::size_t min_equal_body_bytes = 72;
/// Otherwise a group grows until its long slot holds this body. More and shorter long slots suit
/// hidden senders over ridges. With shared short slots, capacity matters more.
constexpr std::size_t owned_long_body_bytes = 140;
constexpr std::size_t shared_long_body_bytes = 245;
/// On a slow channel, the wait for a slot matters more, so the body is limited to this airtime.
constexpr double max_long_body_s = 0.1;
constexpr std::size_t min_long_body_bytes = 110;
/// Lanes keep the short slots within about this share of the round.
constexpr double max_short_slot_share = 0.25;
/// A larger roster needs more long slots to drain its cold start, so the share falls to this one.
constexpr double max_full_share_radio_count = 2000;
constexpr double min_short_slot_share = 0.19;
/// An extra frame waits for an owner's frame with a body of this size.
constexpr std::size_t usual_report_bytes = 2;
/// Holds the sender, the tag and a digest with the largest anchor.
constexpr std::size_t min_extra_payload_bytes = 24;

}  // namespace

SlotLayout::SlotLayout(const Provisioning& provisioning, const Schedule& schedule)
    : radio_count_(schedule.get_radio_count()),
      round_s_(schedule.get_round_s()),
      round_us_(round_s_ * microseconds_per_second),
      offset_us_(schedule.get_cycle_offset_us()),
      guard_us_(schedule.get_guard_us()),
      short_slot_us_(get_airtime_us(provisioning.radio, short_payload_bytes) + 2 * guard_us_),
      min_extra_delay_us_(get_airtime_us(provisioning.radio, tag_bytes + usual_report_bytes) +
                          schedule.get_turnaround_us() + 4 * guard_us_),
      min_extra_frame_us_(get_airtime_us(provisioning.radio, min_extra_payload_bytes) +
                          schedule.get_turnaround_us() + 2 * guard_us_) {
  select_group_size(provisioning.radio);
  if (group_size_ > 1) {
    const double share =
        std::clamp(max_short_slot_share * max_full_share_radio_count / radio_count_,
                   min_short_slot_share, max_short_slot_share);
    lane_count_ = static_cast<int>(
        std::ceil(static_cast<double>(short_slot_us_ * radio_count_) / (share * round_us_)));
    select_group_size(provisioning.radio);
  }
  group_divisor_ = Divisor(group_size_);
  period_divisor_ = Divisor(period_count_);
}

void SlotLayout::select_group_size(const RadioParameters& radio) {
  const std::int64_t full_slot_us =
      get_airtime_us(radio, radio.max_payload_bytes) + 3 * min_extra_delay_us_;
  const auto get_min_slot_us = [&](std::size_t body_bytes) {
    const std::int64_t frame_us = get_airtime_us(radio, tag_bytes + body_bytes) + 2 * guard_us_;
    return std::max(std::min(frame_us, full_slot_us),
                    2 * min_extra_delay_us_ + min_extra_frame_us_);
  };
  // A slot carries one extra frame per neighborhood, so a longer one would only add collisions.
  const std::int64_t stride = round_us_ / (radio_count_ * get_min_slot_us(min_equal_body_bytes));
  group_size_ = 1;
  period_stride_ = static_cast<int>(std::max<std::int64_t>(1, stride));
  period_count_ = radio_count_ * period_stride_;
  if (stride > 0) {
    return;
  }
  const std::size_t body_bytes = std::clamp(
      static_cast<std::size_t>(max_long_body_s * radio.bitrate_bps / 8), min_long_body_bytes,
      lane_count_ > 1 ? shared_long_body_bytes : owned_long_body_bytes);
  while (get_long_slot_us() < get_min_slot_us(body_bytes) && period_count_ > round_s_) {
    ++group_size_;
    period_count_ = (radio_count_ + group_size_ - 1) / group_size_;
  }
}

bool SlotLayout::is_feasible() const {
  return get_long_slot_us() >= min_extra_delay_us_ + min_extra_frame_us_;
}

IncidentTimeUs SlotLayout::get_period_start_us(Period period) const {
  return offset_us_ + period / period_count_ * round_us_ +
         period % period_count_ * round_us_ / period_count_;
}

Period SlotLayout::find_period(IncidentTimeUs time_us) const {
  const std::int64_t elapsed_us = std::max<std::int64_t>(0, time_us - offset_us_);
  // The exact inverse of `get_period_start_us`, which rounds down.
  return elapsed_us / round_us_ * period_count_ +
         ((elapsed_us % round_us_ + 1) * period_count_ - 1) / round_us_;
}

ReportIndex SlotLayout::get_end_index(Period period) const {
  const int group = static_cast<int>(period % period_count_) / period_stride_;
  return period / period_count_ * radio_count_ + std::min(radio_count_, (group + 1) * group_size_);
}

Period SlotLayout::get_report_period(ReportIndex index) const {
  return index / radio_count_ * period_count_ +
         static_cast<int>(index % radio_count_) / group_size_ * period_stride_;
}

inline IncidentTimeS SlotLayout::get_report_time_s(std::int64_t round, std::int64_t subject) const {
  const std::int64_t period = subject / group_divisor_ * period_stride_;
  return static_cast<IncidentTimeS>(round * round_s_ + period * round_s_ / period_divisor_);
}

IncidentTimeS SlotLayout::get_report_time_s(ReportIndex index) const {
  const std::int64_t round = index / radio_divisor_;
  return get_report_time_s(round, index - round * radio_count_);
}

std::optional<ReportIndex> SlotLayout::find_report(RadioId subject, IncidentTimeS time_s) const {
  const std::int64_t round = time_s / round_divisor_;
  return time_s >= 0 && get_report_time_s(round, subject) == time_s
             ? std::optional(round * radio_count_ + subject)
             : std::nullopt;
}

Slot SlotLayout::get_owned_slot(Period period, int position) const {
  return {.round = static_cast<std::int32_t>(period / period_count_),
          .index = static_cast<int>(period % period_count_),
          .start_us = get_period_start_us(period) + position * short_slot_us_,
          .length_us = position < get_short_slot_count() ? short_slot_us_ : get_long_slot_us()};
}

Slot SlotLayout::get_report_slot(ReportIndex index) const {
  const int short_count = get_short_slot_count();
  if (has_long_slot(index)) {
    return get_owned_slot(get_report_period(index), short_count);
  }
  // Lanes rotate at different rates, so that a radio's partners change with the round.
  const int rank = get_rank(index);
  const std::int64_t shift = rank / short_count * (index / radio_count_);
  return get_owned_slot(get_report_period(index), static_cast<int>((rank + shift) % short_count));
}

Slot SlotLayout::get_extra_slot(Period period) const {
  Slot slot = get_owned_slot(period, get_short_slot_count());
  slot.kind = SlotKind::extra;
  slot.delay_us = min_extra_delay_us_;
  return slot;
}

std::optional<Slot> SlotLayout::find_slot(IncidentTimeUs time_us) const {
  const IncidentTimeUs shifted_us = time_us + short_slot_us_ / 2;
  if (shifted_us < offset_us_) {
    return std::nullopt;
  }
  const Period period = find_period(shifted_us);
  const std::int64_t position = (shifted_us - get_period_start_us(period)) / short_slot_us_;
  return position <= get_short_slot_count() ? get_owned_slot(period, static_cast<int>(position))
                                            : get_extra_slot(period);
}

std::optional<RadioId> SlotLayout::find_owner(const Slot& slot, int lane) const {
  const int short_count = get_short_slot_count();
  const auto position =
      static_cast<int>((slot.start_us - get_period_start_us(get_period(slot))) / short_slot_us_);
  int rank = group_size_ - 1;
  if (position < short_count) {
    const int shift = lane * (slot.round % short_count) % short_count;
    rank = lane * short_count + (position + short_count - shift) % short_count;
  }
  const bool has_rank = position < short_count ? rank < group_size_ - 1 : lane == 0;
  const int owner = slot.index / period_stride_ * group_size_ +
                    (rank + group_size_ - slot.round % group_size_) % group_size_;
  return has_rank && slot.index % period_stride_ == 0 && owner < radio_count_
             ? std::optional(static_cast<RadioId>(owner))
             : std::nullopt;
}

}  // namespace ridgeline::core
