#include "provision/number_assignment.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "protocol/order.hpp"
#include "scenario/incident/crew_staffing.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

class NumberAssigner {
 public:
  /// Releases every holder until an `assign_` call lists it.
  explicit NumberAssigner(std::vector<Assignment>& assignments) : assignments_(assignments) {
    for (Assignment& assignment : assignments) {
      if (assignment.holder_type == HolderType::none) {
        spares_.push_back(&assignment);
      } else if (assignment.entry.duty != Duty::retired) {
        if (std::exchange(assignment.entry.duty, Duty::released) != Duty::released) {
          previously_listed_.insert(&assignment);
        }
        groups_[assignment.get_group()].push_back(&assignment);
      }
    }
  }

  /// For the command post or a repeater.
  void assign_station(HolderType type, const RosterEntry& entry) {
    const HolderGroup group = list_group(type, entry.name);
    const std::vector<Assignment*>& held = groups_[group];
    (held.empty() ? issue_spare(group) : *held.front()).entry = entry;
  }

  void assign_crew(const Crew& crew) {
    const HolderGroup group = list_group(HolderType::crew, crew.name);
    if (crew.duty == Duty::released) {
      return;
    }
    std::vector<Assignment*> unnamed = groups_[group];
    std::erase_if(unnamed, [](const Assignment* member) { return !member->member_key.empty(); });
    const std::size_t unnamed_count = crew.head_count - crew.members.size();
    std::vector<std::string> new_names;
    for (const std::string& name : crew.members) {
      const auto member =
          std::ranges::find(groups_[group], make_identity_key(name), &Assignment::member_key);
      if (member != groups_[group].end()) {
        (*member)->entry = make_entry(crew, name);
      } else {
        new_names.push_back(name);
      }
    }
    // Only then is it certain whose radio a new name belongs to.
    const bool names_last_member =
        unnamed.size() == 1 && unnamed_count == 0 && new_names.size() == 1;
    for (const std::string& name : new_names) {
      Assignment& member =
          names_last_member ? *std::exchange(unnamed, {}).front() : issue_spare(group);
      member.member_key = make_identity_key(name);
      member.entry = make_entry(crew, name);
    }
    check_unnamed_count(crew, unnamed, new_names);
    if (unnamed.size() < unnamed_count) {
      check_omitted_names(crew, groups_[group]);
    }
    while (unnamed.size() < unnamed_count) {
      unnamed.push_back(&issue_spare(group));
    }
    for (Assignment* member : unnamed) {
      const bool is_sole_member = crew.head_count == 1 && member->member_number == 1;
      member->entry = make_entry(
          crew,
          is_sole_member ? crew.name : fmt::format("{} #{}", crew.name, member->member_number));
    }
  }

  void check_spare_count() const {
    if (!excess_.empty()) {
      throw InputError(
          fmt::format("the table needs {} new numbers, but only {} are spare. A number is never "
                      "issued twice, so "
                      "provision a new incident in another --output, with more --spares",
                      spares_.size() + excess_.size(), spares_.size()));
    }
  }

 private:
  static RosterEntry make_entry(const Crew& crew, std::string name) {
    return {std::move(name), crew.name, "", crew.division, crew.kind, std::nullopt, crew.duty};
  }

  /// A guess would put a wrong name on a radio, or hide the silence of a person who has not left.
  void check_unnamed_count(const Crew& crew, const std::vector<Assignment*>& unnamed,
                           const std::vector<std::string>& new_names) const {
    const std::size_t expected_count = crew.head_count - crew.members.size();
    if (unnamed.size() <= expected_count) {
      return;
    }
    std::vector<std::ptrdiff_t> radio_ids;
    radio_ids.reserve(unnamed.size());
    for (const Assignment* member : unnamed) {
      radio_ids.push_back(member - assignments_.data());
    }
    throw InputError(fmt::format(
        "crew {} lists {} people without a name, but has {} such radios ({}). {}For each person "
        "who has left, pass --retire with their number",
        quote_text(crew.name), expected_count, unnamed.size(), fmt::join(radio_ids, ", "),
        new_names.empty() ? ""
                          : fmt::format(R"(State who carries which, as in --rename "{}" "{}". )",
                                        unnamed.front()->entry.name, new_names.front())));
  }

  /// A table that has only lost its names must not release their holders.
  void check_omitted_names(const Crew& crew, const std::vector<Assignment*>& members) const {
    for (const Assignment* member : members) {
      if (!member->member_key.empty() && member->entry.duty == Duty::released &&
          previously_listed_.contains(member)) {
        throw InputError(fmt::format(
            "crew {} no longer lists {} in the column Members, but has more people without a name. "
            "Restore the name, or if that person has left, pass --retire {}",
            quote_text(crew.name), quote_text(member->entry.name), member - assignments_.data()));
      }
    }
  }

  HolderGroup list_group(HolderType type, const std::string& name) {
    HolderGroup group{type, make_identity_key(name)};
    if (!listed_groups_.insert(group).second) {
      throw InputError(fmt::format("two {} are named {}, apart from case and spaces; rename one",
                                   type == HolderType::crew ? "crews" : "repeaters",
                                   quote_text(name)));
    }
    return group;
  }

  Assignment& take_spare(bool is_highest) {
    if (low_spare_count_ + high_spare_count_ == spares_.size()) {
      return excess_.emplace_back();
    }
    return *spares_[is_highest ? spares_.size() - ++high_spare_count_ : low_spare_count_++];
  }

  /// The new member gets the lowest free `member_number`, so a replacement keeps its name.
  Assignment& issue_spare(const HolderGroup& group) {
    std::vector<Assignment*>& members = groups_[group];
    std::set<std::uint32_t> member_numbers;
    for (const Assignment* member : members) {
      member_numbers.insert(member->member_number);
    }
    Assignment& assignment = take_spare(group.first == HolderType::repeater);
    assignment = {.holder_type = group.first, .group_key = group.second, .member_number = 1};
    while (member_numbers.contains(assignment.member_number)) {
      ++assignment.member_number;
    }
    members.push_back(&assignment);
    return assignment;
  }

  const std::vector<Assignment>& assignments_;
  /// The numbers that are issued and not retired.
  std::map<HolderGroup, std::vector<Assignment*>> groups_;
  std::set<HolderGroup> listed_groups_;
  std::set<const Assignment*> previously_listed_;
  std::vector<Assignment*> spares_;
  /// How many of `spares_` have been issued, from each end.
  std::size_t low_spare_count_ = 0;
  std::size_t high_spare_count_ = 0;
  /// Placeholders beyond the spares, so that the error states the whole shortfall.
  std::deque<Assignment> excess_;
};

bool is_in_service(const Assignment& assignment) {
  return assignment.entry.duty == Duty::on_shift || assignment.entry.duty == Duty::off_shift;
}

Assignment& find_person(std::vector<Assignment>& assignments, const std::string& name) {
  const std::string key = make_identity_key(name);
  const auto is_match = [&](const Assignment& assignment) {
    return assignment.holder_type != HolderType::repeater && is_in_service(assignment) &&
           make_identity_key(assignment.entry.name) == key;
  };
  if (const auto count = std::ranges::count_if(assignments, is_match); count != 1) {
    throw InputError(fmt::format(
        "incident.command_role: {} people who are not released are named {}, expected 1; use a "
        "name as on the sheet, such as \"Ana Ruiz\" or \"E-41 #1\"",
        count, quote_text(name)));
  }
  return *std::ranges::find_if(assignments, is_match);
}

}  // namespace

void retire_number(std::vector<Assignment>& assignments, std::size_t radio_id) {
  if (radio_id >= assignments.size() || assignments[radio_id].holder_type == HolderType::none) {
    throw InputError(fmt::format("--retire {}: this number has not been issued", radio_id));
  }
  if (RosterEntry& entry = assignments[radio_id].entry; entry.duty != Duty::retired) {
    entry.duty = Duty::retired;
    entry.name = "Former radio of " + entry.name;
    entry.surveyed_position.reset();
  }
}

void assign_numbers(std::vector<Assignment>& assignments, GeodeticPosition command_post,
                    std::span<const Crew> crews, std::span<const Repeater> repeaters) {
  NumberAssigner assigner(assignments);
  assigner.assign_station(HolderType::command_post, {.name = "Command post",
                                                     .crew = "Command post",
                                                     .role = "",
                                                     .surveyed_position = command_post});
  for (const Crew& crew : crews) {
    assigner.assign_crew(crew);
  }
  for (const Repeater& repeater : repeaters) {
    assigner.assign_station(HolderType::repeater, make_repeater_entry(repeater.name));
  }
  assigner.check_spare_count();
}

void assign_command_roles(std::vector<Assignment>& assignments,
                          std::span<const std::string> names) {
  std::set<Assignment*> holders;
  for (const std::string& name : names) {
    holders.insert(&find_person(assignments, name));
  }
  std::deque<std::uint8_t> free_indices(max_command_post_count);
  std::iota(free_indices.begin(), free_indices.end(), 0);
  for (Assignment& assignment : assignments) {
    if (assignment.holder_type == HolderType::command_post && is_in_service(assignment)) {
      holders.insert(&assignment);
    }
    if (assignment.command_index) {
      std::erase(free_indices, *assignment.command_index);
      // The radio uses its index until it restarts, so that one is issued last.
      if (!holders.contains(&assignment)) {
        free_indices.push_back(*assignment.command_index);
        assignment.command_index.reset();
      }
    }
  }
  if (holders.size() > max_command_post_count) {
    throw InputError(
        fmt::format("incident.command_role names {} people besides the command post, "
                    "but the limit is {}",
                    holders.size() - 1, max_command_post_count - 1));
  }
  for (Assignment* holder : holders) {
    if (!holder->command_index) {
      holder->command_index = free_indices.front();
      free_indices.pop_front();
    }
  }
}

}  // namespace ridgeline
