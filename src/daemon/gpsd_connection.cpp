#include "daemon/gpsd_connection.hpp"

#include <gps.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <utility>

#include "daemon/detached_task.hpp"

namespace ridgeline {
namespace {

/// Exceeds libgps's buffer, and so every message.
constexpr int message_capacity_bytes = 32 * 1024;

/// Returns null if gpsd refuses the connection. Blocks for minutes if gpsd does not accept it.
std::shared_ptr<gps_data_t> open_session(const NetworkAddress& address) {
  const auto session = std::make_shared<gps_data_t>();
  if (gps_open(address.host.c_str(), std::to_string(address.port).c_str(), session.get()) != 0) {
    return nullptr;
  }
  return {session.get(), [session](gps_data_t* data) { gps_close(data); }};
}

/// Returns false on failure. Raw level 1 adds the receivers' own sentences, and none that gpsd
/// derives from binary packets.
bool send_watch_command(gps_data_t& session, const std::optional<std::string>& device_path) {
  if (!device_path) {
    return gps_stream(&session, WATCH_ENABLE | WATCH_JSON | WATCH_PPS | WATCH_RARE, nullptr) == 0;
  }
  // `gps_stream` would truncate a command with a long path.
  const nlohmann::json watch = {
      {"enable", true}, {"json", true}, {"raw", 1}, {"device", *device_path}};
  return gps_send(&session, "?WATCH=%s;", watch.dump().c_str()) == 0;
}

bool is_watch_of_device(std::string_view line, const std::string& device_path) {
  if (!line.starts_with(R"({"class":"WATCH")")) {
    return false;
  }
  const auto message = nlohmann::json::parse(line, nullptr, false);
  return message.contains("device") && message["device"] == device_path;
}

}  // namespace

GpsdConnection::GpsdConnection(const NetworkAddress& address,
                               std::optional<std::string> device_path)
    : device_path_(std::move(device_path)),
      // `gps_open` cannot be interrupted.
      pending_session_(start_detached_task([address] { return open_session(address); })),
      message_(message_capacity_bytes) {}

bool GpsdConnection::wait_for_result(std::chrono::microseconds timeout) {
  if (pending_session_.valid() && ridgeline::wait_for_result(pending_session_, timeout)) {
    session_ = pending_session_.get();
    if (session_ && !send_watch_command(*session_, device_path_)) {
      session_.reset();
    }
  }
  return !pending_session_.valid();
}

std::string_view GpsdConnection::read_line() {
  is_idle_ = !wait_for_result({}) || !session_ || !gps_waiting(session_.get(), 0);
  if (is_idle_) {
    return {};
  }
  session_->set = 0;
  message_.front() = '\0';
  if (gps_read(session_.get(), message_.data(), message_capacity_bytes - 1) < 0) {
    session_.reset();
    return {};
  }
  const std::string_view text(message_.data());
  // An empty line keeps its terminator, and so differs from no line.
  const std::string_view line = text.substr(0, std::max<std::size_t>(text.find('\n'), 1));
  is_watch_confirmed_ =
      is_watch_confirmed_ || (device_path_ && is_watch_of_device(line, *device_path_));
  return line;
}

// `gps_waiting` does not block while libgps holds the start of a line.
void GpsdConnection::wait_for_input(const std::optional<GpsdConnection>& other,
                                    std::chrono::microseconds timeout) const {
  const auto make_descriptor = [](const gps_data_t* session) {
    return pollfd{session != nullptr ? session->gps_fd : -1, POLLIN, 0};
  };
  std::array descriptors = {make_descriptor(session_.get()),
                            make_descriptor(other ? other->session_.get() : nullptr)};
  poll(descriptors.data(), descriptors.size(),
       static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count()));
}

}  // namespace ridgeline
