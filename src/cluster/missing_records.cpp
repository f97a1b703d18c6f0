#include "cluster/missing_records.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace ridgeline {
namespace {

/// A lost host takes its unsynced and uncopied seconds with it, and its peers need
/// `peer_timeout_us` to notice the loss.
constexpr IncidentTimeS max_unrecorded_s = 10;

struct Interval {
  IncidentTimeS first_s = 0;
  IncidentTimeS last_s = 0;
  IncidentTimeS second_count = 0;
};

/// Returns the longest interval between two recorded seconds in which a peer saw `host` running.
Interval find_longest_unrecorded_interval(const HostHistory& host) {
  Interval longest;
  Interval current;
  for (const IncidentTimeS time_s : host.witnessed_seconds) {
    if (host.seconds.contains(time_s)) {
      current = {};
    } else {
      current = {current.second_count == 0 ? time_s : current.first_s, time_s,
                 current.second_count + 1};
      longest = std::ranges::max(longest, current, {}, &Interval::second_count);
    }
  }
  return longest;
}

}  // namespace

std::vector<std::string> list_missing_records(const RunHistory& history, IncidentTimeS duration_s) {
  std::vector<std::string> descriptions;
  // A busy host can skip the last seconds of a run that it finishes.
  const bool has_ended = std::ranges::any_of(history.hosts, [](const HostHistory& host) {
    return std::ranges::any_of(host.sessions, &HostSession::has_ended);
  });
  if (duration_s - history.last_time_s > (has_ended ? max_unrecorded_s : 0)) {
    descriptions.push_back(
        fmt::format("the records end at {} s of {} s", history.last_time_s, duration_s));
  }
  std::set<IncidentTimeS> recorded_seconds;
  for (std::size_t index = 0; index < history.hosts.size(); ++index) {
    for (const auto& [time_s, location] : history.hosts[index].seconds) {
      recorded_seconds.insert(time_s);
    }
    for (const IncidentTimeS time_s : history.hosts[index].expected_seconds) {
      if (!history.hosts[index].seconds.contains(time_s)) {
        descriptions.push_back(fmt::format(
            "host {} ran until {} s before a restart, but its records end earlier", index, time_s));
      }
    }
    const Interval interval = find_longest_unrecorded_interval(history.hosts[index]);
    if (history.hosts[index].seconds.empty()) {
      descriptions.push_back(fmt::format("no second of host {} is recorded", index));
    } else if (interval.second_count > max_unrecorded_s) {
      descriptions.push_back(
          fmt::format("host {} ran from {} s to {} s, but its records are missing", index,
                      interval.first_s, interval.last_s));
    }
  }
  if (2 * std::ssize(recorded_seconds) < duration_s) {
    descriptions.push_back(fmt::format("only {} s of {} s are recorded by any host",
                                       recorded_seconds.size(), duration_s));
  }
  return descriptions;
}

}  // namespace ridgeline
