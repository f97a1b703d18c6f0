#include "protocol/tracking/predictor.hpp"

#include "protocol/core.hpp"

namespace ridgeline {

Position predict_position(const Fix& fix, IncidentTimeS time_s) {
  return core::extrapolate_fix(fix, time_s);
}

}  // namespace ridgeline
