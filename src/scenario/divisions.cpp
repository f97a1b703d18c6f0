#include "scenario/divisions.hpp"

#include <map>

namespace ridgeline {

std::vector<Division> list_divisions(const Scenario& scenario) {
  std::map<std::string, std::vector<RadioId>> members_by_name;
  for (std::uint32_t radio = 0; radio < scenario.get_person_count(); ++radio) {
    const std::string& name = scenario.roster.at(radio).division;
    if (radio != scenario.command_post) {
      members_by_name[name.empty() ? "Unassigned" : name].push_back(radio);
    }
  }
  std::vector<Division> divisions;
  divisions.reserve(members_by_name.size());
  for (auto& [name, members] : members_by_name) {
    divisions.push_back({name, std::move(members)});
  }
  return divisions;
}

}  // namespace ridgeline
