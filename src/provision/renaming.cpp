#include "provision/renaming.hpp"

#include <fmt/format.h>

#include <map>
#include <set>

#include "scenario/incident/crew_staffing.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

/// The keys of the named members of each listed group.
using Listing = std::map<HolderGroup, std::set<std::string>>;

Listing make_listing(std::span<const Crew> crews, std::span<const Repeater> repeaters) {
  Listing listing;
  for (const Crew& crew : crews) {
    std::set<std::string>& member_keys = listing[{HolderType::crew, make_identity_key(crew.name)}];
    for (const std::string& name : crew.members) {
      member_keys.insert(make_identity_key(name));
    }
  }
  for (const Repeater& repeater : repeaters) {
    listing.try_emplace({HolderType::repeater, make_identity_key(repeater.name)});
  }
  return listing;
}

/// Throws if a number that is not retired satisfies `has_new_name`.
template <typename Predicate>
void check_name_is_free(const std::vector<Assignment>& assignments, const Renaming& renaming,
                        Predicate has_new_name) {
  std::vector<std::size_t> radio_ids;
  for (std::size_t radio_id = 0; radio_id < assignments.size(); ++radio_id) {
    if (assignments[radio_id].entry.duty != Duty::retired && has_new_name(assignments[radio_id])) {
      radio_ids.push_back(radio_id);
    }
  }
  if (!radio_ids.empty()) {
    throw InputError(fmt::format(
        "--rename: {} already has numbers; if they were issued by mistake, add --retire {}",
        quote_text(renaming.second), fmt::join(radio_ids, ",")));
  }
}

/// Returns true if `renaming` applies to a crew or a repeater.
bool rename_group(std::vector<Assignment>& assignments, const Renaming& renaming,
                  const Listing& listing) {
  const std::string old_key = make_identity_key(renaming.first);
  const std::string new_key = make_identity_key(renaming.second);
  bool is_applied = false;
  for (Assignment& assignment : assignments) {
    const HolderGroup new_group{assignment.holder_type, new_key};
    if (assignment.entry.duty != Duty::retired && assignment.group_key == old_key &&
        !listing.contains(assignment.get_group()) && listing.contains(new_group)) {
      if (!std::exchange(is_applied, true)) {
        check_name_is_free(assignments, renaming,
                           [&](const Assignment& other) { return other.get_group() == new_group; });
      }
      assignment.group_key = new_key;
    }
  }
  return is_applied;
}

/// Returns true if `renaming` applies to a person.
bool rename_member(std::vector<Assignment>& assignments, const Renaming& renaming,
                   const Listing& listing) {
  const std::string old_key = make_identity_key(renaming.first);
  const std::string new_key = make_identity_key(renaming.second);
  bool is_applied = false;
  for (Assignment& assignment : assignments) {
    const auto group = listing.find(assignment.get_group());
    if (assignment.entry.duty != Duty::retired &&
        make_identity_key(assignment.entry.name) == old_key && group != listing.end() &&
        !group->second.contains(old_key) && group->second.contains(new_key)) {
      check_name_is_free(assignments, renaming, [&](const Assignment& other) {
        return other.get_group() == group->first && other.member_key == new_key;
      });
      assignment.member_key = new_key;
      is_applied = true;
    }
  }
  return is_applied;
}

}  // namespace

void apply_renamings(std::vector<Assignment>& assignments, std::span<const Renaming> renamings,
                     std::span<const Crew> crews, std::span<const Repeater> repeaters) {
  const Listing listing = make_listing(crews, repeaters);
  std::vector<Renaming> member_renamings;
  for (const Renaming& renaming : renamings) {
    if (!rename_group(assignments, renaming, listing)) {
      member_renamings.push_back(renaming);
    }
  }
  for (const Renaming& renaming : member_renamings) {
    if (!rename_member(assignments, renaming, listing)) {
      throw InputError(fmt::format(
          "--rename: no crew, person or repeater has numbers as {} and is now listed as {} instead",
          quote_text(renaming.first), quote_text(renaming.second)));
    }
  }
}

}  // namespace ridgeline
