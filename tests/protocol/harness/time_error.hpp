#pragma once

#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::harness {

/// Adds `offset_s` to the radio's GNSS time until `correction_s`. Its own map then has no true
/// time, and so is not checked.
inline void add_time_error(TestMesh& mesh, RadioId radio, int offset_s, int correction_s) {
  mesh.get_radio(radio).is_view_checked = false;
  mesh.get_radio(radio).filter_sample = [=](GnssSample sample) {
    sample.unix_time_s += sample.unix_time_s - incident_start_unix_s < correction_s ? offset_s : 0;
    return sample;
  };
}

}  // namespace ridgeline::harness
