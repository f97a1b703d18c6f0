#pragma once

#include <cstdint>
#include <vector>

#include "scoring/inputs.hpp"
#include "scoring/tally.hpp"

namespace ridgeline {

/// Measures which people and emergency flags the other maps show, connected or not. The maps
/// and entries of repeaters, whose numbers start at `person_count`, do not count.
class VisibilityTracker {
 public:
  explicit VisibilityTracker(std::size_t person_count) : person_count_(person_count) {}

  void apply_event(std::int64_t time_us, RadioId radio, RadioEvent event);
  /// May run in parallel for distinct observers.
  void add_view(const ObserverView& view, Tally& tally);
  /// Returns the flags that no other map showed, or that some running map never showed.
  [[nodiscard]] std::vector<UndeliveredFlag> list_undelivered_flags() const;

 private:
  enum class Delivery : std::uint8_t { unobserved, missing, shown };
  struct Flag {
    RadioId radio = 0;
    std::int64_t raised_us = 0;
    /// Indexed by observer.
    std::vector<Delivery> deliveries;
    bool is_raised = true;
  };

  std::size_t person_count_;
  std::vector<Flag> flags_;
};

}  // namespace ridgeline
