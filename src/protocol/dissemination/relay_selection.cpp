#include "protocol/dissemination/relay_selection.hpp"

#include <algorithm>
#include <cmath>

namespace ridgeline::core {
namespace {

constexpr int lease_rounds = 5;
constexpr int crowded_lease_rounds = 2;
/// A redundant relay resigns in one of this many cycles, so that two rarely rely on each other.
constexpr int resignation_period = 4;
constexpr int crowded_invitation_cycles = 8;
/// On a crowded channel, a relay resigns at once if it hears this many with a lower number and at
/// least this margin, or the third number at any margin. Link lists are too short to show that such
/// a dense group is redundant.
constexpr int surplus_relay_count = 4;
constexpr float surplus_margin_db = 20;
constexpr int surplus_distant_relay_count = 16;
constexpr int links_period_cycles = 8;

/// Margins above the sensitivity. A relay states a link below the first as weak, a listener offers
/// to bypass it with two links of the second, and a relay keeps a bypass down to the third.
constexpr float strong_link_db = 7;
constexpr float bypass_offer_db = 6;
constexpr float bypass_keep_db = 2.5F;
constexpr float link_hysteresis_db = 1.5F;
/// A neighbor with this margin hears the same relays, so it is no evidence of a partition.
constexpr float near_neighbor_db = 25;
/// A relay with this margin probably hears the same radios. For this many cycles after its join,
/// their reports may still be on their way.
constexpr float near_relay_db = 30;
constexpr int near_join_cycles = 6;
/// A listener with this margin has the same evidence, and would join at the same time.
constexpr float competitor_margin_db = 50;
/// An invitation values one level of an offer like this much margin, up to the second value.
constexpr float offer_level_db = 4;
constexpr float max_valued_margin_db = 8;

/// Each of these justifies a relay: a share of a shard that hears only one relay, an absence score,
/// and a deficit between relays that are not linked.
constexpr float single_coverage_share = 1.0F;
constexpr float full_absence_score = 10;
constexpr float full_deficit = 6;
/// The weight of evidence from before a join nearby, which may have closed the gap.
constexpr float outdated_evidence_share = 0.4F;
/// A radio without a competitor joins by itself from this gain on, unless it hears more relays than
/// this. Only invitations slow down on a crowded channel.
constexpr float lone_gain = 0.45F;
constexpr int max_lone_relay_count = 4;
/// A backlog delays reports as a gap does, and leaves no room for optional relays. These weigh
/// `NeighborTable::get_backlog_share` against coverage, and limit it for bypasses.
constexpr float coverage_backlog_cost = 2;
constexpr float bypass_backlog_share = 0.4F;

/// Energy slack, as a share of the battery, below which a relay resigns, and an offer ranks last.
constexpr double min_relay_slack = 0.001;
constexpr double min_offer_slack = 0.005;

}  // namespace

void RelaySelection::start_cycle(Cycle cycle, double energy_slack) {
  cycle_ = cycle;
  energy_slack_ = energy_slack;
  if (!neighbors_.get_relays().empty() || covered_cycle_ == never) {
    covered_cycle_ = cycle;
  }
  // An invitation only selects among competing offers.
  const auto relay_count = std::ssize(neighbors_.get_relays());
  if (!is_relay_ && relay_count > 0 && relay_count <= max_lone_relay_count &&
      energy_slack_ >= min_offer_slack && !has_competitor() && estimate_gain() >= lone_gain) {
    start_lease();
  }
}

void RelaySelection::start_lease() {
  is_relay_ = true;
  lease_cycle_ = cycle_;
  links_cycle_ = never;
}

bool RelaySelection::is_strong(RadioId radio, float margin_db) const {
  return neighbors_[radio].margin_db >= margin_db && !is_driving(table_[radio].track.motion) &&
         !is_driving(table_[context_.get_own_id()].track.motion);
}

bool RelaySelection::are_relays_connected(std::optional<float> min_margin_db) const {
  const auto is_required = [&](const AdjacentRelay& relay) {
    // A listener bypasses a new relay's weak links only once they are known.
    return !min_margin_db || (is_strong(relay.radio, *min_margin_db) &&
                              (is_relay_ || (relay.links && relay.first_cycle < cycle_ - 1)));
  };
  const auto is_usable = [&](const Link& link) {
    const NeighborEntry& entry = neighbors_[link.radio];
    const bool has_resigned =
        !entry.is_relay && entry.heard_cycle >= cycle_ - 2 * context_.schedule.get_shard_count();
    return link.radio != context_.get_own_id() && !has_resigned && !(min_margin_db && link.is_weak);
  };
  InlineList<RadioId, 64> reached;
  const auto is_reached = [&](RadioId radio) {
    return std::ranges::find(reached, radio) != reached.end();
  };
  const auto relays = neighbors_.get_relays();
  if (const auto first = std::ranges::find_if(relays, is_required); first != relays.end()) {
    reached.append(first->radio);
  }
  for (std::size_t size = 0; size != reached.size();) {
    size = reached.size();
    for (const AdjacentRelay& relay : relays) {
      for (const Link& link : relay.links.value_or(RelayLinks{})) {
        if (is_usable(link) && is_reached(relay.radio) != is_reached(link.radio)) {
          reached.append(is_reached(relay.radio) ? link.radio : relay.radio);
        }
      }
    }
  }
  return std::ranges::all_of(relays, [&](const AdjacentRelay& relay) {
    return !is_required(relay) || is_reached(relay.radio);
  });
}

float RelaySelection::estimate_coverage_gain(Cycle since_cycle) const {
  const std::uint8_t own_count = is_relay_ ? 1 : 0;
  const auto shard_size = static_cast<float>(context_.schedule.get_shard_size(0));
  return static_cast<float>(neighbors_.count_listeners(own_count, since_cycle)) +
         static_cast<float>(neighbors_.count_listeners(own_count + 1, since_cycle)) /
             (4 + single_coverage_share * shard_size);
}

float RelaySelection::estimate_bridge_gain() const {
  const Cycle round_cycle = cycle_ - context_.schedule.get_shard_count();
  float distant_count = 0;
  int absence_score = 0;
  for (RadioId radio = 0; radio < table_.get_size(); ++radio) {
    if (neighbors_[radio].heard_cycle >= round_cycle &&
        neighbors_[radio].margin_db < near_neighbor_db) {
      ++distant_count;
      absence_score += queue_.get_absence_score(radio);
    }
  }
  int deficit = 0;
  for (const AdjacentRelay& relay : neighbors_.get_relays()) {
    // A new relay only seems unconnected, until it has sent its links.
    deficit = std::max(
        deficit, relay.frame_cycle >= cycle_ - 2 && (relay.links || relay.first_cycle < cycle_ - 1)
                     ? std::max(relay.deficit, relay.deficit_cycles / 2)
                     : 0);
  }
  deficit = are_relays_connected(std::nullopt) ? 0 : deficit;
  if (std::ranges::any_of(neighbors_.get_relays(), [&](const AdjacentRelay& relay) {
        return relay.first_cycle > cycle_ - near_join_cycles &&
               neighbors_[relay.radio].margin_db >= near_relay_db;
      })) {
    absence_score = 0;
  }
  const float backlog_share = neighbors_.get_backlog_share();
  const float delayed_count = distant_count * backlog_share * backlog_share;
  // Few neighbors can give only little evidence.
  return static_cast<float>(absence_score) / (1 + delayed_count) /
             std::clamp(distant_count / 2, 1.0F, full_absence_score) +
         static_cast<float>(deficit) / std::clamp(distant_count / 2, 1.0F, full_deficit);
}

float RelaySelection::estimate_gain() const {
  const Cycle join_cycle = neighbors_.get_join_cycle();
  const float coverage_gain = estimate_coverage_gain(std::max(
                                  join_cycle, cycle_ - context_.schedule.get_shard_count() - 1)) /
                              (1 + coverage_backlog_cost * neighbors_.get_backlog_share());
  if (join_cycle >= cycle_ - 1) {
    return coverage_gain + outdated_evidence_share * estimate_bridge_gain();
  }
  const bool has_weak_link = neighbors_.get_backlog_share() < bypass_backlog_share &&
                             are_relays_connected(std::nullopt) &&
                             !are_relays_connected(bypass_offer_db);
  return std::max(coverage_gain + estimate_bridge_gain(), has_weak_link ? 1.0F : 0.0F);
}

bool RelaySelection::has_competitor() const {
  const Cycle round_cycle = cycle_ - context_.schedule.get_shard_count();
  return std::ranges::any_of(neighbors_.get_entries(), [&](const NeighborEntry& entry) {
    return entry.uplink_cycle >= round_cycle && entry.margin_db >= competitor_margin_db;
  });
}

void RelaySelection::fill_uplink(FloodUplink& uplink) {
  const bool is_aboard = table_[context_.get_own_id()].track.motion != foot_motion;
  const bool is_low = energy_slack_ < min_offer_slack;
  const int delay_cycles = is_aboard || is_low ? context_.schedule.get_shard_count() : 0;
  const std::size_t relay_count = neighbors_.get_relays().size();
  // A radio that hears nobody may be in a blackout, after which every radio would be a relay.
  if (!is_relay_ && relay_count == 0 && covered_cycle_ < cycle_ - delay_cycles &&
      neighbors_.get_heard_cycle() > covered_cycle_ - 1) {
    start_lease();
  }
  const float gain = is_relay_ || relay_count == 0 ? 0 : estimate_gain();
  uplink.is_relay = is_relay_;
  if (is_relay_) {
    return;
  }
  uplink.coverage = static_cast<std::uint8_t>(std::min<std::size_t>(relay_count, max_coverage));
  if (gain >= 1) {
    const int level = std::min<int>(3 + std::ilogb(gain), max_offer) - (is_aboard ? 2 : 0);
    uplink.offer = static_cast<std::uint8_t>(is_low ? 1 : level);
    offer_cycle_ = cycle_;
  }
}

bool RelaySelection::is_redundant(bool is_crowded) const {
  const int shard_count = context_.schedule.get_shard_count();
  const Cycle since_cycle = cycle_ - 2 * shard_count;
  // A few lost frames cause a timeout, and this radio may be the only link to that relay.
  if (neighbors_.has_timed_out_relay(since_cycle)) {
    return false;
  }
  // A listener that heard two relays states the loss of one only in its next uplink.
  const int quiet_cycles = neighbors_.count_listeners(2, since_cycle) > 0 ? shard_count : 0;
  return !neighbors_.get_relays().empty() && estimate_coverage_gain(since_cycle) < 1 &&
         estimate_bridge_gain() < 1 && neighbors_.get_leave_cycle() < cycle_ - quiet_cycles &&
         are_relays_connected(std::nullopt) && (is_crowded || are_relays_connected(bypass_keep_db));
}

bool RelaySelection::is_resignation_due(bool is_crowded) const {
  const auto count_senior_relays = [&](float min_margin_db) {
    return std::ranges::count_if(neighbors_.get_relays(), [&](const AdjacentRelay& relay) {
      return relay.radio < context_.get_own_id() &&
             neighbors_[relay.radio].margin_db >= min_margin_db;
    });
  };
  if (is_crowded && (count_senior_relays(surplus_margin_db) >= surplus_relay_count ||
                     count_senior_relays(0) >= surplus_distant_relay_count)) {
    return true;
  }
  const int lease_cycles =
      (is_crowded ? crowded_lease_rounds : lease_rounds) * context_.schedule.get_shard_count();
  return cycle_ > lease_cycle_ + lease_cycles && context_.draw_index(resignation_period) == 0 &&
         (energy_slack_ < min_relay_slack || is_redundant(is_crowded));
}

std::optional<RadioId> RelaySelection::select_invitee() const {
  const auto entries = neighbors_.get_entries();
  const auto get_rank = [&](const NeighborEntry& entry) {
    return std::pair(entry.uplink_cycle == cycle_ && entry.offer > 0,
                     offer_level_db * static_cast<float>(entry.offer) +
                         std::min(entry.margin_db, max_valued_margin_db));
  };
  const auto best = std::ranges::max_element(entries, {}, get_rank);
  return get_rank(*best).first ? std::optional(static_cast<RadioId>(best - entries.begin()))
                               : std::nullopt;
}

void RelaySelection::fill_header(bool is_crowded, FloodHeader& header) const {
  if (has_sent_in_cycle()) {
    return;
  }
  if (is_resignation_due(is_crowded)) {
    header.is_relay = false;
    return;
  }
  if (neighbors_.get_join_cycle() < cycle_ - (is_crowded ? crowded_invitation_cycles : 0)) {
    header.invitee = select_invitee();
  }
  RelayLinks links;
  for (const AdjacentRelay& relay : neighbors_.get_relays()) {
    const bool was_strong = std::ranges::count(sent_links_, Link{relay.radio, false}) > 0;
    links.append({relay.radio,
                  !is_strong(relay.radio, strong_link_db - (was_strong ? link_hysteresis_db : 0))});
  }
  if (links != sent_links_ || links_cycle_ < cycle_ - links_period_cycles) {
    header.links = links;
  }
}

void RelaySelection::record_sent(const FloodHeader& header) {
  frame_cycle_ = cycle_;
  is_relay_ = header.is_relay;
  covered_cycle_ = cycle_;
  if (header.links) {
    sent_links_ = *header.links;
    links_cycle_ = cycle_;
  }
}

void RelaySelection::record_received(const FloodHeader& header) {
  if (header.invitee == context_.get_own_id() && !is_relay_) {
    start_lease();
  }
}

}  // namespace ridgeline::core
