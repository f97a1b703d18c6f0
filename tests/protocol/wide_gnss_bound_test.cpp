// Radios whose samples state the 47 m default bound of real receivers.
#include <gtest/gtest.h>

#include "protocol/mesh_test.hpp"
#include "protocol/reach.hpp"

namespace ridgeline::harness {
namespace {

class WideGnssBoundTest : public MeshTest {
 protected:
  void SetUp() override {
    for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
      mesh.get_radio(radio).filter_sample = [](GnssSample sample) {
        sample.position.north_cm += 4670;
        sample.accuracy_cm = 4700;
        return sample;
      };
    }
  }

  /// Returns the entry's radius without the possible movement since its confirmation.
  [[nodiscard]] std::uint32_t get_subject_slack_cm() const {
    const MapEntry entry = get_subject_entry();
    return entry.radius_cm -
           ReachModel(subject_radio.provisioning.motion).get_reach_cm(entry.motion, entry.age_ms);
  }
};

TEST_F(WideGnssBoundTest, StationaryRadioOnlyConfirmsItsFix) {
  warm_up_mesh();
  const IncidentTimeS fix_time_s = get_subject_entry().fix_time_s;
  mesh.run_until(600);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::live);
  EXPECT_EQ(get_subject_entry().fix_time_s, fix_time_s);
  EXPECT_EQ(get_subject_slack_cm(), 4995U + 995);
}

TEST_F(WideGnssBoundTest, LastKnownPositionKeepsItsBoundAcrossARestart) {
  warm_up_mesh();
  mesh.get_radio(observer).is_isolated = true;
  restart_radio(observer, 0);
  mesh.run_until(mesh.get_time_s() + 120);
  ASSERT_EQ(get_subject_entry().status, EntryStatus::recovered);
  EXPECT_EQ(get_subject_slack_cm(), 4995U + 995);
}

}  // namespace
}  // namespace ridgeline::harness
