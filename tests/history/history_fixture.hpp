#pragma once

#include <gmock/gmock.h>

#include "history/batch_builder.hpp"
#include "history/file_writer.hpp"
#include "history/replay.hpp"
#include "history/tracks.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline::history {

inline constexpr std::int64_t start_unix_s = 1'800'000'000;
inline constexpr Identity test_identity{0, start_unix_s, {39.5, -121}};

/// A post whose subjects walk east at 1 m/s and report every 10 s, at multiples of 10 s.
class HistoryTest : public testing::Test {
 protected:
  HistoryTest() { set_roster({{"Post", "", ""}, {"Ann", "Alpha", ""}, {"Bo", "Alpha", ""}}); }

  void set_roster(const Roster& roster) {
    context.roster = std::make_shared<Roster>(roster);
    entries.resize(roster.size());
    confirmed_times_s.resize(roster.size());
  }

  /// Advances the time by 1 s.
  Observation make_observation() {
    ++time_s;
    uptime_ms += 1000;
    Observation observation{uptime_ms,
                            (start_unix_s + time_s) * 1000 + clock_error_ms,
                            has_gnss_time,
                            entries,
                            {},
                            context,
                            std::exchange(events, {})};
    for (std::size_t subject = 0; subject < entries.size(); ++subject) {
      if (time_s % 10 == 0 && subject != silent_subject) {
        confirmed_times_s[subject] = time_s;
      }
      if (const std::int32_t confirmed_s = confirmed_times_s[subject]; confirmed_s != 0) {
        MapEntry& entry = entries[subject];
        const Position confirmed{confirmed_s * 100, static_cast<std::int32_t>(subject) * 10'000};
        entry.age_ms = (time_s - confirmed_s) * 1000 + 3;
        entry.status = entry.age_ms < stale_age_ms ? EntryStatus::live : EntryStatus::stale;
        entry.motion = reach.get_foot_state();
        entry.estimate = {entry.status == EntryStatus::live ? time_s * 100 : confirmed.east_cm,
                          confirmed.north_cm};
        entry.radius_cm = 900 + reach.get_reach_cm(entry.motion, entry.age_ms) +
                          get_distance_cm(entry.estimate, confirmed);
        observation.confirmed_positions[subject] = confirmed;
      }
    }
    return observation;
  }

  std::vector<Batch> build_batches(std::int32_t end_time_s) {
    std::vector<Batch> batches;
    while (time_s < end_time_s) {
      batches.push_back(builder.build_batch(make_observation()));
    }
    return batches;
  }

  FileWriter::Status record_until(std::int32_t end_time_s) {
    if (!writer) {
      writer.emplace(storage, identity, [this](const std::string& text) { notice = text; });
    }
    return writer->write_batches(build_batches(end_time_s));
  }

  void restart_post(std::int32_t restart_time_s) {
    writer.reset();
    builder = {++boot_id, identity, {}};
    time_s = restart_time_s;
    uptime_ms = 0;
  }

  [[nodiscard]] std::filesystem::path get_path() const { return storage.directory / file_name; }

  [[nodiscard]] std::vector<Track> read_tracks(const Selection& selection) const {
    FileReader reader(get_path());
    std::vector<Track> tracks;
    visit_tracks(reader, selection, selection.range.to_unix_s,
                 [&](Track& track) { tracks.push_back(track); });
    return tracks;
  }

  /// Returns the first and the last incident time of each segment of `radio`.
  [[nodiscard]] std::vector<std::pair<int, int>> read_segments(RadioId radio) const {
    std::vector<std::pair<int, int>> segments;
    for (const Track& track : read_tracks({.people = {.radio = radio}})) {
      for (const std::vector<TrackPoint>& points : track.segments) {
        segments.emplace_back(points.front().time_unix_s - start_unix_s,
                              points.back().time_unix_s - start_unix_s);
      }
    }
    return segments;
  }

  /// Returns no entries in a gap.
  [[nodiscard]] std::vector<ReplayEntry> replay_time(std::int64_t replay_time_s) const {
    FileReader reader(get_path());
    const StoredPeriod* period = find_period(reader, start_unix_s + replay_time_s);
    return period == nullptr ? std::vector<ReplayEntry>()
                             : replay_entries(reader, *period, start_unix_s + replay_time_s);
  }

  /// Returns each event as "TIME KIND".
  [[nodiscard]] std::vector<std::string> read_events() const {
    const FileReader reader(get_path());
    std::vector<std::string> texts;
    for (const StoredPeriod& period : reader.get_periods()) {
      for (const StoredEvent& event : reader.read_events(period)) {
        texts.push_back(std::to_string(event.time_unix_s - start_unix_s) + " " + event.kind);
      }
    }
    return texts;
  }

  TemporaryDirectory directory;
  StorageOptions storage{directory.get_path() / "history"};
  Identity identity = test_identity;
  ReachModel reach{MotionLimits{}};
  std::uint64_t boot_id = 1;
  BatchBuilder builder{boot_id, identity, {}};
  std::string notice;
  std::optional<FileWriter> writer;
  Context context;
  std::vector<MapEntry> entries;
  std::vector<std::int32_t> confirmed_times_s;
  std::vector<Event> events;
  std::optional<std::size_t> silent_subject;
  std::int32_t time_s = 0;
  std::int64_t uptime_ms = 0;
  std::int64_t clock_error_ms = 0;
  bool has_gnss_time = true;
};

}  // namespace ridgeline::history
