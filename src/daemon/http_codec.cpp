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

}  // namespace ridgeline
