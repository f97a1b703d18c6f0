#include "protocol/message_generators.hpp"

#include <bit>
#include <set>

#include "protocol/generators.hpp"
#include "protocol/uplink_codec.hpp"

namespace ridgeline::core {
namespace {

using harness::draw_flag;
using harness::draw_integer;

Position draw_position() {
  const int limit_cm = *rc::gen::element(1000, 100'000, max_coordinate_cm);
  return {draw_integer(-limit_cm, limit_cm), draw_integer(-limit_cm, limit_cm)};
}

Cell draw_cell() { return find_nearest_cell(draw_position()); }

MotionClass draw_motion() {
  return draw_flag() ? foot_motion : static_cast<MotionClass>(draw_integer(0, max_motion));
}

RadioId draw_radio(const Schedule& schedule) {
  return draw_integer(0, schedule.get_radio_count() - 1);
}

Attributes draw_attributes() {
  Attributes attributes;
  attributes.slack_level = draw_integer(0, slack_level_count - 1);
  attributes.sparseness = draw_integer(0, sparseness_level_count - 1);
  attributes.has_emergency = draw_flag();
  attributes.gnss_level = draw_integer(0, gnss_level_count - 1);
  attributes.time_error_level = draw_flag(8) ? draw_integer(1, max_time_error_level) : 0;
  return attributes;
}

Step draw_step() {
  Step step;
  step.motion = draw_motion();
  step.is_delta = draw_flag();
  step.residual = step.is_delta ? draw_cell() : Cell{};
  step.turn = step.is_delta && has_known_speed(step.motion) ? draw_integer(0, turn_count - 1) : 0;
  step.has_attributes = draw_flag(4);
  step.attributes = step.has_attributes ? draw_attributes() : Attributes{};
  step.sample_lag_s =
      step.is_delta && step.has_attributes && draw_flag() ? draw_integer(1, max_sample_lag_s) : 0;
  return step;
}

Track draw_track(IncidentTimeS fix_time_s, IncidentTimeS confirmed_time_s) {
  Track track;
  track.fix_time_s = fix_time_s;
  track.confirmed_time_s = confirmed_time_s;
  track.cell = draw_cell();
  track.drift = draw_cell();
  track.motion = draw_motion();
  track.attributes = draw_flag() ? draw_attributes() : Attributes{};
  track.sample_lag_s = draw_flag(8) ? draw_integer(1, max_sample_lag_s) : 0;
  return track;
}

/// Returns distinct radios: sometimes a few, sometimes a run of neighboring numbers.
std::set<RadioId> draw_subjects(const Schedule& schedule, int max_count) {
  std::set<RadioId> subjects;
  const int first = draw_integer(0, schedule.get_radio_count() - 1);
  const bool is_run = draw_flag();
  for (int index = draw_integer(0, draw_flag() ? 3 : max_count); index > 0; --index) {
    const int offset = is_run ? index : draw_integer(0, schedule.get_radio_count() - 1);
    subjects.insert(static_cast<RadioId>((first + offset) % schedule.get_radio_count()));
  }
  return subjects;
}

NeedEntry draw_need(RadioId subject, IncidentTimeS latest_s) {
  NeedEntry need;
  need.subject = subject;
  need.kind =
      *rc::gen::element(NeedKind::steps, NeedKind::anchor, NeedKind::silent, NeedKind::last_known);
  if (need.kind == NeedKind::steps) {
    need.step_mask = draw_integer(1, (1 << request_depth) - 1);
  } else if (need.kind == NeedKind::last_known && draw_flag()) {
    need.held_time_s = draw_integer(0, latest_s);
  }
  return need;
}

RelayStatus draw_relay_status(const Schedule& schedule) {
  RelayStatus status;
  status.is_retiring = draw_flag();
  for (int count = draw_integer(0, max_deputy_count); count > 0; --count) {
    status.deputies.append(draw_radio(schedule));
  }
  return status;
}

/// Sets each field that the drawn kind can carry.
DigestHeader draw_header(const Schedule& schedule) {
  DigestHeader header;
  header.kind = *rc::gen::element(DigestKind::contention, DigestKind::gather, DigestKind::spread,
                                  DigestKind::open);
  header.has_backlog = draw_flag();
  header.gossip_epochs = draw_flag() ? draw_integer(1, max_gossip_epochs) : 0;
  header.is_gossip = header.gossip_epochs > 0 && header.kind == DigestKind::open && draw_flag();
  header.is_from_relay = header.is_gossip && draw_flag();
  if (header.is_sweep() && draw_flag()) {
    header.principal = draw_radio(schedule);
  }
  if (header.has_hash()) {
    header.backbone_hash = draw_integer(0, backbone_hash_count - 1);
  }
  if (header.kind == DigestKind::spread) {
    header.has_all_steps = draw_flag();
    header.status = draw_flag() ? std::optional(draw_relay_status(schedule)) : std::nullopt;
  }
  if (header.kind != DigestKind::contention) {
    header.has_all_claims = draw_flag();
  } else {
    header.power_index = static_cast<std::uint8_t>(draw_integer(0, max_power_level_count - 1));
    if (schedule.is_large() && header.power_index > 0 && draw_flag()) {
      header.peer = draw_radio(schedule);
    }
  }
  return header;
}

ClaimEntry draw_claim(const Schedule& schedule, RadioId subject, Cycle cycle) {
  ClaimEntry claim;
  claim.subject = subject;
  claim.cycle = cycle - draw_integer(0, draw_flag() ? 3 : cycle);
  claim.is_relay = draw_flag();
  if (claim.is_relay) {
    claim.width = *rc::gen::element(SweepWidth::usual, SweepWidth::wide, SweepWidth::widest);
    claim.is_moving = draw_flag();
    for (int count = draw_integer(0, LinkList::capacity); count > 0; --count) {
      claim.links.append({draw_radio(schedule), draw_flag()});
    }
  }
  return claim;
}

Notice draw_notice(IncidentTimeS latest_s) {
  return {draw_integer(1, draw_flag(4) ? max_notice_time_s : latest_s), draw_flag(),
          static_cast<std::uint16_t>(draw_flag(4) ? draw_integer(0, 0xffff) : 0)};
}

}  // namespace

Uplink draw_uplink(const Schedule& schedule, Cycle cycle) {
  Uplink uplink;
  if (draw_flag(4)) {
    uplink.notice = draw_notice(schedule.get_report_time_s(cycle + 1));
  }
  if (draw_flag(8)) {
    uplink.has_report = false;
  } else if (draw_flag(3)) {
    uplink.anchor =
        draw_track(schedule.get_report_time_s(cycle), schedule.get_report_time_s(cycle));
    uplink.anchor->is_chain_start = true;
  } else if (const IncidentTimeS time_s = schedule.get_report_time_s(cycle),
             span_s = schedule.get_round_s() * *rc::gen::elementOf(renewal_spans);
             draw_flag(3) && time_s >= span_s) {
    uplink.renewal = {time_s - span_s, time_s, draw_motion(), draw_attributes()};
  } else {
    uplink.step = draw_step();
    uplink.previous_step = draw_flag() ? std::optional(draw_step()) : std::nullopt;
  }
  uplink.status.is_relay = draw_flag();
  uplink.status.is_catching_up = draw_flag();
  if (schedule.is_large() && uplink.status.is_catching_up) {
    uplink.status.gap_level = uplink.anchor ? max_gap_level : draw_integer(0, max_gap_level);
  }
  uplink.status.lacks_backbone = draw_flag();
  uplink.status.has_heard_volunteer = draw_flag();
  uplink.status.relay_count = draw_integer(0, max_reported_relay_count);
  if (draw_flag()) {
    uplink.request.emplace();
    uplink.request->relay = draw_radio(schedule);
    uplink.request->age_mask = std::uint64_t{1}
                               << draw_integer(0, get_request_window(schedule) - 1);
  }
  return uplink;
}

Digest draw_digest(const Schedule& schedule, Cycle cycle) {
  const auto get_last_cycle = [&](RadioId subject) {
    return schedule.get_last_cycle(schedule.get_shard(subject), cycle);
  };
  Digest digest(schedule.get_radio_count());
  digest.header = draw_header(schedule);
  for (int round = 0; round < log_depth; ++round) {
    for (const RadioId subject : draw_subjects(schedule, 60)) {
      const int cycle_age = cycle - get_last_cycle(subject) + round * schedule.get_shard_count();
      digest.steps.append({subject, static_cast<std::uint16_t>(cycle_age), draw_step()});
    }
  }
  for (const RadioId subject : draw_subjects(schedule, 20)) {
    const int confirmed_s = draw_integer(0, schedule.get_report_time_s(get_last_cycle(subject)));
    digest.anchors.append({subject, draw_track(draw_integer(0, confirmed_s), confirmed_s)});
  }
  for (const RadioId subject : draw_subjects(schedule, 60)) {
    const int span_s = schedule.get_round_s() * *rc::gen::elementOf(renewal_spans);
    const int confirmed_s = draw_integer(0, schedule.get_report_time_s(get_last_cycle(subject)));
    if (digest.header.is_gossip && confirmed_s >= span_s) {
      digest.renewals.append(
          {subject, {confirmed_s - span_s, confirmed_s, draw_motion(), draw_attributes()}});
    }
  }
  for (const RadioId subject : draw_subjects(schedule, 60)) {
    digest.needs.append(draw_need(subject, schedule.get_report_time_s(get_last_cycle(subject))));
  }
  for (const RadioId subject : draw_subjects(schedule, 5)) {
    digest.notices.append({subject, draw_notice(schedule.get_report_time_s(cycle + 1))});
  }
  for (const RadioId subject : draw_subjects(schedule, 64)) {
    digest.claims.append(draw_claim(schedule, subject, cycle));
  }
  return digest;
}

FloodUplink draw_flood_uplink(const Schedule& schedule, Cycle cycle) {
  FloodUplink uplink;
  if (draw_flag(3)) {
    uplink.anchor =
        draw_track(schedule.get_report_time_s(cycle), schedule.get_report_time_s(cycle));
    uplink.anchor->is_chain_start = true;
  } else {
    uplink.step = draw_step();
    for (int count = draw_integer(0, request_depth); count > 0; --count) {
      uplink.previous_steps.append(draw_step());
    }
  }
  if (const int shard = (cycle - 1) % schedule.get_shard_count();
      schedule.get_shard_size(shard) > 0 && draw_flag()) {
    const int index = draw_integer(0, schedule.get_shard_size(shard) - 1);
    uplink.forwarded_step = {schedule.get_member(shard, index), 1, draw_step()};
  }
  if (draw_flag()) {
    uplink.notice = {draw_radio(schedule), draw_notice(schedule.get_report_time_s(cycle + 1))};
  }
  const int max_size_class = std::bit_width(static_cast<unsigned>(schedule.get_radio_count()));
  for (int count = draw_integer(0, RangeNeedList::capacity); count > 0; --count) {
    uplink.needs.append({draw_radio(schedule),
                         static_cast<std::uint8_t>(draw_integer(0, max_size_class)),
                         static_cast<std::uint8_t>(draw_integer(0, (1 << request_depth) - 1))});
    uplink.relay_label = draw_integer(0, label_count - 1);
  }
  uplink.is_relay = draw_flag();
  uplink.is_recovering = draw_flag();
  uplink.has_last_known_news = draw_flag();
  uplink.coverage = draw_integer(0, max_coverage);
  uplink.offer = draw_integer(0, max_offer);
  return uplink;
}

FloodHeader draw_flood_header(const Schedule& schedule) {
  FloodHeader header;
  header.is_relay = draw_flag();
  header.has_backlog = draw_flag();
  header.invitee = draw_flag() ? std::optional(draw_radio(schedule)) : std::nullopt;
  if (draw_flag()) {
    RelayLinks& links = header.links.emplace();
    for (int count = draw_integer(0, RelayLinks::capacity); count > 0; --count) {
      links.append({draw_radio(schedule), draw_flag()});
    }
  }
  for (std::uint16_t& count : header.missing_counts) {
    count = draw_integer(0, schedule.get_shard_size(0));
  }
  return header;
}

}  // namespace ridgeline::core
