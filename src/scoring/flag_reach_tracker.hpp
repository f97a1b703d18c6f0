#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "scoring/inputs.hpp"
#include "scoring/tally.hpp"

namespace ridgeline {

/// Measures when each emergency flag reaches the other maps, connected or not.
class FlagReachTracker {
 public:
  /// `setup` must outlive this object.
  explicit FlagReachTracker(const ScoringSetup& setup) : setup_(setup) {}

  void apply_event(std::int64_t time_us, RadioId radio, RadioEvent event);
  /// May run in parallel for distinct observers.
  void add_view(const ObserverView& view);
  /// Sets `undelivered_flags`, `late_flags`, `flags` and `flag_reach_s`.
  void fill_tally(Tally& tally) const;

 private:
  struct Delivery {
    /// Empty until the map shows this raise.
    std::optional<std::uint32_t> delay_s;
    /// Views before that, while the flag was raised.
    std::int32_t missing_view_count = 0;
    /// The `flag_version` in the newest view, if that showed the flag.
    std::optional<std::uint64_t> shown_version;
    /// The version of an earlier raise, while the map has shown nothing else since this one.
    std::optional<std::uint64_t> outdated_version;
  };
  enum class FlagState : std::uint8_t { raised, cleared, superseded };
  struct Flag {
    RadioId radio = 0;
    std::int64_t raised_us = 0;
    /// Indexed by observer.
    std::vector<Delivery> deliveries;
    FlagState state = FlagState::raised;
    std::optional<double> cleared_s{};
  };

  /// Adds to `late_flags` and `flag_reach_s` of `tally`.
  [[nodiscard]] FlagReach measure_reach(const Flag& flag, Tally& tally) const;

  const ScoringSetup& setup_;
  std::vector<Flag> flags_;
};

}  // namespace ridgeline
