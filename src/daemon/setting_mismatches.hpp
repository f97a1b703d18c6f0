#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "protocol/node.hpp"

namespace ridgeline {

/// The radios that have one other value of a setting, as a user reads it.
struct MismatchGroup {
  std::string setting;
  std::string value;
  std::string own_value;
  /// It includes radios that `radios` omits.
  std::size_t radio_count = 0;
  /// Both are in ascending order.
  std::vector<RadioId> radios{};
  std::vector<RadioId> emergency_radios{};
};

std::vector<MismatchGroup> list_mismatch_groups(const Node& node, LocalTimeUs now_us);
/// Returns a sentence for `/health` and the log.
std::string describe_mismatch(const MismatchGroup& group);

/// Logs each group when it appears, names more radios, changes its emergencies, and ends.
class MismatchLogger {
 public:
  void log_changes(const std::vector<MismatchGroup>& groups);

 private:
  /// By setting and value.
  std::map<std::pair<std::string, std::string>, MismatchGroup> logged_groups_;
};

}  // namespace ridgeline
