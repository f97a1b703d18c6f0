#include "protocol/budget_guard.hpp"

#include <algorithm>
#include <cmath>

namespace ridgeline::core {
namespace {

constexpr double airtime_window_s = 60;
/// The shares sum to less than 1, which covers clock drift and frames at the window's edges.
constexpr double airtime_rate_share = 0.7;
constexpr double airtime_burst_share = 0.25;
constexpr double allowed_energy_lead = 0.01;
/// Shares of the battery that stay unspent: by listening, by own reports, and by other frames.
constexpr double listening_reserve = 2e-4;
constexpr double report_reserve = 1e-4;
constexpr double relay_reserve = 4e-4;

}  // namespace

BudgetGuard::BudgetGuard(const Context& context)
    : context_(context), battery_mj_(context.provisioning.budget.battery_wh * 3.6e6) {}

void BudgetGuard::update_energy(double shift_time_s) {
  const Budget& budget = context_.provisioning.budget;
  const double usable = 1 - budget.reserve;
  const double pro_rata = usable * shift_time_s / budget.shift_s;
  // The lead must be gone when the shift ends. It is repaid at half the rate that idle listening
  // saves, or at half the rate that sleeping saves if the battery does not allow for listening.
  const double sleeping_rate = usable / budget.shift_s - budget.base_mw / battery_mj_;
  const double listening_rate = sleeping_rate - budget.receive_mw / battery_mj_;
  const double repayment_rate = std::max({0.0, listening_rate / 2, sleeping_rate / 8});
  const double lead =
      std::clamp((budget.shift_s - shift_time_s) * repayment_rate, 0.0, allowed_energy_lead);
  energy_slack_ = pro_rata + lead - (1 - context_.platform.get_battery_share());
}

bool BudgetGuard::may_listen() const { return energy_slack_ > listening_reserve; }

double BudgetGuard::get_transmit_share_per_s(std::uint8_t power_index) const {
  const Provisioning& provisioning = context_.provisioning;
  const double radiated_mw = std::pow(10.0, provisioning.radio.tx_power_dbm[power_index] / 10);
  return (provisioning.budget.transmit_mw +
          radiated_mw / provisioning.budget.amplifier_efficiency) /
         battery_mj_;
}

std::size_t BudgetGuard::get_allowed_bytes(LocalTimeUs now_us, bool is_own_report) {
  const RadioParameters& radio = context_.provisioning.radio;
  const double airtime = context_.provisioning.budget.airtime;
  const double burst_s = airtime * airtime_window_s * airtime_burst_share;
  const double elapsed_s = static_cast<double>(now_us - refilled_us_) / 1e6;
  airtime_tokens_s_ =
      std::min(burst_s, airtime_tokens_s_ + elapsed_s * airtime * airtime_rate_share);
  refilled_us_ = now_us;

  const double report_s = static_cast<double>(get_airtime_us(radio, 9)) / 1e6;
  const double spare_energy = energy_slack_ - (is_own_report ? report_reserve : relay_reserve);
  const double allowed_s = std::min(airtime_tokens_s_ - (is_own_report ? 0 : report_s),
                                    spare_energy / get_transmit_share_per_s(0));
  const double bytes = allowed_s * radio.bitrate_bps / 8 - radio.overhead_bytes;
  return static_cast<std::size_t>(std::clamp<double>(bytes, 0, radio.max_payload_bytes));
}

void BudgetGuard::charge(std::size_t payload_bytes, std::uint8_t power_index) {
  const double airtime_s =
      static_cast<double>(get_airtime_us(context_.provisioning.radio, payload_bytes)) / 1e6;
  airtime_tokens_s_ -= airtime_s;
  energy_slack_ -= airtime_s * get_transmit_share_per_s(power_index);
}

void BudgetGuard::refund(std::size_t payload_bytes) {
  airtime_tokens_s_ +=
      static_cast<double>(get_airtime_us(context_.provisioning.radio, payload_bytes)) / 1e6;
}

}  // namespace ridgeline::core
