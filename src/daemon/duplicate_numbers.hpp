#pragma once

#include <string>
#include <vector>

#include "protocol/node.hpp"

namespace ridgeline {

/// Returns the numbers that several radios use, in ascending order.
std::vector<RadioId> list_duplicate_numbers(const Node& node, std::uint32_t radio_count);
/// Returns a sentence for `/health` and the log.
std::string describe_duplicate_number(RadioId radio_id);

/// Logs each duplicate number when it appears and when it ends.
class DuplicateNumberLogger {
 public:
  void log_changes(std::vector<RadioId> radio_ids);

 private:
  std::vector<RadioId> logged_radio_ids_;
};

}  // namespace ridgeline
