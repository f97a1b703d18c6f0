#include "medium/transceiver.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ridgeline {
namespace {

constexpr double sync_energy_nj = 0.5e6;
constexpr double joules_per_watt_hour = 3600;

}  // namespace

Transceiver::Transceiver(const RadioParameters& radio, const Budget& budget)
    : turnaround_us_(get_turnaround_us(radio)), budget_(budget) {}

void Transceiver::set_listening(TrueTimeUs now_us, bool is_listening) {
  if (is_listening != is_listening_) {
    integrate_energy(now_us);
    is_listening_ = is_listening;
    ready_us_ = is_listening ? now_us + turnaround_us_ : end_of_time_us;
  }
}

void Transceiver::queue_transmission(TrueTimeUs start_us, TrueTimeUs end_us, double power_dbm) {
  const double radiated_mw = std::pow(10, power_dbm / 10);
  transmissions_.push_back(
      {start_us, end_us, budget_.transmit_mw + radiated_mw / budget_.amplifier_efficiency});
}

void Transceiver::cancel_transmission(TrueTimeUs start_us) {
  std::erase_if(transmissions_, [start_us](const QueuedTransmission& queued) {
    return queued.start_us == start_us;
  });
}

void Transceiver::stop(TrueTimeUs now_us) {
  integrate_energy(now_us);
  set_listening(now_us, false);
  std::erase_if(transmissions_,
                [now_us](const QueuedTransmission& queued) { return queued.start_us >= now_us; });
}

void Transceiver::charge_sync() { used_energy_nj_ += sync_energy_nj; }

ReceiverState Transceiver::get_receiver_state(TrueTimeUs start_us, TrueTimeUs end_us) const {
  if (ready_us_ > start_us) {
    return ReceiverState::asleep;
  }
  const auto overlaps = [&](const QueuedTransmission& queued) {
    return queued.start_us - turnaround_us_ < end_us && queued.end_us + turnaround_us_ > start_us;
  };
  const bool is_blocked = last_end_us_ + turnaround_us_ > start_us ||
                          std::any_of(transmissions_.begin(), transmissions_.end(), overlaps);
  return is_blocked ? ReceiverState::transmitting : ReceiverState::listening;
}

double Transceiver::get_used_energy_j(TrueTimeUs now_us) {
  integrate_energy(now_us);
  return (used_energy_nj_ + budget_.base_mw * static_cast<double>(now_us)) * 1e-9;
}

void Transceiver::set_battery_change(TrueTimeUs now_us, bool is_changing) {
  if (std::exchange(is_changing_battery_, is_changing) && !is_changing) {
    budget_.initial_charge = 1;
    replaced_energy_j_ = get_used_energy_j(now_us);
  }
}

double Transceiver::get_battery_share(TrueTimeUs now_us) {
  if (is_changing_battery_) {
    return 1;
  }
  return std::max(0.0, budget_.initial_charge - (get_used_energy_j(now_us) - replaced_energy_j_) /
                                                    (budget_.battery_wh * joules_per_watt_hour));
}

void Transceiver::integrate_energy(TrueTimeUs now_us) {
  const double idle_mw = is_listening_ ? budget_.receive_mw : 0;
  auto queued = transmissions_.begin();
  for (; queued != transmissions_.end(); ++queued) {
    charge_until(std::min(now_us, queued->start_us - turnaround_us_), idle_mw);
    charge_until(std::min(now_us, queued->start_us), budget_.receive_mw);
    charge_until(std::min(now_us, queued->end_us), queued->draw_mw);
    if (queued->end_us > now_us) {
      break;
    }
    last_end_us_ = queued->end_us;
  }
  transmissions_.erase(transmissions_.begin(), queued);
  charge_until(now_us, idle_mw);
}

void Transceiver::charge_until(TrueTimeUs time_us, double draw_mw) {
  if (time_us > charged_until_us_) {
    used_energy_nj_ += draw_mw * static_cast<double>(time_us - charged_until_us_);
    charged_until_us_ = time_us;
  }
}

}  // namespace ridgeline
