#include "scoring/emergency_tracker.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "scoring/connectivity.hpp"

namespace ridgeline {

void EmergencyTracker::apply_event(std::int64_t time_us, RadioId radio, RadioEvent event,
                                   Tally& tally) {
  if (event == RadioEvent::emergency_raise) {
    emergencies_.try_emplace(radio, Emergency{time_us, std::vector<Delivery>(radio_count_)});
  } else if (event == RadioEvent::emergency_clear && emergencies_.contains(radio)) {
    emergencies_.extract(radio).mapped().tally_pending_deliveries(tally);
  } else if (event == RadioEvent::storage_lost && emergencies_.contains(radio)) {
    emergencies_.at(radio) = {time_us, std::vector(radio_count_, Delivery::unmeasured), true};
  }
}

void EmergencyTracker::end_second(std::int64_t time_us) {
  for (auto& [subject, emergency] : emergencies_) {
    const std::vector<Delivery>& deliveries = emergency.deliveries;
    if (emergency.is_suspended &&
        std::count(deliveries.begin(), deliveries.end(), Delivery::shown) > 0) {
      emergency.is_suspended = false;
      emergency.raised_us = time_us;
    }
  }
}

void EmergencyTracker::check_view(const ObserverView& view,
                                  std::span<const std::uint64_t> scored_subjects, Tally& tally) {
  for (auto& [subject, emergency] : emergencies_) {
    Delivery& delivery = emergency.deliveries[view.observer];
    const MapEntry entry = view.get_entry(subject);
    const bool is_scored = test_bit(scored_subjects, subject);
    const bool is_measured = delivery == Delivery::unobserved || delivery == Delivery::pending;
    if (emergency.is_suspended) {
      const bool is_held = entry.has_emergency && (is_scored || subject == view.observer);
      delivery = is_held ? Delivery::shown : Delivery::unmeasured;
    } else if (entry.has_emergency) {
      if (is_measured && is_scored) {
        const auto latency_us = std::max<std::int64_t>(0, view.time_us - emergency.raised_us);
        tally.emergency_latency_s.add_value(
            static_cast<std::uint32_t>(divide_rounding_up(latency_us, microseconds_per_second)));
      }
      delivery = Delivery::shown;
    } else if (is_scored && delivery != Delivery::dropped &&
               emergency.is_flag_overdue(view, entry)) {
      tally.violations.add_violation(
          {view.time_us, view.observer, subject, Check::emergency, {}},
          [raised_s = static_cast<double>(emergency.raised_us) / microseconds_per_second] {
            return fmt::format("a scored entry lacks the flag that was raised at time_s={:.3f}",
                               raised_s);
          });
      tally.emergency_latency_s.add_infinite(is_measured ? 1 : 0);
      delivery = Delivery::dropped;
    } else if (is_measured) {
      delivery = is_scored ? Delivery::pending : Delivery::unmeasured;
    }
  }
}

/// A flag that was shown must stay, unless the entry dates from before the raise: the end of an
/// earlier emergency may still be on its way.
bool EmergencyTracker::Emergency::is_flag_overdue(const ObserverView& view,
                                                  const MapEntry& entry) const {
  const std::int64_t elapsed_us = view.time_us - raised_us;
  return elapsed_us >= settling_s * microseconds_per_second ||
         (deliveries[view.observer] == Delivery::shown &&
          std::int64_t{entry.age_ms} * 1000 < elapsed_us);
}

void EmergencyTracker::Emergency::tally_pending_deliveries(Tally& tally) const {
  tally.emergency_latency_s.add_infinite(static_cast<std::uint64_t>(
      std::count(deliveries.begin(), deliveries.end(), Delivery::pending)));
}

void EmergencyTracker::tally_pending_deliveries(Tally& tally) const {
  for (const auto& [subject, emergency] : emergencies_) {
    emergency.tally_pending_deliveries(tally);
  }
}

}  // namespace ridgeline
