#include "sweep/axis.hpp"

#include <gmock/gmock.h>

#include "support/input_error_matcher.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;

TEST(SweepAxis, ExpandsRangesInclusivelyWithoutRoundingErrors) {
  EXPECT_THAT(parse_sweep_axis("a=0:0.3:0.1").values, ElementsAre("0", "0.1", "0.2", "0.3"));
  EXPECT_THAT(parse_sweep_axis("a=0.3:0:-0.1").values, ElementsAre("0.3", "0.2", "0.1", "0"));
  EXPECT_THAT(parse_sweep_axis("a=-2:3:2").values, ElementsAre("-2", "0", "2"));
}

TEST(SweepAxis, KeepsEveryDigitOfALongSeed) {
  EXPECT_THAT(parse_sweep_axis("seed=9223372036854775806:9223372036854775807").values,
              ElementsAre("9223372036854775806", "9223372036854775807"));
}

TEST(SweepAxis, MixesValuesAndRanges) {
  const SweepAxis axis = parse_sweep_axis(" seed = 7, 101:103 ,9");
  EXPECT_EQ(axis.key, "seed");
  EXPECT_THAT(axis.values, ElementsAre("7", "101", "102", "103", "9"));
}

TEST(SweepAxis, KeepsSeparatorsInsideArraysAndStrings) {
  EXPECT_THAT(parse_sweep_axis(R"(a=[30,20],[10],"x:y,z")").values,
              ElementsAre("[30,20]", "[10]", R"("x:y,z")"));
}

TEST(SweepAxis, NamesTheCauseOfEachError) {
  for (const auto& error_case : {std::pair{"seed", "expected KEY="},
                                 {"=1", "expected KEY="},
                                 {"seed=1,,2", "is empty"},
                                 {"seed=1:x", "is not START:STOP"},
                                 {"seed=1:2:3:4", "is not START:STOP"},
                                 {"seed=5:1", "never reaches 1"},
                                 {"seed=1:5:0", "never reaches 5"},
                                 {"seed=1:1e18", "exceeds the limit"}}) {
    EXPECT_THAT([&] { parse_sweep_axis(error_case.first); }, throws_input_error(error_case.second));
  }
}

}  // namespace
}  // namespace ridgeline
