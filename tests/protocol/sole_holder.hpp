#pragma once

#include <algorithm>

#include "protocol/harness/test_mesh.hpp"
#include "protocol/wire/flag_frame.hpp"

namespace ridgeline::harness {

inline void start_without_gnss(TestMesh& mesh) {
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).filter_sample = [](const GnssSample&) { return std::nullopt; };
  }
  mesh.run_until(0);
}

/// Gives radio 0 `notice` for all radios from `first_subject` on, which crash.
inline void make_sole_holder(TestMesh& mesh, RadioId first_subject, const core::Notice& notice) {
  core::FlagFrameCodec codec(mesh.get_radio(0).provisioning);
  for (RadioId radio = first_subject; radio < mesh.get_radio_count(); ++radio) {
    mesh.crash_radio(radio);
    mesh.deliver_frame(0, 0,
                       codec.seal_message({core::FlagMessageKind::echo, radio, notice}, radio));
  }
}

/// Returns the number of flags that the only neighbor of their sole holder has after `duration_s`.
inline std::ptrdiff_t count_passed_flags(RadioId radio_count, std::uint32_t payload_bytes,
                                         const core::Notice& notice, double duration_s) {
  Provisioning provisioning = make_provisioning(radio_count);
  provisioning.radio.max_payload_bytes = payload_bytes;
  TestMesh mesh(provisioning);
  start_without_gnss(mesh);
  make_sole_holder(mesh, 2, notice);
  mesh.run_until(duration_s);
  return std::ranges::count(mesh.get_view(1), true, &MapEntry::has_emergency);
}

}  // namespace ridgeline::harness
