#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "protocol/types.hpp"
#include "scoring/connectivity.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {

/// A map entry, rounded to the nearest meter and second. `unknown` has flags only.
struct ReplayEntry {
  std::int32_t age_s = 0;
  std::int32_t radius_m = 0;
  std::int32_t east_m = 0;
  std::int32_t north_m = 0;
  /// Bits 0 and 1: `EntryStatus`; bit 2: emergency; bit 3: aboard.
  std::int32_t flags = 0;
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the defaulted comparison.
  friend auto operator<=>(const ReplayEntry&, const ReplayEntry&) = default;
};

/// The ground truth and all observers' maps at one second.
class ReplayFrame {
 public:
  /// The tree of links that contains `first_root` has that radio as its root, if it runs.
  ReplayFrame(const SecondSnapshot& snapshot, RadioId first_root);

  /// Required for each running radio. May run concurrently for distinct observers.
  void add_view(const ObserverView& view);

  /// Returns a zlib stream of zigzag varints, which web/report/replay_frame.js decodes:
  ///
  /// 1. For all radios, column by column: flags; true east and north, as differences from the
  ///    previous radio; the result of `find_link_parents`, as a difference from the radio.
  /// 2. For each subject, the size of its palette: the distinct entries that any observer shows.
  /// 3. For all palette entries, column by column: flags; east and north, as differences from the
  ///    truth; age; radius.
  /// 4. For each subject and each running observer, an index into the subject's palette.
  [[nodiscard]] std::string encode() const;

 private:
  struct Radio {
    std::int32_t east_m = 0;
    std::int32_t north_m = 0;
    /// From bit 0: crashed, paused, relay, GNSS outage, partitioned, extra loss, broken limits,
    /// empty battery.
    std::int32_t flags = 0;
  };

  /// Returns what each running observer shows for `subject`.
  [[nodiscard]] std::vector<ReplayEntry> get_shown_entries(std::size_t subject) const;

  std::vector<Radio> radios_;
  std::vector<TruePosition> positions_;
  BitMatrix links_;
  RadioSet running_radios_;
  RadioId first_root_;
  /// Indexed by observer and subject. Empty for an observer that is not running.
  std::vector<std::vector<ReplayEntry>> views_;
};

}  // namespace ridgeline
