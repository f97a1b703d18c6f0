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
queue_.get_own_carried_time_s();
  input.is_anchor_required =
      form != ReportForm::shortest ||
      (carried_s < own.track.confirmed_time_s && needs_.is_own_base_missing());
  uplink.previous_steps = {};
  for (IncidentTimeS time_s = own.track.confirmed_time_s;
       time_s > carried_s && !input.is_anchor_required; time_s -= context_.schedule.get_round_s()) {
    input.is_anchor_required = (own.logged & table_.get_step_bit(own, time_s)) == 0 ||
                               !uplink.previous_steps.append(own.log[uplink.previous_steps.size()]);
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

bool UplinkBuilder::add_optional_fields(Cycle cycle, std::size_t capacity_bytes,
                                        FloodUplink& uplink, Body& body) const {
  const auto fits_slot = [&] {
    encode_flood_uplink(context_.schedule, cycle, uplink, body);
    return body.size <= capacity_bytes;
  };
  uplink.needs = {};
  uplink.block_needs = {};
  for (int age = request_depth * context_.schedule.get_shard_count(); age > 0; --age) {
    if (const std::optional<BlockNeed> need = needs_.find_block_need(age)) uplink.block_needs.append(*need);
  }
  for (RadioId subject = 0; uplink.block_needs.size() == 0 && subject < table_.get_size(); ++subject) {
    if (const std::optional<NeedEntry> need = needs_.find_need(subject)) uplink.needs.append(*need);
  }
  while (!fits_slot()) {
    if (uplink.needs.size() > 0) {
      uplink.needs.resize(uplink.needs.size() - 1);
    } else if (uplink.block_needs.size() > 0) {
      uplink.block_needs.resize(uplink.block_needs.size() - 1);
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
