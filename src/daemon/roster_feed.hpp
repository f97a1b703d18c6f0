#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "protocol/key_schedule.hpp"
#include "scenario/roster.hpp"

namespace ridgeline {

/// The roster that applies after a reload. Its size never changes.
struct RosterUpdate {
  /// Differs for each revision.
  std::string roster_id;
  Roster roster;
  std::optional<RadioId> command_post;
  /// What the user must correct, such as a refused file, or empty.
  std::string error;
  std::string fingerprint{};
  KeySchedule key_schedule{};
};

/// Passes the newest roster to the threads that render views. Thread-safe.
class RosterFeed {
 public:
  void publish_update(std::shared_ptr<const RosterUpdate> update) {
    const std::scoped_lock lock(mutex_);
    update_.swap(update);
  }
  /// Returns null before the first update.
  [[nodiscard]] std::shared_ptr<const RosterUpdate> get_update() const {
    const std::scoped_lock lock(mutex_);
    return update_;
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const RosterUpdate> update_;
};

}  // namespace ridgeline
