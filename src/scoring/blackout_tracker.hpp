#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "scoring/blackout.hpp"
#include "scoring/world.hpp"

namespace ridgeline {

/// Records each `Blackout` that is in effect at `settling_s` or later. The calls follow those of
/// `Scorer`.
class BlackoutTracker {
 public:
  /// `world` must outlive this object.
  explicit BlackoutTracker(const World& world);

  /// May run in parallel for distinct observers.
  void add_view(const ObserverView& view, const RadioSet& live_subjects);
  void end_second();
  /// Returns those that are open or last `live_age_limit_ms` or more, by kind and then by time.
  [[nodiscard]] std::vector<Blackout> list_blackouts() const;

 private:
  enum class MapState : std::uint8_t { no_view, nobody_live, someone_live };
  /// A person on the command post's map.
  struct Contact {
    bool is_live = false;
    /// The time of the newest position that the map has shown, or 0.
    IncidentTimeS time_s = 0;
  };

  void update_all_maps();
  void update_command_post(RadioId post);
  /// `start_s` applies if this second begins a blackout.
  void update_blackout(BlackoutKind kind, bool is_active, IncidentTimeS start_s);

  const World& world_;
  /// Indexed by observer, for the current second.
  std::vector<MapState> maps_;
  std::vector<Contact> contacts_;
  /// Indexed by `BlackoutKind`.
  std::array<std::vector<Blackout>, blackout_kind_names.size()> blackouts_;
};

}  // namespace ridgeline
