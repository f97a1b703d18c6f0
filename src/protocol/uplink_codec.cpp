#include "protocol/uplink_codec.hpp"

#include "protocol/wire/field_codec.hpp"
#include "protocol/wire/notice_codec.hpp"
#include "protocol/wire/report_model.hpp"

namespace ridgeline::core {
namespace {

template <typename Coder>
void code_request(Coder& coder, const Schedule& schedule, CycleRequest& request) {
  code_index(coder, schedule.get_radio_count(), request.relay);
  const auto shard_count = static_cast<std::uint32_t>(schedule.get_shard_count());
  std::uint64_t age_mask = 0;
  for (std::uint32_t age = 0; age < static_cast<std::uint32_t>(get_request_window(schedule));
       ++age) {
    bool is_requested = ((request.age_mask >> age) & 1U) != 0;
    coder.code_flag(age < shard_count ? std::max<std::uint32_t>(2, shard_count) : 8 * shard_count,
                    is_requested);
    age_mask |= std::uint64_t{is_requested ? 1U : 0U} << age;
  }
  request.age_mask = age_mask;
}

template <typename Coder>
void code_report(Coder& coder, const Schedule& schedule, Cycle cycle, Uplink& uplink) {
  bool is_omitted = !uplink.has_report;
  coder.code_flag(1024, is_omitted);
  uplink.has_report = !is_omitted;
  if (uplink.has_report && code_presence(coder, 16, uplink.anchor)) {
    ReportModel::for_uplink_anchor(schedule.get_error_bound_m()).code_anchor(coder, *uplink.anchor);
    coder.account(Purpose::anchor);
  } else if (uplink.has_report && code_presence(coder, 128, uplink.renewal)) {
    uplink.renewal->confirmed_time_s = schedule.get_report_time_s(cycle);
    ReportModel::for_uplink_renewal(schedule.get_error_bound_m())
        .code_renewal(coder, schedule.get_round_s(), *uplink.renewal);
    coder.account(Purpose::confirmation);
  } else if (uplink.has_report) {
    ReportModel model = ReportModel::for_uplink(schedule.get_error_bound_m());
    model.code_step(coder, uplink.step);
    coder.account(uplink.step.is_delta ? Purpose::delta : Purpose::confirmation);
    if (code_presence(coder, 32, uplink.previous_step)) {
      model.code_step(coder, *uplink.previous_step);
    }
  }
}

template <typename Coder>
void code_uplink(Coder& coder, const Schedule& schedule, Cycle cycle, Uplink& uplink) {
  code_report(coder, schedule, cycle, uplink);
  if (code_presence(coder, 32, uplink.request)) {
    code_request(coder, schedule, *uplink.request);
  }
  coder.account(Purpose::repair);
  if (code_presence(coder, 256, uplink.notice)) {
    code_uplink_notice(coder, schedule.get_report_time_s(cycle + 1), *uplink.notice);
  }
  // An anchor usually follows a boot, when the status is far from its usual value.
  coder.code_flag(uplink.anchor ? 4 : 32, uplink.status.is_relay);
  // In a large roster's cold start, a rarer flag would make most deltas overhang their slots.
  const std::uint32_t catch_up_period = schedule.is_large() ? 8 : 64;
  coder.code_flag(uplink.anchor ? 2 : catch_up_period, uplink.status.is_catching_up);
  if (schedule.is_large() && uplink.status.is_catching_up) {
    if (uplink.anchor) {
      uplink.status.gap_level = max_gap_level;
    } else {
      code_index(coder, max_gap_level + 1, uplink.status.gap_level);
    }
  }
  coder.code_flag(256, uplink.status.lacks_backbone);
  coder.code_flag(uplink.anchor ? 2 : 32, uplink.status.has_heard_volunteer);
  // In unary, from the highest count down.
  std::uint8_t relay_count = max_reported_relay_count;
  for (; relay_count > 0; --relay_count) {
    bool is_lower = uplink.status.relay_count < relay_count;
    coder.code_flag(uplink.anchor ? 2 : 6, is_lower);
    if (!is_lower) {
      break;
    }
  }
  uplink.status.relay_count = relay_count;
  coder.account(Purpose::control);
}

}  // namespace

int get_request_window(const Schedule& schedule) { return 2 * schedule.get_shard_count(); }

std::size_t encode_uplink(const Schedule& schedule, Cycle cycle, const Uplink& uplink,
                          std::span<std::uint8_t> buffer, PurposeBytes& purpose_bytes) {
  RangeEncoder encoder(buffer);
  Uplink copy = uplink;
  code_uplink(encoder, schedule, cycle, copy);
  purpose_bytes = encoder.get_purpose_bytes();
  return encoder.finish();
}

std::optional<Uplink> decode_uplink(const Schedule& schedule, Cycle cycle,
                                    std::span<const std::uint8_t> bytes) {
  Uplink uplink;
  if (bytes.empty()) {
    return uplink;
  }
  RangeDecoder decoder(bytes);
  code_uplink(decoder, schedule, cycle, uplink);
  if (uplink.anchor) {
    uplink.anchor->fix_time_s = schedule.get_report_time_s(cycle);
    uplink.anchor->confirmed_time_s = uplink.anchor->fix_time_s;
    uplink.anchor->is_chain_start = true;
  }
  return decoder.is_valid() ? std::optional(uplink) : std::nullopt;
}

}  // namespace ridgeline::core
