#include "protocol/vacant_slot_sender.hpp"

#include <algorithm>

#include "protocol/contention_turn.hpp"
#include "protocol/platform/hash.hpp"
#include "protocol/wire/digest_codec.hpp"

namespace ridgeline::core {
namespace {

/// A radio is silent if none of its reports of this many rounds has arrived.
constexpr int silence_rounds = 3;
/// While a larger share of the roster has just stopped being silent, as after a mass restart or a
/// partition, the other owners are probably sending too.
constexpr float max_revived_share = 0.06F;
/// A radio with more neighbors queries at the least power for its best one.
constexpr int max_full_power_neighbor_count = 14;
/// The probabilities per vacant slot. They spread the frames over the cycle, because interference
/// reaches farther than carrier sense.
constexpr float query_probability = 0.12F;
constexpr float reply_probability = 0.4F;
/// If more neighbors are catching up, they share the query probability of this many.
constexpr int max_querier_count = 4;
/// A radio replies in vacant slots for this many cycles after a query in one.
constexpr Cycle reply_cycles = 2;

}  // namespace

bool VacantSlotSender::is_silent(RadioId radio, Cycle cycle) const {
  const Schedule& schedule = state_.context.schedule;
  const Subject& subject = state_.table[radio];
  return std::max(subject.track.confirmed_time_s, subject.log_time_s) <
             schedule.get_report_time_s(cycle) - silence_rounds * schedule.get_round_s() &&
         radio != state_.context.get_own_id() && !state_.neighborhood.is_neighbor(radio);
}

void VacantSlotSender::update_silent_count(Cycle cycle) {
  int count = 0;
  for (RadioId radio = 0; radio < state_.table.get_size(); ++radio) {
    count += is_silent(radio, cycle) ? 1 : 0;
  }
  revived_count_ = revived_count_ / 2 + static_cast<float>(std::max(0, silent_count_ - count));
  silent_count_ = count;
}

void VacantSlotSender::start_cycle(Cycle cycle) {
  if (!state_.is_gossiping()) {
    silent_count_ = 0;
    revived_count_ = 0;
    return;
  }
  update_silent_count(cycle);
  if ((catch_up_.is_querying_lost_positions() || cycle - heard_query_cycle_ <= reply_cycles) &&
      revived_count_ <= max_revived_share * static_cast<float>(state_.table.get_size())) {
    active_cycle_ = cycle;
    turn_seed_ = state_.context.platform.get_random();
    neighbor_counts_ = state_.neighborhood.count_neighbors();
  }
}

std::optional<Slot> VacantSlotSender::find_next_slot(Cycle cycle, IncidentTimeUs after_us) const {
  constexpr std::uint32_t resolution = 1U << 20U;
  const GossipAccess& access = state_.gossip_access;
  for (int index = 0; cycle == active_cycle_ && index < access.get_slot_count(); ++index) {
    if (access.get_slot(cycle, index + 1, 0).start_us <= after_us ||
        !is_silent(access.find_owner(cycle, index), cycle)) {
      continue;
    }
    const float quantile =
        (static_cast<float>(mix_bits(turn_seed_ + index) % resolution) + 0.5F) / resolution;
    const int turn = select_contention_turn(quantile, neighbor_counts_.total,
                                            state_.context.schedule.get_last_contention_turn());
    if (const Slot slot = access.get_slot(cycle, index, turn); slot.start_us > after_us) {
      return slot;
    }
  }
  return std::nullopt;
}

void VacantSlotSender::record_query(Cycle cycle, std::uint8_t power_index) {
  heard_query_cycle_ = cycle;
  full_power_query_cycle_ = power_index == 0 ? cycle : full_power_query_cycle_;
}

bool VacantSlotSender::has_reply(Cycle cycle) {
  // A radio that is catching up may not have heard of a running owner yet.
  const bool may_use_full_power =
      neighbor_counts_.total <= max_full_power_neighbor_count ||
      (cycle - full_power_query_cycle_ <= reply_cycles && !state_.is_catching_up);
  return cycle - heard_query_cycle_ <= reply_cycles && responder_.measure_priority(cycle) > 0 &&
         (may_use_full_power || responder_.get_power_index() > 0);
}

bool VacantSlotSender::build_query(Cycle cycle, std::size_t capacity, Body& body) {
  const RadioId radio_count = state_.table.get_size();
  const std::uint8_t power_index =
      neighbor_counts_.total > max_full_power_neighbor_count ? requester_.find_power_index(0) : 0;
  Digest& digest = state_.digest;
  for (std::size_t max_need_count = radio_count; max_need_count > 0;
       max_need_count = digest.needs.size() * capacity / body.size) {
    state_.start_digest(cycle);
    digest.header.power_index = power_index;
    int offset = 0;
    for (; offset < radio_count && digest.needs.size() < max_need_count; ++offset) {
      const auto subject = static_cast<RadioId>((next_subject_ + offset) % radio_count);
      const std::optional<NeedEntry> need = requester_.find_overdue_need(subject, cycle);
      if (need && need->kind == NeedKind::last_known) {
        digest.needs.append(*need);
      }
    }
    if (digest.needs.empty()) {
      return false;
    }
    body.size =
        encode_digest(state_.context.schedule, cycle, digest, body.buffer, body.purpose_bytes);
    if (body.size <= capacity) {
      next_subject_ = static_cast<RadioId>((next_subject_ + offset) % radio_count);
      return true;
    }
  }
  return false;
}

void VacantSlotSender::send(LocalTimeUs now_us, const Slot& slot) {
  const Context& context = state_.context;
  const bool should_query =
      catch_up_.is_querying_lost_positions() && context.draw_event(query_probability) &&
      context.draw_index(std::max(1, neighbor_counts_.catching_up)) < max_querier_count;
  const bool should_reply = context.draw_event(reply_probability) && has_reply(slot.cycle);
  if ((!should_query && !should_reply) || state_.link.is_awaiting_result(now_us) ||
      state_.link.is_channel_busy()) {
    return;
  }
  // Short frames would spend an exhausted airtime budget on frame overhead.
  const std::size_t capacity = state_.link.get_capacity(now_us, slot, false).value_or(0);
  if (2 * capacity <= context.schedule.get_capacity_bytes(slot, 0)) {
    return;
  }
  Body body;
  const bool is_built = (should_query && build_query(slot.cycle, capacity, body)) ||
                        (should_reply && responder_.build_reply(slot.cycle, capacity, body));
  if (is_built && state_.link.send_if_idle(now_us, slot, body, state_.digest.header.power_index)) {
    record_sent_frame(slot.cycle);
  }
}

void VacantSlotSender::record_sent_frame(Cycle cycle) {
  if (state_.digest.needs.empty()) {
    responder_.record_sent_reply(cycle);
  } else {
    catch_up_.record_query(true);
  }
}

}  // namespace ridgeline::core
