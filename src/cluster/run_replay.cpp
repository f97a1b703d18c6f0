#include "cluster/run_replay.hpp"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "cluster/missing_records.hpp"
#include "cluster/scenario_timeline.hpp"
#include "cluster/view_replay.hpp"
#include "medium/gnss_receiver.hpp"
#include "scoring/scorer.hpp"
#include "simulator/scoring_inputs.hpp"

namespace ridgeline {
namespace {

/// A shorter loss of contact is not counted as a partition that heals.
constexpr std::int64_t min_partition_us = 3 * microseconds_per_second;

/// Replaces each `busiest` selection with the radios that the hosts really selected.
Scenario resolve_selections(Scenario scenario, const RunHistory& history) {
  for (const auto& [fault_index, radios] : history.fault_selections) {
    Fault& fault = scenario.faults.at(fault_index);
    fault.selection = RadioSelection::listed;
    fault.radios.assign(radios.begin(), radios.end());
  }
  return scenario;
}

/// Removes and returns the leading elements for which `is_due` holds.
template <typename Element, typename Predicate>
std::span<const Element> take_while(std::span<const Element>& elements, Predicate is_due) {
  const auto count = static_cast<std::size_t>(
      std::find_if_not(elements.begin(), elements.end(), is_due) - elements.begin());
  return std::exchange(elements, elements.subspan(count)).first(count);
}

class RunReplay {
 public:
  RunReplay(const Scenario& scenario, const Deployment& deployment, const RunHistory& history,
            const ScoringSetup& setup, std::optional<HostIndex> measured_host)
      : scenario_(resolve_selections(scenario, history)),
        deployment_(deployment),
        history_(history),
        setup_(setup),
        radio_count_(static_cast<RadioId>(scenario.get_radio_count())),
        timeline_(scenario_),
        scorer_(setup),
        views_(deployment, history, setup, scorer_, measured_host),
        frames_(history.frames),
        reports_(history.reports) {
    for (RadioId radio = 0; radio < radio_count_; ++radio) {
      radios_.push_back({.gnss = GnssReceiver(scenario, radio),
                         .battery_share = scenario.budget.initial_charge,
                         .reported_battery_share = scenario.budget.initial_charge});
    }
    for (HostIndex host = 0; host < deployment.get_host_count(); ++host) {
      const std::vector<HostOutage> outages = find_host_outages(history.hosts[host], host);
      for (const TimedRadioEvent& event : list_process_events(
               history.hosts[host], outages, deployment.list_radios(host, radio_count_))) {
        events_.emplace(event.time_us, event);
      }
      std::copy_if(
          outages.begin(), outages.end(), std::back_inserter(result_.outages),
          [&](const auto& outage) { return to_seconds(outage.begin_us) <= setup.duration_s; });
    }
    for (const EmergencyLogEntry& entry : history.emergencies) {
      // Events apply at the start of a second, and a view later in that second may show the change.
      const TrueTimeUs time_us =
          std::max<TrueTimeUs>(entry.time_us - entry.time_us % microseconds_per_second, 0);
      events_.emplace(time_us, TimedRadioEvent{time_us, entry.radio_id,
                                               entry.is_raised ? RadioEvent::emergency_raise
                                                               : RadioEvent::emergency_clear});
    }
  }

  std::vector<AccuracyResult> measure_views() {
    score_all_seconds();
    return views_.take_results();
  }

  ReplayResult run() {
    score_all_seconds();
    result_.unmeasured_view_counts = views_.count_unmeasured_views();
    Tally tally = scorer_.get_tally();
    add_drop_counts(tally, history_.counters.modelled);
    for (std::size_t index = 0; index < transport_drop_names.size(); ++index) {
      tally.dropped_frames[std::string(transport_drop_names[index])] =
          history_.counters.transport_drops[index];
    }
    result_.missing_records = list_missing_records(history_, scenario_.duration_s);
    result_.report = build_report(setup_, tally);
    for (const auto& [hosts, begin_us] : cut_begin_times_us_) {
      result_.outages.push_back(
          {OutageKind::cut_off, hosts.first, hosts.second, begin_us, end_of_time_us});
    }
    std::stable_sort(result_.outages.begin(), result_.outages.end(),
                     [](auto& first, auto& second) { return first.begin_us < second.begin_us; });
    return std::move(result_);
  }

 private:
  struct RadioState {
    GnssReceiver gnss;
    bool is_running = false;
    IncidentTimeS view_gap_s = 0;
    /// A host that joins again starts with unused batteries, so each decrease is summed here.
    double battery_share = 1;
    double reported_battery_share = 1;
  };
  /// By host. Empty where the host has no record of the second.
  using HostSeconds = std::vector<std::optional<HostSecond>>;

  void score_all_seconds() {
    while (timeline_.get_time_s() < setup_.duration_s) {
      if (const std::optional<FaultStep> step = timeline_.apply_next_step()) {
        queue_scenario_events(*step);
      } else {
        score_second(timeline_.get_time_s());
      }
    }
  }

  void queue_scenario_events(const FaultStep& step) {
    for (const ConditionChange& change : step.changes) {
      for (const RadioEvent event : list_radio_events(scenario_, step, change)) {
        if (!is_process_event(event)) {
          events_.emplace(step.time_us, TimedRadioEvent{step.time_us, change.radio, event});
        }
      }
    }
  }

  void score_second(IncidentTimeS time_s) {
    const TrueTimeUs time_us = time_s * microseconds_per_second;
    HostSeconds seconds;
    for (const HostHistory& host : history_.hosts) {
      const auto found = host.seconds.find(time_s);
      seconds.emplace_back();
      if (found != host.seconds.end()) {
        seconds.back() = std::get<HostSecond>(history_.read_record_at(found->second));
      }
    }
    update_cuts(time_us, seconds);
    record_events(time_us);
    record_samples_and_reports(time_s, seconds);
    for (const SentFrame& frame : take_while(
             frames_, [time_us](const SentFrame& sent) { return sent.start_us <= time_us; })) {
      scorer_.record_frame(frame);
    }
    begin_second(time_s, seconds);
    count_missing_views(views_.check_views(time_s, timeline_.get_faults()));
    scorer_.end_second();
    views_.end_second(time_s);
  }

  void update_cuts(TrueTimeUs time_us, const HostSeconds& seconds) {
    const auto host_count = static_cast<HostIndex>(seconds.size());
    for (HostIndex first = 0; first < host_count; ++first) {
      for (HostIndex second = first + 1; second < host_count; ++second) {
        const bool is_cut = seconds[first] && seconds[second] &&
                            (seconds[first]->peer_states.at(second) != PeerState::agreeing ||
                             seconds[second]->peer_states.at(first) != PeerState::agreeing);
        if (is_cut) {
          cut_begin_times_us_.try_emplace({first, second}, time_us);
        } else if (const auto cut = cut_begin_times_us_.extract({first, second})) {
          end_cut({OutageKind::cut_off, first, second, cut.mapped(), time_us});
        }
      }
    }
  }

  void end_cut(const HostOutage& outage) {
    result_.outages.push_back(outage);
    if (outage.end_us - outage.begin_us >= min_partition_us) {
      events_.emplace(outage.end_us, TimedRadioEvent{outage.end_us, 0, RadioEvent::partition_heal});
    }
  }

  void record_events(TrueTimeUs time_us) {
    while (!events_.empty() && events_.begin()->first <= time_us) {
      const TimedRadioEvent event = events_.extract(events_.begin()).mapped();
      scorer_.record_event(event.time_us, event.radio, event.event);
      if (is_process_event(event.event)) {
        radios_[event.radio].is_running =
            event.event == RadioEvent::boot || event.event == RadioEvent::resume;
      }
    }
  }

  void record_samples_and_reports(IncidentTimeS time_s, const HostSeconds& seconds) {
    const std::span<const ReportLogEntry> reports = take_while(
        reports_,
        [time_s](const ReportLogEntry& entry) { return entry.confirmed_time_s <= time_s; });
    std::set<RadioId> sampled_radios;
    for (const std::optional<HostSecond>& second : seconds) {
      for (const RadioSecond& radio :
           second ? std::span(second->radios) : std::span<RadioSecond>()) {
        if (radio.has_gnss_sample) {
          sampled_radios.insert(radio.radio_id);
        }
      }
    }
    // A host can lose its last records while its peers hold its radios' reports. Those reports are
    // compared with the samples that the model gives for that second.
    for (const ReportLogEntry& entry : reports) {
      if (!seconds[deployment_.get_host_of(entry.radio_id)]) {
        sampled_radios.insert(entry.radio_id);
      }
    }
    for (const RadioId radio : sampled_radios) {
      const std::optional<GnssMeasurement> sample = radios_.at(radio).gnss.measure(
          time_s, timeline_.get_faults().get_true_state(radio, time_s),
          RadioCondition{.gnss_offset_m = timeline_.get_condition(radio).gnss_offset_m},
          -end_of_time_us);
      scorer_.record_gnss_sample(radio, time_s, sample.value().position);
    }
    for (const ReportLogEntry& entry : reports) {
      scorer_.record_report(entry.radio_id, entry.fix, entry.confirmed_time_s);
    }
  }

  std::vector<double> update_battery_shares(const HostSeconds& seconds) {
    for (const std::optional<HostSecond>& second : seconds) {
      for (const RadioSecond& radio :
           second ? std::span(second->radios) : std::span<RadioSecond>()) {
        RadioState& state = radios_.at(radio.radio_id);
        const double previous = std::exchange(state.reported_battery_share, radio.battery_share);
        state.battery_share -= std::max(0.0, previous - radio.battery_share);
      }
    }
    std::vector<double> shares;
    for (const RadioState& state : radios_) {
      shares.push_back(std::max(0.0, state.battery_share));
    }
    return shares;
  }

  void remove_cut_links(BitMatrix& links) {
    const auto remove_links = [&](HostIndex row_host, HostIndex column_host) {
      std::vector<std::uint64_t> mask(get_word_count(radio_count_));
      for (const RadioId column : deployment_.list_radios(column_host, radio_count_)) {
        set_bit(mask, column);
      }
      for (const RadioId row : deployment_.list_radios(row_host, radio_count_)) {
        const std::span<std::uint64_t> words = links.get_row(row);
        std::transform(words.begin(), words.end(), mask.begin(), words.begin(),
                       [](std::uint64_t word, std::uint64_t removed) { return word & ~removed; });
      }
    };
    for (const auto& [hosts, begin_us] : cut_begin_times_us_) {
      remove_links(hosts.first, hosts.second);
      remove_links(hosts.second, hosts.first);
    }
  }

  void begin_second(IncidentTimeS time_s, const HostSeconds& seconds) {
    std::vector<std::uint8_t> aboard_flags(radio_count_);
    for (RadioId radio = 0; radio < radio_count_; ++radio) {
      aboard_flags[radio] = scenario_.get_track_state(radio, time_s).is_aboard ? 1 : 0;
    }
    std::optional<LinksInRange> links_in_range;
    if (setup_.command_post &&
        (!cut_begin_times_us_.empty() ||
         has_link_fault(scenario_.channel, timeline_.get_faults().get_conditions()))) {
      links_in_range = find_links_in_range(timeline_.get_links(), radio_count_);
    }
    BitMatrix links(radio_count_);
    fill_scored_links(timeline_.get_links(), radio_count_, links);
    remove_cut_links(links);
    std::optional<BitMatrix> one_way_links =
        find_one_way_links(timeline_.get_links(), radio_count_);
    if (one_way_links) {
      remove_cut_links(*one_way_links);
    }
    scorer_.begin_second({time_s, list_true_positions(timeline_.get_faults(), radio_count_, time_s),
                          aboard_flags, update_battery_shares(seconds), std::move(links),
                          std::move(links_in_range), std::move(one_way_links)});
  }

  void count_missing_views(const RadioSet& observers) {
    for (RadioId radio = 0; radio < radio_count_; ++radio) {
      RadioState& state = radios_[radio];
      const bool is_missing = state.is_running && !test_bit(observers, radio);
      state.view_gap_s = is_missing ? state.view_gap_s + 1 : 0;
      result_.missing_view_count += is_missing ? 1 : 0;
      result_.longest_view_gap_s = std::max(result_.longest_view_gap_s, state.view_gap_s);
    }
  }

  Scenario scenario_;
  const Deployment& deployment_;
  const RunHistory& history_;
  const ScoringSetup& setup_;
  RadioId radio_count_;
  ScenarioTimeline timeline_;
  Scorer scorer_;
  ViewReplay views_;
  std::vector<RadioState> radios_;
  // What the scorer has not been given yet.
  std::multimap<TrueTimeUs, TimedRadioEvent> events_;
  std::span<const SentFrame> frames_;
  std::span<const ReportLogEntry> reports_;
  /// The pairs of hosts that are cut off from each other now.
  std::map<std::pair<HostIndex, HostIndex>, TrueTimeUs> cut_begin_times_us_;
  ReplayResult result_;
};

}  // namespace

ReplayResult replay_run(const Scenario& scenario, const Deployment& deployment,
                        const RunHistory& history, ScoringSetup setup) {
  setup.duration_s = std::min(scenario.duration_s, history.last_time_s);
  return RunReplay(scenario, deployment, history, setup, std::nullopt).run();
}

std::vector<AccuracyResult> measure_own_views(const Scenario& scenario,
                                              const Deployment& deployment,
                                              const RunHistory& history, ScoringSetup setup) {
  setup.duration_s = std::min(scenario.duration_s, history.last_time_s);
  setup.record_directory.clear();
  setup.command_post.reset();
  return RunReplay(scenario, deployment, history, setup, deployment.host_index).measure_views();
}

}  // namespace ridgeline
