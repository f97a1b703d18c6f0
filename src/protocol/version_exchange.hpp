#pragma once

#include <cstdint>
#include <optional>

#include "protocol/last_known_evidence.hpp"
#include "protocol/map_view.hpp"
#include "protocol/message.hpp"
#include "protocol/query_answerer.hpp"
#include "protocol/subject_table.hpp"

namespace ridgeline::core {

/// Connects the frames to `LastKnownEvidence` and `QueryAnswerer`. It reads the same fields of any
/// digest, whoever sends it and in whichever slot.
class VersionExchange {
 public:
  VersionExchange(const Context& context, const SubjectTable& table, const MapView& view);

  /// True if the radio holds a track from before its boot that it does not show yet.
  [[nodiscard]] bool is_withheld(RadioId subject) const;

  /// Adds this radio's statement to `digest`, and makes it a query if its needs list a withheld
  /// track.
  void prepare_digest(Cycle cycle, Digest& digest);
  /// Call once the needs of a prepared digest are final.
  void record_own_digest(Cycle cycle, const Digest& digest);
  /// Call after the digest's tracks have been merged.
  void record_digest(RadioId sender, Cycle cycle, const Digest& digest);
  void record_statement(RadioId sender, Cycle cycle,
                        const std::optional<VersionStatement>& statement);
  void record_sent_statement(const std::optional<VersionStatement>& statement);

  LastKnownEvidence evidence;
  QueryAnswerer answerer;
  /// False while no track is withheld, so that `evidence` needs no statements.
  bool is_collecting = true;

 private:
  [[nodiscard]] bool is_newer(const TrackVersion& version) const {
    return version.time_s > table_[version.subject].track.confirmed_time_s;
  }
  void record_query(const QueryId& query, const Digest& digest);
  void answer_query(const QueryId& query, const Digest& digest);

  const Context& context_;
  const SubjectTable& table_;
  const MapView& view_;
  /// The cycle of this radio's last query, and the number of its queries in that cycle.
  Cycle query_cycle_ = never;
  std::uint8_t query_count_ = 0;
};

}  // namespace ridgeline::core
