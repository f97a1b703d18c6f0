#include "scoring/flag_checker.hpp"

#include <fmt/format.h>

#include <string>
#include <utility>

namespace ridgeline {

void FlagChecker::apply_event(std::int64_t time_us, RadioId radio, RadioEvent event) {
  if (event == RadioEvent::emergency_raise || event == RadioEvent::emergency_clear) {
    FlagHistory& history = histories_[radio];
    history.shown.resize(world_.get_radio_count());
    const bool is_raised = event == RadioEvent::emergency_raise;
    history.request_count += std::exchange(history.is_raised, is_raised) != is_raised ? 1 : 0;
    history.request_us = time_us;
    history.has_crashed_since_request = false;
  }
  for (auto& [subject, history] : histories_) {
    if (event == RadioEvent::storage_lost) {
      history.shown[radio] = {};
      history.has_lost_storage |= subject == radio;
    } else if (event == RadioEvent::crash || event == RadioEvent::pause) {
      history.shown[radio].first_view_s = no_time_s;
      history.has_crashed_since_request |= subject == radio && event == RadioEvent::crash;
    }
  }
}

void FlagChecker::check_view(const ObserverView& view,
                             std::span<const std::uint64_t> scored_subjects, Tally& tally) {
  for (auto& [subject, history] : histories_) {
    ShownFlag& shown = history.shown[view.observer];
    const auto add_violation = [&, radio = subject](const char* message) {
      tally.violations.add_violation({view.time_us, view.observer, radio, Check::emergency, {}},
                                     [&] { return std::string(message); });
      shown.is_reported = true;
    };
    if (const bool is_raised = view.get_entry(subject).has_emergency;
        is_raised != shown.is_raised) {
      shown = {is_raised, false, shown.change_count + 1};
      if (shown.change_count > history.request_count && history.request_count > 0) {
        shown.change_count -= 2;
        add_violation(is_raised ? "the entry shows a flag again after it has shown its clear"
                                : "the entry has lost a flag that was not cleared");
      }
    }
    shown.first_view_s = shown.first_view_s == no_time_s ? world_.time_s : shown.first_view_s;
    shown.last_view_s = world_.time_s;
    if (shown.is_raised && !history.is_raised && !shown.is_reported &&
        test_bit(scored_subjects, subject) &&
        view.time_us - history.request_us >= settling_s * microseconds_per_second &&
        !(history.has_lost_storage && history.has_crashed_since_request)) {
      add_violation("a scored entry shows a flag that was cleared at least 120 s ago");
    }
  }
}

void FlagChecker::check_neighbors(Tally& tally) {
  const RadioId radio_count = world_.get_radio_count();
  std::vector<RadioSet> neighbors(histories_.empty() ? 0 : radio_count);
  const auto is_steady = [&](const ShownFlag& shown) {
    return shown.last_view_s == world_.time_s && shown.first_view_s != no_time_s &&
           world_.time_s - shown.first_view_s >= settling_s;
  };
  for (auto& [subject, history] : histories_) {
    RadioSet holders(get_word_count(radio_count));
    for (RadioId radio = 0; radio < radio_count; ++radio) {
      if (is_steady(history.shown[radio]) && history.shown[radio].is_raised == history.is_raised) {
        set_bit(holders, radio);
      }
    }
    for (RadioId observer = 0; observer < radio_count; ++observer) {
      ShownFlag& shown = history.shown[observer];
      if (shown.is_raised == history.is_raised || shown.is_reported || !is_steady(shown)) {
        continue;
      }
      if (neighbors[observer].empty()) {
        neighbors[observer] = world_.connectivity.get_constant_neighbors(observer, settling_s + 1);
      }
      if (const auto holder = find_common_bit(neighbors[observer], holders)) {
        shown.is_reported = true;
        tally.violations.add_violation(
            {world_.get_time_us(), observer, subject, Check::emergency, {}}, [&] {
              return fmt::format(
                  "the entry has had emergency={} for 120 s, unlike that of connected neighbor={}",
                  shown.is_raised, *holder);
            });
      }
    }
  }
}

}  // namespace ridgeline
