#pragma once

#include <cstdint>
#include <memory>

#include "protocol/types.hpp"
#include "scoring/command_acknowledgment_checker.hpp"
#include "scoring/connectivity.hpp"
#include "scoring/inputs.hpp"
#include "scoring/order_checker.hpp"
#include "scoring/tally.hpp"

namespace ridgeline {

/// Checks every promise for every pair of radios every second, and measures accuracy.
///
/// For each second t = 0, 1, 2, ... a host calls
///   1. the `record_` methods, for everything up to and including t;
///   2. `begin_second`;
///   3. `check_view`, once for each observer that is running and not paused, in any order and in
///      parallel. An observer whose view is missing is left out of that second;
///   4. `end_second`.
/// No `record_` call may overlap steps 2 to 4. The result does not depend on the thread count.
class Scorer {
 public:
  /// Throws `std::system_error` if the records cannot be created.
  explicit Scorer(ScoringSetup setup);
  Scorer(const Scorer&) = delete;
  Scorer& operator=(const Scorer&) = delete;
  ~Scorer();

  /// Not thread-safe. Events are recorded in time order.
  void record_event(std::int64_t time_us, RadioId radio, RadioEvent event);

  // The next three methods may run in parallel for distinct radios.

  /// Records a sample that was delivered to `radio`, at most 256 samples ahead of its reports.
  void record_gnss_sample(RadioId radio, IncidentTimeS time_s, Position position);
  /// Implements `Platform::log_report`. The samples that it names are recorded first.
  void record_report(RadioId radio, const Fix& fix, IncidentTimeS confirmed_time_s);
  /// Records a frame that went on air. One radio's frames are recorded in time order.
  void record_frame(const SentFrame& frame);

  void begin_second(GroundTruth truth);
  /// True if the views of `observer` need `ObserverView::entries`, even if they have a source.
  [[nodiscard]] bool needs_entries(RadioId observer) const;
  void check_view(const ObserverView& view);
  /// Hides cache misses of the next `check_view` for `observer`. Thread-safe.
  void prefetch_history(RadioId observer) const;
  void end_second();

  /// A host with orders calls these after step 2, while no other call runs.
  OrderChecker& get_order_checker();
  CommandAcknowledgmentChecker& get_command_acknowledgment_checker();

  /// Returns the results of `check_view` since the last call or the start of the current minute.
  /// They stay part of this scorer's results. Not during steps 2 to 4.
  Tally collect_view_results();
  /// Adds another scorer's results to the current minute. Not during steps 2 to 4.
  void add_view_results(const Tally& tally);
  /// Valid in step 3, under the same rule for threads as `check_view`.
  [[nodiscard]] RadioSet get_scored_subjects(RadioId observer) const;

  /// Returns `GroundTruth::links` of the last `begin_second`, valid until the next one.
  [[nodiscard]] const BitMatrix& get_links() const;
  /// Returns the number of violations so far. Not during steps 2 to 4.
  [[nodiscard]] std::uint64_t get_violation_count() const;
  /// Returns the results so far and flushes the records. Not during steps 2 to 4.
  /// The host adds its `dropped_frames` and `refusals`, then calls `build_report`.
  [[nodiscard]] Tally get_tally();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ridgeline
