#include "protocol/dissemination/relay_lease.hpp"

#include <algorithm>
#include <cmath>

namespace ridgeline::core {

bool RelayLease::is_strong(RadioId radio, double margin_db) const {
  return neighbors_[radio].margin_db >= margin_db && neighbors_[radio].heard_cycle >= cycle_ - O(sage, 2) && !is_driving(table_[radio].track.motion) && !is_driving(table_[context_.get_own_id()].track.motion);
}

bool RelayLease::are_peers_connected(double margin_db, bool needs_strong_links) const {
  const auto is_required = [&](const Peer& peer) { return (is_relay_ || (peer.links && peer.first_cycle < cycle_ - 1)) && (needs_strong_links ? is_strong(peer.radio, margin_db) : neighbors_.is_current(peer.radio)); };
  InlineList<RadioId, 64> radios;
  std::array<std::uint8_t, 65> groups;
  for (int i = 0; i < 65; ++i) groups[i] = i;
  const auto get_index = [&](RadioId radio) { const int index = std::ranges::find(radios, radio) - radios.begin(); if (index == int(radios.size())) radios.append(radio); return index; };
  const auto unite = [&](int a, int b) { const std::uint8_t x = groups[a], y = groups[b]; std::ranges::replace(groups, x, y); };
  InlineList<std::pair<int, int>, 64> weak;
  const auto peers = neighbors_.get_peers();
  for (const Peer& peer : peers) {
    if (!peer.links || !neighbors_.is_current(peer.radio)) continue;
    if (!is_relay_ && needs_strong_links) for (const RadioId r : peer.far) { const int a = get_index(peer.radio); unite(a, get_index(r)); }
    for (const Link& link : *peer.links) {
      if (link.radio == context_.get_own_id() || !(neighbors_[link.radio].is_relay || neighbors_[link.radio].heard_cycle < cycle_ - 6)) continue;
      const int a = get_index(peer.radio), b = get_index(link.radio);
      const std::pair edge(std::min(a, b), std::max(a, b));
      if (!(needs_strong_links && link.is_weak)) unite(a, b);
      else if (std::ranges::find(weak, edge) == weak.end()) weak.append(edge);
    }
  }
  for (int pass = 0; pass < 2; ++pass)
  for (const auto& [a, b] : weak) {
    if (std::ranges::count_if(weak, [&](auto e) { return std::minmax(groups[e.first], groups[e.second]) == std::minmax(groups[a], groups[b]); }) >= (is_relay_ ? O(kweak, 9) : O(nweak, 9))) unite(a, b);
  }
  int group = -1;
  for (const Peer& peer : peers) if (is_required(peer)) { const int g = groups[get_index(peer.radio)]; if (group >= 0 && g != group) return false; group = g; }
  return true;
}

void RelayLease::join() {
  is_relay_ = true;
  links_cycle_ = never;
  end_cycle_ = cycle_ + O(lease, 6) * context_.schedule.get_shard_count();
}

void RelayLease::accept_invitation() { if (!is_relay_) STAT(why_), join(); }

void RelayLease::start_cycle(Cycle cycle, double energy_slack) {
  cycle_ = cycle;
  energy_slack_ = energy_slack;
  weak_count_ = !is_relay_ && !are_peers_connected(O(bstrong, 7), true) && are_peers_connected(0, false) ? weak_count_ + 1 : 0;
  bool has_heard = false;
  for (RadioId r = 0; r < neighbors_.get_size(); ++r) has_heard |= neighbors_[r].heard_cycle >= cycle - context_.schedule.get_shard_count() + 1;
  if (neighbors_.count_coverage() > 0 || covered_cycle_ == never || (!has_heard && O(quiet, 0))) covered_cycle_ = cycle;
}

std::uint8_t RelayLease::make_offer(int absent_count) {
  if (is_relay_) return 0;
  const int shard_count = context_.schedule.get_shard_count();
  const bool is_aboard = table_[context_.get_own_id()].track.motion != foot_motion;
  if (neighbors_.count_coverage() == 0) {
    if ((O(selfall, 0) || neighbors_.count_neighbors(0, cycle_ - shard_count - 1) > 0) && covered_cycle_ < cycle_ - (is_aboard ? shard_count : 0)) STAT("jself"), join();
    return 0;
  }
  const Cycle since_cycle = std::max(neighbors_.get_join_cycle(), cycle_ - shard_count - 1);
  float gain = neighbors_.count_neighbors(0, since_cycle) + neighbors_.count_neighbors(1, since_cycle) / (O(join2, 0.3) * context_.schedule.get_shard_size(0) + 4);
  why_ = "jcover";
  if (neighbors_.get_join_cycle() < cycle_ - O(jq, 1)) {
    int deficit = 0;
    for (const Peer& peer : neighbors_.get_peers()) if (peer.count_cycle >= cycle_ - 1) deficit = std::max(deficit, peer.deficit);
    const auto add = [&](double value, const char* why) { if (gain < 1) why_ = why; gain += value; };
    int heard = 0;
    for (RadioId r = 0; r < neighbors_.get_size(); ++r) heard += neighbors_[r].heard_cycle >= cycle_ - shard_count && neighbors_[r].margin_db < 25;
    add(absent_count / std::clamp(heard * 0.5, 1.0, O(abs, 16)), "jabsent");
    if (!are_peers_connected(0, false)) add(deficit / O(def, 10), "jsplit");
    if (gain < 1 && O(wb, 1) && weak_count_ >= O(wpers, 3)) add(1, "jweak");
  }
  if (gain < 1) return 0;
  int degree = 0;
  for (const Peer& peer : neighbors_.get_peers()) degree += is_strong(peer.radio, 5);
  const int level = std::min<int>(3 + static_cast<int>(std::log2(gain) * O(og, 1) + O(od, 0) * degree), max_offer) - (is_aboard ? 2 : 0);
  return static_cast<std::uint8_t>(energy_slack_ < 0.005 ? 1 : level);
}

bool RelayLease::is_redundant() const {
  const int shard_count = context_.schedule.get_shard_count();
  const Cycle since_cycle = cycle_ - 2 * shard_count;
  if (cycle_ <= end_cycle_) STAT("Klease"); else if (neighbors_.count_neighbors(1, since_cycle)) STAT("Kcov"); else if (!are_peers_connected(0, false)) STAT("Kcut"); else if (!are_peers_connected(O(kstrong, 3), true)) STAT("Kweak"); else STAT("Kfree");
  return cycle_ > end_cycle_ && neighbors_.count_coverage() > 0 &&
         neighbors_.count_neighbors(1, since_cycle) + neighbors_.count_neighbors(2, since_cycle) / (O(keep2, 0.3) * context_.schedule.get_shard_size(0) + 2) < 1 &&
         neighbors_.get_leave_cycle() < cycle_ - (neighbors_.count_neighbors(2, since_cycle) > 0 ? O(lq, 1) * shard_count : 0) &&
         are_peers_connected(0, false) && are_peers_connected(O(kstrong, 3), true);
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

void RelayLease::fill_header(FrameHeader& header, bool is_crowded) {
  if (frame_cycle_ == cycle_) return;
  if (is_crowded) end_cycle_ = std::min(end_cycle_, end_cycle_ - 3);
  redundant_count_ = is_redundant() ? redundant_count_ + 1 : 0;
  if (context_.draw_index(O(rdraw, 4)) == 0 && redundant_count_ >= O(rpers, 1)) { header.is_relay = false; return; }
  if (neighbors_.get_join_cycle() < cycle_ - (is_crowded ? O(cq, 8) : 0)) header.invitee = select_invitee();
  PeerLinks links;
  for (const Peer& peer : neighbors_.get_peers()) {
    const bool was_strong = std::ranges::find(links_, Link{peer.radio, false}) != links_.end();
    if (neighbors_.is_current(peer.radio)) links.append({peer.radio, !is_strong(peer.radio, O(strong, 6.5) - (was_strong ? 1.5 : 0))});
  }
  if (links != links_ || links_cycle_ < cycle_ - O(lper, 4)) header.links = links;
  if (header.links && O(far, 0)) for (const Peer& peer : neighbors_.get_peers()) if (peer.links && std::ranges::find(links, Link{peer.radio, false}) != links.end())
    for (const Link& link : *peer.links) if (!link.is_weak && link.radio != context_.get_own_id() && std::ranges::find(links, link) == links.end() && std::ranges::find(header.far, link.radio) == header.far.end()) header.far.append(link.radio);
}

void RelayLease::record_sent(const FrameHeader& header) {
  frame_cycle_ = cycle_;
  is_relay_ = header.is_relay;
  if (!is_relay_) STAT("resign");
  if (header.links) links_ = *header.links, links_cycle_ = cycle_;
}

}  // namespace ridgeline::core
