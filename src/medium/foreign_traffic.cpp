#include "medium/foreign_traffic.hpp"

#include <algorithm>
#include <cmath>
#include <span>

namespace ridgeline {
namespace {

/// Every frame ends with an authentication tag of at least this size.
constexpr std::size_t min_tag_bytes = 4;

TrueTimeUs get_end_us(const Fault& fault) { return to_microseconds(fault.at_s + fault.duration_s); }

std::int64_t draw_exponential_us(RandomGenerator& random, double mean_s) {
  return to_microseconds(-mean_s * std::log1p(-random.draw_uniform()));
}

}  // namespace

RandomGenerator ForeignTraffic::derive_random(const Frame& frame, TrueTimeUs time_us) const {
  return RandomGenerator(scenario_->seed, RandomStream::foreign_traffic)
      .derive(frame.get_source_key())
      .derive(time_us);
}

void ForeignTraffic::handle_fault(const FaultStep& step) {
  const auto fault_index = static_cast<std::uint32_t>(step.fault_index);
  if (step.phase == FaultPhase::end) {
    std::erase_if(incidents_, [&](const SecondIncident& incident) {
      return incident.fault_index == fault_index;
    });
  }
  if (step.phase != FaultPhase::begin) {
    return;
  }
  const Fault& fault = scenario_->faults[fault_index];
  if (fault.kind == FaultKind::foreign_carrier) {
    queue_burst({0, 0, 0, fault.power_dbm, {}, FrameKind::carrier, fault_index}, step.time_us);
  } else if (fault.kind == FaultKind::stuck_transmitter) {
    for (const ConditionChange& change : step.changes) {
      const double power_dbm = scenario_->get_tx_power_dbm(change.radio, 0);
      queue_frame({change.radio,
                   step.time_us,
                   get_end_us(fault),
                   power_dbm,
                   {},
                   FrameKind::carrier,
                   fault_index});
    }
  } else if (fault.kind == FaultKind::second_incident) {
    incidents_.push_back({fault_index, {}});
    for (const ConditionChange& change : step.changes) {
      incidents_.back().radios.push_back(change.radio);
    }
  }
}

void ForeignTraffic::handle_own_frame(const Frame& frame) {
  for (const SecondIncident& incident : incidents_) {
    if (!std::ranges::binary_search(incident.radios, frame.sender)) {
      continue;
    }
    const std::int64_t delay_us = to_microseconds(scenario_->faults[incident.fault_index].delay_s);
    Frame copy = frame;
    copy.start_us += delay_us;
    copy.end_us += delay_us;
    copy.kind = FrameKind::foreign;
    copy.fault_index = incident.fault_index;
    // Under another key, the clear header is as valid as before, and the tag is a random one.
    RandomGenerator random = derive_random(copy, copy.start_us);
    for (std::uint8_t& byte :
         std::span(copy.payload).last(std::min(min_tag_bytes, copy.payload.size()))) {
      byte ^= static_cast<std::uint8_t>(1 + random.draw_index(UINT8_MAX));
    }
    queue_frame(std::move(copy));
  }
}

void ForeignTraffic::queue_frame(Frame frame) {
  if (frame.start_us < get_end_us(scenario_->faults[frame.fault_index])) {
    const std::pair key(frame.start_us, frame.get_source_key());
    frames_.emplace(key, std::move(frame));
  }
}

void ForeignTraffic::queue_burst(Frame carrier, TrueTimeUs gap_start_us) {
  const Fault& fault = scenario_->faults[carrier.fault_index];
  RandomGenerator random = derive_random(carrier, gap_start_us);
  carrier.kind = FrameKind::carrier;
  carrier.start_us =
      gap_start_us + draw_exponential_us(random, fault.burst_s * (1 - fault.duty) / fault.duty);
  const std::int64_t length_us =
      fault.duty < 1 ? 1 + draw_exponential_us(random, fault.burst_s) : end_of_time_us;
  carrier.end_us = std::min(carrier.start_us + length_us, get_end_us(fault));
  queue_frame(std::move(carrier));
}

Frame ForeignTraffic::take_next_frame() {
  return take_frame_until((get_next_start_us() / microseconds_per_second + 1) *
                          microseconds_per_second);
}

void ForeignTraffic::skip_to(TrueTimeUs time_us) {
  while (get_next_start_us() < time_us) {
    take_frame_until(time_us);
  }
}

Frame ForeignTraffic::take_frame_until(TrueTimeUs cut_us) {
  Frame frame = std::move(frames_.extract(frames_.begin()).mapped());
  if (frame.is_decodable()) {
    return frame;
  }
  if (frame.end_us > cut_us) {
    Frame remainder = frame;
    remainder.start_us = frame.end_us = cut_us;
    remainder.kind = FrameKind::continued_carrier;
    queue_frame(std::move(remainder));
  } else if (scenario_->faults[frame.fault_index].kind == FaultKind::foreign_carrier) {
    queue_burst(frame, frame.end_us);
  }
  return frame;
}

}  // namespace ridgeline
