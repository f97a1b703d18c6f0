#include "protocol/dissemination/batch_planner.hpp"

#include <algorithm>

#include "protocol/dissemination/payload_counter.hpp"

namespace ridgeline::core::gossip {
namespace {

/// The depth, the size and the round count.
constexpr float range_bits = 34;
/// Consecutive batches name other subjects, so a receiver can rarely combine their parity. The
/// surplus serves one that has missed the last batch with these subjects.
constexpr float parity_factor = 1.2;

bool fits_lists(const PayloadPlan& plan, std::size_t codeword_count, int radio_count) {
  return (!plan.is_plain || codeword_count <= max_codeword_count) &&
         std::ranges::max(plan.row_counts) <= get_row_limit(radio_count) &&
         static_cast<std::size_t>((plan.end - plan.begin) * plan.batch_round_count) <=
             get_max_entry_count(radio_count);
}

}  // namespace

bool BatchPlanner::is_served(ReportIndex index, BatchKind kind) const {
  const Report& report = window_[index];
  return kind == BatchKind::broadcast ? report.demand != 0
                                      : kind == BatchKind::answer && report.is_queried;
}

DigestEntry BatchPlanner::make_entry(ReportIndex index, const PayloadPlan& plan) const {
  const ReportStatus status = window_.get_status(index);
  return {static_cast<std::uint16_t>(window_.get_end() - 1 - index), status,
          plan.is_plain && status == ReportStatus::held && is_served(index, plan.batch_kind)};
}

BatchPlanner::Batch BatchPlanner::fill_batch(BatchSelection selection, BatchKind kind, bool is_plain,
                                             float capacity_bits, bool has_baseless) const {
  const int radio_count = context_.radio_count;
  const ReportIndex end = window_.get_end();
  BatchModel model(has_baseless, is_plain);
  BitCounter naming;
  PayloadCounter payload(context_.code);
  std::size_t codeword_count = 0;
  Batch batch{{.is_plain = is_plain,
               .begin = end - selection.begin_depth,
               .end = end - selection.begin_depth,
               .batch_round_count = selection.round_count,
 .batch_kind = kind}};
  const auto add_subject = [&](ReportIndex last_index) {
    model.start_subject();
    const auto window_round = static_cast<int>((last_index - window_.get_begin()) / radio_count);
    for (int round = std::min(selection.round_count - 1, window_round); round >= 0; --round) {
      const ReportIndex index = last_index - ReportIndex{round} * radio_count;
      DigestEntry entry = make_entry(index, batch.plan);
      model.code_entry(naming, round, entry);
      if (const Report& report = window_[index];
          entry.status == ReportStatus::held && is_served(index, kind)) {
        is_plain ? payload.add_plain_report(report) : payload.add_parity_report(report);
        batch.useful_bits += selector_.get_useful_bits(report);
        ++codeword_count;
      }
    }
  };
  // The selection is an estimate, so a batch that has reached the oldest subject grows newer.
  const ReportIndex min_begin = std::max(window_.get_begin(), end - radio_count);
  PayloadPlan& plan = batch.plan;
  const auto can_grow = [&] { return plan.begin > min_begin || plan.end < end; };
  while (can_grow()) {
    const Batch fitting = batch;
    for (int count = 0; count < bitmap_unit && can_grow(); ++count) {
      add_subject(plan.begin > min_begin ? --plan.begin : plan.end++);
    }
    plan.row_counts = payload.get_row_counts(parity_factor);
    plan.bit_count = range_bits + naming.get_bit_count() +
                     (is_plain ? payload.get_plain_bits()
                               : static_cast<float>(count_parity_bits(plan.row_counts)));
    if (plan.bit_count > capacity_bits || !fits_lists(plan, codeword_count, radio_count)) {
      return fitting;
    }
  }
  return batch;
}

std::optional<PayloadPlan> BatchPlanner::plan_batch(float capacity_bits, const Digest& digest,
                                                    std::span<const ReportIndex> rival) {
  const BatchSelection selection = selector_.select_batch(capacity_bits);
  if (selection.round_count == 0) {
    return std::nullopt;
  }
  float best_bits = 0;
  for (const ReportIndex index : rival) {
    const bool is_held = window_.get_status(index) == ReportStatus::held;
    best_bits += is_held ? selector_.get_useful_bits(window_[index]) : 0;
  }
  std::optional<PayloadPlan> best;
  for (const bool is_plain : {false, true}) {
    if (const Batch batch = fill_batch(selection, BatchKind::broadcast, is_plain, capacity_bits, digest.has_baseless);
        batch.useful_bits > best_bits) {
      best = batch.plan;
      best_bits = batch.useful_bits;
    }
  }
  return best;
}

}  // namespace ridgeline::core::gossip
