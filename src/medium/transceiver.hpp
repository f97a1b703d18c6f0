#pragma once

#include <cstdint>
#include <vector>

#include "medium/time.hpp"
#include "protocol/provisioning.hpp"

namespace ridgeline {

/// Whether a radio's receiver was available for a whole frame.
enum class ReceiverState : std::uint8_t { listening, asleep, transmitting };

/// One radio's half-duplex hardware and its battery. `now_us` never decreases between calls.
/// It starts asleep, and draws `base_mw` from time 0 whether or not the radio runs.
class Transceiver {
 public:
  Transceiver(const RadioParameters& radio, const Budget& budget);

  /// Reception is possible from one turnaround after waking.
  void set_listening(TrueTimeUs now_us, bool is_listening);
  /// Requires that `start_us` is not before `get_queue_end_us`.
  void queue_transmission(TrueTimeUs start_us, TrueTimeUs end_us, double power_dbm);
  /// Removes the queued frame with `start_us`, which must not have started.
  void cancel_transmission(TrueTimeUs start_us);
  /// Applies a crash or a pause: sleeps, and cancels the frames that start at or after `now_us`.
  void stop(TrueTimeUs now_us);
  /// From a call with true until one with false, the battery is full.
  void set_battery_change(TrueTimeUs now_us, bool is_changing);
  /// Charges the energy of one storage sync.
  void charge_sync();

  /// Returns the state over [`start_us`, `end_us`). Call it before any other method is called with
  /// a time after `end_us`.
  [[nodiscard]] ReceiverState get_receiver_state(TrueTimeUs start_us, TrueTimeUs end_us) const;
  [[nodiscard]] bool is_listening() const { return is_listening_; }
  /// Returns the end of the last frame queued.
  [[nodiscard]] TrueTimeUs get_queue_end_us() const {
    return transmissions_.empty() ? last_end_us_ : transmissions_.back().end_us;
  }
  [[nodiscard]] double get_used_energy_j(TrueTimeUs now_us);
  /// Returns the remaining share of `battery_wh`, at least 0.
  [[nodiscard]] double get_battery_share(TrueTimeUs now_us);

 private:
  struct QueuedTransmission {
    TrueTimeUs start_us = 0;
    TrueTimeUs end_us = 0;
    double draw_mw = 0;
  };

  void integrate_energy(TrueTimeUs now_us);
  void charge_until(TrueTimeUs time_us, double draw_mw);

  TrueTimeUs ready_us_ = end_of_time_us;
  /// End of the newest frame that is no longer in `transmissions_`.
  TrueTimeUs last_end_us_ = -end_of_time_us;
  std::int64_t turnaround_us_;
  std::vector<QueuedTransmission> transmissions_;
  bool is_listening_ = false;
  TrueTimeUs charged_until_us_ = 0;
  /// Excludes `base_mw`.
  double used_energy_nj_ = 0;
  /// `initial_charge` is the share when `replaced_energy_j_` had been used.
  Budget budget_;
  double replaced_energy_j_ = 0;
  bool is_changing_battery_ = false;
};

/// Returns `turnaround_ms`, rounded to the nearest microsecond.
inline std::int64_t get_turnaround_us(const RadioParameters& radio) {
  return to_microseconds(radio.turnaround_ms / 1000);
}

}  // namespace ridgeline
