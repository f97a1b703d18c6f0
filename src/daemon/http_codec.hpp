#pragma once

#include <httplib.h>

#include <string>
#include <string_view>

namespace ridgeline {

/// Applies the library's parser, handlers and serializer to bytes in memory. It opens no socket.
class HttpCodec : public httplib::Server {
 public:
  /// Returns the response to the request line and headers in `head`. It is empty if `head` is.
  std::string create_response(std::string_view head);
};

}  // namespace ridgeline
