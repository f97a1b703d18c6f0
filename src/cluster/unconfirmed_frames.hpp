#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "medium/time.hpp"
#include "protocol/types.hpp"

namespace ridgeline {

/// Identifies a frame by its start time and its sender.
using FrameKey = std::pair<TrueTimeUs, RadioId>;

/// The conditional frames of other hosts that their senders' media have not confirmed yet. Such a
/// frame is a carrier and an interferer, but it is neither recorded nor delivered.
class UnconfirmedFrames {
 public:
  void add_frame(const FrameKey& key) { actions_.try_emplace(key); }
  /// Discards the frame's actions. Returns false if the frame was not awaiting its confirmation.
  bool remove_frame(const FrameKey& key) { return actions_.erase(key) > 0; }
  /// Runs `action` at the frame's confirmation, or now if it awaits none.
  void run_when_confirmed(const FrameKey& key, std::function<void()> action);
  /// Runs the frame's actions. Returns false if the frame was not awaiting its confirmation.
  bool confirm_frame(const FrameKey& key);
  /// Removes the frames that start before `time_us`, and returns their number.
  std::size_t expire_frames(TrueTimeUs time_us);

 private:
  std::map<FrameKey, std::vector<std::function<void()>>> actions_;
};

}  // namespace ridgeline
