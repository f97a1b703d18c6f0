#pragma once

#include <cstddef>
#include <cstdint>

#include "protocol/context.hpp"

namespace ridgeline::core {

/// Has the last word on airtime and energy, whatever the protocol above it asks for.
class BudgetGuard {
 public:
  explicit BudgetGuard(const Context& context);

  /// Reads the battery. `shift_time_s` must not be later than the true time since the shift began.
  void update_energy(double shift_time_s);
  /// Returns the share of the battery that may be spent now without breaking the energy budget.
  [[nodiscard]] double get_energy_slack() const { return energy_slack_; }
  [[nodiscard]] bool may_listen() const;

  /// Returns the largest payload that both budgets allow. The radio's own report may use a
  /// reserve that other frames leave.
  [[nodiscard]] std::size_t get_allowed_bytes(LocalTimeUs now_us, bool is_own_report);
  void charge(std::size_t payload_bytes, std::uint8_t power_index);
  /// Returns the airtime of a charged frame that was dropped. `update_energy` corrects the energy.
  void refund(std::size_t payload_bytes);

 private:
  [[nodiscard]] double get_transmit_share_per_s(std::uint8_t power_index) const;

  const Context& context_;
  double battery_mj_;
  double energy_slack_ = 0;
  /// A token bucket that is empty at boot, so that its bound holds across restarts too.
  double airtime_tokens_s_ = 0;
  LocalTimeUs refilled_us_ = 0;
};

}  // namespace ridgeline::core
