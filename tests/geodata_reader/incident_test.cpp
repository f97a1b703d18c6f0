#include <gdal_priv.h>
#include <gdal_utils.h>

#include "geodata_reader/incident_fixture.hpp"
#include "scenario/bounds.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Bounds get_bounds(const Track& track) {
  Bounds bounds;
  for (std::size_t index = 0; index < track.get_row_count(); ++index) {
    bounds.include(track.get_row(index).position_m);
  }
  return bounds;
}

TEST_F(IncidentFiles, CrewsStartAtTheirLocationsWithNamesAndDivisions) {
  const Scenario scenario = load_incident();
  EXPECT_EQ(scenario.get_radio_count(), 14U);
  EXPECT_EQ(scenario.origin.latitude_deg, 40.5);
  EXPECT_EQ(scenario.origin.longitude_deg, -120.5);
  EXPECT_EQ(scenario.roster.at(find_radio(scenario, "East #1")),
            (RosterEntry{"East #1", "East", "Engine boss", "B"}));
  EXPECT_LE(get_start_error_m(scenario, "West #8", {40.5, -120.52}), 100);
  EXPECT_LE(get_start_error_m(scenario, "East #3", {40.5, -120.48}), 100);
  EXPECT_EQ(scenario.command_post, find_radio(scenario, "Command post"));
  EXPECT_LT(get_start_error_m(scenario, "Command post", {40.45, -120.5}), 0.1);
  EXPECT_EQ(scenario.input_paths.size(), 4U);
  EXPECT_THAT(scenario.warnings, ElementsAre());
}

TEST_F(IncidentFiles, CrewsMoveAlongTheirDivisionAndTheCommandPostStays) {
  const Scenario scenario = load_incident({"duration_s=14400"});
  const auto get_radio_bounds = [&](std::string_view name) {
    return get_bounds(scenario.tracks->at(find_radio(scenario, name)));
  };
  const Bounds west = get_radio_bounds("West #1");
  EXPECT_GT(get_length(west.high - west.low), 1000);
  // The divisions meet at east = 0, and roads meander.
  EXPECT_LT(west.high.east, 800);
  EXPECT_GT(get_radio_bounds("East #1").low.east, -800);
  const Bounds camp = get_radio_bounds("Staff #1");
  EXPECT_LT(get_length(camp.high - camp.low), 1000);
  const Bounds command_post = get_radio_bounds("Command post");
  EXPECT_EQ(command_post.low, command_post.high);
}

TEST_F(IncidentFiles, ADivisionAwayFromThePerimeterStaysAtItsLocations) {
  directory.write_file("crews.csv",
                       "crew,division,head_count,location\nWest,A,8,DP-1\nEast,B,3,DP-2\n"
                       "Guard,Structures,8,\"40.7, -120.5\"\n");
  const Scenario scenario = load_incident({"duration_s=7200"});
  EXPECT_GT(get_bounds(scenario.tracks->at(find_radio(scenario, "Guard #1"))).low.north, 21'000);
}

TEST_F(IncidentFiles, ARadioAndAGeneratedCopyGetTheSameOrigin) {
  const Scenario scenario = load_incident();
  const Scenario copy = load_scenario(write_scenario(scenario, directory.get_path() / "copy"));
  EXPECT_EQ(copy.roster, scenario.roster);
  EXPECT_EQ(copy.command_post, scenario.command_post);
  EXPECT_EQ(copy.origin.latitude_deg, 40.5);
  EXPECT_EQ(load_scenario_without_tracks(write_scenario_file(), {}, 14).origin.latitude_deg, 40.5);
}

TEST_F(IncidentFiles, AnExplicitOriginIsKept) {
  const Scenario scenario =
      load_incident({"origin.latitude_deg=40.4", "origin.longitude_deg=-120.4"});
  EXPECT_EQ(scenario.origin.latitude_deg, 40.4);
  EXPECT_LT(get_start_error_m(scenario, "Command post", {40.45, -120.5}), 0.1);
}

TEST_F(IncidentFiles, ThePerimeterIsSelectedByName) {
  write_features(
      "perimeter.geojson",
      {format_feature("Fire", square),
       format_feature("Road", R"({"type": "LineString", "coordinates": [[-121, 40], [-121, 41]]})"),
       format_feature("Closure", R"({"type": "MultiPolygon", "coordinates":
           [[[[-120.6, 40.4], [-120.2, 40.4], [-120.2, 40.6]]]]})")});
  const Scenario scenario = load_incident();
  EXPECT_EQ(scenario.origin.longitude_deg, -120.4);
  EXPECT_THAT(scenario.warnings, ElementsAre(HasSubstr(R"(consists of "Closure", "Fire"; set)")));
  EXPECT_EQ(load_incident({"incident.perimeter_name=fire"}).origin.longitude_deg, -120.5);
  EXPECT_THAT([&] { load_incident({"incident.perimeter_name=Flood"}); },
              throws_input_error(R"(found "Closure", "Fire", "Road")"));
}

TEST_F(IncidentFiles, WarnsOfALineThatAPolygonDisplaces) {
  write_features(
      "perimeter.geojson",
      {format_feature("Spot fire", square),
       format_feature(
           "Fire", R"({"type": "LineString", "coordinates": [[-120.6, 40.4], [-120.4, 40.4]]})")});
  EXPECT_THAT(load_incident().warnings, ElementsAre(HasSubstr(R"(are ignored: "Fire")")));
  EXPECT_THAT(load_incident({"incident.perimeter_name=Fire"}).warnings, testing::IsEmpty());
}

std::string format_polygon(double longitude_deg, std::string_view name = "") {
  return fmt::format(
      "<Placemark><name>{2}</name><Polygon><outerBoundaryIs><LinearRing><coordinates>{0},40.5 "
      "{0},40.501 "
      "{1},40.5 {0},40.5</coordinates></LinearRing></outerBoundaryIs></Polygon></Placemark>",
      longitude_deg, longitude_deg + 0.001, name);
}

std::string format_folder(std::string_view name, const std::string& content) {
  return fmt::format("<Folder><name>{}</name>{}</Folder>", name, content);
}

TEST_F(IncidentFiles, AKmlFolderIncludesItsSubfolders) {
  for (const std::string& root_content : {std::string(), format_polygon(-120.9)}) {
    const std::string text =
        "<kml xmlns='http://www.opengis.net/kml/2.2'><Document>" + root_content +
        format_folder("Monday", format_folder("Main", format_polygon(-120.8))) +
        format_folder("Tuesday",
                      format_folder("Main", format_folder("East", format_polygon(-120.4))) +
                          format_polygon(-120.5)) +
        format_folder("Closure", format_polygon(-120.2)) + "</Document></kml>";
    const std::string source = directory.write_file("fire.kml", text);
    std::filesystem::remove(directory.get_path() / "fire.kmz");
    ASSERT_EQ(
        CPLCopyFile(("/vsizip/" + (directory.get_path() / "fire.kmz/doc.kml").string()).c_str(),
                    source.c_str()),
        0);
    for (const std::string extension : {"kml", "kmz"}) {
      EXPECT_EQ(
          load_incident({"incident.perimeter=fire." + extension, "incident.perimeter_name=Tuesday"})
              .origin.longitude_deg,
          -120.45)
          << extension;
    }
  }
}

TEST_F(IncidentFiles, ANamedFeaturePrecedesTheSubfoldersOfAFolderWithItsName) {
  const auto load_folder = [&](const std::string& content, bool is_utf16 = false) {
    const std::string text =
        "<kml xmlns='http://www.opengis.net/kml/2.2'>" + format_folder("Oak", content) + "</kml>";
    std::string wide_text = "\xFF\xFE";
    for (const char character : text) {
      wide_text += {character, '\0'};
    }
    directory.write_file("fire.kml", is_utf16 ? wide_text : text);
    return load_incident({"incident.perimeter=fire.kml", "incident.perimeter_name=Oak"});
  };
  const std::string zones = format_folder("Zones", format_polygon(-120.4));
  const Scenario named = load_folder(format_folder("Main", format_polygon(-120.5, "Oak")) + zones);
  EXPECT_EQ(named.origin.longitude_deg, -120.5);
  EXPECT_THAT(named.warnings, testing::IsEmpty());
  for (const bool is_utf16 : {false, true}) {
    const Scenario whole = load_folder(format_polygon(-120.5) + zones, is_utf16);
    EXPECT_EQ(whole.origin.longitude_deg, -120.45);
    EXPECT_THAT(whole.warnings, ElementsAre(HasSubstr(R"(consists of "Oak", "Zones")")));
  }
  EXPECT_THAT(load_folder(format_folder("Oak", format_polygon(-120.5)) +
                          format_folder("Oak", format_polygon(-120.4)))
                  .warnings,
              ElementsAre(HasSubstr(R"text(the others are "Oak (#2)")text")));
}

TEST_F(IncidentFiles, InvalidTablesNameTheCause) {
  for (const auto& test_case : std::vector<std::pair<std::string, std::string>>{
           {"incident.perimeter=points.geojson", "no polygon, line or track"},
           {"incident.perimeter=crews.csv", "expected GeoJSON, KML"},
           {"incident.perimeter_crs=UTM", R"("UTM" is unknown; set incident.perimeter_crs)"},
           {"incident.command_post=Base", R"(3 named points: "ICP", "DP-1", "DP-2")"},
           {"incident.points_name_field=id", "which has 0 named points"},
           {"origin.latitude_deg=10", "km from the origin at 10, -121"},
           {"incident.crew=crews.csv", "incident.crew"},
           {"generator.radio_count=5", "exactly one of tracks, [generator] and [incident]"}}) {
    EXPECT_THAT([&] { load_incident({test_case.first}); }, throws_input_error(test_case.second));
  }
}

class IncidentFormats : public IncidentFiles {
 protected:
  /// Converts `key`.geojson to the file `name`, and returns the override that selects it.
  std::string convert_file(const std::string& key, const std::string& name,
                           const std::string& options = "") {
    GDALAllRegister();
    const GDALDatasetUniquePtr source(
        GDALDataset::Open((directory.get_path() / (key + ".geojson")).c_str(), GDAL_OF_VECTOR));
    GDALDatasetH source_handle = source.get();
    CPLStringList arguments(CSLTokenizeString(options.c_str()));
    GDALVectorTranslateOptions* parsed = GDALVectorTranslateOptionsNew(arguments.List(), nullptr);
    GDALClose(GDALVectorTranslate((directory.get_path() / name).c_str(), nullptr, 1, &source_handle,
                                  parsed, nullptr));
    GDALVectorTranslateOptionsFree(parsed);
    return fmt::format("incident.{}={}", key, name);
  }

  static void expect_true_positions(const Scenario& scenario) {
    EXPECT_EQ(scenario.origin.latitude_deg, 40.5);
    EXPECT_EQ(scenario.origin.longitude_deg, -120.5);
    EXPECT_LT(get_start_error_m(scenario, "Command post", {40.45, -120.5}), 0.1);
  }
};

TEST_F(IncidentFormats, AllFormatsGiveTheSamePositions) {
  for (const auto& [extension, options] :
       std::vector<std::pair<std::string, std::string>>{{"kml", ""},
                                                        {"kmz", "-f LIBKML"},
                                                        {"shp", "-t_srs EPSG:32610"},
                                                        {"shp.zip", "-t_srs EPSG:2225"},
                                                        {"gpkg", "-t_srs EPSG:3857"}}) {
    SCOPED_TRACE(extension);
    expect_true_positions(load_incident({convert_file("perimeter", "fire." + extension, options),
                                         convert_file("points", "drops." + extension, options)}));
  }
  expect_true_positions(
      load_incident({convert_file("perimeter", "fire.gpx", "-nlt MULTILINESTRING"),
                     convert_file("points", "drops.gpx")}));
}

TEST_F(IncidentFormats, FollowsASymbolicLinkToAGeoPackage) {
  convert_file("perimeter", "target.gpkg");
  std::filesystem::create_symlink("target.gpkg", directory.get_path() / "link.gpkg");
  expect_true_positions(load_incident({"incident.perimeter=link.gpkg"}));
}

TEST_F(IncidentFormats, AShapefileWithoutProjectionNeedsTheCrsKey) {
  const std::string assignment = convert_file("points", "drops.shp", "-t_srs EPSG:32610");
  std::filesystem::remove(directory.get_path() / "drops.prj");
  EXPECT_THAT([&] { load_incident({assignment}); }, throws_input_error("set incident.points_crs"));
  expect_true_positions(load_incident({assignment, "incident.points_crs=EPSG:32610"}));
}

TEST_F(IncidentFormats, SwappedCoordinatesAndTruncatedFilesAreRefused) {
  const std::string assignment = convert_file("points", "drops.shp");
  const std::filesystem::path path = directory.get_path() / "drops.shp";
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 10);
  EXPECT_THAT([&] { load_incident({assignment}); }, throws_input_error("is damaged"));
  write_features("points.geojson", {format_point("ICP", -120.5, 40.45)});
  EXPECT_THAT([&] { load_incident(); }, throws_input_error("longitude precedes latitude"));
}

TEST_F(IncidentFiles, RefusesAPerimeterPartWithANullCoordinate) {
  write_features(
      "perimeter.geojson",
      {format_feature("Fire", square),
       format_feature("Fire",
                      R"({"type": "LineString", "coordinates": [[-120.5, 40.5], [null, 40.6]]})")});
  EXPECT_THAT([&] { load_incident(); }, throws_input_error("has a coordinate that is null"));
}

TEST(IncidentExample, LoadsOnItsTerrain) {
  const Scenario scenario = load_scenario(RIDGELINE_EXAMPLE_INCIDENT_PATH);
  EXPECT_EQ(scenario.get_radio_count(), 76U);
  EXPECT_NE(scenario.terrain.grid, nullptr);
  EXPECT_THAT(scenario.warnings, ElementsAre());
}

}  // namespace
}  // namespace ridgeline
