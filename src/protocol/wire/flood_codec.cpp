#include "protocol/wire/flood_codec.hpp"

#include <bit>

#include "protocol/wire/digest_codec.hpp"
#include "protocol/wire/field_codec.hpp"
#include "protocol/wire/notice_codec.hpp"
#include "protocol/wire/report_model.hpp"

namespace ridgeline::core {
namespace {

/// Codes a list that is empty in all but one of `period` cases, with a flag before each entry.
template <typename Coder, typename List, typename CodeEntry>
void code_rare_list(Coder& coder, std::uint32_t period, List& list, CodeEntry code_entry) {
  for (std::size_t index = 0; index < List::capacity; ++index) {
    bool has_entry = index < list.size();
    coder.code_flag(index == 0 ? period : 2, has_entry);
    if (!has_entry) {
      return;
    }
    list.resize(std::max(list.size(), index + 1));
    code_entry(list[index]);
  }
}

template <typename Coder>
void code_report(Coder& coder, const Schedule& schedule, Cycle cycle, FloodUplink& uplink) {
  if (code_presence(coder, 32, uplink.anchor)) {
    Track& anchor = *uplink.anchor;
    ReportModel::for_uplink_anchor(schedule.get_error_bound_m()).code_anchor(coder, anchor);
    anchor.fix_time_s = anchor.confirmed_time_s = schedule.get_report_time_s(cycle);
    anchor.is_chain_start = true;
    coder.account(Purpose::anchor);
    return;
  }
  ReportModel model = ReportModel::for_uplink(schedule.get_error_bound_m());
  model.code_step(coder, uplink.step);
  coder.account(uplink.step.is_delta ? Purpose::delta : Purpose::confirmation);
  code_rare_list(coder, 16, uplink.previous_steps,
                 [&](Step& step) { model.code_step(coder, step); });
}

template <typename Coder>
void code_repair(Coder& coder, const Schedule& schedule, Cycle cycle, FloodUplink& uplink) {
  const auto radio_count = static_cast<std::size_t>(schedule.get_radio_count());
  const int shard = (cycle + schedule.get_shard_count() - 1) % schedule.get_shard_count();
  if (code_presence(coder, 32, uplink.forwarded_step) &&
      require(coder, cycle > 0 && schedule.get_shard_size(shard) > 0)) {
    StepEntry& entry = *uplink.forwarded_step;
    int index = entry.subject / schedule.get_shard_count();
    code_index(coder, schedule.get_shard_size(shard), index);
    entry.subject = schedule.get_member(shard, index);
    entry.cycle_age = 1;
    ReportModel::for_digest(schedule.get_error_bound_m()).code_step(coder, entry.step);
  }
  NumberModel size_model;
  NumberModel mask_model;
  code_rare_list(coder, 16, uplink.needs, [&](RangeNeed& need) {
    code_index(coder, radio_count, need.first);
    code_number(coder, size_model, need.size_class);
    code_number(coder, mask_model, need.step_mask);
    require(coder, need.size_class <= std::bit_width(radio_count) &&
                       std::bit_width(need.step_mask) <= request_depth);
  });
  if (uplink.needs.size() > 0) {
    code_index(coder, label_count, uplink.relay_label);
  }
  coder.account(Purpose::repair);
}

template <typename Coder>
void code_status(Coder& coder, const Schedule& schedule, Cycle cycle, FloodUplink& uplink) {
  if (code_presence(coder, 256, uplink.notice)) {
    code_index(coder, schedule.get_radio_count(), uplink.notice->subject);
    code_uplink_notice(coder, schedule.get_report_time_s(cycle + 1), uplink.notice->notice);
  }
  // An anchor leaves few bits, and mostly follows a boot.
  coder.code_flag(uplink.anchor ? 2 : 16, uplink.is_relay);
  coder.code_flag(uplink.anchor ? 2 : 32, uplink.is_recovering);
  coder.code_flag(uplink.is_recovering ? 2 : 32, uplink.has_last_known_news);
  UnaryModel<max_coverage> model{{{{3, 1}, {3, 1}}}, {}};
  std::uint32_t shortfall = max_coverage - uplink.coverage;
  code_number(coder, model, shortfall);
  uplink.coverage = require(coder, shortfall <= max_coverage) ? max_coverage - shortfall : 0;
  bool has_offer = uplink.offer > 0;
  coder.code_flag(16, has_offer);
  if (has_offer) {
    std::uint32_t index = uplink.offer - 1U;
    coder.code_uniform(max_offer, index);
    uplink.offer = static_cast<std::uint8_t>(index + 1);
  }
  coder.account(Purpose::control);
}

template <typename Coder>
void code_uplink(Coder& coder, const Schedule& schedule, Cycle cycle, FloodUplink& uplink) {
  code_report(coder, schedule, cycle, uplink);
  code_repair(coder, schedule, cycle, uplink);
  code_status(coder, schedule, cycle, uplink);
}

template <typename Coder>
void code_frame(Coder& coder, const Schedule& schedule, Cycle cycle, FloodHeader& header,
                Digest& digest) {
  const int radio_count = schedule.get_radio_count();
  coder.code_fraction(1, 64, header.is_relay);
  coder.code_flag(8, header.has_backlog);
  if (code_presence(coder, 32, header.invitee)) {
    code_index(coder, radio_count, *header.invitee);
  }
  if (code_presence(coder, 6, header.links)) {
    code_list(coder, *header.links, [&](Link& link) {
      code_index(coder, radio_count, link.radio);
      coder.code_flag(3, link.is_weak);
    });
  }
  NumberModel model;
  for (std::uint16_t& count : header.missing_counts) {
    code_number(coder, model, count);
  }
  coder.account(Purpose::control);
  code_digest_lists(coder, schedule, cycle, digest);
}

template <typename Coder>
void code_frame(Coder& coder, const Schedule& schedule, Cycle cycle, PeerHeader& header,
                Digest& digest) {
  const int radio_count = schedule.get_radio_count();
  code_index(coder, radio_count, header.peer);
  coder.code_flag(2, header.is_reply);
  code_index(coder, max_power_level_count, header.power_index);
  if (code_presence(coder, 4, header.range)) {
    code_index(coder, radio_count, header.range->first);
    code_index(coder, radio_count + 1, header.range->end);
    require(coder, header.range->first <= header.range->end);
  }
  coder.account(Purpose::repair);
  code_digest_lists(coder, schedule, cycle, digest);
}

void finish_body(RangeEncoder& encoder, Body& body) {
  body.purpose_bytes = encoder.get_purpose_bytes();
  body.size = encoder.finish();
}

template <typename Header>
void encode_frame(const Schedule& schedule, Cycle cycle, Header header, Digest& digest, Body& body) {
  RangeEncoder encoder(body.buffer);
  code_frame(encoder, schedule, cycle, header, digest);
  finish_body(encoder, body);
}

template <typename Header>
std::optional<Header> decode_frame(const Schedule& schedule, Cycle cycle,
                                   std::span<const std::uint8_t> bytes, Digest& digest) {
  Header header;
  digest.clear();
  RangeDecoder decoder(bytes);
  code_frame(decoder, schedule, cycle, header, digest);
  return decoder.is_valid() ? std::optional(header) : std::nullopt;
}

}  // namespace

void encode_flood_uplink(const Schedule& schedule, Cycle cycle, FloodUplink uplink, Body& body) {
  RangeEncoder encoder(body.buffer);
  code_uplink(encoder, schedule, cycle, uplink);
  finish_body(encoder, body);
}

void encode_flood_frame(const Schedule& schedule, Cycle cycle, FloodHeader header, Digest& digest,
                        Body& body) {
  encode_frame(schedule, cycle, header, digest, body);
}

void encode_peer_frame(const Schedule& schedule, Cycle cycle, PeerHeader header, Digest& digest,
                        Body& body) {
  encode_frame(schedule, cycle, header, digest, body);
}

std::optional<FloodUplink> decode_flood_uplink(const Schedule& schedule, Cycle cycle,
                                               std::span<const std::uint8_t> bytes) {
  FloodUplink uplink;
  if (bytes.empty()) {
    return uplink;
  }
  RangeDecoder decoder(bytes);
  code_uplink(decoder, schedule, cycle, uplink);
  return decoder.is_valid() ? std::optional(uplink) : std::nullopt;
}

std::optional<FloodHeader> decode_flood_frame(const Schedule& schedule, Cycle cycle,
                                              std::span<const std::uint8_t> bytes, Digest& digest) {
  return decode_frame<FloodHeader>(schedule, cycle, bytes, digest);
}

std::optional<PeerHeader> decode_peer_frame(const Schedule& schedule, Cycle cycle,
                                              std::span<const std::uint8_t> bytes, Digest& digest) {
  return decode_frame<PeerHeader>(schedule, cycle, bytes, digest);
}

}  // namespace ridgeline::core
