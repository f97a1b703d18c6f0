#include "scenario/incident/crew_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "protocol/types.hpp"
#include "scenario/csv_reader.hpp"
#include "scenario/incident/coordinates.hpp"
#include "scenario/incident/crew_staffing.hpp"
#include "scenario/input_error.hpp"
#include "scenario/roster.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

enum Column : std::uint8_t {
  head_count_column,
  crew_column,
  division_column,
  location_column,
  latitude_column,
  longitude_column,
  movement_column,
  status_column,
  kind_column,
  members_column
};

/// The aliases include the headings of the ICS 204 assignment list.
std::vector<CsvColumn> get_columns(CrewColumns selection) {
  std::vector<CsvColumn> columns = {
      {"head_count", true, {"number_of_persons", "of_persons", "personnel", "persons", "people"}},
      {"crew", true, {"crew_name", "resource_identifier", "resource_name", "resource", "name"}},
      {"division", true, {"division_group", "div"}},
      {"location", false, {"reporting_location", "drop_point"}},
      {"latitude", false, {"latitude_deg", "lat"}},
      {"longitude", false, {"longitude_deg", "lon", "long", "lng"}},
      {"movement", false}};
  if (selection == CrewColumns::provisioning) {
    columns.insert(
        columns.end(),
        {{"status", false, {"duty"}}, {"kind", false}, {"members", false, {"member_names"}}});
  }
  return columns;
}

/// Indexed by `CrewMovement`.
constexpr std::array<std::string_view, 5> movement_names = {"crew", "engine", "supervisor",
                                                            "lookout", "camp"};

bool has_coordinates(const CsvBlock& row) {
  return !row.get_text(latitude_column).empty() || !row.get_text(longitude_column).empty();
}

/// True for a total, a section heading or a footnote.
bool is_annotation(const CsvBlock& row) {
  const std::string name = normalize_name(row.get_text(crew_column));
  const std::string location = normalize_name(row.get_text(location_column));
  if (name == "total" || name == "totals" || name == "subtotal" ||
      (name.empty() && location.find("total") != std::string::npos)) {
    return true;
  }
  if (!row.get_text(location_column).empty() || has_coordinates(row)) {
    return false;
  }
  return name.empty() || name.find("total") != std::string::npos ||
         (row.get_text(head_count_column).empty() && row.get_text(division_column).empty());
}

Vector2 read_location_m(const CsvBlock& row, const Locator& locator) {
  const Column column = has_coordinates(row) ? latitude_column : location_column;
  try {
    if (column == location_column) {
      return locator.locate_m(row.get_text(location_column));
    }
    const std::string_view longitude = row.get_text(longitude_column);
    if (const auto position = parse_position(row.get_text(latitude_column), longitude)) {
      return locator.project_m(*position);
    }
    throw InputError(
        fmt::format(R"(with longitude = {}: expected two angles such as "39.5" and "W121 02.500")",
                    quote_text(longitude)));
  } catch (const InputError& error) {
    row.throw_cell_error(column, error.what());
  }
}

CrewMovement get_default_movement(const Crew& crew, Vector2 command_post_m) {
  constexpr double max_camp_distance_m = 200;
  constexpr std::uint32_t max_supervisor_count = 2;
  constexpr std::uint32_t max_engine_count = 7;
  if (get_length(crew.location_m - command_post_m) <= max_camp_distance_m) {
    return CrewMovement::camp;
  }
  if (crew.head_count <= max_supervisor_count) {
    return CrewMovement::supervisor;
  }
  return crew.head_count <= max_engine_count ? CrewMovement::engine : CrewMovement::crew;
}

CrewMovement read_movement(const CsvBlock& row) {
  const auto* const name =
      std::ranges::find(movement_names, normalize_name(row.get_text(movement_column)));
  if (name == movement_names.end()) {
    row.throw_cell_error(movement_column,
                         fmt::format("expected one of {}", fmt::join(movement_names, ", ")));
  }
  return static_cast<CrewMovement>(name - movement_names.begin());
}

Crew read_crew(const CsvBlock& row, const Locator& locator, Vector2 command_post_m) {
  Crew crew{
      .name = read_roster_text(row, crew_column),
      .division = read_roster_text(row, division_column),
      .head_count = static_cast<std::uint32_t>(row.get_index(head_count_column, max_radio_count)),
      .location_m = read_location_m(row, locator)};
  crew.movement = row.get_text(movement_column).empty() ? get_default_movement(crew, command_post_m)
                                                        : read_movement(row);
  // The roster appends a member's number, such as " #1000".
  constexpr std::size_t max_name_bytes = max_roster_text_bytes - 6;
  if (crew.name.empty() || crew.name.size() > max_name_bytes) {
    row.throw_cell_error(crew_column, fmt::format("expected 1 to {} bytes", max_name_bytes));
  }
  if (crew.division.empty() && crew.movement != CrewMovement::camp &&
      crew.movement != CrewMovement::lookout) {
    row.throw_cell_error(division_column,
                         "a crew outside camp needs a division; repeat a merged cell in each row");
  }
  return crew;
}

/// Validates each crew against the preceding ones.
class CrewList {
 public:
  void append_crew(Crew crew, const CsvBlock& row) {
    const auto [entry, is_new] = line_numbers_.emplace(crew.name, row.get_line_number());
    if (!is_new) {
      row.throw_cell_error(
          crew_column,
          fmt::format("line {} has the same name; remove or rename one", entry->second));
    }
    person_count_ += crew.head_count;
    if (person_count_ >= max_radio_count) {
      row.throw_cell_error(head_count_column,
                           fmt::format("the total exceeds {} people", max_radio_count - 1));
    }
    crew.division =
        division_names_.emplace(normalize_name(crew.division), crew.division).first->second;
    crews.push_back(std::move(crew));
  }

  std::vector<Crew> crews;

 private:
  /// By crew name.
  std::map<std::string, std::size_t> line_numbers_;
  /// By normalized name.
  std::map<std::string, std::string> division_names_;
  std::size_t person_count_ = 0;
};

}  // namespace

std::vector<Crew> read_crew_table(const std::filesystem::path& path, const Locator& locator,
                                  Vector2 command_post_m, std::vector<std::string>& warnings,
                                  CrewColumns columns) {
  CsvReader reader(path, get_columns(columns));
  CrewList list;
  while (auto block = reader.read_block()) {
    while (block->read_row()) {
      const bool is_crew = !is_annotation(*block);
      if (is_crew && block->get_index(head_count_column, max_radio_count) > 0) {
        Crew crew = read_crew(*block, locator, command_post_m);
        if (columns == CrewColumns::provisioning) {
          crew.duty = read_duty(*block, status_column);
          crew.kind = read_radio_kind(*block, kind_column, path, warnings);
          crew.members = read_members(*block, members_column, crew.head_count);
        }
        list.append_crew(std::move(crew), *block);
      } else {
        warnings.push_back(
            fmt::format("{}:{}: the row with crew = {} {} and is skipped", path.string(),
                        block->get_line_number(), quote_text(block->get_text(crew_column)),
                        is_crew ? "has no people" : "is not a crew with a location"));
      }
    }
  }
  if (list.crews.empty()) {
    throw InputError(fmt::format("{}: expected at least one row with a crew", path.string()));
  }
  return std::move(list.crews);
}

}  // namespace ridgeline
