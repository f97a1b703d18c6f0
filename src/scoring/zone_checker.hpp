#pragma once

#include <memory>

#include "scoring/tally.hpp"
#include "scoring/world.hpp"

namespace ridgeline {

/// Classifies every entry of every view for each zone, as a radio does. Checks each "certainly"
/// against the true position, at the view's time and for as long as it claims to hold.
class ZoneChecker {
 public:
  explicit ZoneChecker(const World& world);
  ~ZoneChecker();

  /// Call it after `World::begin_second`.
  void begin_second(Tally& tally);
  /// Thread-safe, with one `tally` for each thread.
  void check_view(const ObserverView& view, Tally& tally);
  void fill_tally(Tally& tally) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ridgeline
