#include <gtest/gtest-spi.h>
#include <httplib.h>

#include "daemon/fixtures.hpp"
#include "daemon/http_server.hpp"

namespace ridgeline {
namespace {

TEST(ExpectedFailureAccessControlTest, ClientWithoutCredentialsReadsNoPosition) {
  const IncidentInfo incident = make_incident();
  FakeRadio radio;
  const HttpServer server({{"127.0.0.1", 0}, {}}, incident, radio);
  httplib::Client client("127.0.0.1", server.get_address().port);
  client.set_read_timeout(std::chrono::seconds(60));
  const httplib::Result result = client.Get("/api/view");
  ASSERT_TRUE(result);
  const bool has_position = result->body.find("latitude_deg") != std::string::npos;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_position), "has_position");
}

}  // namespace
}  // namespace ridgeline
