#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/state/map_view.hpp"
#include "protocol/tracking/limit_alert.hpp"
#include "protocol/wire/frame_link.hpp"

namespace ridgeline::core {

/// Floods each `LimitAlert` at once, in frames without a slot, and applies it to the map until a
/// later report is shown. A radio omits an alert that enough neighbors have just sent.
class AlertExchange {
 public:
  /// Bounds the load if everyone breaks the limits. Further radios wait for their next report.
  static constexpr std::size_t capacity = 24;

  AlertExchange(const Context& context, const GnssClock& clock, FrameLink& link,
                const MapView& view)
      : context_(context), clock_(clock), link_(link), view_(view) {
    alerts_.reserve(capacity);
  }

  /// Alerts if this radio's last report, `own_track`, does not cover its sample of `time_s`.
  void check_sample(LocalTimeUs now_us, const Track& own_track, const SampleFilter& filter,
                    IncidentTimeS time_s);
  /// Returns true if `payload` is an authentic alert frame. News is forwarded after at least
  /// `min_delay_us`; see `Node::get_earliest_channel_access`.
  bool receive_frame(LocalTimeUs now_us, std::span<const std::uint8_t> payload,
                     LocalTimeUs min_delay_us);
  [[nodiscard]] LocalTimeUs get_next_timeout() const { return send_us_; }
  void handle_timeout(LocalTimeUs now_us);
  void handle_clock_step() { alerts_.clear(); }
  /// Widens those of `entries` that an alert concerns. The first one is that of `first_subject`.
  void widen_entries(std::span<MapEntry> entries, RadioId first_subject = 0) const;
  /// Makes the keys of the entries that it may widen unique to this radio.
  void update_view_keys(std::span<ViewKey> keys) const;

 private:
  struct HeldAlert {
    LimitAlert alert;
    /// The number of intervals in which it is still to be sent.
    std::uint8_t remaining_count = 0;
    /// The number of copies heard in this interval.
    std::uint8_t copy_count = 0;
  };

  [[nodiscard]] bool is_superseded(const LimitAlert& alert) const {
    return view_.get_shown_sample_time_s(alert.subject) >= alert.time_s;
  }
  [[nodiscard]] bool is_expired(LocalTimeUs now_us, const LimitAlert& alert) const;
  [[nodiscard]] LocalTimeUs get_repayment_us(std::int64_t airtime_us) const;
  /// Returns true if the alert is news, and is held.
  bool merge_alert(LocalTimeUs now_us, const LimitAlert& alert);

  const Context& context_;
  const GnssClock& clock_;
  FrameLink& link_;
  const MapView& view_;
  std::vector<HeldAlert> alerts_;
  LocalTimeUs send_us_ = no_timeout;
  /// When the pauses for all frames so far have passed.
  LocalTimeUs repaid_us_ = 0;
};

}  // namespace ridgeline::core
