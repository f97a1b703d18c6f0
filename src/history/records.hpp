#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/geodesy.hpp"
#include "scenario/roster.hpp"

/// The record of what one radio has seen; see docs/history.md.
namespace ridgeline::history {

inline constexpr std::string_view file_name = "history.sqlite";

/// Stored content fails a check.
class DamagedData : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// A file belongs to one radio of one incident. It does not depend on the key.
struct Identity {
  RadioId observer = 0;
  std::int64_t start_unix_s = 0;
  GeodeticPosition origin;
};

/// The file stores these names, so a new kind needs no new schema.
namespace event_kinds {
inline constexpr const char* recording_started = "recording_started";
inline constexpr const char* recording_resumed = "recording_resumed";
inline constexpr const char* recording_stopped = "recording_stopped";
inline constexpr const char* clock_step = "clock_step";
inline constexpr const char* roster_changed = "roster_changed";
inline constexpr const char* duplicate_number = "duplicate_number";
inline constexpr const char* emergency_raised = "emergency_raised";
inline constexpr const char* emergency_active = "emergency_active";
inline constexpr const char* emergency_acknowledged = "emergency_acknowledged";
inline constexpr const char* emergency_unacknowledged = "emergency_unacknowledged";
inline constexpr const char* emergency_cleared = "emergency_cleared";
inline constexpr const char* zone_set = "zone_set";
inline constexpr const char* zone_removed = "zone_removed";
inline constexpr const char* zone_alert = "zone_alert";
inline constexpr const char* order_given = "order_given";
inline constexpr const char* order_delivered = "order_delivered";
inline constexpr const char* order_acknowledged = "order_acknowledged";
inline constexpr const char* order_ended = "order_ended";
}  // namespace event_kinds

/// The entry of an event's radio when the event was seen.
struct EventPosition {
  Position position;
  std::uint32_t radius_cm = 0;
  std::uint32_t age_ms = 0;
};

struct Event {
  std::string kind;
  std::optional<RadioId> radio = std::nullopt;
  /// It can contain users' text.
  std::string detail{};
  /// If set, only the first event with this order, `kind` and `radio` is stored.
  std::optional<std::int64_t> order_id = std::nullopt;
  std::optional<EventPosition> position = std::nullopt;
};

/// What a replay needs besides the entries. A change begins a period.
struct Context {
  std::shared_ptr<const Roster> roster;
  /// True if a number never passes to another person, so that a new name is a correction.
  bool has_permanent_numbers = false;
  /// JSON arrays, or null for an empty one.
  std::shared_ptr<const std::string> zones{};
  std::shared_ptr<const std::string> orders{};
  friend bool operator==(const Context&, const Context&) = default;
};

/// Up to 10 minutes without a gap, a clock step or a change of the context. It begins with a sample
/// of every known subject, so its positions depend on no other period.
struct Period {
  std::int64_t start_unix_s = 0;
  /// False while the radio had no time, so that the host's clock was used.
  bool has_gnss_time = false;
  /// Neither a gap nor a clock step lies between the previous period and this one.
  bool is_continuation = false;
  bool has_positions = true;
  MotionLimits motion;
};

struct RecordedPeriod : Period {
  std::uint64_t boot_id = 0;
  std::int64_t start_uptime_ms = 0;
  /// Of its first batch.
  std::int64_t first_sequence = 0;
  Context context;
};

/// What one view adds to the record.
struct Batch {
  std::shared_ptr<const RecordedPeriod> period;
  /// Counts the views of one boot.
  std::int64_t sequence = 0;
  std::int32_t offset_s = 0;
  std::string fragment{};
  std::vector<Event> events{};
};

}  // namespace ridgeline::history
