#include "zones/zone_classifier.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace ridgeline {
namespace {

/// A radius is a distance on the ground. Within 200 km of the origin, the projection stretches it
/// by less than this factor.
constexpr double max_projection_scale = 1.0002;
/// Covers the rounding of coordinates, and the chords that replace an edge's curve in the plane.
constexpr double edge_error_m = 0.5;
constexpr std::uint32_t duration_step_ms = 100;

}  // namespace

ZoneClassifier::ZoneClassifier(std::shared_ptr<const ZoneShape> shape, const MotionLimits& limits)
    : shape_(std::move(shape)), reach_(limits) {}

ZoneClassification ZoneClassifier::classify_entry(std::size_t subject, const MapEntry& entry) {
  if (subject >= cache_.size()) {
    cache_.resize(subject + 1);
  }
  CachedResult& cached = cache_[subject];
  if (entry.status == EntryStatus::unknown) {
    cached = {};
    return {};
  }
  if (cached.entry.status == EntryStatus::unknown || cached.entry.estimate != entry.estimate) {
    const Vector2 position_m{entry.estimate.east_cm / 100.0, entry.estimate.north_cm / 100.0};
    // A step that is shorter than the distance to the nearest edge crosses none.
    const bool is_same_side = get_distance_cm(cached.entry.estimate, entry.estimate) <
                              100 * (std::abs(cached.signed_distance_m) - edge_error_m);
    cached.signed_distance_m =
        is_same_side ? std::copysign(shape_->get_distance_m(position_m), cached.signed_distance_m)
                     : shape_->get_signed_distance_m(position_m);
  } else if (cached.entry.radius_cm == entry.radius_cm && cached.entry.age_ms == entry.age_ms &&
             cached.entry.motion == entry.motion) {
    return cached.classification;
  }
  cached.entry = entry;
  cached.classification = classify_circle(entry, cached.signed_distance_m);
  return cached.classification;
}

bool ZoneClassifier::was_last_seen_near(std::size_t subject) const {
  const CachedResult& cached = cache_.at(subject);
  MapEntry entry = cached.entry;
  entry.radius_cm -= std::min(entry.radius_cm, reach_.get_reach_cm(entry.motion, entry.age_ms));
  entry.age_ms = 0;
  return entry.status != EntryStatus::unknown &&
         classify_circle(entry, cached.signed_distance_m).relation != ZoneRelation::outside;
}

ZoneClassification ZoneClassifier::classify_circle(const MapEntry& entry,
                                                   double signed_distance_m) const {
  const double clearance_cm =
      (std::abs(signed_distance_m) - edge_error_m) * 100 / max_projection_scale - entry.radius_cm;
  if (clearance_cm <= 0 ||
      entry.age_ms > std::numeric_limits<std::uint32_t>::max() - max_certain_for_ms) {
    return {};
  }
  const double max_reach_cm = reach_.get_reach_cm(entry.motion, entry.age_ms) + clearance_cm;
  // Bisects for the last step at which the growing circle is still clear of every edge.
  std::uint32_t clear_step = 0;
  std::uint32_t end_step = max_certain_for_ms / duration_step_ms + 1;
  while (end_step - clear_step > 1) {
    const std::uint32_t step = (clear_step + end_step) / 2;
    const bool is_clear =
        reach_.get_reach_cm(entry.motion, entry.age_ms + step * duration_step_ms) < max_reach_cm;
    (is_clear ? clear_step : end_step) = step;
  }
  return {signed_distance_m < 0 ? ZoneRelation::inside : ZoneRelation::outside,
          clear_step * duration_step_ms};
}

}  // namespace ridgeline
