#include "daemon/bounded_http_server.hpp"

#include <poll.h>

#include <algorithm>

namespace ridgeline {
namespace {

constexpr std::size_t max_request_byte_count = 32'768;

/// Fails each read after `max_request_byte_count` bytes.
class BoundedStream : public httplib::Stream {
 public:
  explicit BoundedStream(httplib::Stream& stream) : stream_(stream) {}

  ssize_t read(char* data, std::size_t size) override {
    if (remaining_byte_count_ == 0) {
      return -1;
    }
    const ssize_t byte_count = stream_.read(data, std::min(size, remaining_byte_count_));
    remaining_byte_count_ -= static_cast<std::size_t>(std::max<ssize_t>(0, byte_count));
    return byte_count;
  }
  ssize_t write(const char* data, std::size_t size) override { return stream_.write(data, size); }
  [[nodiscard]] bool is_readable() const override { return stream_.is_readable(); }
  [[nodiscard]] bool is_writable() const override { return stream_.is_writable(); }
  [[nodiscard]] socket_t socket() const override { return stream_.socket(); }
  void get_remote_ip_and_port(std::string& address, int& port) const override {
    stream_.get_remote_ip_and_port(address, port);
  }
  void get_local_ip_and_port(std::string& address, int& port) const override {
    stream_.get_local_ip_and_port(address, port);
  }

 private:
  httplib::Stream& stream_;
  std::size_t remaining_byte_count_ = max_request_byte_count;
};

}  // namespace

bool BoundedHttpServer::process_and_close_socket(socket_t socket) {
  // This is the library's only exported function that wraps a socket in a stream.
  const bool is_served = httplib::detail::process_client_socket(
      socket, read_timeout_sec_, read_timeout_usec_, write_timeout_sec_, write_timeout_usec_,
      [this](httplib::Stream& stream) {
        pollfd descriptor{stream.socket(), POLLIN, 0};
        BoundedStream bounded_stream(stream);
        bool is_closed = false;
        return poll(&descriptor, 1, static_cast<int>(keep_alive_timeout_sec_ * 1000)) != 0 &&
               process_request(bounded_stream, true, is_closed, nullptr);
      });
  shutdown(socket, SHUT_RDWR);
  httplib::detail::close_socket(socket);
  return is_served;
}

}  // namespace ridgeline
