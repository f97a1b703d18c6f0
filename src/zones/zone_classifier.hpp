#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "protocol/reach.hpp"
#include "zones/zone_shape.hpp"

namespace ridgeline {

/// `inside` and `outside` are certain while the motion and GNSS limits hold.
enum class ZoneRelation : std::uint8_t { inside, possibly_inside, outside };
inline constexpr std::array<std::string_view, 3> zone_relation_names = {"inside", "possibly_inside",
                                                                        "outside"};

struct ZoneClassification {
  ZoneRelation relation = ZoneRelation::possibly_inside;
  /// `inside` or `outside` holds for at least this long after the view, without further reports.
  std::uint32_t certain_for_ms = 0;
  friend bool operator==(const ZoneClassification&, const ZoneClassification&) = default;
};

/// Classifies map entries for one zone, in the radio and in the scorer. It caches each subject's
/// last result, so each thread needs its own copy.
class ZoneClassifier {
 public:
  static constexpr std::uint32_t max_certain_for_ms = 3'600'000;

  ZoneClassifier(std::shared_ptr<const ZoneShape> shape, const MotionLimits& limits);

  ZoneClassification classify_entry(std::size_t subject, const MapEntry& entry);
  /// True if the circle of the last entry classified for `subject` met the zone at its
  /// confirmation, before it grew with the age. False if that entry was `unknown`.
  [[nodiscard]] bool was_last_seen_near(std::size_t subject) const;

 private:
  struct CachedResult {
    /// `unknown` before the first result, and after an entry without a position.
    MapEntry entry;
    double signed_distance_m = 0;
    ZoneClassification classification;
  };

  [[nodiscard]] ZoneClassification classify_circle(const MapEntry& entry,
                                                   double signed_distance_m) const;

  std::shared_ptr<const ZoneShape> shape_;
  ReachModel reach_;
  std::vector<CachedResult> cache_;
};

}  // namespace ridgeline
