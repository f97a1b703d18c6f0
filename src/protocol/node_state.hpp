#pragma once

#include "protocol/congestion.hpp"
#include "protocol/digest_builder.hpp"
#include "protocol/gossip_access.hpp"
#include "protocol/gossip_mode.hpp"
#include "protocol/gossip_queue.hpp"
#include "protocol/map_progress.hpp"
#include "protocol/neighborhood.hpp"
#include "protocol/node/radio_state.hpp"
#include "protocol/relay_election.hpp"
#include "protocol/roster_presence.hpp"
#include "protocol/team.hpp"

namespace ridgeline::core {

/// With scarce airtime, an answer to a query waits this many cycles for the budget.
inline constexpr int scarce_answer_cycles = 24;

/// The components of one node that its three senders (uplink, relay and contention) work on.
struct NodeState {
  explicit NodeState(RadioState& radio)
      : context(radio.context),
        clock(radio.clock),
        budget(radio.budget),
        link(radio.link),
        backbone(context),
        table(radio.table),
        emergency(radio.emergency),
        view(radio.view),
        progress(context, table, view),
        presence(context, table, view),
        neighborhood(context),
        election(context, backbone, table, neighborhood),
        team(context, backbone, table, neighborhood, election),
        gossip_access(context, table, neighborhood),
        gossip_queue(context, table),
        congestion(context.schedule.get_shard_count()),
        digest(context.provisioning.radio_count),
        builder(context, table, gossip_queue, digest) {}

  /// Empties `digest` for a frame of `cycle`.
  void start_digest(Cycle cycle) {
    digest.clear();
    digest.header.gossip_epochs = gossip.count_epochs(cycle);
  }

  /// Returns the time of the subject's last scheduled report up to `cycle`; negative if none.
  [[nodiscard]] IncidentTimeS get_due_time_s(RadioId subject, Cycle cycle) const {
    return context.schedule.get_due_time_s(subject, cycle);
  }

  /// Returns this radio's notice, if it matters and no relay has been heard to repeat it lately.
  [[nodiscard]] std::optional<Notice> find_unechoed_notice(Cycle cycle) const {
    constexpr int echo_rounds = 3;
    const Schedule& schedule = context.schedule;
    const Notice& notice = table.get_notice(context.get_own_id()).notice;
    const IncidentTimeS age_s = get_notice_age_s(schedule.get_report_time_s(cycle + 1), notice);
    const bool is_echoed = echoed_notice == notice &&
                           cycle - notice_echo_cycle <= echo_rounds * schedule.get_shard_count();
    const bool matters =
        notice.time_s > 0 && (age_s <= recent_notice_s || !emergency.is_notice_echoed());
    return matters && !is_echoed ? std::optional(notice) : std::nullopt;
  }

  /// True from the first relay phase of gossip mode until the first relay phase after it.
  [[nodiscard]] bool is_gossiping() const { return backbone.is_suspended(); }
  /// True for a relay outside gossip mode, whose sweep frames carry its own reports and notices.
  [[nodiscard]] bool has_sweep_slot() const { return election.is_relay() && !is_gossiping(); }
  /// True if this radio lists needs and answers them in the relay phase.
  [[nodiscard]] bool is_repairer() const { return election.is_relay() || is_gossiping(); }

  /// True if so few radios run that repairs need not be economical.
  [[nodiscard]] bool has_light_load() const {
    return context.is_small() || (presence.is_mostly_absent() && !neighborhood.has_backlog());
  }
  /// True if so many run that requests and replies must be rationed.
  [[nodiscard]] bool has_heavy_load() const { return context.is_large() && !has_light_load(); }
  [[nodiscard]] bool has_scarce_airtime() const {
    return core::has_scarce_airtime(context.provisioning);
  }
  /// See `Context::get_batch_size`.
  [[nodiscard]] int get_batch_size() const {
    return context.is_large() && has_light_load() ? 1 : context.get_batch_size();
  }

  [[nodiscard]] Fitness get_fitness() const {
    return {budget.get_energy().get_slack(),
            table[context.get_own_id()].track.motion != foot_motion, is_catching_up};
  }

  Context& context;
  GnssClock& clock;
  BudgetGuard& budget;
  FrameLink& link;
  Backbone backbone;
  SubjectTable& table;
  OwnEmergency& emergency;
  MapView& view;
  MapProgress progress;
  RosterPresence presence;
  Neighborhood neighborhood;
  RelayElection election;
  Team team;
  GossipMode gossip;
  GossipAccess gossip_access;
  GossipQueue gossip_queue;
  CongestionControl congestion;
  /// The one digest that is being decoded or built.
  Digest digest;
  DigestBuilder builder;
  /// True from boot until each subject is live or shown at its last known position.
  bool is_catching_up = true;
  /// True in the second part of catching up, which is about the subjects that are still silent.
  bool is_querying = false;
  /// The last cycle in which a relay has repeated this radio's notice.
  Cycle notice_echo_cycle = never;
  Notice echoed_notice;
};

}  // namespace ridgeline::core
