#include "protocol/last_known_evidence.hpp"

#include <algorithm>
#include <bit>

namespace ridgeline::core {
namespace {

/// A radio is required if it has been heard in `min_required_rounds` of the last `window_rounds`,
/// with a mean margin of `min_margin_db`. With that margin, it counts as a neighbor if it has been
/// heard in `min_neighbor_rounds` of the rounds in `recent_round_mask`.
constexpr unsigned recent_round_mask = 0b1111;
constexpr int window_rounds = 6;
constexpr int min_neighbor_rounds = 2;
constexpr int min_required_rounds = 4;
constexpr int min_margin_db = 3;
constexpr int max_margin_db = 15;
/// Newer tracks are awaited for this long after the last statement of one.
constexpr int version_timeout_rounds = 40;

}  // namespace

LastKnownEvidence::LastKnownEvidence(std::size_t radio_count, int cycles_per_round)
    : cycles_per_round_(cycles_per_round), radios_(radio_count) {}

unsigned LastKnownEvidence::get_heard_rounds(const RadioEvidence& neighbor, Cycle cycle) const {
  // `cycle` may precede `heard_cycle`, because uplinks start a cycle.
  const int silent_cycles =
      static_cast<std::uint16_t>(cycle - neighbor.heard_cycle + cycles_per_round_) -
      cycles_per_round_;
  const auto silent_rounds =
      static_cast<unsigned>(std::clamp(silent_cycles / cycles_per_round_, 0, window_rounds));
  return (unsigned{neighbor.heard_rounds} << silent_rounds) % (1U << unsigned{window_rounds});
}

void LastKnownEvidence::record_neighbor(RadioId neighbor, Cycle cycle, std::uint8_t margin_db) {
  RadioEvidence& radio = radios_[neighbor];
  const unsigned rounds = get_heard_rounds(radio, cycle);
  const int capped_db = std::min<int>(margin_db, max_margin_db);
  radio.margin_db = rounds == 0 ? capped_db : (radio.margin_db + capped_db + 1) / 2;
  radio.heard_rounds = rounds | 1U;
  radio.heard_cycle = static_cast<std::uint16_t>(cycle);
}

bool LastKnownEvidence::start_query(const QueryId& query, bool is_own) {
  const std::size_t index = (query_index_ + 1) % mask_bits;
  // An overheard query does not displace one whose answers may still arrive.
  if (!is_own && query.cycle - queries_[index].cycle <= answer_window_rounds * cycles_per_round_) {
    return false;
  }
  query_index_ = index;
  queries_[index] = query;
  for (RadioEvidence& radio : radios_) {
    radio.query_mask &= ~(Mask{1} << index);
  }
  return true;
}

void LastKnownEvidence::add_query_subject(RadioId subject) {
  radios_[subject].query_mask |= Mask{1} << query_index_;
}

LastKnownEvidence::Mask LastKnownEvidence::get_witness_bit(const RadioEvidence& neighbor) {
  return neighbor.witness_index < mask_bits ? Mask{1} << neighbor.witness_index : 0;
}

LastKnownEvidence::Mask LastKnownEvidence::assign_witness_bit(RadioId neighbor) {
  RadioEvidence& radio = radios_[neighbor];
  if (radio.witness_index == mask_bits) {
    radio.witness_index = static_cast<std::uint8_t>(std::countr_one(assigned_mask_));
    assigned_mask_ |= get_witness_bit(radio);
  }
  return get_witness_bit(radio);
}

void LastKnownEvidence::record_answer(RadioId neighbor, const QueryAnswer& answer) {
  const auto index =
      static_cast<std::size_t>(std::ranges::find(queries_, answer.query) - queries_.begin());
  if (index == queries_.size()) {
    return;
  }
  const Mask bit = assign_witness_bit(neighbor);
  for (std::size_t subject = 0; subject < radios_.size(); ++subject) {
    RadioEvidence& radio = radios_[subject];
    if ((radio.query_mask >> index & 1U) == 0) {
      continue;
    }
    const bool is_clear =
        (answer.newer_buckets & get_bucket_bit(answer.query, static_cast<RadioId>(subject))) == 0;
    radio.witness_mask = is_clear ? radio.witness_mask | bit : radio.witness_mask & ~bit;
  }
}

void LastKnownEvidence::record_witness(RadioId neighbor, RadioId subject) {
  radios_[subject].witness_mask |= assign_witness_bit(neighbor);
}

bool LastKnownEvidence::is_required(const RadioEvidence& neighbor, Cycle cycle,
                                    int margin_db) const {
  return neighbor.margin_db >= margin_db &&
         std::popcount(get_heard_rounds(neighbor, cycle)) >= min_required_rounds;
}

void LastKnownEvidence::record_newer_version(RadioId neighbor, const TrackVersion& version,
                                             Cycle cycle) {
  RadioEvidence& subject = radios_[version.subject];
  subject.witness_mask &= ~get_witness_bit(radios_[neighbor]);
  if (is_required(radios_[neighbor], cycle, min_margin_db)) {
    subject.stated_time_s = std::max(subject.stated_time_s, version.time_s);
    stated_cycle_ = cycle;
  }
}

void LastKnownEvidence::update_neighbors(Cycle cycle) {
  neighbor_count_ = 0;
  recent_mask_ = 0;
  for (RadioEvidence& radio : radios_) {
    const unsigned rounds = get_heard_rounds(radio, cycle);
    const int round_count = std::popcount(rounds & recent_round_mask);
    recent_mask_ |= round_count > 0 ? get_witness_bit(radio) : 0;
    if (rounds == 0) {
      assigned_mask_ &= ~get_witness_bit(radio);
      radio.witness_index = mask_bits;
    }
    neighbor_count_ +=
        round_count >= min_neighbor_rounds && radio.margin_db >= min_margin_db ? 1 : 0;
  }
  required_mask_ = 0;
  required_count_ = 0;
  for (const RadioEvidence& radio : radios_) {
    // The receiver's RSSI bias can hide the margin of the only scored link.
    if (is_required(radio, cycle, neighbor_count_ > 0 ? min_margin_db : 0)) {
      required_mask_ |= get_witness_bit(radio);
      ++required_count_;
    }
  }
  for (RadioEvidence& subject : radios_) {
    subject.witness_mask &= assigned_mask_;
    if (cycle - stated_cycle_ > version_timeout_rounds * cycles_per_round_) {
      subject.stated_time_s = no_time;
    }
  }
}

bool LastKnownEvidence::is_newest(const TrackVersion& held) const {
  const Mask witnesses = radios_[held.subject].witness_mask;
  return radios_[held.subject].stated_time_s <= held.time_s &&
         std::popcount(witnesses & recent_mask_) >= std::min(neighbor_count_, min_witness_count) &&
         (std::popcount(witnesses & required_mask_) == required_count_ ||
          std::popcount(witnesses) >= sufficient_witness_count);
}

}  // namespace ridgeline::core
