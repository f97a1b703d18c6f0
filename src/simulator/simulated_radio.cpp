#include "simulator/simulated_radio.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace ridgeline {
namespace {

/// A node with more timeouts than this at one instant is in an endless loop.
constexpr std::uint32_t max_same_instant_event_count = 100'000;
/// The scorer relies on a node's view keys, so one view in this many is compared with `get_view`.
constexpr std::int64_t key_audit_interval = 256;

IncidentKey draw_key(RandomGenerator random) {
  IncidentKey key{};
  std::generate(key.begin(), key.end(),
                [&] { return static_cast<std::uint8_t>(random.draw_bits()); });
  return key;
}

/// A radio that misses a change gets no later key either.
KeySchedule make_key_schedule(const Scenario& scenario, RadioId radio_id) {
  const RandomGenerator random(scenario.seed, RandomStream::incident_key);
  KeySchedule schedule;
  for (const KeyChangeEvent& change : scenario.key_changes) {
    if (std::ranges::count(change.excluded_radios, radio_id) > 0) {
      break;
    }
    schedule.append_change({change.at_s, draw_key(random.derive(schedule.change_count))});
  }
  return schedule;
}

std::int64_t get_sync_duration_us(const Scenario& scenario) {
  return to_microseconds(scenario.storage.sync_ms / 1000);
}

}  // namespace

std::int64_t get_lookahead_us(const RadioParameters& radio) {
  return std::max<std::int64_t>(get_turnaround_us(radio), 1);
}

SimulatedRadio::SimulatedRadio(RadioEnvironment& environment, std::size_t receiver_index)
    : radio_id_(environment.channel.get_receivers()[receiver_index]),
      environment_(&environment),
      receiver_index_(receiver_index),
      transceiver_(environment.scenario.radio, environment.scenario.get_budget(radio_id_)),
      random_(RandomGenerator(environment.scenario.seed, RandomStream::node).derive(radio_id_)),
      gnss_(environment.scenario, radio_id_) {}

template <typename Handler>
void SimulatedRadio::call_node(TrueTimeUs time_us, Handler handler) {
  now_us_ = time_us;
  const LocalTimeUs local_us = clock_.to_local(time_us);
  handler(local_us);
  if (const LocalTimeUs timeout_us = node_->get_next_timeout(); timeout_us != local_timeout_us_) {
    local_timeout_us_ = timeout_us;
    timeout_us_ = clock_.to_true(timeout_us);
  }
  if (TrueTimeUs& access_us = environment_->access_times_us[receiver_index_];
      access_us <= time_us) {
    const LocalTimeUs local_access_us = node_->get_earliest_channel_access(local_us);
    access_us = local_access_us > local_us ? clock_.to_true(local_access_us) : time_us;
    access_us = std::min(access_us, get_decision_us());
  }
  schedule_next_event();
}

void SimulatedRadio::set_access_time(TrueTimeUs time_us) {
  environment_->access_times_us[receiver_index_] = time_us;
}

void SimulatedRadio::check_channel_access() const {
  if (const TrueTimeUs access_us = environment_->access_times_us[receiver_index_];
      now_us_ < access_us) {
    throw_contract_error(fmt::format("channel access before get_earliest_channel_access={}",
                                     clock_.to_local(access_us)));
  }
}

void SimulatedRadio::schedule_next_event() {
  environment_->next_events_us[receiver_index_] =
      is_active() ? std::max(now_us_, std::min({timeout_us_, sync_end_us_, get_decision_us()}))
                  : end_of_time_us;
}

void SimulatedRadio::run_next_event() {
  const TrueTimeUs time_us = environment_->next_events_us[receiver_index_];
  same_instant_event_count_ = time_us == now_us_ ? same_instant_event_count_ + 1 : 0;
  if (same_instant_event_count_ > max_same_instant_event_count) {
    throw_contract_error(fmt::format("get_next_timeout={} does not advance", local_timeout_us_));
  }
  if (get_decision_us() <= time_us) {
    decide_conditional_frame(time_us);
  } else if (sync_end_us_ <= time_us) {
    storage_.complete_sync();
    sync_end_us_ = end_of_time_us;
    call_node(time_us, [this](LocalTimeUs now) { node_->handle_sync_result(now, true); });
  } else {
    call_node(time_us, [this](LocalTimeUs now) { node_->handle_timeout(now); });
  }
}

void SimulatedRadio::start_node(TrueTimeUs time_us, RadioId number) {
  const Scenario& scenario = environment_->scenario;
  now_us_ = time_us;
  clock_ = LocalClock(scenario.seed, radio_id_, scenario.gnss.drift_ppm, time_us);
  local_timeout_us_ = no_timeout;
  timeout_us_ = end_of_time_us;
  local_queue_end_us_ = 0;
  Provisioning provisioning = make_provisioning(
      scenario, number, draw_key(RandomGenerator(scenario.seed, RandomStream::incident_key)),
      simulated_start_unix_s);
  provisioning.key_schedule = make_key_schedule(scenario, radio_id_);
  set_transmit_lead(provisioning, environment_->transmit_lead_us);
  node_ = environment_->create_node(provisioning, *this);
  set_access_time(time_us);
  call_node(time_us, [this](LocalTimeUs now) { node_->handle_boot(now); });
}

void SimulatedRadio::receive_frame(const Frame& frame, const Arrival& arrival) {
  const Reception reception = environment_->channel.decide_reception(frame, arrival, transceiver_);
  ++environment_->drop_counts.outcomes[static_cast<std::size_t>(reception.outcome)];
  if (reception.payload) {
    if (NodeObserver* observer = environment_->node_observer) {
      observer->handle_reception(radio_id_, frame);
    }
    const ReceivedFrame received{clock_.to_local(frame.start_us), *reception.payload,
                                 reception.rssi_dbm};
    call_node(frame.end_us, [&](LocalTimeUs now) { node_->handle_frame(now, received); });
  }
}

void SimulatedRadio::sample_gnss(IncidentTimeS time_s, const TrackState& truth) {
  RadioCondition condition = condition_;
  condition.is_crashed = node_ == nullptr;
  const auto measurement = gnss_.measure(time_s, truth, condition, clock_.get_boot_us());
  if (!measurement) {
    return;
  }
  if (is_running()) {
    environment_->scorer.record_gnss_sample(radio_id_, time_s, measurement->position);
  }
  const Roster& roster = environment_->scenario.roster;
  const GnssSample sample{
      .unix_time_s = simulated_start_unix_s + time_s,
      .local_time_us = clock_.to_local(measurement->pulse_time_us),
      .position = measurement->position,
      .velocity = measurement->velocity,
      .accuracy_cm = measurement->accuracy_cm,
      .is_in_aircraft = radio_id_ < roster.size() && roster[radio_id_].kind == RadioKind::aircraft};
  set_access_time(time_s * microseconds_per_second);
  call_node(time_s * microseconds_per_second, [&](LocalTimeUs now) {
    node_->handle_gnss_sample(now, sample, measurement->is_aboard);
  });
}

void SimulatedRadio::apply_fault(const FaultStep& step, const RadioCondition& condition) {
  now_us_ = step.time_us;
  settle_sync();
  if (step.phase == FaultPhase::save_storage) {
    save_old_content(step.fault_index);
    return;
  }
  set_access_time(now_us_);
  const RadioCondition before = std::exchange(condition_, condition);
  transceiver_.set_battery_change(now_us_, condition.is_changing_battery);
  const bool is_crash = step.phase == FaultPhase::battery_empty ||
                        (step.phase == FaultPhase::begin &&
                         environment_->scenario.faults[step.fault_index].kind == FaultKind::crash);
  const bool is_boot = before.is_crashed && !condition.is_crashed;
  if (is_crash) {
    crash(step);
  } else if (is_boot) {
    if (node_ != nullptr) {
      stop_node();
      storage_.replace_content({});
    }
    boot(now_us_);
  } else if (before.is_paused && is_active()) {
    transceiver_.set_listening(now_us_, was_listening_before_pause_);
  }
  if (condition.is_paused && node_ != nullptr && (is_crash || is_boot || !before.is_paused)) {
    was_listening_before_pause_ = transceiver_.is_listening();
    stop_transceiver();
  }
  // The user repeats an input that a crash has interrupted before a sync could confirm it.
  is_emergency_input_due_ |= before.has_emergency != condition.has_emergency ||
                             (condition.is_crashed && now_us_ < emergency_saved_us_);
  if (is_running() && std::exchange(is_emergency_input_due_, false)) {
    emergency_saved_us_ = (sync_end_us_ == end_of_time_us ? now_us_ : sync_end_us_) +
                          get_sync_duration_us(environment_->scenario);
    set_access_time(now_us_);
    call_node(now_us_,
              [&](LocalTimeUs now) { node_->handle_emergency(now, condition.has_emergency); });
  }
  if (!is_active()) {
    set_access_time(end_of_time_us);
  }
  schedule_next_event();
}

void SimulatedRadio::handle_input(TrueTimeUs time_us,
                                  const std::function<void(Node&, LocalTimeUs)>& input) {
  set_access_time(time_us);
  call_node(time_us, [&](LocalTimeUs now) { input(*node_, now); });
}

void SimulatedRadio::save_old_content(std::size_t fault_index) {
  // A `busiest` crash saves the storage of every radio, and consumes only those that it selects.
  std::erase_if(old_contents_, [this](const auto& entry) {
    return to_microseconds(environment_->scenario.faults[entry.first].at_s) < now_us_;
  });
  old_contents_[fault_index] = storage_.get_durable_content();
}

void SimulatedRadio::stop_node() {
  node_.reset();
  stop_transceiver();
  sync_end_us_ = end_of_time_us;
}

void SimulatedRadio::crash(const FaultStep& step) {
  const Scenario& scenario = environment_->scenario;
  stop_node();
  storage_.lose_power(
      RandomGenerator(scenario.seed, RandomStream::storage).derive(radio_id_).derive(now_us_));
  if (step.phase == FaultPhase::begin &&
      scenario.faults[step.fault_index].storage != CrashStorage::kept) {
    // Nothing was saved for `empty` storage, or for a crash before `old_storage_age_us`.
    storage_.replace_content(std::move(old_contents_[step.fault_index]));
    old_contents_.erase(step.fault_index);
    if (const std::optional<RadioId> number = scenario.faults[step.fault_index].duplicate_number) {
      start_node(now_us_, *number);
    }
  }
}

void SimulatedRadio::stop_transceiver() {
  transceiver_.stop(now_us_);
  conditional_frames_.clear();
}

void SimulatedRadio::settle_sync() {
  if (sync_end_us_ <= now_us_) {
    storage_.complete_sync();
  }
}

void SimulatedRadio::fill_view(TrueTimeUs time_us, std::span<MapEntry> entries) {
  now_us_ = time_us;
  node_->get_view(clock_.to_local(time_us), entries);
}

void SimulatedRadio::read_view(bool needs_entries, ObserverView& view) {
  now_us_ = view.time_us;
  ViewReader& reader = environment_->caches.get_local().views;
  reader.read_view(*node_, clock_.to_local(now_us_), needs_entries, view);
  if (!view.keys.empty() &&
      (now_us_ / microseconds_per_second + radio_id_) % key_audit_interval == 0) {
    if (const std::optional<RadioId> subject = reader.find_wrong_key()) {
      throw_contract_error(fmt::format(
          "the view key of subject={} stands for another entry than get_view shows", *subject));
    }
  }
}

void SimulatedRadio::transmit(const Transmission& transmission) {
  check_channel_access();
  check_transmission(transmission);
  const RadioParameters& radio = environment_->scenario.radio;
  const std::int64_t airtime_us = get_airtime_us(radio, transmission.payload.size());
  local_queue_end_us_ = transmission.start_us + airtime_us;
  // A fast clock can satisfy the contract in local time and miss it by microseconds in true time.
  const TrueTimeUs start_us =
      std::max({clock_.to_true(transmission.start_us), transceiver_.get_queue_end_us(),
                now_us_ + get_lookahead_us(radio) + environment_->transmit_lead_us});
  const double power_dbm =
      environment_->scenario.get_tx_power_dbm(radio_id_, transmission.power_index);
  QueuedFrame queued{
      .frame = {radio_id_, start_us, start_us + airtime_us, power_dbm,
                std::vector(transmission.payload.begin(), transmission.payload.end())},
      .statistics = {radio_id_, start_us, static_cast<std::uint32_t>(transmission.payload.size()),
                     power_dbm, transmission.is_relayed, transmission.purpose_bytes}};
  transceiver_.queue_transmission(start_us, start_us + airtime_us, power_dbm);
  if (!transmission.idle_from_us) {
    environment_->submitted_frames.push_back(std::move(queued));
    return;
  }
  const TrueTimeUs decision_us = start_us - get_lookahead_us(radio);
  const TrueTimeUs idle_from_us =
      std::clamp(clock_.to_true(*transmission.idle_from_us), now_us_, decision_us);
  conditional_frames_.push_back(
      {std::move(queued), transmission.start_us, idle_from_us, decision_us});
}

TrueTimeUs SimulatedRadio::get_decision_us() const {
  return conditional_frames_.empty() ? end_of_time_us : conditional_frames_.front().decision_us;
}

TrueTimeUs SimulatedRadio::get_idle_from_us() const {
  TrueTimeUs time_us = end_of_time_us;
  for (const ConditionalFrame& conditional : conditional_frames_) {
    time_us = std::min(time_us, conditional.idle_from_us);
  }
  return time_us;
}

void SimulatedRadio::decide_conditional_frame(TrueTimeUs time_us) {
  ConditionalFrame conditional = std::move(conditional_frames_.front());
  conditional_frames_.erase(conditional_frames_.begin());
  const Frame& frame = conditional.queued.frame;
  const bool is_sent =
      !environment_->channel.is_busy_during(receiver_index_, conditional.idle_from_us, time_us);
  if (is_sent) {
    environment_->submitted_frames.push_back(std::move(conditional.queued));
  } else {
    local_queue_end_us_ = transceiver_.get_queue_end_us() == frame.end_us ? 0 : local_queue_end_us_;
    transceiver_.cancel_transmission(frame.start_us);
  }
  call_node(time_us, [&](LocalTimeUs now) {
    node_->handle_transmit_result(now, conditional.local_start_us, is_sent);
  });
}

void SimulatedRadio::check_transmission(const Transmission& transmission) const {
  const RadioParameters& radio = environment_->scenario.radio;
  const LocalTimeUs earliest_us =
      clock_.to_local(now_us_) + get_turnaround_us(radio) + environment_->transmit_lead_us;
  if (transmission.start_us < earliest_us) {
    throw_contract_error(
        fmt::format("late transmit: start_us={} is before now_us + turnaround + lead = {}",
                    transmission.start_us, earliest_us));
  }
  if (transmission.start_us < local_queue_end_us_) {
    throw_contract_error(
        fmt::format("overlapping transmit: start_us={} is before the previous frame's end at {}",
                    transmission.start_us, local_queue_end_us_));
  }
  if (transmission.idle_from_us &&
      (environment_->transmit_lead_us == 0 || !transceiver_.is_listening())) {
    throw_contract_error("idle_from_us requires has_listen_before_talk and a listening radio");
  }
  if (transmission.payload.size() > radio.max_payload_bytes) {
    throw_contract_error(fmt::format("payload of {} bytes exceeds max_payload_bytes={}",
                                     transmission.payload.size(), radio.max_payload_bytes));
  }
  if (transmission.power_index >= radio.power_level_count) {
    throw_contract_error(fmt::format("power_index={} is not below power_level_count={}",
                                     transmission.power_index, radio.power_level_count));
  }
}

void SimulatedRadio::set_listening(bool is_listening) {
  transceiver_.set_listening(now_us_, is_listening);
}

bool SimulatedRadio::is_channel_busy() {
  if (!transceiver_.is_listening()) {
    throw_contract_error("is_channel_busy was called while asleep");
  }
  check_channel_access();
  return environment_->channel.is_busy(receiver_index_, now_us_);
}

void SimulatedRadio::read_storage(std::size_t offset, std::span<std::uint8_t> bytes) {
  check_storage_range(offset, bytes.size());
  storage_.read(offset, bytes);
}

void SimulatedRadio::write_storage(std::size_t offset, std::span<const std::uint8_t> bytes) {
  check_storage_range(offset, bytes.size());
  if (sync_end_us_ != end_of_time_us) {
    throw_contract_error("write_storage was called during a sync");
  }
  storage_.write(offset, bytes);
}

void SimulatedRadio::check_storage_range(std::size_t offset, std::size_t size) const {
  if (offset > storage_capacity_bytes || size > storage_capacity_bytes - offset) {
    throw_contract_error(fmt::format("storage access at offset={} with size={} exceeds {} bytes",
                                     offset, size, storage_capacity_bytes));
  }
}

void SimulatedRadio::start_sync() {
  if (sync_end_us_ != end_of_time_us) {
    throw_contract_error("start_sync was called during a sync");
  }
  sync_end_us_ = now_us_ + get_sync_duration_us(environment_->scenario);
  transceiver_.charge_sync();
  if (NodeObserver* observer = environment_->node_observer) {
    observer->handle_sync_start(radio_id_);
  }
}

void SimulatedRadio::log_report(const Fix& fix, IncidentTimeS confirmed_time_s) {
  if (!is_running()) {
    return;
  }
  environment_->queued_reports.push_back({radio_id_, fix, confirmed_time_s});
  if (NodeObserver* observer = environment_->node_observer) {
    observer->handle_own_report(radio_id_, confirmed_time_s);
  }
}

void SimulatedRadio::record_report_event(RadioId subject, IncidentTimeS time_s, ReportEvent event) {
  if (NodeObserver* observer = environment_->node_observer) {
    observer->handle_report_event(radio_id_, now_us_, subject, time_s, event);
  }
}

void SimulatedRadio::count_refusal(Refusal reason, std::uint32_t count) {
  environment_->drop_counts.refusals.at(static_cast<std::size_t>(reason)) += count;
}

void SimulatedRadio::throw_contract_error(std::string_view cause) const {
  throw PlatformContractError(
      fmt::format("the protocol broke the platform contract (seed={} time_s={:.6f} radio={}): {}",
                  environment_->scenario.seed, to_seconds(now_us_), radio_id_, cause));
}

}  // namespace ridgeline
