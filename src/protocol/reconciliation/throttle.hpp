#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "protocol/wire/exchange_frame.hpp"

namespace ridgeline::core {

/// Bounds the rate of a radio's unslotted frames while collisions destroy the neighbors' reports.
/// They also hide the frames that would suppress or postpone these, so overhearing is no bound.
class Throttle {
 public:
  explicit Throttle(const Context& context) : context_(context) {}

  /// Call for each attempt to send under carrier sense.
  void record_attempt(bool is_busy) {
    busy_share_ += busy_weight * ((is_busy ? 1.0F : 0.0F) - busy_share_);
  }
  /// Call for each unslotted frame that arrives.
  void record_heard_frame() { frame_rate_hz_ += 1 / rate_filter_s; }
  /// Call for each frame that arrives in its owner's slot.
  void record_report() { report_count_ += 1; }
  /// Call once a second. `reception_share` is that of the reports of `neighbor_count` neighbors.
  void set_reception(int neighbor_count, float reception_share) {
    report_count_ -= report_count_ / static_cast<float>(context_.schedule.get_round_s());
    // After a partition, most listed neighbors are out of reach, and the channel is idle.
    const auto listed_count = static_cast<float>(neighbor_count);
    const float present_count = std::min(
        listed_count, max_count_per_report * report_count_ + 2 * busy_share_ * listed_count);
    const float crowd_size = std::clamp<float>(present_count - max_sparse_count, 0, max_crowd_size);
    frame_rate_hz_ -= frame_rate_hz_ / rate_filter_s;
    // The losses may have other causes, unless unslotted frames arrive or the channel is busy.
    const float blame_share =
        std::min(1.0F, frame_rate_hz_ / reception_share / saturating_rate_hz) +
        busy_gain * busy_share_ * busy_share_;
    busy_share_ -= busy_share_ / busy_filter_s;
    spacing_ = blame_share * spacing_gain * crowd_size *
               std::max(0.0F, min_reception_share / reception_share - 1);
  }
  void record_frame(LocalTimeUs now_us, const ExchangeMessage& message, std::int64_t airtime_us) {
    // The queries bound the rate of answers, which are useless once they are late.
    const float pause_us = get_spacing(message.power_index + (message.is_answer() ? 1 : 0)) *
                           static_cast<float>(airtime_us);
    Pause& pause = pauses_.at(static_cast<std::size_t>(message.kind));
    pause = {now_us, std::max(pause.end_us, now_us + static_cast<LocalTimeUs>(std::min(
                                                         pause_us, message.kind == EntryKind::track
                                                                       ? max_track_pause_us
                                                                       : max_pause_us)))};
  }
  /// Returns the earliest time of the next exchange frame with `kind` and `power_index`.
  [[nodiscard]] LocalTimeUs get_earliest_us(EntryKind kind, std::uint8_t power_index) const {
    const Pause& pause = pauses_.at(static_cast<std::size_t>(kind));
    return pause.start_us + (pause.end_us - pause.start_us) / (1U << (2U * power_index));
  }
  /// The spacing at which half of the neighbors take part. Every neighbor can echo an announcement,
  /// and few may hold a track.
  enum class Need : std::uint8_t { one_copy = 8, any_holder = 30 };
  /// Returns true if this radio is to prepare a frame that its neighbors may prepare too.
  [[nodiscard]] bool draw_participation(std::uint8_t power_index,
                                        Need need = Need::any_holder) const {
    const auto half_share_spacing = static_cast<float>(need);
    return spacing_ == 0 ||
           context_.draw_share() * (1 + get_spacing(power_index) / half_share_spacing) < 1;
  }

 private:
  /// Among more neighbors and below this share, each frame postpones its sender's next one.
  static constexpr int max_sparse_count = 6;
  static constexpr float min_reception_share = 0.6F;
  static constexpr int max_crowd_size = 80;
  /// On an idle channel, each report in a round stands for at most this many neighbors.
  static constexpr float max_count_per_report = 4;
  /// In airtimes per neighbor, at half of `min_reception_share`.
  static constexpr float spacing_gain = 8;
  static constexpr float busy_gain = 3;
  static constexpr float busy_weight = 0.2F;
  static constexpr float busy_filter_s = 60;
  static constexpr float rate_filter_s = 8;
  static constexpr float saturating_rate_hz = 8;
  static constexpr float max_pause_us = 10e6;
  static constexpr float max_track_pause_us = 30e6;

  /// Each lower power reaches about a quarter of the radios.
  [[nodiscard]] float get_spacing(unsigned power_index) const {
    return spacing_ / static_cast<float>(1U << (2U * power_index));
  }

  const Context& context_;
  /// In airtimes, at full power.
  float spacing_ = 0;
  /// Of the attempts to send.
  float busy_share_ = 0;
  /// Of the unslotted frames that arrive.
  float frame_rate_hz_ = 0;
  /// Of about the last round.
  float report_count_ = 0;
  /// From the last own frame to the next one at full power.
  struct Pause {
    LocalTimeUs start_us = 0;
    LocalTimeUs end_us = 0;
  };
  /// By kind, so that tracks cannot starve notices.
  std::array<Pause, entry_kinds.size()> pauses_{};
};

}  // namespace ridgeline::core
