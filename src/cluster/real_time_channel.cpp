#include "cluster/real_time_channel.hpp"

#include <algorithm>
#include <numeric>

#include "simulator/scoring_inputs.hpp"

namespace ridgeline {
namespace {

/// Bounds the memory that queued frames can take.
constexpr std::int64_t max_submission_lead_us = 60 * microseconds_per_second;

FrameKey get_key(const TransmitRequest& request) {
  return {request.start_time_us, request.radio_id};
}

std::vector<RadioId> list_all_radios(const Scenario& scenario) {
  std::vector<RadioId> radios(scenario.get_radio_count());
  std::iota(radios.begin(), radios.end(), RadioId{0});
  return radios;
}

}  // namespace

RealTimeChannel::RealTimeChannel(const Scenario& scenario, const Deployment& deployment,
                                 std::int64_t transmit_lead_us, MediumIo& io,
                                 MediumCounters& counters, const RadioCheckpoints& checkpoints,
                                 const FaultSelections& fault_selections)
    : scenario_(scenario),
      deployment_(deployment),
      turnaround_us_(get_turnaround_us(scenario.radio)),
      submission_lead_us_(transmit_lead_us + turnaround_us_),
      history_us_(carrier_history_us + 2 * submission_lead_us_),
      io_(io),
      counters_(counters),
      timeline_(scenario),
      foreign_traffic_(scenario),
      channel_(scenario, list_all_radios(scenario)),
      last_end_us_(scenario.get_radio_count()) {
  for (const auto& [fault_index, radios] : fault_selections) {
    timeline_.get_faults().set_selection(fault_index, {radios.begin(), radios.end()});
  }
  std::vector<TrueTimeUs> emergency_change_times_us(scenario.get_radio_count(), -1);
  while (timeline_.get_next_time_us() < get_scenario_time() && !has_ended()) {
    const FaultStep step = timeline_.apply_next_step().value_or(FaultStep{});
    if (!step.changes.empty() && !fault_selections.contains(step.fault_index)) {
      record_selection(step);
    }
    if (!step.changes.empty()) {
      foreign_traffic_.handle_fault(step);
    }
    for (const ConditionChange& change : step.changes) {
      if (change.before.has_emergency != change.after.has_emergency) {
        emergency_change_times_us[change.radio] = step.time_us;
      }
    }
  }
  decided_us_ = std::clamp<TrueTimeUs>(get_scenario_time(), 0, timeline_.get_next_time_us());
  foreign_traffic_.skip_to(decided_us_);
  RadioChanges boots{decided_us_, {}};
  for (const RadioId radio :
       deployment.list_radios(deployment.host_index, scenario.get_radio_count())) {
    const RadioCondition& condition = timeline_.get_condition(radio);
    Budget budget = scenario.get_budget(radio);
    RadioCheckpoint checkpoint;
    if (checkpoints.contains(radio)) {
      checkpoint = checkpoints.at(radio);
      timeline_.get_faults().apply_battery_share(decided_us_, radio, checkpoint.battery_share);
      // A `Transceiver` counts its use from time 0.
      budget.initial_charge = 1;
      budget.initial_charge += checkpoint.battery_share -
                               Transceiver(scenario.radio, budget).get_battery_share(decided_us_);
    }
    radios_.push_back(
        {radio, Transceiver(scenario.radio, budget), GnssReceiver(scenario, radio), std::nullopt,
         emergency_change_times_us[radio] >= checkpoint.last_running_s * microseconds_per_second});
    if (!condition.is_crashed && !has_ended()) {
      boots.changes.push_back({radio, RadioEvent::boot});
      if (condition.is_paused) {
        boots.changes.push_back({radio, RadioEvent::pause});
      }
    }
  }
  io_.emit_record(std::move(boots));
}

RealTimeChannel::LocalRadio* RealTimeChannel::find_local_radio(RadioId radio) {
  const bool is_local = radio < scenario_.get_radio_count() &&
                        deployment_.get_host_of(radio) == deployment_.host_index;
  return is_local ? &radios_[radio / deployment_.get_host_count()] : nullptr;
}

std::optional<MediumStatus> RealTimeChannel::handle_radio_status(const RadioStatus& status) {
  LocalRadio* radio = find_local_radio(status.radio_id);
  if (radio == nullptr || (radio->status && status.send_time_us < radio->status->send_time_us)) {
    counters_.count_drop(TransportDrop::invalid_datagram);
    return std::nullopt;
  }
  if (!timeline_.get_condition(status.radio_id).is_running()) {
    return std::nullopt;
  }
  const bool is_new_boot = !radio->status || radio->status->boot_time_us != status.boot_time_us;
  const RadioStatus previous = is_new_boot ? RadioStatus{} : *radio->status;
  for (std::size_t index = 0; index < refusal_names.size(); ++index) {
    counters_.modelled.refusals[index] +=
        status.refusal_counts[index] - previous.refusal_counts[index];
  }
  for (std::uint32_t count = previous.sync_count; count < status.sync_count; ++count) {
    radio->transceiver.charge_sync();
  }
  radio->status = status;
  radio->transceiver.set_listening(decided_us_, status.is_listening);
  return MediumStatus{status.radio_id, radio->transceiver.get_battery_share(decided_us_)};
}

TrueTimeUs RealTimeChannel::get_end_us(const TransmitRequest& request) const {
  return request.start_time_us + get_airtime_us(scenario_.radio, request.payload.size());
}

bool RealTimeChannel::is_valid_frame(const TransmitRequest& request) {
  return request.radio_id < scenario_.get_radio_count() &&
         request.power_index < scenario_.radio.power_level_count &&
         request.payload.size() <= scenario_.radio.max_payload_bytes &&
         request.start_time_us >= last_end_us_[request.radio_id] &&
         request.start_time_us <= get_scenario_time() + max_submission_lead_us &&
         !queued_frames_.contains(get_key(request)) &&
         !conditional_frames_.contains(get_key(request));
}

bool RealTimeChannel::check_deadline(const TransmitRequest& request, TrueTimeUs earliest_start_us,
                                     LatencyHistogram& latencies, TransportDrop late_reason) {
  const std::int64_t lateness_us = get_scenario_time() - request.start_time_us;
  latencies.add_latency(lateness_us + submission_lead_us_);
  const bool is_late =
      request.start_time_us < earliest_start_us || lateness_us > delivery_deadline_us;
  if (is_late) {
    counters_.count_drop(late_reason);
  }
  return !is_late;
}

bool RealTimeChannel::accept_local_frame(const TransmitRequest& request) {
  const LocalRadio* radio = find_local_radio(request.radio_id);
  if (radio == nullptr || !is_valid_frame(request) ||
      request.start_time_us < radio->transceiver.get_queue_end_us()) {
    counters_.count_drop(TransportDrop::invalid_datagram);
    return false;
  }
  return timeline_.get_condition(request.radio_id).is_running() &&
         check_deadline(request, std::max(decided_us_, horizon_us_),
                        counters_.local_submission_latency, TransportDrop::missed_local_deadline);
}

bool RealTimeChannel::accept_peer_frame(const TransmitRequest& request) {
  if (find_local_radio(request.radio_id) != nullptr || !is_valid_frame(request)) {
    counters_.count_drop(TransportDrop::invalid_datagram);
    return false;
  }
  return check_deadline(request, decided_us_, counters_.peer_submission_latency,
                        TransportDrop::missed_peer_deadline);
}

void RealTimeChannel::reserve_transceiver(const TransmitRequest& request) {
  find_local_radio(request.radio_id)
      ->transceiver.queue_transmission(
          request.start_time_us, get_end_us(request),
          scenario_.get_tx_power_dbm(request.radio_id, request.power_index));
}

void RealTimeChannel::handle_local_frame(TransmitRequest request) {
  const TransmitReceipt receipt{request.radio_id, request.start_time_us};
  request.start_time_us -= io_.get_origin_us();
  if (accept_local_frame(request)) {
    io_.send_to_peers(request);
    reserve_transceiver(request);
    queued_frames_.emplace(get_key(request), request);
    io_.send_to_radio(request.radio_id, receipt);
  }
}

void RealTimeChannel::handle_peer_frame(TransmitRequest request) {
  if (accept_peer_frame(request)) {
    const FrameKey key = get_key(request);
    queued_frames_.emplace(key, std::move(request));
  }
}

void RealTimeChannel::handle_local_conditional_frame(ConditionalRequest request) {
  const HostTimeUs host_start_us = request.start_time_us;
  request.start_time_us -= io_.get_origin_us();
  if (!accept_local_frame(request)) {
    return;
  }
  if (has_carrier(request)) {
    io_.send_to_radio(request.radio_id, TransmitResult{request.radio_id, host_start_us, false});
    return;
  }
  io_.send_to_peers(request);
  reserve_transceiver(request);
  const FrameKey key = get_key(request);
  conditional_frames_.emplace(key, ConditionalFrame{std::move(request), host_start_us});
}

void RealTimeChannel::handle_peer_conditional_frame(ConditionalRequest request) {
  if (accept_peer_frame(request)) {
    const FrameKey key = get_key(request);
    unconfirmed_frames_.add_frame(key);
    conditional_frames_.emplace(key, ConditionalFrame{std::move(request)});
  }
}

void RealTimeChannel::handle_peer_confirmation(const TransmitConfirmation& confirmation) {
  if (!unconfirmed_frames_.confirm_frame({confirmation.start_time_us, confirmation.radio_id})) {
    counters_.count_drop(TransportDrop::unconfirmed_peer_frame);
  }
}

TrueTimeUs RealTimeChannel::get_idle_from_us(const ConditionalRequest& request) const {
  return request.start_time_us -
         std::clamp(request.idle_lead_us, turnaround_us_, turnaround_us_ + max_submission_lead_us);
}

bool RealTimeChannel::has_carrier(const ConditionalRequest& request) {
  const TrueTimeUs begin_us = get_idle_from_us(request);
  if (begin_us < decided_us_ - history_us_) {
    counters_.count_drop(TransportDrop::missed_carrier_deadline);
    return true;
  }
  return channel_.is_busy_during(request.radio_id, begin_us,
                                 request.start_time_us - turnaround_us_);
}

void RealTimeChannel::decide_next_frame() {
  auto frame = conditional_frames_.extract(conditional_frames_.begin());
  const auto [start_us, sender] = frame.key();
  LocalRadio* radio = find_local_radio(sender);
  bool is_sent =
      timeline_.get_condition(sender).is_running() && !has_carrier(frame.mapped().request);
  if (radio == nullptr) {
    // A confirmation that has already arrived overrides this medium's own result.
    is_sent = is_sent || !unconfirmed_frames_.remove_frame(frame.key());
  } else {
    if (is_sent) {
      io_.send_to_peers(TransmitConfirmation{sender, start_us});
    } else {
      radio->transceiver.cancel_transmission(start_us);
    }
    io_.send_to_radio(sender, TransmitResult{sender, frame.mapped().host_start_us, is_sent});
  }
  if (is_sent) {
    // An earlier frame that has yet to arrive would contradict the decision, so it is now late.
    decided_us_ = std::max(decided_us_, start_us - turnaround_us_);
    queued_frames_.emplace(frame.key(), std::move(frame.mapped().request));
  }
}

void RealTimeChannel::handle_local_report(const ReportLogEntry& entry) {
  if (find_local_radio(entry.radio_id) == nullptr) {
    counters_.count_drop(TransportDrop::invalid_datagram);
    return;
  }
  io_.send_to_peers(entry);
  io_.emit_record(entry);
}

void RealTimeChannel::handle_local_emergency(EmergencyLogEntry entry) {
  if (find_local_radio(entry.radio_id) == nullptr) {
    counters_.count_drop(TransportDrop::invalid_datagram);
    return;
  }
  entry.time_us -= io_.get_origin_us();
  io_.send_to_peers(entry);
  io_.emit_record(entry);
}

bool RealTimeChannel::handle_carrier_query(const CarrierQuery& query) {
  if (find_local_radio(query.radio_id) == nullptr || query.begin_time_us < 0 ||
      query.begin_time_us > query.end_time_us || query.end_time_us > io_.read_clock()) {
    counters_.count_drop(TransportDrop::invalid_datagram);
    return false;
  }
  carrier_queries_.emplace(query.end_time_us, query);
  return true;
}

TrueTimeUs RealTimeChannel::get_next_query_us() {
  return carrier_queries_.empty() ? end_of_time_us
                                  : carrier_queries_.begin()->first - io_.get_origin_us();
}

TrueTimeUs RealTimeChannel::get_next_start_us() const {
  return queued_frames_.empty() ? end_of_time_us : queued_frames_.begin()->first.first;
}

TrueTimeUs RealTimeChannel::get_next_decision_us() const {
  return conditional_frames_.empty() ? end_of_time_us
                                     : conditional_frames_.begin()->first.first - turnaround_us_;
}

HostTimeUs RealTimeChannel::get_next_event_time() {
  return io_.get_origin_us() + std::min({channel_.get_next_end_us(), timeline_.get_next_time_us(),
                                         get_next_start_us(), foreign_traffic_.get_next_start_us(),
                                         get_next_decision_us(), get_next_query_us()});
}

void RealTimeChannel::advance_to(HostTimeUs now_us) {
  while (!has_ended() && get_next_event_time() <= now_us) {
    const TrueTimeUs time_us = get_next_event_time() - io_.get_origin_us();
    if (time_us == channel_.get_next_end_us()) {
      decided_us_ = time_us;
      deliver_next_frame();
    } else if (time_us == timeline_.get_next_time_us()) {
      decided_us_ = time_us;
      if (const std::optional<FaultStep> step = timeline_.apply_next_step()) {
        apply_fault_step(*step);
      } else if (!has_ended()) {
        begin_second();
      }
    } else if (time_us == get_next_start_us()) {
      start_next_frame();
    } else if (time_us == foreign_traffic_.get_next_start_us()) {
      channel_.discard_frames(decided_us_ - history_us_);
      channel_.add_frame(foreign_traffic_.take_next_frame(), timeline_.get_links());
    } else if (time_us == get_next_decision_us()) {
      decide_next_frame();
    } else {
      answer_next_query();
    }
  }
}

void RealTimeChannel::start_next_frame() {
  TransmitRequest request = std::move(queued_frames_.extract(queued_frames_.begin()).mapped());
  // Each host applies the faults itself, so all of them cancel a stopped radio's queued frames.
  if (!timeline_.get_condition(request.radio_id).is_running()) {
    return;
  }
  const double power_dbm = scenario_.get_tx_power_dbm(request.radio_id, request.power_index);
  const auto payload_bytes = static_cast<std::uint32_t>(request.payload.size());
  const FrameRecord record{{request.radio_id, request.start_time_us, payload_bytes, power_dbm,
                            request.is_relayed, request.purpose_bytes}};
  const TrueTimeUs end_us = get_end_us(request);
  unconfirmed_frames_.run_when_confirmed(get_key(request), [this, record, end_us] {
    last_end_us_[record.frame.radio] = std::max(last_end_us_[record.frame.radio], end_us);
    io_.emit_record(record);
  });
  timeline_.get_faults().record_frame(request.radio_id, request.start_time_us, payload_bytes);
  const Frame frame{request.radio_id, request.start_time_us, end_us, power_dbm,
                    std::move(request.payload)};
  foreign_traffic_.handle_own_frame(frame);
  channel_.add_frame(frame, timeline_.get_links());
}

std::vector<FrameDelivery> RealTimeChannel::decide_receptions(const CompletedFrame& completed) {
  const Frame& frame = *completed.frame;
  std::vector<FrameDelivery> deliveries;
  for (const Arrival& arrival : completed.arrivals) {
    const LocalRadio* radio = find_local_radio(static_cast<RadioId>(arrival.receiver_index));
    if (radio == nullptr) {
      continue;
    }
    const Reception reception = channel_.decide_reception(frame, arrival, radio->transceiver);
    ++counters_.modelled.outcomes.at(static_cast<std::size_t>(reception.outcome));
    if (reception.payload) {
      deliveries.push_back({radio->radio_id,
                            frame.start_us + io_.get_origin_us(),
                            reception.rssi_dbm,
                            {reception.payload->begin(), reception.payload->end()}});
    }
  }
  return deliveries;
}

void RealTimeChannel::deliver_next_frame() {
  const CompletedFrame completed = channel_.complete_next_frame();
  const Frame& frame = *completed.frame;
  if (get_scenario_time() - frame.end_us > delivery_deadline_us) {
    counters_.count_drop(TransportDrop::missed_delivery_deadline);
  } else {
    unconfirmed_frames_.run_when_confirmed({frame.start_us, frame.sender},
                                           [this, deliveries = decide_receptions(completed)] {
                                             for (const FrameDelivery& delivery : deliveries) {
                                               io_.send_to_radio(delivery.radio_id, delivery);
                                             }
                                           });
  }
  io_.end_delivery(frame.end_us + io_.get_origin_us());
  channel_.discard_frames(decided_us_ - history_us_);
}

void RealTimeChannel::answer_next_query() {
  const CarrierQuery query = carrier_queries_.extract(carrier_queries_.begin()).mapped();
  const TrueTimeUs begin_us = query.begin_time_us - io_.get_origin_us();
  const TrueTimeUs end_us = query.end_time_us - io_.get_origin_us();
  bool is_busy = channel_.is_busy_during(query.radio_id, begin_us, end_us);
  const HostTimeUs now_us = io_.read_clock();
  if (!is_busy && (now_us > query.deadline_us || begin_us < decided_us_ - carrier_history_us)) {
    counters_.count_drop(TransportDrop::missed_carrier_deadline);
    is_busy = true;
  }
  if (!is_busy) {
    // An earlier frame that has yet to arrive would contradict the reply, so it is now late.
    decided_us_ = std::max(decided_us_, end_us);
  }
  counters_.carrier_latency.add_latency(now_us - query.end_time_us);
  io_.send_to_radio(query.radio_id, CarrierReply{query.radio_id, query.end_time_us, is_busy});
}

std::vector<RadioId> RealTimeChannel::list_local_radios(const FaultStep& step) const {
  std::vector<RadioId> radios;
  for (const ConditionChange& change : step.changes) {
    if (deployment_.get_host_of(change.radio) == deployment_.host_index) {
      radios.push_back(change.radio);
    }
  }
  return radios;
}

void RealTimeChannel::record_selection(const FaultStep& step) {
  if (step.phase == FaultPhase::begin &&
      scenario_.faults[step.fault_index].selection == RadioSelection::busiest) {
    io_.emit_record(
        FaultSelection{static_cast<std::uint32_t>(step.fault_index), list_local_radios(step)});
  }
}

void RealTimeChannel::apply_fault_step(const FaultStep& step) {
  const auto fault_index = static_cast<std::uint32_t>(step.fault_index);
  RadioChanges process_changes{step.time_us, {}};
  foreign_traffic_.handle_fault(step);
  for (const ConditionChange& change : step.changes) {
    if (LocalRadio* radio = find_local_radio(change.radio)) {
      apply_condition_change(*radio, change);
      for (const RadioEvent event : list_radio_events(scenario_, step, change)) {
        if (is_process_event(event)) {
          process_changes.changes.push_back({change.radio, event, fault_index});
        }
      }
    }
  }
  if (step.phase == FaultPhase::save_storage) {
    io_.emit_record(StorageSnapshotRequest{fault_index, list_local_radios(step)});
  }
  record_selection(step);
  if (!process_changes.changes.empty()) {
    io_.emit_record(std::move(process_changes));
  }
}

void RealTimeChannel::apply_condition_change(LocalRadio& radio, const ConditionChange& change) {
  if (change.after.is_crashed) {
    radio.status.reset();
  }
  if (!change.after.is_running()) {
    radio.transceiver.stop(decided_us_);
  } else if (radio.status) {
    radio.transceiver.set_listening(decided_us_, radio.status->is_listening);
  }
  radio.is_emergency_input_due |= change.before.has_emergency != change.after.has_emergency;
  send_emergency_input(radio);
}

void RealTimeChannel::send_emergency_input(LocalRadio& radio) {
  const RadioCondition& condition = timeline_.get_condition(radio.radio_id);
  if (radio.status && condition.is_running() &&
      std::exchange(radio.is_emergency_input_due, false)) {
    io_.send_to_radio(radio.radio_id, EmergencyInput{radio.radio_id, condition.has_emergency});
  }
}

bool RealTimeChannel::send_gnss_sample(LocalRadio& radio) {
  const IncidentTimeS time_s = timeline_.get_time_s();
  const TrueTimeUs boot_us =
      std::max<TrueTimeUs>(radio.status->boot_time_us - io_.get_origin_us(), 0);
  const std::optional<GnssMeasurement> sample =
      radio.gnss.measure(time_s, timeline_.get_faults().get_true_state(radio.radio_id, time_s),
                         timeline_.get_condition(radio.radio_id), boot_us);
  if (sample) {
    io_.send_to_radio(
        radio.radio_id,
        GnssDelivery{radio.radio_id, io_.get_timebase().incident_start_unix_s + time_s,
                     sample->pulse_time_us + io_.get_origin_us(), sample->position,
                     sample->velocity, sample->accuracy_cm, sample->is_aboard});
  }
  return sample.has_value();
}

void RealTimeChannel::begin_second() {
  // A frame that expired before its end would be delivered, so even the longest must have ended.
  const std::int64_t max_age_us =
      get_airtime_us(scenario_.radio, scenario_.radio.max_payload_bytes) + delivery_deadline_us;
  counters_.count_drop(TransportDrop::unconfirmed_peer_frame,
                       unconfirmed_frames_.expire_frames(decided_us_ - max_age_us));
  if (get_scenario_time() - decided_us_ > delivery_deadline_us) {
    return;
  }
  HostSecond second;
  second.time_s = timeline_.get_time_s();
  second.origin_us = io_.get_origin_us();
  for (LocalRadio& radio : radios_) {
    RadioSecond& state = second.radios.emplace_back();
    state.radio_id = radio.radio_id;
    state.battery_share = radio.transceiver.get_battery_share(decided_us_);
    if (const std::optional<FaultStep> step = timeline_.get_faults().apply_battery_share(
            decided_us_, radio.radio_id, state.battery_share)) {
      apply_fault_step(*step);
    }
    if (radio.status && timeline_.get_condition(radio.radio_id).is_running()) {
      state.http_port = radio.status->http_port;
      state.has_gnss_sample = send_gnss_sample(radio);
      send_emergency_input(radio);
    }
  }
  io_.emit_record(std::move(second));
}

}  // namespace ridgeline
