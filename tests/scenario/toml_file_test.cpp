#include "scenario/scenario.hpp"
#include "scenario/toml_depth.hpp"
#include "support/input_error_matcher.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

const std::string valid_text = "duration_s = 60\ngenerator.radio_count = 2\n";

std::string repeat_text(std::string_view text, std::size_t count) {
  std::string result;
  for (std::size_t index = 0; index < count; ++index) {
    result += text;
  }
  return result;
}

Scenario load_text(const std::string& text, const std::vector<std::string>& overrides = {}) {
  return load_scenario(TemporaryDirectory().write_file("s.toml", text), overrides);
}

TEST(TomlFile, RefusesAKeyWithTooManyParts) {
  const std::string key = repeat_text("a.", 40'000) + "a";
  for (const std::string& line :
       {key + " = 1", "[" + key + "]", "[[" + key + "]]", "x = {" + key + " = 1}",
        repeat_text(R"("=\"#" . '\'.)", 20'000) + "a = 1",
        R"(x = ["""a"""", '''b'''', "", {)" + key + " = 1}]"}) {
    EXPECT_THAT([&] { load_text(valid_text + line); },
                throws_input_error("s.toml:3: a key exceeds the limit of 16 dotted parts"))
        << line.substr(0, 40);
  }
  EXPECT_THAT([&] { load_text(valid_text, {key + "=1"}); }, throws_input_error("16 dotted parts"));
  EXPECT_THAT([&] { load_text(valid_text, {"seed={" + key + "=1}"}); },
              throws_input_error("expected an integer"));
}

TEST(TomlFile, CountsNoDotsInCommentsStringsOrOtherValues) {
  const std::string dots(100, '.');
  EXPECT_EQ(find_overlong_key("# " + dots + "\na = '" + dots + "'\nb = \"\"\"\n\"" + dots +
                              "\"\"\"\nc = [" + repeat_text("1.5, ", 100) + "]\n" +
                              repeat_text("a.", max_key_part_count - 1) + "a = 1.5"),
            std::nullopt);
}

TEST(TomlFile, RefusesDeepNestingWithoutAStackOverflow) {
  const std::string level = "{" + repeat_text("a.", max_key_part_count - 1) + "a=";
  for (const std::string& value : {repeat_text("[", 40'000), repeat_text(level, 1'000),
                                   repeat_text(level, 250) + "1" + repeat_text("}", 250)}) {
    const std::string assignment = "seed=" + value;
    EXPECT_THROW(load_text(valid_text + assignment), InputError);
    EXPECT_THROW(load_text(valid_text, {assignment}), InputError);
  }
}

TEST(TomlFile, SaysThatAQuotedNumberIsAString) {
  EXPECT_THAT([] { load_text("duration_s = '60'"); },
              throws_input_error("expected an integer from 1 to 3456000, not a string"));
}

TEST(TomlFile, ReadsUtf16WithAByteOrderMark) {
  std::string text = "\xFF\xFE";
  for (const char character : valid_text) {
    text += {character, '\0'};
  }
  EXPECT_EQ(load_text(text).duration_s, 60);
}

}  // namespace
}  // namespace ridgeline
