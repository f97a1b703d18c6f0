#include "medium/fault_tracker.hpp"

#include <algorithm>
#include <limits>
#include <numeric>
#include <tuple>
#include <utility>

#include "scenario/random.hpp"

namespace ridgeline {
namespace {

constexpr std::int64_t busiest_window_us = 60 * microseconds_per_second;

std::vector<RadioId> list_all_radios(const Scenario& scenario) {
  std::vector<RadioId> radios(scenario.get_radio_count());
  std::iota(radios.begin(), radios.end(), RadioId{0});
  return radios;
}

std::vector<RadioId> shuffle_radios(const Scenario& scenario, std::size_t fault_index) {
  auto random = RandomGenerator(scenario.seed, RandomStream::fault_selection).derive(fault_index);
  std::vector<RadioId> radios = list_all_radios(scenario);
  for (std::uint32_t count = scenario.get_radio_count(); count > 1; --count) {
    std::swap(radios[count - 1], radios[random.draw_index(count)]);
  }
  return radios;
}

std::vector<RadioId> select_first(std::vector<RadioId> radios, std::size_t count) {
  radios.resize(std::min(radios.size(), count));
  std::sort(radios.begin(), radios.end());
  return radios;
}

}  // namespace

FaultTracker::FaultTracker(const Scenario& scenario)
    : scenario_(&scenario),
      selections_(scenario.faults.size()),
      active_faults_(scenario.get_radio_count()),
      lifts_(scenario.get_radio_count()),
      empty_battery_flags_(scenario.get_radio_count()),
      conditions_(scenario.get_radio_count()) {
  partition_groups_[{}] = 0;
  for (std::size_t index = 0; index < scenario.faults.size(); ++index) {
    const Fault& fault = scenario.faults[index];
    const TrueTimeUs begin_us = to_microseconds(fault.at_s);
    steps_.push_back({begin_us, FaultPhase::begin, index});
    steps_.push_back({to_microseconds(fault.at_s + fault.duration_s), FaultPhase::end, index});
    if (fault.kind == FaultKind::crash && fault.storage == CrashStorage::old &&
        begin_us >= old_storage_age_us) {
      steps_.push_back({begin_us - old_storage_age_us, FaultPhase::save_storage, index});
    }
  }
  std::stable_sort(steps_.begin(), steps_.end(), [](const auto& first, const auto& second) {
    return std::tie(first.time_us, first.phase) < std::tie(second.time_us, second.phase);
  });
}

TrueTimeUs FaultTracker::get_next_time_us() const {
  return next_step_index_ < steps_.size() ? steps_[next_step_index_].time_us : end_of_time_us;
}

FaultStep FaultTracker::apply_next_step() {
  const PendingStep pending = steps_.at(next_step_index_++);
  const std::size_t index = pending.fault_index;
  if (pending.phase != FaultPhase::end) {
    selections_[index] = select_radios(pending);
  }
  FaultStep step{pending.time_us, index, pending.phase, {}};
  for (const RadioId radio : selections_[index]) {
    if (pending.phase == FaultPhase::begin) {
      active_faults_[radio].push_back(index);
      if (scenario_->faults[index].changes_battery) {
        empty_battery_flags_[radio] = false;
      }
      if (scenario_->faults[index].kind == FaultKind::helicopter_lift) {
        lifts_[radio].push_back(index);
      }
    } else if (pending.phase == FaultPhase::end) {
      std::erase(active_faults_[radio], index);
    }
    const RadioCondition after = combine_faults(radio);
    step.changes.push_back({radio, std::exchange(conditions_[radio], after), after});
  }
  return step;
}

std::optional<FaultStep> FaultTracker::apply_battery_share(TrueTimeUs time_us, RadioId radio,
                                                           double battery_share) {
  if (battery_share > 0 || empty_battery_flags_[radio]) {
    return std::nullopt;
  }
  empty_battery_flags_[radio] = true;
  const RadioCondition after = combine_faults(radio);
  return FaultStep{time_us,
                   0,
                   FaultPhase::battery_empty,
                   {{radio, std::exchange(conditions_[radio], after), after}}};
}

void FaultTracker::record_frame(RadioId sender, TrueTimeUs start_us, std::size_t payload_bytes) {
  recent_frames_.push_back({start_us, sender, scenario_->radio.overhead_bytes + payload_bytes});
  while (recent_frames_.front().start_us < start_us - busiest_window_us) {
    recent_frames_.pop_front();
  }
}

TrackState FaultTracker::get_true_state(RadioId radio, double time_s) const {
  TrackState state = scenario_->get_track_state(radio, time_s);
  for (const std::size_t index : lifts_[radio]) {
    const LiftState lift = get_lift_state(scenario_->faults[index], time_s);
    state.position_m = state.position_m + lift.displacement_m;
    state.velocity_mps = state.velocity_mps + lift.velocity_mps;
  }
  return state;
}

std::vector<RadioId> FaultTracker::select_radios(const PendingStep& step) const {
  const Fault& fault = scenario_->faults[step.fault_index];
  if (fault.selection == RadioSelection::listed) {
    return fault.radios;
  }
  if (fault.selection == RadioSelection::random) {
    return select_first(shuffle_radios(*scenario_, step.fault_index), fault.selection_count);
  }
  if (fault.selection == RadioSelection::busiest && step.phase == FaultPhase::begin) {
    return fixed_selections_.contains(step.fault_index)
               ? fixed_selections_.at(step.fault_index)
               : select_first(rank_by_sent_bytes(step.time_us), fault.selection_count);
  }
  return list_all_radios(*scenario_);
}

std::vector<RadioId> FaultTracker::rank_by_sent_bytes(TrueTimeUs now_us) const {
  std::vector<std::size_t> sent_bytes(conditions_.size());
  for (const RecentFrame& frame : recent_frames_) {
    if (frame.start_us >= now_us - busiest_window_us && frame.start_us < now_us) {
      sent_bytes[frame.sender] += frame.bytes;
    }
  }
  std::vector<RadioId> radios = list_all_radios(*scenario_);
  std::erase_if(radios, [this](RadioId radio) { return !conditions_[radio].is_running(); });
  std::stable_sort(radios.begin(), radios.end(), [&](RadioId first, RadioId second) {
    return sent_bytes[first] > sent_bytes[second];
  });
  return radios;
}

RadioCondition FaultTracker::combine_faults(RadioId radio) {
  RadioCondition condition;
  condition.is_crashed = empty_battery_flags_[radio];
  std::vector<std::size_t> partitions;
  for (const std::size_t index : active_faults_[radio]) {
    const Fault& fault = scenario_->faults[index];
    condition.is_crashed |= fault.kind == FaultKind::crash;
    condition.is_changing_battery |= fault.changes_battery;
    condition.is_paused |= fault.kind == FaultKind::pause;
    condition.has_gnss_outage |= fault.kind == FaultKind::gnss_outage;
    condition.is_aboard_stuck |= fault.kind == FaultKind::stuck_aboard;
    condition.has_emergency |= fault.kind == FaultKind::emergency;
    condition.has_foreign_carrier |= fault.kind == FaultKind::foreign_carrier;
    condition.has_limit_fault |= breaks_limits(fault.kind);
    if (fault.kind == FaultKind::partition) {
      partitions.push_back(index);
    } else if (fault.kind == FaultKind::loss) {
      condition.loss = std::max(condition.loss, fault.loss);
    } else if (fault.kind == FaultKind::gnss_jump) {
      condition.gnss_offset_m = condition.gnss_offset_m + fault.offset_m;
    } else if (fault.kind == FaultKind::deaf) {
      condition.attenuation_db = std::max(condition.attenuation_db, fault.attenuation_db);
    } else if (fault.kind == FaultKind::stuck_transmitter) {
      condition.is_transmitter_stuck = true;
      condition.attenuation_db = std::numeric_limits<double>::infinity();
    } else if (fault.kind == FaultKind::airborne) {
      condition.altitude_m = std::max(condition.altitude_m, fault.altitude_m);
    }
  }
  const auto new_group = static_cast<std::uint32_t>(partition_groups_.size());
  condition.partition_group = partition_groups_.try_emplace(partitions, new_group).first->second;
  return condition;
}

}  // namespace ridgeline
