#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <future>

#include "daemon/node_host.hpp"
#include "daemon/roster_feed.hpp"

namespace ridgeline {

struct RadioConfiguration;

/// Applies new rosters and key schedules to a running radio, while `io_context` runs.
class RosterReloader {
 public:
  /// Returns null if nothing has changed since the last call. It may block on a disk, so it runs as
  /// a detached task, one call at a time.
  using Poll = std::function<std::shared_ptr<const RosterUpdate>()>;

  /// Does nothing without `configuration.poll_roster`. All arguments must outlive the reloader.
  RosterReloader(asio::io_context& io_context, const RadioConfiguration& configuration,
                 NodeHost& radio);

 private:
  void handle_timeout();
  void apply_update(const std::shared_ptr<const RosterUpdate>& update);

  const RadioConfiguration& configuration_;
  NodeHost& radio_;
  asio::steady_timer timer_;
  std::future<std::shared_ptr<const RosterUpdate>> pending_update_;
  std::string roster_id_;
  RadioKind roster_kind_;
};

}  // namespace ridgeline
