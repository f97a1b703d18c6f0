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
  /// Deflates a large body, if the current request accepts that. Call it from a handler.
  void compress_body(httplib::Response& response) const;

 private:
  bool accepts_deflate_ = false;
};

/// A body of unknown length is chunked, except in HTTP/1.0.
bool is_chunked_request(const httplib::Request& request);
/// Makes the library write only the head of a response with such a body.
void set_stream_head(const httplib::Request& request, httplib::Response& response,
                     const std::string& content_type);

}  // namespace ridgeline
