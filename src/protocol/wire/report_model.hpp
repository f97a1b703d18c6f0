#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "protocol/wire/cell_codec.hpp"
#include "protocol/wire/message.hpp"

/// The entropy code of steps and anchors. `Coder` is a range encoder or decoder.
namespace ridgeline::core {

/// The models for the steps and anchors of one message.
class ReportModel {
 public:
  static constexpr ReportModel for_digest(double error_bound_m) {
    return {error_bound_m, BitModel{60, 24}};
  }
  /// A confirmation on foot takes no bytes whatever its probability, so this prior favors deltas.
  static constexpr ReportModel for_uplink(double error_bound_m) {
    return {error_bound_m, BitModel{6, 26}};
  }

  /// In gossip mode most reports have attributes, and the slack of `congestion_level`.
  static constexpr ReportModel for_gossip(double error_bound_m, int congestion_level) {
    ReportModel model = for_digest(error_bound_m);
    model.is_special_ = model.has_attributes_ = {2, 4};
    model.last_slack_levels_ = {get_foot_slack_level(congestion_level),
                                get_aboard_slack_level(2 * congestion_level)};
    model.is_slack_changed_ = {6, 2};
    model.slack_level_ = NumberModel::centered_on(3);
    model.sparseness_.is_larger[2] = {4, 2};
    model.is_at_limit_ = {2, 4};
    model.fast_drift_.is_larger[0] = model.slow_drift_.is_larger[0] = {4, 2};
    return model;
  }
  /// An uplink's anchor must fit into its slot wherever the radio is, and mostly has no drift.
  static constexpr ReportModel for_uplink_anchor(double error_bound_m) {
    ReportModel model = for_uplink(error_bound_m);
    model.is_special_ = model.is_at_limit_ = {};
    model.slow_drift_.is_larger[0] = model.fast_drift_.is_larger[0] = {7, 1};
    NumberModel ring = NumberModel::centered_on(9);
    std::fill_n(ring.is_larger.begin() + 8, 4, BitModel{1, 4});
    ring.is_larger[12] = {3, 1};
    model.cell_ = {ring, {}, 0};
    return model;
  }

  /// Under congestion every renewal has attributes.
  static constexpr ReportModel for_uplink_renewal(double error_bound_m) {
    ReportModel model = for_uplink(error_bound_m);
    model.is_special_ = model.has_attributes_ = model.is_at_limit_ = {};
    model.sparseness_ = {{{{}, {}, {}}}, {{{{31, 1}}}, {}}};
    return model;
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

  /// Codes all of `track` except its times.
  template <typename Coder>
  void code_anchor(Coder& coder, Track& track) {
    bool is_aboard = track.motion != foot_motion;
    bool has_attributes = track.attributes != Attributes{} || track.sample_lag_s > 0;
    track.sample_lag_s =
        code_kind(coder, is_aboard, has_attributes, track.attributes, track.sample_lag_s);
    cell_.code(coder, track.cell);
    if (is_aboard) {
      code_aboard_motion(coder, moving_motion_, track.motion);
    }
    code_cell(coder, is_driving(track.motion) ? fast_drift_ : slow_drift_, track.drift);
  }

  /// Codes all of `renewal` except `confirmed_time_s`, which must be set.
  template <typename Coder>
  void code_renewal(Coder& coder, int round_s, Renewal& renewal) {
    auto index = static_cast<std::uint32_t>(
        std::ranges::find(renewal_spans,
                          (renewal.confirmed_time_s - renewal.base_time_s) / round_s) -
        renewal_spans.begin());
    code_number(coder, renewal_span_, index);
    if (require(coder, index < renewal_spans.size())) {
      renewal.base_time_s = renewal.confirmed_time_s - round_s * renewal_spans.at(index);
      require(coder, renewal.base_time_s >= 0);
    }
    bool is_aboard = renewal.motion != foot_motion;
    bool has_attributes = renewal.attributes != Attributes{};
    require(coder, code_kind(coder, is_aboard, has_attributes, renewal.attributes, 0) == 0);
    if (is_aboard) {
      code_aboard_motion(coder, confirmed_motion_, renewal.motion);
    }
  }

 private:
  using MotionModel = UnaryModel<speed_limit_motion - 1>;
  struct Vehicle {
    MotionClass motion = foot_motion;
    std::uint8_t turn = 0;
  };

  constexpr ReportModel(double error_bound_m, BitModel delta_prior) : is_foot_delta_(delta_prior) {
    // A delta on foot ends a little outside the error bound, and farther if the bound is wide.
    const auto usual_ring = static_cast<std::size_t>(error_bound_m * 100 / ring_length_cm + 0.9);
    for (std::size_t ring = 0; ring < foot_residual_.is_larger.size(); ++ring) {
      foot_residual_.is_larger[ring] =
          ring >= usual_ring
              ? BitModel{48, static_cast<std::uint16_t>(16 * usual_ring - 10)}
              : BitModel{static_cast<std::uint16_t>(ring + 1 < usual_ring ? 1 : 4), 96};
    }
  }

  /// The usual case, on foot without attributes, is one decision. Returns the sample lag, which is
  /// coded with the attributes.
  template <typename Coder>
  std::uint8_t code_kind(Coder& coder, bool& is_aboard, bool& has_attributes,
                         Attributes& attributes, std::uint8_t sample_lag_s) {
    bool is_special = is_aboard || has_attributes;
    coder.code_bit(is_special_, is_special);
    if (!is_special) {
      return 0;
    }
    coder.code_bit(has_attributes_, has_attributes);
    if (!has_attributes) {
      is_aboard = true;
      return 0;
    }
    coder.code_bit(is_aboard_with_attributes_, is_aboard);
    code_attributes(coder, is_aboard, attributes);
    code_gnss_level(coder, attributes, sample_lag_s);
    return sample_lag_s;
  }

  template <typename Coder>
  void code_aboard_motion(Coder& coder, MotionModel& model, MotionClass& motion) {
    // Under load, every vehicle claims the speed limit.
    bool is_at_limit = motion == speed_limit_motion || motion == airborne_motion;
    coder.code_bit(is_at_limit_, is_at_limit);
    if (is_at_limit) {
      bool is_airborne = motion == airborne_motion;
      coder.code_bit(is_airborne_, is_airborne);
      motion = is_airborne ? airborne_motion : speed_limit_motion;
      return;
    }
    // The index after the vehicle classes stands for `fast_airborne_motion`.
    std::uint32_t index = Coder::is_encoder ? std::min(motion, speed_limit_motion) - 1U : 0;
    code_number(coder, model, index);
    if (require(coder, index < speed_limit_motion)) {
      motion = index + 1 < speed_limit_motion ? static_cast<MotionClass>(index + 1)
                                              : fast_airborne_motion;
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

  template <typename Coder>
  void code_attributes(Coder& coder, bool is_aboard, Attributes& attributes) {
    // Under congestion, the radios of each class have the same slack level.
    std::uint32_t& slack_level = last_slack_levels_[is_aboard ? 1 : 0];
    bool is_changed = attributes.slack_level != slack_level;
    coder.code_bit(is_slack_changed_, is_changed);
    if (is_changed) {
      slack_level = attributes.slack_level;
      code_number(coder, slack_level_, slack_level);
    }
    if (require(coder, slack_level < slack_level_count)) {
      attributes.slack_level = static_cast<std::uint8_t>(slack_level);
    }
    std::uint32_t sparseness = attributes.sparseness;
    code_number(coder, sparseness_, sparseness);
    if (require(coder, sparseness < sparseness_level_count)) {
      attributes.sparseness = static_cast<std::uint8_t>(sparseness);
    }
    bool has_emergency = attributes.has_emergency;
    coder.code_bit(has_emergency_, has_emergency);
    attributes.has_emergency = has_emergency;
  }

  /// The radios of an incident usually have the same kind of receiver. A change of the time error
  /// level or the sample lag is rare, so one number for both follows the escape value
  /// `gnss_level_count`, before the GNSS level.
  template <typename Coder>
  void code_gnss_level(Coder& coder, Attributes& attributes, std::uint8_t& sample_lag_s) {
    constexpr std::uint32_t level_count = max_time_error_level + 1;
    const std::uint32_t timing = attributes.time_error_level + level_count * sample_lag_s;
    const bool needs_escape = timing != last_timing_;
    bool is_changed = attributes.gnss_level != last_gnss_level_ || needs_escape;
    coder.code_bit(is_gnss_level_changed_, is_changed);
    if (is_changed) {
      last_gnss_level_ = needs_escape ? gnss_level_count : attributes.gnss_level;
      code_number(coder, gnss_level_, last_gnss_level_);
    }
    if (is_changed && last_gnss_level_ == gnss_level_count) {
      last_timing_ = timing;
      code_number(coder, escaped_level_, last_timing_);
      last_gnss_level_ = attributes.gnss_level;
      code_number(coder, escaped_level_, last_gnss_level_);
    }
    if (require(coder, last_gnss_level_ < gnss_level_count &&
                           last_timing_ / level_count <= max_sample_lag_s)) {
      attributes.gnss_level = static_cast<std::uint8_t>(last_gnss_level_);
      attributes.time_error_level = static_cast<std::uint8_t>(last_timing_ % level_count);
      sample_lag_s = static_cast<std::uint8_t>(last_timing_ / level_count);
    }
  }

  // The priors are rounded beta-binomial fits to the digests of five geometries, weakened where
  // the geometries differ; see journal/predictor.md.
  BitModel is_special_{24, 2};
  BitModel has_attributes_{32, 1};
  BitModel is_foot_delta_;
  BitModel is_aboard_delta_{2, 8};
  BitModel is_vehicle_different_{6, 2};
  BitModel is_at_limit_{12, 1};
  BitModel is_airborne_{31, 1};
  UnaryModel<turn_count / 2> turn_size_{{{{8, 6}, {12, 6}, {3, 2}}}, {}};
  MotionModel confirmed_motion_{{{{8, 1}, {1, 3}, {1, 3}, {3, 4}, {4, 1}}}, {}};
  MotionModel moving_motion_{{{{3, 12}, {2, 12}, {4, 12}, {8, 10}, {10, 3}, {6, 1}}}, {}};
  BitModel is_aboard_with_attributes_;
  BitModel is_slack_changed_;
  std::array<std::uint32_t, 2> last_slack_levels_{};
  NumberModel slack_level_;
  UnaryModel<sparseness_level_count - 1> sparseness_{{{{6, 2}}}, {{{{63, 1}}}, {}}};
  BitModel has_emergency_{24, 1};
  BitModel is_gnss_level_changed_{15, 1};
  std::uint32_t last_gnss_level_ = 0;
  std::uint32_t last_timing_ = 0;
  NumberModel escaped_level_;
  /// Level 5 covers the default bound of real receivers, 47 m.
  UnaryModel<gnss_level_count> gnss_level_{{{{1, 7}, {1, 15}, {1, 15}, {1, 15}, {1, 15}, {6, 2}}},
                                           {}};
  UnaryModel<renewal_spans.size()> renewal_span_{
      {{{2, 4}, {1, 4}, {1, 5}, {1, 5}, {1, 4}, {2, 4}, {3, 3}, {31, 1}}}, {}};
  UnaryModel<12> foot_residual_;
  NumberModel slow_drift_{{{{32, 32}, {32, 6}, {24, 1}}}, {{{32, 18}, {12, 2}}}};
  NumberModel fast_drift_{{{{1, 24}, {1, 24}, {1, 24}, {1, 6}, {8, 2}, {12, 1}}}, {}};
  ClusteredCellModel aboard_residual_{{{{{1, 40}, {1, 10}, {4, 14}, {6, 6}, {10, 3}, {12, 1}}},
                                       {{{2, 5}, {8, 7}, {16, 12}, {24, 10}}}},
                                      {{{{5, 14}, {31, 1}}}, {{{18, 12}}}},
                                      2};
  ClusteredCellModel cell_{
      {{{{1, 63}, {1, 63}, {1, 63}, {1, 31}, {1, 31}, {1, 23}, {1, 15}, {1, 11}, {4, 6}, {8, 2}}},
       {}},
      {{{{1, 32}, {2, 36}, {5, 30}, {12, 16}, {24, 10}, {48, 1}}},
       {{{6, 5}, {10, 14}, {24, 24}, {30, 12}}}},
      48,
      NumberModel{
          {{{1, 63}, {1, 63}, {1, 63}, {1, 31}, {1, 15}, {1, 11}, {1, 5}, {1, 3}, {2, 2}, {3, 1}}},
          {}}};
  std::array<Vehicle, ClusteredCellModel::max_cluster_count + 1> vehicles_{};
};

}  // namespace ridgeline::core
