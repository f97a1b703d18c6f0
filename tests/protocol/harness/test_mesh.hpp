#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "protocol/core.hpp"
#include "protocol/harness/memory_platform.hpp"
#include "scenario/tracks.hpp"
#include "scoring/scorer.hpp"

/// Runs several protocol cores on virtual time. Unlike the simulator, it lets a test rewrite any
/// GNSS sample, frame or stored byte. The product's scorer checks every map every second.
namespace ridgeline::harness {

inline constexpr std::int64_t incident_start_unix_s = 1'800'000'000;

/// Returns the default limits, a fixed key and a 14-hour window.
Provisioning make_provisioning(std::uint32_t radio_count);
/// Like `make_provisioning`, with listen-before-talk and a transmit lead of 5 ms.
Provisioning make_listen_before_talk_provisioning(std::uint32_t radio_count);
Position convert_to_position(Vector2 position_m);
Track make_track(const std::vector<TrackRow>& rows);
/// Returns a walk at 1.5 m/s around a square of 45 m, which forces a new fix at each corner.
Track make_patrol_track(Vector2 start_m, double duration_s);

struct AirFrame {
  RadioId sender = 0;
  std::int64_t start_us = 0;
  std::int64_t end_us = 0;
  double power_dbm = 0;
  bool is_relayed = false;
  Bytes payload;
};

struct TestRadio {
  explicit TestRadio(std::uint64_t seed) : platform(seed) {}

  Provisioning provisioning;
  Track track;
  /// Rewrites the exact sample of each second. An empty result suppresses the sample.
  std::function<std::optional<GnssSample>(GnssSample)> filter_sample;
  /// No signal passes between an isolated radio and any other.
  bool is_isolated = false;
  /// False excludes this radio's own map from the promise checks.
  bool is_view_checked = true;
  std::int64_t sync_duration_us = 5'000;
  MemoryPlatform platform;
  std::function<decltype(ridgeline::create_node)> create_node = ridgeline::create_node;

  /// Null while the radio is crashed.
  std::unique_ptr<Node> node;
  std::int64_t boot_us = 0;
  std::uint32_t crash_count = 0;
  std::int64_t scheduled_timeout_us = -1;
  std::int64_t transmit_end_us = 0;
};

class TestMesh {
 public:
  /// Radio r stands at `r * spacing_m` east; the range is 2,500 m. All radios boot at the first
  /// `run_until`, so a test can first change their tracks and provisioning. That is at `start_s`.
  explicit TestMesh(const Provisioning& provisioning, double spacing_m = 50, std::uint64_t seed = 1,
                    IncidentTimeS start_s = 0);

  /// Processes all events up to and including `time_s`.
  void run_until(double time_s);
  /// Advances to `time_s` and calls `check` after each whole second.
  void run_until(double time_s, const std::function<void()>& check);

  void crash_radio(RadioId radio, bool is_torn = false);
  /// If `storage` is given, it replaces the radio's own.
  void boot_radio(RadioId radio, std::optional<Bytes> storage = std::nullopt);
  void set_emergency(RadioId radio, bool is_raised);
  /// Calls `handler` with the radio's node and local time, then schedules the node's timeout.
  void call_node(RadioId radio, const std::function<void(Node&, LocalTimeUs)>& handler);
  /// Passes a frame to `receiver` now, as if it had started at `start_us`.
  void deliver_frame(RadioId receiver, std::int64_t start_us, std::span<const std::uint8_t> payload,
                     double rssi_dbm = -70);
  /// Tells the scorer about a fault that the test injects itself.
  void record_event(RadioId radio, RadioEvent event);

  [[nodiscard]] TestRadio& get_radio(RadioId radio) { return *radios_.at(radio); }
  [[nodiscard]] RadioId get_radio_count() const { return static_cast<RadioId>(radios_.size()); }
  [[nodiscard]] std::int64_t get_time_us() const { return now_us_; }
  [[nodiscard]] double get_time_s() const { return static_cast<double>(now_us_) / 1e6; }
  [[nodiscard]] std::vector<MapEntry> get_view(RadioId observer) const;
  [[nodiscard]] MapEntry get_entry(RadioId observer, RadioId subject) const;
  [[nodiscard]] NodeStatus get_status(RadioId radio) const;
  /// Returns the distance from the entry's estimate to the subject's true position.
  [[nodiscard]] double get_error_m(RadioId observer, RadioId subject) const;
  /// Returns the number of pairs of distinct running radios whose entry is not live.
  [[nodiscard]] int count_entries_not_live() const;
  /// Returns all frames that have gone on air, in the order of their start.
  [[nodiscard]] const std::vector<AirFrame>& get_frames() const { return frames_; }
  /// Carrier sense: true if the total power of the frames now on air reaches the sensitivity at
  /// `receiver`. It respects `is_isolated`, and ignores `loss` and `filter_frame`.
  [[nodiscard]] bool is_channel_busy(RadioId receiver) const {
    return is_channel_busy(receiver, now_us_);
  }
  /// Returns the earliest violations of the promises, one per line, or an empty string.
  [[nodiscard]] std::string format_violations();

  /// The protocol settings of radios that boot from now on.
  std::vector<SettingValue> settings;
  /// The probability that one receiver loses one frame.
  double loss = 0;
  /// Called at the end of each receivable frame. A false result drops it for that receiver.
  std::function<bool(const AirFrame& frame, RadioId receiver)> filter_frame;
  /// Called when a conditional frame is decided. A false result withholds it from the sender.
  std::function<bool(const AirFrame& frame, bool is_sent)> filter_result;

 private:
  /// `action` is skipped if the radio crashes before `time_us`.
  void schedule_for_radio(RadioId radio, std::int64_t time_us, std::function<void()> action);
  void queue_transmission(RadioId sender, const Transmission& transmission);
  /// Senses the carrier from `idle_from_us` until now, and tells the sender the result.
  bool decide_conditional_frame(const AirFrame& frame, std::int64_t idle_from_us);
  [[nodiscard]] bool is_channel_busy(RadioId receiver, std::int64_t time_us) const;
  void finish_frame(std::size_t frame_index);
  /// Returns the newest frames, which include all that end after `time_us`.
  [[nodiscard]] std::span<const AirFrame> get_recent_frames(std::int64_t time_us) const;
  [[nodiscard]] bool is_interfered(std::size_t frame_index, RadioId receiver) const;
  [[nodiscard]] double get_rssi_dbm(RadioId sender, RadioId receiver, double power_dbm) const;
  [[nodiscard]] Vector2 get_position_m(RadioId radio) const;
  void run_second(IncidentTimeS time_s);
  void deliver_sample(RadioId radio, IncidentTimeS time_s);
  void check_views(IncidentTimeS time_s);

  std::uint64_t seed_;
  std::mt19937_64 random_;
  Scorer scorer_;
  std::vector<std::unique_ptr<TestRadio>> radios_;
  /// Events at the same time run in the order of their insertion.
  std::multimap<std::int64_t, std::function<void()>> events_;
  std::vector<AirFrame> frames_;
  std::int64_t now_us_ = 0;
};

}  // namespace ridgeline::harness
