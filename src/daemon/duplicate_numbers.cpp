#include "daemon/duplicate_numbers.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace ridgeline {

std::vector<RadioId> list_duplicate_numbers(const Node& node, std::uint32_t radio_count) {
  std::vector<RadioId> radio_ids;
  for (std::uint32_t radio_id = 0; radio_id < radio_count; ++radio_id) {
    if (node.is_number_duplicated(static_cast<RadioId>(radio_id))) {
      radio_ids.push_back(static_cast<RadioId>(radio_id));
    }
  }
  return radio_ids;
}

std::string describe_duplicate_number(RadioId radio_id) {
  return fmt::format(
      "several radios use the number {}, so its position and its flag may be another person's; "
      "switch "
      "all but one off",
      radio_id);
}

void DuplicateNumberLogger::log_changes(std::vector<RadioId> radio_ids) {
  for (const RadioId radio_id : radio_ids) {
    if (!std::ranges::binary_search(logged_radio_ids_, radio_id)) {
      spdlog::error("{}", describe_duplicate_number(radio_id));
    }
  }
  for (const RadioId radio_id : logged_radio_ids_) {
    if (!std::ranges::binary_search(radio_ids, radio_id)) {
      spdlog::info("the number {} is no longer duplicated", radio_id);
    }
  }
  logged_radio_ids_ = std::move(radio_ids);
}

}  // namespace ridgeline
