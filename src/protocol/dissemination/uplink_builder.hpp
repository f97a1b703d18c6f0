#pragma once

#include "protocol/dissemination/need_tracker.hpp"
#include "protocol/dissemination/neighbor_table.hpp"
#include "protocol/tracking/reporter.hpp"
#include "protocol/wire/frame_link.hpp"

namespace ridgeline::core {

/// Adds the radio's report and a listener's repair fields to an uplink. Listeners send nothing
/// else, so their requests cannot collide, and cannot add a frame.
class UplinkBuilder {
 public:
  UplinkBuilder(const Context& context, const SubjectTable& table, const NeighborTable& neighbors,
                const ReportQueue& queue, const NeedTracker& needs)
      : context_(context), table_(table), neighbors_(neighbors), queue_(queue), needs_(needs) {}

  /// Completes `uplink` and encodes it, without the optional fields that exceed `capacity_bytes`.
  /// Returns false if `observation` is too inaccurate, or if no report fits.
  bool build_uplink(Cycle cycle, const Observation& observation, bool has_emergency,
                    std::size_t capacity_bytes, FloodUplink& uplink, Body& body) const;
  /// Call if `build_uplink` has failed. Sets a report that needs its anchor in another frame: a
  /// step where one is possible. `body` may exceed `capacity_bytes`. Returns false if `observation`
  /// is too inaccurate.
  bool build_unanchored_uplink(Cycle cycle, const Observation& observation, bool has_emergency,
                               std::size_t capacity_bytes, FloodUplink& uplink, Body& body) const;

 private:
  enum class ReportForm : std::uint8_t { shortest, anchor, driftless_anchor };

  [[nodiscard]] ReportInput make_input(const Observation& observation, bool has_emergency,
                                       bool is_relay) const;
  bool add_report(ReportInput input, ReportForm form, FloodUplink& uplink) const;
  /// Adds as many of the optional fields as fit. Returns false if the report alone is too long.
  bool add_optional_fields(Cycle cycle, std::size_t capacity_bytes, FloodUplink& uplink,
                           Body& body) const;
  [[nodiscard]] std::optional<StepEntry> find_uncarried_step(Cycle cycle) const;

  const Context& context_;
  const SubjectTable& table_;
  const NeighborTable& neighbors_;
  const ReportQueue& queue_;
  const NeedTracker& needs_;
};

}  // namespace ridgeline::core
