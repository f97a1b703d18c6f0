#include "probe.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace ridgeline::time_table {
namespace {

/// Each radio's reports are traced at this interval, with a phase that depends on its number.
constexpr IncidentTimeS trace_interval_s = 120;

}  // namespace

void DeliverySum::add_delivery(const Delivery& delivery) {
  std::ranges::transform(delays_s, delivery.delays_s, delays_s.begin(), std::plus<>());
  ++route_counts[delivery.route];
  frame_count += delivery.frame_count;
  ++count;
}

std::vector<RadioId> list_radios(const Scenario& scenario) {
  std::vector<RadioId> radios(scenario.get_radio_count());
  std::iota(radios.begin(), radios.end(), 0);
  return radios;
}

Probe::Probe(const Scenario& scenario, std::vector<PlannedEpisode> plan,
             std::optional<IncidentTimeS> trace_start_s)
    : scenario_(scenario),
      plan_(std::move(plan)),
      trace_start_s_(trace_start_s),
      reports_(scenario.get_radio_count()),
      last_frames_(scenario.get_radio_count()) {
  for (const RadioId radio : list_radios(scenario)) {
    next_trace_times_s_.push_back(trace_start_s.value_or(0) + radio % trace_interval_s);
  }
}

void Probe::handle_frame(const SentFrame& frame) {
  activity_.sending_s += to_seconds(get_airtime_us(scenario_.radio, frame.payload_bytes));
}

void Probe::handle_reception(RadioId radio, const Frame& frame) {
  activity_.receiving_s += to_seconds(frame.end_us - frame.start_us);
  last_frames_[radio] = {frame.sender, frame.start_us, frame.end_us, frame.power_dbm, {}};
}

void Probe::handle_sync_start(RadioId /*radio*/) {
  activity_.syncing_s += scenario_.storage.sync_ms / 1000;
}

void Probe::handle_own_report(RadioId radio, IncidentTimeS time_s) {
  if (trace_start_s_ && time_s >= next_trace_times_s_[radio] &&
      time_s + episode_timeout_s <= scenario_.duration_s) {
    next_trace_times_s_[radio] += trace_interval_s;
    reports_[radio].push_back(
        {Episode(report, time_s, list_radios(scenario_), {radio}, scenario_, links_),
         DelayTracer(scenario_.get_radio_count(), radio, time_s)});
  }
}

void Probe::handle_report_event(RadioId radio, TrueTimeUs now_us, RadioId subject,
                                IncidentTimeS time_s, ReportEvent event) {
  for (TracedReport& traced : reports_[subject]) {
    traced.tracer.record_event(radio, last_frames_[radio], now_us, time_s, event);
  }
}

void Probe::begin_second(const SecondSnapshot& snapshot) {
  links_ = snapshot.links;
  activity_.elapsed_s = static_cast<double>(snapshot.time_s) * scenario_.get_radio_count();
  activity_history_.push_back(activity_);
  for (const PlannedEpisode& planned : plan_) {
    if (std::ceil(planned.start_s) == snapshot.time_s) {
      episodes_.emplace_back(planned.phase, planned.start_s, planned.observers, planned.subjects,
                             scenario_, links_);
    }
  }
}

void Probe::handle_view(const ObserverView& view) {
  for (Episode& episode : episodes_) {
    episode.record_view(view);
  }
  for (std::list<TracedReport>& reports : reports_) {
    for (TracedReport& traced : reports) {
      traced.episode.record_view(view);
    }
  }
}

void Probe::end_second(IncidentTimeS time_s) {
  const auto finish_if_over = [&](const Episode& episode, const DelayTracer* tracer) {
    const bool is_over = episode.is_over(time_s);
    if (is_over) {
      finish_episode(episode, tracer);
    }
    return is_over;
  };
  std::erase_if(episodes_,
                [&](const Episode& episode) { return finish_if_over(episode, nullptr); });
  for (std::list<TracedReport>& reports : reports_) {
    std::erase_if(reports, [&](const TracedReport& traced) {
      return finish_if_over(traced.episode, &traced.tracer);
    });
  }
}

void Probe::finish_episode(const Episode& episode, const DelayTracer* tracer) {
  const std::optional<EpisodeResult> result = episode.find_result(links_);
  if (!result) {
    return;
  }
  const double end_s =
      episode.get_start_s() + std::min<double>(result->finished_s[1], episode_timeout_s);
  EpisodeRecord record{episode.get_phase(), *result, activity_history_.at(std::lround(end_s)), {}};
  record.activity.add_activity(activity_history_.at(static_cast<int>(episode.get_start_s())), -1);
  for (RadioId radio = 0; tracer != nullptr && radio < scenario_.get_radio_count(); ++radio) {
    const auto delivery = tracer->find_delivery(radio, episode.get_shown_s(radio, 0));
    if (delivery && delivery->frame_count > 0) {
      measurements_.deliveries.add_delivery(*delivery);
      record.last_delivery = radio == result->last.observer ? delivery : record.last_delivery;
    }
  }
  measurements_.episodes.push_back(record);
}

}  // namespace ridgeline::time_table
