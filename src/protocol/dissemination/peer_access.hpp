#pragma once

#include "protocol/dissemination/medium_access.hpp"
#include "protocol/dissemination/peer_requester.hpp"
#include "protocol/dissemination/peer_responder.hpp"

namespace ridgeline::core {

/// Sends requests and replies in the relay slots that stay idle around this radio. They start in
/// a later turn than a relay's frame would, and sense the carrier first.
class PeerAccess {
 public:
  /// A received frame causes no frame within this time.
  static constexpr std::int64_t min_delay_us = 10'000;

  /// `digest` is a buffer that other components use too.
  PeerAccess(const Context& context, FrameLink& link, const MediumAccess& access,
             PeerRequester& requester, PeerResponder& responder, NoticeQueue& notices,
             Digest& digest)
      : context_(context),
        link_(link),
        access_(access),
        requester_(requester),
        responder_(responder),
        notices_(notices),
        digest_(digest) {}

  void start_cycle(Cycle cycle);
  void cancel_frames();
  /// Call after merging the frame, which is in the digest.
  void record_received(LocalTimeUs now_us, RadioId sender, const PeerHeader& header);
  void handle_timeout(LocalTimeUs now_us);
  /// Reports the outcome of the last frame, if it was conditional.
  void handle_result(LocalTimeUs now_us, bool is_sent);
  [[nodiscard]] LocalTimeUs get_next_timeout() const { return timeout_us_; }
  /// Call when the slots have moved on the local clock.
  void update_timeout();

 private:
  /// Returns one of the `window_count` slots that follow `skipped_count` others from now.
  [[nodiscard]] std::optional<Slot> draw_slot(LocalTimeUs now_us, int skipped_count,
                                              int window_count, bool is_answer) const;
  [[nodiscard]] int get_window() const;
  void defer_frame(LocalTimeUs now_us, bool is_reply);
  void plan_reply(LocalTimeUs now_us, int skipped_count);

  const Context& context_;
  FrameLink& link_;
  const MediumAccess& access_;
  PeerRequester& requester_;
  PeerResponder& responder_;
  NoticeQueue& notices_;
  Digest& digest_;
  Cycle cycle_ = 0;
  /// The number of slots among which the next request draws, before its limits.
  int window_ = 0;
  std::optional<Slot> request_slot_;
  std::optional<Slot> reply_slot_;
  LocalTimeUs timeout_us_ = no_timeout;
  PeerHeader sent_header_;
};

}  // namespace ridgeline::core
