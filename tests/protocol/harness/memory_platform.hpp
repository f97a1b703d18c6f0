#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <random>
#include <vector>

#include "protocol/node.hpp"

namespace ridgeline::harness {

using Bytes = std::vector<std::uint8_t>;

/// A `Platform` in memory that outlives its node's crashes.
/// It throws `std::logic_error` if a node breaks the storage or carrier sense rules of `Platform`.
class MemoryPlatform : public Platform {
 public:
  struct Report {
    Fix fix;
    IncidentTimeS confirmed_time_s = 0;
  };

  explicit MemoryPlatform(std::uint64_t seed) : random_(seed) {}

  void transmit(const Transmission& transmission) override { on_transmit(transmission); }
  void set_listening(bool is_listening) override { is_listening_ = is_listening; }
  bool is_channel_busy() override;
  double get_battery_share() override { return battery_share; }
  std::uint64_t get_random() override { return random_(); }
  bool is_slice_over() override { return check_slice(); }
  void read_storage(std::size_t offset, std::span<std::uint8_t> bytes) override;
  void write_storage(std::size_t offset, std::span<const std::uint8_t> bytes) override;
  void start_sync() override;
  bool may_have_unsynced_writes() override { return has_write_cache; }
  bool may_keep_failed_writes() override { return keeps_failed_writes; }
  bool has_original_storage() override { return has_original_storage_; }
  bool has_damaged_storage() override { return reports_damage; }
  void store_outdated_marker(const OutdatedMarker& marker) override {
    outdated_marker_ = is_read_only ? outdated_marker_ : marker;
  }
  OutdatedMarker get_outdated_marker() override { return outdated_marker_; }
  bool store_shown_fix_time(RadioId subject, IncidentTimeS time_s) override {
    if (has_read_error) {
      shown_fix_times_s_[subject] = std::max(shown_fix_times_s_[subject], time_s);
    }
    return true;
  }
  IncidentTimeS get_shown_fix_time_s(RadioId subject) override {
    return shown_fix_times_s_.contains(subject) ? shown_fix_times_s_.at(subject) : 0;
  }
  std::optional<std::int64_t> get_wall_clock_offset_us() override { return read_wall_offset_us(); }
  void log_report(const Fix& fix, IncidentTimeS confirmed_time_s) override;
  void count_refusal(Refusal reason, std::uint32_t count) override;
  bool needs_view_keys() override { return true; }

  /// Ends the pending sync. Returns true if the writes became durable.
  bool complete_sync();
  /// Discards the writes that are not durable. If `is_torn`, a random prefix of each survives.
  void lose_power(bool is_torn);
  /// Replaces the whole storage, as when a radio boots with an empty, old or damaged disk.
  void replace_storage(Bytes image);

  /// Returns the durable storage up to the last byte written.
  [[nodiscard]] const Bytes& get_durable_storage() const { return durable_storage_; }
  [[nodiscard]] bool is_listening() const { return is_listening_; }
  [[nodiscard]] bool is_sync_pending() const { return is_sync_pending_; }
  [[nodiscard]] const std::vector<Report>& get_reports() const { return reports_; }
  /// Returns true if the fix of `entry` is in this radio's log.
  [[nodiscard]] bool has_logged_fix(const MapEntry& entry) const;
  [[nodiscard]] std::uint64_t get_refusal_count(Refusal reason) const;
  /// Returns the sum over the reasons for which a whole frame is refused.
  [[nodiscard]] std::uint64_t get_refused_frame_count() const;

  std::function<void(const Transmission&)> on_transmit = [](const Transmission&) {};
  std::function<void(const Report&)> on_report = [](const Report&) {};
  std::function<void()> on_sync_start = [] {};
  /// Gives the result of `is_channel_busy`. The default is that of a radio with no neighbor.
  std::function<bool()> sense_carrier = [] { return false; };
  /// Gives the result of `is_slice_over`.
  std::function<bool()> check_slice = [] { return false; };
  /// Gives the result of `get_wall_clock_offset_us`. The default is a host without that clock.
  std::function<std::optional<std::int64_t>()> read_wall_offset_us = [] { return std::nullopt; };
  double battery_share = 1;
  /// While true, each sync fails and drops its writes, as on a full disk.
  bool is_sync_failing = false;
  /// While true, the writes of a failed sync reach the disk nevertheless.
  bool keeps_failed_writes = false;
  /// While true, each sync fails, and `store_outdated_marker` has no effect either.
  bool is_read_only = false;
  /// While true, the host keeps the times of `store_shown_fix_time`.
  bool has_read_error = false;
  /// While true, unsynced writes stay readable after `lose_power`, as when only a process ends.
  bool has_write_cache = false;
  /// The result of `has_damaged_storage`.
  bool reports_damage = false;

 private:
  struct Write {
    std::size_t offset = 0;
    Bytes bytes;
  };

  std::mt19937_64 random_;
  Bytes storage_;
  Bytes durable_storage_;
  std::vector<Write> pending_writes_;
  std::vector<Report> reports_;
  std::array<std::uint64_t, refusal_names.size()> refusal_counts_{};
  OutdatedMarker outdated_marker_;
  std::map<RadioId, IncidentTimeS> shown_fix_times_s_;
  bool is_listening_ = false;
  bool is_sync_pending_ = false;
  bool has_original_storage_ = false;
};

}  // namespace ridgeline::harness
