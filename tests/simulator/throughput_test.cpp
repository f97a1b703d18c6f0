#include <gtest/gtest.h>

#include <cmath>

#include "simulator/scripted_node.hpp"

namespace ridgeline {
namespace {

constexpr std::size_t sender_count = 200;
constexpr IncidentTimeS duration_s = 300;

enum class Access : std::uint8_t { pure, slotted, carrier_sense };

/// Returns the share of the time for which radio 0 receives frames, when equidistant senders make
/// `load` Poisson attempts per frame time.
double measure_throughput(Access access, double load) {
  const auto schedule_attempt = [&](ScriptedNode& node) {
    const double uniform = static_cast<double>(node.platform.get_random() >> 11U) * 0x1p-53;
    const double delay_us = -std::log1p(-uniform) * frame_airtime_us * sender_count / load;
    node.timeout_us = node.now_us + std::max(std::llround(delay_us), 2LL * frame_airtime_us);
  };
  double received_count = 0;
  Script script;
  script.on_boot = [&](ScriptedNode& node) {
    node.platform.set_listening(true);
    if (node.radio_id != 0) {
      schedule_attempt(node);
    }
  };
  script.on_timeout = [&](ScriptedNode& node) {
    const LocalTimeUs start_us = node.now_us + 1000;
    if (access == Access::slotted) {
      node.transmit((start_us / frame_airtime_us + 1) * frame_airtime_us);
    } else if (access == Access::pure || !node.platform.is_channel_busy()) {
      node.transmit(start_us);
    }
    schedule_attempt(node);
  };
  script.on_frame = [&](ScriptedNode& node, const ReceivedFrame& /*frame*/) {
    received_count += node.radio_id == 0 ? 1 : 0;
  };
  run_script(make_exact_scenario(sender_count + 1, duration_s), script);
  return received_count * to_seconds(frame_airtime_us) / duration_s;
}

TEST(Throughput, PureAlohaMatchesTheClosedForm) {
  for (const double load : {0.1, 0.5, 1.0}) {
    EXPECT_NEAR(measure_throughput(Access::pure, load), load * std::exp(-2 * load), 0.008) << load;
  }
}

TEST(Throughput, SlottedAlohaMatchesTheClosedForm) {
  for (const double load : {0.5, 1.0}) {
    EXPECT_NEAR(measure_throughput(Access::slotted, load), load * std::exp(-load), 0.01) << load;
  }
}

TEST(Throughput, NonPersistentCarrierSenseMatchesKleinrockAndTobagi) {
  // The turnaround plus `carrier_sense_us` has the role of their propagation delay.
  constexpr double delay = 0.14;
  for (const double load : {1.0, 3.0}) {
    const double success = std::exp(-delay * load);
    EXPECT_NEAR(measure_throughput(Access::carrier_sense, load),
                load * success / (load * (1 + 2 * delay) + success), 0.01)
        << load;
  }
}

}  // namespace
}  // namespace ridgeline
