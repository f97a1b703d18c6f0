#include "protocol/wire/token_codec.hpp"

#include "protocol/digest_codec.hpp"
#include "protocol/field_codec.hpp"
#include "protocol/notice_codec.hpp"
#include "protocol/report_model.hpp"

namespace ridgeline::core {
namespace {

template <typename Coder>
void code_uplink(Coder& coder, const Schedule& schedule, Cycle cycle, TokenUplink& uplink) {
  if (code_presence(coder, 32, uplink.anchor)) {
    ReportModel::for_uplink_anchor(schedule.get_error_bound_m()).code_anchor(coder, *uplink.anchor);
    uplink.anchor->fix_time_s = uplink.anchor->confirmed_time_s = schedule.get_report_time_s(cycle);
    uplink.anchor->is_chain_start = true;
    coder.account(Purpose::anchor);
  } else {
    ReportModel model = ReportModel::for_uplink(schedule.get_error_bound_m());
    model.code_step(coder, uplink.step);
    coder.account(uplink.step.is_delta ? Purpose::delta : Purpose::confirmation);
    if (code_presence(coder, 16, uplink.previous_step)) {
      model.code_step(coder, *uplink.previous_step);
    }
    coder.account(Purpose::repair);
  }
  if (code_presence(coder, 256, uplink.notice)) {
    code_uplink_notice(coder, schedule.get_report_time_s(cycle + 1), *uplink.notice);
  }
  // In unary, from the highest value down.
  std::uint8_t coverage = max_coverage;
  for (; coverage > 0; --coverage) {
    bool is_lower = uplink.coverage < coverage;
    coder.code_flag(coverage == max_coverage || uplink.anchor ? 2 : 4, is_lower);
    if (!is_lower) {
      break;
    }
  }
  uplink.coverage = coverage;
  bool has_offer = uplink.offer > 0;
  coder.code_flag(uplink.anchor ? 2 : 16, has_offer);
  if (has_offer) {
    std::uint32_t index = uplink.offer - 1U;
    coder.code_uniform(max_offer, index);
    uplink.offer = static_cast<std::uint8_t>(index + 1);
  }
  coder.account(Purpose::control);
}

template <typename Coder>
void code_handoff(Coder& coder, std::uint32_t radio_count, FrameKind pass, Handoff& handoff) {
  code_index(coder, radio_count, handoff.target);
  if (code_presence(coder, 8, handoff.proxy)) code_index(coder, radio_count, *handoff.proxy);
  coder.code_flag(8, handoff.is_weak);
  NumberModel count_model{{{{1, 16}, {1, 6}, {1, 4}, {2, 3}, {6, 2}}}, {}}, frontier_model{{{{2, 6}, {3, 3}, {6, 2}}}, {}};
  code_number(coder, count_model, handoff.member_count);
  std::size_t size = handoff.path.size();
  code_number(coder, count_model, size);
  handoff.path.resize(require(coder, size <= handoff.path.capacity && size > 0) ? size : 1);
  for (RadioId& radio : handoff.path) code_index(coder, radio_count, radio);
  size = handoff.frontier.size();
  code_number(coder, frontier_model, size);
  handoff.frontier.resize(require(coder, size <= handoff.frontier.capacity) ? size : 0);
  for (FrontierEntry& entry : handoff.frontier) {
    code_index(coder, radio_count, entry.radio);
    code_index(coder, handoff.path.size(), entry.path_index);
    coder.code_flag(3, entry.is_weak);
  }
}

template <typename Coder>
void code_header(Coder& coder, const Schedule& schedule, FrameHeader& header) {
  const auto radio_count = static_cast<std::uint32_t>(schedule.get_radio_count());
  code_index(coder, 4, header.kind);
  code_index(coder, 3, header.role);
  if (header.is_walk()) {
    NumberModel index_model{{{{12, 1}}}, {}};
    code_number(coder, index_model, header.frame_index);
    if (header.kind == FrameKind::spread) coder.code_flag(2, header.is_block_complete);
    if (code_presence(coder, 2, header.handoff)) {
      code_handoff(coder, radio_count, header.kind, *header.handoff);
    }
    code_index(coder, 2 * radio_count, header.leader);
  } else {
    code_index(coder, max_power_level_count, header.power_index);
    if (header.kind == FrameKind::request) {
      code_index(coder, radio_count, header.peer);
    }
  }
  coder.account(Purpose::control);
}

void finish_body(RangeEncoder& encoder, Body& body) {
  body.purpose_bytes = encoder.get_purpose_bytes();
  body.size = encoder.finish();
}

}  // namespace

void encode_token_uplink(const Schedule& schedule, Cycle cycle, TokenUplink uplink, Body& body) {
  RangeEncoder encoder(body.buffer);
  code_uplink(encoder, schedule, cycle, uplink);
  finish_body(encoder, body);
}

void encode_token_frame(const Schedule& schedule, Cycle cycle, FrameHeader header, Digest& digest,
                        Body& body) {
  RangeEncoder encoder(body.buffer);
  code_header(encoder, schedule, header);
  code_digest_lists(encoder, schedule, cycle, digest);
  finish_body(encoder, body);
}

std::optional<TokenUplink> decode_token_uplink(const Schedule& schedule, Cycle cycle,
                                               std::span<const std::uint8_t> bytes) {
  TokenUplink uplink;
  if (bytes.empty()) {
    return uplink;
  }
  RangeDecoder decoder(bytes);
  code_uplink(decoder, schedule, cycle, uplink);
  return decoder.is_valid() ? std::optional(uplink) : std::nullopt;
}

std::optional<FrameHeader> decode_token_frame(const Schedule& schedule, Cycle cycle,
                                              std::span<const std::uint8_t> bytes, Digest& digest) {
  FrameHeader header;
  digest.clear();
  RangeDecoder decoder(bytes);
  code_header(decoder, schedule, header);
  code_digest_lists(decoder, schedule, cycle, digest);
  return decoder.is_valid() ? std::optional(header) : std::nullopt;
}

}  // namespace ridgeline::core
