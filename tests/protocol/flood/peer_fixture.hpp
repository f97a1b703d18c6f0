#pragma once

#include "protocol/dissemination/peer_requester.hpp"
#include "protocol/dissemination/peer_responder.hpp"
#include "protocol/flood/component_fixture.hpp"

namespace ridgeline::core {

/// The clock has no time, so every subject counts as silent since the boot.
class PeerTest : public FloodComponentTest {
 protected:
  static constexpr SubjectRange all_subjects{0, radio_count};
  static constexpr int silent_round_age = 10;

  /// Returns a query for all subjects but radio 0, by a radio that holds tracks of `round_age`.
  [[nodiscard]] Digest make_query(int round_age) const {
    Digest query(radio_count);
    for (RadioId subject = 1; subject < radio_count; ++subject) {
      query.needs.append({subject, NeedKind::last_known, 0, get_time_s(subject, round_age)});
    }
    return query;
  }
  void store_all_tracks(int round_age) {
    for (RadioId subject = 1; subject < radio_count; ++subject) {
      store_track(subject, round_age);
    }
  }

  GnssClock clock{provisioning};
  MapView view{context, clock, table};
  WitnessTable witnesses{schedule, neighbors};
  PeerRequester requester{context, table, view, neighbors, queue, needs, witnesses, notices};
  PeerResponder responder{context, table};
  Digest digest{radio_count};
  Body body;
};

}  // namespace ridgeline::core
