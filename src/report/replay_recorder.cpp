#include "report/replay_recorder.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace ridgeline {
namespace {

constexpr double max_frame_count = 1800;
/// Bounds the encoding time for large rosters, whose frames would mostly be dropped again.
constexpr double max_sampled_entry_count = 6e8;

IncidentTimeS select_initial_step_s(const Scenario& scenario) {
  const double radio_count = scenario.get_radio_count();
  const double frame_count =
      std::min(max_frame_count, max_sampled_entry_count / (radio_count * radio_count));
  const double least_step_s = scenario.duration_s / frame_count;
  for (const IncidentTimeS step_s : {1, 2, 5, 15, 30}) {
    if (step_s >= least_step_s) {
      return step_s;
    }
  }
  return 60 * static_cast<IncidentTimeS>(std::ceil(least_step_s / 60));
}

std::size_t get_total_bytes(const std::vector<EncodedFrame>& frames) {
  return std::accumulate(
      frames.begin(), frames.end(), std::size_t{0},
      [](std::size_t total, const EncodedFrame& frame) { return total + frame.bytes.size(); });
}

}  // namespace

ReplayRecorder::ReplayRecorder(const Scenario& scenario, std::size_t limit_bytes)
    : duration_s_(scenario.duration_s),
      first_root_(scenario.command_post.value_or(0)),
      limit_bytes_(limit_bytes) {
  replay_.step_s = select_initial_step_s(scenario);
}

void ReplayRecorder::handle_fault(const FaultStep& step) {
  if (step.phase != FaultPhase::begin) {
    return;
  }
  AppliedFault& fault = replay_.faults.emplace_back();
  fault.fault_index = step.fault_index;
  for (const ConditionChange& change : step.changes) {
    fault.radios.push_back(change.radio);
  }
}

void ReplayRecorder::begin_second(const SecondSnapshot& snapshot) {
  if (is_sampled(snapshot.time_s)) {
    collect_encoded_frame();
  }
  // Collecting a frame can double the step.
  if (is_sampled(snapshot.time_s)) {
    current_frame_.emplace(snapshot, first_root_);
  }
}

void ReplayRecorder::handle_view(const ObserverView& view) {
  if (current_frame_) {
    current_frame_->add_view(view);
  }
}

void ReplayRecorder::end_second(IncidentTimeS time_s) {
  if (current_frame_) {
    encoded_frame_ = std::async(std::launch::async, [time_s, frame = std::move(*current_frame_)] {
      return EncodedFrame{time_s, frame.encode()};
    });
    current_frame_.reset();
  }
}

const Replay& ReplayRecorder::finish_replay() {
  collect_encoded_frame();
  return replay_;
}

bool ReplayRecorder::is_sampled(IncidentTimeS time_s) const {
  return time_s % replay_.step_s == 0 || time_s == duration_s_;
}

void ReplayRecorder::collect_encoded_frame() {
  if (!encoded_frame_.valid()) {
    return;
  }
  std::vector<EncodedFrame>& frames = replay_.frames;
  frames.push_back(encoded_frame_.get());
  while (get_total_bytes(frames) > limit_bytes_ && replay_.step_s < duration_s_) {
    replay_.step_s *= 2;
    std::erase_if(frames, [this](const EncodedFrame& frame) { return !is_sampled(frame.time_s); });
  }
}

}  // namespace ridgeline
