#include "protocol/wire/report_code.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "protocol/wire/report_costs.hpp"

namespace ridgeline::core {
namespace {

using report_costs::count_inner_cells;
using report_costs::keyframe_ranking;
using report_costs::value_counts;

constexpr int far_keyframe_width =
    std::bit_width(static_cast<std::uint64_t>(keyframe_ranking.count_ranks()));
static_assert(far_keyframe_width <= 64 - get_layer_offset(first_extension_layer));

std::int64_t get_cell_index(Cell cell) {
  const std::uint32_t ring = get_ring(cell);
  return count_inner_cells(ring) + (ring == 0 ? 0 : get_ring_index(cell));
}

/// Inverts `get_cell_index`. Returns `nullopt` if no `Cell` has `index`.
std::optional<Cell> find_cell(std::int64_t index) {
  if (index <= 0) {
    return index == 0 ? std::optional(Cell{}) : std::nullopt;
  }
  std::uint32_t ring = 1;
  // A ring's number has at most half as many bits as the indexes of its cells, rounded up.
  const auto ring_width = (std::bit_width(static_cast<std::uint64_t>(index)) + 1) / 2;
  for (std::uint32_t increment = 1U << ring_width >> 1U; increment != 0; increment /= 2) {
    ring += count_inner_cells(ring + increment) <= index ? increment : 0;
  }
  const auto offset = static_cast<std::uint32_t>(index - count_inner_cells(ring));
  const Cell cell = get_ring_cell(ring, offset / ring, offset % ring);
  return get_cell_index(cell) == index ? std::optional(cell) : std::nullopt;
}

/// Returns the values of all fields but the turn and the cell.
FieldValues make_values(const Track& track) {
  FieldValues values{};
  values[motion_field] = track.motion;
  values[slack_field] = track.attributes.slack_level;
  values[gnss_field] = track.attributes.gnss_level;
  values[emergency_field] = track.attributes.has_emergency ? 1 : 0;
  values[lag_field] = track.sample_lag_s;
  return values;
}

/// Inverts `make_values`.
Track make_track(const FieldValues& values) {
  return {.motion = static_cast<MotionClass>(values[motion_field]),
          .sample_lag_s = static_cast<std::uint8_t>(values[lag_field]),
          .attributes = {.slack_level = static_cast<std::uint8_t>(values[slack_field]),
                         .has_emergency = values[emergency_field] != 0,
                         .gnss_level = static_cast<std::uint8_t>(values[gnss_field])}};
}

/// Replaces each value but the cell's with the number of its change from `base`.
FieldValues encode_changes(FieldValues values, const FieldValues& base) {
  for (std::size_t field = 0; field < value_counts.size(); ++field) {
    const std::int64_t count = value_counts[field];
    const std::int64_t increase = (values[field] - base[field] + count) % count;
    values[field] = 2 * increase < count ? 2 * increase : 2 * (count - increase) - 1;
  }
  return values;
}

/// Inverts `encode_changes`.
FieldValues decode_changes(FieldValues values, const FieldValues& base) {
  for (std::size_t field = 0; field < value_counts.size(); ++field) {
    const std::int64_t count = value_counts[field];
    const std::int64_t half = values[field] / 2;
    const std::int64_t value = base[field] + (values[field] % 2 == 0 ? half : count - half - 1);
    values[field] = value < count ? value : value - count;
  }
  return values;
}

/// Splits a keyframe's extension evenly. A step's is one layer.
LayerWidths::ExtensionWidths split_extension(int width) {
  const int lower_width =
      width < report_costs::near_keyframe_width
          ? width
          : std::max((width + 2) / 3, width - 64 + get_layer_offset(first_extension_layer + 1));
  const int upper_width = (width - lower_width) / 2;
  return {static_cast<std::uint8_t>(lower_width),
          static_cast<std::uint8_t>(width - lower_width - upper_width),
          static_cast<std::uint8_t>(upper_width)};
}

}  // namespace

ReportCode::ReportCode(const Settings& settings)
    : error_bound_cm_(static_cast<std::uint32_t>(std::lround(settings.error_bound_m * 100))),
      widths_(report_costs::prefix_width) {
  static_assert(prefix_value_count == 1U << report_costs::prefix_width);
  std::uint32_t next_prefix = 0;
  for (const auto [prefix_count, extension_width] : get_first_ring(0) <= 2
                                                        ? report_costs::narrow_step_classes
                                                        : report_costs::wide_step_classes) {
    add_prefixes(next_prefix, prefix_count, extension_width);
  }
  first_keyframe_rank_ = first_ranks_[next_prefix];
  add_prefixes(next_prefix, 1, report_costs::near_keyframe_width);
  add_prefixes(next_prefix, 1, report_costs::medium_keyframe_width);
  add_prefixes(next_prefix, 1, far_keyframe_width);
}

void ReportCode::add_prefixes(std::uint32_t& next_prefix, std::uint32_t prefix_count,
                              int extension_width) {
  for (; prefix_count > 0; --prefix_count, ++next_prefix) {
    widths_.set_extension_widths(next_prefix, split_extension(extension_width));
    first_ranks_[next_prefix + 1] = first_ranks_[next_prefix] + (Rank{1} << extension_width);
  }
}

int ReportCode::get_typical_max_bits() const {
  return widths_.get_total_width(encode_rank(first_keyframe_rank_));
}

int ReportCode::get_max_bits() const {
  return widths_.get_total_width(encode_rank(first_ranks_[prefix_value_count - 1]));
}

Codeword ReportCode::encode_rank(Rank rank) const {
  if (rank == 0) {
    return 0;
  }
  const auto prefix = static_cast<std::size_t>(std::ranges::upper_bound(first_ranks_, rank) -
                                               first_ranks_.begin() - 1);
  auto extension = static_cast<Codeword>(rank - first_ranks_[prefix]);
  Codeword codeword = 1U | Codeword{prefix} << get_layer_offset(1);
  for (int layer = first_extension_layer; layer < layer_count; ++layer) {
    const int width = widths_.get_width(codeword, layer);
    codeword |= extension % (Codeword{1} << width) << get_layer_offset(layer);
    extension >>= width;
  }
  return codeword;
}

Rank ReportCode::decode_rank(Codeword codeword) const {
  if (codeword == 0) {
    return 0;
  }
  if (widths_.clear_unused_bits(codeword) != codeword) {
    return -1;
  }
  Rank extension = 0;
  for (int layer = layer_count - 1; layer >= first_extension_layer; --layer) {
    const int width = widths_.get_width(codeword, layer);
    extension = extension << width | get_layer_bits(codeword, layer, width);
  }
  return first_ranks_[widths_.get_prefix(codeword)] + extension;
}

bool ReportCode::is_keyframe(Codeword codeword) const {
  return (codeword & 1U) != 0 && first_ranks_[widths_.get_prefix(codeword)] >= first_keyframe_rank_;
}

Codeword ReportCode::encode_keyframe(const Track& track) const {
  FieldValues values = make_values(track);
  values[cell_field] = get_cell_index(track.cell);
  // The ranking has a tier for each value.
  return encode_rank(first_keyframe_rank_ + keyframe_ranking.find_rank(values).value_or(0));
}

std::optional<Track> ReportCode::decode_keyframe(Codeword codeword, IncidentTimeS time_s) const {
  const std::optional<FieldValues> values =
      keyframe_ranking.find_values(decode_rank(codeword) - first_keyframe_rank_);
  const std::optional<Cell> cell = values ? find_cell((*values)[cell_field]) : std::nullopt;
  if (!values || !cell) {
    return std::nullopt;
  }
  Track track = make_track(*values);
  track.fix_time_s = track.confirmed_time_s = time_s;
  track.cell = *cell;
  track.is_chain_start = true;
  return track;
}

std::int64_t ReportCode::get_first_ring(std::uint8_t slack_level) const {
  // This only selects widths, so the provisioned accuracy may differ.
  constexpr std::uint32_t typical_accuracy_cm = 500;
  const std::uint32_t bound_cm =
      scale_slack_cm(typical_accuracy_cm + error_bound_cm_, slack_level) - typical_accuracy_cm;
  return (bound_cm + ring_length_cm * 9 / 10) / ring_length_cm;
}

ReportCode::StepModel ReportCode::get_step_model(const Track& base) const {
  const std::uint8_t slack_level = base.attributes.slack_level;
  const bool is_widened = slack_level > 0 && base.motion >= speed_limit_motion;
  if (base.motion == foot_motion || is_widened) {
    return {is_widened ? report_costs::widened_ranking : report_costs::foot_ranking,
            count_inner_cells(get_first_ring(slack_level))};
  }
  if (base.motion == speed_limit_motion) {
    return {report_costs::first_step_ranking};
  }
  return {is_driving(base.motion) ? report_costs::driving_ranking : report_costs::parked_ranking};
}

std::optional<Codeword> ReportCode::encode_step(const Step& step, const Track& base) const {
  const StepModel model = get_step_model(base);
  FieldValues values =
      make_values({.motion = get_motion_after(base, step),
                   .sample_lag_s = step.is_delta ? step.sample_lag_s : base.sample_lag_s,
                   .attributes = step.has_attributes ? step.attributes : base.attributes});
  values[turn_field] = step.turn;
  if (step.is_delta) {
    const std::int64_t offset = get_cell_index(step.residual) - model.first_cell_index;
    values[cell_field] = offset < 0 ? offset : offset + 1;
  }
  const std::optional<Rank> rank =
      model.ranking.find_rank(encode_changes(values, make_values(base)));
  return rank && *rank < first_keyframe_rank_ ? std::optional(encode_rank(*rank)) : std::nullopt;
}

std::optional<Step> ReportCode::decode_step(Codeword codeword, const Track& base) const {
  // Most steps are plain confirmations.
  if (codeword == 0 && base.attributes.time_error_level == 0) {
    return Step{};
  }
  const StepModel model = get_step_model(base);
  const std::optional<FieldValues> changes =
      codeword == 0 ? FieldValues{} : model.ranking.find_values(decode_rank(codeword));
  if (!changes || is_keyframe(codeword)) {
    return std::nullopt;
  }
  const FieldValues values = decode_changes(*changes, make_values(base));
  const Track track = make_track(values);
  Step step{.turn = static_cast<std::uint8_t>(values[turn_field])};
  if (const std::int64_t value = values[cell_field]; value != 0) {
    const std::optional<Cell> residual =
        find_cell(model.first_cell_index + (value < 0 ? value : value - 1));
    if (!residual) {
      return std::nullopt;
    }
    step.residual = *residual;
    step.is_delta = true;
    step.sample_lag_s = track.sample_lag_s;
  }
  step.motion = step.is_delta || track.motion != base.motion ? track.motion : foot_motion;
  if (track.attributes != base.attributes || step.sample_lag_s > 0) {
    step.attributes = track.attributes;
    step.has_attributes = true;
  }
  const bool is_assigned =
      get_motion_after(base, step) == track.motion &&
      (step.is_delta ? step.turn == 0 || has_known_speed(track.motion)
                     : step.turn == 0 && track.sample_lag_s == base.sample_lag_s);
  return is_assigned ? std::optional(step) : std::nullopt;
}

}  // namespace ridgeline::core
