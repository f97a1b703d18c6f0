#include "protocol/mesh_node.hpp"

#include <algorithm>
#include <utility>

#include "protocol/digest_codec.hpp"
#include "protocol/prefetch.hpp"
#include "protocol/visibility.hpp"

namespace ridgeline::core {
namespace {

/// A commit starts this long before each GNSS second, so that the map of that second includes it.
constexpr std::int64_t commit_lead_us = 7000;
/// A sample from before the boot may already have been reported.
constexpr LocalTimeUs earliest_sample_us = -1000;
/// A tick that is later than this ends a pause.
constexpr std::int64_t min_pause_us = 5 * microseconds_per_second;

}  // namespace

MeshNode::MeshNode(const Provisioning& provisioning, const Settings& settings, Platform& platform)
    : state_(provisioning, settings, platform),
      filter_(state_.context),
      catch_up_(state_),
      gossip_(state_),
      uplinks_(state_),
      relay_(state_),
      requester_(state_, catch_up_),
      responder_(state_),
      peers_(state_, requester_, catch_up_),
      contention_(state_, requester_, responder_, peers_),
      receiver_(state_, uplinks_, relay_, contention_, requester_, responder_, peers_, catch_up_,
                gossip_),
      flags_(state_.context, state_.link, state_.table, state_.emergency) {}

void MeshNode::handle_boot(LocalTimeUs now_us) {
  state_.context.platform.set_listening(true);
  state_.view.load_storage();
  state_.clock.restore_backward_step(state_.view.load_backward_step());
  for (RadioId subject = 0; subject < state_.table.get_size(); ++subject) {
    state_.clock.record_stored_time(state_.table[subject].track.confirmed_time_s);
  }
  state_.emergency.load_notice();
  plan_tick(now_us);
}

void MeshNode::handle_gnss_sample(LocalTimeUs now_us, const GnssSample& sample, bool is_aboard) {
  const Context& context = state_.context;

  const BackwardStep previous_step = state_.clock.get_backward_step();
  const GnssClock::Update update = sample.local_time_us < earliest_sample_us
                                       ? GnssClock::Update::refused
                                       : state_.clock.update(sample);
  if (update == GnssClock::Update::refused) {
    context.platform.count_refusal(Refusal::gnss_time, 1);
    return;
  }
  last_sample_us_ = now_us;
  if (state_.clock.get_backward_step() != previous_step) {
    state_.view.store_backward_step();
  }
  if (update == GnssClock::Update::stepped) {
    state_.view.reset_own_entry();
  }
  if (update != GnssClock::Update::accepted) {
    catch_up_.restart_timers(now_us);
    filter_.reset();
    cycle_observation_ = {};
    state_.table.set_backward_step_time(state_.clock.get_backward_step().time_s);
    planned_after_us_ = 0;
    started_cycle_ = never;
    run_tick(now_us);
    plan_action(now_us);
  } else if (action_) {
    action_us_ = std::max(now_us, state_.link.get_submit_time_us(action_->slot));
  }
  const auto time_s =
      static_cast<IncidentTimeS>(sample.unix_time_s - context.provisioning.incident_start_unix_s);
  if (!filter_.add_sample(time_s, sample, is_aboard)) {
    context.platform.count_refusal(Refusal::gnss_motion, 1);
  } else if (time_s % context.schedule.get_cycle_s() == 0) {
    cycle_observation_ = filter_.get_observation();
  }
}

void MeshNode::handle_frame(LocalTimeUs now_us, const ReceivedFrame& frame) {
  if (flags_.receive_frame(now_us, frame.payload)) {
    return;
  }
  const std::optional<OpenedFrame> opened = state_.link.open(now_us, frame);
  if (!opened) {
    return;
  }
  receiver_.receive(*opened, frame.rssi_dbm);
  // A request may have queued replies. An action that is already due keeps its turn.
  if (opened->slot.kind > SlotKind::relay && action_us_ > now_us) {
    const LocalTimeUs earliest_us = get_earliest_slot_access(now_us);
    plan_action(now_us);
    action_us_ = std::max(action_us_, earliest_us);
  }
}

void MeshNode::handle_timeout(LocalTimeUs now_us) {
  if (now_us >= tick_us_) {
    run_tick(now_us);
  }
  while (action_ && now_us >= action_us_) {
    const Action action = *action_;
    run_action(now_us, action);
    planned_after_us_ = action.slot.start_us - (action.is_cycle_start ? 1 : 0);
    plan_action(now_us);
  }
  if (now_us >= flags_.get_next_timeout()) {
    flags_.handle_timeout(now_us, get_verified_time_s(now_us));
  }
}

void MeshNode::handle_sync_result(LocalTimeUs /*now_us*/, bool is_durable) {
  state_.view.finish_commit(is_durable);
  state_.emergency.record_sync_result(is_durable);
  if (std::exchange(has_unsaved_emergency_, false)) {
    start_commit();
  }
}

void MeshNode::handle_transmit_result(LocalTimeUs /*now_us*/, LocalTimeUs start_us, bool is_sent) {
  flags_.handle_transmit_result(start_us, is_sent);
  const std::optional<ConditionalFrame> frame = state_.link.take_result(start_us, is_sent);
  // Received frames may have replaced the digest since it was built.
  if (!frame || !decode_digest(state_.context.schedule, frame->slot.cycle, frame->body.get_bytes(),
                               state_.digest)) {
    return;
  }
  if (frame->slot.kind == SlotKind::relay) {
    relay_.record_result(frame->slot.cycle, is_sent);
  } else {
    contention_.record_result(frame->slot, frame->body.size, is_sent);
  }
}

void MeshNode::handle_emergency(LocalTimeUs now_us, bool is_raised) {
  state_.emergency.handle_request(is_raised, get_verified_time_s(now_us));
  flags_.announce_request(now_us);
  has_unsaved_emergency_ = state_.view.is_committing();
  if (!has_unsaved_emergency_) {
    start_commit();
  }
  if (state_.clock.has_time() && action_us_ > now_us) {
    plan_action(now_us);
  }
}

void MeshNode::start_commit() {
  state_.emergency.record_sync_start();
  state_.view.start_commit();
}

std::optional<IncidentTimeS> MeshNode::get_verified_time_s(LocalTimeUs now_us) const {
  if (!state_.clock.is_verified() || state_.clock.is_contradicted()) {
    return std::nullopt;
  }
  return static_cast<IncidentTimeS>(state_.clock.get_time_us(now_us) / microseconds_per_second);
}

LocalTimeUs MeshNode::get_next_timeout() const {
  return std::min({tick_us_, action_us_, flags_.get_next_timeout()});
}

LocalTimeUs MeshNode::get_earliest_channel_access(LocalTimeUs now_us) const {
  return std::min({get_earliest_slot_access(now_us), flags_.get_next_timeout(),
                   now_us + FlagExchange::min_delay_us});
}

/// Only actions use slots, and a frame can add an action only in a long contention slot.
LocalTimeUs MeshNode::get_earliest_slot_access(LocalTimeUs now_us) const {
  return now_us > long_slots_end_us_ ? action_us_ : std::min(action_us_, long_slots_begin_us_);
}

void MeshNode::get_view(LocalTimeUs now_us, std::span<MapEntry> entries) const {
  state_.view.get_view(now_us, entries);
  entries[state_.context.get_own_id()].has_emergency = state_.emergency.get_acknowledged_flag();
}

NodeStatus MeshNode::get_status(LocalTimeUs now_us) const {
  NodeStatus status;
  status.visibility_fault = find_visibility_fault(state_, filter_.get_observation(), now_us);
  status.lockout_remaining_s = state_.clock.get_lockout_remaining_s();
  state_.emergency.fill_status(status);
  status.is_battery_low = state_.budget.get_energy().is_low();
  status.battery_runtime_s = state_.budget.get_energy().get_runtime_s();
  return status;
}

void MeshNode::prefetch_state(std::span<const RadioId> senders) const {
  prefetch_values(std::span(this, 1));
  for (const RadioId sender : senders) {
    state_.table.prefetch(sender);
    __builtin_prefetch(&state_.neighborhood.get_neighbor(sender));
  }
  if (!senders.empty()) {
    prefetch_values(std::span(state_.neighborhood.get_relays()));
    state_.backbone.prefetch_claims();
  }
}

void MeshNode::plan_tick(LocalTimeUs now_us) {
  const std::int64_t lead_us = commit_lead_us + 2 * state_.context.provisioning.transmit_lead_us;
  const std::int64_t time_us = state_.clock.has_time() ? state_.clock.get_time_us(now_us) : now_us;
  // The half second keeps a clock correction from causing a second tick at once.
  const std::int64_t half_second_us = microseconds_per_second / 2;
  const std::int64_t phase_us = (time_us + lead_us + half_second_us) % microseconds_per_second;
  tick_us_ = now_us + microseconds_per_second + half_second_us - phase_us;
}

void MeshNode::run_tick(LocalTimeUs now_us) {
  const bool was_paused = now_us - tick_us_ > min_pause_us;
  plan_tick(now_us);
  if (const std::optional<IncidentTimeS> now_s = get_verified_time_s(now_us)) {
    state_.emergency.handle_verified_time(*now_s);
  }
  flags_.update_timers(now_us);
  if (state_.table.has_changes() && !state_.view.is_committing()) {
    start_commit();
  }
  if (!state_.clock.has_time()) {
    state_.budget.update_energy(now_us, std::nullopt);
    return;
  }
  state_.budget.update_energy(now_us, static_cast<double>(state_.clock.get_time_us(now_us)) / 1e6);
  if (was_paused) {
    catch_up_.restart_timers(now_us);
  }
  catch_up_.update_view(now_us);
}

std::optional<MeshNode::Action> MeshNode::find_action(Cycle cycle, IncidentTimeUs after_us) const {
  const Schedule& schedule = state_.context.schedule;
  const RadioId own_id = state_.context.get_own_id();
  if (schedule.get_shard(own_id) == cycle % schedule.get_shard_count()) {
    if (const Slot slot = schedule.get_uplink_slot(cycle, own_id); slot.start_us > after_us) {
      return Action{slot};
    }
  }
  if (cycle > started_cycle_) {
    return Action{schedule.get_slot(cycle, SlotKind::relay, 0), true};
  }
  std::optional<Slot> next;
  if (state_.is_gossiping()) {
    next = state_.gossip_access.find_next_slot(cycle, after_us);
  } else if (state_.team.is_member()) {
    next = state_.team.find_next_slot(cycle, after_us);
  } else {
    next = peers_.find_relay_slot(cycle, after_us);
  }
  const std::optional<Slot> contention = contention_.find_next_slot(cycle, after_us);
  if (contention && (!next || contention->start_us < next->start_us)) {
    return Action{*contention};
  }
  return next ? std::optional(Action{*next}) : std::nullopt;
}

void MeshNode::plan_action(LocalTimeUs now_us) {
  const Schedule& schedule = state_.context.schedule;
  const IncidentTimeUs after_us =
      std::max(planned_after_us_, state_.clock.get_slot_time_us(now_us));
  // The last slots of a cycle may run past the next cycle's GNSS second.
  Cycle cycle = std::max({Cycle{0}, started_cycle_, schedule.get_cycle(after_us) - 1});
  cycle += cycle > started_cycle_ && cycle < schedule.get_cycle(after_us) ? 1 : 0;
  for (action_.reset(); !action_; ++cycle) {
    action_ = find_action(cycle, after_us);
  }
  action_us_ = std::max(now_us, state_.link.get_submit_time_us(action_->slot));
}

void MeshNode::start_cycle(LocalTimeUs now_us, Cycle cycle) {
  const Schedule& schedule = state_.context.schedule;
  const bool was_paused =
      started_cycle_ != never && cycle - started_cycle_ > claim_delay_cycles + 1;
  started_cycle_ = cycle;
  const Slot long_slot = schedule.get_slot(cycle, SlotKind::long_contention, 0);
  // One more turnaround allows for the clock's corrections until then.
  long_slots_begin_us_ = state_.link.get_submit_time_us(long_slot) - schedule.get_turnaround_us();
  long_slots_end_us_ = long_slots_begin_us_ +
                       long_slot.length_us * schedule.get_slot_count(long_slot.kind) -
                       long_slot.length_us / 2;

  state_.neighborhood.start_cycle(cycle, state_.is_gossiping());
  catch_up_.start_cycle(now_us);
  state_.congestion.update(state_.neighborhood.has_backlog() && !state_.is_gossiping(),
                           state_.is_catching_up);
  VertexSet near = state_.backbone.get_graph().find_vertex(state_.context.get_own_id());
  for (const HeardRelay& relay : state_.neighborhood.get_relays()) {
    near |= state_.backbone.get_graph().find_vertex(relay.radio);
  }
  state_.backbone.start_cycle(cycle, near);
  gossip_.start_cycle(cycle);

  // Without GNSS the clock will soon be too uncertain for the radio to send.
  const std::int64_t round_us = schedule.get_round_s() * microseconds_per_second;
  if (was_paused || now_us - last_sample_us_ > request_depth * round_us) {
    state_.election.reset();
  } else if (state_.clock.is_verified()) {
    state_.election.start_cycle(cycle, state_.get_fitness());
  }
  state_.team.start_cycle(cycle);
  relay_.start_cycle(cycle);
  contention_.start_cycle();
  peers_.start_cycle(cycle);
}

void MeshNode::run_action(LocalTimeUs now_us, const Action& action) {
  const Slot& slot = action.slot;
  if (action.is_cycle_start) {
    start_cycle(now_us, slot.cycle);
  } else if (slot.kind == SlotKind::uplink) {
    uplinks_.send(now_us, slot, cycle_observation_);
  } else if (!state_.clock.is_verified()) {
    return;
  } else if (slot.kind == SlotKind::relay || slot.is_extra()) {
    if (!peers_.continue_reply(now_us, slot)) {
      relay_.send(now_us, slot);
    }
  } else if (slot.kind == SlotKind::short_contention) {
    contention_.send_own_state(now_us, slot, uplinks_.take_retry(slot.cycle));
  } else {
    contention_.contend(now_us, slot);
  }
}

}  // namespace ridgeline::core
