#pragma once

#include <asio/steady_timer.hpp>
#include <memory>
#include <string>

#include "daemon/cot_stream.hpp"

namespace ridgeline {

/// A second connection to a Cursor on Target server, which carries only a ping. It tests whether
/// the server accepts further connections, and closes one promptly at the end of its input.
class CotProbe {
 public:
  CotProbe(asio::io_context& io_context, const asio::ip::tcp::endpoint& endpoint, std::string ping);
  CotProbe(const CotProbe&) = delete;
  CotProbe& operator=(const CotProbe&) = delete;
  ~CotProbe() { stream_->close_socket({}); }

  [[nodiscard]] bool has_succeeded() const { return stream_->has_drained_promptly(); }
  /// True if the connection has failed before the end of its output.
  [[nodiscard]] bool is_refused() const { return stream_->is_closed() && !stream_->is_draining(); }

 private:
  void schedule_drain();

  std::shared_ptr<CotStream> stream_;
  asio::steady_timer drain_timer_;
};

}  // namespace ridgeline
