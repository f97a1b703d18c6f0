#include "fuzz/random_faults.hpp"

#include <algorithm>
#include <limits>

#include "fuzz/random_choices.hpp"

namespace ridgeline {
namespace {

double round_to_milliseconds(double time_s) { return std::round(time_s * 1000) / 1000; }

/// Prefers the instants around a whole second, when radios sync, sample and show their views.
double draw_time_s(RandomGenerator& random, double end_s) {
  const double time_s = draw_between(random, 0, end_s - 2);
  if (draw_chance(random, 0.5)) {
    return round_to_milliseconds(time_s);
  }
  return round_to_milliseconds(std::floor(time_s) +
                               draw_choice(random, {0.0, 0.001, 0.987, 0.992, 0.996, 0.999}));
}

double draw_duration_s(RandomGenerator& random) {
  if (draw_chance(random, 0.5)) {
    return draw_choice(random, {0.001, 0.1, 1.0, 5.0, 59.0, 60.0, 61.0, 120.0, 301.0, 600.0});
  }
  return round_to_milliseconds(draw_between(random, 1, draw_choice(random, {20.0, 100.0, 400.0})));
}

void draw_selection(RandomGenerator& random, std::uint32_t radio_count, Fault& fault) {
  fault.selection =
      draw_choice(random, {RadioSelection::listed, RadioSelection::listed, RadioSelection::listed,
                           RadioSelection::busiest, RadioSelection::random, RadioSelection::all});
  if (fault.kind == FaultKind::partition && fault.selection == RadioSelection::all) {
    fault.selection = RadioSelection::random;
  }
  const std::uint32_t max_count = draw_choice(random, {1U, 5U, radio_count});
  const std::uint32_t count = draw_count(random, 1, std::min(max_count, radio_count));
  if (fault.selection == RadioSelection::listed) {
    // A range of low numbers makes several faults hit the same radios.
    const std::uint32_t first = draw_count(random, 0, std::min(3U, radio_count - count));
    for (std::uint32_t radio = first; radio < first + count; ++radio) {
      fault.radios.push_back(static_cast<RadioId>(radio));
    }
  } else if (fault.selection != RadioSelection::all) {
    fault.selection_count = count;
  }
}

CrashStorage draw_storage(RandomGenerator& random) {
  return draw_choice(random, {CrashStorage::kept, CrashStorage::empty, CrashStorage::old});
}

Fault draw_fault(RandomGenerator& random, FaultKind kind, std::uint32_t radio_count, double end_s) {
  Fault fault;
  fault.kind = kind;
  fault.at_s = draw_chance(random, 0.05) ? 0 : draw_time_s(random, end_s);
  fault.duration_s = std::min(draw_duration_s(random), std::floor(end_s - fault.at_s));
  draw_selection(random, radio_count, fault);
  if (kind == FaultKind::crash) {
    fault.storage = draw_storage(random);
  } else if (kind == FaultKind::loss) {
    fault.loss = draw_choice(random, {0.0, 0.3, 0.4, 0.6, 0.9, 1.0});
  } else if (kind == FaultKind::gnss_jump || kind == FaultKind::helicopter_lift) {
    fault.offset_m = draw_offset(random, draw_choice(random, {30.0, 500.0, 2000.0}));
  } else if (kind == FaultKind::emergency && draw_chance(random, 0.5)) {
    fault.duration_s = std::numeric_limits<double>::infinity();
  }
  if (kind == FaultKind::helicopter_lift) {
    constexpr double max_lift_speed_mps = 80;
    const double max_distance_m = max_lift_speed_mps * fault.duration_s;
    fault.offset_m = fault.offset_m * std::min(1.0, max_distance_m / get_length(fault.offset_m));
  }
  return fault;
}

/// Repeats `crash`, with uptimes from less than a sync to a little past the first GNSS fix.
void append_crash_loop(RandomGenerator& random, Fault crash, double end_s,
                       std::vector<Fault>& faults) {
  const double max_uptime_s = draw_choice(random, {0.01, 5.0, 40.0, 70.0});
  for (std::uint32_t count = draw_count(random, 2, 8); count > 0; --count) {
    const double uptime_s = max_uptime_s * draw_between(random, 0.7, 1);
    crash.at_s = round_to_milliseconds(crash.at_s + crash.duration_s + uptime_s);
    crash.duration_s = draw_choice(random, {0.001, 1.0, 10.0});
    crash.storage = draw_chance(random, 0.7) ? crash.storage : draw_storage(random);
    if (crash.at_s + crash.duration_s <= end_s) {
      faults.push_back(crash);
    }
  }
}

}  // namespace

std::vector<Fault> draw_faults(RandomGenerator random, std::uint32_t radio_count, double end_s) {
  // Most seeds break no limit, so that nothing excuses a wrong radius in them.
  const double limit_fault_probability = draw_chance(random, 0.15) ? 0.3 : 0;
  std::vector<Fault> faults;
  for (std::uint32_t count = draw_count(random, 0, 12); count > 0; --count) {
    const FaultKind kind =
        draw_chance(random, limit_fault_probability)
            ? draw_choice(random, {FaultKind::gnss_jump, FaultKind::stuck_aboard,
                                   FaultKind::helicopter_lift})
            : draw_choice(random, {FaultKind::crash, FaultKind::crash, FaultKind::crash,
                                   FaultKind::pause, FaultKind::partition, FaultKind::loss,
                                   FaultKind::gnss_outage, FaultKind::emergency});
    faults.push_back(draw_fault(random, kind, radio_count, end_s));
    if (kind == FaultKind::crash && draw_chance(random, 0.2)) {
      append_crash_loop(random, faults.back(), end_s, faults);
    }
  }
  return faults;
}

void append_flag_faults(RandomGenerator random, std::uint32_t radio_count, double end_s,
                        std::vector<Fault>& faults) {
  std::vector<double> boot_times_s = {0};
  for (const Fault& fault : faults) {
    if (fault.kind == FaultKind::crash) {
      boot_times_s.push_back(fault.at_s + fault.duration_s);
    }
  }
  const auto draw_delay_s = [&] { return draw_choice(random, {0.002, 0.5, 3.0, 20.0, 70.0}); };
  const auto append_fault = [&](FaultKind kind, RadioId radio, double at_s, double duration_s) {
    Fault fault;
    fault.kind = kind;
    fault.at_s = round_to_milliseconds(at_s);
    fault.duration_s = duration_s;
    fault.selection = RadioSelection::listed;
    fault.radios = {radio};
    if (fault.at_s + duration_s <= end_s) {
      faults.push_back(fault);
    }
  };
  for (std::uint32_t count = draw_count(random, 1, 6); count > 0; --count) {
    const auto radio = static_cast<RadioId>(draw_count(random, 0, std::min(3U, radio_count - 1)));
    const auto last_index = static_cast<std::uint32_t>(boot_times_s.size() - 1);
    const double raise_s = boot_times_s[draw_count(random, 0, last_index)] + draw_delay_s();
    const double duration_s = draw_chance(random, 0.3) ? 200 : draw_delay_s();
    append_fault(FaultKind::emergency, radio, raise_s, duration_s);
    for (const double request_s : {raise_s, raise_s + duration_s}) {
      if (draw_chance(random, 0.4)) {
        const double crash_s = request_s + draw_delay_s();
        append_fault(FaultKind::crash, radio, crash_s, draw_duration_s(random));
      }
    }
  }
}

void append_duplicate_faults(RandomGenerator random, std::uint32_t radio_count, double end_s,
                             std::vector<Fault>& faults) {
  for (std::uint32_t count = draw_count(random, 1, std::min(3U, radio_count - 1)); count > 0;
       --count) {
    Fault fault;
    fault.kind = FaultKind::crash;
    fault.storage = CrashStorage::empty;
    const std::uint32_t device = random.draw_index(radio_count);
    fault.radios = {static_cast<RadioId>(device)};
    fault.duplicate_number =
        static_cast<RadioId>((device + draw_count(random, 1, radio_count - 1)) % radio_count);
    fault.duration_s = std::min(end_s, draw_choice(random, {40.0, 50.0, 65.0, 120.0, 300.0}));
    fault.at_s = std::floor(draw_between(random, 0, end_s - fault.duration_s));
    faults.push_back(std::move(fault));
  }
}

void append_hardware_faults(RandomGenerator random, double end_s, Scenario& scenario) {
  const std::uint32_t radio_count = scenario.get_radio_count();
  for (std::uint32_t count = draw_count(random, 1, 4); count > 0; --count) {
    const FaultKind kind = draw_choice(
        random, {FaultKind::deaf, FaultKind::stuck_transmitter, FaultKind::foreign_carrier,
                 FaultKind::second_incident, FaultKind::airborne});
    Fault fault = draw_fault(random, kind, radio_count, end_s);
    // Only a fault that outlasts the settling time has pairs scored under it alone.
    if (draw_chance(random, 0.5)) {
      fault.duration_s = std::floor(end_s - fault.at_s);
    }
    if (kind == FaultKind::deaf) {
      fault.attenuation_db =
          draw_choice(random, {10.0, 30.0, fault.attenuation_db, fault.attenuation_db});
    } else if (kind == FaultKind::foreign_carrier) {
      fault.selection = RadioSelection::all;
      fault.radios.clear();
      fault.selection_count = 0;
      const Vector2 near_m =
          scenario.get_track_state(random.draw_index(radio_count), fault.at_s).position_m;
      fault.offset_m = near_m + draw_offset(random, scenario.channel.range_m);
      fault.power_dbm = draw_choice(random, {0.0, 14.0, 30.0});
      fault.duty = draw_choice(random, {0.01, 0.1, 0.1, 0.5, 1.0});
      fault.burst_s = draw_choice(random, {0.01, 0.4, 5.0});
    } else if (kind == FaultKind::second_incident) {
      fault.offset_m = draw_offset(random, 2 * scenario.channel.range_m);
      fault.delay_s = draw_count(random, 1, 30);
    } else if (kind == FaultKind::airborne) {
      fault.altitude_m = draw_choice(random, {30.0, 300.0, 3000.0});
    }
    scenario.faults.push_back(std::move(fault));
  }
}

}  // namespace ridgeline
