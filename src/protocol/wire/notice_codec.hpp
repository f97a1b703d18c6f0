#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>

#include "protocol/state/notice.hpp"
#include "protocol/wire/field_codec.hpp"

namespace ridgeline::core {

/// Codes a series of positive times that are close to one another.
struct TimeSeriesModel {
  NumberModel distance = NumberModel::centered_on(3);
  BitModel is_repeated;
  /// 0 before the first time.
  IncidentTimeS previous_s = 0;
};

/// Codes a time from 1 to `max_time_s`.
template <typename Coder>
void code_series_time(Coder& coder, TimeSeriesModel& model, IncidentTimeS max_time_s,
                      IncidentTimeS& time_s) {
  NumberModel first_model = NumberModel::centered_on(11);
  bool is_repeated = time_s == model.previous_s;
  bool is_earlier = time_s < model.previous_s;
  std::int64_t distance_s = 0;
  if (model.previous_s == 0) {
    distance_s = time_s;
    code_number(coder, first_model, distance_s);
  } else if (coder.code_bit(model.is_repeated, is_repeated); !is_repeated) {
    distance_s = std::abs(time_s - model.previous_s) - 1;
    coder.code_flag(2, is_earlier);
    code_number(coder, model.distance, distance_s);
    distance_s = is_earlier ? -distance_s - 1 : distance_s + 1;
  }
  const std::int64_t result_s = model.previous_s + distance_s;
  const bool is_valid = require(coder, result_s > 0 && result_s <= max_time_s);
  time_s = model.previous_s = is_valid ? static_cast<IncidentTimeS>(result_s) : 0;
}

/// The statistics of one frame's notices. Those of simultaneous requests differ in little but
/// their random bits.
struct NoticeModel {
  BitModel is_raised{1, 1};
  BitModel is_later_raise{7, 1};
  BitModel is_extended{15, 1};
  BitModel has_lead{3, 1};
  BitModel has_sequence{1, 1};
  BitModel has_lineage{1, 1};
  BitModel is_later_generation{1, 1};
  BitModel is_provisional_raise{1, 1};
  BitModel is_bounded{1, 1};
  TimeSeriesModel bound;
};

/// Codes a number that is usually small, and whether it is positive with `is_positive_model`.
template <typename Coder>
void code_small_number(Coder& coder, BitModel& is_positive_model, IncidentTimeS& value) {
  bool is_positive = value > 0;
  coder.code_bit(is_positive_model, is_positive);
  if (is_positive) {
    NumberModel model = NumberModel::centered_on(0);
    code_number(coder, model, --value);
    ++value;
  }
}

template <typename Coder>
void code_lineage(Coder& coder, NoticeModel& model, Notice& notice) {
  constexpr std::uint32_t generations_count = generation_count * generation_count;
  constexpr std::uint32_t first_generations = generation_count + 1;
  std::uint32_t root = notice.lineage_root;
  std::uint32_t random = notice.lineage / generations_count;
  std::uint32_t generations = notice.lineage % generations_count;
  bool is_later_generation = generations != first_generations;
  code_bits(coder, 16, root);
  code_bits(coder, 16, random);
  coder.code_bit(model.is_later_generation, is_later_generation);
  if (is_later_generation) {
    code_bits(coder, 16, generations);
  }
  notice.lineage_root = static_cast<std::uint16_t>(root);
  notice.lineage =
      random * generations_count + (is_later_generation ? generations : first_generations);
  coder.code_bit(model.is_provisional_raise, notice.is_provisional_raise);
  bool is_bounded = notice.latest_time_s > 0;
  if (notice.is_provisional_raise) {
    coder.code_bit(model.is_bounded, is_bounded);
  }
  if (notice.is_provisional_raise && is_bounded) {
    code_series_time(coder, model.bound, max_verified_time_s, notice.latest_time_s);
  }
}

/// `code_time` codes a time from 0 to `latest_s`. A decoder needs a default `notice`.
template <typename Coder, typename CodeTime>
void code_notice(Coder& coder, NoticeModel& model, IncidentTimeS latest_s, Notice& notice,
                 CodeTime code_time) {
  IncidentTimeS time_s = std::min(notice.time_s, latest_s);
  IncidentTimeS lead_s = notice.time_s - time_s;
  IncidentTimeS sequence = notice.sequence;
  code_time(time_s);
  coder.code_bit(model.is_raised, notice.is_raised);
  if (notice.is_raised) {
    bool is_later_raise = !notice.is_first_raise;
    coder.code_bit(model.is_later_raise, is_later_raise);
    notice.is_first_raise = !is_later_raise;
  }
  bool has_lineage = notice.lineage != 0 || notice.lineage_root != 0 || notice.is_provisional_raise;
  bool is_extended = lead_s > 0 || sequence > 0 || has_lineage;
  coder.code_bit(model.is_extended, is_extended);
  if (is_extended) {
    code_small_number(coder, model.has_lead, lead_s);
    code_small_number(coder, model.has_sequence, sequence);
    coder.code_bit(model.has_lineage, has_lineage);
  }
  if (has_lineage) {
    code_lineage(coder, model, notice);
  }
  const bool is_valid = lead_s == 0 || (time_s == latest_s && lead_s <= max_notice_time_s - time_s);
  notice.time_s = require(coder, is_valid && sequence <= UINT16_MAX) ? time_s + lead_s : 0;
  if constexpr (!Coder::is_encoder) {
    notice.sequence = static_cast<std::uint16_t>(sequence);
  }
}

}  // namespace ridgeline::core
