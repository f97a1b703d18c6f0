#pragma once

#include <cstdint>

#include "protocol/node/radio_state.hpp"

namespace ridgeline::core {

/// Times the queries of a restarted radio, so that all of them take a bounded share of the channel.
/// Collisions hide the frames of others, so the bound also follows from how many have restarted.
class QueryPacer {
 public:
  explicit QueryPacer(const RadioState& radio) : radio_(radio) {}

  /// The clock has been set or has stepped, or a pause has ended.
  void restart(LocalTimeUs now_us);
  /// Call once a second. Returns true once digests have had their time to deliver the live tracks.
  bool update_start(LocalTimeUs now_us);
  void set_catching_up(bool is_catching_up) { is_catching_up_ = is_catching_up; }
  /// A neighbor's frame in its own slot has arrived. `is_first` means a keyframe or a beacon.
  void record_report(bool is_first);
  /// A peer with current storage has sent tracks, so waiting for digests gains nothing.
  void record_supply() { has_supply_ = true; }
  /// Call for each query and answer that is sent or heard.
  void record_frame(LocalTimeUs now_us, std::int64_t airtime_us, bool is_urgent);
  /// `was_deferred` means that carrier sense has delayed the query.
  void record_query(LocalTimeUs now_us, std::int64_t airtime_us, std::uint8_t power_index,
                    bool was_deferred);
  /// Call once for each query.
  void record_result(bool is_answered);

  [[nodiscard]] float get_restarted_share() const { return restarted_share_; }
  /// Returns the earliest time of the next query.
  [[nodiscard]] LocalTimeUs get_earliest_us(bool is_deadline_near) const;
  /// Returns a delay that spreads the queries of the radios that have restarted together.
  [[nodiscard]] LocalTimeUs draw_jitter_us() const;
  [[nodiscard]] LocalTimeUs draw_answer_timeout_us() const;

 private:
  /// Returns the interval at which all contenders together take their share of the channel.
  [[nodiscard]] LocalTimeUs get_fair_interval_us(std::int64_t airtime_us) const;

  const RadioState& radio_;
  LocalTimeUs restart_us_ = 0;
  /// When digests last brought a notable share of the lacking tracks.
  LocalTimeUs progress_us_ = 0;
  int lacking_count_ = 0;
  bool has_supply_ = false;
  bool is_catching_up_ = false;
  /// The neighbors' frames in their own slots since the restart, and the first ones among them.
  float report_count_ = 0;
  float first_report_count_ = 0;
  /// Estimates from the keyframes of the first rounds: the share of the neighbors that have
  /// restarted too, and how many radios compete with this one.
  float restarted_share_ = 0;
  float contender_count_ = 0;

  /// The last query, and the fair interval for its length.
  LocalTimeUs query_us_ = 0;
  LocalTimeUs fair_interval_us_ = 0;
  /// The least times from that query to the next one: for fairness, and after failures.
  LocalTimeUs min_interval_us_ = 0;
  LocalTimeUs backoff_us_ = 0;
  /// The backoff if that query gets no answer.
  LocalTimeUs failure_backoff_us_ = 0;
  LocalTimeUs quiet_until_us_ = 0;
};

}  // namespace ridgeline::core
