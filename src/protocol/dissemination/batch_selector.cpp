#include "protocol/dissemination/batch_selector.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <span>

namespace ridgeline::core::gossip {
namespace {

constexpr int min_site_count = 3;
/// Estimates the bits that name a subject: a constant, and this for each round with demand.
constexpr float subject_bits = 0.2;
constexpr float subject_round_bits = 0.5;
/// Estimates the parity of a report from its width and its useful bits.
constexpr float min_parity_share = 0.3;
constexpr float parity_bits_per_useful_bit = 2;
/// A report's value doubles this often per round of age. By use alone, the frames would leave the
/// oldest reports to a few radios that then decode no batch.
constexpr float doublings_per_round = 0.7;

}  // namespace

BatchSelector::BatchSelector(const GossipContext& context, ReportWindow& window,
                             const SiteTable& sites)
    : context_(context),
      window_(window),
      sites_(sites),
      units_(allows_batches(context.radio_count)
                 ? static_cast<std::size_t>((context.radio_count + bitmap_unit - 1) / bitmap_unit)
                 : 0) {}

float BatchSelector::get_useful_bits(const Report& report) const {
  const int site_total = std::max(min_site_count, std::popcount(sites_.get_sites()));
  const int lacking_count = std::popcount(report.demand & (sites_.get_sites() | ~site_columns));
  return static_cast<float>(std::min(lacking_count, site_total) * report.width) /
         static_cast<float>(site_total);
}

Task<> BatchSelector::update_units(Slicer& slicer) {
  std::ranges::fill(units_, Unit{});
  const auto add_report = [&](ReportIndex index) {
    const auto depth = static_cast<int>(window_.get_end() - 1 - index);
    Unit& unit = units_[static_cast<std::size_t>(depth % context_.radio_count / bitmap_unit)];
    unit.round_count = std::max(unit.round_count, depth / context_.radio_count + 1);
    if (window_.get_status(index) != ReportStatus::held) {
      return;
    }
    const auto width = static_cast<float>(window_[index].width);
    const float useful_bits = get_useful_bits(window_[index]);
    unit.value += useful_bits * std::exp2(doublings_per_round * static_cast<float>(depth) /
                                          static_cast<float>(context_.radio_count));
    unit.payload_bits +=
        std::min(width, min_parity_share * width + parity_bits_per_useful_bit * useful_bits);
  };
  co_await window_.visit_active_reports(slicer, add_report);
}

Task<BatchSelection> BatchSelector::select_batch(Slicer& slicer, float capacity_bits) {
  co_await update_units(slicer);
  const auto get_cost_bits = [](const Unit& unit) {
    return unit.payload_bits +
           bitmap_unit * (subject_bits + subject_round_bits * static_cast<float>(unit.round_count));
  };
  std::span<const Unit> best(units_.data(), 0);
  float best_value = 0;
  float value = 0;
  float cost_bits = 0;
  for (std::size_t begin = 0, end = 0; end < units_.size(); ++begin) {
    for (; end < units_.size() && (end == begin || cost_bits < capacity_bits); ++end) {
      value += units_[end].value;
      cost_bits += get_cost_bits(units_[end]);
    }
    if (value > best_value) {
      best_value = value;
      best = std::span(units_).subspan(begin, end - begin);
    }
    value -= units_[begin].value;
    cost_bits -= get_cost_bits(units_[begin]);
  }
  BatchSelection selection{static_cast<int>(best.data() - units_.data()) * bitmap_unit};
  for (const Unit& unit : best) {
    selection.round_count = std::max(selection.round_count, unit.round_count);
  }
  co_return selection;
}

}  // namespace ridgeline::core::gossip
