#include "protocol/dissemination/uplink_builder.hpp"

#include <algorithm>
#include <tuple>

#include "protocol/wire/flood_codec.hpp"

namespace ridgeline::core {
namespace {

/// Listeners rank their relays coarsely, so that neighbors ask the same one.
constexpr int sufficient_surplus = 3;
constexpr float reliable_margin_db = 3;

}  // namespace

std::uint8_t UplinkBuilder::estimate_load_level(IncidentTimeS time_s) const {
  const IncidentTimeS oldest_s = std::max<IncidentTimeS>(0, time_s - stale_age_ms / 1000);
  int live_count = 0;
  int aboard_count = 0;
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
    if (const Track& track = table_[subject].track; track.confirmed_time_s >= oldest_s) {
      ++live_count;
      aboard_count += track.motion == foot_motion ? 0 : 1;
    }
  }
  return get_load_level(context_, aboard_count, live_count);
}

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
                               !uplink.previous_steps.append(own.log[uplink.previous_steps.size()]);
  }
  const std::optional<OwnReport> report =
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
    return body.size <= capacity_bytes;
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
  uplink.needs = needs_.list_ranges(relay.deficit, RangeNeedList::capacity);
  uplink.relay_label = get_label(relay.radio);
  uplink.forwarded_step = find_uncarried_step(cycle);
  while (!fits_slot()) {
    if (uplink.forwarded_step) {
      uplink.forwarded_step.reset();
    } else if (uplink.needs.size() > 0) {
      uplink.needs = needs_.list_ranges(relay.deficit, uplink.needs.size() - 1);
    } else {
      return false;
    }
  }
  return true;
}

bool UplinkBuilder::build_uplink(Cycle cycle, const Observation& observation, bool has_emergency,
                                 std::size_t capacity_bytes, FloodUplink& uplink,
                                 Body& body) const {
  ReportInput input{observation};
  input.load_level =
      observation.motion == foot_motion ? 0 : estimate_load_level(observation.time_s);
  input.attributes.has_emergency = has_emergency;
  // Flag frames deliver a notice that does not fit.
  for (const bool has_notice : {true, false}) {
    uplink.notice = has_notice ? uplink.notice : std::nullopt;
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
