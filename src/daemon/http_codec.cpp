#include "daemon/http_codec.hpp"

#include <strings.h>

#include <sstream>

#include "daemon/zlib_stream.hpp"

namespace ridgeline {
namespace {

/// The library has no option to turn off compression or range responses. Its Brotli setting is too
/// slow for a view every second, ranges of different views must not be combined, and its recursive
/// match of a long `Range` value overflows the stack.
constexpr std::string_view encoding_prefix = "Accept-Encoding:";
constexpr std::string_view range_prefix = "Range:";
constexpr std::size_t min_compressed_byte_count = 16'384;
constexpr int compression_level = 1;

bool has_prefix(const std::string& line, std::string_view prefix) {
  return strncasecmp(line.c_str(), prefix.data(), prefix.size()) == 0;
}

/// A coding with a weight does not count, since that may be 0.
bool lists_deflate(std::string codings) {
  std::erase_if(codings, [](char character) { return character == ' ' || character == '\r'; });
  return (',' + codings + ',').find(",deflate,") != std::string::npos;
}

}  // namespace

std::string HttpCodec::create_response(std::string_view head) {
  std::istringstream lines{std::string(head)};
  std::string input;
  accepts_deflate_ = false;
  for (std::string line; std::getline(lines, line);) {
    if (has_prefix(line, encoding_prefix)) {
      accepts_deflate_ = lists_deflate(line.substr(encoding_prefix.size()));
    } else if (!has_prefix(line, range_prefix)) {
      input.append(line).append(lines.eof() ? "" : "\n");
    }
  }
  httplib::detail::BufferStream stream;
  stream.write(input.data(), input.size());
  bool is_closed = false;
  process_request(stream, true, is_closed, nullptr);
  return stream.get_buffer().substr(input.size());
}

void HttpCodec::compress_body(httplib::Response& response) const {
  if (accepts_deflate_ && response.body.size() >= min_compressed_byte_count) {
    const std::vector<std::uint8_t> bytes =
        deflate_bytes(std::as_bytes(std::span(response.body)), compression_level);
    response.body.assign(bytes.begin(), bytes.end());
    response.set_header("Content-Encoding", "deflate");
  }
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
