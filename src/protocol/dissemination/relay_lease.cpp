#include "protocol/dissemination/relay_lease.hpp"

#include <algorithm>
#include <cmath>

namespace ridgeline::core {

bool RelayLease::is_strong(RadioId radio, double margin_db) const {
  return neighbors_[radio].margin_db >= margin_db && neighbors_[radio].heard_cycle >= cycle_ - 1 && !is_driving(table_[radio].track.motion) && !is_driving(table_[context_.get_own_id()].track.motion);
}

bool RelayLease::are_peers_connected(double margin_db, bool needs_strong_links) const {
  const auto is_required = [&](const Peer& peer) { return (is_relay_ || (peer.links && peer.first_cycle < cycle_ - 1)) && (needs_strong_links ? is_strong(peer.radio, margin_db) : neighbors_.is_current(peer.radio)); };
  InlineList<RadioId, 64> reached;
  const auto is_reached = [&](RadioId radio) { return std::ranges::find(reached, radio) != reached.end(); };
  const auto peers = neighbors_.get_peers();
  const auto first = std::ranges::find_if(peers, is_required);
  if (first == peers.end()) return true;
  reached.append(first->radio);
  for (std::size_t size = 0; size != reached.size();) {
    size = reached.size();
    for (const Peer& peer : peers) {
      if (!peer.links || !neighbors_.is_current(peer.radio)) continue;
      for (const Link& link : *peer.links) {
        if (link.radio != context_.get_own_id() && !(needs_strong_links && link.is_weak) && (neighbors_[link.radio].is_relay || neighbors_[link.radio].heard_cycle < cycle_ - 6) && is_reached(peer.radio) != is_reached(link.radio))
          reached.append(is_reached(peer.radio) ? link.radio : peer.radio);
      }
    }
  }
  return std::ranges::all_of(peers, [&](const Peer& peer) { return !is_required(peer) || is_reached(peer.radio); });
}

void RelayLease::join() {
  is_relay_ = true;
  links_cycle_ = never;
  end_cycle_ = cycle_ + O(lease, 2) * context_.schedule.get_shard_count();
}

void RelayLease::accept_invitation() { if (!is_relay_) STAT(why_), join(); }

void RelayLease::start_cycle(Cycle cycle, double energy_slack) {
  cycle_ = cycle;
  energy_slack_ = energy_slack;
  if (neighbors_.count_coverage() > 0 || covered_cycle_ == never) covered_cycle_ = cycle;
}

std::uint8_t RelayLease::make_offer(int absent_count) {
  if (is_relay_) return 0;
  const int shard_count = context_.schedule.get_shard_count();
  const bool is_aboard = table_[context_.get_own_id()].track.motion != foot_motion;
  if (neighbors_.count_coverage() == 0) {
    if (neighbors_.count_neighbors(0, cycle_ - shard_count - 1) > 0 && covered_cycle_ < cycle_ - (is_aboard ? shard_count : 0)) STAT("jself"), join();
    return 0;
  }
  const Cycle since_cycle = std::max(neighbors_.get_join_cycle(), cycle_ - shard_count - 1);
  float gain = neighbors_.count_neighbors(0, since_cycle) + neighbors_.count_neighbors(1, since_cycle) / O(join2, 20);
  why_ = "jcover";
  if (neighbors_.get_join_cycle() < cycle_ - O(jq, 1)) {
    int deficit = 0;
    for (const Peer& peer : neighbors_.get_peers()) if (peer.count_cycle >= cycle_ - 1) deficit = std::max(deficit, peer.deficit);
    const auto add = [&](double value, const char* why) { if (gain < 1) why_ = why; gain += value; };
    add(absent_count / O(abs, 2), "jabsent");
    if (!are_peers_connected(0, false)) add(deficit / O(def, 3), "jsplit");
    if (gain < 1 && O(wb, 0) && are_peers_connected(0, false) && !are_peers_connected(O(bstrong, 7), true)) add(1, "jweak");
  }
  if (gain < 1) return 0;
  const int level = std::min<int>(3 + static_cast<int>(std::log2(gain) * O(og, 1)), max_offer) - (is_aboard ? 2 : 0);
  return static_cast<std::uint8_t>(energy_slack_ < 0.005 ? 1 : level);
}

bool RelayLease::is_redundant() const {
  const int shard_count = context_.schedule.get_shard_count();
  const Cycle since_cycle = cycle_ - 2 * shard_count;
  return cycle_ > end_cycle_ && neighbors_.count_coverage() > 0 &&
         neighbors_.count_neighbors(1, since_cycle) + neighbors_.count_neighbors(2, since_cycle) / O(keep2, 15) < 1 &&
         neighbors_.get_leave_cycle() < cycle_ - (neighbors_.count_neighbors(2, since_cycle) > 0 ? O(lq, 1) * shard_count : 0) &&
         are_peers_connected(0, false) && are_peers_connected(O(kstrong, 4), true);
}

std::optional<RadioId> RelayLease::select_invitee() const {
  std::optional<RadioId> best;
  float best_score = 0;
  for (RadioId radio = 0; radio < neighbors_.get_size(); ++radio) {
    const NeighborEntry& entry = neighbors_[radio];
    const float score = 100 + O(ow, 4) * entry.offer + std::min<float>(entry.margin_db, O(om, 8));
    if (entry.uplink_cycle == cycle_ && entry.offer > 0 && score > best_score) best_score = score, best = radio;
  }
  return best;
}

void RelayLease::fill_header(FrameHeader& header) {
  if (frame_cycle_ == cycle_) return;
  if (context_.draw_index(O(rdraw, 3)) == 0 && is_redundant()) { header.is_relay = false; return; }
  if (neighbors_.get_join_cycle() < cycle_) header.invitee = select_invitee();
  PeerLinks links;
  for (const Peer& peer : neighbors_.get_peers()) {
    const bool was_strong = std::ranges::find(links_, Link{peer.radio, false}) != links_.end();
    if (neighbors_.is_current(peer.radio)) links.append({peer.radio, !is_strong(peer.radio, O(strong, 4) - (was_strong ? 1.5 : 0))});
  }
  if (links != links_ || links_cycle_ < cycle_ - O(lper, 3)) header.links = links;
}

void RelayLease::record_sent(const FrameHeader& header) {
  frame_cycle_ = cycle_;
  is_relay_ = header.is_relay;
  if (!is_relay_) STAT("resign");
  if (header.links) links_ = *header.links, links_cycle_ = cycle_;
}

}  // namespace ridgeline::core
