#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "parallel/task_runner.hpp"
#include "protocol/types.hpp"
#include "scoring/bit_matrix.hpp"

namespace ridgeline {

/// The time for which a radio must have been active, and a pair joined, to be scored.
inline constexpr IncidentTimeS settling_s = 120;
inline constexpr std::size_t max_path_link_count = 10;

using RadioSet = std::vector<std::uint64_t>;

/// The pairs that one second's links join. Radios that reach the same set share a row.
struct JoinedPairs {
  std::vector<std::uint16_t> row_indices;
  std::vector<RadioSet> rows;
  friend bool operator==(const JoinedPairs&, const JoinedPairs&) = default;
};

/// Returns the pairs joined by at most `max_link_count` links between `members`.
JoinedPairs find_joined_pairs(const BitMatrix& links, const RadioSet& members,
                              std::size_t radio_count,
                              std::size_t max_link_count = max_path_link_count,
                              const TaskRunner& run_parts = run_serially);

/// Decides which pairs are scored. A path may use only radios that are settled now, so the links
/// of the whole window are kept, and evaluated again whenever the settled set changes.
class Connectivity {
 public:
  explicit Connectivity(std::size_t radio_count)
      : radio_count_(radio_count), intersections_(radio_count) {}

  /// Called once per second, in order. One of `one_way_links` may be the first link of a path from
  /// a subject, so a radio that sends but cannot hear is still scored as a subject.
  void add_second(BitMatrix links, RadioSet settled, std::optional<BitMatrix> one_way_links = {},
                  const TaskRunner& run_parts = run_serially);
  /// Returns the subjects that were joined to `observer` in each second of the window, which has
  /// `settling_s + 1` seconds. The result excludes `observer`. Calls may run in parallel for
  /// distinct observers.
  [[nodiscard]] RadioSet get_scored_subjects(RadioId observer) const;
  /// Returns the radios with a direct link to `radio` in each of the last `second_count` seconds,
  /// or in the whole window if that is shorter.
  [[nodiscard]] RadioSet get_constant_neighbors(RadioId radio, std::size_t second_count) const;
  /// Returns the links of the last `add_second`.
  [[nodiscard]] const BitMatrix& get_links() const { return link_history_.back().two_way; }

 private:
  /// Consecutive seconds with the same pairs.
  struct Run {
    JoinedPairs pairs;
    std::size_t second_count = 0;
  };

  struct Links {
    BitMatrix two_way;
    std::optional<BitMatrix> one_way;
  };

  /// The subjects that one observer has in all runs with numbers from `begin` to before `end`.
  struct Intersection {
    std::int64_t begin = -1;
    std::int64_t end = -1;
    RadioSet subjects;
  };

  [[nodiscard]] JoinedPairs find_scored_pairs(const Links& links,
                                              const TaskRunner& run_parts) const;
  void append_run(JoinedPairs pairs);

  std::size_t radio_count_;
  RadioSet settled_;
  std::deque<Links> link_history_;
  std::deque<Run> runs_;
  /// The number of `runs_.front()`. No number is used twice.
  std::int64_t first_run_number_ = 0;
  /// By observer: a cache of `get_scored_subjects`.
  mutable std::vector<Intersection> intersections_;
};

}  // namespace ridgeline
