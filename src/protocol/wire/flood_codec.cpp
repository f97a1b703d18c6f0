#include "protocol/wire/flood_codec.hpp"

#include <bit>

#include "protocol/digest_codec.hpp"
#include "protocol/field_codec.hpp"
#include "protocol/notice_codec.hpp"
#include "protocol/report_model.hpp"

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
void code_uplink(Coder& coder, const Schedule& schedule, Cycle cycle, FloodUplink& uplink) {
  code_report(coder, schedule, cycle, uplink);
  NumberModel age_model;
  code_rare_list(coder, 16, uplink.block_needs, [&](BlockNeed& need) {
    std::uint32_t age = need.cycle_age - 1U;
    code_number(coder, age_model, age);
    require(coder, age < static_cast<std::uint32_t>(request_depth * schedule.get_shard_count()));
    need.cycle_age = static_cast<std::uint8_t>(age + 1);
    code_index(coder, schedule.get_shard_size(0) + 1, need.missing_count);
  });
  NumberModel mask_model;
  code_rare_list(coder, 16, uplink.needs, [&](NeedEntry& need) {
    code_index(coder, schedule.get_radio_count(), need.subject);
    code_number(coder, mask_model, need.step_mask);
    require(coder, std::bit_width(need.step_mask) <= request_depth);
    need.kind = need.step_mask == 0 ? NeedKind::anchor : NeedKind::steps;
  });
  coder.account(Purpose::repair);
  if (code_presence(coder, 256, uplink.notice)) {
    code_uplink_notice(coder, schedule.get_report_time_s(cycle + 1), *uplink.notice);
  }
  coder.account(Purpose::control);
}

template <typename Coder>
void code_frame(Coder& coder, const Schedule& schedule, Cycle cycle, FloodHeader& header,
                Digest& digest) {
  const int radio_count = schedule.get_radio_count();
  coder.code_flag(2, header.is_spreading);
  coder.code_fraction(1, 4, header.has_whole_block);
  if (code_presence(coder, 2, header.coverage)) {
    code_index(coder, radius_level_count, header.coverage->radius_level);
    code_list(coder, header.coverage->distant_radios,
              [&](RadioId& radio) { code_index(coder, radio_count, radio); });
  }
  if (code_presence(coder, 4, header.peer)) {
    code_index(coder, radio_count, *header.peer);
  }
  if (code_presence(coder, 3, header.source)) {
    code_index(coder, radio_count, *header.source);
  }
  coder.account(Purpose::control);
  code_digest_lists(coder, schedule, cycle, digest);
}

void finish_body(RangeEncoder& encoder, Body& body) {
  body.purpose_bytes = encoder.get_purpose_bytes();
  body.size = encoder.finish();
}

}  // namespace

void encode_flood_uplink(const Schedule& schedule, Cycle cycle, FloodUplink uplink, Body& body) {
  RangeEncoder encoder(body.buffer);
  code_uplink(encoder, schedule, cycle, uplink);
  finish_body(encoder, body);
}

void encode_flood_frame(const Schedule& schedule, Cycle cycle, FloodHeader header, Digest& digest,
                        Body& body) {
  RangeEncoder encoder(body.buffer);
  code_frame(encoder, schedule, cycle, header, digest);
  finish_body(encoder, body);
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
  FloodHeader header;
  digest.clear();
  RangeDecoder decoder(bytes);
  code_frame(decoder, schedule, cycle, header, digest);
  return decoder.is_valid() ? std::optional(header) : std::nullopt;
}

}  // namespace ridgeline::core
