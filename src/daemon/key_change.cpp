#include "daemon/key_change.hpp"

#include <fmt/format.h>

#include "scenario/input_error.hpp"
#include "scenario/utc_time.hpp"

namespace ridgeline {

void append_key_change_time(std::vector<IncidentTimeS>& times_s, std::int64_t unix_time_s,
                            std::int64_t start_unix_s, IncidentTimeS duration_s) {
  const std::string option = "--key-change-at " + format_utc_second(unix_time_s);
  const std::int64_t time_s = unix_time_s - start_unix_s;
  if (time_s <= 0 || time_s > duration_s) {
    throw InputError(fmt::format("{} is not within the incident, which lasts from {} to {}", option,
                                 format_utc_second(start_unix_s),
                                 format_utc_second(start_unix_s + duration_s)));
  }
  if (!times_s.empty() && time_s <= times_s.back()) {
    throw InputError(fmt::format("{} is not after the previous key change, at {}", option,
                                 format_utc_second(start_unix_s + times_s.back())));
  }
  if (times_s.size() == max_key_change_count) {
    throw InputError(
        fmt::format("{}: an incident has at most {} key changes", option, max_key_change_count));
  }
  times_s.push_back(static_cast<IncidentTimeS>(time_s));
}

std::string describe_missing_key(const NodeStatus& status, std::int64_t start_unix_s) {
  if (!status.missing_key_time_s) {
    return {};
  }
  return fmt::format(
      "other radios have a key change at {} that this radio lacks; from that time on, no position "
      "or emergency passes between them and this radio until it has the same keys and times",
      format_utc_second(start_unix_s + *status.missing_key_time_s));
}

}  // namespace ridgeline
