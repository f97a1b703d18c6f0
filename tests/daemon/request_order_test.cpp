#include <asio/write.hpp>
#include <future>

#include "daemon/bounded_http_server.hpp"
#include "daemon/fixtures.hpp"

namespace {

constexpr std::chrono::milliseconds request_interval{200};
std::atomic<bool> should_stall_query = false;

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" {

decltype(getsockopt) __real_getsockopt;

int __wrap_getsockopt(int descriptor, int level, int name, void* value, socklen_t* size) {
  const int result = __real_getsockopt(descriptor, level, name, value, size);
  if (level == IPPROTO_TCP && name == TCP_INFO && should_stall_query.exchange(false)) {
    std::this_thread::sleep_for(5 * request_interval);
  }
  return result;
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

namespace ridgeline {
namespace {

TEST(RequestOrderTest, AStallWhileTheArrivalTimesAreReadDoesNotReorderRequests) {
  std::promise<void> release;
  const std::future<void> is_released = release.get_future();
  std::atomic<int> request_count = 0;
  std::string methods;
  const BoundedHttpServer server({asio::ip::address_v4::loopback(), 0},
                                 [&](const BoundedHttpServer::Request& request) {
                                   methods += request.head.substr(0, request.head.find('/'));
                                   if (++request_count == 1) {
                                     is_released.wait();
                                   }
                                   return BoundedHttpServer::Response{};
                                 });
  asio::io_context io_context;
  std::vector<asio::ip::tcp::socket> streams;
  for (int count = 0; count < 3; ++count) {
    streams.emplace_back(io_context).connect({asio::ip::address_v4::loopback(), server.get_port()});
  }
  const auto send_request = [&](std::size_t index, const std::string& method) {
    asio::write(streams[index], asio::buffer(method + " / HTTP/1.1\r\n\r\n"));
  };
  send_request(0, "GET");
  EXPECT_TRUE(wait_until([&] { return request_count == 1; }));
  send_request(2, "DELETE");
  std::this_thread::sleep_for(request_interval);
  send_request(1, "PUT");
  should_stall_query = true;
  release.set_value();
  ASSERT_TRUE(wait_until([&] { return request_count == 3; }));
  EXPECT_FALSE(should_stall_query);
  EXPECT_EQ(methods, "GET DELETE PUT ");
}

}  // namespace
}  // namespace ridgeline
