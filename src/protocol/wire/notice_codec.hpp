#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/state/notice.hpp"
#include "protocol/wire/field_codec.hpp"

namespace ridgeline::core {

/// `code_time` codes a time from 0 to `latest_s`. A decoder needs a default `notice`.
template <typename Coder, typename CodeTime>
void code_notice(Coder& coder, IncidentTimeS latest_s, Notice& notice, CodeTime code_time) {
  IncidentTimeS time_s = std::min(notice.time_s, latest_s);
  IncidentTimeS lead_s = notice.time_s - time_s;
  IncidentTimeS sequence = notice.sequence;
  code_time(time_s);
  coder.code_flag(2, notice.is_raised);
  if (notice.is_raised) {
    bool is_later_raise = !notice.is_first_raise;
    coder.code_flag(8, is_later_raise);
    notice.is_first_raise = !is_later_raise;
  }
  bool has_lineage = notice.lineage != 0 || notice.lineage_root != 0 || notice.is_provisional_raise;
  bool is_extended = lead_s > 0 || sequence > 0 || has_lineage;
  coder.code_flag(16, is_extended);
  if (is_extended) {
    NumberModel model = NumberModel::centered_on(0);
    code_number(coder, model, lead_s);
    code_number(coder, model, sequence);
    coder.code_flag(2, has_lineage);
  }
  if (has_lineage) {
    std::uint32_t root = notice.lineage_root;
    code_bits(coder, 32, notice.lineage);
    code_bits(coder, 16, root);
    notice.lineage_root = static_cast<std::uint16_t>(root);
    coder.code_flag(2, notice.is_provisional_raise);
  }
  bool is_bounded = notice.latest_time_s > 0;
  if (notice.is_provisional_raise) {
    coder.code_flag(2, is_bounded);
  }
  if (notice.is_provisional_raise && is_bounded) {
    NumberModel model = NumberModel::centered_on(10);
    code_number(coder, model, notice.latest_time_s);
    require(coder, notice.latest_time_s > 0 && notice.latest_time_s <= max_verified_time_s);
  }
  const bool is_valid = lead_s == 0 || (time_s == latest_s && lead_s <= max_notice_time_s - time_s);
  notice.time_s = require(coder, is_valid && sequence <= UINT16_MAX) ? time_s + lead_s : 0;
  if constexpr (!Coder::is_encoder) {
    notice.sequence = static_cast<std::uint16_t>(sequence);
  }
}

/// Codes the sender's own notice, whose time is not 0.
template <typename Coder>
void code_uplink_notice(Coder& coder, IncidentTimeS latest_s, Notice& notice) {
  code_notice(coder, latest_s, notice, [&](IncidentTimeS& time_s) {
    NumberModel age_model = NumberModel::centered_on(4);
    IncidentTimeS age_s = latest_s - time_s;
    code_number(coder, age_model, age_s);
    time_s = require(coder, age_s < latest_s) ? latest_s - age_s : 0;
  });
}

}  // namespace ridgeline::core
