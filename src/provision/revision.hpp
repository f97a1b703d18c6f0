#pragma once

#include <optional>
#include <string>
#include <vector>

#include "provision/incident_record.hpp"
#include "provision/renaming.hpp"
#include "scenario/tracks.hpp"

namespace ridgeline {

/// The arguments of `ridgeline provision`.
struct ProvisionRequest {
  std::filesystem::path incident_path;
  std::vector<std::string> overrides;
  /// By default that of the previous revision, or the longest one. It replaces the scenario's.
  std::optional<IncidentTimeS> duration_s;
  /// The first revision fixes these. Afterwards, each must be absent or have the same value.
  std::optional<std::int64_t> start_unix_s;
  std::optional<std::uint32_t> spare_count;
  std::optional<double> transmit_lead_ms;
  std::vector<std::size_t> retired_radio_ids;
  std::vector<Renaming> renamings;
  /// Adds a key change, unless the record has one at this time.
  std::optional<std::int64_t> key_change_unix_s;
  /// Removes the last key change first.
  bool cancels_key_change = false;
};

struct Revision {
  /// It has the `ancestor_digests` of the previous record.
  IncidentRecord record;
  /// For a medium: each person stands at the crew's location, and each spare at the command post.
  Tracks tracks;
  std::vector<std::string> warnings;
};

/// Reads the incident's files and continues `previous`, if given. Throws `InputError`.
Revision make_revision(const ProvisionRequest& request,
                       const std::optional<IncidentRecord>& previous);

}  // namespace ridgeline
