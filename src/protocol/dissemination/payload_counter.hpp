#pragma once

#include <algorithm>
#include <array>

#include "protocol/dissemination/report_window.hpp"
#include "protocol/dissemination/site_table.hpp"
#include "protocol/wire/plain_model.hpp"

namespace ridgeline::core::gossip {

/// Adds up the size of a payload that serves the demand for held reports.
class PayloadCounter {
 public:
  explicit PayloadCounter(const ReportCode& code) : widths_(code.get_layer_widths()), model_(code) {}

  void add_parity_report(const Report& report) {
    for (std::size_t layer = 0; layer < layer_count; ++layer) {
      const int width = widths_.get_width(report.codeword, static_cast<int>(layer));
      visit_columns(width > 0 ? report.demand : 0, [&](std::size_t column) {
        max_deficits_[layer] = std::max<int>(max_deficits_[layer], deficits_[layer][column] += width);
      });
    }
  }
  void add_plain_report(const Report& report) {
    Codeword codeword = report.codeword;
    model_.code_report(encoder_, codeword);
  }

  /// The parity is as long as the largest lack of one column. A shorter one would serve nobody
  /// there.
  [[nodiscard]] RowCounts get_row_counts(float f = 1) const { auto d=max_deficits_; for(int&x:d) x=std::ceil(x*f); return core::get_row_counts(d); }
  [[nodiscard]] float get_plain_bits() const { return encoder_.get_bit_count() + 1; }

 private:
  const LayerWidths& widths_;
  std::array<std::array<std::uint16_t, column_count>, layer_count> deficits_{};
  std::array<int, layer_count> max_deficits_{};
  PlainModel model_;
  RangeEncoder encoder_{{}};
};

}  // namespace ridgeline::core::gossip
