#include "protocol/reconciliation/frame_fitter.hpp"

#include <algorithm>

#include "protocol/reconciliation/bucket_hashes.hpp"

namespace ridgeline::core {
namespace {

/// A frame that needs a whole slot starts within this time, in which carrier sense separates them.
constexpr int backoff_window_us = 3000;
constexpr int capture_window_us = 500;
/// A frame has at most this size, unless a slot holds more.
constexpr std::size_t long_frame_bytes = 160;
/// A frame may extend over this many slots whose owners are silent.
constexpr int max_vacant_slot_count = 2;
/// A radio at its airtime budget waits for a frame of this size, rather than send mostly framing.
constexpr std::size_t min_budget_bytes = 128;
/// Notices may use this share of the spare power at any charge and without GNSS time, and borrow
/// this much airtime at full power.
constexpr double notice_power_share = 0.25;
constexpr std::int64_t max_borrowed_airtime_us = 1'000'000;

LocalTimeUs get_repayment_us(const Context& context, std::int64_t airtime_us,
                             std::uint8_t power_index) {
  const double allowed_mw = std::max(
      1e-3, notice_power_share * get_spare_power_mw(context.provisioning, context.settings));
  return static_cast<LocalTimeUs>(static_cast<double>(airtime_us) *
                                  get_transmit_power_mw(context.provisioning, power_index) /
                                  allowed_mw);
}

template <typename List>
void shorten_list(std::size_t kept_count, std::size_t total_count, List& list) {
  list.resize(
      std::min(list.size(), std::max<std::size_t>(1, list.size() * kept_count / total_count)));
}

}  // namespace

std::size_t FrameFitter::get_capacity(LocalTimeUs now_us, const ExchangeMessage& message) {
  const Provisioning& provisioning = context_.provisioning;
  const bool has_slots = radio_.link.has_slots(now_us);
  const bool disturbs_slots = message.power_index == 0 && has_slots;
  const bool has_orders = message.kind == EntryKind::order;
  const std::size_t entry_bytes = has_orders ? min_order_frame_bytes : flag_frame_bytes;
  const std::size_t slot_bytes = has_slots ? std::max(entry_bytes, find_slot_capacity(now_us)) : 0;
  const std::size_t max_bytes =
      std::min<std::size_t>(provisioning.radio.max_payload_bytes,
                            disturbs_slots ? slot_bytes : std::max(slot_bytes, long_frame_bytes));
  const std::size_t min_bytes =
      has_scarce_airtime(provisioning) ? flag_frame_bytes : std::min(min_budget_bytes, max_bytes);
  std::size_t allowed_bytes = radio_.budget.get_allowed_bytes(now_us, false, true);
  // Scarce airtime never exceeds what the budget keeps for own reports by a whole frame.
  if (allowed_bytes < min_bytes &&
      (message.kind == EntryKind::notice || has_orders || has_scarce_airtime(provisioning)) &&
      energy_repaid_us_ - now_us < get_repayment_us(context_, max_borrowed_airtime_us, 0)) {
    allowed_bytes = radio_.link.request_unslotted_capacity(now_us, flag_frame_bytes);
  }
  return allowed_bytes < min_bytes ? 0 : std::min(allowed_bytes, max_bytes);
}

Task<std::size_t> FrameFitter::seal_message(Slicer& slicer, ExchangeMessage& message,
                                            std::span<std::uint8_t> buffer) {
  std::size_t size = codec_.seal_message(message, buffer);
  while (size > buffer.size() &&
         message.bucket_hashes.size() + message.versions.size() + message.entries.size() > 1) {
    co_await slicer.check_slice();
    const std::size_t version_count = message.versions.size();
    const std::size_t entry_count = message.entries.size();
    shorten_list(buffer.size(), size, message.entries);
    shorten_list(buffer.size(), size, message.versions);
    if (message.end_index > 0 && message.versions.size() < version_count) {
      message.end_index = message.versions[message.versions.size()].index;
    } else if (message.end_index > 0 && message.entries.size() < entry_count) {
      message.end_index = message.entries[message.entries.size()].index;
    }
    fill_buckets(table_, message.bucket_hashes.size() / 2, message);
    size = codec_.seal_message(message, buffer);
  }
  // The least payload holds the longest notices only in a flag frame.
  const Notice* notice =
      message.entries.size() > 0 ? std::get_if<Notice>(&message.entries[0].value) : nullptr;
  if (size > buffer.size() && notice != nullptr) {
    std::ranges::copy(
        flag_codec_.seal_message({FlagMessageKind::echo, message.entries[0].index, *notice},
                                 message.nonce),
        buffer.begin());
    co_return flag_frame_bytes;
  }
  co_return size;
}

IncidentTimeUs FrameFitter::get_start_time_us(LocalTimeUs now_us) const {
  return radio_.clock.get_slot_time_us(now_us) + context_.schedule.get_turnaround_us() +
         2 * context_.provisioning.transmit_lead_us;
}

std::int64_t FrameFitter::find_free_length_us(Period period) const {
  const SlotLayout& layout = context_.layout;
  std::int64_t length_us = layout.get_long_slot_us();
  for (int count = 0; count < max_vacant_slot_count && layout.get_group_size() == 1; ++count) {
    const ReportIndex index = layout.get_end_index(period + count);
    const auto owner = static_cast<RadioId>(index % radio_.table.get_size());
    if (layout.get_end_index(period + count + 1) > index &&
        (owner == context_.get_own_id() || table_.hash_entry(EntryKind::track, owner) == 0)) {
      break;
    }
    length_us += layout.get_period_us();
  }
  return length_us;
}

std::size_t FrameFitter::find_slot_capacity(LocalTimeUs now_us) const {
  const Period period = context_.layout.find_period(get_start_time_us(now_us));
  const std::int64_t airtime_us = find_free_length_us(period) -
                                  context_.layout.get_extra_slot(period).delay_us -
                                  backoff_window_us;
  return std::clamp(
      get_payload_capacity(context_.provisioning.radio, static_cast<double>(airtime_us) / 1e6),
      flag_frame_bytes, max_frame_payload_bytes);
}

LocalTimeUs FrameFitter::draw_slot_wait_us(LocalTimeUs now_us, std::size_t payload_bytes,
                                           bool needs_capture) const {
  if (!radio_.link.has_slots(now_us)) {
    return 0;
  }
  const SlotLayout& layout = context_.layout;
  const IncidentTimeUs start_us = get_start_time_us(now_us);
  const Period period = layout.find_period(start_us);
  const Slot slot = layout.get_extra_slot(period);
  const std::int64_t offset_us = start_us - slot.start_us;
  const std::int64_t first_offset_us = needs_capture ? 0 : slot.delay_us;
  const int window_us = needs_capture ? capture_window_us : backoff_window_us;
  // A late timer must not miss every slot.
  const std::int64_t last_offset_us =
      std::max(needs_capture ? 0
                             : find_free_length_us(period) -
                                   get_airtime_us(context_.provisioning.radio, payload_bytes),
               first_offset_us + window_us + context_.provisioning.transmit_lead_us);
  if (offset_us >= first_offset_us && offset_us <= last_offset_us) {
    return 0;
  }
  return layout.get_extra_slot(offset_us < first_offset_us ? period : period + 1).start_us +
         first_offset_us - start_us + context_.draw_index(window_us);
}

void FrameFitter::record_sent(LocalTimeUs now_us, const ExchangeMessage& message,
                              std::int64_t airtime_us) {
  if (message.kind == EntryKind::notice || message.kind == EntryKind::order) {
    energy_repaid_us_ = std::max(energy_repaid_us_, now_us) +
                        get_repayment_us(context_, airtime_us, message.power_index);
  }
}

}  // namespace ridgeline::core
