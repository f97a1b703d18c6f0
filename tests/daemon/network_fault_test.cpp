#include <httplib.h>
#include <netdb.h>
#include <poll.h>

#include <asio/read.hpp>
#include <asio/read_until.hpp>
#include <cstdlib>
#include <filesystem>
#include <iterator>

#include "daemon/cot_sender.hpp"
#include "daemon/fixtures.hpp"
#include "daemon/http_server.hpp"

namespace {

std::atomic<bool> should_fail_accept = false;
constexpr std::string_view dual_stack_name = "dual-stack..invalid";
constexpr std::string_view two_address_name = "two-addresses..invalid";
const std::string second_address = ridgeline::make_private_loopback_address().to_string();
constexpr std::string_view slow_name = "slow..invalid";
std::atomic<bool> is_lookup_blocked = false;
/// Not 0 if a blocked lookup ends during the exit: the number of threads without that lookup.
std::ptrdiff_t thread_count_after_lookup = 0;

std::ptrdiff_t count_threads() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
}

/// Runs after the destructors of all static objects.
[[gnu::destructor]] void finish_blocked_lookup() {
  if (thread_count_after_lookup != 0 &&
      !(is_lookup_blocked.exchange(false) &&
        ridgeline::wait_until([] { return count_threads() <= thread_count_after_lookup; }))) {
    std::_Exit(EXIT_FAILURE);
  }
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" {

decltype(accept) __real_accept;
decltype(getaddrinfo) __real_getaddrinfo;

int __wrap_accept(int descriptor, sockaddr* address, socklen_t* size) {
  if (should_fail_accept.exchange(false)) {
    errno = ENFILE;
    return -1;
  }
  return __real_accept(descriptor, address, size);
}

/// Without a name, the library returns ::1 and 127.0.0.1.
int __wrap_getaddrinfo(const char* name, const char* service, const addrinfo* hints,
                       addrinfo** results) {
  if (name != nullptr && name == two_address_name) {
    const int status = __real_getaddrinfo("127.0.0.1", service, hints, results);
    return status != 0
               ? status
               : __real_getaddrinfo(second_address.c_str(), service, hints, &(*results)->ai_next);
  }
  if (name != nullptr && name == slow_name) {
    is_lookup_blocked = true;
    std::ignore = ridgeline::wait_until([] { return !is_lookup_blocked; });
    is_lookup_blocked = false;
    return EAI_AGAIN;
  }
  return __real_getaddrinfo(name != nullptr && name == dual_stack_name ? nullptr : name, service,
                            hints, results);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

namespace ridgeline {
namespace {

class NetworkFaultTest : public testing::Test {
 public:
  IncidentInfo incident = make_incident();
  FakeRadio radio;
  TemporaryDirectory directory;

  void destroy_sender_during_lookup() {
    const CotSender sender({{true, {std::string(slow_name), 8087}}, std::chrono::seconds(30)},
                           incident, {}, directory.get_path(), radio);
    ASSERT_TRUE(wait_until([] { return is_lookup_blocked.load(); }));
  }
};

TEST_F(NetworkFaultTest, HttpContinuesAfterAFailedAccept) {
  const HttpServer server({{"127.0.0.1", 0}, {}}, incident, radio);
  should_fail_accept = true;
  EXPECT_TRUE(httplib::Client("127.0.0.1", server.get_address().port).Get("/api/view"));
  EXPECT_FALSE(should_fail_accept);
}

TEST_F(NetworkFaultTest, ANameWithAnIpv6AddressReachesAnIpv4Server) {
  asio::io_context io_context;
  asio::ip::tcp::acceptor acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
  acceptor.non_blocking(true);
  const NetworkAddress address{std::string(dual_stack_name), acceptor.local_endpoint().port()};
  EXPECT_TRUE(resolve_host(address).is_v4());
  const CotSender sender({{true, address}, std::chrono::seconds(1)}, incident, {},
                         directory.get_path(), radio);
  asio::ip::tcp::socket stream(io_context);
  asio::error_code error;
  EXPECT_TRUE(wait_until([&] { return !acceptor.accept(stream, error); }));
}

TEST_F(NetworkFaultTest, TheConnectionAfterADrainKeepsTheAddress) {
  asio::io_context io_context;
  asio::ip::tcp::acceptor acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
  acceptor.set_option(asio::socket_base::receive_buffer_size(16'384));
  const std::uint16_t port = acceptor.local_endpoint().port();
  const asio::ip::tcp::acceptor other_acceptor(io_context,
                                               {asio::ip::make_address(second_address), port});
  const CotSender sender({{true, {std::string(two_address_name), port}}, std::chrono::seconds(1)},
                         incident, {}, directory.get_path(), radio);
  asio::ip::tcp::socket stream = acceptor.accept();
  pollfd output_end{stream.native_handle(), POLLRDHUP, 0};
  ASSERT_EQ(poll(&output_end, 1, 200'000), 1);
  std::string text;
  asio::error_code error;
  asio::read(stream, asio::dynamic_buffer(text), error);
  ASSERT_EQ(error, asio::error::eof);
  acceptor.non_blocking(true);
  EXPECT_TRUE(wait_until([&] {
    stream.close();
    text.clear();
    return !acceptor.accept(stream, error) &&
           asio::read_until(stream, asio::dynamic_buffer(text), "</event>", error) > 0 &&
           text.find("-ping") != std::string::npos;
  }));
}

TEST_F(NetworkFaultTest, ANameLookupDoesNotDelayTheExit) {
  destroy_sender_during_lookup();
  EXPECT_TRUE(is_lookup_blocked.exchange(false));
}

TEST_F(NetworkFaultTest, ANameLookupThatFailsDuringTheExitKeepsTheExitStatus) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(
      {
        thread_count_after_lookup = count_threads();
        destroy_sender_during_lookup();
        std::filesystem::remove_all(directory.get_path());
        std::exit(EXIT_SUCCESS);
      },
      testing::ExitedWithCode(EXIT_SUCCESS), "");
}

}  // namespace
}  // namespace ridgeline
