#include "daemon/query.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {

std::optional<std::string> find_parameter(const Query& query, const std::string& name) {
  const auto parameter = query.find(name);
  return parameter == query.end() ? std::nullopt : std::optional(parameter->second);
}

void check_parameter_names(const Query& query, std::span<const std::string_view> names) {
  for (const auto& [name, value] : query) {
    if (std::ranges::count(names, name) == 0 || query.count(name) > 1) {
      throw InputError(fmt::format("the parameter {} is repeated, or is not one of {}",
                                   quote_text(name), fmt::join(names, ", ")));
    }
  }
}

}  // namespace ridgeline
