#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <asio/ip/address_v4.hpp>
#include <atomic>
#include <chrono>
#include <functional>
#include <random>
#include <string>
#include <thread>

#include "daemon/incident_info.hpp"
#include "daemon/radio_service.hpp"
#include "support/input_error_matcher.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {

inline constexpr const char* markup_name = "<b a=\"1\">O'Neil &amp; \\ Zo\xC3\xAB]]></b>";
/// 2027-08-14T06:00:00Z.
inline constexpr std::int64_t test_start_unix_s = 1'818'223'200;

/// Returns false if `condition` is still false after a timeout that allows for a loaded machine.
[[nodiscard]] inline bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(30);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

/// Returns a random loopback address. Other tests send datagrams to closed ports of 127.0.0.1, and
/// the kernel can reassign those ports.
inline asio::ip::address_v4 make_private_loopback_address() {
  return asio::ip::address_v4(0x7F'02'00'01U + std::random_device()() % 0xFFFEU);
}

inline IncidentInfo make_incident() {
  IncidentInfo incident;
  incident.observer = 0;
  incident.protocol_name = "ridgeline";
  incident.start_unix_s = test_start_unix_s;
  incident.duration_s = 3600;
  incident.origin = {39.5, -121.0};
  incident.roster = {{markup_name, "Crew <7>", "saw & swamp"}, {}, {"Ada", "", ""}, {}};
  return incident;
}

/// Returns a view at incident time 1000 s with a live, an unknown, a stale and a recovered entry.
inline ViewSnapshot make_view() {
  const MapEntry live{.fix_time_s = 970,
                      .fix_position = {99'000, -50},
                      .estimate = {100'000, 0},
                      .estimate_time_s = 1000,
                      .radius_cm = 5'425,
                      .age_ms = 7'500,
                      .motion = {.speed_ceiling_cmps = 0, .foot_limit_s = 20, .is_aboard = false},
                      .status = EntryStatus::live};
  const MapEntry stale{.fix_time_s = 900,
                       .fix_position = {0, 100'000},
                       .estimate = {0, 100'000},
                       .estimate_time_s = 910,
                       .radius_cm = 300'000,
                       .age_ms = 90'000,
                       .motion = {.speed_ceiling_cmps = 1250, .foot_limit_s = 0, .is_aboard = true},
                       .status = EntryStatus::stale};
  MapEntry recovered = stale;
  recovered.status = EntryStatus::recovered;
  recovered.age_ms = 30'000;
  return {.observer = 0,
          .boot_id = 0xAB,
          .uptime_us = 734'512'999,
          .host_boot_time_us = 5'000'000'000,
          .host_unix_time_us = (test_start_unix_s + 1000) * microseconds_per_second,
          .is_relay = true,
          .entries = {live, {}, stale, recovered}};
}

struct FakeRadio : RadioService {
  ViewSnapshot get_view() override { return view; }
  RadioStatistics get_statistics() override { return statistics; }
  EmergencyResult set_emergency(const EmergencyRequest& request) override {
    if (request.deadline && (request.deadline->boot_id != view.boot_id ||
                             view.uptime_us > request.deadline->uptime_us)) {
      return EmergencyResult::expired;
    }
    has_emergency = request.is_raised;
    return EmergencyResult::applied;
  }
  void set_kind(RadioKind kind) override { view.kind = kind; }

  ViewSnapshot view = make_view();
  RadioStatistics statistics;
  std::atomic<bool> has_emergency = false;
};

}  // namespace ridgeline
