#include "daemon/cot_probe.hpp"

#include <utility>

namespace ridgeline {

CotProbe::CotProbe(asio::io_context& io_context, const asio::ip::tcp::endpoint& endpoint,
                   std::string ping)
    : stream_(std::make_shared<CotStream>(
          io_context, CotStream::Handlers{[](const asio::error_code& /*error*/) {},
                                          [this] { schedule_drain(); }, [] {}})),
      drain_timer_(io_context) {
  stream_->connect_socket({endpoint}, std::move(ping));
}

void CotProbe::schedule_drain() {
  drain_timer_.expires_after(CotStream::first_view_delay);
  drain_timer_.async_wait([stream = stream_](const asio::error_code& error) {
    if (!error && !stream->is_closed()) {
      stream->drain_output();
    }
  });
}

}  // namespace ridgeline
