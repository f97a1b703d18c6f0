#pragma once

#include <cstdint>

#include "medium/time.hpp"
#include "protocol/types.hpp"
#include "scenario/random.hpp"

namespace ridgeline {

/// One two-state Markov process per directed link, with no state of its own.
///
/// A process that is bad for a share `loss` of the time, in bursts of mean length `burst_s`, equals
/// one whose state is redrawn at the events of a Poisson process of rate
/// `1 / (burst_s * (1 - loss))`. The state at any time is therefore the draw at the preceding
/// event.
class LinkLoss {
 public:
  LinkLoss(std::uint64_t seed, double burst_s);

  [[nodiscard]] bool is_bad(RadioId sender, RadioId receiver, TrueTimeUs time_us,
                            double loss) const;
  /// True if the link is bad at any time from `begin_us` to `end_us`.
  [[nodiscard]] bool is_bad_during(RadioId sender, RadioId receiver, TrueTimeUs begin_us,
                                   TrueTimeUs end_us, double loss) const;

 private:
  /// Time is divided into cells that hold one event on average. An event is 64 random bits: the
  /// high half is its offset in the cell, and the low half decides the state.
  struct CellTime {
    std::int64_t cell = 0;
    std::uint64_t offset = 0;
  };

  [[nodiscard]] CellTime to_cell_time(TrueTimeUs time_us, double loss) const;
  [[nodiscard]] RandomGenerator derive_link(RadioId sender, RadioId receiver) const {
    return random_.derive((std::uint32_t{sender} << 16U) | receiver);
  }

  RandomGenerator random_;
  double burst_us_;
};

}  // namespace ridgeline
