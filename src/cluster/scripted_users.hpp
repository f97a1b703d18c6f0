#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>

#include "cluster/records.hpp"
#include "daemon/command_secret.hpp"
#include "daemon/query.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

/// Does through the HTTP API of this host's radios what the people of a scenario do: command adds
/// the zones that have `at_s`, gives and cancels orders and acknowledges emergencies, and the
/// addressees acknowledge. A request that finds no radio is repeated in the next second.
class ScriptedUsers {
 public:
  /// `scenario` must outlive the object. It gives no order from before `start_s`, which an earlier
  /// process of this host may have given.
  ScriptedUsers(const Scenario& scenario, CommandSecret secret, IncidentTimeS start_s);

  /// Takes as long as the radios need to answer.
  void run_second(const HostSecond& second);

 private:
  struct Reply {
    /// 0 without an answer.
    int status = 0;
    nlohmann::json body{};

    [[nodiscard]] bool is_success() const { return status / 100 == 2; }
    /// False if a repetition of the request may have another result.
    [[nodiscard]] bool is_final() const { return status != 0 && status != 503; }
  };
  struct OrderState {
    /// All attempts share it, and so give at most one order.
    std::optional<Query> query;
    std::optional<OrderId> id;
    /// That attempt may have given the order.
    bool has_unanswered_attempt = false;
    bool is_cancelled = false;
  };

  [[nodiscard]] Reply send_request(RadioId radio, const std::string& method,
                                   const std::string& path, const Query& query = {},
                                   const std::string& body = "") const;
  /// Returns the ID of the scenario's order `index`, if `orders` has it as active.
  [[nodiscard]] std::optional<OrderId> find_active_order(std::size_t index,
                                                         const nlohmann::json& orders) const;
  /// Returns true once `delay_s` has passed since the first call with this `radio` and `id`.
  bool is_due(RadioId radio, std::uint64_t id, double delay_s);
  void add_zones(RadioId post);
  void give_order(std::size_t index);
  void cancel_order(std::size_t index);
  void acknowledge_orders(RadioId radio);
  void acknowledge_emergencies(RadioId post);

  const Scenario& scenario_;
  CommandSecret secret_;
  IncidentTimeS start_s_;
  IncidentTimeS time_s_ = 0;
  /// Of the radios that run in this second.
  std::map<RadioId, std::uint16_t> ports_;
  /// Those with a zone or an order to repeat, on which their later orders may depend.
  std::set<RadioId> busy_posts_;
  /// By index in `Scenario::orders`.
  std::vector<OrderState> orders_;
  std::set<std::pair<RadioId, std::string>> added_zones_;
  /// By addressee and order ID, or by subject and flag version.
  std::map<std::pair<RadioId, std::uint64_t>, IncidentTimeS> shown_times_s_;
};

}  // namespace ridgeline
