// A radio that measures itself beyond the limits of its last report.
#include <gtest/gtest.h>

#include "protocol/protocol_test.hpp"
#include "protocol/wire/marked_frame.hpp"

namespace ridgeline::harness {
namespace {

/// Six radios in a line of two hops, from `observer` to `subject`.
class LimitAlertTest : public ProtocolTest {
 protected:
  static constexpr RadioId observer = 0;
  static constexpr RadioId subject = 5;
  static constexpr Vector2 start_m{3500, 0};
  /// Covers the wait for a gap between the slots, and one forwarding delay.
  static constexpr int max_outside_s = 5;

  LimitAlertTest() : ProtocolTest(make_provisioning(6), 700) {}

  /// Starts a trip of 1,200 m from rest, at a constant speed, every 202 s. Returns the most seconds
  /// of one trip in which the subject was live and outside its radius.
  int measure_outside_s(double speed_mps, bool is_aboard) {
    constexpr int trip_count = 5;
    Track track = make_track({{0, start_m, is_aboard}});
    for (int trip = 0; trip < trip_count; ++trip) {
      const double time_s = 150 + 202 * trip;
      track.append_row({time_s, start_m + Vector2{0, 1200.0 * (trip % 2)}, is_aboard});
      track.append_row(
          {time_s + 1200 / speed_mps, start_m + Vector2{0, 1200.0 * (1 - trip % 2)}, is_aboard});
    }
    mesh.get_radio(subject).track = track;
    mesh.run_until(149);
    mesh.record_event(subject, RadioEvent::limit_fault_begin);
    int max_count = 0;
    for (int trip = 1; trip <= trip_count; ++trip) {
      int outside_count = 0;
      mesh.run_until(149 + 202 * trip, [&] { outside_count += is_outside() ? 1 : 0; });
      max_count = std::max(max_count, outside_count);
      EXPECT_EQ(mesh.get_entry(observer, subject).status, EntryStatus::live);
    }
    return max_count;
  }

  [[nodiscard]] bool is_outside() const {
    const MapEntry entry = mesh.get_entry(observer, subject);
    return entry.status == EntryStatus::live &&
           mesh.get_error_m(observer, subject) > entry.radius_cm / 100.0;
  }

  [[nodiscard]] std::vector<AirFrame> list_alert_frames() const {
    std::vector<AirFrame> frames;
    std::ranges::copy_if(mesh.get_frames(), std::back_inserter(frames), [](const AirFrame& frame) {
      return frame.payload[0] == static_cast<std::uint8_t>(core::FrameMarker::limit_alert) &&
             frame.payload.size() == core::MarkedFrame::framing_bytes + 6;
    });
    return frames;
  }
};

TEST_F(LimitAlertTest, RadiusCoversADriveWithoutASignal) {
  EXPECT_LE(measure_outside_s(25, false), max_outside_s);
}

TEST_F(LimitAlertTest, RadiusCoversALiftWithoutASignal) {
  EXPECT_LE(measure_outside_s(50, false), max_outside_s);
}

TEST_F(LimitAlertTest, RadiusCoversAStartThatIsTooFastForAVehicle) {
  EXPECT_LE(measure_outside_s(30, true), max_outside_s);
}

TEST_F(LimitAlertTest, RadiusCoversAFlightAboveTheAircraftLimit) {
  EXPECT_LE(measure_outside_s(200, false), max_outside_s);
}

TEST_F(LimitAlertTest, AircraftIsNeverOutsideItsRadiusAndNeedsNoAlert) {
  mesh.get_radio(subject).filter_sample = [](GnssSample sample) {
    sample.is_in_aircraft = true;
    return sample;
  };
  EXPECT_EQ(measure_outside_s(80, false), 0);
  EXPECT_TRUE(list_alert_frames().empty());
}

TEST_F(LimitAlertTest, FastestPermittedStartAndAnOutlierRaiseNoAlert) {
  Track track = make_track({{0, start_m}, {130, start_m, true}, {150, start_m, true}});
  double north_m = 0;
  for (int second = 1; second <= 40; ++second) {
    north_m += std::min(5.0 + 3 * second, 35.0);
    track.append_row({150.0 + second, start_m + Vector2{0, north_m}, true});
  }
  mesh.get_radio(subject).track = track;
  mesh.get_radio(1).filter_sample = [&](GnssSample sample) {
    sample.position.north_cm += mesh.get_time_s() == 140 ? 50'000 : 0;
    return sample;
  };
  mesh.run_until(250);
  EXPECT_TRUE(list_alert_frames().empty());
}

TEST_F(LimitAlertTest, RadiusCoversTheCorrectionOfAWrongFixBeforeTheNextReport) {
  IncidentTimeS correction_s = 1000;
  mesh.get_radio(subject).filter_sample = [&](GnssSample sample) {
    sample.position.north_cm += mesh.get_time_s() < correction_s ? 50'000 : 0;
    return sample;
  };
  mesh.run_until(0);
  mesh.record_event(subject, RadioEvent::limit_fault_begin);
  mesh.run_until(120);
  const auto& reports = mesh.get_radio(subject).platform.get_reports();
  correction_s = reports.back().confirmed_time_s + 31;
  mesh.run_until(correction_s);
  ASSERT_TRUE(is_outside());
  mesh.run_until(correction_s + 3 + max_outside_s);
  EXPECT_GT(mesh.get_error_m(observer, subject), 400);
  EXPECT_FALSE(is_outside());
}

TEST_F(LimitAlertTest, ReplayedAlertChangesNoEntryAndIsNotForwarded) {
  measure_outside_s(50, false);
  const std::vector<AirFrame> frames = list_alert_frames();
  ASSERT_FALSE(frames.empty());
  const MapEntry entry = mesh.get_entry(observer, subject);
  for (const AirFrame& frame : frames) {
    mesh.deliver_frame(observer, mesh.get_time_us() - 20'000, frame.payload);
  }
  EXPECT_EQ(mesh.get_entry(observer, subject).radius_cm, entry.radius_cm);
  mesh.run_until(mesh.get_time_s() + 10);
  EXPECT_EQ(list_alert_frames().size(), frames.size());
}

}  // namespace
}  // namespace ridgeline::harness
