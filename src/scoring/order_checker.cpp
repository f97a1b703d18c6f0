#include "scoring/order_checker.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace ridgeline {
namespace {

/// The point is rounded to whole meters.
constexpr std::int32_t max_point_error_cm = 50;

IncidentTimeS get_deadline_s(const ScoringSetup& setup) {
  constexpr IncidentTimeS large_deadline_s = 300;
  return setup.radio_count > small_roster_size ? large_deadline_s : settling_s;
}

bool has_content(const Order& shown, OrderContent content) {
  if (shown.content.point && content.point &&
      std::abs(shown.content.point->east_cm - content.point->east_cm) <= max_point_error_cm &&
      std::abs(shown.content.point->north_cm - content.point->north_cm) <= max_point_error_cm) {
    content.point = shown.content.point;
  }
  return shown.content == content;
}

void record_first_time(IncidentTimeS& first_s, IncidentTimeS time_s) {
  first_s = first_s == no_time_s ? time_s : first_s;
}

void add_duration(Histogram& durations_s, IncidentTimeS start_s, IncidentTimeS end_s) {
  if (end_s == no_time_s) {
    durations_s.add_infinite();
  } else {
    durations_s.add_value(static_cast<std::uint32_t>(end_s - start_s));
  }
}

}  // namespace

OrderChecker::OrderChecker(const World& world, ViolationLog& violations)
    : world_(world), violations_(violations), has_lost_storage_(world.get_radio_count()) {}

void OrderChecker::add_violation(RadioId observer, RadioId subject, OrderId id,
                                 std::string_view cause) {
  violations_.add_violation({world_.get_time_us(), observer, subject, Check::order, {}}, [&] {
    const auto order = orders_.find(id);
    return order == orders_.end()
               ? fmt::format("order_id={}: {}", id, cause)
               : fmt::format("the order of issuer={} at given_s={}: {}", order->second.tally.issuer,
                             order->second.tally.given_s, cause);
  });
}

bool OrderChecker::is_overdue(IncidentTimeS since_s) const {
  return since_s != no_time_s && world_.time_s - since_s >= get_deadline_s(world_.setup);
}

void OrderChecker::apply_event(RadioId radio, RadioEvent event) {
  has_lost_storage_[radio] = has_lost_storage_[radio] || event == RadioEvent::storage_lost;
  for (auto& [id, order] : orders_) {
    RadioProgress& progress = order.radios[radio];
    if (event == RadioEvent::crash) {
      progress.view.reset();
      progress.view_since_s = no_time_s;
      progress.has_end = progress.has_saved_end;
    } else if (event == RadioEvent::storage_lost) {
      progress.has_end = progress.has_saved_end = false;
      progress.saved_receipt.reset();
    }
  }
}

void OrderChecker::record_order(RadioId issuer, const OrderRequest& request, OrderResult result) {
  const OrderTally tally{request.content.kind, request.content.audience, issuer, world_.time_s,
                         result.error};
  if (result.error != OrderError::none) {
    refused_orders_.push_back(tally);
    return;
  }
  if (orders_.contains(result.id)) {
    add_violation(issuer, issuer, result.id, "a new order has its identifier");
    return;
  }
  record_cancellation(request.superseded_id);
  TrueOrder& order = orders_[result.id] = {tally, request.content, request.superseded_id};
  order.radios.resize(world_.get_radio_count());
  for (const RadioId radio : request.addressees) {
    order.radios.at(radio).is_addressed = true;
  }
  for (RadioId radio = 0; radio < world_.get_radio_count(); ++radio) {
    RadioProgress& progress = order.radios[radio];
    if (request.content.audience == Audience::everyone) {
      progress.is_addressed = radio != issuer;
    }
    progress.is_connected = progress.is_addressed && world_.are_scored_both_ways(issuer, radio);
  }
}

void OrderChecker::record_cancellation(OrderId id) {
  if (const auto order = orders_.find(id); order != orders_.end()) {
    order->second.tally.ended_s = order->second.tally.ended_s.value_or(world_.time_s);
  }
}

void OrderChecker::record_acknowledgment(RadioId radio, OrderId id) {
  if (const auto order = orders_.find(id); order != orders_.end()) {
    record_first_time(order->second.radios[radio].acknowledged_s, world_.time_s);
  }
}

void OrderChecker::record_last_view(RadioId radio, std::span<const Order> orders) {
  for (const Order& shown : orders) {
    if (const auto order = orders_.find(shown.id);
        order != orders_.end() && shown.own_receipt >= Receipt::delivered) {
      record_first_time(order->second.radios[radio].shown_s, world_.time_s);
    }
  }
}

void OrderChecker::check_statement(RadioId observer, const Order& shown, TrueOrder& order) {
  const RadioProgress& progress = order.radios[observer];
  order.shown_time_s = order.shown_time_s.value_or(shown.time_s);
  order.was_saved_by_issuer |= observer == order.tally.issuer && shown.is_saved;
  const auto report_if = [&](bool is_wrong, std::string_view cause) {
    if (is_wrong) {
      add_violation(observer, observer, shown.id, cause);
    }
  };
  report_if(!has_content(shown, order.content) || shown.issuer != order.tally.issuer ||
                shown.time_s != order.shown_time_s,
            "it is shown with another content, issuer or time");
  report_if(!shown.is_active && !order.tally.ended_s, "it is shown as ended, but no post ended it");
  report_if(shown.own_receipt != Receipt::not_addressed && !progress.is_addressed,
            "it is shown to a radio that it does not address");
  report_if(shown.own_receipt == Receipt::acknowledged && progress.acknowledged_s == no_time_s,
            "it is shown as acknowledged, but the person has not acknowledged it");
  // One sync saves a new order and the end of the one whose slot it takes.
  if (const auto superseded = orders_.find(order.superseded_id);
      shown.is_saved && superseded != orders_.end() &&
      superseded->second.tally.issuer == order.tally.issuer) {
    RadioProgress& earlier = superseded->second.radios[observer];
    earlier.has_end = earlier.has_saved_end = true;
  }
}

void OrderChecker::check_history(RadioId observer, OrderId id, const Order* shown,
                                 TrueOrder& order) {
  RadioProgress& progress = order.radios[observer];
  const bool is_active = shown != nullptr && shown->is_active;
  if (is_active && std::exchange(progress.has_end, false)) {
    progress.has_saved_end = false;
    add_violation(observer, observer, id, "it is active again after this radio has shown its end");
  }
  // A post that has lost an order can use its slot for another.
  const bool may_be_replaced =
      order.tally.ended_s || has_lost_storage_[order.tally.issuer] || !order.was_saved_by_issuer;
  if (progress.saved_receipt && !may_be_replaced &&
      (shown == nullptr || shown->own_receipt < *progress.saved_receipt)) {
    progress.saved_receipt.reset();
    add_violation(observer, observer, id, "the radio has lost it, or its receipt, after a sync");
  }
  if (shown != nullptr && shown->is_saved) {
    progress.saved_receipt = shown->own_receipt;
    progress.has_saved_end = !is_active;
  }
  progress.has_end |= !is_active && (shown != nullptr || progress.view);
  const bool is_unchanged = shown == nullptr
                                ? !progress.view
                                : progress.view && progress.view->is_active == is_active &&
                                      progress.view->own_receipt == shown->own_receipt;
  if (!is_unchanged || progress.view_since_s == no_time_s) {
    progress.view_since_s = world_.time_s;
  }
  progress.view = shown != nullptr ? std::optional(*shown) : std::nullopt;
}

void OrderChecker::check_delivery(RadioId observer, OrderId id, const TrueOrder& order) {
  const RadioProgress& issuer = order.radios[order.tally.issuer];
  const RadioProgress& progress = order.radios[observer];
  const bool is_active = progress.view && progress.view->is_active;
  const bool is_missing = issuer.view && issuer.view->is_active && issuer.view->is_saved &&
                          !order.tally.ended_s && progress.is_addressed &&
                          (!progress.view || progress.view->own_receipt < Receipt::delivered);
  if ((is_missing || (is_active && issuer.has_end)) && is_overdue(issuer.view_since_s) &&
      world_.are_scored_both_ways(order.tally.issuer, observer)) {
    add_violation(observer, observer, id,
                  is_missing
                      ? "a radio that is connected to the issuer lacks it at the deadline"
                      : "a radio that is connected to the issuer lacks its end at the deadline");
  }
}

void OrderChecker::check_orders(RadioId observer, std::span<const Order> orders) {
  record_last_view(observer, orders);
  for (const Order& shown : orders) {
    if (const auto order = orders_.find(shown.id); order != orders_.end()) {
      check_statement(observer, shown, order->second);
    } else {
      add_violation(observer, observer, shown.id, "no post has given it");
    }
  }
  for (auto& [id, order] : orders_) {
    const auto shown = std::ranges::find(orders, id, &Order::id);
    check_history(observer, id, shown != orders.end() ? &*shown : nullptr, order);
    check_delivery(observer, id, order);
  }
}

void OrderChecker::check_receipt_delay(RadioId radio, OrderId id, Receipt receipt,
                                       TrueOrder& order) {
  RadioProgress& progress = order.radios[radio];
  if (receipt >= Receipt::delivered) {
    record_first_time(progress.reported_delivery_s, world_.time_s);
  }
  if (receipt == Receipt::acknowledged) {
    record_first_time(progress.reported_acknowledgment_s, world_.time_s);
  }
  if (progress.view && receipt < progress.view->own_receipt && !order.tally.ended_s &&
      is_overdue(progress.view_since_s) && world_.are_scored_both_ways(order.tally.issuer, radio)) {
    add_violation(order.tally.issuer, radio, id,
                  "the issuer lacks the receipt of a connected radio at the deadline");
  }
}

void OrderChecker::check_roll_call(RadioId observer, OrderId id,
                                   std::span<const Receipt> receipts) {
  const auto found = orders_.find(id);
  if (found == orders_.end()) {
    return;
  }
  TrueOrder& order = found->second;
  const std::optional<Order>& view = order.radios[observer].view;
  const bool is_complete =
      observer == order.tally.issuer && view && view->is_saved && view->is_active;
  for (RadioId radio = 0; radio < world_.get_radio_count(); ++radio) {
    const RadioProgress& progress = order.radios[radio];
    const Receipt receipt = receipts[radio];
    if (receipt != Receipt::not_addressed && !progress.is_addressed) {
      add_violation(observer, radio, id, "the roll call has a radio that is not addressed");
    } else if (receipt == Receipt::not_addressed && progress.is_addressed && is_complete) {
      add_violation(observer, radio, id, "the issuer's saved roll call lacks an addressee");
    } else if (receipt >= Receipt::delivered && progress.shown_s == no_time_s) {
      add_violation(observer, radio, id, "it counts as delivered to a radio that never showed it");
    } else if (receipt == Receipt::acknowledged && progress.acknowledged_s == no_time_s) {
      add_violation(observer, radio, id, "it counts as acknowledged by a person who did not");
    }
    if (observer == order.tally.issuer) {
      check_receipt_delay(radio, id, receipt, order);
    }
  }
}

std::vector<OrderTally> OrderChecker::list_tallies() const {
  std::vector<OrderTally> tallies = refused_orders_;
  for (const auto& [id, order] : orders_) {
    OrderTally& tally = tallies.emplace_back(order.tally);
    for (std::size_t radio = 0; radio < world_.setup.get_person_count(); ++radio) {
      const RadioProgress& progress = order.radios[radio];
      tally.addressee_count += progress.is_addressed ? 1 : 0;
      tally.shown_count += progress.shown_s != no_time_s ? 1 : 0;
      tally.delivered_count += progress.reported_delivery_s != no_time_s ? 1 : 0;
      tally.acknowledged_count += progress.reported_acknowledgment_s != no_time_s ? 1 : 0;
      if (!progress.is_connected) {
        continue;
      }
      add_duration(tally.delivery_s, tally.given_s, progress.shown_s);
      add_duration(tally.receipt_s, tally.given_s, progress.reported_delivery_s);
      if (progress.acknowledged_s != no_time_s) {
        add_duration(tally.acknowledgment_s, progress.acknowledged_s,
                     progress.reported_acknowledgment_s);
      }
    }
  }
  std::ranges::stable_sort(tallies, {}, &OrderTally::given_s);
  return tallies;
}

}  // namespace ridgeline
