#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "medium/channel.hpp"
#include "protocol/node.hpp"
#include "topology.hpp"

namespace ridgeline::time_table {

enum DelayCause : std::uint8_t { own_slot, forwarding_slot, airtime, decoding, repair, sync };
inline constexpr std::array<std::string_view, 6> delay_cause_names = {
    "own slot", "forwarding slot", "airtime", "enough to decode", "repair", "sync"};

/// How the last hop carried a report.
enum Route : std::uint8_t { direct, plain, parity, anchor };
inline constexpr std::array<std::string_view, 4> route_names = {"direct", "plain", "parity",
                                                                "repair"};

/// The path of one report from its GNSS sample to one radio.
struct Delivery {
  /// The sum over the path is the delay.
  std::array<double, delay_cause_names.size()> delays_s{};
  int frame_count = 0;
  Route route = direct;
  /// The time at which the node's table held the report.
  double held_s = never_s;
};

/// Follows one report from radio to radio. A hop lasts from the time at which its sender held the
/// report to the time at which its receiver did. It is divided at the first frame that offered it.
class DelayTracer {
 public:
  DelayTracer(std::size_t radio_count, RadioId subject, IncidentTimeS time_s);

  /// `frame` is the last one that `radio` received. `time_s` may be that of a later report.
  void record_event(RadioId radio, const Frame& frame, TrueTimeUs now_us, IncidentTimeS time_s,
                    ReportEvent event);
  /// Returns the path to `radio`, whose map showed the report at `shown_s`.
  [[nodiscard]] std::optional<Delivery> find_delivery(RadioId radio, double shown_s) const;

 private:
  struct Offer {
    RadioId sender = 0;
    double start_s = 0;
    double end_s = 0;
  };
  struct Receiver {
    Delivery delivery;
    std::optional<Offer> first_offer;
    Route route = plain;
    /// The time from which the node had the report, maybe without its base.
    double stored_s = never_s;
    /// The time of the last anchor that gave the report its base.
    TrueTimeUs base_repaired_us = -1;
  };

  void record_arrival(Receiver& receiver, const Offer& offer, double now_s) const;
  [[nodiscard]] Route get_verbatim_route(const Frame& frame) const {
    return frame.sender == subject_ ? direct : plain;
  }

  RadioId subject_;
  IncidentTimeS time_s_;
  std::vector<Receiver> receivers_;
};

}  // namespace ridgeline::time_table
