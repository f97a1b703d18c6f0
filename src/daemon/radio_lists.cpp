#include "daemon/radio_lists.hpp"

#include <map>
#include <nlohmann/json.hpp>

namespace ridgeline {

using Json = nlohmann::ordered_json;

void add_radio_lists(const RadioLists& lists, const RadioListNames& names, Json& object) {
  for (std::size_t index = 0; index < lists.size(); ++index) {
    object[std::string(names.at(index))] = lists.at(index);
  }
}

Json group_radio_lists(const IncidentInfo& incident, const RadioLists& lists,
                       const RadioListNames& names) {
  std::map<std::string, std::map<std::string, RadioLists>> groups;
  for (std::size_t index = 0; index < lists.size(); ++index) {
    for (const RadioId radio_id : lists.at(index)) {
      const RosterEntry& person = incident.roster.at(radio_id);
      groups[person.division][person.crew].at(index).push_back(radio_id);
    }
  }
  Json divisions = Json::array();
  for (const auto& [division, crews] : groups) {
    Json& crew_array = divisions.emplace_back(Json{{"division", division}})["crews"];
    for (const auto& [crew, crew_lists] : crews) {
      add_radio_lists(crew_lists, names, crew_array.emplace_back(Json{{"crew", crew}}));
    }
  }
  return divisions;
}

}  // namespace ridgeline
