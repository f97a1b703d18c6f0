// Times `/api/zone-status` for 2,000 radios that have all moved since the previous request.

#include <benchmark/benchmark.h>

#include <atomic>
#include <cmath>
#include <numbers>

#include "daemon/zone_formats.hpp"

namespace ridgeline {
namespace {

constexpr std::size_t radio_count = 2000;

/// Returns a point on a jagged ring that is about 10 km wide and 4 km high.
Vector2 get_ring_position_m(std::size_t index, std::size_t count) {
  const double angle =
      2 * std::numbers::pi * static_cast<double>(index) / static_cast<double>(count);
  return Vector2{5000 * std::cos(angle), 2000 * std::sin(angle)} *
         (1 + 0.1 * std::sin(23 * angle) + 0.02 * std::sin(401 * angle));
}

class MovingRadio : public RadioService {
 public:
  ViewSnapshot get_view() override {
    ViewSnapshot view;
    const std::int32_t offset_cm = ++view_count_;
    for (std::size_t subject = 0; subject < radio_count; ++subject) {
      const Vector2 position_m = get_ring_position_m(subject, radio_count);
      MapEntry& entry = view.entries.emplace_back();
      entry.status = EntryStatus::live;
      entry.estimate = {static_cast<std::int32_t>(position_m.east * 90) + offset_cm,
                        static_cast<std::int32_t>(position_m.north * 90)};
      entry.radius_cm = 10'000;
    }
    return view;
  }
  RadioStatistics get_statistics() override { return {}; }
  EmergencyResult set_emergency(const EmergencyRequest& /*request*/) override { return {}; }
  void set_kind(RadioKind /*kind*/) override {}

 private:
  std::atomic<std::int32_t> view_count_ = 0;
};

void measure_status(benchmark::State& state) {
  IncidentInfo incident;
  incident.origin = {39.5, -121};
  incident.roster.resize(radio_count);
  std::vector<Vector2> corners_m(state.range(1));
  for (std::size_t index = 0; index < corners_m.size(); ++index) {
    corners_m[index] = get_ring_position_m(index, corners_m.size());
  }
  std::vector<Zone> zones;
  for (std::int64_t index = 0; index < state.range(0); ++index) {
    zones.push_back({std::to_string(index),
                     "Zone",
                     ZoneKind::danger,
                     {unproject_corners(corners_m, incident.origin)}});
  }
  MovingRadio radio;
  ZoneMonitor monitor(std::make_shared<ZoneStore>("", incident.origin, zones), incident, radio);
  std::size_t byte_count = 0;
  while (state.KeepRunning()) {
    byte_count = format_zone_status_json(monitor.create_report()).size();
  }
  state.counters["bytes"] = static_cast<double>(byte_count);
}

BENCHMARK(measure_status)
    ->ArgNames({"zones", "vertices"})
    ->Args({1, 8})
    ->Args({1, 5000})
    ->Args({1, 240'000})
    ->Args({8, 5000})
    ->Args({32, 7500})
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace ridgeline

BENCHMARK_MAIN();
