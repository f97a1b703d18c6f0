#pragma once

#include <vector>

#include "protocol/dissemination/report_window.hpp"
#include "protocol/dissemination/site_table.hpp"

namespace ridgeline::core::gossip {

enum class BatchKind : std::uint8_t {
  /// Serves the demand of all neighbors.
  broadcast,
  /// See `BacklogTransfer`.
  query,
  answer
};

struct BatchSelection {
  /// The depth of the first subject's last report.
  int begin_depth = 0;
  /// The rounds in which the subjects have demand, or 0 if they have none.
  int round_count = 0;
};

/// Finds the consecutive subjects whose demand fills one batch, and is of most use to the
/// neighbors.
class BatchSelector {
 public:
  BatchSelector(const GossipContext& context, ReportWindow& window, const SiteTable& sites);

  [[nodiscard]] BatchSelection select_batch(float capacity_bits);
  /// Returns the bits of a held report, times the share of the sites that lack it.
  [[nodiscard]] float get_useful_bits(const Report& report) const;

 private:
  /// The demand for `bitmap_unit` consecutive subjects.
  struct Unit {
    float value = 0;
    float payload_bits = 0;
    int round_count = 0;
  };

  void update_units();

  const GossipContext& context_;
  ReportWindow& window_;
  const SiteTable& sites_;
  /// Indexed by the depth of the subjects' last reports, divided by `bitmap_unit`.
  std::vector<Unit> units_;
};

}  // namespace ridgeline::core::gossip
