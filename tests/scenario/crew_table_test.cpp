#include "scenario/incident/crew_table.hpp"

#include "scenario/incident/coordinates.hpp"
#include "support/input_error_matcher.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

TEST(Coordinates, AllNotationsGiveTheSamePosition) {
  for (const std::string_view text :
       {"39.51, -121.025", "39.51 -121.025", "39.51N 121.025W", "N39 30.6 W121 01.5",
        "N 39° 30.600' / W 121° 01.500'", "39°30'36\"N 121°1'30\"W", "39 30 36 n, 121 1 30 w",
        "39° 30.6′ N, 121° 1.5′ W", "N39,51 W121,025", "W121.025, N39.51", "39 30.6, -121 1.5",
        "39.51, \u2212121.025", "3.951E+01, -1.21025E+02", "N39\u00A030.6 W121\u00A01.5",
        "10S FJ 69791 75235", "10S FJ 69 791 75 235", "10 S FJ 69791 75235"}) {
    SCOPED_TRACE(text);
    EXPECT_LT(get_geodesic_distance_m(parse_position(text).value_or(GeodeticPosition{}),
                                      {39.51, -121.025}),
              2);
  }
}

TEST(Coordinates, OtherTextIsNoPosition) {
  for (const std::string_view text : {"", "DP 9", "39 30", "39.5", "95.0, 10.0", "N39 75 W121 0",
                                      "39-30.6N, 121-01.5W", "nan, nan", "N39.5, N12.1", "10S"}) {
    EXPECT_FALSE(parse_position(text)) << text;
  }
}

class CrewTable : public testing::Test {
 protected:
  std::vector<Crew> read_text(std::string_view text) {
    return read_crew_table(directory.write_file("crews.csv", text), locator, {}, warnings);
  }
  std::vector<Crew> read_rows(const std::string& rows) {
    return read_text("crew,division,head_count,location,movement\n" + rows);
  }

  TemporaryDirectory directory;
  const Locator locator{{39.5, -121},
                        {{GeometryKind::point, "", "ICP", {{39.5, -121}}},
                         {GeometryKind::point, "", "DP-1", {{39.51, -121}}},
                         {GeometryKind::point, "", "DP-11", {{39.52, -121}}},
                         {GeometryKind::point, "", "DP-1.1", {{39.53, -121}}}}};
  std::vector<std::string> warnings;
};

TEST_F(CrewTable, ReadsAnAssignmentListAsASpreadsheetSavesIt) {
  const std::vector<Crew> crews = read_text(
      "\xEF\xBB\xBFJuniper Fire, day shift;;;;\r\n\r\n"
      "Division/Group;Resource Identifier;Name;# of Persons;Reporting Location\r\n"
      "Div A;Søren's crew;Lee;20,0;dp\u00A01\r\n"
      "Night shift;;;;\r\n"
      "div a;E-41;Kim;4;DP-11\r\n"
      "Div A;E-42;Roy;0;DP-11\r\n"
      ";Total;;24;\r\n");
  ASSERT_EQ(crews.size(), 2U);
  EXPECT_EQ(crews[0].name, "Søren's crew");
  EXPECT_EQ(crews[0].head_count, 20U);
  EXPECT_NEAR(crews[0].location_m.north, 1110, 1);
  EXPECT_NEAR(crews[1].location_m.north, 2220, 1);
  EXPECT_EQ(crews[1].division, "Div A");
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("crews.csv:5:"), HasSubstr("\"E-42\" has no people"),
                                    HasSubstr("\"Total\" is not a crew")));
}

TEST_F(CrewTable, CoordinateColumnsPrecedeTheLocation) {
  const std::vector<Crew> crews = read_text(
      "crew;division;people;location;Lat;Long\nA;A;5;The "
      "saddle;39,510;-121,000\nTotal;;5;;39,510;-121,000\n");
  EXPECT_EQ(crews.size(), 1U);
  EXPECT_NEAR(crews.at(0).location_m.north, 1110, 1);
  EXPECT_NEAR(crews.at(0).location_m.east, 0, 1);
}

TEST_F(CrewTable, MovementFollowsFromHeadCountAndLocationUnlessStated) {
  const auto has_movement = [](CrewMovement movement) { return Field(&Crew::movement, movement); };
  EXPECT_THAT(read_rows("a,A,8,DP-1\nb,A,7,DP-1\nc,A,2,DP-1\nd,,30,ICP\ne,,1,DP-1,Lookout\n"),
              ElementsAre(has_movement(CrewMovement::crew), has_movement(CrewMovement::engine),
                          has_movement(CrewMovement::supervisor), has_movement(CrewMovement::camp),
                          has_movement(CrewMovement::lookout)));
}

TEST_F(CrewTable, SimilarTextDoesNotMisplaceACrew) {
  for (const char* location :
       {"N39 30'.600 W121 00'.000", "39°30′.6N 121°00′.0W", "39°.51N 121°W"}) {
    EXPECT_NEAR(read_rows(std::string("a,A,5,") + location).at(0).location_m.north, 1110, 1);
  }
  EXPECT_THAT([&] { read_rows("a,A,5,10S FK 69791 235"); },
              throws_input_error("equally many digits"));
  const Locator other_locator({39.5, -121}, {{GeometryKind::point, "", "DP-15", {{39.5, -121}}}});
  EXPECT_THAT([&] { return other_locator.locate_m("DP 1.5"); },
              throws_input_error("\"DP-15\" has the same digits"));
}

TEST_F(CrewTable, SkipsATotalWhoseLabelIsInTheLocationColumn) {
  EXPECT_EQ(read_text("Location,Crew,Division,People\nDP-1,a,A,3\nTotal,,,3\n").size(), 1U);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("crews.csv:3:")));
}

TEST_F(CrewTable, InvalidRowsNameTheLineAndTheCause) {
  for (const auto& test_case : std::vector<std::pair<std::string, std::string>>{
           {"", "expected at least one row"},
           {"a,A,5,DP-7\n", R"(crews.csv:2: location = "DP-7": expected coordinates)"},
           {"a,A,5,\n", R"(crews.csv:2: location = "": expected coordinates)"},
           {"a,A,5,dp11\n", R"(ambiguous between the points "DP-11" and "DP-1.1")"},
           {"a,A,5,39.5 121.0\n", "south and west have a minus sign"},
           {"a,A,4.5,DP-1\n", R"(head_count = "4.5": expected an integer)"},
           {"a,A,,DP-1\n", R"(head_count = "": expected an integer)"},
           {",A,5,DP-1\n", R"(crew = "": expected 1 to 250 bytes)"},
           {"a,A,5,DP-1\nb,,5,DP-1\n", "crews.csv:3: division"},
           {"a,A,5,DP-1\na,B,5,DP-1\n", "line 2 has the same name"},
           {"a,A,5,DP-1,flying\n", "expected one of crew, engine"},
           {"a,A,8000,DP-1\nb,A,192,DP-1\n", "the total exceeds 8191 people"}}) {
    EXPECT_THAT([&] { read_rows(test_case.first); }, throws_input_error(test_case.second));
  }
}

}  // namespace
}  // namespace ridgeline
