#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "medium/test_scenario.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {

class ScriptedNode;

/// The handlers of every node in a test. Any of them may be empty.
struct Script {
  std::function<void(ScriptedNode&)> on_boot;
  std::function<void(ScriptedNode&)> on_timeout;
  std::function<void(ScriptedNode&)> on_sync;
  std::function<void(ScriptedNode&, const ReceivedFrame&)> on_frame;
  std::function<void(ScriptedNode&, const GnssSample&)> on_gnss_sample;
  std::function<void(ScriptedNode&, bool)> on_emergency;
  std::function<void(ScriptedNode&, bool is_sent)> on_transmit_result;
};

/// Runs a `Script`, and shows an empty map.
class ScriptedNode final : public Node {
 public:
  ScriptedNode(const Script& script, RadioId id, Platform& host)
      : radio_id(id), platform(host), script_(script) {}

  /// Transmits `size` bytes that each hold the radio's number.
  void transmit(LocalTimeUs start_us, std::size_t size = 18, std::uint8_t power_index = 0,
                std::optional<LocalTimeUs> idle_from_us = std::nullopt) {
    const std::vector<std::uint8_t> payload(size, static_cast<std::uint8_t>(radio_id));
    platform.transmit(
        {start_us, payload, power_index, false, {static_cast<float>(size)}, idle_from_us});
  }

  void handle_boot(LocalTimeUs time_us) override { call(script_.on_boot, time_us); }
  void handle_gnss_sample(LocalTimeUs time_us, const GnssSample& sample,
                          bool /*is_aboard*/) override {
    call(script_.on_gnss_sample, time_us, sample);
  }
  void handle_frame(LocalTimeUs time_us, const ReceivedFrame& frame) override {
    call(script_.on_frame, time_us, frame);
  }
  void handle_timeout(LocalTimeUs time_us) override {
    timeout_us = no_timeout;
    call(script_.on_timeout, time_us);
  }
  void handle_sync_result(LocalTimeUs time_us, bool /*is_durable*/) override {
    call(script_.on_sync, time_us);
  }
  void handle_transmit_result(LocalTimeUs time_us, LocalTimeUs /*start_us*/,
                              bool is_sent) override {
    call(script_.on_transmit_result, time_us, is_sent);
  }
  void handle_emergency(LocalTimeUs time_us, bool is_raised) override {
    call(script_.on_emergency, time_us, is_raised);
  }
  [[nodiscard]] LocalTimeUs get_next_timeout() const override { return timeout_us; }
  [[nodiscard]] LocalTimeUs get_earliest_channel_access(LocalTimeUs /*time_us*/) const override {
    return access_us;
  }
  void get_view(LocalTimeUs /*time_us*/, std::span<MapEntry> entries) const override {
    std::fill(entries.begin(), entries.end(), MapEntry{});
  }
  [[nodiscard]] bool fill_view_keys(LocalTimeUs /*time_us*/,
                                    std::span<ViewKey> keys) const override {
    std::ranges::fill(keys, ViewKey{1});
    return keyed_entry.has_value();
  }
  [[nodiscard]] MapEntry get_entry(LocalTimeUs /*time_us*/, RadioId /*subject*/) const override {
    return keyed_entry.value_or(MapEntry{});
  }
  [[nodiscard]] bool is_relay() const override { return radio_id == 1; }

  RadioId radio_id;
  Platform& platform;
  LocalTimeUs now_us = 0;
  /// If set, the node has view keys, which all stand for this entry.
  std::optional<MapEntry> keyed_entry;
  LocalTimeUs timeout_us = no_timeout;
  LocalTimeUs access_us = 0;

 private:
  template <typename Handler, typename... Arguments>
  void call(const Handler& handler, LocalTimeUs time_us, const Arguments&... arguments) {
    if (time_us < now_us) {
      throw std::logic_error("now_us decreased");
    }
    now_us = time_us;
    if (handler) {
      handler(*this, arguments...);
    }
  }

  const Script& script_;
};

/// The airtime of `ScriptedNode::transmit`'s default size.
inline constexpr std::int64_t frame_airtime_us = 10'000;

/// Returns radios 100 m from radio 0, with exact clocks, so that local time is time since boot.
inline Scenario make_exact_scenario(std::size_t radio_count, IncidentTimeS duration_s,
                                    std::vector<Fault> faults = {}) {
  Scenario scenario = make_static_scenario(make_star_positions(radio_count - 1, 100), duration_s);
  scenario.gnss.drift_ppm = 0;
  scenario.radio.rssi_bias_db = 0;
  scenario.radio.rssi_noise_db = 0;
  scenario.faults = std::move(faults);
  return scenario;
}

inline SimulationOptions make_options(std::uint32_t thread_count) {
  SimulationOptions options;
  options.thread_count = thread_count;
  return options;
}

inline Report run_script(const Scenario& scenario, const Script& script,
                         const SimulationOptions& options = make_options(1)) {
  const auto create_node = [&script](const Provisioning& provisioning, Platform& platform) {
    return std::make_unique<ScriptedNode>(script, provisioning.radio_id, platform);
  };
  const Predictor hold = [](const Fix& fix, IncidentTimeS /*time_s*/) { return fix.position; };
  return run_simulation(scenario, SimulatedProtocol{"script", create_node, hold}, options);
}

}  // namespace ridgeline
