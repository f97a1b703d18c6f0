#include "protocol/reconciliation/peer_table.hpp"

#include <algorithm>
#include <limits>

#include "protocol/reconciliation/delays.hpp"

namespace ridgeline::core {
namespace {

constexpr int presence_round_count = 4;
/// The terms of a priority. A higher margin than the first adds no reliability.
constexpr float max_margin_db = 60;
constexpr float due_bonus_db = 40;
constexpr float unchecked_bonus_db = 25;
constexpr float outdated_penalty_db = 15;
constexpr float penalty_db_per_failure = 18;
constexpr float penalty_db_per_silent_round = 12;

}  // namespace

bool PeerTable::is_recent(LocalTimeUs time_us, LocalTimeUs now_us) const {
  return time_us > now_us - presence_round_count * get_round_us(context_);
}

float PeerTable::get_margin_db(const Peer& peer) const {
  return peer.rssi_dbm - static_cast<float>(context_.provisioning.radio.sensitivity_dbm);
}

float PeerTable::get_priority_db(const Peer& peer, LocalTimeUs now_us) const {
  if (!is_recent(peer.heard_us, now_us)) {
    return std::numeric_limits<float>::lowest();
  }
  const std::int64_t silent_round_count = (now_us - peer.heard_us) / get_round_us(context_);
  return std::min(get_margin_db(peer), max_margin_db) + (peer.is_due ? due_bonus_db : 0) +
         (peer.was_checked ? 0 : unchecked_bonus_db) -
         (peer.may_be_outdated ? outdated_penalty_db : 0) -
         penalty_db_per_failure * static_cast<float>(peer.failure_count) -
         penalty_db_per_silent_round * static_cast<float>(silent_round_count);
}

PeerTable::Peer* PeerTable::find_peer(RadioId radio) {
  for (Peer& peer : peers_) {
    if (peer.id == radio && peer.heard_us >= 0) {
      return &peer;
    }
  }
  return nullptr;
}

PeerTable::Peer* PeerTable::record_frame(LocalTimeUs now_us, RadioId sender, float rssi_dbm,
                                         bool is_different) {
  if (Peer* peer = find_peer(sender)) {
    peer->heard_us = now_us;
    peer->rssi_dbm += (rssi_dbm - peer->rssi_dbm) / 2;
    peer->is_due |= is_different;
    return peer;
  }
  // In a crowd, there is always another unchecked neighbor. It must differ to get the bonus.
  const auto get_rank_db = [&](const Peer& peer) {
    return get_priority_db(peer, now_us) + (peer.is_due || is_different ? 0 : due_bonus_db) +
           (peer.was_checked ? unchecked_bonus_db : 0);
  };
  Peer& lowest = *std::ranges::min_element(peers_, {}, get_rank_db);
  const Peer added{.heard_us = now_us, .rssi_dbm = rssi_dbm, .id = sender};
  return get_rank_db(added) > get_rank_db(lowest) ? &(lowest = added) : nullptr;
}

PeerTable::Peer* PeerTable::select_peer(LocalTimeUs now_us) {
  Peer& best = *std::ranges::max_element(
      peers_, {}, [&](const Peer& peer) { return get_priority_db(peer, now_us); });
  return is_recent(best.heard_us, now_us) ? &best : nullptr;
}

bool PeerTable::has_differing_peer(LocalTimeUs now_us) const {
  return std::ranges::any_of(peers_, [&](const Peer& peer) {
    return is_recent(peer.heard_us, now_us) && peer.is_different && !peer.was_checked;
  });
}

bool PeerTable::is_reporting(LocalTimeUs now_us, RadioId subject, float min_margin_db) const {
  return std::ranges::any_of(peers_, [&](const Peer& peer) {
    return peer.id == subject && is_recent(peer.report_us, now_us) &&
           get_margin_db(peer) >= min_margin_db;
  });
}

}  // namespace ridgeline::core
