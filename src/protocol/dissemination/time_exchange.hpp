#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "protocol/wire/frame_link.hpp"
#include "protocol/wire/marked_frame.hpp"

namespace ridgeline::core {

/// A reading of the incident's time that a neighbor has supplied.
struct MeshTime {
  /// Has only the times.
  GnssSample sample;
  /// What its error may exceed `GnssLimits::time_error_us` by.
  std::int64_t excess_error_us = 0;
};

/// Gives a radio without GNSS the time of a neighbor that has a verified GNSS time.
///
/// A reply repeats the request's random nonce, so no recording answers a request. It states when
/// the request began and when the reply did, which bounds the time from both sides. A delay of
/// either frame so widens the error bound, and cannot shift the time beyond it.
class TimeExchange {
 public:
  TimeExchange(const Context& context, const GnssClock& clock, FrameLink& link)
      : context_(context), clock_(clock), link_(link) {}

  /// Call at the boot, for each GNSS sample, and when the clock has accepted a `MeshTime`.
  void postpone_request(LocalTimeUs now_us);
  /// Returns true if `frame` is an authentic request or reply. It has no effect before
  /// `min_delay_us`; see `Node::get_earliest_channel_access`.
  bool receive_frame(LocalTimeUs now_us, const ReceivedFrame& frame, LocalTimeUs min_delay_us);
  [[nodiscard]] LocalTimeUs get_next_timeout() const {
    return std::min({request_us_, reply_us_, update_us_});
  }
  /// Returns the time from a reply, once that is due.
  std::optional<MeshTime> handle_timeout(LocalTimeUs now_us);

 private:
  struct Request {
    std::uint64_t nonce = 0;
    LocalTimeUs start_us = 0;
    std::size_t key_index = 0;
  };

  [[nodiscard]] bool can_reply(LocalTimeUs now_us) const;
  void receive_request(LocalTimeUs now_us, const Request& request, LocalTimeUs min_delay_us);
  void receive_reply(LocalTimeUs now_us, LocalTimeUs start_us, const MarkedFrame& reply,
                     LocalTimeUs min_delay_us);
  /// Returns the frame's start, or else sets `retry_us`.
  std::optional<LocalTimeUs> send_frame(LocalTimeUs now_us, const MarkedFrame& frame,
                                        std::size_t key_index, LocalTimeUs& retry_us);
  void send_request(LocalTimeUs now_us);
  void send_reply(LocalTimeUs now_us);

  const Context& context_;
  const GnssClock& clock_;
  FrameLink& link_;
  /// This radio's unanswered request, and the one that it is to answer at `reply_us_`.
  std::optional<Request> own_request_;
  Request heard_request_;
  /// Setting the clock can start a frame, so it waits like one until `update_us_`.
  MeshTime time_;
  LocalTimeUs update_us_ = no_timeout;
  LocalTimeUs request_us_ = no_timeout;
  LocalTimeUs reply_us_ = no_timeout;
  LocalTimeUs next_reply_us_ = 0;
  int unanswered_count_ = 0;
};

}  // namespace ridgeline::core
