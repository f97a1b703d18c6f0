#include "protocol/backbone.hpp"

#include <algorithm>
#include <tuple>

#include "protocol/platform/hash.hpp"

namespace ridgeline::core {
namespace {

constexpr std::size_t max_entry_count = max_backbone_size + 32;
/// A new claim is sent in this many frames, which are usually one of each sweep.
constexpr std::uint8_t claim_send_count = 2;
constexpr Cycle unused_claim_cycles = 24;
/// Older claims are repairs, and do not count toward the rates of claims and joins.
constexpr Cycle recent_claim_cycles = 2;
/// The sweep width of a claim expires after this many cycles.
constexpr Cycle width_timeout_cycles = 12;
constexpr double claim_rate_smoothing = 0.2;
constexpr double recent_join_decay = 0.85;
/// The share of the team capacity from which the backbone is crowded.
constexpr double crowded_capacity_share = 0.75;
/// The same for a large roster, whose defaults size the sweeps for about this many teams.
constexpr std::size_t large_crowded_relay_count = 19;

/// The backbone is overloaded above `RosterConstants::max_planned_relay_count`, or above the
/// greater of the two rates of claims per cycle. It recovers at `recovery_load` times these limits.
constexpr float max_claim_rate = 2;
constexpr double max_claim_rate_per_relay = 0.2;
constexpr float recovery_load = 0.92F;
constexpr std::size_t max_overloaded_claims_per_frame = 2;
/// In gossip mode resignations spread late, so the list overstates the relay count.
constexpr float max_suspended_relay_count = 32;
/// A gossip frame also repeats about this many random claims, since no hash mismatch repairs them.
constexpr float repeated_claim_count = 2;

/// A neighbor may resign a silent relay in the cycle in which that relay renews its claim.
auto get_version(const ClaimEntry& claim) { return std::tuple(claim.cycle, !claim.is_relay); }

template <typename Entries>
auto find_position(Entries& entries, RadioId radio) {
  return std::partition_point(entries.begin(), entries.end(),
                              [&](const auto& entry) { return entry.newest.subject < radio; });
}

}  // namespace

Backbone::Backbone(const Context& context) : context_(context) {
  entries_.reserve(max_entry_count);
}

Backbone::Entry* Backbone::insert_entry(const ClaimEntry& claim, Cycle cycle) {
  if (!claim.is_relay && cycle - claim.cycle > unused_claim_cycles) {
    return nullptr;
  }
  if (entries_.size() == max_entry_count) {
    const auto oldest = std::min_element(
        entries_.begin(), entries_.end(), [](const Entry& left, const Entry& right) {
          return std::tuple(left.newest.is_relay, left.newest.cycle) <
                 std::tuple(right.newest.is_relay, right.newest.cycle);
        });
    if (!claim.is_relay || oldest->newest.is_relay) {
      return nullptr;
    }
    entries_.erase(oldest);
  }
  return &*entries_.insert(find_position(entries_, claim.subject),
                           Entry{{claim.subject, never}, {claim.subject, never}});
}

void Backbone::merge_claim(const ClaimEntry& claim, Cycle cycle) {
  const auto position = find_position(entries_, claim.subject);
  const bool is_held = position != entries_.end() && position->newest.subject == claim.subject;
  Entry* entry = is_held ? &*position : insert_entry(claim, cycle);
  if (entry == nullptr) {
    return;
  }
  if (get_version(claim) < get_version(entry->newest)) {
    entry->merged_cycle = cycle;
    entry->queued_count = std::max<std::uint8_t>(entry->queued_count, 1);
  } else if (get_version(claim) > get_version(entry->newest)) {
    if (cycle - claim.cycle <= recent_claim_cycles) {
      claim_rate_ += entry->newest.cycle != never ? claim_rate_smoothing : 0;
      recent_joins_ += claim.is_relay && !entry->newest.is_relay ? 1 : 0;
    }
    entry->newest = claim;
    entry->merged_cycle = change_cycle_ = cycle;
    entry->queued_count =
        is_overloaded_ && claim.subject != context_.get_own_id() ? 1 : claim_send_count;
    is_graph_current_ = false;
  }
}

void Backbone::retain_component(RadioId sender, std::span<const ClaimEntry> claims) {
  const RelayGraph& graph = get_graph();
  const VertexSet component = graph.find_component(sender, Links::all);
  std::erase_if(entries_, [&](const Entry& entry) {
    const RadioId radio = entry.newest.subject;
    return (graph.find_vertex(radio) & component) != 0 &&
           std::none_of(claims.begin(), claims.end(),
                        [&](const ClaimEntry& claim) { return claim.subject == radio; });
  });
  is_graph_current_ = false;
}

bool Backbone::is_crowded() const {
  if (context_.is_large()) {
    return get_graph().get_size() >= large_crowded_relay_count;
  }
  return static_cast<int>(get_graph().get_size()) >=
         context_.schedule.get_team_capacity() * crowded_capacity_share;
}

bool Backbone::is_oversized() const {
  return static_cast<float>(get_graph().get_size()) >
         (is_suspended_ ? max_suspended_relay_count
                        : context_.settings.roster.max_planned_relay_count);
}

void Backbone::update_load() {
  const auto relay_count = static_cast<float>(get_graph().get_size());
  const float load = std::max(
      relay_count / context_.settings.roster.max_planned_relay_count,
      claim_rate_ / std::max<float>(max_claim_rate, relay_count * max_claim_rate_per_relay));
  is_overloaded_ = load > (is_overloaded_ ? recovery_load : 1);
}

void Backbone::start_cycle(Cycle cycle, VertexSet near) {
  update_load();
  claim_rate_ *= 1 - claim_rate_smoothing;
  recent_joins_ *= recent_join_decay;
  const RelayGraph& graph = get_graph();
  const VertexSet linked = graph.get_component(near, Links::all);
  for (Entry& entry : entries_) {
    if (context_.is_large() && (graph.find_vertex(entry.newest.subject) & linked) != 0) {
      entry.linked_cycle = cycle;
    }
  }
  const std::size_t erased_count = std::erase_if(entries_, [&](const Entry& entry) {
    return cycle - std::max(entry.merged_cycle, entry.linked_cycle) > unused_claim_cycles &&
           (graph.find_vertex(entry.newest.subject) & linked) == 0;
  });
  is_graph_current_ = erased_count == 0;
  for (Entry& entry : entries_) {
    if (cycle - entry.newest.cycle >= claim_delay_cycles) {
      entry.effective = entry.newest;
    }
    entry.queued_count =
        cycle - entry.merged_cycle > 2 * claim_delay_cycles ? 0 : entry.queued_count;
  }
}

const ClaimEntry* Backbone::find_claim(RadioId radio) const {
  const auto entry = find_position(entries_, radio);
  return entry != entries_.end() && entry->newest.subject == radio ? &entry->newest : nullptr;
}

RelayGraph Backbone::make_graph(ClaimEntry Entry::*claim) const {
  RelayGraph graph;
  for (const Entry& entry : entries_) {
    if ((entry.*claim).is_relay) {
      graph.add_vertex(entry.newest.subject, (entry.*claim).is_moving);
    }
  }
  for (const Entry& entry : entries_) {
    for (const Link& link : (entry.*claim).links) {
      graph.add_link(entry.newest.subject, link);
    }
  }
  return graph;
}

const RelayGraph& Backbone::get_graph() const {
  if (!is_graph_current_) {
    graph_ = make_graph(&Entry::newest);
    is_graph_current_ = true;
  }
  return graph_;
}

SweepPlan Backbone::make_plan(RadioId member, SweepWidth width) const {
  return {make_graph(&Entry::effective), member, context_.schedule.get_stage_sharing(width)};
}

SweepWidth Backbone::get_width(Cycle cycle, bool is_effective) const {
  SweepWidth width = SweepWidth::usual;
  for (const Entry& entry : entries_) {
    const ClaimEntry& claim = is_effective ? entry.effective : entry.newest;
    if (cycle - claim.cycle < width_timeout_cycles + (is_effective ? claim_delay_cycles : 0)) {
      width = std::max(width, claim.width);
    }
  }
  return width;
}

std::uint16_t Backbone::get_hash(RadioId member) const {
  const RelayGraph& graph = get_graph();
  std::uint64_t hash = 0;
  for (VertexSet rest = graph.find_component(member, Links::all); rest != 0; rest &= rest - 1) {
    const ClaimEntry& claim = *find_claim(graph.get_radio(get_first_vertex(rest)));
    hash = mix_bits(hash + (static_cast<std::uint64_t>(claim.cycle) << 16U) + claim.subject);
  }
  return static_cast<std::uint16_t>(hash % backbone_hash_count);
}

bool Backbone::queue_recent_claims(Cycle cycle) {
  for (Entry& entry : entries_) {
    if (entry.merged_cycle >= cycle) {
      entry.queued_count = std::max<std::uint8_t>(entry.queued_count, 1);
    }
  }
  return change_cycle_ >= cycle;
}

bool Backbone::has_unsent_claims() const {
  return is_component_queued_ || std::any_of(entries_.begin(), entries_.end(), [](auto& entry) {
           return entry.queued_count == claim_send_count;
         });
}

bool Backbone::is_unsent(RadioId radio) const {
  return find_claim(radio) != nullptr &&
         find_position(entries_, radio)->queued_count == claim_send_count;
}

void Backbone::add_queued_claims(RadioId member, Cycle cycle, Digest& digest) const {
  const RelayGraph& graph = get_graph();
  const VertexSet component = is_component_queued_ && digest.header.kind == DigestKind::open

                                  ? graph.find_component(member, Links::all)
                                  : 0;
  digest.header.has_all_claims = component != 0;
  // Without a plan, claims matter less than reports, and many relays make many claims.
  const std::size_t max_count =
      is_overloaded_ && component == 0 ? max_overloaded_claims_per_frame : max_entry_count;
  const std::size_t first =
      max_count < entries_.size() ? context_.draw_index(static_cast<int>(entries_.size())) : 0;
  for (std::size_t offset = 0; offset < entries_.size() && digest.claims.size() < max_count;
       ++offset) {
    const Entry& entry = entries_[(first + offset) % entries_.size()];
    if (entry.queued_count > (digest.header.kind == DigestKind::gather ? 1 : 0) ||
        (is_suspended_ &&
         context_.draw_event(repeated_claim_count / static_cast<float>(entries_.size()))) ||
        (graph.find_vertex(entry.newest.subject) & component) != 0) {
      digest.header.has_all_claims &=
          entry.newest.cycle <= cycle && digest.claims.append(entry.newest);
    }
  }
}

void Backbone::route_claims(const Digest& digest, bool is_from_child) {
  for (const ClaimEntry& claim : digest.claims) {
    const auto entry = find_position(entries_, claim.subject);
    if (entry != entries_.end() && entry->newest == claim && entry->queued_count > 0) {
      entry->queued_count = is_from_child ? claim_send_count : 1;
    }
  }
}

void Backbone::mark_sent(const Digest& digest) {
  for (const ClaimEntry& claim : digest.claims) {
    const auto entry = find_position(entries_, claim.subject);
    if (entry != entries_.end() && entry->newest == claim && entry->queued_count > 0) {
      --entry->queued_count;
    }
  }
  // A list that exceeds its frame is sent again, with other omissions, after the next mismatch.
  is_component_queued_ = is_component_queued_ && digest.header.kind != DigestKind::open;
}

}  // namespace ridgeline::core
