// Radios with one key and different profiles. The scorer knows one profile, so it is not asked.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <set>

#include "protocol/harness/test_mesh.hpp"
#include "protocol/mismatch/profile.hpp"
#include "protocol/mismatch/refusal_monitor.hpp"
#include "protocol/wire/profile_frame.hpp"

namespace ridgeline::harness {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Settings = std::vector<SettingValue>;

struct Difference {
  std::string_view name{};
  std::string_view setting{};
  std::function<void(Provisioning&)> change = [](Provisioning& /*provisioning*/) {};
  Settings settings{};
};

void PrintTo(const Difference& difference, std::ostream* stream) { *stream << difference.name; }

Difference shift_start(std::string_view name, std::int64_t offset_s) {
  return {name, "incident_start", [=](Provisioning& p) { p.incident_start_unix_s += offset_s; }};
}

const Difference other_protocol{
    .name = "Protocol", .setting = "full_fix", .settings = {{"full_fix", 1}}};
const Difference earlier_start = shift_start("EarlierStart", -3600);

/// The last radios are a crew that can be restarted with a `Difference`.
class MixedMesh : public TestMesh {
 public:
  explicit MixedMesh(const Provisioning& provisioning, RadioId crew_size = 3, double spacing_m = 50)
      : TestMesh(provisioning, spacing_m),
        crew(static_cast<RadioId>(provisioning.radio_count - crew_size)),
        provisioning_(provisioning) {
    for (RadioId radio = 0; radio < get_radio_count(); ++radio) {
      get_radio(radio).is_view_checked = false;
    }
    loss = 0.15;
    run_until(0);
  }

  void restart_radio(RadioId radio, const Difference& difference) {
    crash_radio(radio);
    Provisioning& provisioning = get_radio(radio).provisioning = provisioning_;
    provisioning.radio_id = radio;
    difference.change(provisioning);
    settings = difference.settings;
    boot_radio(radio, Bytes{});
  }
  void restart_crew(const Difference& difference) {
    for (RadioId radio = crew; radio < get_radio_count(); ++radio) {
      restart_radio(radio, difference);
    }
  }
  void run_for(double duration_s) { run_until(get_time_s() + duration_s); }

  std::vector<SettingMismatch> get_mismatches(RadioId observer) {
    const TestRadio& radio = get_radio(observer);
    std::vector<SettingMismatch> mismatches(max_setting_mismatch_count);
    mismatches.resize(
        radio.node->get_setting_mismatches(get_time_us() - radio.boot_us, mismatches));
    return mismatches;
  }
  /// Returns "RADIO SETTING" for each mismatch.
  std::set<std::string> list_names(RadioId observer) {
    std::set<std::string> names;
    for (const SettingMismatch& mismatch : get_mismatches(observer)) {
      names.insert(fmt::format("{} {}", mismatch.radio, mismatch.setting));
    }
    return names;
  }
  /// Expects that each side names exactly the radios of the other.
  void expect_names(std::string_view setting) {
    for (RadioId observer = 0; observer < get_radio_count(); ++observer) {
      std::set<std::string> expected_names;
      for (RadioId radio = 0; radio < get_radio_count(); ++radio) {
        if ((radio < crew) != (observer < crew)) {
          expected_names.insert(fmt::format("{} {}", radio, setting));
        }
      }
      EXPECT_EQ(list_names(observer), expected_names) << observer << " at " << get_time_s();
    }
  }
  int count_alarms() {
    int count = 0;
    for (RadioId observer = 0; observer < get_radio_count(); ++observer) {
      count += get_mismatches(observer).empty() ? 0 : 1;
    }
    return count;
  }
  bool has_flag(RadioId observer, RadioId subject) {
    const TestRadio& radio = get_radio(observer);
    std::vector<MapEntry> view(radio.provisioning.radio_count);
    radio.node->get_view(get_time_us() - radio.boot_us, view);
    return view.at(subject).has_emergency;
  }
  int count_flags(RadioId subject) {
    int count = 0;
    for (RadioId observer = 0; observer < get_radio_count(); ++observer) {
      count += has_flag(observer, subject) ? 1 : 0;
    }
    return count;
  }
  /// Expects that the request reaches all maps, and is `echoed` only once `observer` has it or can
  /// get it from its own group.
  void expect_crossing(RadioId subject, RadioId observer, bool is_raised, double timeout_s = 60) {
    set_emergency(subject, is_raised);
    run_until(get_time_s() + timeout_s, [&] {
      if (get_status(subject).emergency_delivery == EmergencyDelivery::echoed) {
        bool has_crossed = false;
        for (RadioId radio = 0; radio < get_radio_count(); ++radio) {
          has_crossed |=
              (radio < crew) == (observer < crew) && has_flag(radio, subject) == is_raised;
        }
        EXPECT_TRUE(has_crossed) << "subject=" << subject << " at " << get_time_s();
      }
    });
    EXPECT_EQ(count_flags(subject), is_raised ? get_radio_count() : 0) << "subject=" << subject;
    EXPECT_EQ(get_status(subject).emergency_delivery, EmergencyDelivery::echoed) << subject;
  }

  bool is_profile_frame(const AirFrame& frame) {
    return core::ProfileFrameCodec(provisioning_.key).open_message(frame.payload).has_value();
  }
  std::size_t count_profile_bytes(double begin_s = 0) {
    std::size_t byte_count = 0;
    for (const AirFrame& frame : get_frames()) {
      const bool is_counted =
          static_cast<double>(frame.start_us) >= begin_s * 1e6 && is_profile_frame(frame);
      byte_count += is_counted ? frame.payload.size() : 0;
    }
    return byte_count;
  }

  /// The crew's first radio.
  const RadioId crew;

 private:
  Provisioning provisioning_;
};

class DifferenceTest : public testing::TestWithParam<Difference> {};

INSTANTIATE_TEST_SUITE_P(
    Differences, DifferenceTest,
    testing::Values(
        earlier_start, shift_start("StartOneSecondEarlier", -1), other_protocol,
        Difference{
            .name = "Setting", .setting = "error_bound_m", .settings = {{"error_bound_m", 20}}},
        Difference{"TimeError", "gnss.time_error_us",
                   [](Provisioning& p) { p.gnss.time_error_us = 200; }},
        Difference{"Latency", "gnss.latency_ms", [](Provisioning& p) { p.gnss.latency_ms = 400; }},
        Difference{"Origin", "origin.longitude_deg",
                   [](Provisioning& p) { p.origin.longitude_deg = 1e-7; }},
        Difference{"Motion", "motion.boarding_s", [](Provisioning& p) { p.motion.boarding_s = 0; }},
        Difference{"RosterSize", "radio_count", [](Provisioning& p) { p.radio_count = 400; }}),
    [](const auto& parameter) { return std::string(parameter.param.name); });

TEST_P(DifferenceTest, BothSidesNameItAndPassEmergenciesUntilItIsFixed) {
  MixedMesh mesh(make_provisioning(10));
  mesh.restart_crew(GetParam());
  mesh.run_until(180);
  mesh.run_until(480, [&] { mesh.expect_names(GetParam().setting); });
  for (const bool is_raised : {true, false}) {
    mesh.expect_crossing(mesh.crew, 0, is_raised);
    mesh.expect_crossing(0, mesh.crew, is_raised);
  }
  mesh.restart_crew({});
  mesh.run_for(60);
  EXPECT_EQ(mesh.count_alarms(), 0);
  mesh.run_for(300);
  const double quiet_s = mesh.get_time_s();
  mesh.expect_crossing(mesh.crew, 0, true);
  mesh.run_for(200);
  EXPECT_EQ(mesh.count_profile_bytes(quiet_s), 0);
}

TEST(SettingMismatchTest, MismatchStatesBothValuesAndTheGroupSize) {
  MixedMesh mesh(make_listen_before_talk_provisioning(40));
  mesh.restart_crew(earlier_start);
  mesh.run_until(150);
  const std::vector<SettingMismatch> mismatches = mesh.get_mismatches(mesh.crew);
  ASSERT_GE(mismatches.size(), 24);
  EXPECT_EQ(mismatches[0].value, incident_start_unix_s);
  EXPECT_EQ(mismatches[0].own_value, incident_start_unix_s - 3600);
  EXPECT_EQ(mismatches[0].group_size, 37);
  mesh.run_for(300);
  EXPECT_LT(mesh.count_profile_bytes(150), 5 * 1500);
}

TEST(SettingMismatchTest, SmallestFramesSuffice) {
  Provisioning provisioning = make_provisioning(6);
  provisioning.radio.max_payload_bytes = 32;
  MixedMesh mesh(provisioning);
  mesh.restart_crew(earlier_start);
  mesh.run_until(240);
  mesh.expect_names("incident_start");
  mesh.expect_crossing(mesh.crew, 0, true);
}

TEST(SettingMismatchTest, SingleRadioIsNoticedThoughItSendsOnlyBeacons) {
  MixedMesh mesh(make_provisioning(2), 1);
  mesh.restart_crew(earlier_start);
  mesh.run_until(150);
  mesh.expect_names("incident_start");
}

TEST(SettingMismatchTest, AlarmAndEmergencyReachARadioSixHopsAway) {
  MixedMesh mesh(make_provisioning(15), 2, 1000);
  mesh.restart_crew(earlier_start);
  mesh.run_until(240);
  mesh.run_until(900, [&] {
    ASSERT_THAT(mesh.list_names(0), ElementsAre("13 incident_start", "14 incident_start"));
  });
  mesh.expect_crossing(14, 0, true, 120);
  mesh.expect_crossing(0, 14, true, 120);
}

TEST(SettingMismatchTest, EachOfSeveralGroupsIsNamedAndGetsTheEmergency) {
  MixedMesh mesh(make_provisioning(10));
  mesh.restart_radio(7, {.change = [](Provisioning& p) { p.gnss.accuracy_m = 8; }});
  mesh.restart_radio(8, {.change = [](Provisioning& p) { p.gnss.time_error_us = 200; }});
  mesh.restart_radio(9, earlier_start);
  mesh.run_until(180);
  EXPECT_THAT(mesh.list_names(0),
              ElementsAre("7 gnss.accuracy_m", "8 gnss.time_error_us", "9 incident_start"));
  EXPECT_THAT(mesh.list_names(8), testing::IsSupersetOf({"0 gnss.time_error_us",
                                                         "7 gnss.accuracy_m", "9 incident_start"}));
  mesh.expect_crossing(9, 0, true);
}

TEST(SettingMismatchTest, CrewWhoseIncidentHasNotStartedPassesEmergencies) {
  MixedMesh mesh(make_provisioning(8));
  mesh.restart_crew(shift_start("", 86'400));
  mesh.run_until(150);
  EXPECT_THAT(mesh.list_names(mesh.crew), testing::Contains("0 incident_start"));
  EXPECT_THAT(mesh.list_names(0), testing::Not(IsEmpty()));
  for (const bool is_raised : {true, false, true, false}) {
    mesh.expect_crossing(mesh.crew, 0, is_raised, 90);
    mesh.expect_crossing(0, mesh.crew, is_raised, 90);
  }
}

TEST(SettingMismatchTest, RaiseOfACrewWithoutGnssCrosses) {
  MixedMesh mesh(make_provisioning(8));
  for (RadioId radio = mesh.crew; radio < 8; ++radio) {
    mesh.get_radio(radio).filter_sample = [](const GnssSample&) { return std::nullopt; };
  }
  mesh.restart_crew(earlier_start);
  mesh.run_until(60);
  mesh.set_emergency(mesh.crew, true);
  mesh.run_for(90);
  EXPECT_EQ(mesh.count_flags(mesh.crew), 8);
  EXPECT_THAT(mesh.list_names(mesh.crew), testing::Contains("0 incident_start"));
  mesh.expect_crossing(mesh.crew, 0, false, 90);
}

TEST(SettingMismatchTest, EchoOfTheOwnCrewDoesNotCountWhileTheOthersLackTheRaise) {
  MixedMesh mesh(make_provisioning(8));
  mesh.restart_crew(earlier_start);
  mesh.run_until(120);
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    return frame.sender < mesh.crew || receiver >= mesh.crew;
  };
  mesh.set_emergency(mesh.crew, true);
  mesh.run_for(100);
  EXPECT_EQ(mesh.count_flags(mesh.crew), 3);
  EXPECT_EQ(mesh.get_status(mesh.crew).emergency_delivery, EmergencyDelivery::sent);
}

TEST(SettingMismatchTest, NumberInTwoRostersKeepsItsEmergenciesApart) {
  MixedMesh mesh(make_provisioning(8), 2);
  for (const auto& [radio, number] : {std::pair(6, 1), std::pair(7, 30)}) {
    mesh.restart_radio(radio, {.change = [number = number](Provisioning& p) {
                         p.radio_count = 40;
                         p.radio_id = number;
                       }});
  }
  mesh.run_until(120);
  mesh.set_emergency(6, true);
  mesh.set_emergency(7, true);
  mesh.run_for(60);
  EXPECT_FALSE(mesh.has_flag(0, 1));
  EXPECT_THAT(mesh.list_names(0), ElementsAre("1 radio_count", "30 radio_count"));
  EXPECT_THAT(mesh.get_mismatches(0),
              testing::Each(testing::Field(&SettingMismatch::has_emergency, true)));
  mesh.set_emergency(1, true);
  mesh.run_for(30);
  mesh.set_emergency(6, false);
  mesh.run_for(120);
  EXPECT_TRUE(mesh.has_flag(0, 1));
}

TEST(SettingMismatchTest, AlarmExpiresAfterTheCrewHasLeft) {
  MixedMesh mesh(make_provisioning(8));
  mesh.restart_crew(earlier_start);
  mesh.run_until(120);
  ASSERT_EQ(mesh.count_alarms(), 8);
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    return (frame.sender < mesh.crew) == (receiver < mesh.crew);
  };
  mesh.run_for(241);
  EXPECT_EQ(mesh.count_alarms(), 0);
}

TEST(SettingMismatchTest, AnotherKeyCausesNoAlarmAndFewBytes) {
  MixedMesh mesh(make_provisioning(16), 8);
  mesh.restart_crew({.change = [](Provisioning& p) { p.key[0] = 99; }});
  mesh.set_emergency(mesh.crew, true);
  mesh.run_until(1200, [&] { ASSERT_EQ(mesh.count_alarms(), 0); });
  EXPECT_FALSE(mesh.has_flag(0, mesh.crew));
  EXPECT_GT(mesh.count_profile_bytes(600), 0);
  EXPECT_LT(mesh.count_profile_bytes(600), 10 * 100);
}

TEST(SettingMismatchTest, OnePercentOfCorruptedFramesCausesNoProfileFrame) {
  MixedMesh mesh(make_provisioning(12));
  std::mt19937 random(1);
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    if (random() % 100 != 0) {
      return true;
    }
    Bytes payload = frame.payload;
    payload.back() ^= 1U;
    mesh.deliver_frame(receiver, frame.start_us, payload);
    return false;
  };
  mesh.run_until(1800);
  EXPECT_EQ(mesh.count_profile_bytes(), 0);
}

TEST(RefusalMonitorTest, TenthOfTheFramesIsAnExcessUnlessReceptionHasDropped) {
  const auto has_excess = [](int frames_per_second) {
    core::RefusalMonitor monitor;
    for (int time_s = 0, index = 0; time_s < 600; ++time_s) {
      for (int count = 0; count < (time_s < 300 ? 20 : frames_per_second); ++count) {
        monitor.record_frame(time_s < 300 || ++index % 10 != 0);
      }
      monitor.update_rates();
    }
    return monitor.has_excess();
  };
  EXPECT_TRUE(has_excess(20));
  EXPECT_FALSE(has_excess(3));
}

TEST(SettingMismatchTest, RecordingOfAnEarlierIncidentRaisesNothing) {
  MixedMesh recorded(make_provisioning(8));
  recorded.restart_crew(earlier_start);
  recorded.run_until(100);
  recorded.expect_crossing(recorded.crew, 0, true);

  Provisioning provisioning = make_provisioning(8);
  provisioning.incident_start_unix_s += 200;
  MixedMesh mesh(provisioning);
  mesh.get_radio(1).filter_sample = [](const GnssSample&) { return std::nullopt; };
  mesh.restart_radio(1, {});
  for (const AirFrame& frame : recorded.get_frames()) {
    mesh.run_until(300 + static_cast<double>(frame.end_us) / 1e6);
    for (RadioId radio = 0; radio < 8; ++radio) {
      mesh.deliver_frame(radio, 300'000'000 + frame.start_us, frame.payload);
    }
    ASSERT_EQ(mesh.count_alarms(), 0);
    ASSERT_EQ(mesh.count_flags(recorded.crew), 0);
  }
}

/// Later versions must keep opening this frame: radio 5 has wire version 200 and an emergency, and
/// a record of an unknown type follows.
TEST(SettingMismatchTest, FrameOfALaterWireVersionIsUnderstood) {
  const Provisioning provisioning = make_provisioning(8);
  MixedMesh mesh(provisioning);
  mesh.crash_radio(5);
  mesh.run_until(10);
  const Bytes frame = {0xe6, 0x0a, 0xd2, 0x49, 0x6b, 0xc4, 0x42, 0x34, 0x60, 0xe2, 0x9a, 0x09, 0x35,
                       0x18, 0xb2, 0xbe, 0xb1, 0xc3, 0x82, 0x6c, 0xdf, 0x34, 0xcd, 0x83, 0x87, 0xe6,
                       0x02, 0xea, 0x2e, 0xac, 0x6f, 0x7c, 0xeb, 0x9b, 0x2e, 0xe6, 0x23, 0x08, 0x89,
                       0xf3, 0x2b, 0x4a, 0x2f, 0x73, 0x53, 0xef, 0x70, 0x91, 0x7b, 0xbe, 0x07};
  mesh.deliver_frame(0, mesh.get_time_us(), frame);
  mesh.run_for(2);
  EXPECT_THAT(mesh.list_names(0), ElementsAre("5 wire_version"));
  EXPECT_TRUE(mesh.has_flag(0, 5));
}

TEST(SettingMismatchTest, MoreRaisesThanOneAnnouncementHoldsAllCross) {
  MixedMesh mesh(make_provisioning(50), 2);
  mesh.restart_crew(earlier_start);
  mesh.run_until(90);
  for (RadioId radio = 0; radio < mesh.crew; ++radio) {
    mesh.set_emergency(radio, true);
  }
  mesh.run_for(120);
  for (RadioId radio = 0; radio < mesh.crew; ++radio) {
    EXPECT_TRUE(mesh.has_flag(mesh.crew, radio)) << radio;
  }
}

TEST(SettingMismatchTest, RecordsWithArbitraryBytesNameOnlyDifferingValues) {
  const Provisioning provisioning = make_provisioning(8);
  MixedMesh mesh(provisioning);
  core::ProfileFrameCodec codec(provisioning.key);
  std::mt19937_64 random(1);
  const auto draw = [&](std::uint16_t count) {
    return static_cast<std::uint16_t>(random() % count);
  };
  const auto draw_word = [&] { return static_cast<std::uint32_t>(random()); };
  int mismatch_count = 0;
  mesh.run_until(300, [&] {
    const auto clock_s = static_cast<std::uint32_t>(incident_start_unix_s + mesh.get_time_s());
    core::ProfileMessage message({.clock_s = clock_s}, core::max_profile_frame_bytes);
    const std::array<core::ProfileRecord, 4> records = {
        core::GroupRecord{static_cast<std::uint8_t>(draw(70)),
                          draw(2) == 0 ? std::bit_cast<double>(random()) : draw(2),
                          static_cast<std::uint16_t>(1 + draw(max_radio_count)), draw(4)},
        core::MemberRecord{draw(max_radio_count), draw(255), draw(2) == 0},
        core::NoticeRecord{draw(10), draw(2) == 0, draw(2) == 0, draw_word(), draw(UINT16_MAX),
                           draw_word(), draw(UINT16_MAX), draw_word() >> 8U},
        core::HashRecord{draw(max_radio_count)}};
    ASSERT_TRUE(message.append_records(records));
    std::array<std::uint8_t, core::max_profile_frame_bytes> buffer{};
    mesh.deliver_frame(0, mesh.get_time_us(), codec.seal_message(message, buffer));
    for (const SettingMismatch& mismatch : mesh.get_mismatches(1)) {
      EXPECT_TRUE(std::isfinite(mismatch.value));
      EXPECT_NE(mismatch.value, mismatch.own_value);
      ++mismatch_count;
    }
  });
  EXPECT_GT(mismatch_count, 0);
}

TEST(ExpectedFailureSettingMismatchTest, RadioWithoutGnssSinceItsBootGetsTheOthersEmergency) {
  MixedMesh mesh(make_provisioning(8), 1);
  mesh.get_radio(mesh.crew).filter_sample = [](const GnssSample&) { return std::nullopt; };
  mesh.restart_crew(earlier_start);
  mesh.run_until(60);
  mesh.set_emergency(0, true);
  mesh.run_for(240);
  ASSERT_EQ(mesh.count_flags(0) - (mesh.has_flag(mesh.crew, 0) ? 1 : 0), 7);
  const bool has_flag = mesh.has_flag(mesh.crew, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_flag), "has_flag");
}

TEST(SettingMismatchTest, ParameterIndexFitsItsSet) {
  EXPECT_LE(core::get_parameter_count(), core::max_parameter_count);
}

}  // namespace
}  // namespace ridgeline::harness
