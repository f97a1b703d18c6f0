#pragma once

#include <span>
#include <vector>

#include "scoring/inputs.hpp"

namespace ridgeline {

/// Tells whether true positions are inside a zone. It visits every edge, and so shares no error
/// with the index of `ZoneShape`.
class ZoneTruth {
 public:
  /// `polygons_m` must outlive the object.
  ZoneTruth(std::span<const PlanePolygon> polygons_m, std::size_t subject_count)
      : polygons_m_(polygons_m), discs_(subject_count) {}

  /// Returns `contains`, and makes it fast for nearby positions of `subject`.
  bool update_subject(std::size_t subject, TruePosition position);
  /// Thread-safe.
  [[nodiscard]] bool contains(std::size_t subject, TruePosition position) const {
    const Disc& disc = discs_[subject];
    return disc.contains(position) ? disc.is_inside : compute_disc(position).is_inside;
  }

 private:
  /// No edge passes through its interior.
  struct Disc {
    Vector2 center_m;
    double squared_radius_m2 = -1;
    bool is_inside = false;

    [[nodiscard]] bool contains(TruePosition position) const {
      const Vector2 offset_m = Vector2{position.east_m, position.north_m} - center_m;
      return offset_m.east * offset_m.east + offset_m.north * offset_m.north <= squared_radius_m2;
    }
  };

  [[nodiscard]] Disc compute_disc(TruePosition position) const;

  std::span<const PlanePolygon> polygons_m_;
  std::vector<Disc> discs_;
};

}  // namespace ridgeline
