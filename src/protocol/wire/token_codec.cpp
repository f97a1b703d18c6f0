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

/// Codes the size, and then the gaps between the members in a Golomb code.
template <typename Coder>
void code_set(Coder& coder, std::uint32_t radio_count, NumberModel size_model, RadioSet& set) {
  std::size_t size = set.size();
  code_number(coder, size_model, size);
  if (!require(coder, size <= RadioSet::capacity)) {
    return;
  }
  set.resize(size);
  std::uint32_t first = 0;
  for (RadioId& radio : set) {
    if (!require(coder, first < radio_count)) {
      return;
    }
    const auto divisor = static_cast<std::uint32_t>(1 + (radio_count - first) * 2 / (3 * size-- + 1));
    for (bool is_beyond = true; is_beyond && first < radio_count; first += is_beyond ? divisor : 0) {
      is_beyond = radio >= first + divisor;
      coder.code_flag(2, is_beyond);
    }
    std::uint32_t remainder = radio - first;
    coder.code_uniform(divisor, remainder);
    radio = static_cast<RadioId>(first + remainder);
    first += remainder + 1;
  }
  require(coder, first <= radio_count);
}

template <typename Coder>
void code_handoff(Coder& coder, std::uint32_t radio_count, Handoff& handoff) {
  constexpr NumberModel member_model{{{{1, 8}, {1, 4}, {2, 4}, {2, 2}, {4, 2}}}, {}};
  constexpr NumberModel frontier_model{{{{2, 6}, {3, 3}, {6, 2}}}, {}};
  code_index(coder, radio_count, handoff.target);
  if (code_presence(coder, 12, handoff.proxy)) {
    code_index(coder, radio_count, *handoff.proxy);
  }
  code_set(coder, radio_count, member_model, handoff.visited);
  code_set(coder, radio_count, frontier_model, handoff.frontier);
  NumberModel count_model = NumberModel::centered_on(3);
  code_number(coder, count_model, handoff.member_count);
}

template <typename Coder>
void code_header(Coder& coder, const Schedule& schedule, FrameHeader& header) {
  const auto radio_count = static_cast<std::uint32_t>(schedule.get_radio_count());
  code_index(coder, 4, header.kind);
  code_index(coder, 3, header.role);
  if (header.is_walk()) {
    code_index(coder, 2 * radio_count, header.leader);
    NumberModel index_model{{{{12, 1}}}, {}};
    code_number(coder, index_model, header.frame_index);
    coder.code_fraction(1, 6, header.is_block_complete);
    if (code_presence(coder, 2, header.handoff)) {
      code_handoff(coder, radio_count, *header.handoff);
    }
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
