#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "daemon/incident_info.hpp"
#include "daemon/view_snapshot.hpp"

namespace ridgeline {

/// Returns the first event of a TCP connection. It holds no roster text, so it fits in the 1 KiB
/// that FreeTAKServer reads to identify a client.
std::string encode_cot_ping(const IncidentInfo& incident, const ViewSnapshot& view);

/// Converts successive views to Cursor on Target events, as specified in docs/tak.md.
class CotEncoder {
 public:
  /// An event stays valid for at most `validity_ms`. `incident` must outlive the encoder.
  CotEncoder(const IncidentInfo& incident, std::uint32_t validity_ms);

  /// Records the raises and the neighbors of a view, also one that is not sent.
  void observe_view(const ViewSnapshot& view);
  /// Returns one XML document per event, emergency alerts and their cancellations first.
  std::vector<std::string> encode_view(const ViewSnapshot& view);

 private:
  /// What this process knows about one alert uid in the clients. `raised` is final: the alert's
  /// cancellation is then part of every view in which the alert does not apply.
  enum class AlertState : std::uint8_t { unknown, cancelled_as_precaution, raised };
  struct SubjectAlertStates {
    AlertState located = AlertState::unknown;
    AlertState placeholder = AlertState::unknown;
    bool are_unqualified_uids_cancelled = false;
  };

  const IncidentInfo& incident_;
  std::uint32_t validity_ms_;
  /// Indexed by radio.
  std::vector<SubjectAlertStates> alert_states_;
  std::size_t view_count_ = 0;
  /// The uptime since which every view has had another radio as live.
  std::optional<LocalTimeUs> contact_start_us_;
};

}  // namespace ridgeline
