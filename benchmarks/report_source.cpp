#include "report_source.hpp"

#include <stdexcept>
#include <string>

namespace ridgeline {

core::Context make_context(const Scenario& scenario, Platform& platform) {
  std::vector<SettingValue> settings;
  settings.reserve(scenario.protocol_settings.size());
  for (const auto& setting : scenario.protocol_settings) {
    settings.push_back({setting.name, setting.value});
  }
  if (const std::string_view error = core::find_setting_error(settings); !error.empty()) {
    throw std::invalid_argument(std::string(error));
  }
  const Provisioning provisioning = make_provisioning(scenario, 0, {}, 0);
  return {provisioning, core::resolve_settings(provisioning, settings), platform};
}

ReportSource::ReportSource(const Scenario& scenario, const core::Context& context)
    : scenario_(scenario), context_(context) {
  for (std::size_t radio = 0; radio < scenario.get_radio_count(); ++radio) {
    radios_.push_back(
        {GnssReceiver(scenario, static_cast<RadioId>(radio)), core::SampleFilter(context), {}});
  }
}

void ReportSource::add_samples(IncidentTimeS time_s) {
  for (std::size_t radio = 0; radio < radios_.size(); ++radio) {
    const TrackState truth = scenario_.get_track_state(radio, time_s);
    if (const auto sample = radios_[radio].receiver.measure(time_s, truth, {}, 0)) {
      radios_[radio].filter.add_sample(
          time_s, {0, 0, sample->position, sample->velocity, sample->accuracy_cm},
          sample->is_aboard);
    }
  }
}

void ReportSource::advance_to(IncidentTimeS time_s) {
  for (; next_sample_s_ <= time_s; ++next_sample_s_) {
    add_samples(next_sample_s_);
  }
}

std::vector<SubjectReport> ReportSource::make_reports(int cycle) {
  const IncidentTimeS time_s = cycle * context_.schedule.get_cycle_s();
  advance_to(time_s);
  const auto shard_count = static_cast<std::size_t>(get_shard_count());
  std::vector<SubjectReport> reports;
  for (std::size_t radio = cycle % shard_count; radio < radios_.size(); radio += shard_count) {
    const core::Observation sample = get_observation(radio);
    const auto gnss_level = context_.model.find_gnss_level(sample.accuracy_cm);
    if (sample.time_s != time_s || !gnss_level) {
      continue;
    }
    const core::Attributes attributes{.gnss_level = *gnss_level};
    core::Track& track = radios_[radio].track;
    std::optional<core::Step> step;
    if (core::can_step(context_, track, time_s)) {
      step = core::make_step(context_, track, sample, attributes);
      track = context_.model.apply_step(track, *step);
    } else {
      track = {.fix_time_s = time_s,
               .confirmed_time_s = time_s,
               .cell = core::find_nearest_cell(sample.position),
               .motion = sample.motion,
               .is_chain_start = true,
               .attributes = attributes};
    }
    reports.push_back({static_cast<RadioId>(radio), track, step});
  }
  return reports;
}

}  // namespace ridgeline
