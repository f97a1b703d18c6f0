#include "protocol/orders/order_service.hpp"

#include <algorithm>
#include <cstdlib>
#include <functional>
#include <utility>

#include "protocol/platform/hash.hpp"
#include "protocol/reconciliation/delays.hpp"

namespace ridgeline::core {
namespace {

static_assert(max_order_count <= order_id_stride && max_incident_duration_s <= max_order_time_s);
/// A radio sends no report for this long after a boot. Its neighbors then state their summaries
/// within a round, and the comparison takes another.
constexpr LocalTimeUs boot_wait_us = 20 * microseconds_per_second;
constexpr int catch_up_round_count = 2;
/// After a merge, neighbors must first hear this radio's own slot.
constexpr int contact_round_count = catch_up_round_count + 1;

OrderId make_id(OrderIndex slot, OrderKey key) {
  return (static_cast<OrderId>(key.time_s) << order_nonce_bits | key.nonce) * order_id_stride +
         slot;
}

std::int32_t round_to_meters(std::int32_t coordinate_cm) {
  return (coordinate_cm + (coordinate_cm < 0 ? -50 : 50)) / 100;
}

OrderBody make_body(RadioId issuer, const OrderRequest& request) {
  const OrderContent& content = request.content;
  const Position point = content.point.value_or(Position{});
  return {.east_m = round_to_meters(point.east_cm),
          .north_m = round_to_meters(point.north_cm),
          .issuer = issuer,
          .audience_label =
              content.audience == Audience::everyone ? LabelId{0} : content.audience_label,
          .point_label = content.point ? content.point_label : LabelId{0},
          .kind = content.kind,
          .audience = content.audience,
          .has_point = content.point.has_value(),
          .is_replacement = request.superseded_id != no_order};
}

/// Omits the fields that change without a new request or a new time.
std::uint32_t make_notice_tag(const Notice& notice) {
  return mix_bits(mix_bits(notice.get_version()) ^ notice.lineage) %
         (1U << CommandAcknowledgment::tag_bits);
}

}  // namespace

void OrderService::update_timers(LocalTimeUs now_us) {
  if (radio_.clock.has_time() && catch_up_end_us_ == no_timeout) {
    catch_up_end_us_ = now_us + boot_wait_us + catch_up_round_count * get_round_us(radio_.context);
  }
  if (radio_.clock.has_time() && radio_.context.provisioning.command_post_index) {
    update_contact_counts(now_us);
  }
}

void OrderService::update_contact_counts(LocalTimeUs now_us) {
  const LocalTimeUs window_us = contact_round_count * get_round_us(radio_.context);
  const std::int64_t min_time_s =
      (radio_.clock.get_time_us(now_us) - window_us) / microseconds_per_second;
  RadioId count = 0;
  for (RadioId subject = 0; subject < radio_.table.get_size(); ++subject) {
    const Track& track = radio_.table[subject].track;
    const bool is_in_contact =
        radio_.view.is_confirmed_since_boot(track) && track.confirmed_time_s >= min_time_s;
    count += is_in_contact || subject == radio_.context.get_own_id() ? 1 : 0;
  }
  if (now_us >= contact_window_end_us_) {
    contact_window_end_us_ = now_us + window_us;
    min_contact_counts_ = {min_contact_counts_.back(), count};
  }
  min_contact_counts_.back() = std::min(min_contact_counts_.back(), count);
}

void OrderService::record_contact(LocalTimeUs now_us) {
  if (contact_wait_end_us_ == no_timeout) {
    contact_wait_end_us_ = now_us + contact_round_count * get_round_us(radio_.context);
  }
}

std::optional<OrderIndex> OrderService::find_slot(OrderId id) const {
  const auto slot = static_cast<OrderIndex>(id % order_id_stride);
  return slot < max_order_count && table_.get_header(slot).has_body &&
                 make_id(slot, table_.get_header(slot).key) == id
             ? std::optional(slot)
             : std::nullopt;
}

bool OrderService::is_catching_up(LocalTimeUs now_us) const {
  return now_us < std::max(catch_up_end_us_, contact_wait_end_us_) && !radio_.view.is_first_run();
}

bool OrderService::is_own_slot(OrderIndex slot) const {
  return slot / max_orders_per_post == radio_.context.provisioning.command_post_index;
}

OrderError OrderService::check_command_role() const {
  const Provisioning& provisioning = radio_.context.provisioning;
  if (!provisioning.command_post_index) {
    return OrderError::no_command_role;
  }
  return provisioning.radio.max_payload_bytes < min_order_frame_bytes ? OrderError::unsupported
                                                                      : OrderError::none;
}

OrderError OrderService::check_request(LocalTimeUs now_us, const OrderRequest& request) const {
  const OrderContent& content = request.content;
  if (const OrderError error = check_command_role(); error != OrderError::none) {
    return error;
  }
  if (content.audience != Audience::everyone &&
      (request.addressees.empty() ||
       std::ranges::max(request.addressees) >= radio_.table.get_size())) {
    return OrderError::invalid_addressees;
  }
  if (content.point ? std::max(std::abs(std::int64_t{content.point->east_cm}),
                               std::abs(std::int64_t{content.point->north_cm})) > max_coordinate_cm
                    : content.kind == OrderKind::go_to_point) {
    return OrderError::invalid_point;
  }
  if (!radio_.clock.has_time()) {
    return OrderError::no_time;
  }
  // A slot that looks free may hold an active order.
  if (is_catching_up(now_us) && !radio_.view.has_original_storage()) {
    return OrderError::catching_up;
  }
  if (request.superseded_id == no_order) {
    return OrderError::none;
  }
  const std::optional<OrderIndex> slot = find_slot(request.superseded_id);
  if (!slot) {
    return OrderError::unknown_order;
  }
  return table_.get_header(*slot).is_ended ? OrderError::order_ended : OrderError::none;
}

/// A slot that looks free to a post without its storage can hold an order on the other side of a
/// partition. At most one side has a quorum, and so the two prefer different slots. Among those,
/// ended orders remain visible for as long as possible, and an unused slot is drawn.
std::optional<OrderIndex> OrderService::draw_free_slot(std::size_t quorum_count) const {
  const bool has_quorum = std::ranges::min(min_contact_counts_) >= quorum_count;
  const auto get_rank = [&](OrderIndex slot) {
    const bool is_quorum_slot = slot % max_orders_per_post < max_orders_per_post / 2;
    return std::pair(quorum_count > 0 && is_quorum_slot != has_quorum, table_.get_header(slot).key);
  };
  const std::size_t first_slot =
      radio_.context.provisioning.command_post_index.value_or(0) * max_orders_per_post;
  const int offset = radio_.context.draw_index(max_orders_per_post);
  std::optional<OrderIndex> best_slot;
  for (OrderIndex index = 0; index < max_orders_per_post; ++index) {
    const auto slot = static_cast<OrderIndex>(first_slot + (offset + index) % max_orders_per_post);
    const OrderHeader& header = table_.get_header(slot);
    if ((header.key.time_s == 0 || header.is_ended) &&
        (!best_slot || get_rank(slot) < get_rank(*best_slot))) {
      best_slot = slot;
    }
  }
  return best_slot;
}

IncidentTimeS OrderService::get_next_time_s(LocalTimeUs now_us, IncidentTimeS held_time_s) const {
  const std::int64_t now_s = radio_.clock.get_time_us(now_us) / microseconds_per_second;
  return static_cast<IncidentTimeS>(
      std::min<std::int64_t>(std::max<std::int64_t>(now_s, held_time_s + 1), max_order_time_s));
}

void OrderService::end_order(OrderIndex slot) {
  table_.merge_entry({slot, OrderHeader{.key = table_.get_header(slot).key, .is_ended = true}});
}

OrderResult OrderService::give_order(LocalTimeUs now_us, const OrderRequest& request) {
  if (const OrderError error = check_request(now_us, request); error != OrderError::none) {
    return {error};
  }
  const std::optional<OrderIndex> superseded_slot = find_slot(request.superseded_id);
  const std::optional<OrderIndex> slot = superseded_slot && is_own_slot(*superseded_slot)
                                             ? superseded_slot
                                             : draw_free_slot(request.quorum_count);
  // Only a forged order has the last time.
  if (!slot || table_.get_header(*slot).key.time_s == max_order_time_s) {
    return {OrderError::too_many_orders};
  }
  if (superseded_slot) {
    end_order(*superseded_slot);
  }
  const OrderKey key{get_next_time_s(now_us, table_.get_header(*slot).key.time_s),
                     static_cast<std::uint16_t>(radio_.context.draw_index(1U << order_nonce_bits))};
  OrderBody body = make_body(radio_.context.get_own_id(), request);
  for (const RadioId radio :
       body.audience == Audience::everyone ? std::span<const RadioId>() : request.addressees) {
    ReceiptBlock block{key};
    block.receipts.set_receipt(radio % ReceiptArray::size, Receipt::pending);
    // A number that is listed twice counts once.
    body.addressee_count +=
        table_.merge_entry({table_.get_layout().get_block_index(*slot, radio), block}) ? 1 : 0;
  }
  table_.merge_entry({*slot, OrderHeader{key, true, false, body}});
  return {OrderError::none, make_id(*slot, key)};
}

OrderError OrderService::cancel_order(OrderId id) {
  if (const OrderError error = check_command_role(); error != OrderError::none) {
    return error;
  }
  const std::optional<OrderIndex> slot = find_slot(id);
  if (!slot) {
    return OrderError::unknown_order;
  }
  end_order(*slot);
  return OrderError::none;
}

OrderError OrderService::acknowledge_order(OrderId id) {
  const std::optional<OrderIndex> slot = find_slot(id);
  if (!slot) {
    return OrderError::unknown_order;
  }
  if (table_.get_header(*slot).is_ended) {
    return OrderError::order_ended;
  }
  if (table_.get_receipt(*slot, radio_.context.get_own_id()) == Receipt::not_addressed) {
    return OrderError::not_addressed;
  }
  table_.raise_own_receipt(*slot, Receipt::acknowledged);
  return OrderError::none;
}

OrderError OrderService::acknowledge_emergency(LocalTimeUs now_us, RadioId subject,
                                               std::uint64_t flag_version) {
  if (const OrderError error = check_command_role(); error != OrderError::none) {
    return error;
  }
  if (subject >= radio_.table.get_size()) {
    return OrderError::invalid_addressees;
  }
  const Notice& notice = radio_.table.get_notice(subject).notice;
  // The full notice of a first raise may have arrived since the host has read its version.
  const bool is_same_raise =
      notice.get_version() == flag_version ||
      (notice.is_first_raise && flag_version == first_raise_notice.get_version());
  if (!notice.is_raised || !is_same_raise) {
    return OrderError::emergency_changed;
  }
  if (!radio_.clock.has_time()) {
    return OrderError::no_time;
  }
  if (!has_command_acknowledgment(subject)) {
    const IncidentTimeS time_s = get_next_time_s(now_us, table_.get_acknowledgment(subject).time_s);
    table_.merge_entry({table_.get_layout().get_subject_index(subject),
                        CommandAcknowledgment{time_s, make_notice_tag(notice)}});
  }
  return OrderError::none;
}

bool OrderService::has_command_acknowledgment(RadioId subject) const {
  const CommandAcknowledgment acknowledgment = table_.get_acknowledgment(subject);
  const NoticeState& state = radio_.table.get_notice(subject);
  const Notice& notice = state.notice;
  if (acknowledgment.time_s == 0 || !notice.is_raised) {
    return false;
  }
  // The post may have known a first raise only from its subject's reports. After a loss of storage
  // there can be a second one, so the raise must also precede the acknowledgment.
  return acknowledgment.notice_tag == make_notice_tag(notice) ||
         (acknowledgment.notice_tag == make_notice_tag(first_raise_notice) &&
          notice.is_first_raise && !notice.is_provisional_raise && !state.is_provisional &&
          notice.time_s <= acknowledgment.time_s);
}

Order OrderService::make_order(OrderIndex slot) const {
  const OrderHeader& header = table_.get_header(slot);
  const OrderBody& body = header.body;
  const RadioId own_id = radio_.context.get_own_id();
  return {
      .id = make_id(slot, header.key),
      .issuer = body.issuer,
      .time_s = header.key.time_s,
      .content = {body.kind, body.audience, body.audience_label,
                  body.has_point ? std::optional(Position{100 * body.east_m, 100 * body.north_m})
                                 : std::nullopt,
                  body.point_label},
      .is_replacement = body.is_replacement,
      .is_active = !header.is_ended,
      .own_receipt = table_.get_receipt(slot, own_id),
      .is_saved = radio_.order_store.is_saved(slot)};
}

std::size_t OrderService::get_orders(std::span<Order> orders) const {
  if (table_.get_hash() == 0) {
    return 0;
  }
  std::array<OrderId, max_order_count> ids{};
  for (OrderIndex slot = 0; slot < max_order_count; ++slot) {
    const OrderHeader& header = table_.get_header(slot);
    ids[slot] = header.has_body ? make_id(slot, header.key) : no_order;
  }
  std::ranges::sort(ids, std::greater{});
  std::size_t count = 0;
  for (; count < std::min(orders.size(), ids.size()) && ids[count] != no_order; ++count) {
    orders[count] = make_order(ids[count] % order_id_stride);
  }
  return count;
}

OrderStatus OrderService::get_status(LocalTimeUs now_us) const {
  OrderStatus status{.is_catching_up = is_catching_up(now_us)};
  for (OrderIndex slot = 0; slot < max_order_count; ++slot) {
    if (const OrderHeader& header = table_.get_header(slot); header.key.time_s > 0) {
      status.last_ended_ids[slot] =
          make_id(slot, header.key) - (header.is_ended ? 0 : order_id_stride);
    }
  }
  return status;
}

bool OrderService::get_roll_call(OrderId id, std::span<Receipt> receipts) const {
  const std::optional<OrderIndex> slot = find_slot(id);
  for (RadioId radio = 0; slot && radio < radio_.table.get_size(); ++radio) {
    receipts[radio] = table_.get_receipt(*slot, radio);
  }
  return slot.has_value();
}

}  // namespace ridgeline::core
