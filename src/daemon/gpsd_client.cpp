#include "daemon/gpsd_client.hpp"

#include <fmt/format.h>
#include <gps.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <numbers>
#include <utility>

#include "daemon/nmea_sentence.hpp"

namespace ridgeline {
namespace {

constexpr int poll_timeout_us = 50'000;
constexpr std::chrono::milliseconds reconnect_delay{500};
/// A connection without a report of the receiver for this long is reopened.
constexpr std::int64_t silence_timeout_us = 15 * microseconds_per_second;
/// The thread blocks for at most `poll_timeout_us`, so a longer iteration is a pause.
constexpr std::int64_t min_pause_us = 2 * microseconds_per_second;
/// At 4,800 baud, a GSA sentence and three others take this long.
constexpr std::int64_t max_gsa_delay_us = 600'000;
/// A sample that waits is delivered this long before the end of `gnss.latency_ms`.
constexpr std::int64_t delivery_margin_us = 200'000;
/// A position that gpsd reports with a later time is at most this old.
constexpr std::int64_t max_position_age_us = 4 * microseconds_per_second;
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

}  // namespace

GpsdClient::GpsdClient(NetworkAddress address, std::string device_path,
                       const GpsdConversionSettings& settings, Handlers handlers)
    : address_(std::move(address)),
      settings_(settings),
      handlers_(std::move(handlers)),
      devices_(std::move(device_path)),
      cold_start_(get_host_time_us()) {
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run(stop_token); });
}

void GpsdClient::run(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    devices_.reset_selection();
    read_reports(stop_token);
    if (!stop_token.stop_requested()) {
      report_error("no connection to gpsd at " + format_network_address(address_) +
                       ", or no report from its receiver" + devices_.format_remedy(),
                   false);
      std::this_thread::sleep_for(reconnect_delay);
    }
  }
}

void GpsdClient::read_reports(const std::stop_token& stop_token) {
  GpsdConnection connection(address_, std::nullopt);
  while (!connection.wait_for_result(std::chrono::microseconds(poll_timeout_us))) {
    if (stop_token.stop_requested()) {
      return;
    }
  }
  // A sentence names no device. Among several, the receiver's output comes from this connection.
  std::optional<GpsdConnection> receiver_connection;
  nmea_solutions_.reset_stated_modes();
  idle_time_us_ = report_time_us_ = loop_time_us_ = get_host_time_us();
  while (!stop_token.stop_requested() && !connection.has_failed() &&
         measure_silence_us() < silence_timeout_us) {
    // The confirmation of the watch takes effect before any further sentence of all devices.
    if (receiver_connection && !receiver_connection->is_watching() &&
        read_receiver_line(*receiver_connection)) {
      continue;
    }
    const int timeout_us = deliver_due_sample();
    const HostTimeUs poll_time_us = get_host_time_us();
    if (const std::string_view line = connection.read_line(); !line.empty()) {
      if (handle_device_message(connection.get_session(), line) &&
          !(receiver_connection && receiver_connection->is_watching())) {
        handle_receiver_output(connection.get_session(), line);
      }
      select_receiver_connection(receiver_connection);
    } else if (!receiver_connection || !read_receiver_line(*receiver_connection)) {
      if (gsa_deadline_us_ && poll_time_us >= *gsa_deadline_us_) {
        gsa_deadline_us_.reset();
        deliver_due_sample();
      }
      if (connection.is_idle() && (!receiver_connection || receiver_connection->is_idle())) {
        idle_time_us_ = poll_time_us;
      }
      connection.wait_for_input(receiver_connection, std::chrono::microseconds(timeout_us));
    }
  }
}

std::int64_t GpsdClient::measure_silence_us() {
  const HostTimeUs now_us = get_host_time_us();
  const HostTimeUs previous_us = std::exchange(loop_time_us_, now_us);
  if (now_us - previous_us >= min_pause_us) {
    cold_start_.record_pause(previous_us, now_us);
    report_time_us_ = std::min(now_us, report_time_us_ + now_us - previous_us);
  }
  return now_us - report_time_us_;
}

void GpsdClient::select_receiver_connection(std::optional<GpsdConnection>& connection) const {
  const std::optional<std::string> path = devices_.find_path_among_several();
  if (connection && connection->get_device_path() != path) {
    connection.reset();
  }
  if (!connection && path && has_read_raw_line_) {
    connection.emplace(address_, path);
  }
}

bool GpsdClient::read_receiver_line(GpsdConnection& connection) {
  const bool was_watching = connection.is_watching();
  const std::string_view line = connection.read_line();
  if (was_watching && !line.empty()) {
    handle_receiver_output(connection.get_session(), line);
  } else if (!was_watching && connection.is_watching()) {
    reset_sentences();
  }
  return !line.empty();
}

void GpsdClient::reset_sentences() {
  nmea_solutions_ = {};
  first_fix_unix_s_.reset();
}

bool GpsdClient::handle_device_message(const gps_data_t& session, std::string_view line) {
  if (!line.starts_with('{')) {
    has_read_raw_line_ = true;
    has_read_sentence_ = has_read_sentence_ || line.starts_with('$');
    return true;
  }
  // Also matches DEVICES. libgps sets no flag for the removal of a device.
  if (line.starts_with(R"({"class":"DEVICE)")) {
    cold_start_.record_possible_restart();
    if (line.find(R"("activated":0)") != std::string_view::npos) {
      reset_sentences();
    }
  }
  if (!devices_.add_message(line)) {
    return false;
  }
  if ((session.set & PPS_SET) != 0) {
    last_pulse_ = pulse_filter_.add_pulse(
        {convert_to_microseconds(session.pps.real),
         convert_to_microseconds(session.pps.clock) - measure_wall_clock_offset_us()});
  }
  return true;
}

void GpsdClient::handle_receiver_output(const gps_data_t& session, std::string_view line) {
  if (!line.starts_with('{')) {
    invalid_fixes_.add_sentence(line);
    nmea_solutions_.add_sentence(line);
    datum_.add_sentence(line);
    cold_start_.record_sentence(get_host_time_us());
    if (const NmeaFields fields = split_sentence(line); get_sentence_type(fields) == "RMC") {
      cold_start_.record_receiver_time(get_host_time_us(), parse_time_of_day_s(fields[1]));
    }
    ubx_solutions_.add_packet(line);
    check_pending_sample();
  } else if (line.starts_with(R"({"class":"SKY")")) {
    cold_start_.record_sky_view(get_host_time_us());
  } else if ((session.set & MODE_SET) != 0) {
    report_time_us_ = get_host_time_us();
    cold_start_.record_report(report_time_us_);
    handle_report(session, idle_time_us_);
  }
}

void GpsdClient::check_pending_sample() {
  if (!gsa_deadline_us_) {
    return;
  }
  const NmeaSolutions::Status status =
      nmea_solutions_.find_status(pending_report_.position, pending_report_.unix_time_us);
  if (status.is_gsa_pending) {
    return;
  }
  gsa_deadline_us_.reset();
  if (status.is_two_dimensional) {
    pending_sample_.reset();
    report_two_dimensional_fix(status);
  }
}

void GpsdClient::report_two_dimensional_fix(const NmeaSolutions::Status& status) {
  cold_start_.record_missing_fix();
  report_error(
      fmt::format("the receiver has no GNSS fix in three dimensions: it uses {} satellites",
                  status.used_satellite_count),
      false);
}

void GpsdClient::handle_report(const gps_data_t& session, HostTimeUs earliest_arrival_us) {
  gps_fix_t fix = session.fix;
  correct_time_and_status(fix);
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
    report_two_dimensional_fix(nmea_status);
    return;
  }
  if (const std::string error = devices_.find_error(nmea_status.used_satellite_count);
      !error.empty()) {
    report_error(error, true);
    return;
  }
  if (nmea_status.is_current) {
    last_current_unix_s_ = get_report_second(report.unix_time_us);
  }
  // gpsd may report an epoch several times, and a receiver may be faster than 1 Hz or frozen.
  const std::int64_t report_unix_s = get_report_second(convert_to_microseconds(fix.time));
  if (report_unix_s == last_report_unix_s_) {
    return;
  }
  const std::int64_t position_unix_s = get_report_second(report.unix_time_us - nmea_status.age_us);
  const bool was_reported = nmea_status.age_us > 0 && (position_unix_s == last_current_unix_s_ ||
                                                       position_unix_s == last_report_unix_s_);
  if (status == UbxSolutions::Status::outdated || nmea_status.is_outdated || was_reported ||
      nmea_status.age_us > max_position_age_us) {
    // A later report of this second usually has the new position.
    handlers_.handle_error("gpsd repeats the position of an earlier second", false);
    return;
  }
  cold_start_.record_fix_time(report.latest_arrival_us, report.unix_time_us);
  cold_start_.record_fix(report.latest_arrival_us);
  datum_.add_report(report_unix_s, std::data(fix.datum));
  const std::optional<double> datum_offset_m = datum_.find_offset_m();
  if (!datum_offset_m) {
    report_error(
        fmt::format("the receiver states the datum {:?}; set it to WGS 84", datum_.get_name()),
        true);
    return;
  }
  // The sentences that state the datum or the mode may follow the first report.
  first_fix_unix_s_ = first_fix_unix_s_.value_or(report_unix_s);
  if (report_unix_s == first_fix_unix_s_ && has_read_sentence_) {
    handlers_.handle_error("waiting for a whole cycle of the receiver's sentences", false);
    return;
  }
  report.position_spread_m += *datum_offset_m;
  settings_.kind = handlers_.get_sample_kind();
  cover_earlier_epoch(report, status == UbxSolutions::Status::current, nmea_status);
  report.cold_start_accuracy_m = cold_start_.get_accuracy_m(report.latest_arrival_us);
  queue_sample(report, nmea_status.is_gsa_pending);
}

void GpsdClient::correct_time_and_status(gps_fix_t& fix) {
  // Without a sentence that has a date, the time and the position of an epoch are in two reports.
  if (fix.time.tv_sec > 0 && fix.time.tv_sec <= std::numeric_limits<std::uint32_t>::max()) {
    last_report_time_ = fix.time;
  } else if (nmea_solutions_
                 .find_status({fix.latitude, fix.longitude},
                              convert_to_microseconds(last_report_time_))
                 .is_current) {
    fix.time = last_report_time_;
  }
  // gpsd can keep the status of one dead-reckoned or time-only epoch for good.
  if ((fix.status == STATUS_DR || fix.status == STATUS_TIME) && ubx_solutions_.has_3d_fix()) {
    fix.status = STATUS_GNSSDR;
  }
}

void GpsdClient::cover_earlier_epoch(GpsdReport& report, bool is_from_packet,
                                     const NmeaSolutions::Status& nmea_status) const {
  if (const auto speed = ubx_solutions_.find_speed(); speed && is_from_packet) {
    // gpsd can keep the speed of any earlier epoch.
    report.speed_mps = std::fmax(report.speed_mps,
                                 bound_later_speed_mps(settings_, speed->speed_mps, speed->age_us));
  } else if (is_from_packet || nmea_status.lacks_speed) {
    const std::int64_t interval_us = report.unix_time_us - last_sample_unix_us_;
    report.speed_mps = bound_later_speed_mps(settings_, report.speed_mps, std::abs(interval_us));
  }
  // gpsd may report each position only with the time of the next epoch.
  report = backdate_report(settings_, report, nmea_status.age_us);
}

void GpsdClient::queue_sample(const GpsdReport& report, bool is_gsa_pending) {
  const auto result = convert_gpsd_report(settings_, report, last_pulse_);
  if (const auto* sample = std::get_if<GnssDelivery>(&result)) {
    last_report_unix_s_ = get_report_second(report.unix_time_us);
    gsa_deadline_us_.reset();
    deliver_due_sample();
    pending_sample_ = *sample;
    pending_report_ = report;
    if (is_gsa_pending) {
      gsa_deadline_us_ =
          std::min(report.latest_arrival_us + max_gsa_delay_us,
                   sample->sample_time_us + get_latency_us(settings_.gnss) - delivery_margin_us);
    }
    deliver_due_sample();
  } else {
    report_error(std::get<std::string>(result), true);
  }
}

int GpsdClient::deliver_due_sample() {
  if (pending_sample_) {
    const std::int64_t remaining_us =
        std::max(pending_sample_->sample_time_us, gsa_deadline_us_.value_or(0)) -
        get_host_time_us();
    if (remaining_us > 0 || gsa_deadline_us_) {
      return static_cast<int>(std::clamp<std::int64_t>(remaining_us, 0, poll_timeout_us));
    }
    handlers_.handle_sample(*pending_sample_);
    last_sample_unix_us_ = pending_report_.unix_time_us;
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
