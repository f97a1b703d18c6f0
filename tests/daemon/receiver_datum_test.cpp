#include "daemon/receiver_datum.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace ridgeline {
namespace {

std::optional<double> find_offset_m(std::string_view sentence, std::string_view report_name = "") {
  ReceiverDatum datum;
  datum.add_sentence(sentence);
  datum.add_report(1, report_name);
  return datum.find_offset_m();
}

TEST(ReceiverDatumTest, GeocentricDatumsHaveNoOffset) {
  for (const char* sentence : {"", "$PGRMM,WGS 84*06", "$PGRMM,NAD83*29", "$GPDTM,W84,C*52",
                               "$GNDTM,P90,,0.0,N,0.0,E,0.0,W84", "$GPDTM,,,,,,,,"}) {
    EXPECT_EQ(find_offset_m(sentence), 0) << sentence;
  }
  EXPECT_EQ(find_offset_m("", "WGS84"), 0);
}

TEST(ReceiverDatumTest, AnotherDatumHasItsStatedOffsetOrAnUnknownOne) {
  EXPECT_NEAR(find_offset_m("$GPDTM,999,,0.03,S,0.04,E,0,W84", "User Defined").value_or(0), 93, 1);
  EXPECT_EQ(find_offset_m("$GPDTM,999,,,,,,,W84"), std::nullopt);
  EXPECT_EQ(find_offset_m("$PGRMM,NAD27 CONUS*00"), std::nullopt);
  EXPECT_EQ(find_offset_m("", "Tokyo Mean"), std::nullopt);
}

TEST(ReceiverDatumTest, ADatumEndsWithAnotherOrAfterAMinuteOfFixes) {
  ReceiverDatum datum;
  datum.add_sentence("$PGRMM,NAD27 CONUS");
  for (int unix_s = 1; unix_s <= 60; ++unix_s) {
    datum.add_report(unix_s, "");
    datum.add_report(unix_s, "");
    EXPECT_EQ(datum.find_offset_m().has_value(), unix_s == 60);
  }
  datum.add_sentence("$PGRMM,NAD27 CONUS");
  datum.add_sentence("$PGRMM,WGS 84");
  EXPECT_EQ(datum.find_offset_m(), 0);
}

TEST(ExpectedFailureDatumTest, FixBeforeTheFirstStatementOfALocalDatumHasNoZeroOffset) {
  ReceiverDatum datum;
  datum.add_report(1, "");
  // `GpsdClient` makes no sample of the first second.
  datum.add_report(2, "");
  const std::optional<double> first_offset_m = datum.find_offset_m();
  datum.add_sentence("$PGRMM,NAD27 CONUS");
  EXPECT_EQ(datum.find_offset_m(), std::nullopt);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(first_offset_m, std::nullopt), "first_offset_m");
}

}  // namespace
}  // namespace ridgeline
