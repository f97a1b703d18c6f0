#include "daemon/gpsd_client.hpp"

#include <fmt/format.h>
#include <gps.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <memory>
#include <numbers>
#include <utility>
#include <vector>

#include "daemon/detached_task.hpp"

namespace ridgeline {
namespace {

constexpr int poll_timeout_us = 50'000;
constexpr std::chrono::milliseconds reconnect_delay{500};
/// A connection without a report of the receiver for this long is reopened.
constexpr std::int64_t silence_timeout_us = 15 * microseconds_per_second;
/// Exceeds libgps's buffer, and so every message.
constexpr int message_capacity_bytes = 32 * 1024;
constexpr std::int64_t warning_interval_us = 60 * microseconds_per_second;

std::int64_t convert_to_microseconds(const timespec& time) {
  return time.tv_sec * microseconds_per_second + time.tv_nsec / 1000;
}

/// Returns the wall clock minus the host clock. The smallest of several differences is the one
/// that preemption between the two readings distorted least.
std::int64_t measure_wall_clock_offset_us() {
  std::int64_t offset_us = std::numeric_limits<std::int64_t>::max();
  for (int attempt = 0; attempt < 3; ++attempt) {
    const HostTimeUs host_time_us = get_host_time_us();
    timespec wall_time{};
    clock_gettime(CLOCK_REALTIME, &wall_time);
    offset_us = std::min(offset_us, convert_to_microseconds(wall_time) - host_time_us);
  }
  return offset_us;
}

/// Dead reckoning, surveyed and simulated positions have no GNSS error bound. gpsd reports
/// the dead reckoning of u-blox receivers as an ordinary 2D fix.
bool has_gnss_fix(const gps_fix_t& fix) {
  return fix.mode >= MODE_3D && fix.status != STATUS_DR && fix.status != STATUS_TIME &&
         fix.status != STATUS_SIM && fix.time.tv_sec > 0 &&
         fix.time.tv_sec <= std::numeric_limits<std::uint32_t>::max();
}

/// gpsd merges packets, so either its latitude and longitude or its geocentric coordinates can be
/// from an earlier epoch. Sets the position, velocity and errors of `report`, and returns the
/// status of that position.
UbxSolutions::Status select_position(const gps_fix_t& fix, const UbxSolutions& solutions,
                                     GpsdReport& report) {
  using Status = UbxSolutions::Status;
  report.position = {fix.latitude, fix.longitude};
  report.speed_mps = fix.speed;
  report.track_deg = fix.track;
  report.error_m = std::fmax(fix.eph, std::hypot(fix.epx, fix.epy));
  const Status status = solutions.find_status(report.position);
  const GeodeticPosition geocentric =
      convert_geocentric_position(fix.ecef.x, fix.ecef.y, fix.ecef.z);
  const Status geocentric_status = solutions.find_status(geocentric);
  if (status != Status::current && geocentric_status == Status::current) {
    const auto& ecef = fix.ecef;
    report.position = geocentric;
    const Vector2 velocity_mps = LocalProjection(geocentric)
                                     .to_local(convert_geocentric_position(
                                         ecef.x + ecef.vx, ecef.y + ecef.vy, ecef.z + ecef.vz));
    report.speed_mps = std::hypot(velocity_mps.east, velocity_mps.north);
    report.track_deg = std::atan2(velocity_mps.east, velocity_mps.north) * 180 / std::numbers::pi;
    report.error_m = std::fmax(report.error_m, ecef.pAcc);
    return Status::current;
  }
  if (status == Status::unknown && geocentric_status == Status::unknown) {
    // Either may be the current one. The distance is NaN without geocentric coordinates.
    report.position_spread_m = std::fmax(get_geodesic_distance_m(report.position, geocentric), 0);
  }
  return status == Status::unknown && geocentric_status == Status::invalid ? Status::invalid
                                                                           : status;
}

/// Returns null if gpsd refuses the connection. Blocks for minutes if gpsd does not accept it.
std::shared_ptr<gps_data_t> open_session(const NetworkAddress& address) {
  const auto session = std::make_shared<gps_data_t>();
  if (gps_open(address.host.c_str(), std::to_string(address.port).c_str(), session.get()) != 0) {
    return nullptr;
  }
  return {session.get(), [session](gps_data_t* data) { gps_close(data); }};
}

/// As `open_session`, but returns null at a stop request. `gps_open` cannot be interrupted, so it
/// runs on a thread that nobody joins.
std::shared_ptr<gps_data_t> wait_for_session(const NetworkAddress& address,
                                             const std::stop_token& stop_token) {
  auto session = start_detached_task([address] { return open_session(address); });
  while (!wait_for_result(session, std::chrono::microseconds(poll_timeout_us))) {
    if (stop_token.stop_requested()) {
      return nullptr;
    }
  }
  return session.get();
}

}  // namespace

GpsdClient::GpsdClient(NetworkAddress address, std::string device_path,
                       const GpsdConversionSettings& settings, Handlers handlers)
    : address_(std::move(address)),
      settings_(settings),
      handlers_(std::move(handlers)),
      devices_(std::move(device_path)) {
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run(stop_token); });
}

void GpsdClient::run(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    devices_.reset_selection();
    if (const auto session = wait_for_session(address_, stop_token)) {
      read_reports(*session, stop_token);
    }
    if (!stop_token.stop_requested()) {
      report_error("no connection to gpsd at " + format_network_address(address_) +
                       ", or no report from its receiver" + devices_.format_remedy(),
                   false);
      std::this_thread::sleep_for(reconnect_delay);
    }
  }
}

void GpsdClient::read_reports(gps_data_t& session, const std::stop_token& stop_token) {
  // The last time at which no report was pending. It bounds a report's arrival across a pause.
  HostTimeUs idle_time_us = get_host_time_us();
  // `WATCH_RARE` adds the receivers' own sentences, and none that gpsd derives from binary packets.
  if (gps_stream(&session, WATCH_ENABLE | WATCH_JSON | WATCH_PPS | WATCH_RARE, nullptr) != 0) {
    return;
  }
  std::vector<char> message(message_capacity_bytes);
  HostTimeUs report_time_us = idle_time_us;
  while (!stop_token.stop_requested() && get_host_time_us() - report_time_us < silence_timeout_us) {
    const int timeout_us = deliver_due_sample();
    const HostTimeUs poll_time_us = get_host_time_us();
    if (!gps_waiting(&session, 0)) {
      idle_time_us = poll_time_us;
      if (!gps_waiting(&session, timeout_us)) {
        continue;
      }
    }
    session.set = 0;
    message.front() = '\0';
    if (gps_read(&session, message.data(), message_capacity_bytes - 1) < 0) {
      return;
    }
    const std::string_view text(message.data());
    if (text.empty()) {
      // `gps_waiting` does not block while libgps holds the start of a line.
      pollfd descriptor{session.gps_fd, POLLIN, 0};
      poll(&descriptor, 1, timeout_us / 1000);
      continue;
    }
    const std::string_view line = text.substr(0, text.find('\n'));
    if (!line.starts_with('{')) {
      invalid_fixes_.add_sentence(line);
      nmea_solutions_.add_sentence(line);
      datum_.add_sentence(line);
      cold_start_.record_sentence(get_host_time_us());
      ubx_solutions_.add_packet(line);
      continue;
    }
    // Also matches DEVICES. libgps sets no flag for the removal of a device.
    if (line.starts_with(R"({"class":"DEVICE)")) {
      cold_start_.record_possible_restart();
    }
    if (!devices_.add_message(line)) {
      continue;
    }
    if ((session.set & PPS_SET) != 0) {
      last_pulse_ = pulse_filter_.add_pulse(
          {convert_to_microseconds(session.pps.real),
           convert_to_microseconds(session.pps.clock) - measure_wall_clock_offset_us()});
    } else if ((session.set & MODE_SET) != 0) {
      report_time_us = get_host_time_us();
      cold_start_.record_report(report_time_us);
      handle_report(session, idle_time_us);
    }
  }
}

void GpsdClient::handle_report(const gps_data_t& session, HostTimeUs earliest_arrival_us) {
  gps_fix_t fix = session.fix;
  // Without a sentence that has a date, the time and the position of an epoch are in two reports.
  if (fix.time.tv_sec > 0 && fix.time.tv_sec <= std::numeric_limits<std::uint32_t>::max()) {
    last_report_time_ = fix.time;
  } else if (nmea_solutions_
                 .find_status({fix.latitude, fix.longitude},
                              convert_to_microseconds(last_report_time_))
                 .is_current) {
    fix.time = last_report_time_;
  }
  if (!has_gnss_fix(fix)) {
    cold_start_.record_missing_fix();
    report_error("the receiver has no GNSS fix in three dimensions" + devices_.format_remedy(),
                 false);
    return;
  }
  GpsdReport report{.unix_time_us = convert_to_microseconds(fix.time),
                    .earliest_arrival_us = earliest_arrival_us,
                    .latest_arrival_us = get_host_time_us(),
                    .wall_clock_offset_us = measure_wall_clock_offset_us()};
  const UbxSolutions::Status status = select_position(fix, ubx_solutions_, report);
  if (status == UbxSolutions::Status::invalid || invalid_fixes_.contains(report.position)) {
    cold_start_.record_missing_fix();
    report_error("the receiver has no GNSS fix: it marks its position as invalid or estimated",
                 false);
    return;
  }
  const NmeaSolutions::Status nmea_status =
      status == UbxSolutions::Status::current
          ? NmeaSolutions::Status{}
          : nmea_solutions_.find_status(report.position, report.unix_time_us);
  if (nmea_status.is_two_dimensional) {
    cold_start_.record_missing_fix();
    report_error(
        fmt::format("the receiver has no GNSS fix in three dimensions: it uses {} satellites",
                    nmea_status.used_satellite_count),
        false);
    return;
  }
  if (const std::string error = devices_.find_error(nmea_status.used_satellite_count);
      !error.empty()) {
    report_error(error, true);
    return;
  }
  // gpsd may report an epoch several times, and a receiver may be faster than 1 Hz or frozen.
  const std::int64_t report_unix_s = get_report_second(convert_to_microseconds(fix.time));
  if (report_unix_s == last_report_unix_s_) {
    return;
  }
  if (status == UbxSolutions::Status::outdated || nmea_status.is_outdated) {
    // A later report of this second usually has the new position.
    handlers_.handle_error("gpsd repeats the position of an earlier second", false);
    return;
  }
  cold_start_.record_fix(report.latest_arrival_us);
  datum_.add_report(report_unix_s, std::data(fix.datum));
  const std::optional<double> datum_offset_m = datum_.find_offset_m();
  if (!datum_offset_m) {
    report_error(
        fmt::format("the receiver states the datum {:?}; set it to WGS 84", datum_.get_name()),
        true);
    return;
  }
  report.position_spread_m += *datum_offset_m;
  report.min_accuracy_m = cold_start_.get_accuracy_m(report.latest_arrival_us);
  const auto result = convert_gpsd_report(settings_, report, last_pulse_);
  if (const auto* sample = std::get_if<GnssDelivery>(&result)) {
    last_report_unix_s_ = report_unix_s;
    deliver_due_sample();
    pending_sample_ = *sample;
    deliver_due_sample();
    // Each change of the rounding skips or repeats a second, so it is never changed back.
    settings_.rounds_time_up =
        settings_.rounds_time_up || is_sample_late(settings_.gnss, report, *sample);
  } else {
    report_error(std::get<std::string>(result), true);
  }
}

int GpsdClient::deliver_due_sample() {
  if (pending_sample_) {
    const std::int64_t remaining_us = pending_sample_->sample_time_us - get_host_time_us();
    if (remaining_us > 0) {
      return static_cast<int>(std::min<std::int64_t>(remaining_us, poll_timeout_us));
    }
    handlers_.handle_sample(*pending_sample_);
    pending_sample_.reset();
  }
  return poll_timeout_us;
}

void GpsdClient::report_error(const std::string& cause, bool has_dropped_sample) {
  const HostTimeUs now_us = get_host_time_us();
  if (!last_warning_time_us_ || now_us - *last_warning_time_us_ >= warning_interval_us) {
    last_warning_time_us_ = now_us;
    spdlog::warn("no GNSS sample: {}", cause);
  }
  handlers_.handle_error(cause, has_dropped_sample);
}

}  // namespace ridgeline
