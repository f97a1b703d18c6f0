#pragma once

#include <ctime>
#include <functional>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>

#include "daemon/cold_start_bound.hpp"
#include "daemon/gpsd_connection.hpp"
#include "daemon/gpsd_conversion.hpp"
#include "daemon/gpsd_devices.hpp"
#include "daemon/invalid_fixes.hpp"
#include "daemon/network_address.hpp"
#include "daemon/nmea_solutions.hpp"
#include "daemon/pulse_filter.hpp"
#include "daemon/receiver_datum.hpp"
#include "daemon/ubx_solutions.hpp"

struct gps_fix_t;

namespace ridgeline {

/// Reads GNSS samples from gpsd on its own thread, and reopens a failed or silent connection.
class GpsdClient {
 public:
  /// They are called on the client's thread.
  struct Handlers {
    std::function<void(const GnssDelivery&)> handle_sample;
    std::function<void(const std::string& cause, bool has_dropped_sample)> handle_error;
    std::function<RadioKind()> get_sample_kind;
  };

  GpsdClient(NetworkAddress address, std::string device_path,
             const GpsdConversionSettings& settings, Handlers handlers);

 private:
  void run(const std::stop_token& stop_token);
  void read_reports(const std::stop_token& stop_token);
  /// Returns the time for which the receiver has made no report, without this process's pauses.
  /// Call before each read.
  std::int64_t measure_silence_us();
  /// Opens `connection` if gpsd has several receivers, and closes it if the selection has changed.
  void select_receiver_connection(std::optional<GpsdConnection>& connection) const;
  /// Returns false if `connection` has no complete line.
  bool read_receiver_line(GpsdConnection& connection);
  /// Call when the following sentences may have another source than the previous ones.
  void reset_sentences();
  /// Tracks devices and pulses. Returns false if `line` names another receiver.
  bool handle_device_message(const gps_data_t& session, std::string_view line);
  void handle_receiver_output(const gps_data_t& session, std::string_view line);
  /// Resets `gsa_deadline_us_` once the sentences have arrived, and drops the sample of a 2D fix.
  void check_pending_sample();
  void report_two_dimensional_fix(const NmeaSolutions::Status& status);
  void handle_report(const gps_data_t& session, HostTimeUs earliest_arrival_us);
  void correct_time_and_status(gps_fix_t& fix);
  /// Widens the bounds of a `report` whose speed or position may be from an earlier epoch.
  void cover_earlier_epoch(GpsdReport& report, bool is_from_packet,
                           const NmeaSolutions::Status& nmea_status) const;
  /// Converts `report` to `pending_sample_`, or reports why it is unusable.
  void queue_sample(const GpsdReport& report, bool is_gsa_pending);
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
  /// The source of `pending_sample_`.
  GpsdReport pending_report_;
  /// The report time of the last delivered sample, or 0.
  std::int64_t last_sample_unix_us_ = 0;
  /// `pending_sample_` waits for the GSA sentences of its epoch until then, and while input is
  /// unread.
  std::optional<HostTimeUs> gsa_deadline_us_;
  /// The last time at which no report was pending. It bounds a report's arrival across a pause.
  HostTimeUs idle_time_us_ = 0;
  HostTimeUs report_time_us_ = 0;
  /// The last call of `measure_silence_us`.
  HostTimeUs loop_time_us_ = 0;
  /// True once any device has sent a sentence or a packet.
  bool has_read_raw_line_ = false;
  /// True once any device has sent an NMEA sentence.
  bool has_read_sentence_ = false;
  /// The second of the first fix since the start or `reset_sentences`.
  std::optional<std::int64_t> first_fix_unix_s_;
  std::optional<GpsdPulse> last_pulse_;
  /// That of the last report with a time, or 0.
  timespec last_report_time_{};
  std::optional<std::int64_t> last_report_unix_s_;
  /// The last second with a report whose NMEA position had the report's time.
  std::optional<std::int64_t> last_current_unix_s_;
  std::optional<HostTimeUs> last_warning_time_us_;
  std::jthread thread_;
};

}  // namespace ridgeline
