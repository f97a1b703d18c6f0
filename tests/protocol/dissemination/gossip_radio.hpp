#pragma once

#include <array>

#include "protocol/dissemination/digest_builder.hpp"
#include "protocol/dissemination/frame_receiver.hpp"
#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::core::gossip {

/// The gossip components of one radio, without a node. It starts at the end of round 20.
template <int RadioCount>
struct BasicGossipRadio {
  static constexpr int radio_count = RadioCount;
  static constexpr int first_round = 20;

  explicit BasicGossipRadio(RadioId radio_id) : BasicGossipRadio(make_own_provisioning(radio_id)) {}
  explicit BasicGossipRadio(const Provisioning& provisioning)
      : node(provisioning, resolve_settings(provisioning, {}), platform) {
    advance_to(get_index(radio_count - 1));
  }

  static Provisioning make_own_provisioning(RadioId radio_id) {
    Provisioning provisioning = harness::make_provisioning(radio_count);
    provisioning.radio_id = radio_id;
    return provisioning;
  }
  /// Returns the subject's report `round_age` rounds before `first_round`.
  static ReportIndex get_index(RadioId subject, int round_age = 0) {
    return (first_round - round_age) * radio_count + subject;
  }

  /// Sets the time and the window to the slot of `index`.
  void advance_to(ReportIndex index) {
    const Slot slot = node.layout.get_report_slot(index);
    period = node.layout.get_period(slot);
    state.context.now_cs = static_cast<TimeCs>(slot.start_us / 10'000);
    state.window.advance(index + 1, state.sites.get_sites());
  }
  [[nodiscard]] Track make_track(ReportIndex index, int east_m = 0) const {
    const IncidentTimeS time_s = node.layout.get_report_time_s(index);
    return {time_s, time_s, find_nearest_cell({100 * east_m, 0})};
  }
  /// Stores the subject's track of `round_age` rounds ago, as an anchor does.
  void store_track(RadioId subject, int round_age, int east_m = 0) {
    table.merge_anchor(subject, make_track(get_index(subject, round_age), east_m));
    state.window.apply_reports(subject);
  }
  [[nodiscard]] Codeword encode_delta(std::int16_t column) const {
    return *state.context.code.encode_step({.residual = {column, 0}, .is_delta = true}, {});
  }
  /// Makes `radio` a strong neighbor at `east_m`.
  void add_neighbor(RadioId radio, int east_m) {
    store_track(radio, 1, east_m);
    state.sites.record_frame(radio, 20);
  }
  ColumnMask update_sites() { return state.sites.update_sites(slicer).finish(); }
  float scan_demand(float delay_s = 0) {
    return scanner.scan_demand(slicer, state.context.now_cs + to_centiseconds(delay_s)).finish();
  }
  /// Returns an extra frame with the present demand, and records it as sent.
  Body send_digest(std::size_t capacity_bytes = 240) {
    scan_demand();
    Body body;
    if (builder.build_body(slicer, period, std::nullopt, capacity_bytes, body).finish()) {
      builder.record_sent(digest);
    }
    return body;
  }
  /// Returns false if `body` is malformed.
  bool receive_digest(RadioId sender, const Body& body) {
    std::optional<Codeword> codeword;
    digest.reset(state.window.get_end(), sender);
    if (!state.codec.decode_digest(body.get_bytes(), codeword, digest)) {
      return false;
    }
    state.sites.record_frame(sender, 20);
    receiver.receive_frame(slicer, period, sender, std::nullopt, &digest).finish();
    while (receiver.has_pending_work()) {
      receiver.run_slice();
    }
    return true;
  }

  harness::MemoryPlatform platform{1};
  Context node;
  SubjectTable table{node};
  OwnEmergency emergency{node, table};
  GossipState state{node, table, emergency};
  Digest digest{radio_count, get_max_entry_count(radio_count)};
  DemandScanner scanner{state};
  DigestBuilder builder{state, scanner.get_items(), digest};
  FrameReceiver receiver{state, get_max_entry_count(radio_count)};
  Slicer slicer;
  Period period = 0;
};

using GossipRadio = BasicGossipRadio<400>;

}  // namespace ridgeline::core::gossip
