#include "medium/channel.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "medium/decibels.hpp"
#include "medium/normal_distribution.hpp"
#include "medium/radio_deviation.hpp"

namespace ridgeline {
namespace {

constexpr std::uint32_t max_flipped_bit_count = 16;

/// Returns the generator for one frame at one receiver.
RandomGenerator derive_arrival(const RandomGenerator& random, const Frame& frame,
                               RadioId receiver) {
  return random.derive(frame.get_source_key()).derive(frame.start_us).derive(receiver);
}

/// Flips 1 to `max_flipped_bit_count` distinct bits of `corrupted`, a copy of `original`.
void flip_bits(std::span<const std::uint8_t> original, std::span<std::uint8_t> corrupted,
               RandomGenerator& random) {
  const auto bit_count = static_cast<std::uint32_t>(original.size() * 8);
  std::uint32_t remaining_count = std::min(1 + random.draw_index(max_flipped_bit_count), bit_count);
  while (remaining_count > 0) {
    const std::uint32_t bit = random.draw_index(bit_count);
    const auto mask = static_cast<std::uint8_t>(1U << (bit % 8));
    if (((original[bit / 8] ^ corrupted[bit / 8]) & mask) == 0) {
      corrupted[bit / 8] ^= mask;
      --remaining_count;
    }
  }
}

/// Inserts `element` after all elements whose key is not greater.
template <typename Element, typename GetKey>
void insert_sorted(std::vector<Element>& elements, Element element, GetKey get_key) {
  const auto position = std::upper_bound(elements.begin(), elements.end(), element,
                                         [&](const Element& first, const Element& second) {
                                           return get_key(first->frame) < get_key(second->frame);
                                         });
  elements.insert(position, std::move(element));
}

}  // namespace

std::span<const float> Channel::Signal::get_power_ratios() {
  if (power_ratios.empty()) {
    power_ratios.resize(margins_db.size());
    std::transform(margins_db.begin(), margins_db.end(), power_ratios.begin(),
                   [](float margin_db) { return to_power_ratio(margin_db); });
  }
  return power_ratios;
}

Channel::Channel(const Scenario& scenario, std::vector<RadioId> receivers)
    : receivers_(std::move(receivers)),
      radio_(scenario.radio),
      carrier_sense_us_(std::llround(radio_.carrier_sense_us)),
      overhead_us_(get_airtime_us(radio_, 0)),
      capture_ratio_(static_cast<float>(std::pow(10, scenario.channel.capture_db / 10))),
      corruption_(scenario.channel.corruption),
      has_mid_frame_fades_(scenario.channel.mid_frame_fades),
      carrier_miss_(scenario.channel.carrier_miss),
      link_loss_(scenario.seed, scenario.channel.loss_burst_s),
      bit_error_random_(scenario.seed, RandomStream::bit_errors),
      carrier_miss_random_(scenario.seed, RandomStream::carrier_miss),
      corruption_random_(scenario.seed, RandomStream::corruption),
      rssi_bias_random_(scenario.seed, RandomStream::rssi_bias),
      rssi_noise_random_(scenario.seed, RandomStream::rssi_noise) {
  if (scenario.channel.bit_error_rate > 0) {
    bit_errors_.emplace(radio_, scenario.channel.bit_error_rate);
  }
  for (const RadioId receiver : receivers_) {
    const RadioDeviation deviation = draw_radio_deviation(scenario, receiver);
    const double carrier_db = scenario.channel.carrier_margin_db - deviation.noise_rise_db;
    thresholds_.push_back(
        {static_cast<float>(radio_.sensitivity_dbm + deviation.get_threshold_db()),
         to_power_ratio(static_cast<float>(carrier_db))});
  }
}

void Channel::add_frame(const Frame& frame, const LinkModel& links) {
  if (free_signals_.empty()) {
    free_signals_.push_back(std::make_unique<Signal>());
  }
  std::unique_ptr<Signal> signal = std::move(free_signals_.back());
  free_signals_.pop_back();
  signal->frame = frame;
  signal->arrivals.clear();
  signal->power_ratios.clear();
  signal->margins_db.resize(receivers_.size());
  links.fill_frame_margins(frame, receivers_, signal->margins_db);
  const auto power_offset_db = static_cast<float>(frame.power_dbm - radio_.tx_power_dbm[0]);
  for (float& margin_db : signal->margins_db) {
    margin_db += power_offset_db;
  }
  if (frame.is_decodable()) {
    list_arrivals(*signal, links);
    insert_sorted(pending_signals_, signal.get(),
                  [](const Frame& key) { return std::pair(key.end_us, key.get_source_key()); });
  }
  insert_sorted(signals_, std::move(signal),
                [](const Frame& key) { return std::pair(key.start_us, key.get_source_key()); });
}

void Channel::list_arrivals(Signal& signal, const LinkModel& links) const {
  const Frame& frame = signal.frame;
  for (std::uint32_t index = 0; index < receivers_.size(); ++index) {
    if (const float margin_db = signal.margins_db[index]; margin_db >= 0) {
      const RadioId receiver = receivers_[index];
      const double loss = links.get_loss(frame.sender, receiver);
      const bool is_bad =
          has_mid_frame_fades_
              ? link_loss_.is_bad_during(frame.sender, receiver, frame.start_us, frame.end_us, loss)
              : link_loss_.is_bad(frame.sender, receiver, frame.start_us, loss);
      signal.arrivals.push_back({index, margin_db + thresholds_[index].reception_dbm,
                                 is_bad ? Outcome::link_loss : Outcome::received, std::nullopt});
    }
  }
}

TrueTimeUs Channel::get_next_end_us() const {
  return pending_signals_.empty() ? end_of_time_us : pending_signals_.front()->frame.end_us;
}

CompletedFrame Channel::complete_next_frame() {
  Signal& signal = *pending_signals_.at(0);
  pending_signals_.erase(pending_signals_.begin());
  candidates_.clear();
  for (Arrival& arrival : signal.arrivals) {
    candidates_.push_back({&arrival, 0, 0});
  }
  interferers_.clear();
  earliest_interferer_end_us_ = end_of_time_us;
  // Interference rises only when a frame starts, so only those instants need a test.
  for (const std::unique_ptr<Signal>& other : signals_) {
    if (candidates_.empty() || other->frame.start_us >= signal.frame.end_us) {
      break;
    }
    if (other.get() != &signal && other->frame.end_us > signal.frame.start_us) {
      remove_interferers(other->frame.start_us);
      add_interferer(signal, *other);
      if (!radio_.late_capture && other->frame.is_decodable() &&
          other->frame.start_us + overhead_us_ < signal.frame.start_us) {
        mark_preamble_locks(*other);
      }
    }
  }
  if (bit_errors_) {
    mark_bit_errors(signal, *bit_errors_);
  }
  return {&signal.frame, signal.arrivals};
}

void Channel::mark_bit_errors(const Signal& signal, const BitErrorModel& model) {
  for (const Candidate& candidate : candidates_) {
    const std::uint32_t index = candidate.arrival->receiver_index;
    const double error_rate =
        model.get_frame_error_rate(to_power_ratio(signal.margins_db[index]) /
                                       (1 + capture_ratio_ * candidate.peak_interference),
                                   signal.frame.payload.size());
    if (error_rate > 0 &&
        derive_arrival(bit_error_random_, signal.frame, receivers_[index]).draw_uniform() <
            error_rate) {
      candidate.arrival->outcome = Outcome::link_loss;
    }
  }
}

void Channel::remove_interferers(TrueTimeUs time_us) {
  if (time_us < earliest_interferer_end_us_) {
    return;
  }
  earliest_interferer_end_us_ = end_of_time_us;
  std::erase_if(interferers_, [&](const Signal* interferer) {
    if (interferer->frame.end_us > time_us) {
      earliest_interferer_end_us_ = std::min(earliest_interferer_end_us_, interferer->frame.end_us);
      return false;
    }
    for (Candidate& candidate : candidates_) {
      candidate.interference -= interferer->power_ratios[candidate.arrival->receiver_index];
    }
    return true;
  });
}

void Channel::add_interferer(Signal& signal, Signal& interferer) {
  interferers_.push_back(&interferer);
  earliest_interferer_end_us_ = std::min(earliest_interferer_end_us_, interferer.frame.end_us);
  const std::span<const float> signal_ratios = signal.get_power_ratios();
  const std::span<const float> interferer_ratios = interferer.get_power_ratios();
  std::size_t kept_count = 0;
  for (const Candidate candidate : candidates_) {
    const std::uint32_t index = candidate.arrival->receiver_index;
    const float interference = candidate.interference + interferer_ratios[index];
    // The noise is `1 / capture_ratio_` of the sensitivity.
    if (signal_ratios[index] < 1 + capture_ratio_ * interference) {
      candidate.arrival->outcome = Outcome::collision;
    } else {
      candidates_[kept_count++] = {candidate.arrival, interference,
                                   std::max(interference, candidate.peak_interference)};
    }
  }
  candidates_.resize(kept_count);
}

void Channel::mark_preamble_locks(const Signal& earlier) {
  for (const Candidate& candidate : candidates_) {
    if (earlier.margins_db[candidate.arrival->receiver_index] >= 0) {
      candidate.arrival->lock_start_us = earlier.frame.start_us;
    }
  }
}

float Channel::measure_rssi_dbm(const Frame& frame, const Arrival& arrival) const {
  const RadioId receiver = receivers_[arrival.receiver_index];
  const double bias_db = rssi_bias_random_.derive(receiver).draw_symmetric(radio_.rssi_bias_db);
  RandomGenerator random = derive_arrival(rssi_noise_random_, frame, receiver);
  const double noise_db = draw_normal_vector(random).east * radio_.rssi_noise_db;
  return arrival.power_dbm + static_cast<float>(bias_db + noise_db);
}

Reception Channel::decide_reception(const Frame& frame, const Arrival& arrival,
                                    const Transceiver& receiver) {
  const ReceiverState state = receiver.get_receiver_state(frame.start_us, frame.end_us);
  if (state != ReceiverState::listening) {
    return {state == ReceiverState::asleep ? Outcome::not_listening : Outcome::half_duplex, {}};
  }
  if (arrival.lock_start_us && receiver.get_receiver_state(*arrival.lock_start_us, frame.end_us) ==
                                   ReceiverState::listening) {
    return {Outcome::collision, {}};
  }
  if (arrival.outcome == Outcome::received) {
    return {Outcome::received, frame.payload, measure_rssi_dbm(frame, arrival)};
  }
  RandomGenerator random =
      derive_arrival(corruption_random_, frame, receivers_[arrival.receiver_index]);
  if (frame.payload.empty() || random.draw_uniform() >= corruption_) {
    return {arrival.outcome, {}};
  }
  corrupted_payload_ = frame.payload;
  flip_bits(frame.payload, corrupted_payload_, random);
  return {Outcome::corrupted, corrupted_payload_, measure_rssi_dbm(frame, arrival)};
}

bool Channel::is_carrier_missed(const Frame& frame, std::size_t receiver_index) const {
  return carrier_miss_ > 0 && frame.is_decodable() &&
         derive_arrival(carrier_miss_random_, frame, receivers_[receiver_index]).draw_uniform() <
             carrier_miss_;
}

bool Channel::is_busy(std::size_t receiver_index, TrueTimeUs time_us) {
  float total_ratio = 0;
  for (const std::unique_ptr<Signal>& signal : signals_) {
    if (time_us < signal->frame.end_us && get_detection_us(signal->frame) <= time_us &&
        !is_carrier_missed(signal->frame, receiver_index)) {
      total_ratio += signal->get_power_ratios()[receiver_index];
    }
  }
  return total_ratio >= thresholds_[receiver_index].carrier_ratio;
}

bool Channel::is_busy_during(std::size_t receiver_index, TrueTimeUs begin_us, TrueTimeUs end_us) {
  // The detected power rises only when a frame becomes detectable.
  return is_busy(receiver_index, begin_us) ||
         std::ranges::any_of(signals_, [&](const std::unique_ptr<Signal>& signal) {
           const TrueTimeUs time_us = get_detection_us(signal->frame);
           return begin_us < time_us && time_us <= end_us && is_busy(receiver_index, time_us);
         });
}

void Channel::discard_frames(TrueTimeUs time_us) {
  for (const Signal* signal : pending_signals_) {
    time_us = std::min(time_us, signal->frame.start_us);
  }
  for (std::unique_ptr<Signal>& signal : signals_) {
    if (signal->frame.end_us <= time_us) {
      free_signals_.push_back(std::move(signal));
    }
  }
  std::erase(signals_, nullptr);
}

}  // namespace ridgeline
