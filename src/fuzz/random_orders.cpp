#include "fuzz/random_orders.hpp"

#include <algorithm>
#include <set>

#include "fuzz/random_choices.hpp"

namespace ridgeline {
namespace {

RadioId draw_post(RandomGenerator& random, const CommandModel& command) {
  return command.radios[random.draw_index(static_cast<std::uint32_t>(command.radios.size()))];
}

CommandModel draw_command_model(RandomGenerator& random, std::uint32_t radio_count) {
  std::set<RadioId> posts;
  for (std::uint32_t count = draw_choice(random, {1U, 1U, 2U, 4U}); count > 0; --count) {
    // Most faults hit the lowest numbers.
    const std::uint32_t bound = draw_choice(random, {std::min(4U, radio_count), radio_count});
    posts.insert(static_cast<RadioId>(random.draw_index(bound)));
  }
  CommandModel command;
  command.radios.assign(posts.begin(), posts.end());
  command.acknowledge_share = draw_choice(random, {0.0, 0.5, 0.9, 1.0});
  command.min_acknowledge_delay_s = 0;
  command.max_acknowledge_delay_s = draw_choice(random, {0.0, 10.0, 60.0, 200.0});
  if (draw_chance(random, 0.8)) {
    command.emergency_delay_s = draw_choice(random, {0.0, 2.0, 15.0});
  }
  return command;
}

std::vector<RadioId> draw_addressees(RandomGenerator& random, std::uint32_t radio_count) {
  const std::uint32_t first = random.draw_index(radio_count);
  const std::uint32_t last = draw_count(random, first, radio_count - 1);
  const double share = draw_choice(random, {0.1, 0.5, 1.0});
  std::vector<RadioId> radios;
  for (std::uint32_t radio = first; radio <= last; ++radio) {
    if (radio == first || draw_chance(random, share)) {
      radios.push_back(static_cast<RadioId>(radio));
    }
  }
  return radios;
}

OrderEvent draw_order(RandomGenerator& random, IncidentTimeS at_s, IncidentTimeS end_s,
                      const Scenario& scenario) {
  OrderEvent order;
  order.at_s = at_s;
  order.issuer = order.cancelling_radio = draw_post(random, scenario.command);
  order.kind = static_cast<OrderKind>(random.draw_index(order_kind_names.size()));
  if (order.kind == OrderKind::go_to_point) {
    order.point_m = draw_offset(random, 20'000);
  }
  if (draw_chance(random, 0.5)) {
    order.audience = Audience::crew;
    order.radios = draw_addressees(random, scenario.get_radio_count());
  }
  if (!scenario.orders.empty() && draw_chance(random, 0.4)) {
    order.superseded_index = random.draw_index(static_cast<std::uint32_t>(scenario.orders.size()));
  }
  if (draw_chance(random, 0.4)) {
    order.cancel_s = std::min(end_s, at_s + draw_choice(random, {0, 2, 20, 100, 300}));
    order.cancelling_radio = draw_post(random, scenario.command);
  }
  return order;
}

/// Appends a fault of the post or of other radios that begins shortly before or after `time_s`.
void append_nearby_fault(RandomGenerator& random, IncidentTimeS time_s, RadioId post,
                         IncidentTimeS end_s, Scenario& scenario) {
  Fault fault;
  fault.kind = draw_choice(random, {FaultKind::crash, FaultKind::crash, FaultKind::partition,
                                    FaultKind::pause, FaultKind::gnss_outage});
  fault.at_s = time_s + draw_choice(random, {-20.0, -1.0, 0.002, 0.5, 1.5, 4.0, 20.0});
  fault.duration_s = draw_choice(random, {0.1, 5.0, 30.0, 100.0, 200.0});
  fault.radios = draw_chance(random, 0.4) ? std::vector{post}
                                          : draw_addressees(random, scenario.get_radio_count());
  if (fault.kind == FaultKind::crash) {
    fault.storage =
        draw_choice(random, {CrashStorage::kept, CrashStorage::empty, CrashStorage::old});
  }
  if (fault.at_s >= 0 && fault.at_s + fault.duration_s <= end_s) {
    scenario.faults.push_back(fault);
  }
}

}  // namespace

void append_orders(RandomGenerator random, IncidentTimeS end_s, Scenario& scenario) {
  scenario.command = draw_command_model(random, scenario.get_radio_count());
  std::vector<IncidentTimeS> times_s(draw_choice(random, {1U, 2U, 4U, 8U, 16U}));
  for (IncidentTimeS& time_s : times_s) {
    time_s = static_cast<IncidentTimeS>(random.draw_index(static_cast<std::uint32_t>(end_s)));
  }
  std::ranges::sort(times_s);
  for (const IncidentTimeS time_s : times_s) {
    const OrderEvent order = draw_order(random, time_s, end_s, scenario);
    scenario.orders.push_back(order);
    if (draw_chance(random, 0.3)) {
      append_nearby_fault(random, order.at_s, order.issuer, end_s, scenario);
    }
    if (order.cancel_s && draw_chance(random, 0.3)) {
      append_nearby_fault(random, *order.cancel_s, order.cancelling_radio, end_s, scenario);
    }
  }
}

}  // namespace ridgeline
