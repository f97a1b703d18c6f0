#include "protocol/harness/test_mesh.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <stdexcept>
#include <utility>

namespace ridgeline::harness {
namespace {

constexpr double capture_db = 10;

std::int32_t convert_to_centimeters(double meters) {
  return static_cast<std::int32_t>(std::lround(meters * 100));
}

std::int64_t get_turnaround_us(const Provisioning& provisioning) {
  return std::llround(provisioning.radio.turnaround_ms * 1000);
}

/// Returns the time from which carrier sense detects `frame`.
std::int64_t get_detection_us(const AirFrame& frame, const Provisioning& provisioning) {
  return frame.start_us + std::llround(provisioning.radio.carrier_sense_us);
}

ScoringSetup make_scoring_setup(const Provisioning& provisioning, std::uint64_t seed) {
  ScoringSetup setup;
  setup.seed = seed;
  setup.radio_count = provisioning.radio_count;
  setup.duration_s = provisioning.incident_duration_s;
  setup.radio = provisioning.radio;
  setup.gnss = provisioning.gnss;
  setup.budget = provisioning.budget;
  setup.predictor = predict_position;
  return setup;
}

}  // namespace

Provisioning make_provisioning(std::uint32_t radio_count) {
  Provisioning provisioning;
  provisioning.radio_count = radio_count;
  provisioning.key = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16};
  provisioning.incident_start_unix_s = incident_start_unix_s;
  provisioning.incident_duration_s = 50'400;
  return provisioning;
}

Provisioning make_listen_before_talk_provisioning(std::uint32_t radio_count) {
  Provisioning provisioning = make_provisioning(radio_count);
  provisioning.transmit_lead_us = 5000;
  provisioning.has_listen_before_talk = true;
  return provisioning;
}

Position convert_to_position(Vector2 position_m) {
  return {convert_to_centimeters(position_m.east), convert_to_centimeters(position_m.north)};
}

Track make_track(const std::vector<TrackRow>& rows) {
  Track track;
  for (const TrackRow& row : rows) {
    track.append_row(row);
  }
  return track;
}

Track make_patrol_track(Vector2 start_m, double duration_s) {
  constexpr std::array<Vector2, 4> corners_m = {{{0, 0}, {45, 0}, {45, 45}, {0, 45}}};
  Track track;
  for (int leg = 0; leg * 30 < duration_s + 30; ++leg) {
    track.append_row({leg * 30.0, start_m + corners_m.at(leg % 4)});
  }
  return track;
}

TestMesh::TestMesh(const Provisioning& provisioning, double spacing_m, std::uint64_t seed,
                   IncidentTimeS start_s)
    : seed_(seed),
      random_(seed),
      scorer_(make_scoring_setup(provisioning, seed)),
      now_us_(start_s * microseconds_per_second) {
  for (std::uint32_t index = 0; index < provisioning.radio_count; ++index) {
    const auto id = static_cast<RadioId>(index);
    TestRadio& radio = *radios_.emplace_back(std::make_unique<TestRadio>(random_()));
    radio.provisioning = provisioning;
    radio.provisioning.radio_id = id;
    radio.track = make_track({{0, {id * spacing_m, 0}}});
    radio.platform.on_transmit = [this, id](const auto& frame) { queue_transmission(id, frame); };
    radio.platform.sense_carrier = [this, id] { return is_channel_busy(id); };
    radio.platform.on_report = [this, id](const MemoryPlatform::Report& report) {
      scorer_.record_report(id, report.fix, report.confirmed_time_s);
    };
    radio.platform.on_sync_start = [this, id] {
      schedule_for_radio(id, now_us_ + get_radio(id).sync_duration_us, [this, id] {
        const bool is_durable = get_radio(id).platform.complete_sync();
        call_node(id,
                  [&](Node& node, LocalTimeUs now) { node.handle_sync_result(now, is_durable); });
      });
    };
    events_.emplace(now_us_, [this, id] { boot_radio(id); });
  }
  events_.emplace(now_us_, [this, start_s] { run_second(start_s); });
}

void TestMesh::run_until(double time_s) {
  const std::int64_t end_us = std::llround(time_s * 1e6);
  while (events_.begin()->first <= end_us) {
    const auto event = events_.extract(events_.begin());
    now_us_ = event.key();
    event.mapped()();
  }
  now_us_ = std::max(now_us_, end_us);
}

void TestMesh::run_until(double time_s, const std::function<void()>& check) {
  while (std::floor(get_time_s()) + 1 <= time_s) {
    run_until(std::floor(get_time_s()) + 1);
    check();
  }
  run_until(time_s);
}

void TestMesh::crash_radio(RadioId radio, bool is_torn) {
  get_radio(radio).node.reset();
  ++get_radio(radio).crash_count;
  get_radio(radio).platform.lose_power(is_torn);
  record_event(radio, RadioEvent::crash);
}

void TestMesh::boot_radio(RadioId radio, std::optional<Bytes> storage) {
  TestRadio& state = get_radio(radio);
  const std::string_view error = find_configuration_error(state.provisioning, settings);
  if (!error.empty()) {
    throw std::invalid_argument(std::string(error));
  }
  if (storage) {
    state.platform.replace_storage(std::move(*storage));
    record_event(radio, RadioEvent::storage_lost);
  }
  record_event(radio, RadioEvent::boot);
  state.boot_us = now_us_;
  state.scheduled_timeout_us = -1;
  state.transmit_end_us = 0;
  state.node = state.create_node(state.provisioning, settings, state.platform);
  call_node(radio, [](Node& node, LocalTimeUs now) { node.handle_boot(now); });
}

void TestMesh::set_emergency(RadioId radio, bool is_raised) {
  record_event(radio, is_raised ? RadioEvent::emergency_raise : RadioEvent::emergency_clear);
  call_node(radio, [&](Node& node, LocalTimeUs now) { node.handle_emergency(now, is_raised); });
}

void TestMesh::deliver_frame(RadioId receiver, std::int64_t start_us,
                             std::span<const std::uint8_t> payload, double rssi_dbm) {
  const ReceivedFrame frame{start_us - get_radio(receiver).boot_us, payload,
                            static_cast<float>(rssi_dbm)};
  call_node(receiver, [&](Node& node, LocalTimeUs now) { node.handle_frame(now, frame); });
}

void TestMesh::record_event(RadioId radio, RadioEvent event) {
  scorer_.record_event(now_us_, radio, event);
}

std::vector<MapEntry> TestMesh::get_view(RadioId observer) const {
  const TestRadio& radio = *radios_.at(observer);
  std::vector<MapEntry> view(radios_.size());
  radio.node->get_view(now_us_ - radio.boot_us, view);
  return view;
}

MapEntry TestMesh::get_entry(RadioId observer, RadioId subject) const {
  return get_view(observer).at(subject);
}

NodeStatus TestMesh::get_status(RadioId radio) const {
  const TestRadio& state = *radios_.at(radio);
  return state.node->get_status(now_us_ - state.boot_us);
}

double TestMesh::get_error_m(RadioId observer, RadioId subject) const {
  const Position estimate = get_entry(observer, subject).estimate;
  return get_length(Vector2{estimate.east_cm / 100.0, estimate.north_cm / 100.0} -
                    get_position_m(subject));
}

int TestMesh::count_entries_not_live() const {
  int entry_count = 0;
  for (RadioId observer = 0; observer < get_radio_count(); ++observer) {
    if (!radios_[observer]->node) {
      continue;
    }
    const std::vector<MapEntry> view = get_view(observer);
    for (RadioId subject = 0; subject < get_radio_count(); ++subject) {
      if (subject != observer && radios_[subject]->node &&
          view[subject].status != EntryStatus::live) {
        ++entry_count;
      }
    }
  }
  return entry_count;
}

std::string TestMesh::format_violations() {
  const Tally tally = scorer_.get_tally();
  std::string text;
  for (const auto& examples : std::span(tally.violations.examples).first(promise_count)) {
    for (const Violation& violation : examples) {
      text += format_violation(violation, seed_) + "\n";
    }
  }
  return text;
}

void TestMesh::schedule_for_radio(RadioId radio, std::int64_t time_us,
                                  std::function<void()> action) {
  const TestRadio& state = get_radio(radio);
  events_.emplace(time_us, [&state, crash_count = state.crash_count, action = std::move(action)] {
    if (state.crash_count == crash_count) {
      action();
    }
  });
}

void TestMesh::call_node(RadioId radio, const std::function<void(Node&, LocalTimeUs)>& handler) {
  TestRadio& state = get_radio(radio);
  handler(*state.node, now_us_ - state.boot_us);
  const LocalTimeUs timeout_us = state.node->get_next_timeout();
  const std::int64_t due_us =
      timeout_us == no_timeout ? -1 : std::max(now_us_, timeout_us + state.boot_us);
  if (std::exchange(state.scheduled_timeout_us, due_us) == due_us || due_us < 0) {
    return;
  }
  schedule_for_radio(radio, due_us, [this, radio, &state] {
    if (state.scheduled_timeout_us == now_us_) {
      state.scheduled_timeout_us = -1;
      call_node(radio, [](Node& node, LocalTimeUs now) { node.handle_timeout(now); });
    }
  });
}

void TestMesh::queue_transmission(RadioId sender, const Transmission& transmission) {
  TestRadio& radio = get_radio(sender);
  const Provisioning& provisioning = radio.provisioning;
  const std::size_t size = transmission.payload.size();
  const std::int64_t start_us = transmission.start_us + radio.boot_us;
  const std::int64_t earliest_us =
      std::max(radio.transmit_end_us,
               now_us_ + get_turnaround_us(provisioning) + provisioning.transmit_lead_us);
  if (start_us < earliest_us || size > provisioning.radio.max_payload_bytes ||
      transmission.power_index >= provisioning.radio.power_level_count) {
    throw std::logic_error(
        fmt::format("radio={} queued an invalid frame: start_us={} earliest_us={} size={} power={}",
                    sender, start_us, earliest_us, size, transmission.power_index));
  }
  radio.transmit_end_us = start_us + get_airtime_us(provisioning.radio, size);
  const AirFrame frame{sender,
                       start_us,
                       radio.transmit_end_us,
                       provisioning.radio.tx_power_dbm.at(transmission.power_index),
                       transmission.is_relayed,
                       {transmission.payload.begin(), transmission.payload.end()}};
  const SentFrame record{sender,          start_us,         static_cast<std::uint32_t>(size),
                         frame.power_dbm, frame.is_relayed, transmission.purpose_bytes};
  const auto start_frame = [this, frame, record] {
    scorer_.record_frame(record);
    events_.emplace(frame.end_us, [this, index = frames_.size()] { finish_frame(index); });
    frames_.push_back(frame);
  };
  if (!transmission.idle_from_us) {
    schedule_for_radio(sender, start_us, start_frame);
    return;
  }
  const std::int64_t idle_from_us = *transmission.idle_from_us + radio.boot_us;
  if (!provisioning.has_listen_before_talk || idle_from_us < now_us_) {
    throw std::logic_error(
        fmt::format("radio={} set an invalid idle_from_us={}", sender, idle_from_us));
  }
  schedule_for_radio(sender, start_us - get_turnaround_us(provisioning),
                     [this, frame, idle_from_us, start_frame] {
                       if (decide_conditional_frame(frame, idle_from_us)) {
                         schedule_for_radio(frame.sender, frame.start_us, start_frame);
                       }
                     });
}

bool TestMesh::decide_conditional_frame(const AirFrame& frame, std::int64_t idle_from_us) {
  TestRadio& radio = get_radio(frame.sender);
  // The detected power rises only when a frame becomes detectable.
  const bool is_sent =
      std::ranges::none_of(get_recent_frames(idle_from_us), [&](const AirFrame& other) {
        const std::int64_t detection_us = get_detection_us(other, radio.provisioning);
        return is_channel_busy(frame.sender, std::clamp(detection_us, idle_from_us, now_us_));
      });
  if (!is_sent && radio.transmit_end_us == frame.end_us) {
    radio.transmit_end_us = 0;
  }
  if (!filter_result || filter_result(frame, is_sent)) {
    call_node(frame.sender, [&](Node& node, LocalTimeUs now) {
      node.handle_transmit_result(now, frame.start_us - radio.boot_us, is_sent);
    });
  }
  return is_sent;
}

void TestMesh::finish_frame(std::size_t frame_index) {
  const AirFrame& frame = frames_[frame_index];
  for (RadioId receiver = 0; receiver < get_radio_count(); ++receiver) {
    const TestRadio& radio = get_radio(receiver);
    const double rssi_dbm = get_rssi_dbm(frame.sender, receiver, frame.power_dbm);
    const bool is_receivable =
        receiver != frame.sender && radio.platform.is_listening() &&
        radio.boot_us <= frame.start_us && rssi_dbm >= radio.provisioning.radio.sensitivity_dbm &&
        !is_interfered(frame_index, receiver) && !std::bernoulli_distribution(loss)(random_);
    if (is_receivable && (!filter_frame || filter_frame(frame, receiver))) {
      deliver_frame(receiver, frame.start_us, frame.payload, rssi_dbm);
    }
  }
}

std::span<const AirFrame> TestMesh::get_recent_frames(std::int64_t time_us) const {
  const std::int64_t earliest_start_us =
      time_us - get_airtime_us(radios_[0]->provisioning.radio, max_frame_payload_bytes);
  return {std::ranges::lower_bound(frames_, earliest_start_us, {}, &AirFrame::start_us),
          frames_.end()};
}

bool TestMesh::is_channel_busy(RadioId receiver, std::int64_t time_us) const {
  const Provisioning& provisioning = radios_.at(receiver)->provisioning;
  const double sensitivity_dbm = provisioning.radio.sensitivity_dbm;
  double power_ratio = 0;
  for (const AirFrame& frame : get_recent_frames(time_us)) {
    if (frame.sender != receiver && get_detection_us(frame, provisioning) <= time_us &&
        frame.end_us > time_us) {
      const double rssi_dbm = get_rssi_dbm(frame.sender, receiver, frame.power_dbm);
      power_ratio += std::pow(10, (rssi_dbm - sensitivity_dbm) / 10);
    }
  }
  return power_ratio >= 1;
}

bool TestMesh::is_interfered(std::size_t frame_index, RadioId receiver) const {
  const AirFrame& frame = frames_[frame_index];
  const double rssi_dbm = get_rssi_dbm(frame.sender, receiver, frame.power_dbm);
  return std::ranges::any_of(get_recent_frames(frame.start_us), [&](const AirFrame& other) {
    return &other != &frame && other.end_us > frame.start_us && other.start_us < frame.end_us &&
           (other.sender == receiver ||
            get_rssi_dbm(other.sender, receiver, other.power_dbm) + capture_db > rssi_dbm);
  });
}

double TestMesh::get_rssi_dbm(RadioId sender, RadioId receiver, double power_dbm) const {
  if (radios_[sender]->is_isolated || radios_[receiver]->is_isolated) {
    return -HUGE_VAL;
  }
  const double distance_m = get_length(get_position_m(sender) - get_position_m(receiver));
  return power_dbm - 135 - 35 * std::log10(std::max(distance_m, 1.0) / 2500);
}

Vector2 TestMesh::get_position_m(RadioId radio) const {
  return radios_[radio]->track.get_state(get_time_s()).position_m;
}

void TestMesh::run_second(IncidentTimeS time_s) {
  for (RadioId radio = 0; radio < get_radio_count(); ++radio) {
    if (get_radio(radio).node) {
      deliver_sample(radio, time_s);
    }
  }
  check_views(time_s);
  events_.emplace(now_us_ + microseconds_per_second, [this, time_s] { run_second(time_s + 1); });
}

void TestMesh::deliver_sample(RadioId radio, IncidentTimeS time_s) {
  const TestRadio& state = get_radio(radio);
  const TrackState truth = state.track.get_state(time_s);
  const Position velocity_cmps = convert_to_position(truth.velocity_mps);
  std::optional<GnssSample> sample = GnssSample{
      .unix_time_s = incident_start_unix_s + time_s,
      .local_time_us = now_us_ - state.boot_us,
      .position = convert_to_position(truth.position_m),
      .velocity = {static_cast<std::int16_t>(velocity_cmps.east_cm),
                   static_cast<std::int16_t>(velocity_cmps.north_cm)},
      .accuracy_cm =
          static_cast<std::uint32_t>(convert_to_centimeters(state.provisioning.gnss.accuracy_m))};
  if (state.filter_sample) {
    sample = state.filter_sample(*sample);
  }
  if (!sample) {
    return;
  }
  const std::int64_t stated_time_s = sample->unix_time_s - incident_start_unix_s;
  if (stated_time_s >= 0 && stated_time_s <= state.provisioning.incident_duration_s) {
    scorer_.record_gnss_sample(radio, static_cast<IncidentTimeS>(stated_time_s), sample->position);
  }
  call_node(radio, [&](Node& node, LocalTimeUs now) {
    node.handle_gnss_sample(now, *sample, truth.is_aboard);
  });
}

void TestMesh::check_views(IncidentTimeS time_s) {
  std::vector<TruePosition> positions;
  std::vector<std::uint8_t> aboard_flags;
  std::vector<double> battery_shares(radios_.size(), 1.0);
  BitMatrix links(radios_.size());
  for (RadioId radio = 0; radio < get_radio_count(); ++radio) {
    const TrackState truth = radios_[radio]->track.get_state(time_s);
    positions.push_back({truth.position_m.east, truth.position_m.north});
    aboard_flags.push_back(truth.is_aboard ? 1 : 0);
    const RadioParameters& parameters = radios_[radio]->provisioning.radio;
    // A radio that is down now is not settled, so its links are on no scored path.
    for (RadioId other = 0; radios_[radio]->node && other < get_radio_count(); ++other) {
      const double rssi_dbm = get_rssi_dbm(radio, other, parameters.tx_power_dbm[0]);
      if (other != radio && radios_[other]->node &&
          is_scored_link(rssi_dbm - parameters.sensitivity_dbm, loss)) {
        links.set_cell(radio, other);
      }
    }
  }
  scorer_.begin_second({time_s, positions, aboard_flags, battery_shares, std::move(links)});
  for (RadioId observer = 0; observer < get_radio_count(); ++observer) {
    const TestRadio& radio = *radios_[observer];
    if (radio.node && radio.is_view_checked) {
      scorer_.check_view({observer, now_us_, get_view(observer), {}, radio.node->is_relay()});
    }
  }
  scorer_.end_second();
}

}  // namespace ridgeline::harness
