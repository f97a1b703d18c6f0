#include "protocol/dissemination/payload_planner.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "protocol/dissemination/payload_counter.hpp"
#include "protocol/wire/frame_cipher.hpp"

namespace ridgeline::core::gossip {
namespace {

/// A bitmap may reach this far beyond the oldest item, since it is also the only feedback.
constexpr float bitmap_depth_s = 0.5;
/// The value of one more index of feedback. That of a plain payload also covers the flag that marks
/// a carried report.
constexpr float bitmap_value_bits = 0.33;
constexpr float plain_bitmap_value_bits = 1;
/// In a large roster's backlog, most receivers lack reports that no request has named yet. A bitmap
/// serves those too, and a list does not. Its value rises by this, up to the next contender count.
constexpr float backlog_value_bits = 1;
constexpr float full_value_contender_count = 50;
/// Over ridges, plain payloads cause losses that need more of them. With grouped slots, favoring
/// parity costs more than it gains.
constexpr float plain_efficiency_factor = 0.8;
/// This many contenders double that factor. On a saturated channel, most receivers lack more than
/// the sender knows, and parity that is too short gives them nothing.
constexpr float plain_contender_count = 100;
/// A `TrackChecksum` covers the subjects of the bitmap.
constexpr int max_checked_bitmap_size = 64;
constexpr int min_lagging_item_count = 32;

/// Estimates the code length of a count or a gap.
float estimate_number_bits(ReportIndex value) {
  return 1.5F + 1.4F * std::log2(static_cast<float>(static_cast<int>(value) + 1));
}

}  // namespace

PayloadPlanner::PayloadPlanner(const GossipContext& context, const ReportWindow& window,
                               const BoundedList<ReportIndex>& items)
    : context_(context),
      window_(window),
      items_(items),
      costs_(get_max_item_count(context.radio_count) + 1) {}

DigestEntry PayloadPlanner::make_entry(ReportIndex index, bool is_plain) const {
  const ReportStatus status = window_.get_status(index);
  const auto depth = static_cast<std::uint16_t>(window_.get_end() - 1 - index);
  // A radio needs a step that it cannot apply only to decode parity, which covers recent reports.
  if (const Report& report = window_[index];
      !report.has_codeword && (is_plain || window_.is_old(index))) {
    if (is_plain && index < window_.get_next_index(report.subject)) {
      return {depth, ReportStatus::held};
    }
    if (report.is_offered && window_.needs_anchor(report.subject)) {
      return {depth, ReportStatus::baseless};
    }
  }
  return {depth, status, is_plain && status == ReportStatus::held && window_[index].demand != 0};
}

Task<> PayloadPlanner::update_prefix_costs(Slicer& slicer) {
  PayloadCounter payload(context_.code);
  for (std::size_t item = 0; item < items_.size(); ++item) {
    const Report& report = window_[items_[item]];
    PrefixCost& cost = costs_[item + 1] = costs_[item];
    constexpr float status_bits = 0.8;
    cost.list_bits +=
        status_bits + (item > 0 ? estimate_number_bits(items_[item] - items_[item - 1] - 1) : 0);
    if (window_.get_status(items_[item]) != ReportStatus::held) {
      continue;
    }
    payload.add_parity_report(report);

    if (cost.plain_bits <= 8 * max_frame_payload_bytes) {
      payload.add_plain_report(report);
      cost.plain_bits = static_cast<std::uint16_t>(payload.get_plain_bits());
    }
    static_assert(UINT8_MAX * row_count_step > max_row_count);
    std::ranges::transform(payload.get_row_counts(), cost.row_steps.begin(), [](int row_count) {
      return static_cast<std::uint8_t>(std::min(row_count / row_count_step, UINT8_MAX));
    });
    co_await slicer.check_slice();
  }
}

float PayloadPlanner::add_list_bits(float bits, std::size_t item_count, ReportIndex end) const {
  return bits + estimate_number_bits(item_count) + costs_[item_count].list_bits +
         (item_count > 0 ? estimate_number_bits(end - items_[item_count - 1] - 1) : 0);
}

Task<bool> PayloadPlanner::plan_naming(Slicer& slicer, PayloadPlan& plan, Limits limits,
                                       Search search) const {
  const float free_bits = limits.capacity_bits - plan.bit_count;
  const float value_bits =
      (plan.is_plain ? plain_bitmap_value_bits : bitmap_value_bits) + limits.extra_value_bits;
  const ReportIndex oldest =
      (items_.empty() ? plan.end : items_[0]) -
      static_cast<int>(bitmap_depth_s * context_.radio_count / context_.round_s);
  BitmapModel model(*limits.digest, plan.is_plain, limits.sectors, plan.end);
  BitCounter bitmap;
  std::size_t list_count = plan.item_count;
  std::optional<float> best_score;
  float best_bits = 0;
  for (ReportIndex begin = plan.end;; begin -= bitmap_unit) {
    while (list_count > 0 && items_[list_count - 1] >= begin) {
      --list_count;
    }
    const auto size = static_cast<std::size_t>(plan.end - begin);
    if (size + list_count > get_max_entry_count(context_.radio_count)) {
      break;
    }
    co_await slicer.check_slice(size);
    constexpr float size_bits = 6;
    const float bitmap_bits = size_bits + bitmap.get_bit_count();
    const auto is_best = [&](float bits) {
      return bits <= free_bits &&
             (!best_score || bits - value_bits * static_cast<float>(size) < *best_score ||
              plan.end - plan.begin < limits.min_bitmap_size);
    };
    // The lower bound needs no logarithm.
    const float bits = is_best(bitmap_bits + costs_[list_count].list_bits)
                           ? add_list_bits(bitmap_bits, list_count, begin)
                           : std::numeric_limits<float>::infinity();
    if (is_best(bits)) {
      if (search == Search::first_fit) {
        co_return true;
      }
      best_score = bits - value_bits * static_cast<float>(size);
      best_bits = bits;
      plan.begin = begin;
    }
    if (begin - bitmap_unit < window_.get_begin() ||
        (begin < oldest && plan.end - begin >= limits.min_bitmap_size) || bitmap_bits > free_bits) {
      break;
    }
    for (ReportIndex index = begin - 1; index >= begin - bitmap_unit; --index) {
      DigestEntry entry = make_entry(index, plan.is_plain);
      model.code_entry(bitmap, entry);
    }
  }
  plan.bit_count += best_bits;
  co_return best_score.has_value();
}

Task<bool> PayloadPlanner::plan_prefix(Slicer& slicer, std::size_t item_count, Limits limits,
                                       Search search, PayloadPlan& plan) const {
  const ReportIndex end = item_count < items_.size() ? items_[item_count] : window_.get_end();
  constexpr float truncation_bits = 12;
  plan = {.is_plain = plan.is_plain,
          .begin = end,
          .end = end,
          .item_count = item_count,

          .bit_count = end < window_.get_end() ? truncation_bits : 0};
  std::ranges::transform(costs_[item_count].row_steps, plan.row_counts.begin(), [](int step_count) {
    return static_cast<std::uint16_t>(step_count * row_count_step);
  });
  if (!plan.is_plain && std::ranges::max(plan.row_counts) > get_row_limit(context_.radio_count)) {
    co_return false;
  }
  plan.bit_count +=
      plan.is_plain ? static_cast<float>(costs_[item_count].plain_bits) + limits.plain_header_bits
                    : static_cast<float>(count_parity_bits(plan.row_counts));
  if (plan.bit_count >= limits.capacity_bits) {
    co_return false;
  }
  co_return co_await plan_naming(slicer, plan, limits, search);
}

Task<PayloadPlan> PayloadPlanner::plan_longest_prefix(Slicer& slicer, bool is_plain,
                                                      Limits limits) const {
  // A full list of items omits newer ones, which a plain payload must not carry unplanned.
  std::size_t max_count = items_.size() - (items_.get_free_count() == 0 ? 1 : 0);
  max_count = is_plain ? std::min(max_count, max_codeword_count) : max_count;
  PayloadPlan plan{.is_plain = is_plain};
  bool fits = co_await plan_prefix(slicer, max_count, limits, Search::best_fit, plan);
  if (fits) {
    co_return plan;
  }
  // Bisects between a count that fits and one that does not.
  std::size_t fitting_count = 0;
  while (fitting_count + 1 < max_count) {
    const std::size_t count = (fitting_count + max_count) / 2;
    fits = co_await plan_prefix(slicer, count, limits, Search::first_fit, plan);
    (fits ? fitting_count : max_count) = count;
  }
  co_await plan_prefix(slicer, fitting_count, limits, Search::best_fit, plan);
  co_return plan;
}

int PayloadPlanner::count_codeword_bits(std::size_t item_count) const {
  int bit_count = 0;
  for (const ReportIndex index : std::span(items_).first(item_count)) {
    bit_count += window_.get_status(index) == ReportStatus::held ? window_[index].width : 0;
  }
  return bit_count;
}

bool PayloadPlanner::has_lagging_demand(std::span<const ReportIndex> items,
                                        ColumnMask lagging_columns) const {
  return std::ranges::count_if(items, [&](ReportIndex index) {
           return (window_[index].demand & lagging_columns) != 0 &&
                  window_.get_status(index) == ReportStatus::held;
         }) >= min_lagging_item_count;
}

Task<PayloadPlan> PayloadPlanner::plan_payload(Slicer& slicer, float capacity_bits,
                                               const Digest& digest, ColumnMask lagging_columns,
                                               float contender_count, const SectorTable* sectors) {
  co_await update_prefix_costs(slicer);
  const bool is_grouped = context_.layout.get_group_size() > 1;
  const Limits limits{
      capacity_bits,
      &digest,
      digest.track_checksum ? std::min(context_.radio_count, max_checked_bitmap_size) : 0,
      is_grouped ? backlog_value_bits * context_.get_active_share() *
                       std::min(1.0F, contender_count / full_value_contender_count)
                 : 0,
      sectors,
      sectors != nullptr && !digest.track_checksum ? 8.0F * sizeof(SectorTableId::hash) : 0};
  const PayloadPlan plain = co_await plan_longest_prefix(slicer, true, limits);
  if (has_lagging_demand(items_, lagging_columns)) {
    co_return plain;
  }
  const PayloadPlan coded = co_await plan_longest_prefix(slicer, false, limits);
  const auto framing_bits =
      static_cast<float>(8 * (context_.node.provisioning.radio.overhead_bytes + tag_bytes));
  const auto get_efficiency = [&](const PayloadPlan& plan) {
    return static_cast<float>(count_codeword_bits(plan.item_count)) /
           (plan.bit_count + framing_bits);
  };
  const float plain_factor =
      is_grouped ? 1 : plain_efficiency_factor * (1 + contender_count / plain_contender_count);
  co_return get_efficiency(coded) > plain_factor* get_efficiency(plain) ? coded : plain;
}

}  // namespace ridgeline::core::gossip
