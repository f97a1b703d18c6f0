#include "daemon/zone_monitor.hpp"

#include "daemon/fixtures.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

/// The monitor's thread reads the view while the test changes it.
struct LockedRadio : FakeRadio {
  ViewSnapshot get_view() override {
    const std::scoped_lock lock(mutex);
    return view;
  }
  void set_status(RadioId subject, EntryStatus status) {
    const std::scoped_lock lock(mutex);
    view.entries[subject].status = status;
  }

  std::mutex mutex;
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

}  // namespace
}  // namespace ridgeline
