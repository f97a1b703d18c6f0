#pragma once

#include <httplib.h>

namespace ridgeline {

/// Serves one request per connection, and reads at most 32 KiB of it. The library by itself
/// buffers a line of any length, and any number of headers.
class BoundedHttpServer : public httplib::Server {
 private:
  bool process_and_close_socket(socket_t socket) override;
};

}  // namespace ridgeline
