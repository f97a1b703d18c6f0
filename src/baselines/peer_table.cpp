#include "baselines/peer_table.hpp"

#include <algorithm>
#include <limits>

#include "baselines/reporter.hpp"

namespace ridgeline::baselines {
namespace {

/// Half the diagonal of a position unit, rounded up.
constexpr std::uint32_t max_rounding_cm = 72;
constexpr IncidentTimeS history_s = std::numeric_limits<std::uint64_t>::digits;

}  // namespace

PeerTable::PeerTable(const Provisioning& provisioning, const Settings& settings)
    : settings_(&settings),
      reach_(provisioning.motion),
      foot_state_(reach_.get_foot_state()),
      vehicle_speed_cmps_(static_cast<std::uint32_t>(provisioning.motion.vehicle_speed_mps * 100)),
      peers_(provisioning.radio_count) {}

ApplyResult PeerTable::apply_message(const Message& message) {
  Peer& peer = peers_[message.source];
  const IncidentTimeS time_s = message.fix.time_s;
  if (!record_reception(peer, time_s)) {
    return ApplyResult::duplicate;
  }
  const bool is_new_anchor = !message.is_delta && (!peer.anchor || peer.anchor->time_s < time_s);
  if (is_new_anchor) {
    peer.anchor = message.fix;
  }
  if (settings_->is_time_ordered && peer.shown && peer.shown->fix.time_s > time_s) {
    return is_new_anchor ? ApplyResult::applied : ApplyResult::superseded;
  }
  Message shown = message;
  if (message.is_delta) {
    if (!peer.anchor) {
      return ApplyResult::anchor_missing;
    }
    shown.fix.position.east_cm += peer.anchor->position.east_cm;
    shown.fix.position.north_cm += peer.anchor->position.north_cm;
  }
  peer.shown = shown;
  return ApplyResult::applied;
}

void PeerTable::fill_view(std::int64_t latest_time_ms, std::span<MapEntry> entries) const {
  std::ranges::transform(peers_, entries.begin(), [&](const Peer& peer) {
    return peer.shown ? build_entry(*peer.shown, latest_time_ms) : MapEntry{};
  });
}

bool PeerTable::record_reception(Peer& peer, IncidentTimeS time_s) {
  if (time_s > peer.newest_time_s) {
    const IncidentTimeS advance_s = time_s - peer.newest_time_s;
    peer.received_mask = advance_s < history_s ? peer.received_mask << advance_s : 0;
    peer.newest_time_s = time_s;
  }
  const IncidentTimeS lag_s = peer.newest_time_s - time_s;
  if (lag_s >= history_s || ((peer.received_mask >> lag_s) & 1U) != 0) {
    return false;
  }
  peer.received_mask |= std::uint64_t{1} << lag_s;
  return true;
}

MotionState PeerTable::get_aboard_state(const Message& message) const {
  return ReachModel::get_aboard_state(
      message.speed_ceiling_mps == max_bound_field
          ? vehicle_speed_cmps_
          : std::min(vehicle_speed_cmps_, message.speed_ceiling_mps * 100U));
}

MapEntry PeerTable::build_entry(const Message& message, std::int64_t latest_time_ms) const {
  const Fix& fix = message.fix;
  MapEntry entry;
  entry.fix_time_s = entry.estimate_time_s = fix.time_s;
  entry.fix_position = entry.estimate = fix.position;
  entry.age_ms = static_cast<std::uint32_t>(std::clamp<std::int64_t>(
      latest_time_ms - fix.time_s * 1000LL, 0, std::numeric_limits<std::uint32_t>::max()));
  entry.motion = message.is_aboard ? get_aboard_state(message) : foot_state_;
  entry.has_emergency = message.has_emergency;
  entry.flag_version = static_cast<std::uint64_t>(fix.time_s) + 1;
  entry.status = EntryStatus::stale;
  std::uint32_t drift_cm = reach_.get_reach_cm(entry.motion, entry.age_ms);
  if (entry.age_ms < settings_->timeout_s * 1000) {
    entry.status = EntryStatus::live;
    entry.estimate_time_s += static_cast<IncidentTimeS>(entry.age_ms / 1000);
    if (fix.velocity != Velocity{}) {
      entry.estimate = predict_constant_velocity(fix, entry.estimate_time_s);
      drift_cm += get_distance_cm(entry.estimate, fix.position);
    }
    if (settings_->is_threshold_radius != 0) {
      drift_cm = static_cast<std::uint32_t>(settings_->threshold_m * 100);
    }
  }
  entry.radius_cm = message.accuracy_m * 100U + max_rounding_cm + drift_cm;
  return entry;
}

}  // namespace ridgeline::baselines
