#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/node/radio_state.hpp"
#include "protocol/reconciliation/airtime_share.hpp"
#include "protocol/reconciliation/throttle.hpp"
#include "protocol/wire/flag_frame.hpp"

namespace ridgeline::core {

/// Announces the radio's own notice in flag frames until another radio echoes it, and echoes the
/// announcements of its neighbors.
class Announcer {
 public:
  Announcer(RadioState& radio, const Throttle& throttle, AirtimeShare& airtime);

  /// Makes the announcement due at once. Call after a new request.
  void announce_request(LocalTimeUs now_us);
  /// Follows changes of the own notice. Call at least once a second.
  void update_announcement(LocalTimeUs now_us);
  void receive_message(LocalTimeUs now_us, const FlagMessage& message);

  [[nodiscard]] LocalTimeUs get_due_us() const;
  /// Returns `nullopt`, and postpones `get_due_us`, if there is nothing to send now. `now_s` is the
  /// time of a verified clock.
  std::optional<FlagMessage> find_message(LocalTimeUs now_us, std::optional<IncidentTimeS> now_s);
  void record_sent(LocalTimeUs now_us, const FlagMessage& message);

 private:
  struct Echo {
    RadioId subject = 0;
    std::uint32_t challenge = 0;
    LocalTimeUs due_us = 0;
    std::uint64_t announced_version = 0;
  };

  void receive_own_message(const FlagMessage& message);
  void cancel_echo(const FlagMessage& echo);
  std::optional<FlagMessage> find_announcement(LocalTimeUs now_us);
  /// Returns true, and draws a new challenge, if the own notice has changed since the last call.
  bool track_own_notice();
  void schedule_repetition(LocalTimeUs now_us);
  [[nodiscard]] LocalTimeUs get_drain_time_us(int load) const;
  void record_load(LocalTimeUs now_us);
  [[nodiscard]] bool is_load_above(LocalTimeUs now_us, int load) const {
    return drained_us_ - now_us > get_drain_time_us(load);
  }

  RadioState& radio_;
  OwnEmergency& own_;
  const Throttle& throttle_;
  AirtimeShare& airtime_;
  /// When the leaky bucket of heard and sent flag frames is empty.
  LocalTimeUs drained_us_ = 0;

  Notice announced_notice_;
  /// Empty until the radio has a notice.
  std::optional<std::uint32_t> challenge_;
  LocalTimeUs announcement_us_ = no_timeout;
  LocalTimeUs interval_us_ = 0;
  /// Set after the announcement of a raise whose sync had not ended.
  LocalTimeUs sync_poll_us_ = no_timeout;
  int skipped_count_ = 0;

  /// It never grows beyond its initial capacity.
  std::vector<Echo> echoes_;
};

}  // namespace ridgeline::core
