#pragma once

#include "protocol/wire/report_model.hpp"

namespace ridgeline::core {

/// The oracle's adaptive entropy code for the steps and anchors of one message.
class StepModel : public ReportModel {
 public:
  static constexpr StepModel make_digest_model(double error_bound_m) {
    return {error_bound_m, BitModel{60, 24}};
  }
  /// A confirmation on foot takes no bytes whatever its probability, so this prior favors deltas.
  static constexpr StepModel make_uplink_model(double error_bound_m) {
    return {error_bound_m, BitModel{6, 26}};
  }

  template <typename Coder>
  void code_step(Coder& coder, Step& step) {
    bool is_aboard = step.motion != foot_motion;
    bool has_attributes = step.has_attributes;
    step.sample_lag_s =
        code_kind(coder, is_aboard, has_attributes, step.attributes, step.sample_lag_s);
    step.has_attributes = has_attributes;
    bool is_delta = step.is_delta;
    coder.code_bit(is_aboard ? is_aboard_delta_ : is_foot_delta_, is_delta);
    step.is_delta = is_delta;
    require(coder, is_delta || step.sample_lag_s == 0);
    if (is_aboard && is_delta) {
      code_cluster_motion(coder, aboard_residual_.code(coder, step.residual), step);
    } else if (is_aboard) {
      MotionClass motion = step.motion;
      code_aboard_motion(coder, confirmed_motion_, motion);
      step.motion = motion;
    } else if (is_delta) {
      code_cell(coder, foot_residual_, step.residual);
    }
  }

 private:
  struct Vehicle {
    MotionClass motion = foot_motion;
    std::uint8_t turn = 0;
  };

  constexpr StepModel(double error_bound_m, BitModel delta_prior) : is_foot_delta_(delta_prior) {
    // A delta on foot ends a little outside the error bound, and farther if the bound is wide.
    const auto usual_ring = static_cast<std::size_t>(error_bound_m * 100 / ring_length_cm + 0.9);
    for (std::size_t ring = 0; ring < foot_residual_.is_larger.size(); ++ring) {
      foot_residual_.is_larger[ring] =
          ring >= usual_ring
              ? BitModel{48, static_cast<std::uint16_t>(16 * usual_ring - 10)}
              : BitModel{static_cast<std::uint16_t>(ring + 1 < usual_ring ? 1 : 4), 96};
    }
  }

  /// Radios with almost the same residual usually share a vehicle, and so its speed and heading.
  template <typename Coder>
  void code_cluster_motion(Coder& coder, std::size_t cluster, Step& step) {
    Vehicle& vehicle = vehicles_[cluster];
    bool is_different = vehicle.motion != step.motion || vehicle.turn != step.turn;
    if (cluster == ClusteredCellModel::max_cluster_count || vehicle.motion == foot_motion) {
      is_different = true;
    } else {
      coder.code_bit(is_vehicle_different_, is_different);
    }
    if (is_different) {
      vehicle = {step.motion, step.turn};
      code_aboard_motion(coder, moving_motion_, vehicle.motion);
      if (has_known_speed(vehicle.motion)) {
        code_turn(coder, vehicle.turn);
      }
    }
    step.motion = vehicle.motion;
    step.turn = vehicle.turn;
  }

  /// Codes the size of a turn, then its side.
  template <typename Coder>
  void code_turn(Coder& coder, std::uint8_t& turn) {
    std::uint32_t size = std::min<std::uint32_t>(turn, turn_count - turn);
    code_number(coder, turn_size_, size);
    bool is_clockwise = turn > turn_count / 2;
    if (size > 0 && size < turn_count / 2) {
      coder.code_flag(2, is_clockwise);
    }
    if (require(coder, size <= turn_count / 2)) {
      turn = static_cast<std::uint8_t>(is_clockwise ? turn_count - size : size);
    }
  }

  BitModel is_foot_delta_;
  BitModel is_aboard_delta_{2, 8};
  BitModel is_vehicle_different_{6, 2};
  UnaryModel<turn_count / 2> turn_size_{{{{8, 6}, {12, 6}, {3, 2}}}, {}};
  MotionModel confirmed_motion_{{{{8, 1}, {1, 3}, {1, 3}, {3, 4}, {4, 1}}}, {}};
  UnaryModel<12> foot_residual_;
  ClusteredCellModel aboard_residual_{{{{{1, 40}, {1, 10}, {4, 14}, {6, 6}, {10, 3}, {12, 1}}},
                                       {{{2, 5}, {8, 7}, {16, 12}, {24, 10}}}},
                                      {{{{5, 14}, {31, 1}}}, {{{18, 12}}}},
                                      2};
  std::array<Vehicle, ClusteredCellModel::max_cluster_count + 1> vehicles_{};
};

}  // namespace ridgeline::core
