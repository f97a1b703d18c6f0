#include "protocol/gossip_reporter.hpp"

#include <algorithm>

#include "protocol/uplink_codec.hpp"

namespace ridgeline::core {
namespace {

/// From this congestion level on, a radio claims to be aboard for this long after it has alighted,
/// which would otherwise take a new fix.
constexpr int min_boarding_memory_level = 3;
constexpr IncidentTimeS boarding_memory_s = 120;
/// From this slack level on, a new fix is an anchor unless the neighbors probably hold its base.
constexpr std::uint8_t min_anchor_slack_level = 6;

}  // namespace

void GossipReporter::adapt_input(Cycle cycle, ReportInput& input) {
  const Track& own_track = state_.table[state_.context.get_own_id()].track;
  // The first anchors take up to a minute to spread, and must remain valid until then.
  backlog_cycle_ = state_.neighborhood.has_backlog() ? cycle : backlog_cycle_;
  const int level =
      state_.is_catching_up && cycle - backlog_cycle_ <= state_.context.schedule.get_shard_count()
          ? GossipMode::max_level
          : state_.gossip.get_level(cycle);
  input.congestion_level = static_cast<std::uint8_t>(level);

  Observation& observation = input.observation;
  if (observation.motion != foot_motion) {
    aboard_time_s_ = observation.time_s;
  } else if (level >= min_boarding_memory_level && own_track.motion == speed_limit_motion &&
             observation.time_s - aboard_time_s_ < boarding_memory_s) {
    observation.motion = speed_limit_motion;
  }

  // The relays stand where reports must pass, and their claims must spread before the sweeps
  // resume.
  input.attributes.sparseness =
      state_.election.is_elected()
          ? sparseness_level_count - 1
          : state_.gossip_access.select_sparseness(own_track.attributes.sparseness);
}

bool GossipReporter::fits_slot(Cycle cycle, Uplink uplink, const NeighborStatus& status) const {
  Body body;
  uplink.status = status;
  const std::size_t size =
      encode_uplink(state_.context.schedule, cycle, uplink, body.buffer, body.purpose_bytes);
  return size + tag_bytes <= static_cast<std::size_t>(state_.context.settings.uplink_bytes);
}

std::optional<Uplink> GossipReporter::make_report(Cycle cycle, const Track& own_track,
                                                  const ReportInput& input,
                                                  const NeighborStatus& status,
                                                  bool is_echoed) const {
  const Context& context = state_.context;
  std::optional<Uplink> report = core::make_report(context, own_track, input);
  if (!report) {
    return std::nullopt;
  }
  if (!report->anchor && !report->step.is_delta) {
    report->renewal = make_renewal(context.model.apply_step(own_track, report->step),
                                   context.schedule.get_round_s());
    if (!fits_slot(cycle, *report, status)) {
      report->renewal.reset();
    }
  }
  const bool is_base_doubtful = report->step.is_delta &&
                                own_track.attributes.slack_level >= min_anchor_slack_level &&
                                (!is_echoed || input.observation.motion != foot_motion);
  if (!is_base_doubtful && fits_slot(cycle, *report, status)) {
    return report;
  }
  // An omitted report would have to win a contention slot. An anchor without attributes is short.
  Observation observation = input.observation;
  report = core::make_report(context, {}, {observation});
  if (report && observation.motion != foot_motion && !fits_slot(cycle, *report, status)) {
    observation.motion = std::max(observation.motion, speed_limit_motion);
    report = core::make_report(context, {}, {observation});
  }
  return report;
}

}  // namespace ridgeline::core
