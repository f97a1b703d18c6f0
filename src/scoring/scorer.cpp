#include "scoring/scorer.hpp"

#include <fmt/format.h>
#include <tbb/enumerable_thread_specific.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <stdexcept>
#include <tuple>
#include <utility>

#include "protocol/platform/prefetch.hpp"
#include "scoring/blackout_tracker.hpp"
#include "scoring/budget_checks.hpp"
#include "scoring/command_post_tracker.hpp"
#include "scoring/emergency_tracker.hpp"
#include "scoring/final_position_checker.hpp"
#include "scoring/flag_checker.hpp"
#include "scoring/flag_reach_tracker.hpp"
#include "scoring/observer_history.hpp"
#include "scoring/recorder.hpp"
#include "scoring/view_checker.hpp"
#include "scoring/visibility_tracker.hpp"
#include "scoring/world.hpp"
#include "scoring/zone_checker.hpp"

namespace ridgeline {
namespace {

constexpr std::int64_t microseconds_per_minute = 60 * microseconds_per_second;

/// One thread's results within the current minute.
struct ThreadTally {
  explicit ThreadTally(const ScoringSetup* setup) : caches(setup->radio_count) {
    clear_results(*setup);
  }

  void clear_results(const ScoringSetup& setup) {
    tally = {};
    tally.radios.resize(setup.radio_count);
    tally.violations.duplicated_subjects = setup.duplicated_subjects;
    relay_view_count = 0;
  }

  Tally tally;
  EntryCaches caches;
  std::uint64_t relay_view_count = 0;
};

void add_in_meters(Histogram& meters, const Histogram& centimeters) {
  centimeters.visit_bins([&](std::uint32_t value_cm, std::uint64_t count) {
    meters.add_value(divide_rounding_up<std::uint32_t>(value_cm, 100), count);
  });
  meters.add_infinite(centimeters.get_infinite_count());
}

void add_to_minute(MinuteTally& minute, const Tally& tally) {
  for (const RadioTally& radio : tally.radios) {
    minute.entries.add_entries(radio.as_observer.scored_count, radio.as_observer.live_count);
  }
  minute.unrecovered.add_entries(tally.unrecovered);
  add_in_meters(minute.foot_error_m, tally.foot.error_cm);
  add_in_meters(minute.foot_radius_m, tally.foot.radius_cm);
  add_in_meters(minute.aboard_error_m, tally.aboard.error_cm);
  add_in_meters(minute.aboard_radius_m, tally.aboard.radius_cm);
}

std::uint64_t convert_to_purpose_units(double bytes) {
  return static_cast<std::uint64_t>(std::llround(std::max(0.0, bytes) * purpose_units_per_byte));
}

}  // namespace

struct Scorer::State {
  explicit State(ScoringSetup scoring_setup)
      : world(std::move(scoring_setup)),
        histories(setup.radio_count),
        airtime_windows(setup.radio_count),
        pending_frames(setup.radio_count),
        emergencies(setup.radio_count),
        visibility(world),
        flag_reach(setup),
        thread_tallies(&setup) {
    for (ObserverHistory& history : histories) {
      history.pairs.resize(setup.radio_count);
      history.held_before_live_s.resize(setup.radio_count);
    }
    total.radios.resize(setup.radio_count);
    total.violations.duplicated_subjects = setup.duplicated_subjects;
    total.minutes.resize(static_cast<std::size_t>(std::max(1.0, std::ceil(setup.duration_s / 60))));
    if (!setup.record_directory.empty()) {
      recorder.emplace(setup);
    }
    if (setup.command_post) {
      command_post.emplace(world);
    }
    if (!setup.zones.empty()) {
      zones.emplace(world);
    }
  }

  /// The instant at which the run ends belongs to the last minute.
  MinuteTally& get_minute(std::int64_t time_us) {
    return total.minutes[std::min(static_cast<std::size_t>(time_us / microseconds_per_minute),
                                  total.minutes.size() - 1)];
  }

  void tally_frame(const SentFrame& frame) {
    const std::uint32_t frame_bytes = setup.radio.overhead_bytes + frame.payload_bytes;
    ++total.frame_count;
    total.radios[frame.radio].sent_bytes += frame_bytes;
    total.relayed_bytes += frame.is_relayed ? frame_bytes : 0;
    MinuteTally& minute = get_minute(frame.start_us);
    minute.sent_bytes += frame_bytes;
    minute.purpose_units[0] += convert_to_purpose_units(setup.radio.overhead_bytes);
    for (std::size_t purpose = 0; purpose < frame.purpose_bytes.size(); ++purpose) {
      minute.purpose_units.at(purpose + 1) +=
          convert_to_purpose_units(frame.purpose_bytes.at(purpose));
    }
  }

  void process_pending_frames() {
    std::vector<SentFrame> frames;
    for (std::vector<SentFrame>& radio_frames : pending_frames) {
      frames.insert(frames.end(), radio_frames.begin(), radio_frames.end());
      radio_frames.clear();
    }
    std::sort(frames.begin(), frames.end(), [](const SentFrame& first, const SentFrame& second) {
      return std::tie(first.start_us, first.radio) < std::tie(second.start_us, second.radio);
    });
    for (const SentFrame& frame : frames) {
      tally_frame(frame);
      check_airtime(setup, frame, airtime_windows[frame.radio], total);
      if (recorder) {
        recorder->write_frame(frame);
      }
    }
  }

  /// Moves the threads' results into `total` and into the minute of `world.time_s`.
  Tally collect_thread_tallies() {
    MinuteTally& minute = get_minute(world.get_time_us());
    Tally collected;
    for (ThreadTally& thread : thread_tallies) {
      thread.caches.steady.flush_counts(thread.tally);
      merge_tally(collected, thread.tally);
      minute.relay_view_count += thread.relay_view_count;
      thread.clear_results(setup);
    }
    add_to_minute(minute, collected);
    merge_tally(total, collected);
    return collected;
  }

  World world;
  const ScoringSetup& setup = world.setup;
  std::vector<ObserverHistory> histories;
  std::vector<AirtimeWindows> airtime_windows;
  std::vector<std::vector<SentFrame>> pending_frames;
  EmergencyTracker emergencies;
  FlagChecker flags{world};
  FinalPositionChecker final_positions{world};
  VisibilityTracker visibility;
  BlackoutTracker blackouts{world};
  FlagReachTracker flag_reach;
  std::optional<CommandPostTracker> command_post;
  std::optional<ZoneChecker> zones;
  std::optional<Recorder> recorder;
  tbb::enumerable_thread_specific<ThreadTally> thread_tallies;
  Tally total;
  OrderChecker orders{world, total.violations};
  CommandAcknowledgmentChecker command_acknowledgments{world, total.violations};
  std::optional<std::int64_t> last_heal_us;
};

Scorer::Scorer(ScoringSetup setup) : state_(std::make_unique<State>(std::move(setup))) {}

Scorer::~Scorer() = default;

void Scorer::record_event(std::int64_t time_us, RadioId radio, RadioEvent event) {
  State& state = *state_;
  const auto notify_observer = [&](RadioId observer) {
    state.histories.at(observer).apply_event(time_us, event, state.world.statuses[observer],
                                             state.total);
  };
  if (event == RadioEvent::storage_lost) {
    record_storage_loss(state.world, radio, state.histories);
  }
  if (event != RadioEvent::partition_heal) {
    notify_observer(radio);
  } else if (std::exchange(state.last_heal_us, time_us) != time_us) {
    for (RadioId observer = 0; observer < state.world.get_radio_count(); ++observer) {
      notify_observer(observer);
    }
  }
  if (state.recorder) {
    state.recorder->write_event(time_us, radio, event);
  }
  state.emergencies.apply_event(time_us, radio, event, state.total);
  state.flag_reach.apply_event(time_us, radio, event);
  state.flags.apply_event(time_us, radio, event);
  state.orders.apply_event(radio, event);
  state.command_acknowledgments.apply_event(time_us, radio, event);
  state.world.apply_event(time_us, radio, event);
}

void Scorer::record_gnss_sample(RadioId radio, IncidentTimeS time_s, Position position) {
  state_->world.add_sample(radio, time_s, position);
}

void Scorer::record_report(RadioId radio, const Fix& fix, IncidentTimeS confirmed_time_s) {
  const auto error = state_->world.add_report(radio, {fix, confirmed_time_s});
  if (error) {
    state_->thread_tallies.local().tally.violations.add_violation(
        {confirmed_time_s * microseconds_per_second, radio, radio, Check::authenticity, {}},
        [&] { return *error; });
  }
}

void Scorer::record_frame(const SentFrame& frame) {
  state_->pending_frames.at(frame.radio).push_back(frame);
}

void Scorer::begin_second(GroundTruth truth) {
  State& state = *state_;
  MinuteTally& minute = state.get_minute(truth.time_s * microseconds_per_second);
  if (&minute != &state.get_minute(state.world.get_time_us())) {
    state.collect_thread_tallies();
  }
  ++minute.second_count;
  state.process_pending_frames();
  for (RadioId radio = 0; radio < state.world.get_radio_count(); ++radio) {
    const double battery_share = truth.battery_shares[radio];
    check_energy(state.world.get_battery_budget(radio), truth.time_s,
                 state.world.get_shift_time_s(radio, truth.time_s), radio, battery_share,
                 state.total.violations);
    minute.lowest_battery_share = std::min(minute.lowest_battery_share, battery_share);
  }
  const std::span<const double> battery_shares = truth.battery_shares;
  const std::optional<LinksInRange> links_in_range = std::move(truth.links_in_range);
  state.world.begin_second(std::move(truth));
  state.final_positions.update_silent_subjects();
  if (state.zones) {
    state.zones->begin_second(state.total);
  }
  if (state.command_post) {
    state.command_post->begin_second(battery_shares, links_in_range);
  }
}

void Scorer::prefetch_history(RadioId observer) const {
  const std::span<const PairHistory> pairs = state_->histories[observer].pairs;
  core::prefetch_values(pairs.first(std::min(pairs.size(), pair_prefetch_distance)));
}

bool Scorer::needs_entries(RadioId observer) const {
  const ScoringSetup& setup = state_->setup;
  return observer == setup.command_post || state_->zones ||
         std::ranges::count(setup.recorded_observers, observer) > 0;
}

void Scorer::check_view(const ObserverView& view) {
  State& state = *state_;
  if (view.observer >= state.setup.radio_count || view.get_size() != state.setup.radio_count) {
    throw std::invalid_argument(
        fmt::format("radio_count={} does not fit a view with observer={} and {} entries",
                    state.setup.radio_count, view.observer, view.get_size()));
  }
  ThreadTally& thread = state.thread_tallies.local();
  ObserverHistory& history = state.histories[view.observer];
  RadioSet scored_subjects = state.world.connectivity.get_scored_subjects(view.observer);
  for (const RadioId subject : state.setup.duplicated_subjects) {
    clear_bit(scored_subjects, subject);
  }
  ++thread.tally.view_count;
  thread.relay_view_count += view.is_relay ? 1 : 0;
  const RadioSet live_subjects =
      check_entries(state.world, view, scored_subjects, history, thread.caches, thread.tally);
  history.update_recovery_timers(state.world, view.observer, scored_subjects, live_subjects,
                                 thread.tally);
  state.visibility.add_view(view, live_subjects);
  state.blackouts.add_view(view, live_subjects);
  state.flag_reach.add_view(view);
  state.final_positions.add_view(view);
  if (view.observer == state.setup.command_post) {
    state.command_post->add_view(view);
  }
  state.emergencies.check_view(view, scored_subjects, thread.tally);
  state.flags.check_view(view, scored_subjects, thread.tally);
  if (state.zones && !view.is_summary()) {
    state.zones->check_view(view, thread.tally);
  }
  if (state.recorder && !view.is_summary()) {
    state.recorder->buffer_view(view, scored_subjects);
  }
}

void Scorer::end_second() {
  State& state = *state_;
  for (RadioId observer = 0; observer < state.world.get_radio_count(); ++observer) {
    resolve_neighbor_queries(state.world, observer, state.histories, state.total);
  }
  state.flags.check_neighbors(state.total);
  state.final_positions.check_neighbors(state.total);
  state.emergencies.end_second(state.world.get_time_us());
  state.visibility.end_second();
  state.blackouts.end_second();
  if (state.command_post) {
    state.command_post->end_second();
  }
  if (state.recorder) {
    state.recorder->write_views();
  }
}

OrderChecker& Scorer::get_order_checker() { return state_->orders; }

CommandAcknowledgmentChecker& Scorer::get_command_acknowledgment_checker() {
  return state_->command_acknowledgments;
}

Tally Scorer::collect_view_results() { return state_->collect_thread_tallies(); }

void Scorer::add_view_results(const Tally& tally) {
  merge_tally(state_->thread_tallies.local().tally, tally);
}

RadioSet Scorer::get_scored_subjects(RadioId observer) const {
  return state_->world.connectivity.get_scored_subjects(observer);
}

const BitMatrix& Scorer::get_links() const { return state_->world.connectivity.get_links(); }

std::uint64_t Scorer::get_violation_count() const {
  std::uint64_t count = state_->total.violations.get_total_count();
  for (const ThreadTally& thread : state_->thread_tallies) {
    count += thread.tally.violations.get_total_count();
  }
  return count;
}

Tally Scorer::get_tally() {
  State& state = *state_;
  state.process_pending_frames();
  state.collect_thread_tallies();
  if (state.recorder) {
    state.recorder->flush_files();
  }
  Tally tally = state.total;
  for (const ObserverHistory& history : state.histories) {
    history.tally_open_intervals(state.world.time_s + 1, tally);
  }
  state.emergencies.tally_pending_deliveries(tally);
  state.flag_reach.fill_tally(tally);
  state.visibility.fill_tally(tally);
  if (state.zones) {
    state.zones->fill_tally(tally);
  }
  tally.orders = state.orders.list_tallies();
  tally.command_acknowledgment_s = state.command_acknowledgments.get_delays_s();
  tally.blackouts = state.blackouts.list_blackouts();
  if (state.command_post) {
    tally.command_post = state.command_post->get_tally();
  }
  return tally;
}

}  // namespace ridgeline
