#include "protocol/dissemination/load_control.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/wire/frame_cipher.hpp"

namespace ridgeline::core::gossip {
namespace {

constexpr float busy_filter_s = 5;
/// Lost frames occupy the channel too.
constexpr float airtime_factor = 1.3;
constexpr float max_busy_share = 0.9;
constexpr float price_exponent = 8;

constexpr float latency_filter_round_count = 2;
constexpr float max_latency_sample_s = 45;
/// The cold start would otherwise raise all slack levels, and those changes cause a second peak.
constexpr float latency_sample_delay_s = 90;
constexpr float prior_sample_count = 10;
constexpr float target_latency_s = 8;
/// A wider slack cannot reduce the latency on an idle channel, where the target is so much higher.
/// The difference ends at the following busy share.
constexpr float idle_latency_s = 10;
constexpr float congested_busy_share = 0.25;
/// The mean distance on the perimeter of 10 km x 4 km, for which `target_latency_s` holds.
constexpr float reference_distance_m = 5500;
/// On an idle channel.
constexpr float path_latency_s_per_m = 0.001;
constexpr float slack_gain = 3;
constexpr float max_slack_m = 1500;

/// A mesh forwards codewords at up to about 3.5% of the bit rate. Above this share, the slack
/// aboard widens by the next constant per unit, before a backlog forms.
constexpr float free_stream_share = 0.021;
constexpr float stream_slack_m = 50000;
constexpr float max_stream_slack_m = 600;

}  // namespace

void LoadControl::update_means() {
  const SlotLayout& layout = context_.layout;
  const float long_slots_us = 1e6F * static_cast<float>(layout.get_long_slot_us()) /
                              static_cast<float>(layout.get_period_us());
  const float share =
      airtime_factor * static_cast<float>(std::exchange(digest_airtime_us_, 0)) / long_slots_us;
  busy_share_ += (share - busy_share_) / (busy_filter_s * context_.time_scale);
  busy_share_ = std::min(busy_share_, max_busy_share);
  price_ = std::pow(1 - busy_share_ * busy_share_, -price_exponent);

  const float decay = 1 - 1 / (latency_filter_round_count * static_cast<float>(context_.round_s));
  for (float* sum : {&latency_sum_s_, &distance_sum_m_, &width_sum_bits_, &sample_count_}) {
    *sum *= decay;
  }
}

void LoadControl::record_digest(std::size_t body_bytes) {
  digest_airtime_us_ += get_airtime_us(context_.node.provisioning.radio, body_bytes + tag_bytes);
}

void LoadControl::record_report(ReportIndex index, int width_bits, float distance_m) {
  const TimeCs report_cs = 100 * context_.layout.get_report_time_s(index);
  if (to_seconds(report_cs - context_.start_cs) < latency_sample_delay_s) {
    return;
  }
  // A slot is half a second after its sample on average.
  latency_sum_s_ += std::min(max_latency_sample_s, context_.get_elapsed_s(report_cs) - 0.5F);
  distance_sum_m_ += distance_m;
  width_sum_bits_ += static_cast<float>(width_bits);
  sample_count_ += 1;
}

float LoadControl::get_mean(float sum) const { return sum / (sample_count_ + prior_sample_count); }

float LoadControl::get_path_factor() const {
  return std::max(1.0F, get_mean(distance_sum_m_) / reference_distance_m);
}

float LoadControl::get_stream_slack_m() const {
  const float report_count = context_.active_scale * reference_radio_count;
  const auto round_bits =
      static_cast<float>(context_.round_s * context_.node.provisioning.radio.bitrate_bps);
  const float stream_share = get_mean(width_sum_bits_) * report_count / round_bits;
  return std::clamp(stream_slack_m * (stream_share - free_stream_share), 0.0F, max_stream_slack_m);
}

/// The slack is proportional to the class's speed limit, and to the mean latency above a target.
std::uint8_t LoadControl::get_slack_level(bool is_aboard) const {
  const Provisioning& provisioning = context_.node.provisioning;
  const float path_s = path_latency_s_per_m * reference_distance_m * (get_path_factor() - 1);
  const float latency_s = get_mean(latency_sum_s_) - path_s;
  const double speed_mps =
      is_aboard ? provisioning.motion.vehicle_speed_mps : provisioning.motion.foot_speed_mps;
  const float target_s =
      target_latency_s + idle_latency_s * std::max(0.0F, 1 - busy_share_ / congested_busy_share);
  const double slack_m = std::clamp<double>(slack_gain * (latency_s - target_s) * speed_mps,
                                            is_aboard ? get_stream_slack_m() : 0, max_slack_m);
  const double base_m = context_.node.settings.error_bound_m + provisioning.gnss.accuracy_m;
  // Two levels double the slack.
  return static_cast<std::uint8_t>(
      2 * std::min(slack_level_count / 2 - 1, static_cast<int>(std::log2(1 + slack_m / base_m))));
}

}  // namespace ridgeline::core::gossip
