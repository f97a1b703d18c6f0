#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <fstream>

#include "cluster/run_replay.hpp"
#include "cluster/summary_codec.hpp"
#include "cluster/view_store.hpp"
#include "medium/test_scenario.hpp"
#include "scenario/input_error.hpp"
#include "scenario/random.hpp"
#include "simulator/scoring_inputs.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::Gt;

constexpr HostIndex host_count = 3;
constexpr RadioId radio_count = 9;
constexpr IncidentTimeS duration_s = 420;
constexpr IncidentTimeS report_period_s = 10;
/// Radio 8 stops reporting here. Radio 4 restarts without its storage 10 s later.
constexpr IncidentTimeS silence_s = 200;
constexpr IncidentTimeS restart_s = silence_s + 10;
constexpr TrueTimeUs second_us = microseconds_per_second;

Position hold_position(const Fix& fix, IncidentTimeS /*time_s*/) { return fix.position; }
Position get_position(RadioId radio) { return {radio * 10'000, 0}; }

Scenario make_scenario() {
  std::vector<Vector2> positions_m;
  for (RadioId radio = 0; radio < radio_count; ++radio) {
    positions_m.push_back({radio * 100.0, 0});
  }
  Scenario scenario = make_static_scenario(positions_m, duration_s);
  scenario.gnss_error.error_sigma_m = 0;
  scenario.command_post = 0;
  scenario.roster.resize(radio_count);
  return scenario;
}

/// The records of three hosts whose radios show delayed, missing and wrong entries at random.
class RecordedRun {
 public:
  /// The views depend only on `seed`. `has_wrong_values` adds entries that fail a host's checks.
  RecordedRun(std::uint64_t seed, bool has_summaries, bool has_wrong_values = true)
      : random_(seed, RandomStream::corruption), has_wrong_values_(has_wrong_values) {
    std::deque<ViewStore> stores;
    for (HostIndex host = 0; host < host_count; ++host) {
      paths_.push_back(directory_.get_path() / make_record_file_name(host));
      stores.emplace_back(scenario_, setup_, has_summaries ? host_count : 1, paths_.back(),
                          files_.emplace_back(paths_.back()));
      append_record(host, HostJoin{0, deployment_.digest, host, {1000, 0}, 1});
      for (const RadioId radio : deployment_.list_radios(host, radio_count)) {
        append_record(host, RadioChanges{0, {{radio, RadioEvent::boot}}});
      }
    }
    for (IncidentTimeS time_s = 0; time_s <= duration_s; ++time_s) {
      append_events(time_s);
      for (HostIndex host = 0; host < host_count; ++host) {
        stores[host].store_views(time_s, run_second(host, time_s));
        // Host 0 checks before it has the reports of this second from the other hosts.
        append_reports(host, time_s);
      }
    }
  }

  void measure_views(HostIndex host) {
    Deployment deployment = deployment_;
    deployment.host_index = host;
    for (const AccuracyResult& result :
         measure_own_views(scenario_, deployment, load_history(true), setup_)) {
      append_record(host, result);
    }
  }

  [[nodiscard]] ReplayResult score_records(bool should_read_view_files = false) const {
    return replay_run(scenario_, deployment_, load_history(should_read_view_files), setup_);
  }

  [[nodiscard]] RunHistory load_history(bool should_read_view_files) const {
    RunHistory history = load_run_history(directory_.get_path(), deployment_);
    if (should_read_view_files) {
      add_view_files(history);
    }
    return history;
  }

  void append_record(HostIndex host, Record record) {
    files_[host].append_bytes(encode_record(std::move(record)));
  }
  [[nodiscard]] fs::path get_view_path(HostIndex host) const {
    return get_view_file_path(paths_[host]);
  }

 private:
  void append_events(IncidentTimeS time_s) {
    if (time_s == restart_s) {
      append_record(
          1, RadioChanges{
                 time_s * second_us,
                 {{4, RadioEvent::crash}, {4, RadioEvent::storage_lost}, {4, RadioEvent::boot}}});
    } else if (time_s == 130 || time_s == 150 || time_s == 152) {
      append_record(2, EmergencyLogEntry{5, time_s * second_us, time_s != 150});
    }
  }

  void append_reports(HostIndex host, IncidentTimeS time_s) {
    for (const RadioId radio : deployment_.list_radios(host, radio_count)) {
      if (time_s % report_period_s == 0 && (radio != 8 || time_s <= silence_s)) {
        append_record(host, ReportLogEntry{radio, {time_s, get_position(radio), {}}, time_s});
      }
    }
  }

  std::vector<ServedView> run_second(HostIndex host, IncidentTimeS time_s) {
    HostSecond second{time_s, 0, std::vector(host_count, PeerState::agreeing), 0, {}, {}};
    if (host == 2 && time_s >= 20 && time_s < 30) {
      second.peer_states = {PeerState::unreachable, PeerState::unreachable, PeerState::agreeing};
    }
    std::vector<ServedView> views;
    for (const RadioId observer : deployment_.list_radios(host, radio_count)) {
      second.radios.push_back({observer, 80, true});
      ServedView& view = views.emplace_back();
      view.observer = observer;
      view.time_us = time_s * second_us + random_.draw_index(3) * 100'000;
      for (RadioId subject = 0; subject < radio_count; ++subject) {
        view.entries.push_back(make_entry(view, subject));
      }
    }
    append_record(host, second);
    return views;
  }

  MapEntry make_entry(const ServedView& view, RadioId subject) {
    const auto time_s = static_cast<IncidentTimeS>(view.time_us / second_us);
    const bool is_silent = subject == 8 && time_s >= silence_s;
    if ((view.observer == 4 && is_silent && time_s >= restart_s) || random_.draw_index(900) == 0) {
      return {};
    }
    const IncidentTimeS delay_s = (view.observer + subject) % 3 + (view.observer == 7 ? 10 : 0);
    IncidentTimeS fix_s = std::max(0, time_s - delay_s) / report_period_s * report_period_s;
    fix_s = is_silent ? std::min(fix_s, silence_s - (view.observer == 7 ? 10 : 0)) : fix_s;
    MapEntry entry{fix_s,
                   get_position(subject),
                   get_position(subject),
                   time_s,
                   500 + random_.draw_index(100'000),
                   static_cast<std::uint32_t>(view.time_us / 1000 - fix_s * 1000),
                   {},
                   EntryStatus::live};
    if (entry.age_ms >= live_age_limit_ms || random_.draw_index(20) == 0) {
      entry.status = EntryStatus::stale;
      entry.estimate_time_s = fix_s;
    }
    if (subject == 5 && time_s >= 130 + delay_s) {
      entry.has_emergency = random_.draw_index(200) != 0;
      entry.flag_version = time_s >= 170 ? 3 : 1;
    }
    if (has_wrong_values_) {
      damage_entry(entry);
    }
    return entry;
  }

  void damage_entry(MapEntry& entry) {
    switch (random_.draw_index(500)) {
      case 0:
        entry.radius_cm = 0;
        break;
      case 1:
        entry.estimate.north_cm += 200'000;
        break;
      case 2:
        entry.fix_time_s -= 1;
        break;
      case 3:
        entry.age_ms /= 2;
        break;
      case 4:
        entry.estimate_time_s += 2;
        break;
      default:
        break;
    }
  }

  Scenario scenario_ = make_scenario();
  ScoringSetup setup_ = make_scoring_setup(scenario_, "test", hold_position);
  Deployment deployment_{.hosts = {{"first", 1}, {"second", 1}, {"third", 1}}, .digest = 42};
  TemporaryDirectory directory_;
  std::vector<fs::path> paths_;
  std::deque<DurableFile> files_;
  RandomGenerator random_;
  bool has_wrong_values_;
};

std::string get_document(const ReplayResult& result) {
  return convert_report_to_json(result.report).dump(1);
}

TEST(SummaryMerge, EqualsScoringAllViewsInOneProcess) {
  const ReplayResult expected = RecordedRun(1, false).score_records();
  for (const Check check : {Check::radius, Check::authenticity, Check::ordering, Check::staleness,
                            Check::rebuild, Check::vanished, Check::emergency}) {
    EXPECT_GT(expected.report.violations.get_count(check), 0) << static_cast<int>(check);
  }
  EXPECT_GT(expected.report.recovery.outdated.count, 0);
  RecordedRun run(1, true);
  EXPECT_EQ(get_document(run.score_records(true)), get_document(expected));
  for (HostIndex host = 0; host < host_count; ++host) {
    run.measure_views(host);
  }
  for (const bool should_read_view_files : {false, true}) {
    const ReplayResult actual = run.score_records(should_read_view_files);
    EXPECT_EQ(get_document(actual), get_document(expected));
    EXPECT_THAT(actual.unmeasured_view_counts, ElementsAre(0, 0, 0));
  }
}

TEST(SummaryMerge, LostHostHidesNoViolationAndItsViewsCountAsUnmeasured) {
  const ReplayResult expected = RecordedRun(2, false).score_records();
  RecordedRun run(2, true);
  fs::remove(run.get_view_path(1));
  run.measure_views(0);
  run.measure_views(2);
  const ReplayResult actual = run.score_records(true);
  EXPECT_THAT(actual.unmeasured_view_counts, ElementsAre(0, 3 * (duration_s + 1), 0));
  EXPECT_EQ(actual.report.violations.counts, expected.report.violations.counts);
  EXPECT_EQ(actual.report.accuracy.live_share, expected.report.accuracy.live_share);
  EXPECT_NE(actual.report.accuracy.foot_radius_p50_m, expected.report.accuracy.foot_radius_p50_m);
}

TEST(SummaryMerge, TornViewFileLeavesOnlyItsLastSecondUnmeasured) {
  RecordedRun run(3, true);
  fs::resize_file(run.get_view_path(1), fs::file_size(run.get_view_path(1)) - 1);
  for (HostIndex host = 0; host < host_count; ++host) {
    run.measure_views(host);
  }
  const ReplayResult merged = run.score_records();
  EXPECT_THAT(merged.unmeasured_view_counts, ElementsAre(0, 3, 0));
  EXPECT_EQ(get_document(merged), get_document(run.score_records(true)));
}

TEST(SummaryMerge, CorruptViewFileIsRefusedWithItsRemedy) {
  const RecordedRun run(3, true);
  std::fstream(run.get_view_path(1), std::ios::in | std::ios::out) << "damage";
  EXPECT_THAT([&] { return run.load_history(true); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("remove it to score")));
}

TEST(SummaryMerge, ResultThatWasMeasuredForOtherScoredPairsIsNotUsed) {
  RecordedRun run(4, true);
  run.measure_views(0);
  run.append_record(1, RadioChanges{400 * second_us, {{7, RadioEvent::pause}}});
  run.measure_views(1);
  run.measure_views(2);
  // Host 0 has two summarized observers, and its last minute has 61 views of each.
  EXPECT_THAT(run.score_records().unmeasured_view_counts, ElementsAre(2 * 61, 0, 0));
}

TEST(SummaryMerge, OnlyUnverifiedAndFlaggedEntriesStayComplete) {
  const RecordedRun run(5, true, false);
  const RunHistory history = run.load_history(false);
  const auto count_complete_entries = [&](IncidentTimeS time_s) {
    const RecordLocation location =
        history.hosts[1].summarized_seconds.at(time_s).summaries.locations.at(0);
    return std::get<SummaryBatch>(history.read_record_at(location)).complete_entry_count;
  };
  EXPECT_EQ(count_complete_entries(105), 0);
  EXPECT_THAT(count_complete_entries(100), Gt(0));
  EXPECT_EQ(count_complete_entries(185), 3);
}

/// Returns the complete subjects of an empty map, for a host that has just joined at `time_s`.
std::uint64_t select_after_join(const Scenario& scenario, IncidentTimeS time_s, Record record) {
  const TemporaryDirectory directory;
  DurableFile(directory.get_path() / make_record_file_name(1))
      .append_bytes(encode_record(std::move(record)));
  ViewVerifier verifier(scenario, make_scoring_setup(scenario, "test", hold_position),
                        directory.get_path());
  const ServedView view{0, time_s * second_us, false, std::vector<MapEntry>(radio_count)};
  return verifier.select_complete_subjects(time_s, {&view, 1}).at(0).at(0);
}

TEST(ViewVerifier, RejoiningHostKeepsTheEntriesOfEarlierFlags) {
  Scenario scenario = make_scenario();
  scenario.faults = {make_fault(FaultKind::emergency, {2}, 10, 5),
                     make_fault(FaultKind::emergency, {}, 30, 5)};
  EXPECT_EQ(select_after_join(scenario, 9, RunEnd{}), 0);
  EXPECT_EQ(select_after_join(scenario, 20, RunEnd{}), 0b100);
  EXPECT_EQ(select_after_join(scenario, 20, EmergencyLogEntry{3, 0, true}), 0b1100);
  EXPECT_EQ(select_after_join(scenario, 40, FaultSelection{1, {4}}), 0b10100);
}

TEST(ViewVerifier, KeepsAllEntriesOnceTruePositionsDependOnOtherHosts) {
  Scenario scenario = make_scenario();
  scenario.faults = {make_fault(FaultKind::helicopter_lift, {}, 10, 100)};
  scenario.faults[0].selection = RadioSelection::busiest;
  EXPECT_EQ(select_after_join(scenario, 9, RunEnd{}), 0);
  EXPECT_EQ(select_after_join(scenario, 10, RunEnd{}), (1U << radio_count) - 1);
}

TEST(SummaryCodec, KeepsMoreStatesOfOneSubjectThanOneByteCanNumber) {
  constexpr std::size_t view_count = 300;
  std::vector<ServedView> views(view_count, {0, 5'000'000, false, std::vector<MapEntry>(2)});
  std::vector<RadioSet> complete_subjects(view_count, RadioSet(1));
  for (std::size_t index = 0; index < view_count; ++index) {
    views[index].entries[1].fix_time_s = INT32_MIN + static_cast<IncidentTimeS>(index);
    views[index].entries[1].radius_cm = 7;
  }
  set_bit(complete_subjects[299], 1);
  const SummaryBatch batch = summarize_views(5, views, complete_subjects);
  const SummaryReader reader(batch, 2);
  std::vector<MapEntry> entries;
  for (std::size_t index = 0; index < view_count; ++index) {
    EXPECT_EQ(reader.fill_entries(index, entries), complete_subjects[index]);
    EXPECT_EQ(entries.at(1).fix_time_s, views[index].entries[1].fix_time_s);
    EXPECT_EQ(entries.at(1).radius_cm, index == 299 ? 7 : 0);
  }
  EXPECT_THROW(SummaryReader(batch, 3), InputError);
}

}  // namespace
}  // namespace ridgeline
