#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/field_codec.hpp"
#include "protocol/notice.hpp"

namespace ridgeline::core {

/// Codes a notice in a slotted frame. `code_time` codes a time from 0 to `latest_s`.
template <typename Coder, typename CodeTime>
void code_notice(Coder& coder, IncidentTimeS latest_s, Notice& notice, CodeTime code_time) {
  IncidentTimeS time_s = std::min(notice.time_s, latest_s);
  IncidentTimeS lead_s = notice.time_s - time_s;
  std::uint32_t lineage = notice.is_raised ? 0 : notice.lineage;
  code_time(time_s);
  coder.code_flag(2, notice.is_raised);
  bool is_extended = lead_s > 0 || lineage != 0;
  coder.code_flag(16, is_extended);
  if (is_extended) {
    NumberModel lead_model = NumberModel::centered_on(0);
    code_number(coder, lead_model, lead_s);
    code_bits(coder, notice.is_raised ? 0 : 16, lineage);
  }
  const bool is_valid = lead_s == 0 || (time_s == latest_s && lead_s <= max_notice_time_s - time_s);
  notice.time_s = require(coder, is_valid) ? time_s + lead_s : 0;
  if constexpr (!Coder::is_encoder) {
    notice.lineage = static_cast<std::uint16_t>(lineage);
  }
}

}  // namespace ridgeline::core
