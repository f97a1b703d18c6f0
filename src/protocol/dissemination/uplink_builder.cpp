#include "protocol/dissemination/uplink_builder.hpp"

#include <algorithm>
#include <tuple>

#include "protocol/dissemination/load_level.hpp"
#include "protocol/wire/flood_codec.hpp"

namespace ridgeline::core {
namespace {

/// Listeners rank their relays coarsely, so that neighbors ask the same one.
constexpr int sufficient_surplus = 3;
constexpr float reliable_margin_db = 3;
/// Beyond this `NeighborTable::get_backlog_share`, a radio aboard widens its error bound.
constexpr float loaded_backlog_share = 0.67F;

}  // namespace

bool UplinkBuilder::add_report(ReportInput input, ReportForm form, FloodUplink& uplink) const {
  const Subject& own = table_[context_.get_own_id()];
  const IncidentTimeS carried_s =
      uplink.is_relay ? own.track.confirmed_time_s : queue_[context_.get_own_id()].carried_time_s;
  input.is_anchor_required =
      form != ReportForm::shortest ||
      (carried_s < own.track.confirmed_time_s && needs_.is_own_base_missing());
  uplink.previous_steps = {};
  for (IncidentTimeS time_s = own.track.confirmed_time_s;
       time_s > carried_s && !input.is_anchor_required; time_s -= context_.schedule.get_round_s()) {
    input.is_anchor_required = (own.logged & table_.get_step_bit(own, time_s)) == 0 ||
                               !uplink.previous_steps.append(table_.get_log(
                                   context_.get_own_id())[uplink.previous_steps.size()]);
  }
  const std::optional<Uplink> report =
      make_report(context_, form == ReportForm::driftless_anchor ? Track{} : own.track, input);
  if (!report) {
    return false;
  }
  uplink.anchor = report->anchor;
  uplink.step = report->step;
  uplink.previous_steps.resize(report->anchor ? 0 : uplink.previous_steps.size());
  return true;
}

std::optional<StepEntry> UplinkBuilder::find_uncarried_step(Cycle cycle) const {
  const int shard_count = context_.schedule.get_shard_count();
  const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle - 1);
  std::optional<StepEntry> best;
  for (auto subject = static_cast<RadioId>((cycle + shard_count - 1) % shard_count);
       subject < table_.get_size(); subject += shard_count) {
    if (table_[subject].log_time_s == time_s && queue_[subject].carried_time_s < time_s &&
        !queue_[subject].is_forwarded && !neighbors_[subject].is_relay &&
        (!best || neighbors_[subject].margin_db > neighbors_[best->subject].margin_db)) {
      best = table_.make_step_entry(subject, 0, cycle);
    }
  }
  return best;
}

bool UplinkBuilder::add_optional_fields(Cycle cycle, std::size_t capacity_bytes,
                                        FloodUplink& uplink, Body& body) const {
  const auto fits_slot = [&] {
    encode_flood_uplink(context_.schedule, cycle, uplink, body);
    // An uplink that overhangs its slot collides with its neighbor's, which causes more needs.
    const bool has_options = uplink.forwarded_step || uplink.needs.size() > 0;
    return body.size + (has_options
                            ? static_cast<std::size_t>(context_.settings.uplink_overhang_bytes)
                            : 0) <=
           capacity_bytes;
  };
  const auto relays = neighbors_.get_relays();
  if (uplink.is_relay || relays.empty()) {
    return fits_slot();
  }
  const AdjacentRelay& relay =
      *std::ranges::min_element(relays, {}, [&](const AdjacentRelay& other) {
        return std::tuple(other.frame_cycle < cycle - 1,
                          std::max(other.deficit, -sufficient_surplus),
                          neighbors_[other.radio].margin_db < reliable_margin_db, other.radio);
      });
  uplink.needs = needs_.list_ranges(relay.deficit);
  uplink.relay_label = get_label(relay.radio);
  uplink.forwarded_step = find_uncarried_step(cycle);
  while (!fits_slot()) {
    if (uplink.forwarded_step) {
      uplink.forwarded_step.reset();
    } else if (uplink.needs.size() > 0) {
      uplink.needs.resize(uplink.needs.size() - 1);
    } else {
      return false;
    }
  }
  return true;
}

ReportInput UplinkBuilder::make_input(const Observation& observation, bool has_emergency,
                                      bool is_relay) const {
  ReportInput input{observation};
  if (observation.motion != foot_motion) {
    input.load_level =
        std::max<int>(estimate_load_level(context_, table_, observation.time_s, false),
                      neighbors_.get_backlog_share() > loaded_backlog_share ? 1 : 0);
  }
  input.attributes.has_emergency = has_emergency;
  input.attributes.sparseness = is_relay ? 1 : 0;
  return input;
}

bool UplinkBuilder::build_unanchored_uplink(Cycle cycle, const Observation& observation,
                                            bool has_emergency, std::size_t capacity_bytes,
                                            FloodUplink& uplink, Body& body) const {
  const std::optional<Uplink> report =
      make_report(context_, table_[context_.get_own_id()].track,
                  make_input(observation, has_emergency, uplink.is_relay));
  if (!report) {
    return false;
  }
  uplink.anchor = report->anchor;
  uplink.step = report->step;
  uplink.notice.reset();
  add_optional_fields(cycle, capacity_bytes, uplink, body);
  return true;
}

bool UplinkBuilder::build_uplink(Cycle cycle, const Observation& observation, bool has_emergency,
                                 std::size_t capacity_bytes, FloodUplink& uplink,
                                 Body& body) const {
  const ReportInput input = make_input(observation, has_emergency, uplink.is_relay);
  for (const bool has_status : {true, false}) {
    // Other frames deliver a notice that does not fit, and the status can wait for a round.
    uplink = has_status ? uplink : FloodUplink{.is_relay = uplink.is_relay};
    for (const ReportForm form :
         {ReportForm::shortest, ReportForm::anchor, ReportForm::driftless_anchor}) {
      if (add_report(input, form, uplink) &&
          add_optional_fields(cycle, capacity_bytes, uplink, body)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace ridgeline::core
