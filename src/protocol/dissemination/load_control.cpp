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

/// The standard and the hard accuracy allow latencies of about 1.6 and 4.4 s. The latency factor
/// rises toward each, and falls between them, where more frames would not reach the first.
constexpr float low_latency_s = 1.45;
constexpr float standard_latency_s = 1.8;
constexpr float reachable_latency_s = 2;
constexpr float unreachable_latency_s = 2.7;
constexpr float standard_latency_factor = 6;
constexpr float high_latency_s = 3.2;
constexpr float hard_latency_s = 4.4;
constexpr float hard_latency_factor = 3;
/// A longer round has other limits.
constexpr float long_round_latency_factor = 2;

constexpr float latency_filter_round_count = 1;
/// The latencies, in rounds, from which digests can be batches and from which a backlog drains.
constexpr float batch_round_count = 0.5;
constexpr float draining_round_count = 0.7;
constexpr float max_latency_sample_s = 45;
/// The keyframes of a cold start queue for about this share of their time at the bit rate.
constexpr float initial_latency_factor = 12;
constexpr float keyframe_bits = 32;
/// The mean distance on the perimeter of 10 km x 4 km. A longer path has more hops that send at
/// once.
constexpr float reference_distance_m = 5500;
constexpr float distance_filter_round_count = 2;
constexpr float prior_sample_count = 10;

/// The mean widths of a report at slack level 0.
constexpr float driver_report_bits = 17;
constexpr float other_report_bits = 2.8;
/// A driver's mean width falls about linearly with the level, and would end at this one if the
/// slack at level 0 were one meter per second of the round.
constexpr float zero_width_level = 12;
/// The slack on foot saves fewer bits for its error, so it is this many levels lower.
constexpr float foot_level_offset = 8;
/// A large roster's cold start would raise it too, and all radios would leave it in one round.
constexpr float large_foot_level_offset = 12;
/// The limit on the bits in flight, in seconds at the bit rate. It grows with a larger roster,
/// whose radios wait longer to fill their frames.
constexpr float window_s = 0.075;
constexpr float window_exponent = 0.7;
/// At this mean latency, the slowest entries are nearly stale, so the window is half as large.
constexpr float critical_latency_s = 12;
/// The latency stays low until a mesh is nearly saturated, so the rate has a limit of its own.
constexpr float max_stream_share = 0.016;
/// A vehicle counts as parked once it has been slower than this since its last fix.
constexpr float min_driving_speed_cmps = 300;

float compute_latency_factor(float latency_s) {
  const auto get_share = [&](float from_s, float to_s) {
    return std::clamp((latency_s - from_s) / (to_s - from_s), 0.0F, 1.0F);
  };
  return std::pow(standard_latency_factor,
                  std::min(get_share(low_latency_s, standard_latency_s),
                           get_share(unreachable_latency_s, reachable_latency_s))) *
         std::pow(hard_latency_factor, get_share(high_latency_s, hard_latency_s));
}

}  // namespace

LoadControl::LoadControl(const GossipContext& context) : context_(context) { expect_keyframes(); }

void LoadControl::expect_keyframes() {
  latency_s_ = initial_latency_factor * keyframe_bits * static_cast<float>(context_.radio_count) /
               static_cast<float>(context_.node.provisioning.radio.bitrate_bps);
}

void LoadControl::update_means() {
  const SlotLayout& layout = context_.layout;
  const float long_slots_us = 1e6F * static_cast<float>(layout.get_long_slot_us()) /
                              static_cast<float>(layout.get_period_us());
  const float share =
      airtime_factor * static_cast<float>(std::exchange(digest_airtime_us_, 0)) / long_slots_us;
  busy_share_ += (share - busy_share_) / (busy_filter_s * context_.time_scale);
  busy_share_ = std::min(busy_share_, max_busy_share);
  price_ = std::pow(1 - busy_share_ * busy_share_, -price_exponent);
  latency_factor_ =
      context_.time_scale > 1 ? long_round_latency_factor : compute_latency_factor(latency_s_);

  const float decay = 1 - 1 / (distance_filter_round_count * static_cast<float>(context_.round_s));
  distance_sum_m_ *= decay;
  sample_count_ *= decay;
}

void LoadControl::update_driver_share(const SubjectTable& table, IncidentTimeS min_time_s) {
  float subject_count = 0;
  float driver_count = 0;
  for (RadioId subject = 0; subject < table.get_size(); ++subject) {
    const Track& track = table[subject].track;
    if (track.confirmed_time_s < min_time_s) {
      continue;
    }
    subject_count += 1;
    if (track.motion != foot_motion) {
      const auto bound_cm = static_cast<float>(
          context_.node.model.get_prediction_bound_cm(track.attributes.slack_level));
      const auto fix_age_s = static_cast<float>(track.confirmed_time_s - track.fix_time_s);
      driver_count += bound_cm / std::max(bound_cm, min_driving_speed_cmps * fix_age_s);
    }
  }
  driver_share_ = driver_count / std::max(1.0F, subject_count);
}

void LoadControl::record_digest(std::size_t body_bytes) {
  digest_airtime_us_ += get_airtime_us(context_.node.provisioning.radio, body_bytes + tag_bytes);
}

void LoadControl::record_report(ReportIndex index, float distance_m) {
  // A slot is half a second after its sample on average.
  const float latency_s =
      context_.get_elapsed_s(100 * context_.layout.get_report_time_s(index)) - 0.5F;
  latency_s_ += (std::min(max_latency_sample_s, latency_s) - latency_s_) /
                (1 + latency_filter_round_count * context_.active_scale * reference_radio_count);
  distance_sum_m_ += distance_m;
  sample_count_ += 1;
}

float LoadControl::get_backlog_share() const {
  const float round_count = latency_s_ / static_cast<float>(context_.round_s);
  return context_.large_roster_share *
         std::clamp((round_count - batch_round_count) / (draining_round_count - batch_round_count),
                    0.0F, 1.0F);
}

bool LoadControl::is_draining() const {
  return allows_batches(context_.radio_count) &&
         latency_s_ > draining_round_count * static_cast<float>(context_.round_s);
}

float LoadControl::get_path_factor() const {
  return std::max(1.0F,
                  distance_sum_m_ / (sample_count_ + prior_sample_count) / reference_distance_m);
}

float LoadControl::get_slack_level(bool is_aboard) const {
  const Provisioning& provisioning = context_.node.provisioning;
  const float demand_bps = context_.active_scale * reference_radio_count *
                           std::lerp(other_report_bits, driver_report_bits, driver_share_) /
                           static_cast<float>(context_.round_s);
  const float latency_s = latency_s_ / get_path_factor();
  const float risk = latency_s / critical_latency_s;
  const float scaled_window_s = window_s *
                                std::pow(std::max(1.0F, context_.active_scale), window_exponent) /
                                (1 + risk * risk);
  const float max_bps = max_stream_share * static_cast<float>(provisioning.radio.bitrate_bps);
  const float allowed_bps =
      max_bps / std::max(1.0F, max_stream_share * latency_s / scaled_window_s);
  const auto base_slack_m =
      static_cast<float>(context_.node.settings.error_bound_m + provisioning.gnss.accuracy_m);
  // Two levels double the slack.
  const float max_level =
      zero_width_level + 2 * std::log2(static_cast<float>(context_.round_s) / base_slack_m);
  // A low rate is not the cause of a high latency, as over ridges, so the slack would gain little.
  const float level = max_level * (1 - allowed_bps / std::max(allowed_bps, demand_bps)) *
                      std::min(1.0F, demand_bps / max_bps);
  return std::max(0.0F, level - (is_aboard ? 0
                                           : std::lerp(foot_level_offset, large_foot_level_offset,
                                                       context_.get_utility_share())));
}

}  // namespace ridgeline::core::gossip
