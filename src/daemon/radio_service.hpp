#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "daemon/view_snapshot.hpp"
#include "protocol/node.hpp"

namespace ridgeline {

/// Upper bounds of the finite buckets of `RadioStatistics::timeout_delay_counts`.
inline constexpr std::array<std::int64_t, 7> timeout_delay_bounds_us = {
    200, 1'000, 5'000, 10'000, 20'000, 100'000, 1'000'000};

/// The state of a radio process, with counts since its boot.
struct RadioStatistics {
  LocalTimeUs uptime_us = 0;
  std::uint64_t transmitted_frame_count = 0;
  /// Includes the frame overhead.
  std::uint64_t transmitted_byte_count = 0;
  std::uint64_t dropped_conditional_frame_count = 0;
  std::uint64_t received_frame_count = 0;
  std::uint64_t gnss_sample_count = 0;
  /// Samples from gpsd that never reached the protocol.
  std::uint64_t unusable_gnss_sample_count = 0;
  /// Datagrams with a wrong tag, format or radio number.
  std::uint64_t refused_datagram_count = 0;
  /// Frames and samples that waited too long, as during a pause.
  std::uint64_t expired_input_count = 0;
  std::uint64_t carrier_query_count = 0;
  /// Queries that the medium did not answer in time, so that the channel counted as busy.
  std::uint64_t unanswered_carrier_query_count = 0;
  std::uint64_t sync_count = 0;
  std::uint64_t failed_sync_count = 0;
  std::array<std::uint32_t, refusal_names.size()> refusal_counts{};
  /// Histogram of the delay from a timeout to its handling. The last bucket is unbounded.
  std::array<std::uint64_t, timeout_delay_bounds_us.size() + 1> timeout_delay_counts{};
  std::int64_t timeout_delay_sum_us = 0;
  double battery_share = 1;
  VisibilityFault visibility_fault = VisibilityFault::none;
  IncidentTimeS lockout_remaining_s = 0;
  std::vector<MismatchGroup> mismatch_groups;
  std::vector<RadioId> duplicate_numbers;
  TimeSource time_source = TimeSource::none;
  /// The roster has this radio's position, so it needs a time but no fix.
  bool is_surveyed = false;

  std::optional<LocalTimeUs> last_gnss_sample_us;
  std::optional<LocalTimeUs> last_medium_reply_us;
  /// Set while a sync is in progress.
  std::optional<LocalTimeUs> sync_start_us;
  /// Why the last sync failed, or empty.
  std::string storage_error;
  /// Why the GNSS source gave no usable sample, or empty.
  std::string gnss_error;
  /// A result of `describe_missing_key`.
  std::string key_error;
};

/// Limits a request to one boot of the radio, and to a time in it.
struct RequestDeadline {
  std::uint64_t boot_id = 0;
  LocalTimeUs uptime_us = 0;
};

struct EmergencyRequest {
  bool is_raised = false;
  std::optional<RequestDeadline> deadline = std::nullopt;
  /// If set, the request applies only while `ViewSnapshot::raise_count` has this value.
  std::optional<std::uint64_t> raise_count = std::nullopt;
};

enum class EmergencyResult : std::uint8_t { applied, expired, superseded, stopping };

/// What the HTTP server and the Cursor on Target sender use of a radio. Thread-safe.
class RadioService {
 public:
  virtual ~RadioService() = default;

  /// Takes the view at the time of the call.
  virtual ViewSnapshot get_view() = 0;
  virtual RadioStatistics get_statistics() = 0;
  /// Waits until the protocol has the request, but not until it has stored or transmitted it.
  /// With any result but `applied`, the request never takes effect.
  [[nodiscard]] virtual EmergencyResult set_emergency(const EmergencyRequest& request) = 0;
  /// Applies to the following GNSS samples, until the process ends.
  virtual void set_kind(RadioKind kind) = 0;
};

}  // namespace ridgeline
