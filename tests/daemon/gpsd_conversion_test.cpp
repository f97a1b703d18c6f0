#include "daemon/gpsd_conversion.hpp"

#include <cmath>

#include "daemon/fixtures.hpp"
#include "daemon/pulse_filter.hpp"

namespace ridgeline {
namespace {

using testing::HasSubstr;

constexpr std::int64_t sample_unix_us = test_start_unix_s * microseconds_per_second;
constexpr HostTimeUs sample_host_us = 50'000'000;

class GpsdConversionTest : public testing::Test {
 public:
  GpsdConversionTest() {
    settings.origin = {39.5, -121.0};
    settings.gnss = widen_gnss_limits({}, GnssTimeSource::pps);
  }

  [[nodiscard]] GnssDelivery get_sample() const {
    return std::get<GnssDelivery>(convert_gpsd_report(settings, report, pulse));
  }
  [[nodiscard]] std::string get_error() const {
    return std::get<std::string>(convert_gpsd_report(settings, report, pulse));
  }

  GpsdConversionSettings settings;
  GpsdReport report{.unix_time_us = sample_unix_us,
                    .position = {39.501, -121.0},
                    .speed_mps = 2,
                    .track_deg = 90,
                    .error_m = NAN,
                    .earliest_arrival_us = sample_host_us + 100'000,
                    .latest_arrival_us = sample_host_us + 140'000,
                    .wall_clock_offset_us = sample_unix_us - sample_host_us - 7};
  std::optional<GpsdPulse> pulse = GpsdPulse{sample_unix_us, sample_host_us};
};

TEST_F(GpsdConversionTest, ABackdatedReportCoversTheMovementUntilItsSpeed) {
  const GpsdReport vehicle_report = backdate_report(settings, report, 2'000'000);
  EXPECT_EQ(vehicle_report.unix_time_us, sample_unix_us - 2'000'000);
  EXPECT_EQ(vehicle_report.position_spread_m, 2 * 35);
  settings.kind = RadioKind::foot;
  EXPECT_EQ(backdate_report(settings, report, 2'000'000).position_spread_m, 2 * 5);
}

TEST_F(GpsdConversionTest, ProjectsPositionAndVelocityAndTakesTimeFromThePulse) {
  const GnssDelivery sample = get_sample();
  EXPECT_EQ(sample.unix_time_s, test_start_unix_s);
  EXPECT_EQ(sample.sample_time_us, sample_host_us);
  // One degree of latitude is 111,025 m here.
  EXPECT_EQ(sample.position, (Position{0, 11'103}));
  EXPECT_EQ(sample.velocity, (Velocity{200, 0}));
}

TEST_F(GpsdConversionTest, CountsAsAboardWithoutAVehicleSignal) {
  EXPECT_TRUE(get_sample().is_aboard);
  settings.kind = RadioKind::foot;
  EXPECT_FALSE(get_sample().is_aboard);
}

TEST_F(GpsdConversionTest, AccuracyIsTheWorstOfTheScenarioTheReceiverAndTwiceItsEstimate) {
  EXPECT_EQ(get_sample().accuracy_cm, 4'700U);
  settings.receiver_accuracy_m = 0;
  EXPECT_EQ(get_sample().accuracy_cm, 500U);
  report.error_m = 1;
  EXPECT_EQ(get_sample().accuracy_cm, 500U);
  report.error_m = 40;
  EXPECT_EQ(get_sample().accuracy_cm, 8'000U);
}

TEST_F(GpsdConversionTest, AccuracyCoversMovementSinceTheWholeSecond) {
  settings.receiver_accuracy_m = 5;
  report.unix_time_us += 125'000;
  const GnssDelivery sample = get_sample();
  EXPECT_EQ(sample.sample_time_us, sample_host_us);
  EXPECT_EQ(sample.accuracy_cm, 938U);
}

TEST_F(GpsdConversionTest, ReportThatIsLateForItsSecondNeverGetsALaterTime) {
  report.unix_time_us += 800'000;
  report.earliest_arrival_us = report.latest_arrival_us = sample_host_us + 1'150'000;
  const GnssDelivery sample = get_sample();
  EXPECT_EQ(sample.unix_time_s, test_start_unix_s);
  EXPECT_EQ(sample.sample_time_us, sample_host_us);
  EXPECT_EQ(sample.accuracy_cm, 4'700U + 2'800);
}

TEST(PulseFilterTest, RemovesJitterFollowsDriftAndRestartsAtAStep) {
  PulseFilter filter;
  for (std::int64_t second = 0; second < 100; ++second) {
    const HostTimeUs true_us = second * 1'000'030;
    const GpsdPulse pulse =
        filter.add_pulse({second * 1'000'000, true_us + (second % 2 == 0 ? 1000 : -1000)});
    EXPECT_NEAR(pulse.host_time_us, true_us, second < 64 ? 1000 : 50) << "second=" << second;
  }
  EXPECT_EQ(filter.add_pulse({97'000'000, 100'003'000}).host_time_us, 100'003'000);
}

TEST_F(GpsdConversionTest, DropsSamplesWithoutARecentPulse) {
  pulse = GpsdPulse{sample_unix_us - 2'000'000, sample_host_us - 2'000'000};
  EXPECT_EQ(get_sample().sample_time_us, sample_host_us);
  pulse = GpsdPulse{sample_unix_us - 3'000'000, sample_host_us - 3'000'000};
  EXPECT_THAT(get_error(), HasSubstr("70 us exceeds gnss.time_error_us=50"));
  pulse.reset();
  EXPECT_THAT(get_error(), HasSubstr("no pulse per second"));
}

TEST_F(GpsdConversionTest, AReportMayExceedTheLatencyUpToTheLargestLag) {
  EXPECT_EQ(settings.gnss.latency_ms, 1000);
  settings.gnss = widen_gnss_limits({.latency_ms = 90}, GnssTimeSource::pps);
  EXPECT_EQ(settings.gnss.latency_ms, 90);
  report.earliest_arrival_us = report.latest_arrival_us = sample_host_us + 7'000'000;
  EXPECT_EQ(get_sample().sample_time_us, sample_host_us);
  report.earliest_arrival_us = report.latest_arrival_us = sample_host_us + 7'100'000;
  EXPECT_THAT(get_error(), HasSubstr("outside 0 to 7 s"));
}

TEST_F(GpsdConversionTest, HostTimeMustAgreeWithTheArrival) {
  settings.time_source = GnssTimeSource::host;
  EXPECT_EQ(get_sample().sample_time_us, sample_host_us + 7);
  report.wall_clock_offset_us += 7'000'000;
  EXPECT_THAT(get_error(), HasSubstr("arrived 7.140 s after"));
  report.wall_clock_offset_us -= 7'200'000;
  EXPECT_THAT(get_error(), HasSubstr("arrived -0.060 s after"));
}

TEST_F(GpsdConversionTest, ArrivalTimeIsCenteredInItsIntervalAndNeverClaimsLess) {
  settings.time_source = GnssTimeSource::arrival;
  EXPECT_THAT(get_error(), HasSubstr("520000 us exceeds"));
  settings.gnss = widen_gnss_limits(settings.gnss, GnssTimeSource::arrival);
  EXPECT_EQ(get_sample().sample_time_us, sample_host_us - 380'000);
}

TEST_F(GpsdConversionTest, ArrivalTimeDropsAReportThatWaitedThroughAPause) {
  settings.time_source = GnssTimeSource::arrival;
  settings.gnss = widen_gnss_limits(settings.gnss, GnssTimeSource::arrival);
  report.latest_arrival_us += 30'000'000;
  EXPECT_THAT(get_error(), HasSubstr("exceeds gnss.time_error_us"));
}

TEST_F(GpsdConversionTest, DropsAPositionOutsideThePlane) {
  for (const double latitude_deg : {41.0, static_cast<double>(NAN)}) {
    report.position.latitude_deg = latitude_deg;
    EXPECT_THAT(get_error(), HasSubstr("100 km from the scenario's origin"));
  }
}

TEST_F(GpsdConversionTest, MissingTrackIsNorthAndMissingSpeedIsTheSpeedLimit) {
  report.track_deg = NAN;
  report.speed_mps = 10;
  EXPECT_EQ(get_sample().velocity, (Velocity{0, 1000}));
  report.speed_mps = NAN;
  EXPECT_EQ(get_sample().velocity, (Velocity{0, 3500}));
  settings.kind = RadioKind::foot;
  EXPECT_EQ(get_sample().velocity, (Velocity{0, 500}));
}

TEST_F(GpsdConversionTest, RefusesAnImpossibleSpeed) {
  for (const double speed_mps : {-1.0, 328.0, static_cast<double>(INFINITY)}) {
    report.speed_mps = speed_mps;
    EXPECT_THAT(get_error(), HasSubstr("is outside 0 to 327"));
  }
}

}  // namespace
}  // namespace ridgeline
