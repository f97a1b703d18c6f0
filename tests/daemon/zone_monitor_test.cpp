#include "daemon/zone_monitor.hpp"

#include <httplib.h>

#include <future>

#include "daemon/fixtures.hpp"
#include "daemon/http_server.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

/// The monitor's thread reads the view while the test changes it.
struct LockedRadio : FakeRadio {
  ViewSnapshot get_view() override {
    ++view_count;
    const std::scoped_lock lock(mutex);
    return view;
  }
  void set_status(RadioId subject, EntryStatus status) {
    const std::scoped_lock lock(mutex);
    view.entries[subject].status = status;
  }

  std::mutex mutex;
  std::atomic<int> view_count = 0;
};

TEST(ZoneMonitorTest, ListsSomeoneOffDutyWhileLiveOrLastSeenAtTheZone) {
  // Radio 0 is live inside the zone, 1 has no position, and the circles of 2 and 3 meet the zone.
  IncidentInfo incident = make_incident();
  incident.roster[0].duty = incident.roster[2].duty = Duty::off_shift;
  incident.roster[1].duty = incident.roster[3].duty = Duty::spare;
  const Zone zone{"a",
                  "A",
                  ZoneKind::danger,
                  {unproject_corners({{500, -900}, {2000, 0}, {500, 900}}, incident.origin)}};
  LockedRadio radio;
  ZoneMonitor monitor(std::make_shared<ZoneStore>(testing::TempDir() + "absent-zones",
                                                  incident.origin, std::vector{zone}),
                      incident, radio);
  const auto expect_status = [&] {
    const ZoneStatus status = monitor.create_report().zones.at(0);
    EXPECT_THAT(status.radios, ElementsAre(ElementsAre(0), ElementsAre(3), IsEmpty()));
    EXPECT_THAT(status.off_duty, ElementsAre(2));
    EXPECT_THAT(status.alerts,
                ElementsAre(Field(&ZoneAlert::subject, 0), Field(&ZoneAlert::subject, 3)));
  };
  expect_status();
  radio.set_status(0, EntryStatus::stale);
  expect_status();
}

TEST(ZoneMonitorTest, NewZoneListsSomeoneOffDutyOnlyIfItCoversTheLastKnownPosition) {
  // Radios 2 and 3 are silent at (0, 1000), with circles that meet both zones.
  IncidentInfo incident = make_incident();
  incident.roster[0].duty = incident.roster[1].duty = Duty::spare;
  incident.roster[2].duty = Duty::off_shift;
  incident.roster[3].duty = Duty::retired;
  LockedRadio radio;
  radio.view.entries[0] = {};
  radio.view.entries[3] = radio.view.entries[2];
  const auto make_zone = [&](const std::string& id, double south_m) {
    return Zone{id,
                id,
                ZoneKind::danger,
                {unproject_corners({{-900, south_m}, {900, south_m}, {0, 3000}}, incident.origin)}};
  };
  ZoneMonitor monitor(
      std::make_shared<ZoneStore>(testing::TempDir() + "absent-zones", incident.origin,
                                  std::vector{make_zone("a", 500), make_zone("b", 1500)}),
      incident, radio);
  const ZoneReport report = monitor.create_report();
  EXPECT_THAT(report.zones.at(0).radios, ElementsAre(IsEmpty(), ElementsAre(2), IsEmpty()));
  EXPECT_THAT(report.zones.at(0).off_duty, ElementsAre(3));
  EXPECT_THAT(report.zones.at(0).alerts,
              ElementsAre(Field(&ZoneAlert::cause, ZoneAlertCause::silent)));
  EXPECT_THAT(report.zones.at(1).off_duty, ElementsAre(2, 3));
  EXPECT_THAT(report.zones.at(1).alerts, IsEmpty());
}

TEST(ZoneMonitorTest, SlowStatusDelaysNoEmergencyRequest) {
  const IncidentInfo incident = make_incident();
  LockedRadio radio;
  ZoneMonitor monitor(std::make_shared<ZoneStore>(testing::TempDir() + "absent-zones",
                                                  incident.origin, std::vector<Zone>()),
                      incident, radio);
  const ZoneEndpoints zones(monitor);
  const HttpServer server({{"127.0.0.1", 0}, {}}, incident, radio, &zones);
  const auto send_request = [&](const char* method, const char* path) {
    httplib::Request request;
    request.method = method;
    request.path = path;
    httplib::Client client("127.0.0.1", server.get_address().port);
    client.set_read_timeout(std::chrono::seconds(60));
    const httplib::Result result = client.send(request);
    return result ? result->status : 0;
  };
  std::unique_lock lock(radio.mutex);
  auto status = std::async(std::launch::async, send_request, "GET", "/api/zone-status");
  EXPECT_TRUE(wait_until([&] { return radio.view_count > 0; }));
  EXPECT_EQ(send_request("PUT", "/api/emergency"), 202);
  lock.unlock();
  EXPECT_EQ(status.get(), 200);
}

}  // namespace
}  // namespace ridgeline
