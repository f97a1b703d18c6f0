#include "scenario/roster.hpp"

#include <bit>

#include "scenario/text_file.hpp"
#include "support/input_error_matcher.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

Roster parse_roster(const std::string& text) {
  std::vector<std::string> warnings;
  Roster roster = read_roster(TemporaryDirectory().write_file("roster.csv", text), 3, warnings);
  EXPECT_THAT(warnings, testing::IsEmpty());
  return roster;
}

TEST(Roster, ReadsQuotedTextAndLeavesUnlistedRadiosEmpty) {
  const Roster expected = {{"Núñez; José", "", "<b>\"Saw\"</b>"}, {}, {"two lines", "", "007"}};
  EXPECT_EQ(parse_roster("Roster\nName;RADIO;Role\n\"two\nlines\";2;007\n"
                         "\"Núñez; José\";0;\"<b>\"\"Saw\"\"</b>\"\n"),
            expected);
}

std::string encode_utf16(std::u16string_view text, std::endian byte_order) {
  std::string bytes;
  for (const char16_t unit : text) {
    const std::string pair = {static_cast<char>(unit >> 8U), static_cast<char>(unit)};
    bytes += byte_order == std::endian::big ? pair : std::string(pair.rbegin(), pair.rend());
  }
  return bytes;
}

TEST(Roster, ReadsUtf16InBothByteOrders) {
  const Roster expected = {{"Núñez O’Neil", "", ""}, {}, {}};
  const std::u16string text = u"\uFEFFradio\tname\r\n0\tNúñez O’Neil\r\n";
  EXPECT_EQ(parse_roster(encode_utf16(text, std::endian::little)), expected);
  EXPECT_EQ(parse_roster(encode_utf16(text, std::endian::big)), expected);
}

TEST(Roster, RefusesANameThatIsNotUtf8InsteadOfGuessingItsCodePage) {
  // "Łukasz" in Windows-1250, and "£ukasz" in Windows-1252.
  EXPECT_THAT(
      [] { parse_roster("radio;name\r\n0;\xA3ukasz\r\n"); },
      throws_input_error("roster.csv:2: name = \"\\xa3ukasz\": not UTF-8, and the file does "
                         "not state its encoding; save it as \"CSV UTF-8\""));
  EXPECT_THAT([] { parse_roster("\uFEFFradio,name\n1,Jos\xE9\n"); },
              throws_input_error("roster.csv:2: name = \"Jos\\xe9\": not UTF-8"));
}

TEST(Roster, TextOutsideTheUsedCellsDoesNotAffectTheEncoding) {
  const Roster expected = {{"José", "", ""}, {}, {}};
  EXPECT_EQ(parse_roster("\xC9quipe 1\nradio,name,note\n0,José,5\xB0\n"), expected);
}

TEST(Roster, ReadsACharacterThatSpansTwoBlocks) {
  constexpr std::size_t block_size_bytes = 1U << 20U;
  const Roster expected = {{"🚒", "", ""}, {}, {}};
  std::string utf8_text = "radio,name\n";
  utf8_text.resize(block_size_bytes - 3, '\n');
  EXPECT_EQ(parse_roster(utf8_text + "0,🚒\n"), expected);
  std::u16string utf16_text = u"\uFEFFradio,name\n";
  utf16_text.resize(block_size_bytes / 2 - 3, u'\n');
  EXPECT_EQ(parse_roster(encode_utf16(utf16_text + u"0,🚒\n", std::endian::little)), expected);
}

TEST(Roster, NamesTheLineOfEachError) {
  const auto expect_error = [](const std::string& rows, const std::string& message) {
    EXPECT_THAT([&] { parse_roster("radio,name\n" + rows); }, throws_input_error(message));
  };
  expect_error("3,A\n", "roster.csv:2: radio = \"3\": expected an integer from 0 to 2");
  expect_error("n/a,A\n", "radio = \"n/a\": expected an integer from 0 to 2");
  expect_error("1,A\n1,B\n", "roster.csv:3: radio = \"1\": line 2 lists this radio differently");
  expect_error("0,A\n1,\x81\n", "roster.csv:3: name = \"\\x81\": not UTF-8");
  expect_error("1,Doe, Pat\n", "quote cells that contain ','");
  expect_error("1," + std::string(257, 'x'), "limit of 256 bytes");
}

TEST(Roster, RefusesAnUnclosedQuoteInsteadOfMergingRows) {
  for (const std::string rows : {
           "0,\"Alex,Crew 1\n1,Robin,Crew 1\n2,\"Casey\",Crew 2\n",
           "0,\"Alex,Crew 1\n1,Robin,Crew 1\n2,Casey\",Crew 2\n",
           "0,\"Alex,Crew 1\n\"1\",\"Robin\",\"Crew 1\"\n",
           "0,Alex,\"\n1,Robin,\"\n",
           "0,\"Alex\n1,Robin\"\n",
           "0,\"Alex,Crew 1\n1,Robin,Crew 1\n",
       }) {
    EXPECT_THAT([&] { parse_roster("radio,name,crew\n" + rows); },
                throws_input_error("roster.csv:2: a quoted cell has no closing quote"))
        << rows;
  }
}

TEST(Roster, ReadsLineBreaksAndNicknamesInQuotes) {
  const Roster expected = {{"Doe, Pat", "Crew 1", ""}, {"Bud Smith", "", ""}, {}};
  EXPECT_EQ(parse_roster("radio,name,crew\n0,\"Doe,\nPat\" ,\"Crew\n1\"\n1,\"Bud\" Smith\n"),
            expected);
}

TEST(Roster, SkipsARowWithoutARadioAndWarns) {
  TemporaryDirectory directory;
  std::vector<std::string> warnings;
  const Roster expected = {{"A", "X", ""}, {}, {"C", "X", ""}};
  EXPECT_EQ(read_roster(directory.write_file("roster.csv", "radio,name,crew\n0,A,X\n,B,X\n2,C,X\n"),
                        3, warnings),
            expected);
  EXPECT_THAT(warnings,
              testing::ElementsAre(testing::EndsWith(
                  "roster.csv:3: the row with name = \"B\" has no radio and is skipped")));
}

TEST(Roster, ReadsAndWritesKindsAndSurveyedPositions) {
  const Roster roster = parse_roster(
      "radio,name,Kind,Surveyed latitude (deg),surveyed_longitude_deg\n"
      "0,A,Foot\n1,B,aircraft\n2,C,,39.5012345,-121\n");
  EXPECT_EQ(roster[0].kind, RadioKind::foot);
  EXPECT_EQ(roster[1].kind, RadioKind::aircraft);
  EXPECT_EQ(roster[1].surveyed_position, std::nullopt);
  EXPECT_EQ(roster[2].kind, RadioKind::unspecified);
  EXPECT_EQ(roster[2].surveyed_position, (GeodeticPosition{39.5012345, -121}));
  std::ostringstream stream;
  write_roster(roster, stream);
  EXPECT_EQ(parse_roster(stream.str()), roster);
}

TEST(Roster, WarnsOfAnUnknownKind) {
  TemporaryDirectory directory;
  std::vector<std::string> warnings;
  const auto path = directory.write_file("roster.csv", "radio,name,kind\n0,A,Engine\n");
  EXPECT_EQ(read_roster(path, 1, warnings)[0].kind, RadioKind::unspecified);
  EXPECT_THAT(warnings, testing::ElementsAre(testing::HasSubstr(":2: kind = \"Engine\" is not")));
}

TEST(Roster, RefusesAnIncompleteOrImpossibleSurveyedPosition) {
  for (const std::string cells : {"-121,39.5", ",-121", "nan,0"}) {
    EXPECT_THAT(
        [&] {
          parse_roster("radio,name,surveyed_latitude_deg,surveyed_longitude_deg\n0,A," + cells);
        },
        testing::ThrowsMessage<InputError>(testing::HasSubstr("surveyed_latitude_deg")));
  }
}

TEST(Roster, WritesFormulasAsText) {
  const Roster roster = {{"=1+1", "a,\"b\"", "-"}};
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "roster.csv";
  write_text_file(path, [&](std::ostream& stream) { write_roster(roster, stream); });
  std::vector<std::string> warnings;
  EXPECT_EQ(read_roster(path, 1, warnings), roster);
  EXPECT_THAT(read_text_file(path, 1), testing::HasSubstr("0,\" =1+1\","));
}

}  // namespace
}  // namespace ridgeline
