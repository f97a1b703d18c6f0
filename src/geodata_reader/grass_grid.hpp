#pragma once

#include <string>
#include <string_view>

namespace ridgeline {

/// Returns whether `text` starts with a header key of a GRASS ASCII grid.
bool is_grass_grid(std::string_view text);

/// Returns the ESRI ASCII grid with the same cells on the same lines. Throws `InputError`.
std::string convert_grass_grid(std::string_view text);

}  // namespace ridgeline
