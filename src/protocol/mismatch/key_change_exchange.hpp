#pragma once

#include <optional>
#include <span>

#include "protocol/node/radio_state.hpp"

namespace ridgeline::core {

/// Tells a radio that it lacks a scheduled key. Radios that have one send a *key change frame*
/// under the key before it, about one a minute in each neighborhood. It states the change's time
/// and a check value of its key. Without a schedule, a radio is silent and draws no random number.
class KeyChangeExchange {
 public:
  explicit KeyChangeExchange(RadioState& radio) : radio_(radio) {}

  /// Call at the boot, and after a change of the schedule.
  void restart(LocalTimeUs now_us);
  /// Returns true if `payload` is an authentic key change frame. It only postpones the timeout.
  bool receive_frame(LocalTimeUs now_us, std::span<const std::uint8_t> payload);
  [[nodiscard]] LocalTimeUs get_next_timeout() const { return send_us_; }
  void handle_timeout(LocalTimeUs now_us);
  /// Sets `missing_key_time_s`. After that time, an echo proves no delivery to the mesh.
  void update_status(LocalTimeUs now_us, NodeStatus& status) const;

 private:
  void postpone_frame(LocalTimeUs now_us);

  RadioState& radio_;
  LocalTimeUs send_us_ = no_timeout;
  /// The last change that this radio has heard of and lacks, and when and under which key.
  std::optional<IncidentTimeS> missing_time_s_;
  LocalTimeUs heard_us_ = 0;
  std::size_t heard_key_index_ = 0;
};

}  // namespace ridgeline::core
