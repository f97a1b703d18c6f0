// Simulates a scenario in which one radio keeps its state in a model of NOR flash. Prints the wear
// and the stalls, and records that radio's calls for a replay by examples/cortex-m4.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <fstream>
#include <numeric>

#include "protocol/harness/flash_radio.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

struct Arguments {
  std::string scenario_path;
  std::vector<std::string> overrides;
  std::optional<RadioId> radio;
  std::size_t sector_count = 256;
  std::int64_t erase_slice_us = example::FlashModel::default_erase_slice_us;
  std::string trace_path;
  std::string write_log_path;
  SimulationOptions simulation;
};

/// Sums the payload that each radio sends and receives.
class TrafficCounter final : public NodeObserver, public SimulationObserver {
 public:
  explicit TrafficCounter(std::size_t radio_count)
      : sent_byte_counts_(radio_count), received_byte_counts_(radio_count) {}

  /// Returns the radio that has received most, among the tenth that has sent most.
  [[nodiscard]] RadioId find_busiest_relay() const {
    std::vector<RadioId> radios(sent_byte_counts_.size());
    std::iota(radios.begin(), radios.end(), 0);
    std::ranges::stable_sort(radios, std::greater(),
                             [this](RadioId radio) { return sent_byte_counts_[radio]; });
    radios.resize(radios.size() / 10 + 1);
    return std::ranges::max(radios, {},
                            [this](RadioId radio) { return received_byte_counts_[radio]; });
  }

 private:
  void handle_frame(const SentFrame& frame) override {
    sent_byte_counts_[frame.radio] += frame.payload_bytes;
  }
  void handle_reception(RadioId radio, const Frame& frame) override {
    received_byte_counts_[radio] += frame.payload.size();
  }
  void handle_sync_start(RadioId /*radio*/) override {}
  void handle_own_report(RadioId /*radio*/, IncidentTimeS /*time_s*/) override {}
  void handle_report_event(RadioId /*radio*/, TrueTimeUs /*now_us*/, RadioId /*subject*/,
                           IncidentTimeS /*time_s*/, ReportEvent /*event*/) override {}

  std::vector<std::uint64_t> sent_byte_counts_;
  std::vector<std::uint64_t> received_byte_counts_;
};

RadioId find_busiest_relay(const Scenario& scenario, const Protocol& protocol,
                           SimulationOptions options) {
  TrafficCounter counter(scenario.get_radio_count());
  options.observers = {&counter};
  options.node_observer = &counter;
  run_simulation(scenario, protocol, options);
  return counter.find_busiest_relay();
}

/// Returns null for an empty `path`.
std::unique_ptr<std::ofstream> open_output_file(const std::string& path) {
  if (path.empty()) {
    return nullptr;
  }
  auto file = std::make_unique<std::ofstream>(path, std::ios::binary);
  if (!*file) {
    throw std::runtime_error(fmt::format("{}: cannot open the file for writing", path));
  }
  return file;
}

void record_relay(const Arguments& arguments) {
  const Scenario scenario = load_scenario(arguments.scenario_path, arguments.overrides);
  const Protocol protocol(default_protocol_name, scenario.protocol_settings);
  protocol.check_scenario(scenario, arguments.simulation.transmit_lead_us);
  const std::size_t radio_count = scenario.get_radio_count();
  if (arguments.sector_count < LogStore::get_min_sector_count(radio_count) ||
      arguments.radio.value_or(0) >= radio_count) {
    throw std::invalid_argument(fmt::format("--sectors must be at least {}, and --radio below {}",
                                            LogStore::get_min_sector_count(radio_count),
                                            radio_count));
  }
  const auto trace = open_output_file(arguments.trace_path);
  const auto write_log = open_output_file(arguments.write_log_path);
  const RadioId radio = arguments.radio
                            ? *arguments.radio
                            : find_busiest_relay(scenario, protocol, arguments.simulation);
  example::FlashModel flash(arguments.sector_count, arguments.erase_slice_us);
  harness::FlashRadioStatistics statistics;
  const auto create_node = [&](const Provisioning& provisioning,
                               Platform& platform) -> std::unique_ptr<Node> {
    if (provisioning.radio_id != radio) {
      return protocol.create_node(provisioning, platform);
    }
    return std::make_unique<harness::FlashRadio>(
        provisioning, protocol.get_settings(), platform, flash, statistics,
        harness::FlashRadio::Options{.trace = trace.get(), .write_log = write_log.get()});
  };
  run_simulation(scenario, {std::string(protocol.get_name()), create_node, predict_position},
                 arguments.simulation);

  const auto duration_s = static_cast<double>(scenario.duration_s);
  const auto [min_erase_count, max_erase_count] = std::ranges::minmax(flash.erase_counts);
  fmt::print(
      "radio={} of {}, {} s: sent_frames={} late_frames={} late_timeouts={} max_delay_us={}\n",
      radio, radio_count, duration_s, statistics.sent_frame_count, statistics.late_frame_count,
      statistics.late_timeout_count, statistics.max_delay_us);
  fmt::print(
      "written_bytes_per_s={:.0f} programmed_bytes_per_s={:.0f} erases_per_sector={} to {} "
      "stall_percent={:.1f} syncs={} mean_sync_us={} max_sync_us={}\n",
      static_cast<double>(statistics.written_byte_count) / duration_s,
      static_cast<double>(flash.programmed_byte_count) / duration_s, min_erase_count,
      max_erase_count, static_cast<double>(flash.stall_us) / duration_s / 1e4,
      statistics.sync_count,
      statistics.total_sync_us / std::max<std::uint64_t>(statistics.sync_count, 1),
      statistics.max_sync_us);
}

}  // namespace
}  // namespace ridgeline

int main(int argc, char** argv) try {
  CLI::App app("Run one radio of a scenario on a model of NOR flash, and record its calls");
  ridgeline::Arguments arguments;
  arguments.simulation.transmit_lead_us = 5000;
  app.add_option("scenario", arguments.scenario_path)->required();
  app.add_option("--set", arguments.overrides, "Replace a scenario key, as in duration_s=600");
  app.add_option("--radio", arguments.radio, "Default: the busiest relay of a first simulation");
  app.add_option("--sectors", arguments.sector_count, "The flash's sectors of 4 KiB")
      ->capture_default_str();
  app.add_option("--erase-slice-us", arguments.erase_slice_us, "85000 selects whole erases")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--transmit-lead-us", arguments.simulation.transmit_lead_us)
      ->capture_default_str();
  app.add_option("--threads", arguments.simulation.thread_count);
  app.add_option("--trace", arguments.trace_path, "Write the calls to this file");
  app.add_option("--write-log", arguments.write_log_path,
                 "Write the sync number, offset and size of each storage write to this file");
  CLI11_PARSE(app, argc, argv);
  ridgeline::record_relay(arguments);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
