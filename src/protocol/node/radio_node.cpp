#include "protocol/node/radio_node.hpp"

#include <algorithm>
#include <utility>

#include "protocol/node/visibility.hpp"
#include "protocol/wire/decoding_cache.hpp"

namespace ridgeline::core {
namespace {

/// A commit starts this long before each GNSS second, so that the map of that second includes it.
constexpr std::int64_t commit_lead_us = 7000;
/// A sample from before the boot may already have been reported.
constexpr LocalTimeUs earliest_sample_us = -1000;
/// A tick that is later than this ends a pause.
constexpr std::int64_t min_pause_us = 5 * microseconds_per_second;
/// After this, frames and flags no longer wait for a sync in progress.
constexpr std::int64_t overdue_sync_us = 2 * microseconds_per_second;
/// After this, it counts as failed for tracks too.
constexpr std::int64_t hung_sync_us = 30 * microseconds_per_second;

}  // namespace

RadioNode::RadioNode(const Provisioning& provisioning, const Settings& settings, Platform& platform)
    : radio_(provisioning, settings, platform), filter_(radio_.context) {}

void RadioNode::handle_boot(LocalTimeUs now_us) {
  radio_.context.platform.set_listening(true);
  radio_.clock.restore_record(radio_.view.load_storage());
  radio_.order_store.load_entries();
  filter_.restore_shift(radio_.view.get_shift_level());
  if (const std::optional<SampleRecord> record = radio_.view.load_sample_record()) {
    filter_.restore_accepted(record->observation);
    const auto wall_offset_us = radio_.context.platform.get_wall_clock_offset_us();
    if (wall_offset_us && record->wall_to_incident_us) {
      radio_.clock.restore_boot_time(*wall_offset_us + *record->wall_to_incident_us);
    }
  }
  for (RadioId subject = 0; subject < radio_.table.get_size(); ++subject) {
    radio_.clock.record_stored_time(radio_.table[subject].track.confirmed_time_s);
  }
  mesh_time_.postpone_request(now_us);
  key_changes_.restart(now_us);
  radio_.emergency.load_notice();
  radio_.emergency.set_durable_notice(radio_.view.load_durable_own_notice());
  radio_.emergency.record_sync_start();
  start_commit(now_us);
  plan_tick(now_us);
}

void RadioNode::restart_own_chain() {
  radio_.view.restart_own_chain();
  history_.clear();
}

bool RadioNode::update_clock(LocalTimeUs now_us, const GnssSample& sample,
                             std::optional<std::int64_t> mesh_error_us) {
  GnssClock& clock = radio_.clock;
  const bool could_repeat_time = clock.may_repeat_time();
  const IncidentTimeUs previous_time_us = clock.has_time() ? clock.get_time_us(now_us) : 0;
  const GnssClock::Update update = sample.local_time_us < earliest_sample_us
                                       ? GnssClock::Update::refused
                                       : clock.update(sample, mesh_error_us);
  if (update == GnssClock::Update::refused) {
    return false;
  }
  radio_.link.update_key(now_us);
  // No step may build on a report with a time that an earlier boot has used.
  if (could_repeat_time && !clock.may_repeat_time()) {
    restart_own_chain();
  }
  if (update != GnssClock::Update::accepted) {
    const std::int64_t shift_us = clock.get_time_us(now_us) - previous_time_us;
    filter_.shift_times(shift_us);
    alerts_.handle_clock_step();
    radio_.view.record_clock_shift(shift_us);
    const BackwardStep step = clock.get_backward_step();
    radio_.table.record_clock_step(step.time_s, find_time_error_level(step.size_us),
                                   update == GnssClock::Update::corrected);
    // The step may end in the round of the last report, which must not be made again.
    history_.clear();
    if (!radio_.table.has_base(radio_.context.get_own_id())) {
      restart_own_chain();
    }
    slots_.handle_clock_step(get_slicer(), now_us).finish();
    run_tick(get_slicer(), now_us).finish();
  }
  slots_.update_report_time(now_us);
  return true;
}

void RadioNode::handle_gnss_sample(LocalTimeUs now_us, const GnssSample& sample, bool is_aboard) {
  finish_task();
  const Context& context = radio_.context;
  profiles_.record_sample(sample);
  mesh_time_.postpone_request(now_us);
  const bool is_time_refused = !update_clock(now_us, sample);
  history_.set_time_refused(is_time_refused);
  if (is_time_refused) {
    context.platform.count_refusal(Refusal::gnss_time, 1);
    return;
  }
  const auto time_s =
      static_cast<IncidentTimeS>(sample.unix_time_s - context.provisioning.incident_start_unix_s);
  if (!filter_.add_sample(time_s, sample, is_aboard)) {
    context.platform.count_refusal(Refusal::gnss_motion, 1);
  } else {
    history_.add_observation(filter_.get_observation());
  }
  alerts_.check_sample(now_us, radio_.table[context.get_own_id()].track, filter_, time_s);
  radio_.view.store_shift_level(filter_.get_shift_level());
  SampleRecord record{filter_.get_accepted(), std::nullopt};
  if (const auto wall_offset_us = context.platform.get_wall_clock_offset_us()) {
    record.wall_to_incident_us = radio_.clock.get_time_us(0) - *wall_offset_us;
  }
  radio_.view.store_sample_record(record);
}

Slicer& RadioNode::get_slicer() {
  gossip::DecodingCache* cache = radio_.context.platform.get_decoding_cache();
  return cache != nullptr ? cache->get_slicer() : slicer_;
}

void RadioNode::keep_task(LocalTimeUs now_us, Task<> task) {
  if (!task.is_done()) {
    task_.emplace(std::move(task));
    task_start_us_ = now_us;
  }
}

void RadioNode::finish_task() {
  if (task_) {
    task_->finish();
    task_.reset();
    task_start_us_ = no_timeout;
  }
}

void RadioNode::handle_frame(LocalTimeUs now_us, const ReceivedFrame& frame) {
  finish_task();
  keep_task(now_us, receive_frame(get_slicer(), now_us, frame));
}

Task<> RadioNode::receive_frame(Slicer& slicer, LocalTimeUs now_us, const ReceivedFrame& frame) {
  const Notice own_notice = radio_.emergency.get_notice();
  radio_.link.update_key(now_us);
  const bool is_for_reconciler = co_await reconciler_.receive_frame(slicer, now_us, frame);
  const std::optional<OpenedFrame> opened =
      is_for_reconciler ? std::nullopt : dispatch_frame(now_us, frame);
  if (opened) {
    co_await slots_.receive_frame(slicer, now_us, *opened, frame.rssi_dbm);
  }
  // A restart before the sync would let the notice that caused a reissue replace the request.
  if (radio_.emergency.get_notice() != own_notice) {
    request_commit(now_us);
  }
}

std::optional<OpenedFrame> RadioNode::dispatch_frame(LocalTimeUs now_us,
                                                     const ReceivedFrame& frame) {
  const LocalTimeUs min_delay_us = Reconciler::get_min_delay_us();
  if (alerts_.receive_frame(now_us, frame.payload, min_delay_us) ||
      mesh_time_.receive_frame(now_us, frame, min_delay_us)) {
    return std::nullopt;
  }
  if (profiles_.receive_frame(now_us, frame) || key_changes_.receive_frame(now_us, frame.payload)) {
    return std::nullopt;
  }
  const bool had_shared_time = radio_.clock.has_shared_time();
  const std::optional<OpenedFrame> opened = radio_.link.open(now_us, frame);
  profiles_.record_slotted_frame(now_us, opened.has_value());
  if (opened) {
    if (!had_shared_time) {
      request_commit(now_us);
    }
    orders_.record_contact(now_us);
    reconciler_.record_slotted_sender(now_us, opened->sender);
  }
  return opened;
}

void RadioNode::handle_timeout(LocalTimeUs now_us) {
  if (!task_) {
    keep_task(now_us, run_due_actions(get_slicer(), now_us));
    return;
  }
  task_->resume();
  if (task_->is_done()) {
    finish_task();
  }
}

Task<> RadioNode::run_due_actions(Slicer& slicer, LocalTimeUs now_us) {
  radio_.link.update_key(now_us);
  if (now_us >= tick_us_) {
    co_await run_tick(slicer, now_us);
  }
  if (now_us >= slots_.get_next_timeout()) {
    co_await slots_.run_due_actions(slicer, now_us);
  }
  if (now_us >= alerts_.get_next_timeout()) {
    alerts_.handle_timeout(now_us);
  }
  if (const std::optional<MeshTime> time = mesh_time_.handle_timeout(now_us);
      time && update_clock(now_us, time->sample, time->excess_error_us)) {
    mesh_time_.postpone_request(now_us);
  }
  if (now_us >= profiles_.get_next_timeout()) {
    profiles_.handle_timeout(now_us);
  }
  if (now_us >= key_changes_.get_next_timeout()) {
    key_changes_.handle_timeout(now_us);
  }
  if (now_us >= reconciler_.get_next_timeout()) {
    co_await slicer.check_slice();
    co_await reconciler_.handle_timeout(slicer, now_us, get_verified_time_s(now_us));
  }
}

void RadioNode::handle_sync_result(LocalTimeUs now_us, bool is_durable) {
  finish_task();
  const bool had_writes = radio_.view.has_synced();
  radio_.order_store.finish_sync(is_durable);
  radio_.view.finish_commit(is_durable);
  // The loaded notice waits for the first sync that succeeds.
  if (radio_.view.has_synced()) {
    radio_.emergency.record_sync_result(is_durable);
  } else if (!is_durable) {
    radio_.emergency.mark_provisional_raise();
  }
  if (had_writes || !is_durable) {
    radio_.clock.get_reservation().record_sync_result(is_durable &&
                                                      now_us - commit_start_us_ < overdue_sync_us);
  }
  if (std::exchange(is_commit_requested_, false) ||
      (is_durable && radio_.view.has_deferred_records())) {
    start_commit(now_us);
  }
}

void RadioNode::handle_transmit_result(LocalTimeUs now_us, LocalTimeUs start_us, bool is_sent) {
  finish_task();
  profiles_.handle_transmit_result(now_us, start_us, is_sent);
  reconciler_.handle_transmit_result(now_us, start_us, is_sent);
  keep_task(now_us, slots_.handle_transmit_result(get_slicer(), start_us, is_sent));
}

void RadioNode::handle_emergency(LocalTimeUs now_us, bool is_raised) {
  finish_task();
  if (radio_.emergency.handle_request(is_raised, get_verified_time_s(now_us))) {
    reconciler_.announce_request(now_us);
  }
  request_commit(now_us);
}

void RadioNode::handle_key_schedule(LocalTimeUs now_us, const KeySchedule& schedule) {
  finish_task();
  if (std::exchange(radio_.context.provisioning.key_schedule, schedule) != schedule) {
    radio_.link.update_key(now_us);
    key_changes_.restart(now_us);
    mesh_time_.postpone_request(now_us);
  }
}

OrderError RadioNode::commit_order_change(LocalTimeUs now_us, OrderError error) {
  if (error == OrderError::none) {
    request_commit(now_us);
  }
  return error;
}

OrderResult RadioNode::give_order(LocalTimeUs now_us, const OrderRequest& request) {
  finish_task();
  const OrderResult result = orders_.give_order(now_us, request);
  return {commit_order_change(now_us, result.error), result.id};
}

OrderError RadioNode::cancel_order(LocalTimeUs now_us, OrderId id) {
  finish_task();
  return commit_order_change(now_us, orders_.cancel_order(id));
}

OrderError RadioNode::acknowledge_emergency(LocalTimeUs now_us, RadioId subject,
                                            std::uint64_t flag_version) {
  finish_task();
  return commit_order_change(now_us, orders_.acknowledge_emergency(now_us, subject, flag_version));
}

OrderError RadioNode::acknowledge_order(LocalTimeUs now_us, OrderId id) {
  finish_task();
  return commit_order_change(now_us, orders_.acknowledge_order(id));
}

void RadioNode::start_commit(LocalTimeUs now_us) {
  radio_.view.store_clock_record(radio_.clock.update_record(now_us));
  if (radio_.view.has_synced()) {
    radio_.order_store.write_changes();
    radio_.emergency.record_sync_start();
    radio_.clock.get_reservation().record_sync_start();
  }
  commit_start_us_ = now_us;
  radio_.view.start_commit();
}

void RadioNode::request_commit(LocalTimeUs now_us) {
  is_commit_requested_ = radio_.view.is_committing();
  if (!is_commit_requested_) {
    start_commit(now_us);
  }
}

void RadioNode::update_storage(LocalTimeUs now_us) {
  MapView& view = radio_.view;
  if (!view.is_committing()) {
    view.store_clock_record(radio_.clock.update_record(now_us));
    if (radio_.table.has_changes() || radio_.order_store.has_changes() || !view.has_synced()) {
      start_commit(now_us);
    }
    return;
  }
  if (now_us - commit_start_us_ >= overdue_sync_us) {
    radio_.clock.get_reservation().record_sync_result(false);
    radio_.emergency.mark_provisional_raise();
    view.show_unsynced_notices();
  }
  if (now_us - commit_start_us_ >= hung_sync_us) {
    view.show_unsynced_tracks();
  }
}

std::optional<IncidentTimeS> RadioNode::get_verified_time_s(LocalTimeUs now_us) const {
  if (!radio_.clock.has_shared_time() || radio_.clock.is_contradicted()) {
    return std::nullopt;
  }
  return static_cast<IncidentTimeS>(radio_.clock.get_time_us(now_us) / microseconds_per_second);
}

LocalTimeUs RadioNode::get_next_timeout() const {
  return std::min({task_start_us_, tick_us_, alerts_.get_next_timeout(),
                   mesh_time_.get_next_timeout(), profiles_.get_next_timeout(),
                   slots_.get_next_timeout(), reconciler_.get_next_timeout(),
                   key_changes_.get_next_timeout()});
}

LocalTimeUs RadioNode::get_earliest_channel_access(LocalTimeUs now_us) const {
  if (task_) {
    return now_us;
  }
  return std::min({slots_.get_earliest_channel_access(now_us), alerts_.get_next_timeout(),
                   mesh_time_.get_next_timeout(), profiles_.get_next_timeout(),
                   now_us + ProfileExchange::min_delay_us, reconciler_.get_next_timeout(),
                   now_us + Reconciler::get_min_delay_us(), key_changes_.get_next_timeout()});
}

void RadioNode::get_view(LocalTimeUs now_us, std::span<MapEntry> entries) const {
  radio_.view.get_view(now_us, entries);
  alerts_.widen_entries(entries);
  radio_.emergency.fill_entry(entries[radio_.context.get_own_id()]);
}

bool RadioNode::fill_view_keys(LocalTimeUs now_us, std::span<ViewKey> keys) const {
  if (!radio_.view.fill_keys(now_us, keys)) {
    return false;
  }
  alerts_.update_view_keys(keys);
  return true;
}

MapEntry RadioNode::get_entry(LocalTimeUs now_us, RadioId subject) const {
  MapEntry entry = radio_.view.get_entry(now_us, subject);
  alerts_.widen_entries({&entry, 1}, subject);
  if (subject == radio_.context.get_own_id()) {
    radio_.emergency.fill_entry(entry);
  }
  return entry;
}

std::optional<Position> RadioNode::find_held_position(RadioId subject) const {
  const Track& track = radio_.table[subject].track;
  if (subject == radio_.context.get_own_id() || track.confirmed_time_s == no_time) {
    return std::nullopt;
  }
  return radio_.context.model.get_fix(track).position;
}

NodeStatus RadioNode::get_status(LocalTimeUs now_us) const {
  NodeStatus status;
  status.visibility_fault = find_visibility_fault(radio_, filter_.get_observation(), now_us);
  status.time_source = radio_.clock.get_source(now_us);
  status.time_error_us = radio_.clock.has_time() ? radio_.clock.get_age_margin_us(now_us) : 0;
  if (const auto reference = radio_.clock.find_age_reference(now_us)) {
    status.time_us = reference->time_us;
  }
  status.lockout_remaining_s = radio_.clock.get_lockout_remaining_s();
  radio_.emergency.fill_status(status);
  profiles_.update_delivery(now_us, status);
  key_changes_.update_status(now_us, status);
  status.is_battery_low = radio_.budget.get_energy().is_low();
  status.battery_runtime_s = radio_.budget.get_energy().get_runtime_s();
  return status;
}

void RadioNode::plan_tick(LocalTimeUs now_us) {
  const std::int64_t lead_us = commit_lead_us + 2 * radio_.context.provisioning.transmit_lead_us;
  const std::int64_t time_us = radio_.clock.has_time() ? radio_.clock.get_time_us(now_us) : now_us;
  // The half second keeps a clock correction from causing a second tick at once.
  const std::int64_t half_second_us = microseconds_per_second / 2;
  const std::int64_t phase_us = (time_us + lead_us + half_second_us) % microseconds_per_second;
  tick_us_ = now_us + microseconds_per_second + half_second_us - phase_us;
}

Task<> RadioNode::run_tick(Slicer& slicer, LocalTimeUs now_us) {
  const bool was_paused = now_us - tick_us_ > min_pause_us;
  plan_tick(now_us);
  const std::optional<IncidentTimeS> verified_s = get_verified_time_s(now_us);
  if (verified_s) {
    radio_.emergency.handle_verified_time(*verified_s);
  }
  radio_.table.bound_provisional_raises(now_us, verified_s);
  // A deadline that has passed during the pause must not release any track.
  if (was_paused && radio_.clock.has_time()) {
    reconciler_.handle_discontinuity(now_us);
  }
  co_await slicer.check_slice();
  co_await reconciler_.update_timers(slicer, now_us);
  co_await slicer.check_slice();
  orders_.update_timers(now_us);
  if (radio_.clock.may_repeat_time()) {
    radio_.clock.advance_time(now_us);
    if (!radio_.clock.may_repeat_time()) {
      restart_own_chain();
    }
  }
  if (radio_.view.needs_own_anchor(now_us)) {
    restart_own_chain();
  }
  profiles_.update_timers(now_us, is_relay());
  radio_.view.update_time_errors();
  update_storage(now_us);
  co_await slicer.check_slice();
  // No radio answers a query after the incident's end.
  if (radio_.clock.has_only_late_time()) {
    radio_.view.show_stored_tracks();
  }
  if (!radio_.clock.has_time()) {
    radio_.budget.update_energy(now_us, std::nullopt);
    co_return;
  }
  radio_.budget.update_energy(now_us, static_cast<double>(radio_.clock.get_time_us(now_us)) / 1e6);
  co_await slots_.handle_tick(slicer, now_us);
}

}  // namespace ridgeline::core
