#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "scoring/tally.hpp"
#include "scoring/world.hpp"

namespace ridgeline {

/// Finds late clears, flags that change without a request, and neighbors that keep disagreeing.
/// Only the first needs a scored pair.
class FlagChecker {
 public:
  explicit FlagChecker(const World& world) : world_(world) {}

  void apply_event(std::int64_t time_us, RadioId radio, RadioEvent event);
  /// May run in parallel for distinct observers.
  void check_view(const ObserverView& view, std::span<const std::uint64_t> scored_subjects,
                  Tally& tally);
  /// Call after all views of a second.
  void check_neighbors(Tally& tally);

 private:
  /// One subject's flag on one map.
  struct ShownFlag {
    bool is_raised = false;
    /// A violation has been counted since the last change.
    bool is_reported = false;
    /// The least number of requests that explains the changes of `is_raised`.
    std::uint32_t change_count = 0;
    /// The first and the last view with this flag since the observer's last boot or pause.
    IncidentTimeS first_view_s = no_time_s;
    IncidentTimeS last_view_s = no_time_s;
  };
  struct FlagHistory {
    /// Indexed by observer.
    std::vector<ShownFlag> shown;
    bool is_raised = false;
    std::uint32_t request_count = 0;
    std::int64_t request_us = 0;
    /// The subject may have lost a request before another radio heard it.
    bool has_lost_storage = false;
    bool has_crashed_since_request = false;
  };

  const World& world_;
  std::map<RadioId, FlagHistory> histories_;
};

}  // namespace ridgeline
