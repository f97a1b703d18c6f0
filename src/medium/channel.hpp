#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "medium/bit_errors.hpp"
#include "medium/frame.hpp"
#include "medium/link_loss.hpp"
#include "medium/link_model.hpp"
#include "medium/time.hpp"
#include "medium/transceiver.hpp"
#include "protocol/node.hpp"
#include "scenario/random.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

/// What became of a frame at one receiver at which it was above the sensitivity.
enum class Outcome : std::uint8_t {
  received,
  /// Lost by `collision` or `link_loss`, and delivered with flipped bits.
  corrupted,
  collision,
  /// A fade, or a bit error.
  link_loss,
  half_duplex,
  not_listening
};
inline constexpr std::array<std::string_view, 6> outcome_names = {
    "received", "corrupted", "collision", "link_loss", "half_duplex", "not_listening"};

/// A frame that is above the sensitivity at one receiver.
struct Arrival {
  /// Index into the channel's receivers.
  std::uint32_t receiver_index = 0;
  /// The true power, without the receiver's measurement error.
  float power_dbm = 0;
  /// `received`, `collision` or `link_loss`, for a receiver that listened throughout.
  Outcome outcome = Outcome::received;
  /// Without `late_capture`: the latest start among the frames above the sensitivity that are past
  /// their `overhead_bytes` when this one starts. A receiver that listens since then misses this
  /// one.
  std::optional<TrueTimeUs> lock_start_us;
};

/// Valid until the next call of `Channel::discard_frames`.
struct CompletedFrame {
  const Frame* frame = nullptr;
  std::span<const Arrival> arrivals;
};

struct Reception {
  Outcome outcome = Outcome::received;
  /// For `received` and `corrupted` only. Valid until the channel's next non-const call.
  std::optional<std::span<const std::uint8_t>> payload;
  /// The signal strength that the receiver measures. Set only with `payload`.
  float rssi_dbm = 0;
};

/// The shared radio channel, as seen by a subset of the radios. It gets every transmission and
/// decides reception for its own receivers. A receiver's results depend neither on the subset nor
/// on the order of `add_frame` calls.
class Channel {
 public:
  Channel(const Scenario& scenario, std::vector<RadioId> receivers);

  /// `links` is the state at the frame's start.
  void add_frame(const Frame& frame, const LinkModel& links);
  /// Returns the earliest end among the frames not yet completed, or `end_of_time_us`.
  [[nodiscard]] TrueTimeUs get_next_end_us() const;
  /// Applies interference to the frame that ends at `get_next_end_us`. Requires that all frames
  /// that start before then have been added.
  CompletedFrame complete_next_frame();
  /// Combines an arrival with the state of its receiver, and applies corruption.
  Reception decide_reception(const Frame& frame, const Arrival& arrival,
                             const Transceiver& receiver);
  /// Carrier sense: true if the total power of the frames that have been on air for
  /// `carrier_sense_us`, and that the receiver does not miss, reaches its threshold.
  [[nodiscard]] bool is_busy(std::size_t receiver_index, TrueTimeUs time_us);
  /// Returns true if `is_busy` holds at any time from `begin_us` to `end_us`, both included.
  [[nodiscard]] bool is_busy_during(std::size_t receiver_index, TrueTimeUs begin_us,
                                    TrueTimeUs end_us);
  /// Returns the time from which carrier sense detects a frame that starts at `start_us`.
  [[nodiscard]] TrueTimeUs get_detection_us(TrueTimeUs start_us) const {
    return start_us + carrier_sense_us_;
  }
  /// Frees completed frames. No frame added and no time queried later is before `time_us`.
  void discard_frames(TrueTimeUs time_us);

  [[nodiscard]] std::span<const RadioId> get_receivers() const { return receivers_; }

 private:
  struct Signal {
    Frame frame;
    std::vector<Arrival> arrivals;
    /// By receiver index: the power relative to the receiver's threshold of reception.
    std::vector<float> margins_db;
    /// `margins_db` as ratios. Empty until `get_power_ratios` is called.
    std::vector<float> power_ratios;

    std::span<const float> get_power_ratios();
  };

  /// An arrival that has not collided so far, and the sum of the interferers' power ratios there.
  /// Most drop out after a few interferers, so a burst of frames does not take quadratic time.
  struct Candidate {
    Arrival* arrival = nullptr;
    float interference = 0;
    float peak_interference = 0;
  };

  struct Thresholds {
    float reception_dbm = 0;
    /// Relative to `reception_dbm`.
    float carrier_ratio = 1;
  };

  /// Appends the receivers at which the frame of `signal` reaches the threshold.
  void list_arrivals(Signal& signal, const LinkModel& links) const;
  /// Marks the remaining candidates at which a draw gives `signal` a bit error.
  void mark_bit_errors(const Signal& signal, const BitErrorModel& model);
  [[nodiscard]] TrueTimeUs get_detection_us(const Frame& frame) const {
    return frame.kind == FrameKind::continued_carrier ? frame.start_us
                                                      : get_detection_us(frame.start_us);
  }
  [[nodiscard]] bool is_carrier_missed(const Frame& frame, std::size_t receiver_index) const;

  /// Subtracts the interferers that have ended by `time_us`.
  void remove_interferers(TrueTimeUs time_us);
  /// Marks and removes the candidates at which `signal` is no longer captured.
  void add_interferer(Signal& signal, Signal& interferer);
  /// Sets `lock_start_us` for the candidates at which `earlier` is above the sensitivity.
  void mark_preamble_locks(const Signal& earlier);
  [[nodiscard]] float measure_rssi_dbm(const Frame& frame, const Arrival& arrival) const;

  std::vector<RadioId> receivers_;
  /// By receiver index.
  std::vector<Thresholds> thresholds_;
  RadioParameters radio_;
  std::int64_t carrier_sense_us_;
  std::int64_t overhead_us_;
  float capture_ratio_;
  double corruption_;
  bool has_mid_frame_fades_;
  double carrier_miss_;
  std::optional<BitErrorModel> bit_errors_;
  LinkLoss link_loss_;
  RandomGenerator bit_error_random_;
  RandomGenerator carrier_miss_random_;
  RandomGenerator corruption_random_;
  RandomGenerator rssi_bias_random_;
  RandomGenerator rssi_noise_random_;
  /// Ordered by start time, then source.
  std::vector<std::unique_ptr<Signal>> signals_;
  /// The decodable signals not yet completed, ordered by end time, then source.
  std::vector<Signal*> pending_signals_;
  std::vector<std::unique_ptr<Signal>> free_signals_;

  // Scratch buffers.
  std::vector<Signal*> interferers_;
  TrueTimeUs earliest_interferer_end_us_ = end_of_time_us;
  std::vector<Candidate> candidates_;
  std::vector<std::uint8_t> corrupted_payload_;
};

}  // namespace ridgeline
