#pragma once

#include <optional>

#include "protocol/dissemination/batch_planner.hpp"

namespace ridgeline::core::gossip {

/// Builds the body of a frame with a digest, and updates the demand once that is on the air.
class DigestBuilder {
 public:
  /// `digest` is scratch memory.
  DigestBuilder(GossipState& state, const DemandScanner& scanner, Digest& digest)
      : state_(state),
        scanner_(scanner),
        items_(scanner.get_items()),
        digest_(digest),
        planner_(state.context, state.window, items_),
        batch_planner_(state.context, state.window, scanner.get_selector()) {}

  /// Builds a frame for `period`, which must be the last one of the window. An extra frame has no
  /// `own_codeword`. Returns false if nothing fits `capacity_bytes`.
  bool build_body(Period period, std::optional<Codeword> own_codeword, std::size_t capacity_bytes,
                  Body& body, std::uint32_t table_summary = 0);
  void record_sent(const Digest& digest);

 private:
  void fill_digest(Period period, float capacity_bits, bool is_owned);
  [[nodiscard]] PayloadPlan plan_payload(float capacity_bits);
  void fill_payload(Period period, const PayloadPlan& plan);
  [[nodiscard]] bool has_baseless_report() const;

  GossipState& state_;
  const DemandScanner& scanner_;
  const BoundedList<ReportIndex>& items_;
  Digest& digest_;
  PayloadPlanner planner_;
  BatchPlanner batch_planner_;
};

}  // namespace ridgeline::core::gossip
