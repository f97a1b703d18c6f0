#include "daemon/history_orders.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "daemon/roll_call.hpp"

namespace ridgeline {

namespace event_kinds = history::event_kinds;

history::Event OrderObserver::LoggedOrder::make_event(const char* kind, RadioId radio,
                                                      std::string_view suffix) const {
  return {kind, radio, text + std::string(suffix), static_cast<std::int64_t>(order.id)};
}

std::shared_ptr<const std::string> OrderObserver::observe_orders(
    const IncidentInfo& incident, const ZoneList& zones, const ViewSnapshot& view,
    std::vector<history::Event>& events) {
  bool has_change = false;
  for (auto order = view.orders.rbegin(); order != view.orders.rend(); ++order) {
    const auto [iterator, is_new] = orders_.try_emplace(order->id);
    LoggedOrder& logged = iterator->second;
    if (is_new) {
      logged = {static_cast<const Order&>(*order),
                fmt::format("{} ({})", describe_order(incident, order->content),
                            describe_audience(incident, zones, order->content))};
      // `log_ends` logs the end of an order that arrives cancelled.
      logged.order.is_active = true;
      const std::string time = format_utc_time((incident.start_unix_s + order->time_s) * 1000);
      events.push_back(logged.make_event(event_kinds::order_given, order->issuer, ", at " + time));
    }
    has_change = log_receipts(incident, view, *order, logged, events) || is_new || has_change;
  }
  if (log_ends(view, events) || has_change) {
    json_ = std::make_shared<std::string>(format_active_orders(incident));
  }
  log_acknowledgments(view, events);
  return json_;
}

bool OrderObserver::log_receipts(const IncidentInfo& incident, const ViewSnapshot& view,
                                 const OrderSnapshot& order, LoggedOrder& logged,
                                 std::vector<history::Event>& events) {
  const std::size_t previous_count = logged.receipts.size();
  for (const std::vector<RadioId>& radios : make_roll_call(incident, view, order).radios) {
    for (const RadioId radio : radios) {
      const Receipt receipt = order.receipts[radio];
      Receipt& previous = logged.receipts[radio];
      if (previous < Receipt::delivered && receipt >= Receipt::delivered) {
        events.push_back(logged.make_event(event_kinds::order_delivered, radio));
      }
      if (previous < Receipt::acknowledged && receipt == Receipt::acknowledged) {
        events.push_back(logged.make_event(event_kinds::order_acknowledged, radio));
      }
      previous = receipt;
    }
  }
  return logged.order.is_active && logged.receipts.size() != previous_count;
}

bool OrderObserver::log_ends(const ViewSnapshot& view, std::vector<history::Event>& events) {
  bool has_change = false;
  for (auto iterator = orders_.begin(); iterator != orders_.end();) {
    LoggedOrder& logged = iterator->second;
    const auto held = std::ranges::find(view.orders, iterator->first, &Order::id);
    const bool is_held = held != view.orders.end();
    if (logged.order.is_active && !(is_held && held->is_active)) {
      events.push_back(logged.make_event(event_kinds::order_ended, logged.order.issuer,
                                         ", cancelled or superseded"));
      logged.order.is_active = false;
      has_change = true;
    }
    iterator = is_held ? std::next(iterator) : orders_.erase(iterator);
  }
  return has_change;
}

void OrderObserver::log_acknowledgments(const ViewSnapshot& view,
                                        std::vector<history::Event>& events) {
  auto previous_versions = std::exchange(acknowledged_versions_, {});
  // The version of a later raise need not have a later time, so `BatchBuilder` can miss it.
  for (const auto& [subject, version] : previous_versions) {
    if (view.entries[subject].has_emergency && !view.command_acknowledgments.contains(subject)) {
      events.push_back({event_kinds::emergency_unacknowledged, static_cast<RadioId>(subject),
                        "the earlier acknowledgment does not cover the current raise"});
    }
  }
  for (const std::size_t subject : view.command_acknowledgments) {
    const std::uint64_t version = view.entries[subject].flag_version;
    acknowledged_versions_[subject] = version;
    if (previous_versions[subject] != version) {
      events.push_back({event_kinds::emergency_acknowledged, static_cast<RadioId>(subject)});
    }
  }
}

std::string OrderObserver::format_active_orders(const IncidentInfo& incident) const {
  auto array = nlohmann::ordered_json::array();
  for (const auto& [id, logged] : orders_) {
    if (!logged.order.is_active) {
      continue;
    }
    std::vector<RadioId> addressees;
    addressees.reserve(logged.receipts.size());
    for (const auto& [radio, receipt] : logged.receipts) {
      addressees.push_back(radio);
    }
    array.push_back({{"id", id},
                     {"issuer", logged.order.issuer},
                     {"time_unix_s", incident.start_unix_s + logged.order.time_s},
                     {"text", logged.text},
                     {"addressees", addressees}});
  }
  return array.dump();
}

}  // namespace ridgeline
