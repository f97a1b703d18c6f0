// Writes the history of a synthetic incident through the recorder's own code, and prints its size.
// benchmarks/history_page.js serves the result.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <random>

#include "history/batch_builder.hpp"
#include "history/file_writer.hpp"

namespace ridgeline::history {
namespace {

constexpr std::size_t crew_size = 20;
constexpr std::int64_t commit_interval_s = 5;

struct Options {
  StorageOptions storage;
  std::int64_t start_unix_s = 1'800'000'000;
  std::size_t radio_count = 400;
  std::int64_t duration_s = 14 * 3600;
  std::int64_t round_s = 15;
  std::int64_t view_interval_s = 1;
  std::int64_t commit_view_count = commit_interval_s;
  double moving_share = 1;
};

/// Every tenth subject drives. Each report changes the direction of those that move.
class Subject {
 public:
  explicit Subject(std::size_t index)
      : speed_cmps_(index % 10 == 0 ? 1500 : 130),
        position_{static_cast<std::int32_t>(index / crew_size % 10 * 100'000),
                  static_cast<std::int32_t>(index / crew_size / 10 * 100'000)} {}

  void make_report(std::int64_t time_s, bool is_moving, std::mt19937& random) {
    position_ = predict_position(std::min<std::int64_t>(time_s - confirmed_time_s_, 60));
    confirmed_time_s_ = time_s;
    const bool is_far = get_distance_cm(position_, {}) > 1'500'000;
    heading_rad_ = is_far ? std::atan2(-position_.north_cm, -position_.east_cm)
                          : heading_rad_ + std::uniform_real_distribution(-0.7, 0.7)(random);
    velocity_cmps_ = {};
    if (is_moving) {
      velocity_cmps_ = {speed_cmps_ * std::cos(heading_rad_), speed_cmps_ * std::sin(heading_rad_)};
    }
  }

  void fill_entry(std::int64_t time_s, const ReachModel& reach, MapEntry& entry) const {
    entry.status = EntryStatus::live;
    entry.age_ms = static_cast<std::uint32_t>((time_s - confirmed_time_s_) * 1000 + 2);
    entry.motion = speed_cmps_ > 500 ? ReachModel::get_aboard_state(2000) : reach.get_foot_state();
    entry.estimate = predict_position(time_s - confirmed_time_s_);
    entry.radius_cm = 899 + reach.get_reach_cm(entry.motion, entry.age_ms) +
                      get_distance_cm(entry.estimate, position_);
  }

  [[nodiscard]] Position get_position() const { return position_; }

 private:
  [[nodiscard]] Position predict_position(std::int64_t age_s) const {
    return {position_.east_cm + static_cast<std::int32_t>(velocity_cmps_.east * age_s),
            position_.north_cm + static_cast<std::int32_t>(velocity_cmps_.north * age_s)};
  }

  double speed_cmps_;
  Position position_;
  Vector2 velocity_cmps_{};
  double heading_rad_ = 0;
  std::int64_t confirmed_time_s_ = 0;
};

/// Each hour has an emergency of 5 minutes, and an order that everyone acknowledges.
std::vector<Event> make_events(std::int64_t time_s, std::span<MapEntry> entries) {
  const std::int64_t hour = time_s / 3600;
  entries[hour % entries.size()].has_emergency = time_s % 3600 < 300;
  std::vector<Event> events;
  for (RadioId radio = 0; time_s % 3600 == 0 && radio < entries.size(); ++radio) {
    events.push_back({event_kinds::order_delivered, radio, "Evacuate", hour});
    events.push_back({event_kinds::order_acknowledged, radio, "Evacuate", hour});
  }
  return events;
}

void write_history(const Options& options) {
  const Identity identity{0, options.start_unix_s, {39.5, -121}};
  const ReachModel reach(MotionLimits{});
  const auto roster = std::make_shared<Roster>();
  std::vector<Subject> subjects;
  for (std::size_t index = 0; index < options.radio_count; ++index) {
    roster->push_back(
        {fmt::format("Person {}", index), fmt::format("Crew {}", index / crew_size), ""});
    subjects.emplace_back(index);
  }
  BatchBuilder builder(1, identity, {});
  FileWriter writer(options.storage, identity);
  std::vector<MapEntry> entries(subjects.size());
  std::vector<Batch> batches;
  std::mt19937 random(1);
  Observation observation{.has_gnss_time = true, .entries = entries, .context = {roster}};
  for (std::int64_t time_s = 0; time_s < options.duration_s; time_s += options.view_interval_s) {
    observation.uptime_ms = time_s * 1000;
    observation.time_unix_ms = (options.start_unix_s + time_s) * 1000;
    observation.events = make_events(time_s, entries);
    observation.confirmed_positions.clear();
    for (std::size_t index = 0; index < subjects.size(); ++index) {
      const auto phase = static_cast<std::int64_t>(index);
      if ((time_s + phase) % options.round_s < options.view_interval_s) {
        const bool is_moving = (time_s / 600 + phase) % 10 < std::lround(10 * options.moving_share);
        subjects[index].make_report(time_s, is_moving, random);
      }
      subjects[index].fill_entry(time_s, reach, entries[index]);
      if (entries[index].estimate != subjects[index].get_position()) {
        observation.confirmed_positions.emplace_hint(observation.confirmed_positions.end(), index,
                                                     subjects[index].get_position());
      }
    }
    batches.push_back(builder.build_batch(observation));
    if (std::ssize(batches) == options.commit_view_count) {
      writer.write_batches(std::exchange(batches, {}));
    }
  }
  writer.write_batches(batches);
}

}  // namespace
}  // namespace ridgeline::history

int main(int argc, char** argv) {
  namespace history = ridgeline::history;
  history::Options options;
  CLI::App app("Write the history of a synthetic incident");
  app.option_defaults()->always_capture_default();
  app.add_option("DIRECTORY", options.storage.directory)->required();
  app.add_option("--start-unix-s", options.start_unix_s);
  app.add_option("--radio-count", options.radio_count)->check(CLI::Range(1, 8192));
  app.add_option("--duration-s", options.duration_s);
  app.add_option("--round-s", options.round_s)->check(CLI::Range(1, 60));
  app.add_option("--view-interval-s", options.view_interval_s)->check(CLI::Range(1, 5));
  app.add_option("--commit-view-count", options.commit_view_count);
  app.add_option("--moving-share", options.moving_share)->check(CLI::Range(0.0, 1.0));
  CLI11_PARSE(app, argc, argv);
  history::write_history(options);
  fmt::print("{:.1f} MB\n",
             std::filesystem::file_size(options.storage.directory / history::file_name) / 1e6);
}
