// A person dies while the observer is out of contact. Its map must get their final position later.
#include <gtest/gtest.h>

#include <utility>

#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::harness {
namespace {

constexpr RadioId observer = 0;
constexpr RadioId holder = 7;
constexpr RadioId subject = 8;
constexpr double death_s = 300;
constexpr double return_s = 400;
constexpr double max_delay_s = 90;

/// The parameter is the seed.
class FinalPositionTest : public testing::TestWithParam<int> {
 protected:
  explicit FinalPositionTest(std::uint32_t radio_count = subject + 1)
      : mesh(make_provisioning(radio_count), 60, static_cast<std::uint64_t>(GetParam())) {
    mesh.loss = 0.15;
    mesh.get_radio(subject).track = make_patrol_track({subject * 60.0, 0}, 4000);
  }

  /// No frame passes between the first `radio_count` radios and the others until `return_s`.
  void start_partition(RadioId radio_count) {
    mesh.filter_frame = [this, radio_count](const AirFrame& frame, RadioId receiver) {
      return mesh.get_time_s() >= return_s ||
             (frame.sender < radio_count) == (receiver < radio_count);
    };
    for (RadioId radio = 0; radio <= subject; ++radio) {
      mesh.get_radio(radio).is_view_checked = false;
    }
  }
  void crash_subject() {
    mesh.run_until(death_s);
    mesh.crash_radio(subject);
    ASSERT_LT(mesh.get_entry(observer, subject).fix_time_s, death_s - 60);
  }
  void expect_final_position() {
    mesh.run_until(return_s);
    const IncidentTimeS final_s = mesh.get_entry(holder, subject).fix_time_s;
    ASSERT_GE(final_s, death_s - 60);
    mesh.run_until(return_s + max_delay_s);
    EXPECT_GE(mesh.get_entry(observer, subject).fix_time_s, final_s);
  }

  TestMesh mesh;
};

TEST_P(FinalPositionTest, ReachesAnObserverThatReturns) {
  mesh.run_until(150);
  start_partition(1);
  crash_subject();
  expect_final_position();
}

TEST_P(FinalPositionTest, ReachesAnObserverThatNeverHeardTheSubject) {
  start_partition(1);
  crash_subject();
  expect_final_position();
}

TEST_P(FinalPositionTest, ReachesAnObserverWithALateFirstFix) {
  start_partition(0);
  mesh.get_radio(observer).filter_sample = [this](const GnssSample& sample) {
    return mesh.get_time_s() >= return_s ? std::optional(sample) : std::nullopt;
  };
  crash_subject();
  expect_final_position();
}

TEST_P(FinalPositionTest, ReachesACrewThatReturns) {
  mesh.run_until(150);
  start_partition(6);
  crash_subject();
  expect_final_position();
}

TEST_P(FinalPositionTest, ReachesAnObserverThatRestartedInACrewThatReturns) {
  mesh.run_until(150);
  start_partition(6);
  mesh.crash_radio(observer);
  mesh.boot_radio(observer);
  crash_subject();
  expect_final_position();
}

TEST_P(FinalPositionTest, ReachesARestartedObserverWithANearlyEmptyBattery) {
  start_partition(1);
  mesh.run_until(100);
  mesh.crash_radio(observer);
  mesh.boot_radio(observer);
  crash_subject();
  for (RadioId radio = 0; radio < subject; ++radio) {
    mesh.get_radio(radio).platform.battery_share = 0.008;
  }
  expect_final_position();
}

// No subject turns silent during the partition, so none resumes after it.
TEST_P(FinalPositionTest, ReachesADistantCrewAfterABriefPartition) {
  constexpr RadioId crew_size = 6;
  for (RadioId radio = 0; radio < crew_size; ++radio) {
    mesh.get_radio(radio).track = make_track({{0, {radio * 10.0 - 1400, 0}, false}});
  }
  mesh.run_until(return_s - 35);
  start_partition(crew_size);
  // The holder must receive the subject's only report of the partition.
  const double loss = std::exchange(mesh.loss, 0);
  const IncidentTimeS shown_s = mesh.get_entry(subject, subject).fix_time_s;
  while (mesh.get_entry(holder, subject).fix_time_s <= shown_s) {
    ASSERT_LT(mesh.get_time_s(), return_s);
    mesh.run_until(mesh.get_time_s() + 1);
  }
  mesh.crash_radio(subject);
  mesh.loss = loss;
  mesh.run_until(return_s);
  const IncidentTimeS final_s = mesh.get_entry(holder, subject).fix_time_s;
  ASSERT_LT(mesh.get_entry(observer, subject).fix_time_s, final_s);
  mesh.run_until(return_s + 120);
  EXPECT_GE(mesh.get_entry(observer, subject).fix_time_s, final_s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FinalPositionTest, testing::Range(1, 11));

/// Most of the roster is switched off, which makes each comparison long.
class AbsentRosterFinalPositionTest : public FinalPositionTest {
 protected:
  explicit AbsentRosterFinalPositionTest(std::uint32_t radio_count = 120)
      : FinalPositionTest(radio_count) {
    mesh.run_until(0);
    for (RadioId radio = subject + 1; radio < mesh.get_radio_count(); ++radio) {
      mesh.crash_radio(radio);
    }
  }
};

TEST_P(AbsentRosterFinalPositionTest, ReachesACrewThatHasComparedDuringThePartition) {
  mesh.run_until(150);
  start_partition(6);
  crash_subject();
  expect_final_position();
}

INSTANTIATE_TEST_SUITE_P(Seeds, AbsentRosterFinalPositionTest, testing::Range(1, 4));

class LargeAbsentRosterFinalPositionTest : public AbsentRosterFinalPositionTest {
 protected:
  LargeAbsentRosterFinalPositionTest() : AbsentRosterFinalPositionTest(500) {}
};

TEST_P(LargeAbsentRosterFinalPositionTest, ReachesACrewAfterItsSecondPartition) {
  mesh.run_until(100);
  start_partition(6);
  mesh.run_until(175);
  mesh.filter_frame = [](const AirFrame&, RadioId) { return true; };
  mesh.run_until(220);
  start_partition(6);
  crash_subject();
  expect_final_position();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeAbsentRosterFinalPositionTest, testing::Range(1, 4));

}  // namespace
}  // namespace ridgeline::harness
