#include "protocol/wire/report_ranking.hpp"

#include "protocol/tracking/track.hpp"

namespace ridgeline::core {
namespace {

/// The cell with both coordinates at -2^15 has the highest ring.
constexpr std::int64_t ring_count = (1 << 16) + 1;

constexpr FieldValues value_counts = [] {
  FieldValues counts{};
  counts[turn_field] = turn_count;
  counts[motion_field] = max_motion + 1;
  counts[slack_field] = slack_level_count;
  counts[gnss_field] = gnss_level_count;
  counts[emergency_field] = 2;
  counts[lag_field] = max_sample_lag_s + 1;
  counts[cell_field] = 1 + count_inner_cells(ring_count);
  return counts;
}();

std::int64_t wrap_value(std::int64_t value, std::size_t field) {
  const std::int64_t remainder = value % value_counts[field];
  return remainder < 0 ? remainder + value_counts[field] : remainder;
}

}  // namespace

Rank Segment::count_ranks() const {
  Rank count = 1;
  for (const FieldRange& range : ranges_) {
    count *= range.count;
  }
  return count;
}

std::optional<Rank> Segment::find_rank(const FieldValues& values,
                                       const FieldValues& reference) const {
  Rank rank = 0;
  for (std::size_t field = report_field_count; field-- > 0;) {
    const FieldRange& range = ranges_[field];
    const std::int64_t offset = wrap_value(values[field] - reference[field] - range.first, field);
    if (offset >= range.count * range.stride || offset % range.stride != 0) {
      return std::nullopt;
    }
    rank = rank * range.count + offset / range.stride;
  }
  return rank;
}

FieldValues Segment::get_values(Rank rank, const FieldValues& reference) const {
  FieldValues values = reference;
  for (std::size_t field = 0; field < report_field_count; ++field) {
    const FieldRange& range = ranges_[field];
    if (range.count > 1 || range.first != 0) {
      values[field] =
          wrap_value(reference[field] + range.first + rank % range.count * range.stride, field);
      rank /= range.count;
    }
  }
  return values;
}

FieldRange get_full_range(ReportField field) { return {.count = value_counts[field]}; }

Rank count_ranks(Ranking ranking) {
  Rank count = 0;
  for (const Segment& segment : ranking) {
    count += segment.count_ranks();
  }
  return count;
}

std::optional<Rank> find_rank(Ranking ranking, const FieldValues& values,
                              const FieldValues& reference) {
  Rank first_rank = 0;
  for (const Segment& segment : ranking) {
    if (const std::optional<Rank> rank = segment.find_rank(values, reference)) {
      return first_rank + *rank;
    }
    first_rank += segment.count_ranks();
  }
  return std::nullopt;
}

std::optional<FieldValues> find_values(Ranking ranking, Rank rank, const FieldValues& reference) {
  if (rank < 0) {
    return std::nullopt;
  }
  for (const Segment& segment : ranking) {
    const Rank count = segment.count_ranks();
    if (rank < count) {
      return segment.get_values(rank, reference);
    }
    rank -= count;
  }
  return std::nullopt;
}

}  // namespace ridgeline::core
