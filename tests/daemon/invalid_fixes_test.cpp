#include "daemon/invalid_fixes.hpp"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

TEST(InvalidFixesTest, EachSentenceMarksAndReleasesOnlyItsOwnPosition) {
  for (const auto& [invalid, valid] :
       {std::pair{"$GPRMC,1,V,3930.0,N,12100.0,W,0,0,140824,,*00", "$GPRMC,1,A,3930.0,N,12100.0,W"},
        {"$GNRMC,1,A,3930.0,N,12100.0,W,0,0,1,,,S", "$GNRMC,1,A,3930.0,N,12100.0,W,0,0,1,3,E,A,V"},
        {"$GPGGA,1,3930.0,N,12100.0,W,0,04", "$GPGGA,1,3930.0,N,12100.0,W,2,04"},
        {"$GPGLL,3930.0,N,12100.0,W,1,V\r", "$GPGLL,3930.0,N,12100.0,W,1,A,D"},
        {"$GNGNS,1,3930.0,N,12100.0,W,SS,08", "$GNGNS,1,3930.0,N,12100.0,W,NA,08"}}) {
    InvalidFixes fixes;
    fixes.add_sentence(invalid);
    EXPECT_TRUE(fixes.contains({39.5, -121})) << invalid;
    EXPECT_FALSE(fixes.contains({39.5001, -121})) << invalid;
    fixes.add_sentence(valid);
    EXPECT_FALSE(fixes.contains({39.5, -121})) << valid;
  }
}

TEST(InvalidFixesTest, AnotherTalkerReleasesAPositionOnlyInALaterEpoch) {
  InvalidFixes fixes;
  fixes.add_sentence("$GPRMC,1,V,3930.0,N,12100.0,W");
  for (const char* sentence : {"$GNRMC,1,A,3930.0,N,12100.0,W", "$GNGGA,2,3930.0,N,12100.0,W,1,08",
                               "$GNRMC,2,A,3930.1,N,12100.0,W"}) {
    fixes.add_sentence(sentence);
    EXPECT_TRUE(fixes.contains({39.5, -121})) << sentence;
  }
  fixes.add_sentence("$GNRMC,3,A,3930.0,N,12100.0,W");
  EXPECT_FALSE(fixes.contains({39.5, -121}));
}

}  // namespace
}  // namespace ridgeline
