#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "medium/channel.hpp"
#include "medium/fault_tracker.hpp"
#include "medium/link_model.hpp"
#include "scenario/scenario.hpp"
#include "scoring/bit_matrix.hpp"
#include "scoring/inputs.hpp"
#include "scoring/tally.hpp"

/// Converts the medium's state to the scorer's inputs, for simulated and real-time hosts alike.
namespace ridgeline {

/// The setup has no records, and all radios are local.
ScoringSetup make_scoring_setup(const Scenario& scenario, std::string protocol_name,
                                Predictor predictor);

/// Returns the events, in order, that one element of `step.changes` means for its radio.
std::vector<RadioEvent> list_radio_events(const Scenario& scenario, const FaultStep& step,
                                          const ConditionChange& change);

/// Sets the cells of `GroundTruth::links` in `matrix`, which is all 0.
void fill_scored_links(const LinkModel& links, std::size_t radio_count, BitMatrix& matrix,
                       const TaskRunner& run_parts = run_serially);
/// The two stages of `fill_scored_links`. The parts of the first may run in parallel.
void fill_lower_triangle(const LinkModel& links, std::size_t radio_count, BitMatrix& matrix,
                         std::size_t part_index, std::size_t part_count);
void mirror_lower_triangle(BitMatrix& matrix, std::size_t row_count);

/// Returns `GroundTruth::one_way_links`.
std::optional<BitMatrix> find_one_way_links(const LinkModel& links, std::size_t radio_count);

/// True if a partition, a loss or a receiver's fault may remove a link that has sufficient margin.
bool has_link_fault(const ChannelParameters& channel, std::span<const RadioCondition> conditions);
/// Returns `GroundTruth::links_in_range`. `links` must outlive the result.
LinksInRange find_links_in_range(const LinkModel& links, std::size_t radio_count,
                                 const TaskRunner& run_parts = run_serially);

struct DropCounts {
  std::array<std::uint64_t, outcome_names.size()> outcomes{};
  std::array<std::uint64_t, refusal_names.size()> refusals{};
};

/// Adds `counts` to `dropped_frames` and `refusals`.
void add_drop_counts(Tally& tally, const DropCounts& counts);

}  // namespace ridgeline
