#pragma once

#include <gtest/gtest.h>

#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {

class EmergencyTest : public MeshTest {
 protected:
  [[nodiscard]] int count_maps_with_flag() const {
    int map_count = 0;
    for (RadioId radio = 0; radio < subject; ++radio) {
      map_count += mesh.get_entry(radio, subject).has_emergency ? 1 : 0;
    }
    return map_count;
  }

  void set_flag_and_expect_delivery(bool is_raised, double timeout_s) {
    mesh.set_emergency(subject, is_raised);
    mesh.run_until(mesh.get_time_s() + timeout_s);
    ASSERT_EQ(count_maps_with_flag(), is_raised ? 5 : 0) << "time_s=" << mesh.get_time_s();
  }

  void raise_flag_after_warm_up() {
    warm_up_mesh();
    ASSERT_EQ(count_maps_with_flag(), 0);
    set_flag_and_expect_delivery(true, 15);
  }

  void run_for(double duration_s) { mesh.run_until(mesh.get_time_s() + duration_s); }

  void disable_gnss(RadioId radio) {
    mesh.get_radio(radio).filter_sample = [](const GnssSample&) { return std::nullopt; };
    mesh.record_event(radio, RadioEvent::gnss_outage_begin);
  }

  void enable_gnss(RadioId radio) {
    mesh.get_radio(radio).filter_sample = {};
    mesh.record_event(radio, RadioEvent::gnss_outage_end);
  }

  void expect_flag_on_all_maps_for(double duration_s) {
    mesh.run_until(mesh.get_time_s() + duration_s,
                   [&] { ASSERT_EQ(count_maps_with_flag(), 5) << "time_s=" << mesh.get_time_s(); });
  }
};

}  // namespace ridgeline::harness
