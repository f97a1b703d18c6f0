#pragma once

#include <optional>

#include "protocol/node.hpp"

namespace ridgeline::core {

/// The part of a node that sends and receives flags and other state in frames without a slot.
class UnslottedExchange {
 public:
  virtual ~UnslottedExchange() = default;

  /// Call when the table has been loaded from storage.
  virtual void handle_boot() {}
  /// Sends the own notice at once. Call after a new request.
  virtual void announce_request(LocalTimeUs now_us) = 0;
  /// Call at least once a second.
  virtual void update_timers(LocalTimeUs now_us) = 0;
  /// Returns false unless `frame` is an authentic frame of this exchange.
  virtual bool receive_frame(LocalTimeUs now_us, const ReceivedFrame& frame) = 0;
  /// Call at or after `get_next_timeout`. `now_s` is the time of a verified clock.
  virtual void handle_timeout(LocalTimeUs now_us, std::optional<IncidentTimeS> now_s) = 0;
  virtual void handle_transmit_result(LocalTimeUs now_us, LocalTimeUs start_us, bool is_sent) = 0;
  [[nodiscard]] virtual LocalTimeUs get_next_timeout() const = 0;
  /// Returns the least time from a frame or a tick to a frame that it causes.
  [[nodiscard]] virtual LocalTimeUs get_min_delay_us() const = 0;
};

}  // namespace ridgeline::core
