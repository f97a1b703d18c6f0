#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "scoring/command_post_tally.hpp"
#include "scoring/world.hpp"

namespace ridgeline {

/// Records the gaps on the command post's map with their causes, from `settling_s` on. It has no
/// effect on the promises or the accuracy. The calls follow those of `Scorer`.
class CommandPostTracker {
 public:
  /// `world` must outlive this object, and have a `ScoringSetup::command_post`.
  explicit CommandPostTracker(const World& world);

  /// Call it after `World::begin_second`.
  void begin_second(std::span<const double> battery_shares,
                    const std::optional<LinksInRange>& links_in_range);
  /// `view` is the command post's.
  void add_view(const ObserverView& view);
  void end_second();
  [[nodiscard]] CommandPostTally get_tally() const;

 private:
  struct OpenGap {
    IncidentTimeS start_s = 0;
    SecondsByCause seconds{};
    /// The last `Diagnosis::radio` of each cause.
    std::array<std::optional<RadioId>, gap_cause_names.size()> cause_radios{};

    [[nodiscard]] Diagnosis get_main_diagnosis() const;
  };
  struct Person {
    bool is_live = false;
    /// The time of the newest position that the command post has shown, or 0.
    std::int64_t last_heard_ms = 0;
    std::optional<Diagnosis> last_diagnosis;
    IncidentTimeS last_diagnosis_s = 0;
    std::optional<OpenGap> gap;
  };

  [[nodiscard]] Diagnosis diagnose_gap(RadioId radio) const;
  void tally_person(RadioId radio);
  void update_islands();

  const World& world_;
  RadioId command_post_;
  std::vector<Person> people_;
  bool has_view_ = false;
  CommandPostTally tally_;
};

}  // namespace ridgeline
