#include "simulator/order_driver.hpp"

#include <algorithm>
#include <cmath>
#include <memory>
#include <utility>

#include "scenario/order_table.hpp"
#include "zones/zone_classifier.hpp"

namespace ridgeline {

OrderDriver::OrderDriver(const Scenario& scenario, const ScoringSetup& setup, Scorer& scorer,
                         EventLoop& event_loop)
    : scenario_(scenario),
      setup_(setup),
      orders_(scorer.get_order_checker()),
      emergencies_(scorer.get_command_acknowledgment_checker()),
      event_loop_(event_loop),
      radio_count_(static_cast<RadioId>(scenario.get_radio_count())),
      person_count_(static_cast<RadioId>(scenario.get_person_count())),
      ids_(scenario.orders.size()),
      entries_(scenario.get_radio_count()),
      receipts_(scenario.get_radio_count()) {}

std::span<const Order> OrderDriver::read_orders(RadioId radio_id) {
  return std::span(order_buffer_)
      .first(event_loop_.get_radio(radio_id).get_node().get_orders(order_buffer_));
}

bool OrderDriver::shows_active_order(RadioId radio_id, OrderId id) {
  return std::ranges::any_of(read_orders(radio_id),
                             [&](const Order& order) { return order.id == id && order.is_active; });
}

void OrderDriver::read_map(RadioId radio_id) {
  event_loop_.get_radio(radio_id).fill_view(time_us_, entries_);
}

std::vector<RadioId> OrderDriver::list_addressees(const OrderEvent& event) {
  if (event.audience != Audience::zone) {
    return list_roster_addressees(scenario_, event);
  }
  const ZoneSetup& zone = *std::ranges::find(setup_.zones, event.audience_name, &ZoneSetup::id);
  ZoneClassifier classifier(std::make_shared<ZoneShape>(zone.polygons_m), scenario_.motion);
  read_map(event.issuer);
  std::vector<RadioId> radios;
  for (RadioId radio = 0; radio < person_count_; ++radio) {
    if (radio != event.issuer &&
        classifier.classify_entry(radio, entries_[radio]).relation != ZoneRelation::outside) {
      radios.push_back(radio);
    }
  }
  return radios;
}

void OrderDriver::give_order(std::size_t index) {
  const OrderEvent& event = scenario_.orders[index];
  SimulatedRadio& radio = event_loop_.get_radio(event.issuer);
  if (ids_[index] || time_s_ < event.at_s || !radio.is_running()) {
    return;
  }
  const std::vector<RadioId> addressees = list_addressees(event);
  OrderRequest request{{event.kind, event.audience}, addressees};
  if (event.audience != Audience::everyone) {
    const auto zone = std::ranges::find(scenario_.zones, event.audience_name, &Zone::id);
    request.content.audience_label =
        hash_label(event.audience == Audience::zone ? zone->name : event.audience_name);
  }
  if (event.point_m) {
    request.content.point = {static_cast<std::int32_t>(std::lround(100 * event.point_m->east)),
                             static_cast<std::int32_t>(std::lround(100 * event.point_m->north))};
  }
  if (const OrderId id =
          event.superseded_index ? ids_[*event.superseded_index].value_or(no_order) : no_order;
      shows_active_order(event.issuer, id)) {
    request.superseded_id = id;
  }
  OrderResult result;
  radio.handle_input(time_us_,
                     [&](Node& node, LocalTimeUs now) { result = node.give_order(now, request); });
  // The operator tries again in the next second.
  if (result.error != OrderError::no_time && result.error != OrderError::catching_up) {
    ids_[index] = result.id;
    orders_.record_order(event.issuer, request, result);
  }
}

void OrderDriver::cancel_order(std::size_t index) {
  const OrderEvent& event = scenario_.orders[index];
  SimulatedRadio& radio = event_loop_.get_radio(event.cancelling_radio);
  const OrderId id = ids_[index].value_or(no_order);
  if (event.cancel_s && time_s_ >= *event.cancel_s && radio.is_running() &&
      shows_active_order(event.cancelling_radio, id)) {
    radio.handle_input(time_us_, [&](Node& node, LocalTimeUs now) {
      if (node.cancel_order(now, id) == OrderError::none) {
        orders_.record_cancellation(id);
      }
    });
  }
}

void OrderDriver::acknowledge_orders(RadioId radio_id) {
  const CommandModel& model = scenario_.command;
  for (const Order& order : read_orders(radio_id)) {
    if (!order.is_active || order.own_receipt != Receipt::delivered) {
      continue;
    }
    const auto shown = shown_times_s_.try_emplace({radio_id, order.id}, time_s_).first;
    const auto index = static_cast<std::uint64_t>(std::ranges::find(ids_, order.id) - ids_.begin());
    const auto delay_s = model.draw_acknowledge_delay_s(scenario_.seed, radio_id, index);
    if (delay_s && time_s_ >= shown->second + *delay_s) {
      shown_times_s_.erase(shown);
      orders_.record_acknowledgment(radio_id, order.id);
      event_loop_.get_radio(radio_id).handle_input(
          time_us_, [&](Node& node, LocalTimeUs now) { node.acknowledge_order(now, order.id); });
    }
  }
}

void OrderDriver::acknowledge_emergencies(RadioId post) {
  SimulatedRadio& radio = event_loop_.get_radio(post);
  if (!scenario_.command.emergency_delay_s || !radio.is_running()) {
    return;
  }
  read_map(post);
  for (RadioId subject = 0; subject < radio_count_; ++subject) {
    const std::uint64_t version = entries_[subject].flag_version;
    if (!entries_[subject].has_emergency || radio.get_node().has_command_acknowledgment(subject)) {
      continue;
    }
    auto& [shown_version, shown_s] = shown_raises_[{post, subject}];
    shown_s = std::exchange(shown_version, version) == version ? shown_s : time_s_;
    if (time_s_ >= shown_s + *scenario_.command.emergency_delay_s) {
      radio.handle_input(time_us_, [&](Node& node, LocalTimeUs now) {
        if (node.acknowledge_emergency(now, subject, version) == OrderError::none) {
          emergencies_.record_acknowledgment(post, subject, version);
        }
      });
    }
  }
}

void OrderDriver::check_views() {
  for (RadioId radio_id = 0; radio_id < radio_count_; ++radio_id) {
    SimulatedRadio& radio = event_loop_.get_radio(radio_id);
    if (!radio.is_running()) {
      continue;
    }
    orders_.check_orders(radio_id, read_orders(radio_id));
    const bool is_acknowledged = radio.get_node().has_command_acknowledgment(radio_id);
    if (is_acknowledged || radio.has_emergency()) {
      read_map(radio_id);
      emergencies_.check_subject(radio_id, entries_[radio_id].flag_version, is_acknowledged);
    }
  }
  // Any radio can show a roll call. Beside the posts, one of them is checked in each second.
  for (RadioId radio_id = 0; radio_id < radio_count_; ++radio_id) {
    const SimulatedRadio& radio = event_loop_.get_radio(radio_id);
    if (!radio.is_running() || (radio_id != time_s_ % radio_count_ &&
                                std::ranges::count(scenario_.command.radios, radio_id) == 0)) {
      continue;
    }
    for (const Order& order : read_orders(radio_id)) {
      if (radio.get_node().get_roll_call(order.id, receipts_)) {
        orders_.check_roll_call(radio_id, order.id, receipts_);
      }
    }
  }
}

void OrderDriver::run_second(IncidentTimeS time_s) {
  time_s_ = time_s;
  time_us_ = time_s * microseconds_per_second;
  for (std::size_t index = 0; index < ids_.size(); ++index) {
    give_order(index);
  }
  check_views();
  for (std::size_t index = 0; index < ids_.size(); ++index) {
    cancel_order(index);
  }
  for (RadioId radio = 0; radio < person_count_; ++radio) {
    if (event_loop_.get_radio(radio).is_running()) {
      acknowledge_orders(radio);
    }
  }
  for (const RadioId post : scenario_.command.radios) {
    acknowledge_emergencies(post);
  }
  event_loop_.refresh_radios();
}

void OrderDriver::record_last_view(RadioId radio_id) {
  if (event_loop_.get_radio(radio_id).is_running()) {
    orders_.record_last_view(radio_id, read_orders(radio_id));
  }
}

}  // namespace ridgeline
