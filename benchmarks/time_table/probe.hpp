#pragma once

#include <list>
#include <vector>

#include "activity.hpp"
#include "delay_tracer.hpp"
#include "episode.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline::time_table {

struct PlannedEpisode {
  Phase phase = cold_start;
  double start_s = 0;
  std::vector<RadioId> observers;
  std::vector<RadioId> subjects;
};

struct DeliverySum {
  std::array<double, delay_cause_names.size()> delays_s{};
  std::array<double, route_names.size()> route_counts{};
  double frame_count = 0;
  double count = 0;

  void add_delivery(const Delivery& delivery);
};

struct EpisodeRecord {
  Phase phase = cold_start;
  EpisodeResult result;
  /// From the start until 90% of the observers had finished.
  Activity activity;
  std::optional<Delivery> last_delivery;
};

struct Measurements {
  std::vector<EpisodeRecord> episodes;
  /// Over all traced reports and all maps.
  DeliverySum deliveries;
};

/// Times the episodes of one simulation, which must run on one thread.
class Probe final : public SimulationObserver, public NodeObserver {
 public:
  /// With `trace_start_s`, a sample of the reports from then on become episodes too.
  Probe(const Scenario& scenario, std::vector<PlannedEpisode> plan,
        std::optional<IncidentTimeS> trace_start_s);

  [[nodiscard]] const Measurements& get_measurements() const { return measurements_; }

  void handle_frame(const SentFrame& frame) override;
  void begin_second(const SecondSnapshot& snapshot) override;
  void handle_view(const ObserverView& view) override;
  void end_second(IncidentTimeS time_s) override;
  void handle_reception(RadioId radio, const Frame& frame) override;
  void handle_sync_start(RadioId radio) override;
  void handle_own_report(RadioId radio, IncidentTimeS time_s) override;
  void handle_report_event(RadioId radio, TrueTimeUs now_us, RadioId subject, IncidentTimeS time_s,
                           ReportEvent event) override;

 private:
  struct TracedReport {
    Episode episode;
    DelayTracer tracer;
  };

  void finish_episode(const Episode& episode, const DelayTracer* tracer);

  const Scenario& scenario_;
  std::vector<PlannedEpisode> plan_;
  std::optional<IncidentTimeS> trace_start_s_;
  BitMatrix links_;
  std::vector<Episode> episodes_;
  /// By subject.
  std::vector<std::list<TracedReport>> reports_;
  std::vector<IncidentTimeS> next_trace_times_s_;
  /// By radio, without payloads.
  std::vector<Frame> last_frames_;
  Activity activity_;
  /// `activity_` at each whole second.
  std::vector<Activity> activity_history_;
  Measurements measurements_;
};

/// Returns the numbers of all radios.
std::vector<RadioId> list_radios(const Scenario& scenario);

}  // namespace ridgeline::time_table
