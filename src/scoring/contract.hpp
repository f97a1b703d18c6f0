#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace ridgeline {

/// Selects one set of accuracy limits.
enum class AccuracyColumn : std::uint8_t { standard, hard, large };
inline constexpr std::array<std::string_view, 3> accuracy_column_names = {"standard", "hard",
                                                                          "large"};

/// The `[contract]` table. The roster size selects the default of an absent key.
struct ContractSettings {
  std::optional<AccuracyColumn> accuracy;
  std::optional<double> max_bytes_per_radio_minute;
};

}  // namespace ridgeline
