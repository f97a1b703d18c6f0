#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

/// Numbers reports by falling probability, so that `ReportCode` can give low ranks short codewords.
namespace ridgeline::core {

/// The fields of a report, from the least to the most significant one within a `Segment`.
enum ReportField : std::uint8_t {
  turn_field,
  motion_field,
  slack_field,
  gnss_field,
  emergency_field,
  lag_field,
  /// 0 for a confirmation, and otherwise 1 plus the cell's index, counted ring by ring.
  cell_field,
  report_field_count
};

using Rank = std::int64_t;
using FieldValues = std::array<std::int64_t, report_field_count>;

/// The values `first + stride * index` for each `index < count`, modulo the field's value count.
struct FieldRange {
  std::int64_t first = 0;
  std::int64_t count = 1;
  std::int64_t stride = 1;
};

/// All combinations of one value per field. The values are differences from those of a reference,
/// so a default range is a field that does not change.
class Segment {
 public:
  /// With an implicit constructor, GCC 12 sets each `count` of a `const Segment` to 0.
  constexpr Segment() { ranges_.fill({0, 1, 1}); }

  [[nodiscard]] constexpr Segment set_range(ReportField field, FieldRange range) const {
    Segment segment = *this;
    segment.ranges_[field] = range;
    return segment;
  }
  [[nodiscard]] Rank count_ranks() const;
  [[nodiscard]] std::optional<Rank> find_rank(const FieldValues& values,
                                              const FieldValues& reference) const;
  /// Requires `rank < count_ranks()`.
  [[nodiscard]] FieldValues get_values(Rank rank, const FieldValues& reference) const;

 private:
  std::array<FieldRange, report_field_count> ranges_{};
};

/// Returns the number of cells in the rings below `ring`.
constexpr std::int64_t count_inner_cells(std::int64_t ring) {
  return ring == 0 ? 0 : 3 * ring * (ring - 1) + 1;
}
/// Returns the range of all values of `field`.
FieldRange get_full_range(ReportField field);

/// A *ranking* is a sequence of segments. A report that is in several takes its rank in the first.
using Ranking = std::span<const Segment>;

Rank count_ranks(Ranking ranking);
std::optional<Rank> find_rank(Ranking ranking, const FieldValues& values,
                              const FieldValues& reference);
/// Returns `nullopt` unless `0 <= rank < count_ranks(ranking)`.
std::optional<FieldValues> find_values(Ranking ranking, Rank rank, const FieldValues& reference);

}  // namespace ridgeline::core
