#include <gtest/gtest-spi.h>
#include <linux/filter.h>
#include <sys/socket.h>

#include <asio/read.hpp>
#include <asio/read_until.hpp>
#include <map>
#include <pugixml.hpp>

#include "daemon/cot_events.hpp"
#include "daemon/cot_sender.hpp"
#include "daemon/fixtures.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const std::string uid_prefix = "ridgeline.0123abcd";

std::string select_value(const std::string& event, const char* xpath) {
  pugi::xml_document document;
  EXPECT_TRUE(document.load_string(event.c_str())) << event;
  return pugi::xpath_query(xpath).evaluate_string(document);
}

class CotEncoderTest : public testing::Test {
 public:
  IncidentInfo incident = make_incident();
  ViewSnapshot view = make_view();
  CotEncoder encoder{incident, 11'000, {uid_prefix}};
};

/// Applies views to a model of a TAK client, which holds one alert per uid until its cancellation.
class CotAlertTest : public CotEncoderTest {
 public:
  void send_view(CotEncoder& sender) {
    for (const std::string& event : sender.encode_view(view)) {
      const std::string type = select_value(event, "event/@type");
      if (type == "b-a-o-tbl") {
        alert_latitudes[select_value(event, "event/@uid")] =
            select_value(event, "event/point/@lat");
      } else if (type == "b-a-o-can") {
        alert_latitudes.erase(select_value(event, "event/@uid"));
      }
    }
  }

  CotEncoder restarted_encoder{incident, 11'000, {uid_prefix}};
  /// The client's alerts, by uid.
  std::map<std::string, std::string> alert_latitudes;
  const std::pair<const std::string, std::string> located_alert{
      "ridgeline.0123abcd-1818223200-2-9-1-1", "39.5090070"};
  const std::pair<const std::string, std::string> placeholder_alert{
      "ridgeline.0123abcd-1818223200-2-unlocated-9-1-1", "39.5000000"};
};

TEST_F(CotEncoderTest, CircularErrorOfALiveEntryHoldsUntilItsStaleTime) {
  const std::vector<std::string> events = encoder.encode_view(view);
  ASSERT_EQ(events.size(), 3U);
  EXPECT_EQ(select_value(events[0], "event/@uid"), "ridgeline.0123abcd-1818223200-0");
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
  EXPECT_EQ(select_value(alert, "event/detail/link/@uid"), "ridgeline.0123abcd-1818223200-2");
  view.entries[2].has_emergency = false;
  for (int count = 0; count < 200; ++count) {
    const std::string cancellation = encoder.encode_view(view)[0];
    EXPECT_EQ(select_value(cancellation, "event/@type"), "b-a-o-can");
    EXPECT_EQ(select_value(cancellation, "event/@uid"), select_value(alert, "event/@uid"));
  }
}

TEST_F(CotEncoderTest, RepeatsPrecautionaryCancellationsOnceInSixtyViews) {
  view.entries[3].status = EntryStatus::live;
  encoder.encode_view(view);
  view.uptime_us += 120 * microseconds_per_second;
  for (const std::size_t radio_id : {0U, 2U, 3U}) {
    view.entries[radio_id].flag_version = 1;
  }
  encoder.encode_view(view);
  std::vector<std::string> uids;
  for (int count = 0; count < 60; ++count) {
    for (const std::string& event : encoder.encode_view(view)) {
      if (select_value(event, "event[starts-with(@uid, 'ridgeline.0123abcd')]/@type") ==
          "b-a-o-can") {
        uids.push_back(select_value(event, "substring-after(event/@uid, '1818223200-')"));
      }
    }
  }
  EXPECT_THAT(uids,
              testing::UnorderedElementsAre("0-9-1-1", "0-unlocated-9-1-1", "2-9-1-1",
                                            "2-unlocated-9-1-1", "3-9-1-1", "3-unlocated-9-1-1"));
}

TEST_F(CotAlertTest, APlaceholderIsRaisedAtOnceAndReplacedByTheFirstPosition) {
  view.entries[2].has_emergency = true;
  view.entries[2].status = EntryStatus::unknown;
  send_view(encoder);
  EXPECT_THAT(alert_latitudes, ElementsAre(placeholder_alert));
  view.entries[2].status = EntryStatus::live;
  send_view(encoder);
  EXPECT_THAT(alert_latitudes, ElementsAre(located_alert));
}

TEST_F(CotAlertTest, ARestartDoesNotMoveOrCancelAnActiveAlert) {
  view.entries[2].has_emergency = true;
  send_view(encoder);
  // Empty storage: neither the flag nor the position is known.
  view.entries[2] = {};
  for (int count = 0; count < 60; ++count) {
    send_view(restarted_encoder);
  }
  EXPECT_THAT(alert_latitudes, ElementsAre(located_alert));
  view.entries[2].has_emergency = true;
  send_view(restarted_encoder);
  EXPECT_THAT(alert_latitudes, ElementsAre(located_alert, placeholder_alert));
  view.entries[2] = make_view().entries[3];
  view.entries[2].has_emergency = true;
  send_view(restarted_encoder);
  EXPECT_THAT(alert_latitudes, ElementsAre(located_alert));
}

TEST_F(CotAlertTest, AClearWithoutAPositionCancelsTheAlertFromBeforeARestart) {
  view.entries[2].has_emergency = true;
  send_view(encoder);
  view.entries[2].status = EntryStatus::unknown;
  send_view(restarted_encoder);
  view.entries[2].has_emergency = false;
  send_view(restarted_encoder);
  EXPECT_THAT(alert_latitudes, IsEmpty());
}

TEST_F(CotAlertTest, OnlyAReceivedClearCancelsTheAlertsFromBeforeARestart) {
  view.entries[3].status = EntryStatus::live;
  for (const EntryStatus status :
       {EntryStatus::unknown, EntryStatus::live, EntryStatus::stale, EntryStatus::recovered}) {
    alert_latitudes = {located_alert, placeholder_alert};
    CotEncoder sender(incident, 11'000, {uid_prefix});
    view.entries[2].status = status;
    view.entries[2].flag_version = 0;
    send_view(sender);
    view.uptime_us += 3600 * microseconds_per_second;
    send_view(sender);
    EXPECT_THAT(alert_latitudes, ElementsAre(located_alert, placeholder_alert));
    view.entries[2].flag_version = 1;
    send_view(sender);
    EXPECT_THAT(alert_latitudes, IsEmpty());
  }
}

TEST_F(CotAlertTest, AClearWithoutItsRaiseCancelsOnlyAfterTwoMinutesWithANeighbor) {
  send_view(restarted_encoder);
  alert_latitudes = {located_alert};
  view.entries[2].flag_version = 1;
  for (const EntryStatus status :
       {EntryStatus::recovered, EntryStatus::recovered, EntryStatus::live}) {
    view.entries[3].status = status;
    send_view(restarted_encoder);
    EXPECT_THAT(alert_latitudes, ElementsAre(located_alert));
    view.uptime_us += 120 * microseconds_per_second;
  }
  send_view(restarted_encoder);
  EXPECT_THAT(alert_latitudes, IsEmpty());
}

TEST_F(CotAlertTest, TheClearOfAnUnsentRaiseCancelsAtOnceAlsoTheUidOfAnEarlierRelease) {
  alert_latitudes = {located_alert,
                     {"ridgeline-1818223200-2-9-1-1", ""},
                     {"ridgeline.01a39bf7-1818223200-2-9-1-1", ""}};
  view.entries[2].has_emergency = true;
  restarted_encoder.observe_view(view);
  view.entries[2].has_emergency = false;
  send_view(restarted_encoder);
  EXPECT_THAT(alert_latitudes, IsEmpty());
}

/// Restarts a sender whose state directory may be kept, restored or lost.
class CotRestartTest : public CotAlertTest {
 public:
  CotRestartTest() { view.entries[3].status = EntryStatus::live; }

  /// Sets the flag of radio 2. An odd `version` is a raise.
  void set_flag(std::uint64_t version) {
    view.entries[2].has_emergency = version % 2 == 1;
    view.entries[2].flag_version = version;
  }
  /// Boots a sender, and sends two views that are 120 s apart.
  void run_sender() {
    CotHistoryStore store(directory.get_path(), "incident");
    CotHistory history = store.load().value_or(CotHistory{key_prefix});
    history.set_uid_prefix(key_prefix);
    CotEncoder sender(incident, 11'000, history);
    send_view(sender);
    view.uptime_us += 120 * microseconds_per_second;
    send_view(sender);
    ASSERT_TRUE(wait_until([&] {
      store.flush(sender.get_history());
      return store.load() == sender.get_history();
    }));
  }
  void save_backup() const { std::filesystem::copy_file(path, backup_path); }
  void restore_backup() const { std::filesystem::rename(backup_path, path); }

  std::string key_prefix = uid_prefix;
  TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / CotHistoryStore::file_name;
  const std::filesystem::path backup_path = directory.get_path() / "backup";
};

TEST_F(CotRestartTest, OnlyALaterClearCancelsAnAlertWhoseRaiseEveryRadioHasLost) {
  set_flag(3);
  run_sender();
  for (const std::uint64_t version : {0U, 1U, 2U}) {
    set_flag(version);
    run_sender();
    EXPECT_THAT(alert_latitudes, ElementsAre(located_alert)) << "version=" << version;
  }
  alert_latitudes.clear();
  run_sender();
  EXPECT_THAT(alert_latitudes, ElementsAre(located_alert)) << "a new client gets it too";
  view.entries[3].status = EntryStatus::stale;
  set_flag(4);
  run_sender();
  EXPECT_THAT(alert_latitudes, IsEmpty());
}

TEST_F(CotRestartTest, ACancellationIsRepeatedAfterARestart) {
  for (const std::uint64_t version : {1U, 2U}) {
    set_flag(version);
    run_sender();
  }
  alert_latitudes = {located_alert};
  view.entries[3].status = EntryStatus::stale;
  run_sender();
  EXPECT_THAT(alert_latitudes, IsEmpty());
}

TEST_F(CotRestartTest, AnOldRecordNeitherMovesNorCancelsTheAlertOfAnotherSender) {
  view.entries[2].estimate = {};
  view.entries[2].status = EntryStatus::live;
  view.entries[3].status = view.entries[0].status = EntryStatus::stale;
  for (const std::uint64_t version : {1U, 2U}) {
    set_flag(version);
    run_sender();
    alert_latitudes = {located_alert};
    view.host_unix_time_us += 61 * microseconds_per_second;
    view.entries[2].status = EntryStatus::unknown;
    run_sender();
    EXPECT_THAT(alert_latitudes, testing::Contains(located_alert)) << "version=" << version;
  }
}

TEST_F(CotRestartTest, AfterAChangeOfTheKeyAnAlertMovesToTheNewUidAndAnyClearCancelsIt) {
  key_prefix = "ridgeline.ffffffff";
  // A raise in the first view of a new history would count as one of an earlier release.
  for (const std::uint64_t version : {999U, 1000U, 1001U}) {
    set_flag(version);
    run_sender();
  }
  key_prefix = uid_prefix;
  set_flag(0);
  run_sender();
  EXPECT_THAT(alert_latitudes, ElementsAre(located_alert));
  set_flag(2);
  run_sender();
  EXPECT_THAT(alert_latitudes, IsEmpty());
}

TEST_F(CotRestartTest, AClearThatOutlastsAChangeOfTheKeyCancelsOnlyAnEarlierRaise) {
  for (const std::uint64_t stored_version : {1000U, 1002U}) {
    std::filesystem::remove(path);
    key_prefix = "ridgeline.ffffffff";
    set_flag(1001);
    run_sender();
    key_prefix = uid_prefix;
    set_flag(stored_version);
    for (int boot_index = 0; boot_index < 2; ++boot_index) {
      run_sender();
      EXPECT_EQ(alert_latitudes.size(), stored_version < 1001 ? 1U : 0U) << stored_version;
    }
    set_flag(1002);
    run_sender();
    EXPECT_THAT(alert_latitudes, IsEmpty());
  }
}

TEST_F(CotRestartTest, AfterAnUpgradeAnAlertReplacesThatOfTheEarlierRelease) {
  alert_latitudes = {{"ridgeline.01a39bf7-1818223200-2-9-1-1", ""}};
  set_flag(1);
  run_sender();
  EXPECT_THAT(alert_latitudes, ElementsAre(located_alert));
}

TEST_F(CotRestartTest, ARestoredCancellationIsNotRepeated) {
  for (const std::uint64_t version : {1U, 2U}) {
    set_flag(version);
    run_sender();
  }
  save_backup();
  set_flag(3);
  run_sender();
  restore_backup();
  set_flag(2);
  run_sender();
  run_sender();
  EXPECT_THAT(alert_latitudes, ElementsAre(located_alert));
  set_flag(4);
  run_sender();
  EXPECT_THAT(alert_latitudes, IsEmpty());
}

TEST_F(CotRestartTest, AnAlertKeepsItsUidAndPointUntilThePositionReturns) {
  set_flag(1);
  run_sender();
  alert_latitudes.clear();
  view.entries[2].status = EntryStatus::unknown;
  view.withheld_positions[2] = {0, 50'000};
  run_sender();
  EXPECT_THAT(alert_latitudes, ElementsAre(located_alert));
}

TEST_F(CotRestartTest, ARestoredFileDoesNotMoveAnAlertBack) {
  set_flag(1);
  view.entries[2].estimate = {};
  run_sender();
  save_backup();
  view.entries[2].estimate = make_view().entries[2].estimate;
  run_sender();
  restore_backup();
  view.entries[2].status = EntryStatus::unknown;
  run_sender();
  EXPECT_THAT(alert_latitudes, testing::Contains(located_alert));
}

TEST_F(CotRestartTest, ARestoredRaiseWithARecordedClearSendsAnAlertOnlyOnceItIsConfirmed) {
  for (const std::uint64_t version : {1U, 2U}) {
    set_flag(version);
    run_sender();
  }
  set_flag(1);
  view.restored_raises = {2};
  run_sender();
  run_sender();
  EXPECT_THAT(alert_latitudes, IsEmpty());
  view.restored_raises.clear();
  run_sender();
  EXPECT_THAT(alert_latitudes, ElementsAre(located_alert));
}

TEST_F(CotRestartTest, ARestoredRaiseWithoutALaterClearSendsAnAlert) {
  view.restored_raises = {2};
  for (const std::uint64_t version : {1U, 2U, 3U, 1U}) {
    alert_latitudes.clear();
    set_flag(version);
    run_sender();
    EXPECT_EQ(alert_latitudes.size(), version % 2) << "version=" << version;
  }
}

TEST_F(CotRestartTest, OnlyAFileOfALaterVersionPreventsTheStart) {
  set_flag(1);
  run_sender();
  EXPECT_FALSE(CotHistoryStore(directory.get_path(), "another incident").load());
  const CotHistoryStore store(directory.get_path(), "incident");
  for (const char* text : {"", "[]", R"({"version": 0})", R"({"version": null})",
                           R"({"version": 1, "incident": "incident"})"}) {
    directory.write_file(CotHistoryStore::file_name, text);
    EXPECT_FALSE(store.load()) << text;
  }
  directory.write_file(CotHistoryStore::file_name, R"({"version": 2})");
  EXPECT_THROW(std::ignore = store.load(), InputError);
}

using ExpectedFailureCotTest = CotRestartTest;

TEST_F(ExpectedFailureCotTest, AnOldClearCancelsNoAlertOfWhichEveryRecordIsLost) {
  set_flag(3);
  run_sender();
  std::filesystem::remove(path);
  set_flag(2);
  run_sender();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(alert_latitudes.size(), 1U), "alert_latitudes");
}

TEST_F(ExpectedFailureCotTest, ANeighborsClearFromBeforeAChangeOfTheKeyCancelsNoLaterRaise) {
  key_prefix = "ridgeline.ffffffff";
  set_flag(3);
  run_sender();
  key_prefix = uid_prefix;
  for (const std::uint64_t version : {0U, 2U}) {
    set_flag(version);
    run_sender();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(alert_latitudes.size(), 1U), "alert_latitudes");
}

TEST_F(ExpectedFailureCotTest, AStoredRaiseWhoseClearIsInNeitherFileSendsNoAlert) {
  set_flag(1);
  run_sender();
  save_backup();
  set_flag(2);
  run_sender();
  restore_backup();
  set_flag(1);
  view.restored_raises = {2};
  run_sender();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(alert_latitudes, IsEmpty()), "alert_latitudes");
}

TEST_F(ExpectedFailureCotTest, ASenderThatHasLostItsHistoryAddsNoSecondAlert) {
  set_flag(1);
  run_sender();
  std::filesystem::remove(path);
  view.entries[2].status = EntryStatus::unknown;
  run_sender();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(alert_latitudes.size(), 1U), "alert_latitudes");
}

TEST_F(ExpectedFailureCotTest, ASenderThatWasDownForAMinuteAddsNoSecondAlert) {
  set_flag(1);
  run_sender();
  view.host_unix_time_us += 61 * microseconds_per_second;
  view.entries[2].status = EntryStatus::unknown;
  run_sender();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(alert_latitudes.size(), 1U), "alert_latitudes");
}

TEST_F(CotEncoderTest, AnAlertWithoutAPositionClaimsNone) {
  view.entries[1].has_emergency = true;
  const std::string alert = encoder.encode_view(view)[0];
  EXPECT_EQ(select_value(alert, "event/point/@ce"), "9999999.0");
  EXPECT_THAT(select_value(alert, "event/detail/contact/@callsign"), HasSubstr("POSITION UNKNOWN"));
}

class CotSenderTest : public testing::Test {
 public:
  CotSender start_sender(bool is_tcp, std::uint16_t port, std::chrono::milliseconds period,
                         RadioService& service) const {
    return {{{is_tcp, {loopback.to_string(), port}}, period},
            incident,
            {1},
            directory.get_path(),
            service};
  }

  /// Returns false unless the non-blocking `acceptor` has a connection other than a probe.
  static bool accept_stream(asio::ip::tcp::acceptor& acceptor, asio::ip::tcp::socket& stream) {
    for (asio::error_code error; !acceptor.accept(stream, error); stream.close()) {
      std::string text(1024, '\0');
      text.resize(stream.receive(asio::buffer(text), asio::socket_base::message_peek, error));
      if (text.find("-probe") == std::string::npos) {
        return true;
      }
    }
    return false;
  }

  IncidentInfo incident = make_incident();
  FakeRadio radio;
  TemporaryDirectory directory;
  asio::io_context io_context;
  asio::ip::address loopback = make_private_loopback_address();
};

TEST_F(CotSenderTest, SendsOneDatagramPerEventAcrossBursts) {
  incident.roster.resize(40);
  radio.view.entries.assign(40, radio.view.entries[0]);
  asio::ip::udp::socket socket(io_context, {loopback, 0});
  const CotSender sender =
      start_sender(false, socket.local_endpoint().port(), std::chrono::seconds(30), radio);
  for (int radio_id = 0; radio_id < 40; ++radio_id) {
    ASSERT_TRUE(wait_until([&] { return socket.available() > 0; }));
    std::string event(1500, '\0');
    event.resize(socket.receive(asio::buffer(event)));
    EXPECT_EQ(select_value(event, "event/@uid"),
              "ridgeline.29ae69ef-1818223200-" + std::to_string(radio_id));
  }
}

TEST_F(CotSenderTest, SendsTheClearOfARecordedRaiseBeforeItsExit) {
  CotHistoryStore store(directory.get_path(), format_incident_id(incident));
  ASSERT_TRUE(wait_until([&] {
    store.flush({format_uid_prefix(incident, {1}), {}, {{2, {.flag_version = 1}}}});
    return store.load().has_value();
  }));
  radio.view.entries[2].flag_version = 2;
  asio::ip::tcp::acceptor acceptor(io_context, {loopback, 0});
  asio::ip::tcp::socket stream(io_context);
  std::string text;
  {
    const CotSender sender =
        start_sender(true, acceptor.local_endpoint().port(), std::chrono::seconds(30), radio);
    acceptor.accept(stream);
    asio::read_until(stream, asio::dynamic_buffer(text), "</event>");
  }
  asio::error_code error;
  asio::read(stream, asio::dynamic_buffer(text), error);
  EXPECT_THAT(text, HasSubstr("b-a-o-can"));
}

TEST_F(CotSenderTest, SendsAWholeViewOnAConnectionThatItOpensAtItsExit) {
  for (MapEntry& entry : radio.view.entries) {
    entry.has_emergency = true;
  }
  asio::ip::tcp::acceptor acceptor(io_context, {loopback, 0});
  start_sender(true, acceptor.local_endpoint().port(), std::chrono::seconds(30), radio);
  asio::ip::tcp::socket stream = acceptor.accept();
  std::string text;
  asio::error_code error;
  asio::read(stream, asio::dynamic_buffer(text), error);
  EXPECT_THAT(text, HasSubstr("1818223200-3-9-1-1"));
}

TEST_F(CotSenderTest, ReconnectsAndStartsEachConnectionWithAWholeEvent) {
  asio::ip::tcp::acceptor acceptor(io_context, {loopback, 0});
  acceptor.non_blocking(true);
  const CotSender sender =
      start_sender(true, acceptor.local_endpoint().port(), std::chrono::milliseconds(200), radio);
  for (int connection_index = 0; connection_index < 2; ++connection_index) {
    asio::ip::tcp::socket stream(io_context);
    ASSERT_TRUE(wait_until([&] { return accept_stream(acceptor, stream); }));
    std::string text;
    text.resize(asio::read_until(stream, asio::dynamic_buffer(text), "</event>"));
    EXPECT_EQ(select_value(text, "event/@uid"), "ridgeline.0766aa01-1818223200-0-ping");
    EXPECT_LT(text.size(), 1024U);
  }
}

TEST_F(CotSenderTest, AStalledReaderKeepsItsConnectionAndGetsNoBacklog) {
  /// Takes each view one second after the previous one.
  struct CountingRadio : FakeRadio {
    ViewSnapshot get_view() override {
      ++view_count;
      view.host_unix_time_us += microseconds_per_second;
      return view;
    }
    std::atomic<int> view_count = 0;
  } counting_radio;
  incident.roster.resize(400);
  counting_radio.view.entries.assign(400, radio.view.entries[0]);
  asio::ip::tcp::acceptor acceptor(io_context, {loopback, 0});
  acceptor.set_option(asio::socket_base::receive_buffer_size(32'768));
  constexpr std::chrono::milliseconds period(200);
  const CotSender sender =
      start_sender(true, acceptor.local_endpoint().port(), period, counting_radio);
  asio::ip::tcp::socket stream = acceptor.accept();
  // The ping and the first view, which exceeds the receive buffer.
  ASSERT_TRUE(wait_until([&] { return counting_radio.view_count >= 2; }));
  std::this_thread::sleep_for(period * 10);
  ASSERT_TRUE(wait_until([&] { return counting_radio.view_count >= 10; }));
  const std::string stall_end_time =
      format_utc_time((test_start_unix_s + 1000 + counting_radio.view_count) * 1000);

  // The view after the first one was taken when the stall had ended.
  std::string text;
  for (int event_index = 0; event_index < 401; ++event_index) {
    text.erase(0, asio::read_until(stream, asio::dynamic_buffer(text), "</event>"));
  }
  text.resize(asio::read_until(stream, asio::dynamic_buffer(text), "</event>"));
  EXPECT_GE(select_value(text, "event/@time"), stall_end_time);
  acceptor.non_blocking(true);
  asio::ip::tcp::socket second_stream(io_context);
  EXPECT_FALSE(accept_stream(acceptor, second_stream));
}

TEST_F(CotSenderTest, AnUnreachablePeerIsResetAndItsQueuedEventsAreDiscarded) {
  asio::ip::tcp::acceptor acceptor(io_context, {loopback, 0});
  const CotSender sender =
      start_sender(true, acceptor.local_endpoint().port(), std::chrono::milliseconds(100), radio);
  asio::ip::tcp::socket stream = acceptor.accept();
  // Simulates a network outage: this socket drops every segment before TCP acknowledges it.
  sock_filter drop_instruction{BPF_RET | BPF_K, 0, 0, 0};
  const sock_fprog filter{1, &drop_instruction};
  ASSERT_EQ(
      setsockopt(stream.native_handle(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
  acceptor.non_blocking(true);
  asio::ip::tcp::socket next_stream(io_context);
  asio::error_code error;
  ASSERT_TRUE(wait_until([&] { return accept_stream(acceptor, next_stream); }));

  const std::size_t received_byte_count = stream.available();
  ASSERT_EQ(
      setsockopt(stream.native_handle(), SOL_SOCKET, SO_DETACH_FILTER, &filter, sizeof(filter)), 0);
  // The filter dropped the reset too. The sender's host answers this byte with another one.
  stream.send(asio::buffer("\n", 1));
  std::string text;
  asio::read(stream, asio::dynamic_buffer(text), error);
  EXPECT_EQ(error, asio::error::connection_reset);
  EXPECT_EQ(text.size(), received_byte_count);
}

}  // namespace
}  // namespace ridgeline
