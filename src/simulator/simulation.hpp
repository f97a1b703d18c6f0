#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

#include "baselines/registry.hpp"
#include "medium/channel.hpp"
#include "medium/fault_tracker.hpp"
#include "protocol/node.hpp"
#include "scenario/scenario.hpp"
#include "scoring/inputs.hpp"
#include "scoring/report.hpp"

namespace ridgeline {

/// Unix time of scenario time 0 in every simulation.
inline constexpr std::int64_t simulated_start_unix_s = 1'800'000'000;

/// A node broke the contract of `Platform`. This is a defect in the protocol, never bad input.
class PlatformContractError : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

/// Called at each boot, always from the thread that called `run_simulation`.
using NodeFactory = std::function<std::unique_ptr<Node>(const Provisioning&, Platform&)>;

struct SimulatedProtocol {
  std::string name;
  NodeFactory create_node;
  Predictor predictor = nullptr;
  /// True if several threads may call `create_node` at once.
  bool is_thread_safe = false;
};

/// The state of all radios at one whole second. Spans are indexed by radio.
struct SecondSnapshot {
  IncidentTimeS time_s = 0;
  std::span<const TruePosition> positions;
  std::span<const std::uint8_t> is_aboard;
  std::span<const std::uint8_t> is_relay;
  std::span<const double> battery_shares;
  std::span<const RadioCondition> conditions;
  /// See `GroundTruth::links`.
  const BitMatrix& links;
};

/// Watches a simulation. Calls are in time order and from one thread, except for `handle_view`.
class SimulationObserver {
 public:
  virtual ~SimulationObserver() = default;

  /// A fault began or ended, on the radios that it really selected.
  virtual void handle_fault(const FaultStep& /*step*/) {}
  /// A frame went on air.
  virtual void handle_frame(const SentFrame& /*frame*/) {}
  /// Called for each second from 0 to `duration_s`. The spans are valid until `end_second`.
  virtual void begin_second(const SecondSnapshot& /*snapshot*/) {}
  /// Called after `begin_second`. Without `ObserverView::entries`, a simulation is faster.
  [[nodiscard]] virtual bool needs_entries() const { return true; }
  /// Called for each running radio, concurrently for distinct radios.
  virtual void handle_view(const ObserverView& /*view*/) {}
  virtual void end_second(IncidentTimeS /*time_s*/) {}
};

/// Watches the nodes. Each radio's calls are in time order, and follow those of the radios that
/// caused them. Calls for distinct radios are concurrent unless `thread_count` is 1.
class NodeObserver {
 public:
  virtual ~NodeObserver() = default;

  /// Precedes `Node::handle_frame`.
  virtual void handle_reception(RadioId radio, const Frame& frame) = 0;
  virtual void handle_sync_start(RadioId radio) = 0;
  /// See `Platform::log_report`.
  virtual void handle_own_report(RadioId radio, IncidentTimeS time_s) = 0;
  /// See `Platform::record_report_event`.
  virtual void handle_report_event(RadioId radio, TrueTimeUs now_us, RadioId subject,
                                   IncidentTimeS time_s, ReportEvent event) = 0;
};

struct SimulationOptions {
  /// 0 selects a count from the processor and the roster size. With 1, everything runs on the
  /// calling thread. The result does not depend on it.
  std::uint32_t thread_count = 0;
  /// Becomes `Provisioning::transmit_lead_us`. Radios have listen-before-talk unless it is 0.
  std::int64_t transmit_lead_us = 0;
  /// Empty means no records.
  std::filesystem::path record_directory;
  std::vector<RadioId> recorded_observers;
  std::vector<SimulationObserver*> observers;
  NodeObserver* node_observer = nullptr;
};

/// Runs `scenario` and scores each second from 0 to `duration_s` inclusive. It prints nothing, and
/// several simulations may run at once. Throws `PlatformContractError`, and whatever a node, the
/// factory or an observer throws.
Report run_simulation(const Scenario& scenario, const SimulatedProtocol& protocol,
                      const SimulationOptions& options = {});

/// Runs a protocol of the registry. Throws `InputError` if it cannot run on `scenario`.
Report run_simulation(const Scenario& scenario, const Protocol& protocol,
                      const SimulationOptions& options = {});

}  // namespace ridgeline
