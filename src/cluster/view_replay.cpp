#include "cluster/view_replay.hpp"

#include <spdlog/spdlog.h>
#include <tbb/parallel_for.h>

#include <algorithm>

#include "cluster/accuracy_results.hpp"
#include "cluster/scenario_timeline.hpp"
#include "cluster/summary_codec.hpp"
#include "cluster/view_codec.hpp"

namespace ridgeline {
namespace {

/// The content of a `ViewBatch` or of a `SummaryBatch`.
struct LoadedBatch {
  std::vector<ServedView> views;
  std::optional<SummaryReader> summaries;

  [[nodiscard]] std::span<const ServedView> get_headers() const {
    return summaries ? summaries->get_headers() : std::span(views);
  }
};

struct ViewReference {
  const LoadedBatch* batch = nullptr;
  std::size_t index = 0;

  [[nodiscard]] const ServedView& get_header() const { return batch->get_headers()[index]; }
};

std::vector<RecordLocation> select_batches(const RunHistory& history, IncidentTimeS time_s,
                                           std::optional<HostIndex> measured_host) {
  std::vector<RecordLocation> locations;
  const auto [begin, end] = history.view_batches.equal_range(time_s);
  for (auto item = begin; item != end && !measured_host; ++item) {
    locations.push_back(item->second);
  }
  for (std::size_t host = 0; host < history.hosts.size(); ++host) {
    const auto found = history.hosts[host].summarized_seconds.find(time_s);
    if (found == history.hosts[host].summarized_seconds.end()) {
      continue;
    }
    const auto& [summaries, views] = found->second;
    // A host can end between two batches of one second.
    const bool has_views = views.view_count == summaries.view_count;
    if (!measured_host || (host == *measured_host && has_views)) {
      std::ranges::copy((has_views ? views : summaries).locations, std::back_inserter(locations));
    }
  }
  return locations;
}

std::vector<LoadedBatch> load_batches(const RunHistory& history,
                                      std::span<const RecordLocation> locations,
                                      std::size_t radio_count) {
  std::vector<LoadedBatch> batches(locations.size());
  tbb::parallel_for(std::size_t{0}, locations.size(), [&](std::size_t index) {
    const Record record = history.read_record_at(locations[index]);
    if (const auto* summaries = std::get_if<SummaryBatch>(&record)) {
      batches[index].summaries.emplace(*summaries, radio_count);
    } else {
      batches[index].views = decompress_views(std::get<ViewBatch>(record), radio_count);
    }
  });
  return batches;
}

/// Returns each observer's views in time order. A late response can add a second one.
std::vector<std::vector<ViewReference>> group_by_observer(std::span<const LoadedBatch> batches,
                                                          std::size_t radio_count) {
  std::vector<std::vector<ViewReference>> views(radio_count);
  for (const LoadedBatch& batch : batches) {
    for (std::size_t index = 0; index < batch.get_headers().size(); ++index) {
      views.at(batch.get_headers()[index].observer).push_back({&batch, index});
    }
  }
  for (std::vector<ViewReference>& references : views) {
    std::ranges::sort(references, {},
                      [](const ViewReference& view) { return view.get_header().time_us; });
  }
  return views;
}

void check_view(Scorer& scorer, const ViewReference& reference, const FaultTracker& faults,
                std::size_t radio_count) {
  const ServedView& view = reference.get_header();
  const double time_s = to_seconds(view.time_us);
  if (!reference.batch->summaries) {
    scorer.check_view({view.observer, view.time_us, view.entries,
                       list_true_positions(faults, radio_count, time_s), view.is_relay});
    return;
  }
  std::vector<MapEntry> entries;
  const RadioSet complete_subjects =
      reference.batch->summaries->fill_entries(reference.index, entries);
  std::vector<TruePosition> positions(radio_count);
  visit_set_bits(complete_subjects, [&](std::size_t subject) {
    positions[subject] = get_true_position(faults, static_cast<RadioId>(subject), time_s);
  });
  scorer.check_view(
      {view.observer, view.time_us, entries, positions, view.is_relay, complete_subjects});
}

}  // namespace

ViewReplay::ViewReplay(const Deployment& deployment, const RunHistory& history,
                       const ScoringSetup& setup, Scorer& scorer,
                       std::optional<HostIndex> measured_host)
    : deployment_(deployment),
      history_(history),
      setup_(setup),
      scorer_(scorer),
      measured_host_(measured_host),
      complete_recorded_observers_(setup.recorded_observers.begin(),
                                   setup.recorded_observers.end()),
      pending_seconds_(deployment.get_host_count()) {}

RadioSet ViewReplay::check_views(IncidentTimeS time_s, const FaultTracker& faults) {
  const std::size_t radio_count = setup_.radio_count;
  const std::vector<LoadedBatch> batches =
      load_batches(history_, select_batches(history_, time_s, measured_host_), radio_count);
  const std::vector<std::vector<ViewReference>> views = group_by_observer(batches, radio_count);
  std::vector<SecondDigest> digests(radio_count);
  tbb::parallel_for(std::size_t{0}, radio_count, [&](std::size_t observer) {
    for (const ViewReference& reference : views[observer]) {
      check_view(scorer_, reference, faults, radio_count);
      if (measured_host_ || reference.batch->summaries) {
        const ServedView& view = reference.get_header();
        ++digests[observer].view_count;
        digests[observer].digest += compute_view_digest(
            view, scorer_.get_scored_subjects(view.observer), setup_.get_minute_index(time_s));
      }
    }
  });
  RadioSet observers(get_word_count(radio_count));
  for (RadioId observer = 0; observer < radio_count; ++observer) {
    if (!views[observer].empty()) {
      set_bit(observers, observer);
    }
    if (digests[observer].view_count > 0) {
      SecondDigest& second = pending_seconds_[deployment_.get_host_of(observer)][time_s];
      second.digest += digests[observer].digest;
      second.view_count += digests[observer].view_count;
      if (!measured_host_ && complete_recorded_observers_.erase(observer) > 0) {
        spdlog::warn(
            "views.csv lacks views of observer {} from {} s on: add the .views files of host {} "
            "to the records, and repeat the command with --score-only",
            observer, time_s, deployment_.get_host_of(observer));
      }
    }
  }
  return observers;
}

void ViewReplay::add_matching_results(IncidentTimeS time_s) {
  const auto [begin, end] = history_.accuracy_results.equal_range(time_s);
  for (auto item = begin; item != end; ++item) {
    const auto result = std::get<AccuracyResult>(history_.read_record_at(item->second));
    std::map<IncidentTimeS, SecondDigest>& pending = pending_seconds_.at(result.host_index);
    // A host that lacked records of the others has measured other pairs.
    if (std::ranges::all_of(result.seconds, [&](const MeasuredSecond& second) {
          const auto found = pending.find(second.time_s);
          return found != pending.end() && found->second.digest == second.digest;
        })) {
      scorer_.add_view_results(read_accuracy_result(result));
      for (const MeasuredSecond& second : result.seconds) {
        pending.erase(second.time_s);
      }
    }
  }
}

void ViewReplay::end_second(IncidentTimeS time_s) {
  if (!measured_host_) {
    add_matching_results(time_s);
    return;
  }
  const bool is_minute_end = time_s >= setup_.duration_s ||
                             setup_.get_minute_index(time_s + 1) != setup_.get_minute_index(time_s);
  if (is_minute_end && !pending_seconds_[*measured_host_].empty()) {
    std::vector<MeasuredSecond> seconds;
    for (const auto& [second_s, second] : std::exchange(pending_seconds_[*measured_host_], {})) {
      seconds.push_back({second_s, second.digest});
    }
    results_.push_back(
        make_accuracy_result(*measured_host_, std::move(seconds), scorer_.collect_view_results()));
  }
}

std::vector<std::uint64_t> ViewReplay::count_unmeasured_views() const {
  std::vector<std::uint64_t> counts(pending_seconds_.size());
  for (std::size_t host = 0; host < counts.size(); ++host) {
    for (const auto& [time_s, second] : pending_seconds_[host]) {
      counts[host] += second.view_count;
    }
  }
  return counts;
}

}  // namespace ridgeline
