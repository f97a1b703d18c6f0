#include "simulator/scoring_inputs.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

#include "protocol/platform/vector_clones.hpp"

#include "scenario/divisions.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

/// Returns one bit for each of up to `bits_per_word` receivers.
RIDGELINE_VECTOR_CLONES
std::uint64_t test_scored_links(const LinkModel& links, RadioId sender,
                                std::span<const RadioId> receivers) {
  std::array<float, bits_per_word> margins_db;
  links.fill_two_way_margins(sender, receivers, margins_db);
  const double max_loss = links.get_max_scored_loss();
  std::uint64_t word = 0;
  if (links.has_loss_fault() || links.get_loss(sender, sender) > max_loss) {
    for (std::size_t index = 0; index < receivers.size(); ++index) {
      const double loss = links.get_loss(sender, receivers[index]);
      word |= std::uint64_t{is_scored_link(margins_db[index], loss, max_loss)} << index;
    }
    return word;
  }
  // Only the margin matters, and the compiler vectorizes this loop.
  for (std::size_t index = 0; index < receivers.size(); ++index) {
    word |= static_cast<std::uint64_t>(is_scored_link(margins_db[index], 0)) << index;
  }
  return word;
}

using BitBlock = std::array<std::uint64_t, bits_per_word>;

/// Swaps the off-diagonal quadrants of ever smaller squares.
void transpose_block(BitBlock& block) {
  std::uint64_t mask = 0xffff'ffff;
  for (std::size_t width = bits_per_word / 2; width > 0; width /= 2, mask ^= mask << width) {
    for (std::size_t row = 0; row < bits_per_word; row = (row + width + 1) & ~width) {
      const std::uint64_t difference = ((block[row] >> width) ^ block[row + width]) & mask;
      block[row] ^= difference << width;
      block[row + width] ^= difference;
    }
  }
}

DivisionSetup make_division_setup(const Division& division, const Roster& roster) {
  DivisionSetup setup{to_single_line(division.name), {}};
  std::map<std::string, std::size_t> crew_indices;
  for (const RadioId radio : division.members) {
    const std::string& crew = roster.at(radio).crew;
    const auto [entry, is_new] = crew_indices.try_emplace(crew, setup.crews.size());
    if (is_new) {
      setup.crews.push_back({crew.empty() ? "No crew" : to_single_line(crew), {}});
    }
    setup.crews[entry->second].members.push_back(radio);
  }
  return setup;
}

}  // namespace

ScoringSetup make_scoring_setup(const Scenario& scenario, std::string protocol_name,
                                Predictor predictor) {
  ScoringSetup setup;
  setup.protocol_name = std::move(protocol_name);
  setup.seed = scenario.seed;
  setup.radio_count = scenario.get_radio_count();
  setup.duration_s = scenario.duration_s;
  setup.radio = scenario.radio;
  setup.gnss = scenario.gnss;
  setup.budget = scenario.budget;
  setup.contract = scenario.contract;
  for (std::size_t radio = scenario.get_person_count(); radio < setup.radio_count; ++radio) {
    setup.repeater_budgets.push_back(scenario.get_budget(radio));
  }
  setup.predictor = predictor;
  for (const RosterEntry& person : scenario.roster) {
    setup.radio_names.push_back(to_single_line(person.name));
  }
  for (const Zone& zone : scenario.zones) {
    setup.zones.push_back({zone.id, project_polygons(zone.polygons, scenario.origin)});
  }
  setup.motion = scenario.motion;
  for (const Fault& fault : scenario.faults) {
    if (fault.duplicate_number) {
      setup.duplicated_subjects.push_back(*fault.duplicate_number);
    }
  }
  setup.has_terrain = scenario.terrain.grid != nullptr;
  setup.command_post = scenario.command_post;
  if (scenario.command_post) {
    for (const Division& division : list_divisions(scenario)) {
      setup.divisions.push_back(make_division_setup(division, scenario.roster));
    }
  }
  return setup;
}

std::vector<RadioEvent> list_radio_events(const Scenario& scenario, const FaultStep& step,
                                          const ConditionChange& change) {
  std::vector<RadioEvent> events;
  const auto add_edge = [&](bool RadioCondition::*flag, RadioEvent rising, RadioEvent falling) {
    if (change.before.*flag != change.after.*flag) {
      events.push_back(change.after.*flag ? rising : falling);
    }
  };
  add_edge(&RadioCondition::is_crashed, RadioEvent::crash, RadioEvent::boot);
  if (step.phase == FaultPhase::battery_empty) {
    return events;
  }
  const Fault& fault = scenario.faults[step.fault_index];
  if (fault.kind == FaultKind::crash && step.phase == FaultPhase::begin &&
      fault.storage != CrashStorage::kept) {
    events.push_back(RadioEvent::storage_lost);
  }
  if (!change.after.is_crashed) {
    add_edge(&RadioCondition::is_paused, RadioEvent::pause, RadioEvent::resume);
    if (change.before.is_crashed && change.after.is_paused) {
      events.push_back(RadioEvent::pause);
    }
  }
  add_edge(&RadioCondition::has_gnss_outage, RadioEvent::gnss_outage_begin,
           RadioEvent::gnss_outage_end);
  add_edge(&RadioCondition::has_limit_fault, RadioEvent::limit_fault_begin,
           RadioEvent::limit_fault_end);
  add_edge(&RadioCondition::has_emergency, RadioEvent::emergency_raise,
           RadioEvent::emergency_clear);
  add_edge(&RadioCondition::is_changing_battery, RadioEvent::battery_change_begin,
           RadioEvent::battery_change_end);
  if (fault.kind == FaultKind::partition && step.phase == FaultPhase::end &&
      step.changes.size() < scenario.get_radio_count()) {
    events.push_back(RadioEvent::partition_heal);
  }
  return events;
}

void fill_lower_triangle(const LinkModel& links, std::size_t radio_count, BitMatrix& matrix,
                         std::size_t part_index, std::size_t part_count) {
  // Contiguous rows share no cache line with another part. The areas of the parts are equal.
  const auto get_first_row = [&](std::size_t index) {
    const double share = static_cast<double>(index) / static_cast<double>(part_count);
    return static_cast<std::size_t>(static_cast<double>(radio_count) * std::sqrt(share));
  };
  std::vector<RadioId> radios(get_first_row(part_index + 1));
  std::iota(radios.begin(), radios.end(), RadioId{0});
  const std::size_t first_row = get_first_row(part_index);
  // The receivers of one word stay in the first-level cache for all rows.
  for (std::size_t column = 0; column < radios.size(); column += bits_per_word) {
    for (std::size_t row = std::max(first_row, column + 1); row < radios.size(); ++row) {
      matrix.get_row(row)[column / bits_per_word] = test_scored_links(
          links, radios[row],
          std::span(radios).subspan(column, std::min(bits_per_word, row - column)));
    }
  }
}

void mirror_lower_triangle(BitMatrix& matrix, std::size_t row_count) {
  for (std::size_t top = 0; top < row_count; top += bits_per_word) {
    for (std::size_t left = 0; left <= top; left += bits_per_word) {
      BitBlock block{};
      for (std::size_t row = top; row < std::min(top + bits_per_word, row_count); ++row) {
        block[row - top] = matrix.get_row(row)[left / bits_per_word];
      }
      transpose_block(block);
      for (std::size_t row = left; row < std::min(left + bits_per_word, row_count); ++row) {
        matrix.get_row(row)[top / bits_per_word] |= block[row - left];
      }
    }
  }
}

void fill_scored_links(const LinkModel& links, std::size_t radio_count, BitMatrix& matrix,
                       const TaskRunner& run_parts) {
  run_parts([&](std::size_t part_index, std::size_t part_count) {
    fill_lower_triangle(links, radio_count, matrix, part_index, part_count);
  });
  mirror_lower_triangle(matrix, radio_count);
}

std::optional<BitMatrix> find_one_way_links(const LinkModel& links, std::size_t radio_count) {
  std::optional<BitMatrix> matrix;
  std::vector<RadioId> radios;
  std::vector<float> margins_db;
  for (std::size_t row = 0; row < radio_count; ++row) {
    const auto sender = static_cast<RadioId>(row);
    if (!links.has_receiver_fault(sender)) {
      continue;
    }
    if (!matrix) {
      matrix.emplace(radio_count);
      margins_db.resize(radio_count);
      radios.resize(radio_count);
      std::iota(radios.begin(), radios.end(), RadioId{0});
    }
    links.fill_outgoing_margins(sender, radios, margins_db);
    for (const RadioId receiver : radios) {
      if (is_scored_link(margins_db[receiver], links.get_loss(sender, receiver),
                         links.get_max_scored_loss())) {
        set_bit(matrix->get_row(sender), receiver);
      }
    }
  }
  return matrix;
}

bool has_link_fault(const ChannelParameters& channel, std::span<const RadioCondition> conditions) {
  const double max_loss = channel.max_scored_loss;
  return channel.loss > max_loss ||
         std::ranges::any_of(conditions, [&](const RadioCondition& condition) {
           return condition.partition_group != 0 || condition.loss > max_loss ||
                  condition.has_receiver_fault();
         });
}

LinksInRange find_links_in_range(const LinkModel& links, std::size_t radio_count,
                                 const TaskRunner& run_parts) {
  LinkModel intact_links = links;
  RadioCondition lossless;
  lossless.loss = 0;
  intact_links.set_conditions(std::vector(radio_count, lossless));
  BitMatrix matrix(radio_count);
  fill_scored_links(intact_links, radio_count, matrix, run_parts);
  return {std::move(matrix), [&links](RadioId first, RadioId second) {
            return links.get_loss(first, second) > links.get_max_scored_loss() ||
                   links.has_receiver_fault(first) || links.has_receiver_fault(second);
          }};
}

void add_drop_counts(Tally& tally, const DropCounts& counts) {
  for (std::size_t index = 0; index < outcome_names.size(); ++index) {
    if (static_cast<Outcome>(index) != Outcome::received) {
      tally.dropped_frames[std::string(outcome_names[index])] += counts.outcomes[index];
    }
  }
  for (std::size_t index = 0; index < refusal_names.size(); ++index) {
    tally.refusals[std::string(refusal_names[index])] += counts.refusals[index];
  }
}

}  // namespace ridgeline
