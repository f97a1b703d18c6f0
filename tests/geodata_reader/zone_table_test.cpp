#include <cpl_conv.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "geodata_reader/incident_fixture.hpp"

namespace ridgeline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class ZoneTableTest : public IncidentFiles {
 protected:
  Scenario load_zones(std::string_view tables) {
    std::ofstream(write_scenario_file(), std::ios::app) << tables;
    return load_scenario(directory.get_path() / "incident.toml");
  }
};

TEST_F(ZoneTableTest, WrittenScenarioKeepsZonesAndLandmarks) {
  const Scenario scenario = load_zones(
      "[[zone]]\nid = 'fire'\nfile = 'perimeter.geojson'\n[[zone]]\nid = 'b'\nkind = 'safety'\n"
      "name = '\"<B>\\'\nvertices_m = [[0, 0], [900.5, 0], [0, 900]]\n");
  const Scenario copy = load_scenario(write_scenario(scenario, directory.get_path() / "copy"));
  ASSERT_EQ(copy.zones.size(), 2);
  EXPECT_EQ(copy.zones[0].name, "Fire");
  EXPECT_EQ(convert_to_feature(copy.zones[0]), convert_to_feature(scenario.zones[0]));
  EXPECT_EQ(convert_to_feature(copy.zones[1]), convert_to_feature(scenario.zones[1]));
  ASSERT_EQ(copy.landmarks.size(), 4);
  EXPECT_EQ(copy.landmarks[0].vertices.size(), 5);
  EXPECT_EQ(copy.landmarks[3].name, "DP-2");
}

TEST_F(ZoneTableTest, ErrorsNameTheKey) {
  const auto expect_error = [&](const std::string& keys, const std::string& text) {
    EXPECT_THAT([&] { load_zones("[[zone]]\nid = 'a'\n" + keys); },
                ThrowsMessage<InputError>(HasSubstr(text)));
  };
  expect_error("", "exactly one of file and vertices_m");
  expect_error("vertices_m = [[0, 0], [9, 0], [0]]", "[east_m, north_m] pairs");
  expect_error("vertices_m = [[0, 0], [9, 0], [0, nan]]", "limit is 150 km");
  expect_error("file = 'points.geojson'", "no polygon and no closed line");
  expect_error("file = 'perimeter.geojson'\nfeature = 'Spot'", R"(all of them: "Fire")");
  expect_error("file = 'perimeter.geojson'\n[[zone]]\nid = 'a'\nfile = 'perimeter.geojson'",
               "another zone has this ID");
}

TEST_F(ZoneTableTest, LongEdgeOfAProjectedFileIsDividedBeforeItsConversion) {
  directory.write_file("utm.geojson", R"({"type": "Polygon", "coordinates": [[[670000, 4480000],
      [750000, 4480000], [710000, 4490000], [670000, 4480000]]]})");
  const Scenario scenario =
      load_zones("[[zone]]\nid = 'a'\nfile = 'utm.geojson'\ncrs = 'EPSG:32610'");
  const std::vector<GeodeticPosition>& ring = scenario.zones.at(0).polygons.at(0).at(0);
  for (std::size_t index = 1; index < ring.size(); ++index) {
    EXPECT_LT(get_geodesic_distance_m(ring[index - 1], ring[index]), 1001);
  }
}

TEST_F(ZoneTableTest, KeepsAllHolesOfOneKmlBoundary) {
  const auto format_ring = [](double west, double size) {
    return fmt::format(
        "<LinearRing><coordinates>{0},40.5 {1},40.5 {0},{2} {0},40.5</coordinates></LinearRing>",
        west, west + size, 40.5 + size);
  };
  directory.write_file(
      "holes.kml",
      "<kml xmlns='http://www.opengis.net/kml/2.2'><Placemark><name>A &amp; B</name><Polygon>"
      "<outerBoundaryIs>" +
          format_ring(-120.6, 0.2) + "</outerBoundaryIs><innerBoundaryIs>" +
          format_ring(-120.58, 0.01) + format_ring(-120.56, 0.01) + format_ring(-120.54, 0.01) +
          "</innerBoundaryIs></Polygon></Placemark></kml>");
  const Zone zone = load_zones("[[zone]]\nid = 'a'\nfile = 'holes.kml'").zones.at(0);
  EXPECT_EQ(zone.name, "A & B");
  EXPECT_EQ(zone.polygons.at(0).size(), 4);
}

TEST_F(ZoneTableTest, RefusesAGeoJsonFileThatWouldLoseARingOrAPart) {
  const std::string ring = "[[-120.5, 40.5], [-120.4, 40.5], [-120.5, 40.6], [-120.5, 40.5]]";
  const std::string bad_ring = R"([[-120.5, "40.5"], [-120.4, 40.5], [-120.5, 40.6]])";
  const auto format_geometry = [](const std::string& type, const std::string& coordinates) {
    return fmt::format(R"({{"type": "{}", "coordinates": [{}]}})", type, coordinates);
  };
  for (const std::string& geometry :
       {format_geometry("Polygon", fmt::format("{}, {}", ring, bad_ring)),
        format_geometry("MultiPolygon", fmt::format("[{}], [{}]", ring, bad_ring)),
        format_geometry("Polygon", bad_ring), format_geometry("Poligon", ring),
        format_geometry("MultiPolygon", ring)}) {
    write_features("zone.geojson", {format_feature("A", square), format_feature("A", geometry)});
    EXPECT_THROW(load_zones("[[zone]]\nid = 'a'\nfile = 'zone.geojson'"), InputError) << geometry;
    directory.write_file("zone.geojson", geometry);
    EXPECT_THROW(load_zones("[[zone]]\nid = 'a'\nfile = 'zone.geojson'"), InputError) << geometry;
  }
}

TEST_F(ZoneTableTest, KeepsThePolygonsOfEachDocumentOfAKmzFile) {
  const auto add_document = [&](const std::string& name, double west, const std::string& link) {
    directory.write_file(
        "member.kml",
        fmt::format("<kml xmlns='http://www.opengis.net/kml/2.2'><Document><Placemark><name>A"
                    "</name><Polygon><outerBoundaryIs><LinearRing><coordinates>{0},40.5 {0},40.6 "
                    "-120.5,40.5 {0},40.5</coordinates></LinearRing></outerBoundaryIs></Polygon>"
                    "</Placemark>{1}</Document></kml>",
                    west, link));
    ASSERT_EQ(CPLCopyFile(("/vsizip/" + (directory.get_path() / "a.kmz" / name).string()).c_str(),
                          (directory.get_path() / "member.kml").c_str()),
              0);
  };
  add_document("doc.kml", -120.6,
               "<NetworkLink><Link><href>files/b.kml</href></Link></NetworkLink>");
  add_document("files/b.kml", -120.4, "");
  const Zone zone = load_zones("[[zone]]\nid = 'a'\nfile = 'a.kmz'").zones.at(0);
  ASSERT_EQ(zone.polygons.size(), 2);
  EXPECT_DOUBLE_EQ(zone.polygons[0][0][0].longitude_deg, -120.6);
  EXPECT_DOUBLE_EQ(zone.polygons[1][0][0].longitude_deg, -120.4);
}

TEST_F(ZoneTableTest, RefusesAnArcGisResponseThatWouldLoseAFeature) {
  const std::string rings = "[[[-120.5, 40.5], [-120.5, 40.6], [-120.4, 40.5], [-120.5, 40.5]]]";
  const auto format_esri_json = [&](const std::string& second_type, bool is_cut_off) {
    return fmt::format(
        R"({{"geometryType": "esriGeometryPolygon", "spatialReference": {{"wkid": 4326}},
            "fields": [], "features": [{{"attributes": {{}}, "geometry": {{"rings": {0}}}}},
            {{"attributes": {{}}, "geometry": {{"{1}": {0}}}}}], "exceededTransferLimit": {2}}})",
        rings, second_type, is_cut_off);
  };
  const auto load_zone = [&](const std::string& text) {
    directory.write_file("zone.json", text);
    return load_zones("[[zone]]\nid = 'a'\nfile = 'zone.json'").zones.at(0);
  };
  EXPECT_EQ(load_zone(format_esri_json("rings", false)).polygons.size(), 2);
  EXPECT_THAT([&] { load_zone(format_esri_json("curveRings", false)); },
              ThrowsMessage<InputError>(HasSubstr("returnTrueCurves=false")));
  for (const std::string& text : {format_esri_json("rings", true),
                                  fmt::format(R"({{"type": "FeatureCollection", "features": [{}],
                        "properties": {{"exceededTransferLimit": true}}}})",
                                              format_feature("A", square))}) {
    EXPECT_THAT([&] { load_zone(text); }, ThrowsMessage<InputError>(HasSubstr("omitted features")));
  }
}

TEST_F(ZoneTableTest, RadioWithAnOriginStartsWithoutThePerimeterFile) {
  std::filesystem::remove(directory.get_path() / "perimeter.geojson");
  const Scenario scenario = load_scenario_without_tracks(
      write_scenario_file(), {"origin.latitude_deg=40.5", "origin.longitude_deg=-120.5"}, 14);
  EXPECT_THAT(scenario.warnings, testing::ElementsAre(HasSubstr("the map omits this file")));
}

}  // namespace
}  // namespace ridgeline
