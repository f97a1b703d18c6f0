#pragma once

#include <map>

#include "daemon/order_snapshot.hpp"
#include "daemon/order_text.hpp"
#include "daemon/view_snapshot.hpp"
#include "history/records.hpp"

namespace ridgeline {

/// Finds the changes of the orders, their receipts, and command's acknowledgments of emergencies.
class OrderObserver {
 public:
  /// Appends the changes since the last call to `events`. Returns the active orders as a JSON
  /// array, which is the same object while they are unchanged.
  std::shared_ptr<const std::string> observe_orders(const IncidentInfo& incident,
                                                    const ZoneList& zones, const ViewSnapshot& view,
                                                    std::vector<history::Event>& events);

 private:
  struct LoggedOrder {
    [[nodiscard]] history::Event make_event(const char* kind, RadioId radio,
                                            std::string_view suffix = "") const;

    Order order;
    std::string text;
    /// Everyone who has been on its roll call, with the last logged receipt.
    std::map<RadioId, Receipt> receipts{};
  };

  /// These return true if the list of active orders, or of an order's addressees, has changed.
  bool log_ends(const ViewSnapshot& view, std::vector<history::Event>& events);
  static bool log_receipts(const IncidentInfo& incident, const ViewSnapshot& view,
                           const OrderSnapshot& order, LoggedOrder& logged,
                           std::vector<history::Event>& events);
  void log_acknowledgments(const ViewSnapshot& view, std::vector<history::Event>& events);
  [[nodiscard]] std::string format_active_orders(const IncidentInfo& incident) const;

  std::map<OrderId, LoggedOrder> orders_;
  /// By subject: the flag version of each raise that the last view showed as acknowledged.
  std::map<std::size_t, std::uint64_t> acknowledged_versions_;
  std::shared_ptr<const std::string> json_;
};

}  // namespace ridgeline
