#include "scoring/command_acknowledgment_checker.hpp"

#include <algorithm>
#include <string>
#include <utility>

namespace ridgeline {
namespace {

/// A post that knows a raise only from its subject's reports has this version, the least of a
/// raise.
constexpr std::uint64_t timeless_raise_version = 1U << 17U | 1U;

}  // namespace

void CommandAcknowledgmentChecker::apply_event(std::int64_t time_us, RadioId radio,
                                               RadioEvent event) {
  if (event == RadioEvent::emergency_raise) {
    subjects_[radio].raise_us = time_us;
  } else if (event == RadioEvent::crash) {
    subjects_[radio].raise_us = 0;
  }
}

void CommandAcknowledgmentChecker::record_acknowledgment(RadioId post, RadioId subject,
                                                         std::uint64_t flag_version) {
  subjects_[subject].acknowledgments.push_back({world_.time_s, post, flag_version});
}

void CommandAcknowledgmentChecker::check_subject(RadioId subject, std::uint64_t flag_version,
                                                 bool is_acknowledged) {
  Subject& state = subjects_[subject];
  const auto add_violation = [&](const char* cause) {
    violations_.add_violation({world_.get_time_us(), subject, subject, Check::order, {}},
                              [&] { return std::string(cause); });
  };
  // The subject's own entry has a new version only after a sync or an echo.
  const auto match = std::ranges::find_if(state.acknowledgments, [&](const Acknowledgment& given) {
    return given.time_s * microseconds_per_second >= state.raise_us &&
           (given.flag_version >= flag_version || given.flag_version == timeless_raise_version);
  });
  if (is_acknowledged) {
    if (match == state.acknowledgments.end()) {
      add_violation("the radio shows that command has its emergency, but no post acknowledged it");
    } else if (!std::exchange(match->was_shown, true)) {
      delays_s_.add_value(static_cast<std::uint32_t>(world_.time_s - match->time_s));
    }
    return;
  }
  if (state.acknowledgments.empty()) {
    return;
  }
  const Acknowledgment& last = state.acknowledgments.back();
  if (last.flag_version == flag_version && world_.time_s - last.time_s >= settling_s &&
      world_.statuses[last.post].boot_us <= last.time_s * microseconds_per_second &&
      world_.are_scored_both_ways(last.post, subject)) {
    add_violation("the radio lacks a connected post's acknowledgment of its emergency after 120 s");
  }
}

}  // namespace ridgeline
