#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "scenario/scenario.hpp"
#include "scoring/inputs.hpp"
#include "topology.hpp"

namespace ridgeline::time_table {

enum Phase : std::uint8_t { cold_start, report, emergency, restart, rejoin, merge };
inline constexpr std::array<std::string_view, 6> phase_names = {
    "cold start",       "one report",          "one emergency",
    "restart: own map", "restart: other maps", "merge"};
/// The shares of the observers at which an episode is timed.
inline constexpr std::array<int, 3> finished_percents = {50, 90, 100};
/// An observer that has not finished by then counts as `never_s`.
inline constexpr int episode_timeout_s = 150;

/// The pair of observer and subject that finished last.
struct LastPair {
  RadioId observer = 0;
  int hop_count = 0;
  int link_count = 0;
  /// No scored path joined the pair when it finished or timed out.
  bool is_cut_off = false;
  /// The time until any other observer showed the subject, from then until a neighbor of `observer`
  /// did, and from then until `observer` did. Empty after a timeout.
  std::optional<std::array<double, 3>> stages_s;
};

struct EpisodeResult {
  /// By index of `finished_percents`.
  std::array<double, finished_percents.size()> finished_s{};
  std::array<double, finished_percents.size()> limits_s{};
  LastPair last;
  double mean_link_count = 0;
};

/// One instance of a phase. It ends when each observer has shown each subject to which scored links
/// joined it at the start. It reads only the maps, so it works for any protocol.
class Episode {
 public:
  Episode(Phase phase, double start_s, std::vector<RadioId> observers,
          std::vector<RadioId> subjects, const Scenario& scenario, const BitMatrix& links);

  void record_view(const ObserverView& view);
  [[nodiscard]] bool is_over(IncidentTimeS time_s) const {
    return missing_count_ == 0 || time_s >= start_s_ + episode_timeout_s;
  }
  /// Returns nothing if no pair was joined.
  [[nodiscard]] std::optional<EpisodeResult> find_result(const BitMatrix& links) const;
  /// Returns the time at which `radio` first showed a subject, if the episode requires that.
  [[nodiscard]] double get_shown_s(RadioId radio, std::size_t subject_index) const {
    return pairs_[radio * subjects_.size() + subject_index].shown_s;
  }
  [[nodiscard]] Phase get_phase() const { return phase_; }
  [[nodiscard]] double get_start_s() const { return start_s_; }

 private:
  struct Pair {
    float shown_s = never_s;
    /// Not positive for a pair that the episode does not require.
    int hop_count = unreachable;
  };

  [[nodiscard]] bool is_shown(const MapEntry& entry, std::int64_t time_us) const;
  [[nodiscard]] double get_limit_s(int subject_count, int hop_count) const;
  [[nodiscard]] LastPair describe_pair(std::size_t pair_index, const BitMatrix& links) const;

  Phase phase_;
  double start_s_;
  std::vector<RadioId> observers_;
  std::vector<RadioId> subjects_;
  const Scenario* scenario_;
  /// By radio, then by index of `subjects_`.
  std::vector<Pair> pairs_;
  std::size_t missing_count_ = 0;
};

}  // namespace ridgeline::time_table
