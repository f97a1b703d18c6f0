#include "protocol/dissemination/batch_selector.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

namespace ridgeline::core::gossip {
namespace {

constexpr float frame_bits = 1800;
constexpr float request_column_share = 1;
constexpr float min_site_count = 3;
constexpr float subject_bits = 0.2;
constexpr float subject_round_bits = 0.5;
constexpr float min_payload_share = 0.3;
constexpr float payload_share_gain = 2;
constexpr float request_round_weight = 0.5;
constexpr float round_weight = 0;
constexpr float own_request_bits = 0.3;

}  // namespace

BatchSelector::BatchSelector(const GossipContext& context, const ReportWindow& window,
                             const SiteTable& sites)
    : context_(context),
      window_(window),
      sites_(sites),
      units_(static_cast<std::size_t>((context.radio_count + bitmap_unit - 1) / bitmap_unit)) {}

void BatchSelector::clear() {
  std::ranges::fill(units_, Unit{});
  site_share_ = 1 / std::max(min_site_count, static_cast<float>(std::popcount(sites_.get_sites())));
  round_count_ = window_.get_size() / context_.radio_count + 1;
  last_index_ = window_.get_end() - 1 - ReportIndex{round_count_ - 1} * context_.radio_count;
}

float BatchSelector::get_useful_bits(const Report& report) const {
  const float column_count =
      static_cast<float>(std::popcount(report.demand & sites_.get_sites())) +
      request_column_share * static_cast<float>(std::popcount(report.demand & ~site_columns)) * (1 + request_round_weight * static_cast<float>(round_count_ - 1));
  return std::min(1.0F, site_share_ * column_count) * static_cast<float>(report.width);
}

void BatchSelector::add_item(ReportIndex index) {
  for (; index > last_index_; last_index_ += context_.radio_count) {
    --round_count_;
  }
  const Report& report = window_[index];
  Unit& unit = units_[static_cast<std::size_t>((last_index_ - index) / bitmap_unit)];
  unit.round_count = std::max(unit.round_count, round_count_);
  const auto width = static_cast<float>(report.width);
  const float useful_bits = report.is_requested ? own_request_bits : get_useful_bits(report);
  unit.useful_bits += useful_bits * std::exp2(round_weight * (static_cast<float>(window_.get_end() - index) / static_cast<float>(context_.radio_count)));
  unit.payload_bits +=
      report.is_requested
          ? 0
          : std::min(width, min_payload_share * width + payload_share_gain * useful_bits);
}

BatchSelection BatchSelector::select_batch() const {
  const auto get_cost_bits = [](const Unit& unit) {
    return unit.payload_bits +
           bitmap_unit * (subject_bits + subject_round_bits * static_cast<float>(unit.round_count));
  };
  std::size_t best_begin = 0;
  std::size_t best_end = 0;
  float best_bits = 0;
  float useful_bits = 0;
  float cost_bits = 0;
  for (std::size_t begin = 0, end = 0; end < units_.size(); ++begin) {
    for (; end < units_.size() && cost_bits < frame_bits; ++end) {
      useful_bits += units_[end].useful_bits;
      cost_bits += get_cost_bits(units_[end]);
    }
    if (useful_bits > best_bits) {
      best_bits = useful_bits;
      best_begin = begin;
      best_end = end;
    }
    useful_bits -= units_[begin].useful_bits;
    cost_bits -= get_cost_bits(units_[begin]);
  }
  BatchSelection selection{
      .begin_depth = static_cast<int>(best_begin) * bitmap_unit,
      .end_depth = std::min(context_.radio_count, static_cast<int>(best_end) * bitmap_unit),
      .utility = best_bits / frame_bits};
  for (std::size_t unit = best_begin; unit < best_end; ++unit) {
    selection.round_count = std::max(selection.round_count, units_[unit].round_count);
  }
  return selection;
}

}  // namespace ridgeline::core::gossip
