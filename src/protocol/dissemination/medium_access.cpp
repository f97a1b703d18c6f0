#include "protocol/dissemination/medium_access.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/wire/frame_link.hpp"

namespace ridgeline::core::gossip {
namespace {

constexpr float mean_period_count = 5;
/// Among many contenders, all together attempt a slot this often per sense time of its backoff
/// range.
constexpr float attempts_per_sense_time = 0.67;
constexpr float min_attempt_count = 6;
constexpr std::int64_t min_sense_us = 1400;
/// With grouped slots, most owners fill their long slot with a digest. Hidden senders then limit
/// the attempts, and a radio prefers a slot whose owner is this many reaches away.
constexpr float grouped_attempt_count = 2;
/// A long fire is narrow, and has fewer hidden senders, so the attempts grow with the path.
constexpr float max_path_attempt_factor = 3;
constexpr float reuse_factor = 2.1;
constexpr int max_draw_count = 12;
/// With access by utility, a weight of 1 waits for this many periods per neighbor, so that frames
/// of little use stay rare on an idle channel too. A utility lasts only until the next frame, so
/// the slot follows its draw sooner by the next share.
constexpr float wait_count_per_neighbor = 4;
constexpr float utility_wait_reduction = 0.9;
/// With equal slots, the attempts go to the radios that have recently sent. Many holders would each
/// repeat the oldest part of one backlog, while a few advance through it.
constexpr float base_attempt_count = 1.1;
constexpr float gain_exponent = 1.3;
/// Among more, owners fill equal slots with digests too; see `reuse_factor`.
constexpr float max_idle_contender_count = 100;
constexpr int min_choice_period_count = 8;
constexpr float max_extension_count = 2;
/// Among more, extended frames would destroy most of the owners' frames.
constexpr float max_extension_contender_count = 400;
/// Owners beyond the range of this radio can still jam its receiver, and then every extended frame
/// is lost.
constexpr float unextended_share = 0.4;
constexpr float activity_decay_s = 6;
/// Grouped slots are longer, so a radio wins fewer.
constexpr float grouped_activity_decay_s = 15;
/// The backoff range is this share of the long slot, or more if carrier sense is slow.
constexpr float backoff_share = 0.15;
constexpr float max_backoff_share = 0.33;
constexpr float backoff_sense_count = 4;

}  // namespace

void MediumAccess::decay_activity() {
  activity_ -= activity_ /
               (context_.layout.get_group_size() > 1 ? grouped_activity_decay_s : activity_decay_s);
}

float MediumAccess::get_min_wait_count() const {
  return mean_period_count * std::sqrt(std::max(1.0F, context_.roster_scale)) / get_access_gain();
}

float MediumAccess::get_slot_wait_count() const {
  return get_min_wait_count() * (1 - utility_wait_reduction * context_.get_utility_share());
}

std::int64_t MediumAccess::get_sense_us() const {
  const RadioParameters& radio = context_.node.provisioning.radio;
  return std::llround(1000 * radio.turnaround_ms + radio.carrier_sense_us);
}

float MediumAccess::get_max_attempt_count() const {
  return std::max(min_attempt_count,
                  attempts_per_sense_time * static_cast<float>(get_max_backoff_us()) /
                      static_cast<float>(std::max<std::int64_t>(min_sense_us, get_sense_us())));
}

bool MediumAccess::draw_attempt(float weight, std::int64_t interval_us) {
  drawn_weight_ = weight;
  const float attempt_count =
      context_.layout.get_group_size() > 1
          ? grouped_attempt_count *
                std::lerp(1.0F, std::min(load_.get_path_factor(), max_path_attempt_factor),
                          context_.get_utility_share())
          : base_attempt_count * std::pow(get_access_gain(), gain_exponent);
  const float min_wait_count = context_.get_utility_share() * wait_count_per_neighbor *
                               static_cast<float>(sites_.get_neighbor_count()) / weight;
  const float extra_wait_count =
      std::max(contention_.get_contender_count() / weight / attempt_count, min_wait_count) -
      get_slot_wait_count();
  const float interval_count =
      static_cast<float>(interval_us) / static_cast<float>(context_.layout.get_period_us());
  return extra_wait_count <= 0 ||
         context_.node.draw_share() * (extra_wait_count + interval_count) < interval_count;
}

bool MediumAccess::confirm_attempt(float weight) const {
  return context_.get_utility_share() == 0 || context_.node.draw_share() * drawn_weight_ < weight;
}

bool MediumAccess::may_jam_owner(Period period) const {
  const std::optional<RadioId> owner = context_.layout.find_long_slot_owner(period);
  const std::optional<float> distance_m = owner ? sites_.find_distance_m(*owner) : std::nullopt;
  return distance_m && *distance_m <= reuse_factor * sites_.get_reach_m();
}

Slot MediumAccess::draw_slot(IncidentTimeUs time_us) const {
  const SlotLayout& layout = context_.layout;
  const bool is_grouped = layout.get_group_size() > 1;
  const bool is_saturated =
      !is_grouped && contention_.get_contender_count() > max_idle_contender_count;
  const int period_count = std::max(is_saturated ? min_choice_period_count : 2,
                                    static_cast<int>(2 * get_slot_wait_count()));
  for (int draw_count = 1;; ++draw_count) {
    const Period period = layout.find_period(time_us) + 1 + context_.node.draw_index(period_count);
    if (!(is_grouped || is_saturated) || draw_count == max_draw_count || !may_jam_owner(period)) {
      return layout.get_extra_slot(period);
    }
  }
}

std::int64_t MediumAccess::get_max_backoff_us() const {
  const auto length_us = static_cast<double>(context_.layout.get_long_slot_us());
  return static_cast<std::int64_t>(
      std::min(std::max(backoff_sense_count * static_cast<double>(get_sense_us()),
                        backoff_share * length_us),
               max_backoff_share * length_us));
}

Slot MediumAccess::draw_backoff(Slot slot) const {
  // The density grows exponentially by the number of attempts, so that the first has a lead.
  const float attempt_count = std::clamp(contention_.get_contender_count() / get_min_wait_count(),
                                         1.1F, get_max_attempt_count());
  const float share =
      std::log1p(context_.node.draw_share() * (attempt_count - 1)) / std::log(attempt_count);
  slot.delay_us += std::llround(share * static_cast<float>(get_max_backoff_us()));
  return slot;
}

Slot MediumAccess::extend_slot(Slot slot) const {
  const SlotLayout& layout = context_.layout;
  if (layout.get_group_size() > 1 ||
      contention_.get_contender_count() > max_extension_contender_count ||
      context_.node.draw_share() < unextended_share) {
    return slot;
  }
  const Period period = layout.get_period(slot);
  for (int count = 1; count <= max_extension_count; ++count) {
    const ReportIndex index = layout.get_end_index(period + count - 1);
    const auto owner = static_cast<RadioId>(index % context_.radio_count);
    const bool is_owned = layout.get_end_index(period + count) > index;
    if (is_owned &&
        (owner == context_.own_id || sites_.is_neighbor(owner) || sites_.has_hub_neighbor())) {
      break;
    }
    slot.length_us += layout.get_period_us();
  }
  return slot;
}

Slot MediumAccess::align_frame(Slot slot, std::size_t body_bytes) const {
  const Schedule& schedule = context_.node.schedule;
  const std::int64_t backoff_us =
      slot.delay_us - context_.layout.get_extra_slot(context_.layout.get_period(slot)).delay_us;
  const std::int64_t latest_delay_us =
      context_.layout.get_long_slot_us() - schedule.get_turnaround_us() -
      2 * schedule.get_guard_us() -
      get_airtime_us(context_.node.provisioning.radio, sender_bytes + body_bytes + tag_bytes);
  slot.delay_us = std::max(slot.delay_us, latest_delay_us - get_max_backoff_us() + backoff_us);
  return slot;
}

}  // namespace ridgeline::core::gossip
