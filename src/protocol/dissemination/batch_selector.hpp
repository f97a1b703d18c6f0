#pragma once

#include <vector>

#include "protocol/dissemination/report_window.hpp"
#include "protocol/dissemination/site_table.hpp"

namespace ridgeline::core::gossip {

/// The subjects of a *batch*: a digest that names all rounds of some subjects; see `BatchModel`.
struct BatchSelection {
  /// The range of the depths of the subjects' last reports.
  int begin_depth = 0;
  int end_depth = 0;
  /// The rounds that have items.
  int round_count = 0;
  /// The bits that the frame delivers to the mean site, per bit of a full frame.
  float utility = 0;
};

/// Finds the consecutive subjects whose items fill one frame and are of most use to the neighbors.
class BatchSelector {
 public:
  BatchSelector(const GossipContext& context, const ReportWindow& window, const SiteTable& sites);

  void clear();
  /// Items must be added oldest first.
  void add_item(ReportIndex index);
  [[nodiscard]] BatchSelection select_batch() const;
  /// Returns the bits of a held report that the mean site lacks.
  [[nodiscard]] float get_useful_bits(const Report& report) const;

 private:
  /// The items of `bitmap_unit` consecutive subjects.
  struct Unit {
    float useful_bits = 0;
    float payload_bits = 0;
    int round_count = 0;
  };

  const GossipContext& context_;
  const ReportWindow& window_;
  const SiteTable& sites_;
  /// Indexed by the depth of the subjects' last reports, divided by `bitmap_unit`.
  std::vector<Unit> units_;
  /// The inverse of the number of sites.
  float site_share_ = 0;
  /// The round of the last item, counted back from 1, and the index of its depth 0.
  int round_count_ = 0;
  ReportIndex last_index_ = 0;
};

}  // namespace ridgeline::core::gossip
