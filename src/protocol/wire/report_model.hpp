#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "protocol/tracking/track.hpp"
#include "protocol/wire/cell_codec.hpp"

/// The entropy code of anchors. `Coder` is a range encoder or decoder.
namespace ridgeline::core {

/// The models for the anchors of one message.
class ReportModel {
 public:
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

 protected:
  using MotionModel = UnaryModel<speed_limit_motion - 1>;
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

  MotionModel moving_motion_{{{{3, 12}, {2, 12}, {4, 12}, {8, 10}, {10, 3}, {6, 1}}}, {}};

 private:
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
  BitModel is_at_limit_{12, 1};
  BitModel is_airborne_{31, 1};
  BitModel is_aboard_with_attributes_;
  BitModel is_slack_changed_;
  std::array<std::uint32_t, 2> last_slack_levels_{};
  NumberModel slack_level_;
  BitModel has_emergency_{24, 1};
  BitModel is_gnss_level_changed_{15, 1};
  std::uint32_t last_gnss_level_ = 0;
  std::uint32_t last_timing_ = 0;
  NumberModel escaped_level_;
  /// Level 5 covers the default bound of real receivers, 47 m.
  UnaryModel<gnss_level_count> gnss_level_{{{{1, 7}, {1, 15}, {1, 15}, {1, 15}, {1, 15}, {6, 2}}},
                                           {}};
  NumberModel slow_drift_{{{{32, 32}, {32, 6}, {24, 1}}}, {{{32, 18}, {12, 2}}}};
  NumberModel fast_drift_{{{{1, 24}, {1, 24}, {1, 24}, {1, 6}, {8, 2}, {12, 1}}}, {}};
  ClusteredCellModel cell_{
      {{{{1, 63}, {1, 63}, {1, 63}, {1, 31}, {1, 31}, {1, 23}, {1, 15}, {1, 11}, {4, 6}, {8, 2}}},
       {}},
      {{{{1, 32}, {2, 36}, {5, 30}, {12, 16}, {24, 10}, {48, 1}}},
       {{{6, 5}, {10, 14}, {24, 24}, {30, 12}}}},
      48,
      NumberModel{
          {{{1, 63}, {1, 63}, {1, 63}, {1, 31}, {1, 15}, {1, 11}, {1, 5}, {1, 3}, {2, 2}, {3, 1}}},
          {}}};
};

}  // namespace ridgeline::core
