#pragma once

#include <chrono>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "daemon/network_address.hpp"

struct gps_data_t;

namespace ridgeline {

/// A connection that receives gpsd's reports and its receivers' own sentences. It opens in the
/// background, and only the calls that take a `timeout` block.
class GpsdConnection {
 public:
  /// Watches only `device_path`, or else all devices and their pulses.
  GpsdConnection(const NetworkAddress& address, std::optional<std::string> device_path);

  /// Returns true once the connection has opened or failed.
  bool wait_for_result(std::chrono::microseconds timeout);
  /// Returns the next complete line, which is valid until the next call, or an empty string.
  std::string_view read_line();
  /// Returns at new input on this connection or on `other`, or after `timeout`.
  void wait_for_input(const std::optional<GpsdConnection>& other,
                      std::chrono::microseconds timeout) const;

  /// Returns libgps's state after the line that `read_line` has just returned.
  [[nodiscard]] const gps_data_t& get_session() const { return *session_; }
  [[nodiscard]] const std::optional<std::string>& get_device_path() const { return device_path_; }
  [[nodiscard]] bool has_failed() const { return !pending_session_.valid() && !session_; }
  /// True if gpsd has confirmed the watch of `get_device_path`.
  [[nodiscard]] bool is_watching() const { return is_watch_confirmed_ && session_; }
  /// True if the last `read_line` found no input, not even a part of a line.
  [[nodiscard]] bool is_idle() const { return is_idle_; }

 private:
  std::optional<std::string> device_path_;
  std::future<std::shared_ptr<gps_data_t>> pending_session_;
  std::shared_ptr<gps_data_t> session_;
  std::vector<char> message_;
  bool is_watch_confirmed_ = false;
  bool is_idle_ = true;
};

}  // namespace ridgeline
