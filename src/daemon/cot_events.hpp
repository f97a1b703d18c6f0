#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "daemon/cot_history.hpp"
#include "daemon/incident_info.hpp"
#include "daemon/view_snapshot.hpp"

namespace ridgeline {

/// Returns a text that identifies `incident` without its key.
std::string format_incident_id(const IncidentInfo& incident);
/// Returns the start of the uids of `incident`, which distinguishes it from others with its start.
std::string format_uid_prefix(const IncidentInfo& incident, const IncidentKey& key);

/// Converts successive views to Cursor on Target events, as specified in docs/tak.md.
class CotEncoder {
 public:
  /// An event stays valid for at most `validity_ms`.
  CotEncoder(const IncidentInfo& incident, std::uint32_t validity_ms, CotHistory history);

  /// Records the raises and the neighbors of a view, also one that is not sent.
  void observe_view(const ViewSnapshot& view);
  /// Returns one XML document per event, emergency alerts and their cancellations first.
  std::vector<std::string> encode_view(const ViewSnapshot& view);
  /// Returns the first event of a TCP connection. It holds no roster text, so it fits in the 1 KiB
  /// that FreeTAKServer reads to identify a client.
  [[nodiscard]] std::string encode_ping(const ViewSnapshot& view,
                                        std::string_view uid_suffix = "-ping") const;
  /// Returns the flags that the events of `view` would state, by radio.
  [[nodiscard]] std::vector<bool> list_flags(const ViewSnapshot& view) const;
  [[nodiscard]] const CotHistory& get_history() const { return history_; }

 private:
  /// What this process knows about one alert uid in the clients. `raised` is final: the alert's
  /// cancellation is then part of every view in which the alert does not apply.
  enum class AlertState : std::uint8_t { unknown, cancelled_as_precaution, raised };
  struct SubjectAlertStates {
    AlertState located = AlertState::unknown;
    AlertState placeholder = AlertState::unknown;
    bool are_legacy_uids_cancelled = false;
  };

  /// Returns the record of `radio_id` if it has `state`, and otherwise null.
  CotAlertRecord* find_record(std::size_t radio_id, CotAlertRecord::State state);
  /// Records an observed `entry` as sent, and raises its flag if the radio has lost the recorded
  /// raise. Returns the point of its located alert, if it has one.
  std::optional<Position> merge_with_history(std::size_t radio_id, MapEntry& entry,
                                             std::int64_t now_unix_s);
  /// True if the flag of `radio_id` is raised in `view`, unless that is a restored raise whose
  /// clear `history_` holds.
  [[nodiscard]] bool is_flag_raised(const ViewSnapshot& view, std::size_t radio_id) const;
  /// Continues the events of the last boot, at the first view.
  void resume_history(const ViewSnapshot& view);
  /// True if `entry` holds a clear that may follow an alert which `history_` lacks.
  bool has_unrecorded_clear(std::size_t radio_id, const MapEntry& entry);

  IncidentInfo incident_;
  std::uint32_t validity_ms_;
  CotHistory history_;
  /// Indexed by radio.
  std::vector<SubjectAlertStates> alert_states_;
  bool has_observed_view_ = false;
  std::size_t view_count_ = 0;
  /// The uptime since which every view has had another radio as live.
  std::optional<LocalTimeUs> contact_start_us_;
};

}  // namespace ridgeline
