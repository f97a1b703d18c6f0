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
    for (std::size_t index = 0; index < 3; ++index) {
      bool has = index < uplink.previous_steps.size();
      coder.code_flag(index == 0 ? 16 : 3, has);
      if (!has) break;
      uplink.previous_steps.resize(std::max(uplink.previous_steps.size(), index + 1));
      model.code_step(coder, uplink.previous_steps.begin()[index]);
    }
    coder.account(Purpose::repair);
  }
  if (code_presence(coder, 256, uplink.notice)) {
    code_uplink_notice(coder, schedule.get_report_time_s(cycle + 1), *uplink.notice);
  }
  if (code_presence(coder, 32, uplink.forwarded)) {
    const int shard = (cycle + schedule.get_shard_count() - 1) % schedule.get_shard_count();
    int index = uplink.forwarded->subject / schedule.get_shard_count();
    code_index(coder, std::max(1, schedule.get_shard_size(shard)), index);
    uplink.forwarded->subject = schedule.get_member(shard, index);
    ReportModel::for_digest(schedule.get_error_bound_m()).code_step(coder, uplink.forwarded->step);
  }
  for (std::size_t index = 0; index < uplink.needs.capacity; ++index) {
    bool has_need = index < uplink.needs.size();
    coder.code_flag(index == 0 ? 16 : 2, has_need);
    if (!has_need) break;
    if (index == 0) code_index(coder, relay_label_count, uplink.relay_label);
    uplink.needs.resize(std::max(uplink.needs.size(), index + 1));
    RangeNeed& need = uplink.needs.begin()[index];
    code_index(coder, schedule.get_radio_count(), need.first);
    code_index(coder, std::bit_width(unsigned(schedule.get_radio_count())) + 1, need.size_class);
    code_index(coder, 8, need.step_mask);
  }
  coder.account(Purpose::repair);
  coder.code_flag(16, uplink.is_relay);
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
void code_header(Coder& coder, const Schedule& schedule, FrameHeader& header) {
  const auto radio_count = static_cast<std::uint32_t>(schedule.get_radio_count());
  coder.code_fraction(1, 64, header.is_relay);
  if (code_presence(coder, 32, header.invitee)) code_index(coder, radio_count, *header.invitee);
  if (code_presence(coder, 6, header.links)) code_list(coder, *header.links, [&](Link& link) { code_index(coder, radio_count, link.radio); coder.code_flag(3, link.is_weak); });
  if (header.links) code_list(coder, header.far, [&](RadioId& r) { code_index(coder, radio_count, r); });
  NumberModel model;
  code_list(coder, header.missing_counts, [&](std::uint16_t& count) { code_number(coder, model, count); });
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
