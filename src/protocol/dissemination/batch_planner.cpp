#include "protocol/dissemination/batch_planner.hpp"

#include <algorithm>

namespace ridgeline::core::gossip {
namespace {

/// The depth, the size and the round count.
constexpr float range_bits = 24;
constexpr float deficit_factor = 1;

}  // namespace

DigestEntry BatchPlanner::make_entry(ReportIndex index, bool is_plain) const {
  const ReportStatus status = window_.get_status(index);
  return {static_cast<std::uint16_t>(window_.get_end() - 1 - index), status,
          is_plain && status == ReportStatus::held && window_[index].demand != 0};
}

PayloadPlan BatchPlanner::plan_batch(const BatchSelection& selection, bool is_plain,
                                     float capacity_bits, const Digest& digest) const {
  const int radio_count = context_.radio_count;
  BatchModel model(digest.has_baseless, is_plain);
  BitCounter naming;
  PayloadCounter payload(context_.code);
  std::size_t codeword_count = 0;
  PayloadPlan best{.is_plain = is_plain,
                   .begin = window_.get_end() - selection.begin_depth,
                   .end = window_.get_end() - selection.begin_depth,
                   .batch_round_count = selection.round_count};
  const auto add_subject = [&](PayloadPlan& plan, ReportIndex last_index) {
    model.start_subject();
    for (int round = selection.round_count; round-- > 0;) {
      const ReportIndex index = last_index - ReportIndex{round} * radio_count;
      if (index < window_.get_begin()) {
        continue;
      }
      DigestEntry entry = make_entry(index, is_plain);
      model.code_entry(naming, round, entry);
      if (const Report& report = window_[index];
          entry.status == ReportStatus::held && report.demand != 0) {
        is_plain ? payload.add_plain_report(report) : payload.add_parity_report(report);
        plan.useful_bits += selector_.get_useful_bits(report);
        ++codeword_count;
      }
    }
  };
  // The selection is an estimate, so the batch can also grow toward the newer subjects.
  const ReportIndex min_begin = std::max(window_.get_begin(), window_.get_end() - radio_count);
  for (PayloadPlan plan = best; plan.begin > min_begin || plan.end < window_.get_end(); best = plan) {
    const bool is_older = plan.begin > min_begin;
    for (int count = 0; count < bitmap_unit && (is_older ? plan.begin > min_begin : plan.end < window_.get_end()); ++count) {
      add_subject(plan, is_older ? --plan.begin : plan.end++);
    }
    plan.row_counts = payload.get_row_counts(deficit_factor);
    plan.bit_count =
        range_bits + naming.get_bit_count() +
        (is_plain ? payload.get_plain_bits() : static_cast<float>(count_parity_bits(plan.row_counts)));
    if (plan.bit_count > capacity_bits || (is_plain && codeword_count > max_codeword_count) ||
        std::ranges::max(plan.row_counts) > get_row_limit(radio_count) ||
        static_cast<std::size_t>((plan.end - plan.begin) * selection.round_count) >
            get_max_entry_count(radio_count)) {
      break;
    }
  }
  return best;
}

}  // namespace ridgeline::core::gossip
