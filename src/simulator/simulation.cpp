#include "simulator/simulation.hpp"

#include <algorithm>
#include <optional>
#include <utility>

#include "medium/foreign_traffic.hpp"
#include "medium/link_model.hpp"
#include "scoring/scorer.hpp"
#include "simulator/event_loop.hpp"
#include "simulator/huge_pages.hpp"
#include "simulator/order_driver.hpp"
#include "simulator/scoring_inputs.hpp"

namespace ridgeline {
namespace {

/// A part of the geometry job takes about 15 us, for which its thread runs no event.
constexpr std::size_t radios_per_part = 32;
constexpr std::size_t links_per_part = 1200;
/// In a large roster, parts are longer, so that each has several rows of links.
constexpr std::size_t min_rows_per_part = 6;
/// The heap moves into huge pages after this time per thread, and again each time that the run has
/// grown by `collapse_interval_factor`. The copy is serial, so a shorter run would not regain its
/// time.
constexpr std::int64_t first_collapse_time_s = 60;
constexpr std::int64_t collapse_interval_factor = 4;
constexpr RadioId min_collapse_radio_count = 100;

ScoringSetup make_setup(const Scenario& scenario, const SimulatedProtocol& protocol,
                        const SimulationOptions& options) {
  ScoringSetup setup = make_scoring_setup(scenario, protocol.name, protocol.predictor);
  setup.record_directory = options.record_directory;
  setup.recorded_observers = options.recorded_observers;
  return setup;
}

/// The radios' true positions and links at one whole second. They do not depend on the protocol.
struct Geometry {
  explicit Geometry(const Scenario& scenario)
      : true_states(scenario.get_radio_count()),
        positions_m(true_states.size()),
        scored_positions(true_states.size()),
        aboard_flags(true_states.size()),
        links(scenario) {}

  void move_radios(const FaultTracker& faults, IncidentTimeS time_s, const TaskRunner& run_parts) {
    visit_indices(run_parts, true_states.size(), [&](std::size_t radio) {
      const TrackState state = true_states[radio] = faults.get_true_state(radio, time_s);
      positions_m[radio] = state.position_m;
      scored_positions[radio] = {state.position_m.east, state.position_m.north};
      aboard_flags[radio] = state.is_aboard ? 1 : 0;
    });
    links.move_radios(time_s, positions_m, run_parts);
  }

  std::vector<TrackState> true_states;
  std::vector<Vector2> positions_m;
  std::vector<TruePosition> scored_positions;
  std::vector<std::uint8_t> aboard_flags;
  LinkModel links;
};

/// Interleaves the event loop with the faults and with the work of each whole second.
class Simulation {
 public:
  Simulation(const Scenario& scenario, const SimulatedProtocol& protocol,
             const SimulationOptions& options)
      : scenario_(scenario),
        observers_(options.observers),
        radio_count_(scenario.get_radio_count()),
        boots_in_parallel_(protocol.is_thread_safe),
        setup_(make_setup(scenario, protocol, options)),
        scorer_(setup_),
        faults_(scenario),
        foreign_traffic_(scenario),
        geometry_(scenario),
        scored_links_(0),
        geometry_job_(list_geometry_stages()),
        event_loop_(scenario, protocol.create_node, options, scorer_, geometry_.links,
                    [this](const QueuedFrame& queued) {
                      sent_frames_.push_back(queued.statistics);
                      foreign_traffic_.handle_own_frame(queued.frame);
                    }),
        relay_flags_(radio_count_),
        battery_shares_(radio_count_) {
    if (!scenario.command.radios.empty()) {
      order_driver_.emplace(scenario, setup_, scorer_, event_loop_);
    }
  }

  Report run() {
    boot_radios();
    for (IncidentTimeS time_s = 0; time_s <= scenario_.duration_s; ++time_s) {
      const TrueTimeUs time_us = time_s * microseconds_per_second;
      start_geometry_job(time_s);
      while (faults_.get_next_time_us() <= time_us) {
        run_until(faults_.get_next_time_us());
        apply_fault(faults_.apply_next_step());
      }
      run_until(time_us);
      move_radios(time_s);
      sample_radios(time_s);
      stop_empty_radios(time_us);
      begin_scoring(time_s);
      collapse_heap_if_due(time_s);
    }
    // Scores the views at `duration_s`. It runs no event.
    run_until(scenario_.duration_s * microseconds_per_second);
    Tally tally = scorer_.get_tally();
    event_loop_.add_drop_counts_to(tally);
    return build_report(setup_, tally);
  }

 private:
  void boot_radios() {
    for (RadioId radio = 0; radio < radio_count_; ++radio) {
      scorer_.record_event(0, radio, RadioEvent::boot);
      if (!boots_in_parallel_) {
        event_loop_.get_radio(radio).boot(0);
      }
    }
    if (boots_in_parallel_) {
      event_loop_.run_on_shards([](Shard& shard) {
        for (SimulatedRadio& radio : shard.get_radios()) {
          radio.boot(0);
        }
      });
    }
    event_loop_.refresh_radios();
  }

  /// The event loop also scores the views of `scored_time_s_`. Its frames are recorded after that
  /// second has ended, so the scorer and the observers get all calls in time order.
  void run_until(TrueTimeUs time_us) {
    while (foreign_traffic_.get_next_start_us() < time_us) {
      event_loop_.queue_frame({foreign_traffic_.take_next_frame(), {}});
    }
    event_loop_.run_until(time_us, geometry_job_);
    if (const std::optional<IncidentTimeS> time_s = std::exchange(scored_time_s_, std::nullopt)) {
      scorer_.end_second();
      for (SimulationObserver* observer : observers_) {
        observer->end_second(*time_s);
      }
    }
    for (const SentFrame& frame : sent_frames_) {
      record_frame(frame);
    }
    sent_frames_.clear();
  }

  void collapse_heap_if_due(IncidentTimeS time_s) {
    if (time_s == collapse_time_s_ && radio_count_ >= min_collapse_radio_count) {
      collapse_time_s_ *= collapse_interval_factor;
      collapse_heap_pages();
    }
  }

  void record_frame(const SentFrame& frame) {
    scorer_.record_frame(frame);
    faults_.record_frame(frame.radio, frame.start_us, frame.payload_bytes);
    for (SimulationObserver* observer : observers_) {
      observer->handle_frame(frame);
    }
  }

  void apply_fault(const FaultStep& step) {
    geometry_.links.set_conditions(faults_.get_conditions());
    foreign_traffic_.handle_fault(step);
    for (const ConditionChange& change : step.changes) {
      if (order_driver_) {
        order_driver_->record_last_view(change.radio);
      }
      for (const RadioEvent event : list_radio_events(scenario_, step, change)) {
        scorer_.record_event(step.time_us, change.radio, event);
      }
      event_loop_.get_radio(change.radio).apply_fault(step, change.after);
    }
    event_loop_.refresh_radios();
    if (step.phase == FaultPhase::begin || step.phase == FaultPhase::end) {
      for (SimulationObserver* observer : observers_) {
        observer->handle_fault(step);
      }
    }
  }

  /// Returns the stages that compute `next_geometry_` and `scored_links_` for `*next_time_s_`.
  std::vector<BackgroundJob::Stage> list_geometry_stages() {
    const auto copy_geometry = [this](std::size_t, std::size_t) {
      next_geometry_ = geometry_;
      scored_links_ = BitMatrix(radio_count_);
    };
    // With `can_move_in_parts`, a part of `move_radios` accesses only its own radios.
    const auto move_part = [this](std::size_t index, std::size_t count) {
      next_geometry_->move_radios(faults_, *next_time_s_,
                                  [=](const PartTask& task) { task(index, count); });
    };
    const auto fill_part = [this](std::size_t index, std::size_t count) {
      fill_lower_triangle(next_geometry_->links, radio_count_, scored_links_, index, count);
    };
    const auto mirror_links = [this](std::size_t, std::size_t) {
      mirror_lower_triangle(scored_links_, radio_count_);
    };
    const std::size_t radio_count = radio_count_;
    return {{1, copy_geometry},
            {1 + radio_count / radios_per_part, move_part},
            {1 + std::min(radio_count * radio_count / 2 / links_per_part,
                          radio_count / min_rows_per_part),
             fill_part},
            {1, mirror_links}};
  }

  /// Lets idle threads prepare `move_radios(time_s)`, unless a fault step changes the links first
  /// or the links cannot move in parts.
  void start_geometry_job(IncidentTimeS time_s) {
    if (faults_.get_next_time_us() > time_s * microseconds_per_second &&
        geometry_.links.can_move_in_parts()) {
      next_time_s_ = time_s;
      geometry_job_.restart();
    }
  }

  void move_radios(IncidentTimeS time_s) {
    if (next_time_s_ == time_s) {
      geometry_job_.finish(event_loop_.get_task_runner());
      std::swap(geometry_, *next_geometry_);
      return;
    }
    geometry_.move_radios(faults_, time_s, event_loop_.get_task_runner());
    scored_links_ = BitMatrix(radio_count_);
    fill_scored_links(geometry_.links, radio_count_, scored_links_, event_loop_.get_task_runner());
  }

  void sample_radios(IncidentTimeS time_s) {
    event_loop_.run_on_shards([&](Shard& shard) {
      // A report is checked against the samples that precede it.
      shard.flush_reports();
      for (const RadioId radio_id : shard.get_radio_ids()) {
        SimulatedRadio& radio = event_loop_.get_radio(radio_id);
        radio.sample_gnss(time_s, geometry_.true_states[radio_id]);
        battery_shares_[radio_id] = radio.measure_battery_share(time_s * microseconds_per_second);
        relay_flags_[radio_id] = radio.is_relay() ? 1 : 0;
      }
      shard.flush_reports();
      shard.update_lookahead();
    });
  }

  void stop_empty_radios(TrueTimeUs time_us) {
    for (RadioId radio = 0; radio < radio_count_; ++radio) {
      if (const auto step = faults_.apply_battery_share(time_us, radio, battery_shares_[radio])) {
        apply_fault(*step);
        relay_flags_[radio] = 0;
      }
    }
  }

  void begin_scoring(IncidentTimeS time_s) {
    std::optional<LinksInRange> links_in_range;
    if (scenario_.command_post && has_link_fault(scenario_.channel, faults_.get_conditions())) {
      links_in_range =
          find_links_in_range(geometry_.links, radio_count_, event_loop_.get_task_runner());
    }
    scorer_.begin_second({time_s, geometry_.scored_positions, geometry_.aboard_flags,
                          battery_shares_, std::move(scored_links_), std::move(links_in_range),
                          find_one_way_links(geometry_.links, radio_count_),
                          event_loop_.get_task_runner()});
    if (order_driver_) {
      order_driver_->run_second(time_s);
    }
    for (SimulationObserver* observer : observers_) {
      observer->begin_second({time_s, geometry_.scored_positions, geometry_.aboard_flags,
                              relay_flags_, battery_shares_, faults_.get_conditions(),
                              scorer_.get_links()});
    }
    scored_time_s_ = time_s;
    view_task_ = [this, time_s,
                  needs_entries = std::ranges::any_of(
                      observers_, &SimulationObserver::needs_entries)](RadioId radio) {
      score_view(radio, time_s * microseconds_per_second, needs_entries);
    };
    event_loop_.defer_radio_task(view_task_);
  }

  void score_view(RadioId radio_id, TrueTimeUs time_us, bool needs_entries) {
    SimulatedRadio& radio = event_loop_.get_radio(radio_id);
    if (!radio.is_running()) {
      return;
    }
    scorer_.prefetch_history(radio_id);
    ObserverView view{
        radio_id, time_us, {}, geometry_.scored_positions, relay_flags_[radio_id] != 0};
    radio.read_view(needs_entries || scorer_.needs_entries(radio_id), view);
    scorer_.check_view(view);
    for (SimulationObserver* observer : observers_) {
      observer->handle_view(view);
    }
  }

  const Scenario& scenario_;
  std::span<SimulationObserver* const> observers_;
  RadioId radio_count_;
  bool boots_in_parallel_;
  ScoringSetup setup_;
  Scorer scorer_;
  FaultTracker faults_;
  ForeignTraffic foreign_traffic_;
  Geometry geometry_;
  /// The last second for which `geometry_job_` has been started, and its results.
  std::optional<IncidentTimeS> next_time_s_;
  std::optional<Geometry> next_geometry_;
  BitMatrix scored_links_;
  BackgroundJob geometry_job_;
  EventLoop event_loop_;
  std::optional<OrderDriver> order_driver_;
  Shard::RadioTask view_task_;
  /// The second whose views the next `run_until` scores.
  std::optional<IncidentTimeS> scored_time_s_;
  std::vector<SentFrame> sent_frames_;
  std::int64_t collapse_time_s_ =
      first_collapse_time_s * static_cast<std::int64_t>(event_loop_.get_thread_count());

  // The current second, by radio.
  std::vector<std::uint8_t> relay_flags_;
  std::vector<double> battery_shares_;
};

}  // namespace

Report run_simulation(const Scenario& scenario, const SimulatedProtocol& protocol,
                      const SimulationOptions& options) {
  return Simulation(scenario, protocol, options).run();
}

Report run_simulation(const Scenario& scenario, const Protocol& protocol,
                      const SimulationOptions& options) {
  protocol.check_scenario(scenario, options.transmit_lead_us);
  const auto create_node = [&protocol](const Provisioning& provisioning, Platform& platform) {
    return protocol.create_node(provisioning, platform);
  };
  return run_simulation(scenario,
                        SimulatedProtocol{std::string(protocol.get_name()), create_node,
                                          protocol.get_predictor(), true},
                        options);
}

}  // namespace ridgeline
