#include "daemon/roster_reloader.hpp"

#include <spdlog/spdlog.h>

#include "daemon/detached_task.hpp"
#include "daemon/radio.hpp"
#include "daemon/vehicle_signal.hpp"

namespace ridgeline {
namespace {

constexpr std::chrono::seconds poll_interval(1);

}  // namespace

RosterReloader::RosterReloader(asio::io_context& io_context,
                               const RadioConfiguration& configuration, NodeHost& radio)
    : configuration_(configuration),
      radio_(radio),
      timer_(io_context),
      roster_id_(configuration.incident.roster_id),
      roster_kind_(configuration.incident.roster.at(configuration.incident.observer).kind) {
  if (configuration.poll_roster) {
    spdlog::info("fingerprint {}, roster {}", configuration.incident.fingerprint, roster_id_);
    handle_timeout();
  }
}

void RosterReloader::handle_timeout() {
  if (pending_update_.valid() && wait_for_result(pending_update_)) {
    if (const auto update = pending_update_.get()) {
      apply_update(update);
    }
  }
  if (!pending_update_.valid()) {
    pending_update_ = start_detached_task(configuration_.poll_roster);
  }
  timer_.expires_after(poll_interval);
  timer_.async_wait([this](const asio::error_code& error) {
    if (!error) {
      handle_timeout();
    }
  });
}

void RosterReloader::apply_update(const std::shared_ptr<const RosterUpdate>& update) {
  if (!update->error.empty()) {
    spdlog::error("{}", update->error);
  }
  if (std::exchange(roster_id_, update->roster_id) != update->roster_id) {
    spdlog::info("loaded roster {}, fingerprint {}", roster_id_, update->fingerprint);
  }
  radio_.set_key_schedule(update->key_schedule);
  const RadioKind kind = update->roster.at(configuration_.incident.observer).kind;
  if (std::exchange(roster_kind_, kind) != kind) {
    radio_.set_kind(select_host_kind(kind, configuration_.gpsd.has_value()));
  }
  configuration_.incident.roster_feed->publish_update(update);
}

}  // namespace ridgeline
