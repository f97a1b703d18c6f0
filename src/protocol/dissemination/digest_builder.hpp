#pragma once

#include <optional>

#include "protocol/dissemination/batch_planner.hpp"

namespace ridgeline::core::gossip {

/// Builds the body of a frame with a digest, and updates the demand once that is on the air.
class DigestBuilder {
 public:
  /// `items` are those of the `DemandScanner`. `digest` is scratch memory.
  DigestBuilder(GossipState& state, const BoundedList<ReportIndex>& items, Digest& digest)
      : state_(state),
        items_(items),
        digest_(digest),
        planner_(state.context, state.window, items),
        batch_planner_(state.context, state.window, state.sites) {}

  /// Builds a frame for `period`, which must be the last one of the window. An extra frame has no
  /// `own_codeword`. Returns false if nothing fits `capacity_bytes`.
  bool build_body(Period period, std::optional<Codeword> own_codeword, std::size_t capacity_bytes,
                  Body& body, std::uint32_t table_summary = 0);
  void record_sent(const Digest& digest);

 private:
  void fill_digest(Period period, float capacity_bits, bool is_owned);
  [[nodiscard]] PayloadPlan plan_payload(float capacity_bits, std::optional<BatchKind> transfer_kind);
  /// True if `items` are mostly requests of this radio or of a neighbor that decodes no batch.
  [[nodiscard]] bool is_for_lagging_radio(std::span<const ReportIndex> items) const;
  void fill_payload(Period period, const PayloadPlan& plan);
  [[nodiscard]] bool has_baseless_report() const;

  GossipState& state_;
  const BoundedList<ReportIndex>& items_;
  Digest& digest_;
  PayloadPlanner planner_;
  BatchPlanner batch_planner_;
};

}  // namespace ridgeline::core::gossip
