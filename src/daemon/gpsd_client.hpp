#pragma once

#include <ctime>
#include <functional>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>

#include "daemon/cold_start_bound.hpp"
#include "daemon/gpsd_conversion.hpp"
#include "daemon/gpsd_devices.hpp"
#include "daemon/invalid_fixes.hpp"
#include "daemon/network_address.hpp"
#include "daemon/nmea_solutions.hpp"
#include "daemon/pulse_filter.hpp"
#include "daemon/receiver_datum.hpp"
#include "daemon/ubx_solutions.hpp"

struct gps_data_t;

namespace ridgeline {

/// Reads GNSS samples from gpsd on its own thread, and reopens a failed or silent connection.
class GpsdClient {
 public:
  /// Both are called on the client's thread.
  struct Handlers {
    std::function<void(const GnssDelivery&)> handle_sample;
    std::function<void(const std::string& cause, bool has_dropped_sample)> handle_error;
  };

  GpsdClient(NetworkAddress address, std::string device_path,
             const GpsdConversionSettings& settings, Handlers handlers);

 private:
  void run(const std::stop_token& stop_token);
  void read_reports(gps_data_t& session, const std::stop_token& stop_token);
  void handle_report(const gps_data_t& session, HostTimeUs earliest_arrival_us);
  /// Delivers `pending_sample_` if its time has come. Returns how long the caller may block.
  int deliver_due_sample();
  void report_error(const std::string& cause, bool has_dropped_sample);

  const NetworkAddress address_;
  GpsdConversionSettings settings_;
  const Handlers handlers_;
  GpsdDevices devices_;
  InvalidFixes invalid_fixes_;
  NmeaSolutions nmea_solutions_;
  ReceiverDatum datum_;
  UbxSolutions ubx_solutions_;
  ColdStartBound cold_start_;
  PulseFilter pulse_filter_;
  std::optional<GnssDelivery> pending_sample_;
  std::optional<GpsdPulse> last_pulse_;
  /// That of the last report with a time, or 0.
  timespec last_report_time_{};
  std::optional<std::int64_t> last_report_unix_s_;
  std::optional<HostTimeUs> last_warning_time_us_;
  std::jthread thread_;
};

}  // namespace ridgeline
