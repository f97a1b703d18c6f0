#include "protocol/dissemination/digest_builder.hpp"

#include <algorithm>
#include <bit>
#include <cassert>

namespace ridgeline::core::gossip {
namespace {

/// The largest shares of the remaining bits, in the order in which the parts are fitted.
constexpr float max_chunk_share = 0.7;
constexpr float max_notice_share = 0.7;
constexpr float max_order_share = 0.7;
constexpr float max_missing_share = 0.9;
constexpr float max_anchor_share = 0.95;
/// Holds a payload that names no report.
constexpr float min_payload_bits = 24;
/// A smaller digest has no `TrackChecksum`, which could displace its largest report.
constexpr float min_checksum_capacity_bits = 200;
/// The plan is an estimate, so a body that exceeds its capacity is built again.
constexpr int max_build_count = 4;
/// A radio is lagging if its own requests are this share of its oldest items.
constexpr float lagging_request_share = 0.85;
/// A request is repeated after this time, or for a step after this share of the report's age.
constexpr float min_retry_s = 1.5;
constexpr float retry_age_share = 0.2;
/// Below this share of the reference roster, the channel is idle, and requests repeat sooner.
constexpr float full_retry_scale = 0.1;

}  // namespace

Task<bool> DigestBuilder::build_body(Slicer& slicer, Period period,
                                     std::optional<Codeword> own_codeword,
                                     std::size_t capacity_bytes, Body& body,
                                     std::uint32_t table_summary) {
  assert(state_.context.layout.get_end_index(period) == state_.window.get_end());
  auto capacity_bits = static_cast<float>(8 * capacity_bytes) -
                       static_cast<float>(own_codeword ? state_.context.get_width(*own_codeword) +
                                                             std::bit_width(table_summary)
                                                       : 0);
  for (int count = 0; count < max_build_count && capacity_bits > min_payload_bits; ++count) {
    co_await slicer.check_slice();
    co_await fill_digest(slicer, period, capacity_bits, own_codeword.has_value());
    co_await slicer.check_slice();
    digest_.table_summary = table_summary;
    digest_.priority = own_codeword ? state_.priority : 0;
    co_await state_.codec.encode_digest(slicer, own_codeword, digest_, body);
    if (body.size <= capacity_bytes) {
      body.is_relayed = !digest_.is_plain || !digest_.codewords.empty() ||
                        !digest_.anchors.empty() || !digest_.notices.empty() ||
                        digest_.orders.size() > 0;
      co_return true;
    }
    capacity_bits -= static_cast<float>(8 * (body.size - capacity_bytes) + (4U << (2 * count)));
  }
  co_return false;
}

bool DigestBuilder::has_baseless_report() const {
  const ReportWindow& window = state_.window;
  const auto is_baseless = [&](ReportIndex index) {
    return window.get_status(index) == ReportStatus::baseless;
  };
  for (ReportIndex index =
           std::max(window.get_begin(), window.get_end() - state_.context.radio_count);
       index < window.get_end(); ++index) {
    if (is_baseless(index)) {
      return true;
    }
  }
  return std::ranges::any_of(items_, is_baseless);
}

Task<> DigestBuilder::fill_digest(Slicer& slicer, Period period, float capacity_bits,
                                  bool is_owned) {
  const MessageCodec& codec = state_.codec;
  digest_.reset(state_.window.get_end(), state_.context.own_id);
  digest_.reach_levels = state_.sites.get_reach_levels();
  digest_.is_hub = state_.sites.is_hub();
  digest_.is_battery_low = state_.context.is_battery_low;
  digest_.has_baseless =
      !state_.startup.is_far_behind() && !state_.merges.is_round_pending() && has_baseless_report();
  co_await slicer.check_slice();
  state_.startup.fill_digest(digest_);
  state_.requester.fill_digest(digest_);
  state_.merges.fill_digest(digest_);
  state_.conflicts.list_conflicts(digest_);
  // The checksum depends on the payload, so this only reserves its bits.
  if (state_.comparator.is_due() && capacity_bits >= min_checksum_capacity_bits) {
    digest_.track_checksum.emplace();
  }
  state_.sectors.fill_digest(digest_, max_chunk_share * capacity_bits);
  state_.notices.list_notices(digest_);
  state_.orders.list_entries(digest_);
  // The extra frames of a backlog's few suppliers limit the throughput, and owners' frames do not.
  if (is_owned) {
    state_.anchors.list_silent_anchor(digest_);
  }
  state_.anchors.list_anchors(digest_);

  co_await slicer.check_slice();
  float free_bits = capacity_bits - codec.count_header_bits(digest_) - 1;
  const auto get_limit = [&](float share) {
    return std::min(share * free_bits, free_bits - min_payload_bits);
  };
  free_bits -= codec.fit_notices(digest_, get_limit(max_notice_share));
  free_bits -= codec.fit_orders(digest_, get_limit(max_order_share));
  if (digest_.missing_span > 0) {
    free_bits -= codec.fit_missing_set(digest_, get_limit(max_missing_share));
  }
  co_await slicer.check_slice();
  const float fitted_bits =
      co_await codec.fit_anchors(slicer, digest_, free_bits - min_payload_bits);
  const float anchor_bits = std::min(fitted_bits, get_limit(max_anchor_share));
  const PayloadPlan plan = co_await plan_payload(slicer, free_bits - anchor_bits);
  co_await fill_payload(slicer, period, plan);
  if (digest_.track_checksum) {
    digest_.track_checksum = co_await state_.comparator.make_checksum(slicer, digest_);
  }
  if (digest_.sector_table) {
    const bool is_useful = co_await codec.is_table_useful(slicer, digest_);
    digest_.sector_table = is_useful ? digest_.sector_table : std::nullopt;
  }
  co_await codec.fit_anchors(slicer, digest_, std::max(anchor_bits, free_bits - plan.bit_count));
}

bool DigestBuilder::is_for_lagging_radio(std::span<const ReportIndex> items) const {
  const ReportWindow& window = state_.window;
  const auto request_count =
      std::ranges::count_if(items, [&](ReportIndex index) { return window[index].is_requested; });
  return static_cast<float>(request_count) >
             lagging_request_share * static_cast<float>(items.size()) ||
         planner_.has_lagging_demand(items, state_.lagging_columns);
}

Task<PayloadPlan> DigestBuilder::plan_payload(Slicer& slicer, float capacity_bits) {
  const PayloadPlan plan = co_await planner_.plan_payload(
      slicer, capacity_bits, digest_, state_.lagging_columns,
      state_.contention.get_contender_count(), state_.codec.find_table(digest_));
  const std::span items = std::span(items_).first(plan.item_count);
  if (items.size() == items_.size() || state_.context.backlog_share == 0 ||
      is_for_lagging_radio(items)) {
    co_return plan;
  }
  const std::optional<PayloadPlan> batch =
      co_await batch_planner_.plan_batch(slicer, capacity_bits, digest_, items);
  co_return batch.value_or(plan);
}

Task<> DigestBuilder::fill_payload(Slicer& slicer, Period period, const PayloadPlan& plan) {
  digest_.is_plain = plan.is_plain;
  digest_.bitmap_depth = static_cast<int>(digest_.end_index - plan.end);
  digest_.bitmap_size = static_cast<int>(plan.end - plan.begin);
  digest_.batch_round_count = plan.batch_round_count;
  digest_.parity = {.row_counts = plan.row_counts};
  const ParitySeed seed = make_parity_seed(period, state_.context.own_id);
  const auto add_entry = [&](ReportIndex index) {
    DigestEntry entry = plan.batch_round_count > 0 ? batch_planner_.make_entry(index, plan.is_plain)
                                                   : planner_.make_entry(index, plan.is_plain);
    entry.status = make_status(entry.status == ReportStatus::held,
                               entry.status == ReportStatus::baseless && digest_.has_baseless);
    [[maybe_unused]] bool has_room = digest_.entries.append(entry);
    if (entry.is_carried) {
      has_room &= digest_.codewords.append(state_.window[index].codeword);
    } else if (entry.status == ReportStatus::held && !plan.is_plain) {
      digest_.parity.toggle_report(seed, index, state_.window[index].codeword);
    }
    assert(has_room && "a plan fits the lists of a digest");
  };
  for (int round = 0; round < std::max(1, plan.batch_round_count); ++round) {
    const ReportIndex shift = ReportIndex{round} * state_.context.radio_count;
    for (ReportIndex index = plan.end - shift - 1;
         index >= std::max(plan.begin - shift, state_.window.get_begin()); --index) {
      add_entry(index);
      co_await slicer.check_slice();
    }
  }
  for (std::size_t item = plan.item_count; item-- > 0;) {
    if (items_[item] < plan.begin) {
      add_entry(items_[item]);
      co_await slicer.check_slice();
    }
  }
}

void DigestBuilder::record_sent(const Digest& digest) {
  const GossipContext& context = state_.context;
  ReportWindow& window = state_.window;
  for (const DigestEntry& entry : digest.entries) {
    const ReportIndex index = digest.get_index(entry);
    if (!window.contains(index)) {
      continue;
    }
    if (entry.status == ReportStatus::held) {
      window[index].demand = 0;
    } else if (window[index].is_requested && window.get_status(index) != ReportStatus::held) {
      const float age_s = static_cast<float>(entry.depth * context.round_s) /
                          static_cast<float>(context.radio_count);
      const float retry_s =
          entry.status == ReportStatus::baseless
              ? 0
              : retry_age_share * age_s * std::min(1.0F, context.active_scale / full_retry_scale);
      window[index].since_cs = context.now_cs + to_centiseconds(std::max(min_retry_s, retry_s));
    }
  }
  for (const AnchorEntry& anchor : digest.anchors) {
    state_.anchors.restrict_demand(anchor.subject, 0);
  }
  state_.requester.record_sent(digest);
  state_.startup.record_sent(digest);
  state_.conflicts.record_sent(digest);
  state_.sectors.record_sent(digest);
  // A digest that had no room for a checksum counts too, or each own slot would get one.
  if (state_.comparator.is_due()) {
    state_.comparator.postpone_checksum();
  }
  state_.notices.record_sent(digest);
  state_.orders.record_sent(digest);
}

}  // namespace ridgeline::core::gossip
