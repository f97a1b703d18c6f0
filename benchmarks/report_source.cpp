#include "report_source.hpp"

#include <algorithm>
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

std::vector<SubjectReport> ReportSource::make_reports(core::Cycle cycle, std::uint8_t load_level) {
  const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle);
  advance_to(time_s);
  core::ReportInput input;
  input.load_level = load_level;
  const auto shard_count = static_cast<std::size_t>(context_.schedule.get_shard_count());
  std::vector<SubjectReport> reports;
  for (std::size_t radio = cycle % shard_count; radio < radios_.size(); radio += shard_count) {
    core::Track& track = radios_[radio].track;
    input.observation = radios_[radio].filter.get_observation();
    const auto uplink = input.observation.time_s == time_s
                            ? core::make_report(context_, track, input)
                            : std::nullopt;
    if (uplink) {
      track = uplink->anchor ? *uplink->anchor : context_.model.apply_step(track, uplink->step);
      reports.push_back({static_cast<RadioId>(radio), track,
                         uplink->anchor ? std::nullopt : std::optional(uplink->step)});
    }
  }
  return reports;
}

int ReportSource::count_aboard() const {
  return static_cast<int>(std::count_if(radios_.begin(), radios_.end(), [](const Radio& radio) {
    return radio.track.motion != core::foot_motion;
  }));
}

}  // namespace ridgeline
