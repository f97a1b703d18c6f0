#include "daemon/http_codec.hpp"

#include <strings.h>

#include <algorithm>
#include <array>
#include <sstream>

namespace ridgeline {
namespace {

/// The library has no option to turn off compression or range responses. Its Brotli setting is too
/// slow for a view every second, ranges of different views must not be combined, and its recursive
/// match of a long `Range` value overflows the stack.
constexpr std::array<std::string_view, 2> ignored_header_prefixes = {"Accept-Encoding:", "Range:"};

std::string remove_ignored_headers(std::string_view head) {
  std::istringstream lines{std::string(head)};
  std::string result;
  for (std::string line; std::getline(lines, line);) {
    if (std::ranges::none_of(ignored_header_prefixes, [&](std::string_view prefix) {
          return strncasecmp(line.c_str(), prefix.data(), prefix.size()) == 0;
        })) {
      result.append(line).append(lines.eof() ? "" : "\n");
    }
  }
  return result;
}

}  // namespace

std::string HttpCodec::create_response(std::string_view head) {
  const std::string input = remove_ignored_headers(head);
  httplib::detail::BufferStream stream;
  stream.write(input.data(), input.size());
  bool is_closed = false;
  process_request(stream, true, is_closed, nullptr);
  return stream.get_buffer().substr(input.size());
}

bool is_chunked_request(const httplib::Request& request) { return request.version != "HTTP/1.0"; }

void set_stream_head(const httplib::Request& request, httplib::Response& response,
                     const std::string& content_type) {
  response.status = 200;
  const auto skip_body = [](std::size_t /*offset*/, httplib::DataSink& /*sink*/) { return false; };
  if (is_chunked_request(request)) {
    response.set_chunked_content_provider(content_type, skip_body);
  } else {
    response.set_content_provider(content_type, skip_body);
  }
}

}  // namespace ridgeline
