#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/dissemination/notice_reconciler.hpp"
#include "protocol/state/own_emergency.hpp"
#include "protocol/wire/flag_frame.hpp"
#include "protocol/wire/frame_link.hpp"

namespace ridgeline::core {

/// Delivers emergency flags in flag frames, which need no GNSS time, slot or relay. It announces
/// the radio's own notice until it is echoed, echoes the neighbors' announcements, and runs the
/// `NoticeReconciler`.
class FlagExchange {
 public:
  static constexpr LocalTimeUs min_delay_us = min_flag_delay_us;

  FlagExchange(const Context& context, FrameLink& link, SubjectTable& table, OwnEmergency& own);

  /// Call when the table has been loaded from storage.
  void handle_boot() { reconciler_.handle_boot(); }
  /// Sends the own notice at once. Call after a new request.
  void announce_request(LocalTimeUs now_us);
  /// Follows changes of the own notice and of the clock. Call at least once a second.
  void update_timers(LocalTimeUs now_us, bool is_relay);
  /// Returns false unless `frame` is an authentic flag or table frame.
  bool receive_frame(LocalTimeUs now_us, const ReceivedFrame& frame);
  /// `now_s` is the time of a verified clock.
  void handle_timeout(LocalTimeUs now_us, std::optional<IncidentTimeS> now_s);
  void handle_transmit_result(LocalTimeUs start_us, bool is_sent);
  [[nodiscard]] LocalTimeUs get_next_timeout() const { return next_timeout_us_; }

 private:
  struct Echo {
    RadioId subject = 0;
    std::uint32_t challenge = 0;
    LocalTimeUs due_us = 0;
    std::uint64_t announced_version = 0;
  };
  /// A message that is due and waits for an idle channel.
  struct Attempt {
    FlagMessage message;
    LocalTimeUs retry_us = 0;
    int deferral_count = 0;
    /// Another radio has sent the same echo.
    bool is_cancelled = false;
    /// The start of its conditional frame, if the host has yet to report the result.
    std::optional<LocalTimeUs> start_us = std::nullopt;
  };

  void receive_own_message(const FlagMessage& message);
  void receive_other_message(LocalTimeUs now_us, const FlagMessage& message);
  void queue_echo(LocalTimeUs now_us, const FlagMessage& announcement);
  void update_announcement(LocalTimeUs now_us);

  std::optional<FlagMessage> take_announcement(LocalTimeUs now_us);
  std::optional<FlagMessage> take_echo(LocalTimeUs now_us, std::optional<IncidentTimeS> now_s);
  void run_attempt(LocalTimeUs now_us, Attempt& attempt);
  void finish_attempt(const FlagMessage& message);

  /// Returns true, and draws a new challenge, if the own notice has changed since the last call.
  bool track_own_notice();
  [[nodiscard]] LocalTimeUs draw_announcement_delay_us(LocalTimeUs now_us) const;
  [[nodiscard]] LocalTimeUs get_drain_time_us(int load) const;
  void record_load(LocalTimeUs now_us);
  [[nodiscard]] bool is_load_above(LocalTimeUs now_us, int load) const;
  void update_next_timeout();

  const Context& context_;
  FrameLink& link_;
  SubjectTable& table_;
  OwnEmergency& own_;
  FlagFrameCodec codec_;
  NoticeReconciler reconciler_;
  LocalTimeUs next_timeout_us_ = no_timeout;
  std::optional<Attempt> attempt_;
  /// When the leaky bucket of heard and sent flag frames is empty.
  LocalTimeUs drained_us_ = 0;

  Notice announced_notice_;
  /// Empty until the radio has a notice.
  std::optional<std::uint32_t> challenge_;
  LocalTimeUs announcement_us_ = no_timeout;
  LocalTimeUs announcement_interval_us_ = 0;
  /// Set after the announcement of a raise whose sync had not ended.
  LocalTimeUs sync_poll_us_ = no_timeout;
  int skipped_count_ = 0;

  /// It never grows beyond its initial capacity.
  std::vector<Echo> echoes_;
};

}  // namespace ridgeline::core
