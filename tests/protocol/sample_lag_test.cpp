// Receivers that skip seconds, or deliver them after the report's slot.
#include <gtest/gtest.h>

#include <utility>

#include "protocol/harness/test_mesh.hpp"
#include "protocol/protocol_test.hpp"

namespace ridgeline::harness {
namespace {

using SampleRewrite = std::function<std::optional<GnssSample>(GnssSample)>;

IncidentTimeS get_time_s(const GnssSample& sample) {
  return static_cast<IncidentTimeS>(sample.unix_time_s - incident_start_unix_s);
}

SampleRewrite make_sparse_receiver(int interval_s, int phase_s) {
  return [=](GnssSample sample) {
    return get_time_s(sample) % interval_s == phase_s ? std::optional(sample) : std::nullopt;
  };
}

/// The scorer checks each fix's time, age and radius.
class SampleLagTest : public ProtocolTest {
 protected:
  SampleLagTest() : ProtocolTest(make_provisioning(7)) {}

  /// Even radios walk, and odd ones drive.
  void expect_live_entries() {
    for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
      const Vector2 start_m{radio * 500.0, 0};
      Track track = make_track({{0, start_m, true}, {30, start_m, true}});
      for (int leg = 1; leg < 10; ++leg) {
        track.append_row({30 + 40.0 * leg, start_m + Vector2{0, 320.0 * (leg % 2)}, true});
      }
      mesh.get_radio(radio).track = radio % 2 == 0 ? make_patrol_track(start_m, 400) : track;
    }
    mesh.run_until(120);
    int entry_count = 0;
    mesh.run_until(360, [&] { entry_count += mesh.count_entries_not_live(); });
    EXPECT_EQ(entry_count, 0);
  }
};

TEST_F(SampleLagTest, ReceiverThatSkipsEveryFifthSecondIsLiveInEachPhase) {
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).filter_sample = [radio](GnssSample sample) {
      return get_time_s(sample) % 5 == radio % 5 ? std::nullopt : std::optional(sample);
    };
  }
  expect_live_entries();
}

TEST_F(SampleLagTest, ReceiverWithALongOutputIntervalIsLiveInEachPhase) {
  RadioId radio = 0;
  for (const auto& [interval_s, phase_s] :
       {std::pair{2, 0}, {2, 1}, {3, 0}, {3, 1}, {3, 2}, {8, 3}, {8, 4}}) {
    mesh.get_radio(radio++).filter_sample = make_sparse_receiver(interval_s, phase_s);
  }
  expect_live_entries();
}

TEST_F(SampleLagTest, ReceiverThatIsAlwaysLateIsLive) {
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).filter_sample =
        [previous = std::optional<GnssSample>()](GnssSample sample) mutable {
          return std::exchange(previous, sample);
        };
  }
  expect_live_entries();
}

TEST_F(SampleLagTest, AgeAndStoredFixFollowTheLastSampleOfADeadReceiver) {
  // The radios' last samples cover all phases of the round.
  const auto get_last_time_s = [](RadioId radio) { return 131 + 2 * radio; };
  for (RadioId radio = 1; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).filter_sample = [&, radio](GnssSample sample) {
      return get_time_s(sample) <= get_last_time_s(radio) ? make_sparse_receiver(2, 1)(sample)
                                                          : std::nullopt;
    };
  }
  mesh.run_until(145);
  for (RadioId radio = 1; radio < mesh.get_radio_count(); ++radio) {
    mesh.record_event(radio, RadioEvent::gnss_outage_begin);
  }
  mesh.run_until(220);
  const std::vector<MapEntry> stale_entries = mesh.get_view(0);
  mesh.crash_radio(0);
  mesh.boot_radio(0);
  mesh.run_until(350);
  int last_sample_count = 0;
  for (RadioId radio = 1; radio < mesh.get_radio_count(); ++radio) {
    const MapEntry& stale_entry = stale_entries[radio];
    EXPECT_GE(stale_entry.age_ms, (220 - get_last_time_s(radio)) * 1000);
    last_sample_count += stale_entry.fix_time_s == get_last_time_s(radio) ? 1 : 0;
    const MapEntry entry = mesh.get_entry(0, radio);
    EXPECT_EQ(entry.status, EntryStatus::recovered);
    EXPECT_EQ(entry.fix_time_s, stale_entry.fix_time_s);
    EXPECT_NEAR(entry.age_ms, stale_entry.age_ms + 130'000, 2);
  }
  EXPECT_GE(last_sample_count, 1);
}

TEST_F(SampleLagTest, OutlierOfASparseReceiverIsNotReported) {
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).filter_sample = [radio](GnssSample sample) {
      sample.position.north_cm += get_time_s(sample) == 150 + 3 * radio ? 500'000 : 0;
      return make_sparse_receiver(3, 0)(sample);
    };
  }
  expect_live_entries();
}

}  // namespace
}  // namespace ridgeline::harness
