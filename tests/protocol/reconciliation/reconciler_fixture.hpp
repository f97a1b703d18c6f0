#pragma once

#include "protocol/emergency_fixture.hpp"
#include "protocol/reconciliation/exchange_codec.hpp"

namespace ridgeline::harness {

/// Returns the exchange frames that started at `start_s` or later.
inline std::vector<AirFrame> find_exchange_frames(TestMesh& mesh, double start_s) {
  ExchangeFrameCodec codec(mesh.get_radio(0).provisioning);
  std::vector<AirFrame> frames;
  std::ranges::copy_if(mesh.get_frames(), std::back_inserter(frames), [&](const AirFrame& frame) {
    return static_cast<double>(frame.start_us) >= start_s * 1e6 &&
           codec.open_message(frame.payload);
  });
  return frames;
}

class ReconcilerTest : public EmergencyTest {
 protected:
  ReconcilerTest() { subject_radio.track = make_patrol_track(subject_start_m, 4000); }

  /// Lets the subject walk and die, and returns the observer's storage of 300 s before that.
  Bytes lose_subject() {
    warm_up_mesh();
    Bytes old_storage = mesh.get_radio(observer).platform.get_durable_storage();
    run_for(300);
    mesh.crash_radio(subject);
    run_for(200);
    final_fix_s = get_subject_entry().fix_time_s;
    return old_storage;
  }
  void expect_final_position() {
    EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
    EXPECT_EQ(get_subject_entry().fix_time_s, final_fix_s);
  }

  ExchangeFrameCodec codec{subject_radio.provisioning};
  IncidentTimeS final_fix_s = 0;
};

}  // namespace ridgeline::harness
