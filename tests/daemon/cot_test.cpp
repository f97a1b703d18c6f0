#include <asio/read.hpp>
#include <asio/read_until.hpp>
#include <pugixml.hpp>

#include "daemon/cot_events.hpp"
#include "daemon/cot_sender.hpp"
#include "daemon/fixtures.hpp"

namespace ridgeline {
namespace {

using testing::HasSubstr;

std::string select_value(const std::string& event, const char* xpath) {
  pugi::xml_document document;
  EXPECT_TRUE(document.load_string(event.c_str())) << event;
  return pugi::xpath_query(xpath).evaluate_string(document);
}

class CotEncoderTest : public testing::Test {
 public:
  IncidentInfo incident = make_incident();
  ViewSnapshot view = make_view();
  CotEncoder encoder{incident, 11'000};
};

TEST_F(CotEncoderTest, CircularErrorOfALiveEntryHoldsUntilItsStaleTime) {
  const std::vector<std::string> events = encoder.encode_view(view);
  ASSERT_EQ(events.size(), 3U);
  EXPECT_EQ(select_value(events[0], "event/@uid"), "ridgeline-1818223200-0");
  EXPECT_EQ(select_value(events[0], "event/@start"), "2027-08-14T06:16:40.000Z");
  EXPECT_EQ(select_value(events[0], "event/@time"), "2027-08-14T06:16:40.000Z");
  EXPECT_EQ(select_value(events[0], "event/@stale"), "2027-08-14T06:16:47.333Z");
  // 54.25 m now, and 1.5 * 7.333 s at 5 m/s.
  EXPECT_EQ(select_value(events[0], "event/point/@ce"), "109.25");
  EXPECT_EQ(select_value(events[0], "event/point/@hae"), "9999999.0");
}

TEST_F(CotEncoderTest, NoEventIsValidBeyondAnAgeOfSixtySeconds) {
  view.entries[0].age_ms = 58'000;
  const std::string event = encoder.encode_view(view)[0];
  EXPECT_EQ(select_value(event, "event/@stale"), "2027-08-14T06:16:41.333Z");
  // The subject may have boarded and be driving at 35 m/s.
  EXPECT_EQ(select_value(event, "event/point/@ce"), "124.25");
}

TEST_F(CotEncoderTest, StaleAndRecoveredEntriesAreStaleOnArrival) {
  const std::vector<std::string> events = encoder.encode_view(view);
  EXPECT_EQ(select_value(events[1], "event/@stale"), "2027-08-14T06:16:40.000Z");
  for (const std::string& event : {events[1], events[2]}) {
    EXPECT_EQ(select_value(event, "event/@stale"), select_value(event, "event/@start"));
  }
  EXPECT_EQ(select_value(events[1], "event/point/@ce"), "3000.00");
  EXPECT_EQ(select_value(events[2], "event/@stale"), select_value(events[2], "event/@time"));
  EXPECT_THAT(select_value(events[2], "event/detail/remarks"), HasSubstr("recovered"));
}

TEST_F(CotEncoderTest, HowDistinguishesPredictionsFromGnssSamples) {
  const std::vector<std::string> events = encoder.encode_view(view);
  EXPECT_EQ(select_value(events[0], "event/@how"), "m-p");
  EXPECT_EQ(select_value(events[1], "event/@how"), "m-g");
}

TEST_F(CotEncoderTest, RosterMarkupStaysText) {
  view.entries[0].has_emergency = true;
  const std::vector<std::string> events = encoder.encode_view(view);
  EXPECT_EQ(select_value(events[0], "event/detail/emergency"), markup_name);
  EXPECT_EQ(select_value(events[1], "event/detail/contact/@callsign"), markup_name);
  EXPECT_THAT(select_value(events[1], "event/detail/remarks"),
              HasSubstr("crew: Crew <7>; role: saw & swamp"));
}

TEST_F(CotEncoderTest, AnAlertOutlivesTheEntryAndIsCancelledInEveryLaterView) {
  view.entries[2].has_emergency = true;
  const std::string alert = encoder.encode_view(view)[0];
  EXPECT_EQ(select_value(alert, "event/@type"), "b-a-o-tbl");
  EXPECT_EQ(select_value(alert, "event/@stale"), "2027-08-14T06:16:47.333Z");
  EXPECT_EQ(select_value(alert, "event/detail/link/@uid"), "ridgeline-1818223200-2");
  view.entries[2].has_emergency = false;
  for (int count = 0; count < 200; ++count) {
    const std::string cancellation = encoder.encode_view(view)[0];
    EXPECT_EQ(select_value(cancellation, "event/@type"), "b-a-o-can");
    EXPECT_EQ(select_value(cancellation, "event/@uid"), select_value(alert, "event/@uid"));
  }
}

TEST_F(CotEncoderTest, CancelsAlertsFromBeforeARestartOnlyForLiveEntries) {
  std::vector<std::string> uids;
  for (int count = 0; count < 60; ++count) {
    for (const std::string& event : encoder.encode_view(view)) {
      if (select_value(event, "event/@type") == "b-a-o-can") {
        uids.push_back(select_value(event, "event/@uid"));
      }
    }
  }
  EXPECT_THAT(uids, testing::ElementsAre("ridgeline-1818223200-0-9-1-1"));
}

TEST_F(CotEncoderTest, APlaceholderAlertIsLabelledAndReplacedByTheFirstPosition) {
  view.entries[1].has_emergency = true;
  const std::string alert = encoder.encode_view(view)[0];
  EXPECT_EQ(select_value(alert, "event/point/@lat"), "39.5000000");
  EXPECT_THAT(select_value(alert, "event/detail/contact/@callsign"), HasSubstr("POSITION UNKNOWN"));
  view.entries[1].status = EntryStatus::live;
  const std::vector<std::string> events = encoder.encode_view(view);
  EXPECT_EQ(select_value(events[0], "event/@type"), "b-a-o-can");
  EXPECT_EQ(select_value(events[1], "event/detail/contact/@callsign"), "Radio 1-Alert");
  EXPECT_EQ(select_value(encoder.encode_view(view)[0], "event/@type"), "b-a-o-tbl");
}

TEST_F(CotEncoderTest, AnAlertWithoutAPositionClaimsNone) {
  view.entries[1].has_emergency = true;
  EXPECT_EQ(select_value(encoder.encode_view(view)[0], "event/point/@ce"), "9999999.0");
}

class CotSenderTest : public testing::Test {
 public:
  IncidentInfo incident = make_incident();
  FakeRadio radio;
  asio::io_context io_context;
  asio::ip::address loopback = asio::ip::address_v4::loopback();
};

TEST_F(CotSenderTest, SendsOneDatagramPerEventAcrossBursts) {
  incident.roster.resize(40);
  radio.view.entries.assign(40, radio.view.entries[0]);
  asio::ip::udp::socket socket(io_context, {loopback, 0});
  const CotSender sender({false, {"127.0.0.1", socket.local_endpoint().port()}},
                         std::chrono::seconds(30), incident, radio);
  for (int radio_id = 0; radio_id < 40; ++radio_id) {
    ASSERT_TRUE(wait_until([&] { return socket.available() > 0; }));
    std::string event(1500, '\0');
    event.resize(socket.receive(asio::buffer(event)));
    EXPECT_EQ(select_value(event, "event/@uid"),
              "ridgeline-1818223200-" + std::to_string(radio_id));
  }
}

TEST_F(CotSenderTest, ReconnectsAndStartsEachConnectionWithAWholeEvent) {
  asio::ip::tcp::acceptor acceptor(io_context, {loopback, 0});
  acceptor.non_blocking(true);
  const CotSender sender({true, {"127.0.0.1", acceptor.local_endpoint().port()}},
                         std::chrono::milliseconds(200), incident, radio);
  for (int connection_index = 0; connection_index < 2; ++connection_index) {
    asio::ip::tcp::socket stream(io_context);
    ASSERT_TRUE(wait_until([&] {
      asio::error_code error;
      return !acceptor.accept(stream, error);
    }));
    std::string text;
    text.resize(asio::read_until(stream, asio::dynamic_buffer(text), "</event>"));
    EXPECT_EQ(select_value(text, "event/@uid"), "ridgeline-1818223200-0-ping");
    EXPECT_LT(text.size(), 1024U);
  }
}

TEST_F(CotSenderTest, ATimedOutConnectionDiscardsItsQueuedEvents) {
  incident.roster.resize(400);
  radio.view.entries.assign(400, radio.view.entries[0]);
  asio::ip::tcp::acceptor acceptor(io_context, {loopback, 0});
  acceptor.set_option(asio::socket_base::receive_buffer_size(4096));
  const CotSender sender({true, {"127.0.0.1", acceptor.local_endpoint().port()}},
                         std::chrono::milliseconds(100), incident, radio);
  asio::ip::tcp::socket stalled_stream = acceptor.accept();
  const asio::ip::tcp::socket next_stream = acceptor.accept();
  std::string text;
  asio::error_code error;
  asio::read(stalled_stream, asio::dynamic_buffer(text), error);
  EXPECT_EQ(error, asio::error::connection_reset);
  ASSERT_LT(text.size(), 16'384U);
  EXPECT_THAT(text, HasSubstr("a-f-G-U-C"));
}

}  // namespace
}  // namespace ridgeline
