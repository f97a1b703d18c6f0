#include "scoring/budget_checks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

/// Returns the share of the battery that the `energy` promise allows to be used by `time_s`.
double get_allowed_use(const Budget& budget, IncidentTimeS time_s) {
  return (1 - budget.reserve) * time_s / budget.shift_s +
         (time_s < budget.shift_s ? Budget::lead_share : 0);
}

/// Returns the mean power of a radio's own reports, taken as 20 bytes at full power every 15 s.
double estimate_report_power_mw(const RadioParameters& radio, const Budget& budget) {
  const double airtime_share = (radio.overhead_bytes + 20) * 8.0 / radio.bitrate_bps / 15;
  const double radiated_mw = std::pow(10.0, radio.tx_power_dbm[0] / 10);
  return airtime_share * (budget.transmit_mw + radiated_mw / budget.amplifier_efficiency);
}

}  // namespace

std::int64_t AirtimeWindow::add_frame(std::int64_t start_ns, std::int64_t duration_ns,
                                      std::int64_t window_ns) {
  frames_.push_back({start_ns, start_ns + duration_ns});
  total_ns_ += duration_ns;
  const std::int64_t window_start_ns = frames_.back().end_ns - window_ns;
  while (frames_.front().end_ns <= window_start_ns) {
    total_ns_ -= frames_.front().end_ns - frames_.front().start_ns;
    frames_.pop_front();
  }
  return total_ns_ - std::max<std::int64_t>(0, window_start_ns - frames_.front().start_ns);
}

void check_airtime(const ScoringSetup& setup, const SentFrame& frame, AirtimeWindows& windows,
                   Tally& tally) {
  const std::int64_t duration_ns =
      std::llround(get_exact_airtime_us(setup.radio, frame.payload_bytes) * 1000);
  const auto check_window = [&](AirtimeWindow& window, std::int64_t window_ns, std::string_view key,
                                double max_share) {
    const std::int64_t airtime_ns = window.add_frame(frame.start_us * 1000, duration_ns, window_ns);
    const auto length_ns = static_cast<double>(window_ns);
    if (airtime_ns > std::llround(max_share * length_ns)) {
      tally.violations.add_violation(
          {frame.start_us, frame.radio, frame.radio, Check::airtime, {}}, [&] {
            return fmt::format("airtime_share={:.6f} of a {} s window exceeds budget.{}={}",
                               static_cast<double>(airtime_ns) / length_ns, length_ns / 1e9, key,
                               max_share);
          });
    }
    return airtime_ns;
  };
  const Budget& budget = setup.budget;
  std::int64_t& peak_ns = tally.radios[frame.radio].peak_airtime_ns;
  peak_ns = std::max(
      peak_ns, check_window(windows.minute, AirtimeWindow::length_ns, "airtime", budget.airtime));
  // Otherwise the limit of a minute implies that of an hour.
  if (budget.hourly_airtime < budget.airtime) {
    check_window(windows.hour, 60 * AirtimeWindow::length_ns, "hourly_airtime",
                 budget.hourly_airtime);
  }
}

bool is_energy_limited(const RadioParameters& radio, const Budget& budget, IncidentTimeS time_s,
                       double battery_share) {
  constexpr double tolerance_share = 0.001;
  // The lead expires at `shift_s`. A radio that repays it with half of its spare power starts
  // early.
  const double spare_power_mw = budget.get_allowed_power_mw() - budget.get_listening_power_mw() -
                                estimate_report_power_mw(radio, budget);
  const double repayable_share =
      (budget.shift_s - time_s) * spare_power_mw / 2 / (budget.battery_wh * 3.6e6);
  const double repaid_share =
      time_s < budget.shift_s
          ? Budget::lead_share - std::clamp(repayable_share, 0.0, Budget::lead_share)
          : 0;
  const double min_share = std::max(
      Budget::lead_share, budget.initial_charge - get_allowed_use(budget, time_s) + repaid_share);
  return battery_share < min_share + tolerance_share;
}

void check_energy(const Budget& budget, IncidentTimeS time_s, IncidentTimeS shift_time_s,
                  RadioId radio, double battery_share, ViolationLog& violations) {
  // Keeps the limit inclusive under floating-point rounding.
  constexpr double rounding_share = 1e-12;
  const double allowed_share = get_allowed_use(budget, shift_time_s);
  const double used_share = budget.initial_charge - battery_share;
  const bool is_empty = battery_share <= rounding_share;
  if (is_empty || used_share > allowed_share + rounding_share) {
    violations.add_violation(
        {time_s * microseconds_per_second, radio, radio, Check::energy, {}}, [&] {
          if (is_empty) {
            return fmt::format("the battery is empty: battery_wh={} initial_charge={}",
                               budget.battery_wh, budget.initial_charge);
          }
          return fmt::format("used_battery_share={:.6f} exceeds allowed_share={:.6f}", used_share,
                             allowed_share);
        });
  }
}

}  // namespace ridgeline
