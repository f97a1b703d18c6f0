#include "scoring/zone_checker.hpp"

#include <fmt/format.h>
#include <tbb/enumerable_thread_specific.h>

#include <tuple>

#include "scoring/zone_truth.hpp"
#include "zones/zone_classifier.hpp"

namespace ridgeline {
namespace {

/// A view's statement that a subject is certainly on one side of a zone's boundary.
struct Claim {
  std::int64_t end_us = -1;
  /// The earliest time at which the entry can have been confirmed.
  std::int64_t confirmed_us = 0;
  RadioId observer = 0;

  /// The order is total, so that the result does not depend on the threads.
  friend bool operator<(const Claim& first, const Claim& second) {
    return std::tie(first.end_us, first.confirmed_us, first.observer) <
           std::tie(second.end_us, second.confirmed_us, second.observer);
  }
};

/// One thread's state for one zone.
struct ZoneWorker {
  ZoneClassifier classifier;
  /// By subject, the longest claims that it is outside and that it is inside.
  std::vector<std::array<Claim, 2>> claims;
  std::array<std::uint64_t, zone_relation_names.size()> relation_counts{};
};

std::vector<ZoneWorker> create_workers(const ScoringSetup& setup) {
  std::vector<ZoneWorker> workers;
  workers.reserve(setup.zones.size());
  for (const ZoneSetup& zone : setup.zones) {
    workers.push_back({{std::make_shared<ZoneShape>(zone.polygons_m), setup.motion},
                       std::vector<std::array<Claim, 2>>(setup.radio_count)});
  }
  return workers;
}

}  // namespace

struct ZoneChecker::State {
  explicit State(const World& true_world)
      : world(true_world), workers(create_workers(world.setup)) {
    for (const ZoneSetup& zone : world.setup.zones) {
      truths.emplace_back(zone.polygons_m, world.setup.radio_count);
    }
  }

  /// A fault that breaks the subject's limits excuses a claim as it excuses a radius.
  void report_claim(std::int64_t time_us, std::size_t zone_index, RadioId subject, bool is_inside,
                    const Claim& claim, Tally& tally) const {
    const TrueRadioState& status = world.statuses[subject];
    if (status.has_limit_fault || status.limit_fault_end_us >= claim.confirmed_us) {
      return;
    }
    tally.violations.add_violation({time_us, claim.observer, subject, Check::zone, {}}, [&] {
      return fmt::format("zone={}: certainly {} until time_s={:.1f}, but the true position is {}",
                         world.setup.zones[zone_index].id, is_inside ? "outside" : "inside",
                         static_cast<double>(claim.end_us) / microseconds_per_second,
                         is_inside ? "inside" : "outside");
    });
  }

  void check_zone(const ObserverView& view, std::size_t zone_index, ZoneWorker& worker,
                  Tally& tally) const {
    const std::span<const TruePosition> positions =
        view.true_positions.empty() ? world.positions : view.true_positions;
    for (RadioId subject = 0; subject < world.get_radio_count(); ++subject) {
      const MapEntry& entry = view.entries[subject];
      const ZoneClassification result = worker.classifier.classify_entry(subject, entry);
      ++worker.relation_counts[static_cast<std::size_t>(result.relation)];
      if (result.relation == ZoneRelation::possibly_inside) {
        continue;
      }
      const Claim claim{view.time_us + result.certain_for_ms * 1000LL,
                        view.time_us - entry.age_ms * 1000LL, view.observer};
      const bool is_inside = truths[zone_index].contains(subject, positions[subject]);
      if (is_inside == (result.relation == ZoneRelation::inside)) {
        Claim& longest = worker.claims[subject][is_inside ? 1 : 0];
        longest = std::max(longest, claim);
      } else {
        report_claim(view.time_us, zone_index, subject, is_inside, claim, tally);
      }
    }
  }

  const World& world;
  std::vector<ZoneTruth> truths;
  tbb::enumerable_thread_specific<std::vector<ZoneWorker>> workers;
};

ZoneChecker::ZoneChecker(const World& world) : state_(std::make_unique<State>(world)) {}

ZoneChecker::~ZoneChecker() = default;

void ZoneChecker::begin_second(Tally& tally) {
  const World& world = state_->world;
  for (std::size_t zone_index = 0; zone_index < state_->truths.size(); ++zone_index) {
    for (RadioId subject = 0; subject < world.get_radio_count(); ++subject) {
      const bool is_inside =
          state_->truths[zone_index].update_subject(subject, world.positions[subject]);
      Claim contradicted;
      for (const std::vector<ZoneWorker>& workers : state_->workers) {
        contradicted =
            std::max(contradicted, workers[zone_index].claims[subject][is_inside ? 0 : 1]);
      }
      if (contradicted.end_us >= world.get_time_us()) {
        state_->report_claim(world.get_time_us(), zone_index, subject, is_inside, contradicted,
                             tally);
      }
    }
  }
}

void ZoneChecker::check_view(const ObserverView& view, Tally& tally) {
  std::vector<ZoneWorker>& workers = state_->workers.local();
  for (std::size_t zone_index = 0; zone_index < workers.size(); ++zone_index) {
    state_->check_zone(view, zone_index, workers[zone_index], tally);
  }
}

void ZoneChecker::fill_tally(Tally& tally) const {
  for (std::size_t zone_index = 0; zone_index < state_->truths.size(); ++zone_index) {
    ZoneTally& zone = tally.zones.emplace_back(ZoneTally{state_->world.setup.zones[zone_index].id});
    for (const std::vector<ZoneWorker>& workers : state_->workers) {
      const auto [inside, possibly_inside, outside] = workers[zone_index].relation_counts;
      zone.inside_count += inside;
      zone.possibly_inside_count += possibly_inside;
      zone.outside_count += outside;
    }
  }
}

}  // namespace ridgeline
