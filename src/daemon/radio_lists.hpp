#pragma once

#include <array>
#include <nlohmann/json_fwd.hpp>
#include <string_view>
#include <vector>

#include "daemon/incident_info.hpp"

namespace ridgeline {

/// The people of a zone by their relation to it, or those of an order by their receipt.
using RadioLists = std::array<std::vector<RadioId>, 3>;
using RadioListNames = std::array<std::string_view, std::tuple_size_v<RadioLists>>;

void add_radio_lists(const RadioLists& lists, const RadioListNames& names,
                     nlohmann::ordered_json& object);
/// Returns an array of divisions, each with its `crews`, each with its part of `lists`.
nlohmann::ordered_json group_radio_lists(const IncidentInfo& incident, const RadioLists& lists,
                                         const RadioListNames& names);

}  // namespace ridgeline
