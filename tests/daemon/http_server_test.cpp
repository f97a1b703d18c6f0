#include "daemon/http_server.hpp"

#include <httplib.h>

#include <asio/ip/tcp.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <list>

#include "daemon/fixtures.hpp"
#include "daemon/view_formats.hpp"

namespace ridgeline {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

HttpOptions make_options(std::uint16_t port) {
  HttpOptions options;
  options.address.port = port;
  options.host_names.emplace_back("radio.example");
  return options;
}

class HttpServerTest : public testing::Test {
 public:
  httplib::Response send_request(const char* method, const char* path,
                                 httplib::Headers headers = {}) {
    httplib::Request request;
    request.method = method;
    request.path = path;
    request.headers = std::move(headers);
    const httplib::Result result = httplib::Client("127.0.0.1", port).send(request);
    return result ? *result : httplib::Response();
  }

  /// Opens an event stream that stays open, and returns its text up to `delimiter`.
  std::string open_event_stream(std::string_view delimiter) {
    asio::ip::tcp::socket& stream = streams.emplace_back(io_context);
    stream.connect({asio::ip::address_v4::loopback(), port});
    asio::write(stream,
                asio::buffer(std::string("GET /api/events HTTP/1.1\r\nHost: localhost\r\n\r\n")));
    std::string text;
    asio::read_until(stream, asio::dynamic_buffer(text), delimiter);
    return text;
  }

  IncidentInfo incident = make_incident();
  FakeRadio radio;
  HttpServer server{make_options(0), incident, radio};
  std::uint16_t port = server.get_address().port;
  asio::io_context io_context;
  std::list<asio::ip::tcp::socket> streams;
};

TEST(HttpOptionsTest, DefaultsToLoopback) { EXPECT_EQ(HttpOptions().address.host, "127.0.0.1"); }

TEST_F(HttpServerTest, ServesEachResourceWithItsType) {
  for (const auto& [path, type] :
       std::map<std::string, std::string>{{"/", "text/html"},
                                          {"/api/incident", "application/json"},
                                          {"/api/view", "application/json"},
                                          {"/api/view.bin", "application/octet-stream"},
                                          {"/api/view.geojson", "application/geo+json"},
                                          {"/api/view.gpx", "application/gpx+xml"},
                                          {"/metrics", "text/plain"}}) {
    const httplib::Response response = send_request("GET", path.c_str());
    EXPECT_EQ(response.status, 200) << path;
    EXPECT_THAT(response.get_header_value("Content-Type"), StartsWith(type)) << path;
    EXPECT_EQ(response.get_header_value("Cache-Control"), "no-store") << path;
  }
}

TEST_F(HttpServerTest, ServesFlagVersionsInTheBinaryViewOnlyOnRequest) {
  const std::string first = send_request("GET", "/api/view.bin").body;
  const std::string second = send_request("GET", "/api/view.bin?version=2").body;
  EXPECT_THAT(first, StartsWith("RLV\1"));
  EXPECT_TRUE(decode_view_snapshot(second));
  EXPECT_EQ(second.size() - first.size(), 8 * radio.view.entries.size());
}

TEST_F(HttpServerTest, SendsTheWholeViewUncompressed) {
  const httplib::Response response = send_request(
      "GET", "/api/view", {{"Accept-Encoding", "br, gzip"}, {"Range", "bytes=99999-"}});
  EXPECT_FALSE(response.has_header("Content-Encoding"));
  EXPECT_EQ(response.body, format_view_json(incident, radio.view));
}

TEST_F(HttpServerTest, DeflatesALargeBodyOnlyForAClientThatAcceptsIt) {
  const char* path = "/vendor/leaflet.min.js";
  const httplib::Response plain = send_request("GET", path, {{"Accept-Encoding", "deflate;q=0"}});
  const httplib::Response deflated =
      send_request("GET", path, {{"accept-encoding", "gzip, deflate, br"}});
  EXPECT_FALSE(plain.has_header("Content-Encoding"));
  EXPECT_EQ(deflated.get_header_value("Content-Encoding"), "deflate");
  EXPECT_LT(deflated.get_header_value<std::uint64_t>("Content-Length"), plain.body.size() / 2);
  EXPECT_EQ(deflated.body, plain.body);
}

TEST_F(HttpServerTest, ServesTerrainOnlyIfPresent) {
  EXPECT_EQ(send_request("GET", "/api/terrain").status, 404);
  incident.terrain =
      std::make_shared<ElevationGrid>(ElevationGrid{2, 2, {10, 10}, {}, {1, 2, 3, 4}});
  const HttpServer terrain_server(make_options(0), incident, radio);
  port = terrain_server.get_address().port;
  EXPECT_THAT(send_request("GET", "/api/terrain").body, HasSubstr("[3,4,1,2]"));
}

TEST_F(HttpServerTest, UnknownPathsAndMethodsGetJsonErrors) {
  EXPECT_THAT(send_request("GET", "/%ff/../state.bin").body,
              StartsWith(R"({"error":"no resource)"));
  EXPECT_EQ(send_request("DELETE", "/api/view").status, 405);
}

TEST_F(HttpServerTest, HealthFollowsTheStatistics) {
  EXPECT_EQ(send_request("GET", "/health").status, 503);
  radio.statistics.last_gnss_sample_us = radio.statistics.last_medium_reply_us = 0;
  EXPECT_EQ(send_request("GET", "/health").status, 200);
}

TEST_F(HttpServerTest, RefusesHostNamesThatDnsRebindingWouldUse) {
  for (const char* host : {"other.example", "localhost.other.example:80", "127.0.0.1.example"}) {
    EXPECT_EQ(send_request("GET", "/api/view", {{"Host", host}}).status, 403) << host;
  }
  for (const char* host : {"localhost:8080", "[::1]:80", "127.0.0.2", "Radio.Example:8080"}) {
    EXPECT_EQ(send_request("GET", "/api/view", {{"Host", host}}).status, 200) << host;
  }
}

TEST_F(HttpServerTest, OnlyItsOwnPageOrANonBrowserClientSetsTheEmergencyFlag) {
  for (const char* origin : {"http://other.example", "null", "http://127.0.0.1:1"}) {
    EXPECT_EQ(send_request("PUT", "/api/emergency", {{"Origin", origin}}).status, 403) << origin;
  }
  EXPECT_EQ(send_request("POST", "/api/emergency").status, 405);
  EXPECT_EQ(send_request("GET", "/api/emergency").status, 405);
  EXPECT_FALSE(radio.has_emergency);
  const std::string own_origin = "http://127.0.0.1:" + std::to_string(port);
  EXPECT_EQ(send_request("PUT", "/api/emergency", {{"Origin", own_origin}}).status, 202);
  EXPECT_TRUE(radio.has_emergency);
  EXPECT_EQ(send_request("DELETE", "/api/emergency").status, 202);
  EXPECT_FALSE(radio.has_emergency);
}

TEST_F(HttpServerTest, EmergencyRequestWithADeadlineIsAppliedOnlyBeforeIt) {
  radio.has_emergency = true;
  const auto send_clear = [&](const std::string& query) {
    return send_request("DELETE", ("/api/emergency?" + query).c_str()).status;
  };
  for (const char* query :
       {"boot_id=ab", "deadline_uptime_ms=734513",
        "boot_id=&deadline_uptime_ms=", "boot_id=xy&deadline_uptime_ms=734513",
        "boot_id=ab&deadline_uptime_ms=-1", "boot_id=ab&deadline_uptime_ms=734513.5"}) {
    EXPECT_EQ(send_clear(query), 400) << query;
  }
  EXPECT_EQ(send_clear("boot_id=00000000000000ab&deadline_uptime_ms=734512"), 409);
  EXPECT_EQ(send_clear("boot_id=00000000000000ac&deadline_uptime_ms=734513"), 409);
  EXPECT_TRUE(radio.has_emergency);
  EXPECT_EQ(send_clear("boot_id=00000000000000ab&deadline_uptime_ms=734513"), 202);
  EXPECT_FALSE(radio.has_emergency);
  EXPECT_EQ(send_clear("boot_id=ab&deadline_uptime_ms=9223372036854775807"), 202);
}

TEST_F(HttpServerTest, EventStreamsAreLimitedAndLeaveOtherRequestsWorking) {
  for (int count = 0; count < HttpServer::max_event_stream_count; ++count) {
    EXPECT_THAT(open_event_stream("\n\n"),
                HasSubstr("event: view\ndata: " + format_view_json(incident, radio.view)));
  }
  EXPECT_THAT(open_event_stream("\r\n"), StartsWith("HTTP/1.1 503"));
  EXPECT_EQ(send_request("GET", "/api/view").status, 200);
  streams.clear();
  EXPECT_TRUE(wait_until([&] {
    streams.clear();
    return open_event_stream("\r\n").starts_with("HTTP/1.1 200");
  }));
}

TEST_F(HttpServerTest, StopsReadingAnOversizedRequest) {
  for (const auto& [prefix, repeated_text] : std::map<std::string, std::string>{
           {"GET /", std::string(1024, 'a')},
           {"GET / HTTP/1.1\r\nCookie: ", std::string(1024, 'a')},
           {"GET / HTTP/1.1\r\n", "Cookie: " + std::string(1024, 'a') + "\r\n"}}) {
    std::string request = prefix;
    while (request.size() < (32U << 20U)) {
      request += repeated_text;
    }
    asio::ip::tcp::socket stream(io_context);
    stream.connect({asio::ip::address_v4::loopback(), port});
    asio::error_code error;
    EXPECT_LT(asio::write(stream, asio::buffer(request), error), request.size()) << prefix;
  }
  EXPECT_EQ(send_request("GET", "/api/view", {{"Cookie", std::string(8000, 'a')}}).status, 200);
}

TEST_F(HttpServerTest, ASecondRadioCannotShareThePort) {
  EXPECT_THAT([&] { return HttpServer(make_options(port), incident, radio); },
              throws_input_error("Address already in use"));
}

}  // namespace
}  // namespace ridgeline
