#include "cluster/unconfirmed_frames.hpp"

namespace ridgeline {

void UnconfirmedFrames::run_when_confirmed(const FrameKey& key, std::function<void()> action) {
  if (const auto frame = actions_.find(key); frame != actions_.end()) {
    frame->second.push_back(std::move(action));
  } else {
    action();
  }
}

bool UnconfirmedFrames::confirm_frame(const FrameKey& key) {
  const auto frame = actions_.extract(key);
  if (!frame) {
    return false;
  }
  for (const std::function<void()>& action : frame.mapped()) {
    action();
  }
  return true;
}

std::size_t UnconfirmedFrames::expire_frames(TrueTimeUs time_us) {
  const std::size_t count = actions_.size();
  actions_.erase(actions_.begin(), actions_.lower_bound({time_us, 0}));
  return count - actions_.size();
}

}  // namespace ridgeline
