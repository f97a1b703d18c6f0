#include "protocol/dissemination/order_forwarder.hpp"

#include <algorithm>
#include <utility>

namespace ridgeline::core::gossip {
namespace {

/// The owners of the slots in these times can forward an entry without an extra frame.
constexpr float max_urgent_wait_s = 0.4;
constexpr float max_block_wait_s = 8;
/// An order contends like a request that has waited this many times as long.
constexpr float priority_gain = 10;
/// A block collects receipts for this long.
constexpr float aggregation_s = 3;
/// Those two times scale with the radios that report. More have more blocks, and fewer have an idle
/// channel and few digests to ride on.
constexpr float min_block_time_scale = 0.2;
constexpr std::size_t block_copy_count = 2;
/// The own receipt causes an extra frame after this time among the reference roster. With equal
/// slots, the own slot has passed by then.
constexpr float own_receipt_wait_s = 19;
constexpr float min_own_receipt_wait_s = 1;
/// This share justifies a digest in the own slot, but no extra frame.
constexpr float slot_share = 0.05;
/// An entry that no frame can hold is left to reconciliation after this time.
constexpr float max_demand_age_s = 60;
/// The neighbors of a radio that catches up on an older acknowledgment hold it already.
constexpr IncidentTimeS max_acknowledgment_age_s = 120;
/// The blocks of this many orders can be in demand at once, beside all headers.
constexpr std::size_t queued_order_count = 2;

}  // namespace

OrderForwarder::OrderForwarder(const GossipContext& context, OrderTable& table,
                               const SiteTable& sites)
    : context_(context), table_(table), layout_(table.get_layout()), sites_(sites) {
  demands_.reserve(max_order_count + queued_order_count * layout_.get_block_count());
}

void OrderForwarder::clear() {
  demands_.clear();
  has_own_receipt_ = false;
}

bool OrderForwarder::is_own_block(OrderIndex index) const {
  return index == layout_.get_block_index(layout_.get_slot(index), context_.own_id);
}

std::uint8_t OrderForwarder::get_weight(OrderIndex index, const ReceiptArray& receipts) const {
  unsigned weight = 0;
  for (std::size_t offset = 0; offset < ReceiptArray::size; ++offset) {
    weight += static_cast<unsigned>(receipts.get_receipt(offset));
  }
  const Receipt own_receipt = is_own_block(index)
                                  ? receipts.get_receipt(context_.own_id % ReceiptArray::size)
                                  : Receipt::not_addressed;
  return static_cast<std::uint8_t>(weight - static_cast<unsigned>(own_receipt));
}

bool OrderForwarder::is_catch_up(OrderIndex index) const {
  return layout_.is_acknowledgment(index) &&
         context_.get_elapsed_s(context_.start_cs) < max_acknowledgment_age_s &&
         table_.get_acknowledgment(index - layout_.get_subject_index(0)).time_s <
             context_.now_cs / 100 - max_acknowledgment_age_s;
}

float OrderForwarder::get_block_time_scale() const {
  return std::max(context_.active_scale, min_block_time_scale);
}

OrderForwarder::Demand* OrderForwarder::find_demand(OrderIndex index) {
  const auto demand = std::ranges::find(demands_, index, &Demand::index);
  return demand != demands_.end() ? &*demand : nullptr;
}

bool OrderForwarder::add_demand(OrderIndex index, ColumnMask sites, bool is_urgent) {
  Demand* demand = find_demand(index);
  if (demand == nullptr) {
    // Some room remains for headers.
    const std::size_t reserved_count = OrderLayout::is_header(index) ? 0 : max_orders_per_post;
    if (demands_.size() + reserved_count >= demands_.capacity()) {
      return false;
    }
    demand = &demands_.emplace_back(
        Demand{.due_cs = context_.now_cs + to_centiseconds(aggregation_s * get_block_time_scale()),
               .index = index,
               .weight = layout_.is_block(index) ? get_weight(index, table_.get_receipts(index))
                                                 : std::uint8_t{0}});
  }
  if (is_urgent) {
    demand->is_urgent = true;
    demand->due_cs = std::min(demand->due_cs, context_.now_cs);
  }
  for (std::size_t copy = 0; copy < (is_urgent ? max_copy_count : block_copy_count); ++copy) {
    demand->sites[copy] |= static_cast<std::uint32_t>(sites);
  }
  return true;
}

void OrderForwarder::queue_entry(OrderIndex index) {
  OrderTable::Changes& changes = table_.get_changes();
  if (!changes.unforwarded.contains(index)) {
    return;
  }
  const bool is_urgent = !layout_.is_block(index) || changes.unforwarded_addressees.contains(index);
  // Newer receipts follow once the demand for the older ones is met.
  if (!table_.is_shared(index) || is_catch_up(index) ||
      ((is_urgent || find_demand(index) == nullptr) &&
       add_demand(index, sites_.get_sites(), is_urgent))) {
    changes.unforwarded.erase(index);
    changes.unforwarded_addressees.erase(index);
  }
}

void OrderForwarder::queue_changes() {
  if (table_.get_hash() == 0) {
    return;
  }
  OrderTable::Changes& changes = table_.get_changes();
  std::erase_if(demands_, [this](const Demand& demand) {
    return (demand.sites[0] & sites_.get_sites()) == 0 ||
           context_.get_elapsed_s(demand.due_cs) > max_demand_age_s ||
           !table_.is_shared(demand.index);
  });
  for (OrderIndex index = changes.unforwarded.find_next(0); index < layout_.get_entry_count();
       index = changes.unforwarded.find_next(index + 1)) {
    queue_entry(index);
  }
  for (OrderIndex slot = 0; slot < max_order_count && !changes.own_receipts.empty(); ++slot) {
    if (const OrderIndex index = layout_.get_block_index(slot, context_.own_id);
        !table_.is_shared(index)) {
      changes.own_receipts.erase(index);
    }
  }
  if (!std::exchange(has_own_receipt_, !changes.own_receipts.empty())) {
    own_receipt_cs_ = context_.now_cs;
  } else if (context_.get_elapsed_s(own_receipt_cs_) >
             own_receipt_wait_s * context_.active_scale + max_demand_age_s) {
    changes.own_receipts.clear();
  }
}

void OrderForwarder::record_copy(OrderIndex index, ColumnMask unreached) {
  Demand* demand = find_demand(index);
  if (demand == nullptr) {
    return;
  }
  auto& sites = demand->sites;
  for (std::size_t copy = 0; copy < max_copy_count; ++copy) {
    sites[copy] &=
        static_cast<std::uint32_t>(unreached) | (copy + 1 < max_copy_count ? sites[copy + 1] : 0);
  }
  if ((sites[0] & unreached) == 0 && demand->is_urgent) {
    demand->due_cs = context_.now_cs;
  }
}

void OrderForwarder::compare_entry(const OrderEntry& entry, ColumnMask sender_site,
                                   ColumnMask unreached) {
  const std::optional<OrderValue> value = table_.find_shared_value(entry.index);
  const auto* block = std::get_if<ReceiptBlock>(&entry.value);
  if (block == nullptr) {
    if (entry.value == value) {
      record_copy(entry.index, unreached);
    } else {
      add_demand(entry.index, sender_site, true);
    }
    return;
  }
  const OrderIndex slot = layout_.get_slot(entry.index);
  const OrderHeader& header = table_.get_header(slot);
  if (block->key != header.key || header.is_ended) {
    add_demand(slot, sender_site, true);
    return;
  }
  // The header without a body is a request.
  if (!header.has_body && find_demand(slot) == nullptr) {
    add_demand(slot, sender_site, false);
  }
  const ReceiptArray& receipts = table_.get_receipts(entry.index);
  if (is_own_block(entry.index)) {
    const std::size_t offset = context_.own_id % ReceiptArray::size;
    IndexSet& own_receipts = table_.get_changes().own_receipts;
    if (block->receipts.get_receipt(offset) == receipts.get_receipt(offset)) {
      own_receipts.erase(entry.index);
    } else if (receipts.get_receipt(offset) >= Receipt::delivered) {
      own_receipts.insert(entry.index);
    }
  }
  const std::uint8_t weight = get_weight(entry.index, block->receipts);
  if (const Demand* demand = find_demand(entry.index); demand == nullptr) {
    if (weight < get_weight(entry.index, receipts)) {
      add_demand(entry.index, sender_site, false);
    }
  } else if (weight >= demand->weight) {
    record_copy(entry.index, unreached);
  }
}

void OrderForwarder::record_received(const Digest& digest, ColumnMask sender_site,
                                     ColumnMask unreached) {
  if (digest.orders.size() == 0) {
    return;
  }
  for (const OrderEntry& entry : digest.orders) {
    table_.merge_entry(entry);
  }
  queue_changes();
  for (const OrderEntry& entry : digest.orders) {
    compare_entry(entry, sender_site, unreached);
  }
}

void OrderForwarder::record_sent(const Digest& digest) {
  for (const OrderEntry& entry : digest.orders) {
    if (entry.value == table_.find_shared_value(entry.index)) {
      record_copy(entry.index, 0);
      table_.get_changes().own_receipts.erase(entry.index);
    }
  }
}

void OrderForwarder::add_backlog(TimeCs time_cs, Backlog& backlog) const {
  float share = 0;
  for (const Demand& demand : demands_) {
    const float wait_s = to_seconds(time_cs - demand.due_cs);
    if (wait_s >= 0) {
      share =
          std::max(share, demand.is_urgent
                              ? 0.5F + 0.5F * wait_s / max_urgent_wait_s
                              : slot_share + wait_s / (max_block_wait_s * get_block_time_scale()));
    }
  }
  // Among many contenders, only a priority wins an extra frame soon.
  for (const Demand& demand : demands_) {
    if (demand.is_urgent && !layout_.is_acknowledgment(demand.index)) {
      backlog.max_request_wait_s =
          std::max(backlog.max_request_wait_s, priority_gain * to_seconds(time_cs - demand.due_cs));
    }
  }
  if (has_own_receipt_) {
    const float overdue_s = to_seconds(time_cs - own_receipt_cs_) - min_own_receipt_wait_s -
                            own_receipt_wait_s * context_.active_scale;
    share = std::max(
        share, slot_share + std::max(0.0F, overdue_s) / (max_block_wait_s * context_.active_scale));
  }
  backlog.due_share += share;
}

void OrderForwarder::list_entries(Digest& digest) const {
  const auto list_entry = [&](OrderIndex index) {
    const std::optional<OrderValue> value = table_.find_shared_value(index);
    if (value &&
        std::ranges::find(digest.orders, index, &OrderEntry::index) == digest.orders.end()) {
      digest.orders.append({index, *value});
    }
  };
  const auto list_demands = [&](auto is_selected) {
    for (const Demand& demand : demands_) {
      if (demand.due_cs <= context_.now_cs && is_selected(demand)) {
        list_entry(demand.index);
      }
    }
  };
  list_demands([](const Demand& demand) { return OrderLayout::is_header(demand.index); });
  list_demands([](const Demand& demand) { return demand.is_urgent; });
  for (OrderIndex slot = 0; slot < max_order_count && has_own_receipt_; ++slot) {
    if (const OrderIndex index = layout_.get_block_index(slot, context_.own_id);
        table_.get_changes().own_receipts.contains(index)) {
      list_entry(index);
    }
  }
  list_demands([](const Demand& /*demand*/) { return true; });
}

}  // namespace ridgeline::core::gossip
