#include "scoring/scripted_incident.hpp"

#include <thread>
#include <utility>

namespace ridgeline {
namespace {

Position predict_linearly(const Fix& fix, IncidentTimeS time_s) {
  return {fix.position.east_cm + fix.velocity.east_cmps * (time_s - fix.time_s),
          fix.position.north_cm};
}

Fix make_fix(RadioId radio, IncidentTimeS time_s) {
  return {time_s, {time_s * 100, radio * 10'000 + 300}, {100, 0}};
}

std::vector<TruePosition> get_true_positions(std::size_t radio_count, double time_s) {
  std::vector<TruePosition> positions(radio_count);
  for (std::size_t radio = 0; radio < radio_count; ++radio) {
    positions[radio] = {time_s, 100.0 * static_cast<double>(radio)};
  }
  return positions;
}

}  // namespace

ScoringSetup make_scripted_setup(std::uint32_t radio_count, double duration_s,
                                 const std::filesystem::path& record_directory) {
  ScoringSetup setup;
  setup.protocol_name = "scripted";
  setup.seed = 9;
  setup.radio_count = radio_count;
  setup.duration_s = duration_s;
  setup.predictor = predict_linearly;
  setup.record_directory = record_directory;
  setup.recorded_observers = {0};
  return setup;
}

ViolationCounts get_violation_counts(const Report& report) {
  ViolationCounts counts;
  for (std::size_t index = 0; index < check_names.size(); ++index) {
    if (report.violations.counts.at(index) != 0) {
      counts.emplace(check_names.at(index), report.violations.counts.at(index));
    }
  }
  return counts;
}

ScriptedIncident::ScriptedIncident(RadioId radio_count, double duration_s,
                                   const std::filesystem::path& record_directory)
    : ScriptedIncident(make_scripted_setup(radio_count, duration_s, record_directory)) {}

ScriptedIncident::ScriptedIncident(const ScoringSetup& setup)
    : is_aboard(setup.radio_count),
      battery_shares(setup.radio_count, 1),
      radio_count_(setup.radio_count),
      setup_(setup),
      scorer_(setup_),
      is_running_(setup.radio_count),
      has_gnss_(setup.radio_count, true),
      fix_times_s_(setup.radio_count) {
  for (RadioId radio = 0; radio < radio_count_; ++radio) {
    apply_event(radio, RadioEvent::boot);
  }
}

void ScriptedIncident::apply_event(RadioId radio, RadioEvent event) {
  scorer_.record_event(time_s_ * microseconds_per_second, radio, event);
  if (event == RadioEvent::boot || event == RadioEvent::resume) {
    is_running_[radio] = true;
  } else if (event == RadioEvent::crash || event == RadioEvent::pause) {
    is_running_[radio] = false;
  } else if (event == RadioEvent::gnss_outage_begin || event == RadioEvent::gnss_outage_end) {
    has_gnss_[radio] = event == RadioEvent::gnss_outage_end;
  }
}

void ScriptedIncident::restart_radio(RadioId radio, bool is_storage_lost) {
  apply_event(radio, RadioEvent::crash);
  if (is_storage_lost) {
    apply_event(radio, RadioEvent::storage_lost);
  }
  apply_event(radio, RadioEvent::boot);
}

MapEntry ScriptedIncident::make_entry(RadioId subject, IncidentTimeS fix_time_s,
                                      EntryStatus status) const {
  const Fix fix = make_fix(subject, fix_time_s);
  MapEntry entry;
  entry.fix_time_s = fix_time_s;
  entry.fix_position = fix.position;
  entry.estimate_time_s = status == EntryStatus::live ? time_s_ : fix_time_s;
  entry.estimate = predict_linearly(fix, entry.estimate_time_s);
  entry.radius_cm = 2000;
  entry.age_ms = static_cast<std::uint32_t>((time_s_ - fix_time_s) * 1000 + view_offset_us / 1000);
  entry.status = status;
  return entry;
}

void ScriptedIncident::log_samples() {
  for (RadioId radio = 0; radio < radio_count_; ++radio) {
    if (!is_running_[radio] || !has_gnss_[radio]) {
      continue;
    }
    const Fix fix = make_fix(radio, time_s_);
    scorer_.record_gnss_sample(radio, time_s_, fix.position);
    if (time_s_ % 10 == 0) {
      scorer_.record_report(radio, fix, time_s_);
      fix_times_s_[radio] = time_s_;
    }
  }
}

void ScriptedIncident::begin_second() {
  BitMatrix links(radio_count_);
  for (RadioId first = 0; first < radio_count_; ++first) {
    for (RadioId second = first + 1; second < radio_count_; ++second) {
      if (has_link(first, second)) {
        links.set_cell(first, second);
        links.set_cell(second, first);
      }
    }
  }
  const auto positions = get_true_positions(radio_count_, time_s_);
  scorer_.begin_second({time_s_, positions, is_aboard, battery_shares, std::move(links)});
}

void ScriptedIncident::check_view(RadioId observer, const EntryEditor& edit_entry) {
  std::vector<MapEntry> entries(radio_count_);
  for (RadioId subject = 0; subject < radio_count_; ++subject) {
    const bool is_live = time_s_ - fix_times_s_[subject] < 60;
    entries[subject] = make_entry(subject, fix_times_s_[subject],
                                  is_live ? EntryStatus::live : EntryStatus::stale);
    if (edit_entry) {
      edit_entry(observer, subject, entries[subject]);
    }
  }
  const std::int64_t time_us = time_s_ * microseconds_per_second + view_offset_us;
  const auto positions = get_true_positions(radio_count_, static_cast<double>(time_us) / 1e6);
  scorer_.check_view({observer, time_us, entries, positions, observer == 0});
}

void ScriptedIncident::run_until(IncidentTimeS end_s, const EntryEditor& edit_entry) {
  const auto check_views = [&](std::uint32_t first_observer) {
    for (std::uint32_t radio = first_observer; radio < radio_count_; radio += thread_count) {
      if (is_running_[radio]) {
        check_view(static_cast<RadioId>(radio), edit_entry);
      }
    }
  };
  for (; time_s_ < end_s; ++time_s_) {
    log_samples();
    begin_second();
    std::vector<std::jthread> threads;
    for (std::uint32_t index = 1; index < thread_count; ++index) {
      threads.emplace_back(check_views, index);
    }
    check_views(0);
    threads.clear();
    scorer_.end_second();
  }
}

void ScriptedIncident::run_editing_pair(IncidentTimeS end_s,
                                        const std::function<void(MapEntry&)>& edit_entry) {
  run_until(end_s, [&](RadioId observer, RadioId subject, MapEntry& entry) {
    if (observer == 0 && subject == 1) {
      edit_entry(entry);
    }
  });
}

}  // namespace ridgeline
