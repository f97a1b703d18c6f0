#pragma once

#include <algorithm>

#include "protocol/dissemination/correction_exchange.hpp"
#include "protocol/dissemination/flag_exchange.hpp"
#include "protocol/node/radio_state.hpp"
#include "protocol/node/unslotted_exchange.hpp"

namespace ridgeline::core {

/// The flag, table and correction frames of the protocols that elect relays.
class LegacyExchange final : public UnslottedExchange {
 public:
  LegacyExchange(RadioState& radio, const Node& node)
      : node_(node),
        flags_(radio.context, radio.link, radio.table, radio.emergency),
        corrections_(radio.context, radio.clock, radio.link) {}

  void handle_boot() override { flags_.handle_boot(); }
  void announce_request(LocalTimeUs now_us) override { flags_.announce_request(now_us); }
  void update_timers(LocalTimeUs now_us) override {
    flags_.update_timers(now_us, node_.is_relay());
    corrections_.update_timer(now_us);
  }
  bool receive_frame(LocalTimeUs now_us, const ReceivedFrame& frame) override {
    return flags_.receive_frame(now_us, frame) || corrections_.receive_frame(now_us, frame.payload);
  }
  void handle_timeout(LocalTimeUs now_us, std::optional<IncidentTimeS> now_s) override {
    if (now_us >= corrections_.get_next_timeout()) {
      corrections_.handle_timeout(now_us);
    }
    if (now_us >= flags_.get_next_timeout()) {
      flags_.handle_timeout(now_us, now_s);
    }
  }
  void handle_transmit_result(LocalTimeUs /*now_us*/, LocalTimeUs start_us, bool is_sent) override {
    flags_.handle_transmit_result(start_us, is_sent);
  }
  [[nodiscard]] LocalTimeUs get_next_timeout() const override {
    return std::min(flags_.get_next_timeout(), corrections_.get_next_timeout());
  }
  [[nodiscard]] LocalTimeUs get_min_delay_us() const override { return FlagExchange::min_delay_us; }

 private:
  const Node& node_;
  FlagExchange flags_;
  CorrectionExchange corrections_;
};

}  // namespace ridgeline::core
