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

  /// Separates `subject` and `neighbor` from the other radios.
  void start_partition() {
    mesh.filter_frame = [](const AirFrame& frame, RadioId receiver) {
      return (frame.sender >= neighbor) == (receiver >= neighbor);
    };
  }

  void request_flag_until_echoed(bool is_raised) {
    mesh.set_emergency(subject, is_raised);
    const double deadline_s = mesh.get_time_s() + 30;
    while (mesh.get_status(subject).emergency_delivery != EmergencyDelivery::echoed) {
      ASSERT_LT(mesh.get_time_s(), deadline_s);
      run_for(0.1);
    }
  }

  void restart_empty_without_gnss(RadioId radio) {
    disable_gnss(radio);
    restart_radio(radio, 0, Bytes{});
  }

  void request_flags_until_echoed(std::initializer_list<bool> flags) {
    for (const bool is_raised : flags) {
      request_flag_until_echoed(is_raised);
    }
    run_for(60);
  }

  void start_mesh_without_gnss() {
    for (RadioId radio = 0; radio <= subject; ++radio) {
      disable_gnss(radio);
    }
    mesh.run_until(1);
  }

  /// `subject` restarts with `storage` and raises its flag without a time. Only `neighbor`, which
  /// has lost its notices, hears that before `subject` crashes.
  void raise_flag_in_partition_and_crash(std::optional<Bytes> storage) {
    start_partition();
    restart_empty_without_gnss(neighbor);
    disable_gnss(subject);
    restart_radio(subject, 1, std::move(storage));
    request_flag_until_echoed(true);
    run_for(10);
    mesh.crash_radio(subject);
    mesh.filter_frame = {};
    run_for(60);
  }

  /// Only `neighbor` hears a raise without a time, and leaves. `subject` then loses its storage,
  /// raises and clears its flag with a verified clock, and crashes.
  void clear_flag_unaware_of_provisional_raise() {
    disable_gnss(subject);
    restart_radio(subject, 1);
    mesh.filter_frame = [](const AirFrame& frame, RadioId receiver) {
      return frame.sender == subject && receiver == neighbor;
    };
    mesh.set_emergency(subject, true);
    run_for(15);
    ASSERT_TRUE(mesh.get_entry(neighbor, subject).has_emergency);
    mesh.get_radio(neighbor).is_isolated = true;
    mesh.filter_frame = {};
    enable_gnss(subject);
    restart_radio(subject, 1, Bytes{});
    run_for(60);
    request_flags_until_echoed({true, false});
    mesh.crash_radio(subject);
  }

  /// `observer` leaves with a raise. `subject` clears it, restarts, gets that clear from the mesh,
  /// raises and clears its flag again, and restarts. `observer` then returns.
  void clear_flag_in_the_boot_after_a_holder_left() {
    request_flags_until_echoed({true});
    ASSERT_TRUE(get_subject_entry().has_emergency);
    mesh.crash_radio(observer);
    request_flags_until_echoed({false});
    restart_radio(subject, 1);
    run_for(60);
    request_flags_until_echoed({true, false});
    restart_radio(subject, 1);
    mesh.boot_radio(observer);
    run_for(120);
  }

  /// Other radios merge two raises while `subject` is off, under the lineage that its storage has
  /// lost. `neighbor` crashes with the merge. `subject` receives it, and clears its flag.
  void clear_flag_after_a_holder_of_a_merge_left() {
    start_mesh_without_gnss();
    request_flags_until_echoed({true, false, true});
    start_partition();
    restart_empty_without_gnss(neighbor);
    restart_empty_without_gnss(subject);
    request_flags_until_echoed({true});
    mesh.crash_radio(subject);
    mesh.filter_frame = {};
    run_for(60);
    mesh.crash_radio(neighbor);
    mesh.boot_radio(subject);
    run_for(60);
    request_flags_until_echoed({false});
    ASSERT_FALSE(get_subject_entry().has_emergency);
  }

  void expect_flag_on_all_maps_for(double duration_s) {
    mesh.run_until(mesh.get_time_s() + duration_s,
                   [&] { ASSERT_EQ(count_maps_with_flag(), 5) << "time_s=" << mesh.get_time_s(); });
  }
};

}  // namespace ridgeline::harness
