#include <cmath>

#include "scoring/report.hpp"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;

/// Returns `fields`, followed by the keys that the totals, divisions and crews have in common.
Json append_visibility(Json fields, const GroupVisibility& visibility, const Report& report) {
  Json gap_shares = Json::object();
  for (const GapCause cause : rank_causes(visibility.gap_seconds)) {
    gap_shares[std::string(get_cause_name(cause))] = visibility.get_gap_share(cause);
  }
  const Silence& silence = visibility.longest_silence;
  const Json silence_fields = {
      {"duration_s", silence.duration_s},
      {"end_s", silence.end_s},
      {"radio", silence.radio},
      {"name", report.get_name(silence.radio)},
      {"cause", silence.cause ? Json(get_cause_name(*silence.cause)) : Json()}};
  fields.update({{"person_count", visibility.person_count},
                 {"live_share", visibility.get_live_share()},
                 {"gap_count", visibility.gap_count},
                 {"gap_shares", gap_shares},
                 {"longest_silence", visibility.second_count > 0 ? silence_fields : Json()}});
  return fields;
}

Json convert_division(const DivisionVisibility& division, const Report& report) {
  Json fields = append_visibility({{"name", division.name}}, division.total, report);
  for (const CrewVisibility& crew : division.crews) {
    fields["crews"].push_back(
        append_visibility({{"name", crew.name}, {"radios", crew.members}}, crew.total, report));
  }
  return fields;
}

Json convert_gap(const Gap& gap) {
  return {{"radio", gap.radio},
          {"start_s", gap.start_s},
          {"duration_s", gap.duration_s},
          {"is_open", gap.is_open},
          {"cause", get_cause_name(gap.diagnosis.cause)},
          {"cause_radio", gap.diagnosis.radio ? Json(*gap.diagnosis.radio) : Json()}};
}

Json convert_islands(const IslandSnapshot& snapshot) {
  Json islands = Json::array();
  for (const Island& island : snapshot.islands) {
    islands.push_back({{"radios", island.radios},
                       {"east_m", std::lround(island.center.east_m)},
                       {"north_m", std::lround(island.center.north_m)},
                       {"nearest_radio", island.nearest_radio},
                       {"nearest_connected_radio", island.nearest_connected_radio},
                       {"nearest_distance_m", std::lround(island.nearest_distance_m)}});
  }
  return {
      {"time_s", snapshot.time_s}, {"person_count", snapshot.person_count}, {"islands", islands}};
}

}  // namespace

Json convert_command_post_to_json(const Report& report) {
  if (!report.command_post) {
    return nullptr;
  }
  const CommandPostReport& post = *report.command_post;
  Json fields = append_visibility({{"radio", post.radio}, {"name", report.get_name(post.radio)}},
                                  post.total, report);
  fields["divisions"] = Json::array();
  for (const DivisionVisibility& division : post.divisions) {
    fields["divisions"].push_back(convert_division(division, report));
  }
  fields["worst_split"] = post.islands.islands.empty() ? Json() : convert_islands(post.islands);
  fields["gaps"] = Json::array();
  for (const Gap& gap : post.gaps) {
    fields["gaps"].push_back(convert_gap(gap));
  }
  return fields;
}

}  // namespace ridgeline
