#include "protocol/wire/report_code.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

namespace ridgeline::core {
namespace {

constexpr int max_step_extension_width = 21;
constexpr int near_keyframe_bits = 32;
/// The last ring whose keyframes on foot and at the speed limit fit into `near_keyframe_bits`.
constexpr std::int64_t near_keyframe_ring = 4729;

constexpr FieldRange adjacent_values{.first = -1, .count = 3};
constexpr FieldRange even_slack_levels{.count = slack_level_count / 2, .stride = 2};
constexpr FieldRange foot_or_speed_limit{.count = 2, .stride = speed_limit_motion};

/// Returns the segment of the fixes in the rings from `first_ring` to `last_ring`.
constexpr Segment make_fix_segment(std::int64_t first_ring, std::int64_t last_ring) {
  const std::int64_t first_index = count_inner_cells(first_ring);
  return Segment{}.set_range(cell_field,
                             {1 + first_index, count_inner_cells(last_ring + 1) - first_index});
}

Segment widen_field(const Segment& segment, ReportField field) {
  return segment.set_range(field, get_full_range(field));
}

std::vector<Segment> make_keyframe_ranking() {
  Segment any_keyframe;
  for (int field = 0; field < report_field_count; ++field) {
    if (field != turn_field) {
      any_keyframe = widen_field(any_keyframe, static_cast<ReportField>(field));
    }
  }
  return {make_fix_segment(0, near_keyframe_ring).set_range(motion_field, foot_or_speed_limit),
          any_keyframe};
}

/// `ring` is the first ring beyond the error bound, so the inner ones are rare.
std::vector<Segment> make_foot_ranking(std::int64_t ring) {
  const Segment confirmation;
  const Segment near_fix = make_fix_segment(0, 3 * ring);
  const Segment boarding = widen_field(make_fix_segment(0, 40), motion_field);
  return {confirmation,
          make_fix_segment(ring, 2 * ring),
          make_fix_segment(0, ring - 1),
          widen_field(confirmation, gnss_field),
          widen_field(confirmation, motion_field),
          confirmation.set_range(slack_field, even_slack_levels),
          widen_field(confirmation, emergency_field),
          make_fix_segment(2 * ring + 1, 30 + 3 * ring),
          widen_field(near_fix, gnss_field),
          near_fix.set_range(slack_field, even_slack_levels),
          widen_field(near_fix, emergency_field),
          widen_field(near_fix, lag_field),
          widen_field(boarding, turn_field),
          make_fix_segment(0, 120)
              .set_range(motion_field, foot_or_speed_limit)
              .set_range(slack_field, even_slack_levels),
          make_fix_segment(0, 400)};
}

std::vector<Segment> make_aboard_ranking() {
  const Segment confirmation;
  const Segment any_speed = widen_field(make_fix_segment(0, 15), motion_field);
  const Segment any_turn =
      widen_field(widen_field(make_fix_segment(0, 50), motion_field), turn_field);
  return {confirmation,
          widen_field(confirmation, motion_field),
          widen_field(confirmation, gnss_field),
          any_speed.set_range(turn_field, adjacent_values),
          widen_field(widen_field(confirmation, motion_field), slack_field),
          widen_field(confirmation, emergency_field),
          any_turn,
          widen_field(any_speed, lag_field).set_range(turn_field, adjacent_values),
          widen_field(make_fix_segment(0, 100), motion_field),
          widen_field(any_speed, gnss_field).set_range(turn_field, adjacent_values)};
}

std::vector<Segment> make_widened_aboard_ranking() {
  const Segment confirmation;
  constexpr FieldRange stay_or_alight{.count = 2, .stride = max_motion + 1 - speed_limit_motion};
  return {confirmation,
          confirmation.set_range(slack_field, even_slack_levels),
          widen_field(confirmation, gnss_field),
          widen_field(confirmation, emergency_field),
          make_fix_segment(0, 100),
          make_fix_segment(0, 150)
              .set_range(motion_field, stay_or_alight)
              .set_range(slack_field, even_slack_levels),
          make_fix_segment(101, 400),
          widen_field(make_fix_segment(0, 100), gnss_field)};
}

std::int64_t get_cell_value(Cell cell) {
  const std::uint32_t ring = get_ring(cell);
  return 1 + count_inner_cells(ring) + (ring == 0 ? 0 : get_ring_index(cell));
}

/// Inverts `get_cell_value`. Returns `nullopt` for 0, and for a cell that `Cell` cannot hold.
std::optional<Cell> find_cell(std::int64_t value) {
  if (value == 0) {
    return std::nullopt;
  }
  std::uint32_t ring = 0;
  // A ring has at most half as many bits as the number of cells inside it, rounded up.
  const auto ring_width = (std::bit_width(static_cast<std::uint64_t>(value)) + 1) / 2;
  for (std::uint32_t bit = 1U << ring_width >> 1U; bit != 0; bit /= 2) {
    ring += count_inner_cells(ring + bit) < value ? bit : 0;
  }
  const auto index = static_cast<std::uint32_t>(value - 1 - count_inner_cells(ring));
  const Cell cell = ring == 0 ? Cell{} : get_ring_cell(ring, index / ring, index % ring);
  return get_cell_value(cell) == value ? std::optional(cell) : std::nullopt;
}

FieldValues make_values(MotionClass motion, std::uint8_t sample_lag_s,
                        const Attributes& attributes) {
  FieldValues values{};
  values[motion_field] = motion;
  values[lag_field] = sample_lag_s;
  values[slack_field] = attributes.slack_level;
  values[gnss_field] = attributes.gnss_level;
  values[emergency_field] = attributes.has_emergency ? 1 : 0;
  return values;
}

Attributes get_attributes(const FieldValues& values) {
  return {.slack_level = static_cast<std::uint8_t>(values[slack_field]),
          .has_emergency = values[emergency_field] != 0,
          .gnss_level = static_cast<std::uint8_t>(values[gnss_field])};
}

/// Splits a keyframe's extension evenly. A step's is one layer.
LayerWidths::ExtensionWidths split_extension(int width) {
  int lower_width = width;
  if (width > max_step_extension_width) {
    lower_width = std::max((width + 2) / 3, width - 2 * get_max_layer_width(layer_count - 1));
  }
  const int upper_width = (width - lower_width) / 2;
  return {static_cast<std::uint8_t>(lower_width),
          static_cast<std::uint8_t>(width - lower_width - upper_width),
          static_cast<std::uint8_t>(upper_width)};
}

}  // namespace

ReportCode::ReportCode(const Settings& settings) {
  const std::int64_t error_bound_cm = std::lround(settings.error_bound_m * 100);
  const std::int64_t ring =
      std::max<std::int64_t>(1, (error_bound_cm + ring_length_cm * 9 / 10) / ring_length_cm);
  keyframe_ranking_ = make_keyframe_ranking();
  foot_ranking_ = make_foot_ranking(ring);
  aboard_ranking_ = make_aboard_ranking();
  widened_aboard_ranking_ = make_widened_aboard_ranking();

  // The number of likely residuals on foot grows with the square of the error bound.
  const int extra_width = std::min(
      4, static_cast<int>(std::bit_width(static_cast<std::uint64_t>(ring * ring * 3 / 16))));
  const std::uint32_t scale = 1U << extra_width;
  widths_ = LayerWidths(4 + extra_width);
  add_class(15 * scale - 5, 0);
  add_class(1, 4 + extra_width);
  add_class(1, 7 + extra_width);
  add_class(1, 15);
  add_class(1, max_step_extension_width);
  first_keyframe_rank_ = classes_.back().get_end_rank();
  add_class(scale, near_keyframe_bits - 5 - extra_width);
  add_class(1, static_cast<int>(
                   std::bit_width(static_cast<std::uint64_t>(count_ranks(keyframe_ranking_)))));
}

void ReportCode::add_class(std::uint32_t prefix_count, int extension_width) {
  WidthClass added{.prefix_count = prefix_count, .extension_width = extension_width};
  if (!classes_.empty()) {
    added.first_prefix = classes_.back().first_prefix + classes_.back().prefix_count;
    added.first_rank = classes_.back().get_end_rank();
  }
  for (std::uint32_t index = 0; index < prefix_count; ++index) {
    widths_.set_extension_widths(added.first_prefix + index, split_extension(extension_width));
  }
  classes_.push_back(added);
}

int ReportCode::get_typical_max_bits() const {
  return std::max(near_keyframe_bits,
                  widths_.get_total_width(encode_rank(first_keyframe_rank_ - 1)));
}

int ReportCode::get_max_bits() const {
  return widths_.get_total_width(encode_rank(classes_.back().first_rank));
}

Codeword ReportCode::encode_rank(Rank rank) const {
  if (rank == 0) {
    return 0;
  }
  const WidthClass& width_class = *std::ranges::find_if(
      classes_, [rank](const WidthClass& item) { return rank < item.get_end_rank(); });
  const auto offset = static_cast<std::uint64_t>(rank - width_class.first_rank);
  Codeword codeword = 1U | (width_class.first_prefix + (offset >> width_class.extension_width))
                               << get_layer_offset(1);
  for (int layer = first_extension_layer, shift = 0; layer < layer_count; ++layer) {
    const int width = widths_.get_width(codeword, layer);
    codeword |= (offset >> shift) % (Codeword{1} << width) << get_layer_offset(layer);
    shift += width;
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
  const std::uint32_t prefix = widths_.get_prefix(codeword);
  const WidthClass& width_class = *std::ranges::find_if(classes_, [prefix](const WidthClass& item) {
    return prefix < item.first_prefix + item.prefix_count;
  });
  Rank offset = prefix - width_class.first_prefix;
  for (int layer = layer_count - 1; layer >= first_extension_layer; --layer) {
    const int width = widths_.get_width(codeword, layer);
    offset = offset << width | get_layer_bits(codeword, layer, width);
  }
  return width_class.first_rank + offset;
}

bool ReportCode::is_keyframe(Codeword codeword) const {
  return decode_rank(codeword) >= first_keyframe_rank_;
}

Codeword ReportCode::encode_keyframe(const Track& track) const {
  FieldValues values = make_values(track.motion, track.sample_lag_s, track.attributes);
  values[cell_field] = get_cell_value(track.cell);
  // The last segment holds all values.
  return encode_rank(first_keyframe_rank_ + find_rank(keyframe_ranking_, values, {}).value_or(0));
}

std::optional<Track> ReportCode::decode_keyframe(Codeword codeword, IncidentTimeS time_s) const {
  const std::optional<FieldValues> values =
      find_values(keyframe_ranking_, decode_rank(codeword) - first_keyframe_rank_, {});
  const std::optional<Cell> cell = values ? find_cell((*values)[cell_field]) : std::nullopt;
  if (!values || !cell) {
    return std::nullopt;
  }
  return Track{.fix_time_s = time_s,
               .confirmed_time_s = time_s,
               .cell = *cell,
               .motion = static_cast<MotionClass>((*values)[motion_field]),
               .is_chain_start = true,
               .sample_lag_s = static_cast<std::uint8_t>((*values)[lag_field]),
               .attributes = get_attributes(*values)};
}

Ranking ReportCode::get_step_ranking(const Track& base) const {
  if (base.motion == foot_motion) {
    return foot_ranking_;
  }
  const bool is_widened = base.attributes.slack_level > 0 && base.motion >= speed_limit_motion;
  return is_widened ? widened_aboard_ranking_ : aboard_ranking_;
}

std::optional<Codeword> ReportCode::encode_step(const Step& step, const Track& base) const {
  FieldValues values = make_values(get_motion_after(base, step),
                                   step.is_delta ? step.sample_lag_s : base.sample_lag_s,
                                   step.has_attributes ? step.attributes : base.attributes);
  values[cell_field] = step.is_delta ? get_cell_value(step.residual) : 0;
  values[turn_field] = step.turn;
  const std::optional<Rank> rank = find_rank(
      get_step_ranking(base), values, make_values(base.motion, base.sample_lag_s, base.attributes));
  return rank && *rank < first_keyframe_rank_ ? std::optional(encode_rank(*rank)) : std::nullopt;
}

std::optional<Step> ReportCode::decode_step(Codeword codeword, const Track& base) const {
  const Rank rank = decode_rank(codeword);
  const std::optional<FieldValues> values =
      rank < first_keyframe_rank_
          ? find_values(get_step_ranking(base), rank,
                        make_values(base.motion, base.sample_lag_s, base.attributes))
          : std::nullopt;
  if (!values) {
    return std::nullopt;
  }
  const auto motion = static_cast<MotionClass>((*values)[motion_field]);
  Step step{.turn = static_cast<std::uint8_t>((*values)[turn_field])};
  if (const std::optional<Cell> residual = find_cell((*values)[cell_field])) {
    step.residual = *residual;
    step.is_delta = true;
    step.sample_lag_s = static_cast<std::uint8_t>((*values)[lag_field]);
  }
  step.motion = step.is_delta || motion != base.motion ? motion : foot_motion;
  if (const Attributes attributes = get_attributes(*values);
      attributes != base.attributes || step.sample_lag_s > 0) {
    step.attributes = attributes;
    step.has_attributes = true;
  }
  const bool is_assigned = get_motion_after(base, step) == motion &&
                           (step.turn == 0 || has_known_speed(motion)) &&
                           (step.is_delta || (*values)[lag_field] == base.sample_lag_s);
  return is_assigned ? std::optional(step) : std::nullopt;
}

}  // namespace ridgeline::core
