#include "scenario/key_change_table.hpp"

#include <fmt/format.h>

#include "scenario/scenario.hpp"

namespace ridgeline {

std::vector<KeyChangeEvent> read_key_changes(TableReader& root, std::uint32_t radio_count) {
  std::vector<KeyChangeEvent> changes;
  for (TableReader& table : root.find_tables("key_change")) {
    if (changes.size() == max_key_change_count) {
      table.throw_key_error(
          "at_s", fmt::format("an incident has at most {} key changes", max_key_change_count));
    }
    KeyChangeEvent change;
    table.require_key("at_s");
    table.read_number("at_s", change.at_s, {1, max_duration_s});
    if (!changes.empty() && change.at_s <= changes.back().at_s) {
      table.throw_key_error("at_s", fmt::format("expected a time after the previous change at {}",
                                                changes.back().at_s));
    }
    if (const auto numbers = table.find_numbers("excluded_radios", {0, radio_count - 1.0}, true)) {
      for (const double number : *numbers) {
        change.excluded_radios.push_back(static_cast<RadioId>(number));
      }
    }
    table.reject_unknown_keys();
    changes.push_back(std::move(change));
  }
  return changes;
}

void refuse_key_changes(TableReader& root) {
  if (root.find_node("key_change") != nullptr) {
    root.throw_key_error("key_change",
                         "this table is for the simulator; real radios take --key-change-at from "
                         "`ridgeline provision` or `ridgeline radio`");
  }
}

std::string format_key_changes(std::span<const KeyChangeEvent> changes) {
  std::string text;
  for (const KeyChangeEvent& change : changes) {
    text += fmt::format("\n[[key_change]]\nat_s = {}\n", change.at_s);
    if (!change.excluded_radios.empty()) {
      text += fmt::format("excluded_radios = [{}]\n", fmt::join(change.excluded_radios, ", "));
    }
  }
  return text;
}

}  // namespace ridgeline
