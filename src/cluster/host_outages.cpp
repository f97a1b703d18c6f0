#include "cluster/host_outages.hpp"

#include <algorithm>
#include <functional>
#include <map>

namespace ridgeline {
namespace {

/// One missing second is a scheduling delay, and counts against the radios' results.
constexpr IncidentTimeS min_pause_s = 2;

constexpr TrueTimeUs to_time_us(IncidentTimeS time_s) { return time_s * microseconds_per_second; }

/// Returns the time after the session's last sign of activity.
TrueTimeUs get_session_end_us(const HostSession& session) {
  TrueTimeUs end_us = session.join_us;
  if (!session.active_seconds.empty()) {
    end_us = to_time_us(*session.active_seconds.rbegin() + 1);
  }
  if (!session.radio_changes.empty()) {
    end_us = std::max(end_us, session.radio_changes.back().time_us);
  }
  return end_us;
}

/// Shrinks an outage in whole seconds to its longest interval without a frame of the host's radios.
/// Only a pause can end before `outage.end_us`, since any other outage ends with a join.
void exclude_frames(HostOutage& outage, const std::vector<TrueTimeUs>& frame_starts_us) {
  std::vector<TrueTimeUs> times_us = {outage.begin_us};
  std::ranges::copy_if(frame_starts_us, std::back_inserter(times_us), [&](TrueTimeUs start_us) {
    return outage.begin_us < start_us && start_us < outage.end_us;
  });
  times_us.push_back(outage.end_us);
  std::size_t longest = times_us.size() - 2;
  for (std::size_t index = 0; outage.kind == OutageKind::paused && index + 1 < times_us.size();
       ++index) {
    if (times_us[index + 1] - times_us[index] > times_us[longest + 1] - times_us[longest]) {
      longest = index;
    }
  }
  outage.begin_us = times_us[longest];
  outage.end_us = times_us[longest + 1];
}

/// True if the host recorded later seconds before `session` than its work directory held then.
bool has_restored_directory(const HostHistory& host, const HostSession& session) {
  const auto next =
      session.last_stored_s ? host.seconds.upper_bound(*session.last_stored_s) : host.seconds.end();
  return next != host.seconds.end() && to_time_us(next->first) < session.join_us &&
         !session.active_seconds.contains(next->first);
}

/// Emits an event for each change of a radio's effective state.
class ProcessTracker {
 public:
  explicit ProcessTracker(const std::vector<RadioId>& radios) {
    for (const RadioId radio : radios) {
      states_[radio] = {};
    }
  }

  void apply_changes(const RadioChanges& changes) {
    for (const RadioChange& change : changes.changes) {
      apply_event(changes.time_us, change.radio_id, change.event);
    }
  }

  void crash_all(TrueTimeUs time_us) { apply_to_all(time_us, RadioEvent::crash); }

  void apply_to_all(TrueTimeUs time_us, RadioEvent event) {
    for (const auto& [radio, state] : states_) {
      apply_event(time_us, radio, event);
    }
  }

  void set_host_paused(TrueTimeUs time_us, bool is_paused) {
    is_host_paused_ = is_paused;
    for (auto& [radio, state] : states_) {
      update_pause(time_us, radio, state);
    }
  }

  std::vector<TimedRadioEvent> take_events() { return std::move(events_); }

 private:
  struct ProcessState {
    bool has_booted = false;
    bool is_up = false;
    bool is_stopped = false;
    /// The newest event said that the radio is paused.
    bool is_paused = false;
  };

  void apply_event(TrueTimeUs time_us, RadioId radio, RadioEvent event) {
    ProcessState& state = states_.at(radio);
    if (event == RadioEvent::pause || event == RadioEvent::resume) {
      state.is_stopped = event == RadioEvent::pause;
    } else if (event == RadioEvent::storage_lost) {
      // A host whose first join is late has no state directories, but has lost nothing.
      if (state.has_booted) {
        events_.push_back({time_us, radio, event});
      }
    } else if (state.is_up != (event == RadioEvent::boot)) {
      state = {.has_booted = true, .is_up = !state.is_up};
      events_.push_back({time_us, radio, event});
    }
    update_pause(time_us, radio, state);
  }

  void update_pause(TrueTimeUs time_us, RadioId radio, ProcessState& state) {
    if (state.is_up && state.is_paused != (state.is_stopped || is_host_paused_)) {
      state.is_paused = !state.is_paused;
      events_.push_back({time_us, radio, state.is_paused ? RadioEvent::pause : RadioEvent::resume});
    }
  }

  std::map<RadioId, ProcessState> states_;
  bool is_host_paused_ = false;
  std::vector<TimedRadioEvent> events_;
};

}  // namespace

std::vector<HostOutage> find_host_outages(const HostHistory& host, HostIndex host_index) {
  std::vector<HostOutage> outages;
  HostOutage open_outage = {OutageKind::down, host_index, 0, 0, 0};
  for (const HostSession& session : host.sessions) {
    if (session.join_us > 0) {
      open_outage.begin_us = std::min(open_outage.begin_us, session.join_us);
      open_outage.end_us = session.join_us;
      outages.push_back(open_outage);
    }
    auto previous_s = static_cast<IncidentTimeS>(session.join_us / microseconds_per_second);
    for (const IncidentTimeS time_s : session.active_seconds) {
      if (time_s - previous_s > min_pause_s) {
        outages.push_back(
            {OutageKind::paused, host_index, 0, to_time_us(previous_s + 1), to_time_us(time_s)});
      }
      previous_s = time_s;
    }
    const OutageKind kind = session.has_clock_disagreement ? OutageKind::clock_disagreement
                            : session.has_ended            ? OutageKind::paused
                                                           : OutageKind::down;
    open_outage = {kind, host_index, 0, get_session_end_us(session), 0};
  }
  open_outage.end_us = end_of_time_us;
  outages.push_back(open_outage);
  for (HostOutage& outage : outages) {
    exclude_frames(outage, host.frame_starts_us);
  }
  return outages;
}

std::vector<TimedRadioEvent> list_process_events(const HostHistory& host,
                                                 const std::vector<HostOutage>& outages,
                                                 const std::vector<RadioId>& radios) {
  ProcessTracker tracker(radios);
  std::multimap<TrueTimeUs, std::function<void()>> actions;
  for (const HostSession& session : host.sessions) {
    // The processes of an earlier session are gone, however short the outage was.
    actions.emplace(session.join_us, [&] { tracker.crash_all(session.join_us); });
    if (has_restored_directory(host, session)) {
      actions.emplace(session.join_us,
                      [&] { tracker.apply_to_all(session.join_us, RadioEvent::storage_lost); });
    }
    for (const RadioChanges& changes : session.radio_changes) {
      actions.emplace(changes.time_us, [&] { tracker.apply_changes(changes); });
    }
  }
  for (const HostOutage& outage : outages) {
    if (outage.kind == OutageKind::paused) {
      actions.emplace(outage.begin_us, [&] { tracker.set_host_paused(outage.begin_us, true); });
      actions.emplace(outage.end_us, [&] { tracker.set_host_paused(outage.end_us, false); });
    } else if (outage.begin_us < outage.end_us) {
      actions.emplace(outage.begin_us, [&] { tracker.crash_all(outage.begin_us); });
    }
  }
  for (const auto& [time_us, action] : actions) {
    action();
  }
  return tracker.take_events();
}

}  // namespace ridgeline
