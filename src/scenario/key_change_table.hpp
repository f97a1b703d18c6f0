#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "scenario/key_change_event.hpp"
#include "scenario/table_reader.hpp"

namespace ridgeline {

/// Reads the `[[key_change]]` tables of `root`.
std::vector<KeyChangeEvent> read_key_changes(TableReader& root, std::uint32_t radio_count);
/// Throws `InputError` if `root` has such a table, for which a real radio would have no key.
void refuse_key_changes(TableReader& root);
/// Returns the tables that `read_key_changes` reads as `changes`.
std::string format_key_changes(std::span<const KeyChangeEvent> changes);

}  // namespace ridgeline
