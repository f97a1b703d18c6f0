#include "protocol/dissemination/site_table.hpp"

#include <gmock/gmock.h>

#include "protocol/dissemination/gossip_radio.hpp"

namespace ridgeline::core::gossip {
namespace {

/// Radio 0 is at the origin, with a crewmate, and has a crew 2 km to each side.
class SiteTableTest : public testing::Test {
 protected:
  static constexpr RadioId crewmate = 1;
  static constexpr RadioId west = 2;
  static constexpr RadioId east = 4;

  void SetUp() override {
    radio.store_track(0, 1);
    radio.add_neighbor(crewmate, 20);
    radio.add_neighbor(west, -2000);
    radio.add_neighbor(west + 1, -2030);
    radio.add_neighbor(east, 2000);
    first_sites = radio.update_sites();
  }

  GossipRadio radio{0};
  SiteTable& sites = radio.state.sites;
  ColumnMask first_sites = 0;
};

TEST_F(SiteTableTest, NearbyNeighborsShareASite) {
  EXPECT_EQ(std::popcount(sites.get_sites()), 3);
  EXPECT_EQ(sites.get_neighbor_count(), 4);
}

TEST_F(SiteTableTest, EachDirectionHasOneFirstSite) {
  EXPECT_EQ(std::popcount(first_sites), 2);
  EXPECT_EQ(radio.update_sites(), 0U);
}

TEST_F(SiteTableTest, FrameFromOneSideDoesNotReachTheOther) {
  const ColumnMask beyond_west = sites.find_unreached(west, site_columns, std::nullopt);
  const ColumnMask beyond_east = sites.find_unreached(east, site_columns, std::nullopt);
  EXPECT_EQ(beyond_west | beyond_east, first_sites);
  EXPECT_EQ(beyond_west & beyond_east, 0U);
  EXPECT_EQ(sites.find_unreached(crewmate, site_columns, std::nullopt), 0U);
}

TEST_F(SiteTableTest, CrewmateBehindARidgeReachesOnlyItsOwnSite) {
  EXPECT_EQ(sites.find_unreached(crewmate, site_columns, ReachLevels{}), first_sites);
}

TEST_F(SiteTableTest, SupplierOutweighsALargerSite) {
  const ColumnMask east_site = sites.find_unreached(west, site_columns, std::nullopt);
  const ColumnMask west_site = first_sites & ~east_site;
  EXPECT_LT(sites.get_weight(east_site), sites.get_weight(west_site));
  for (int count = 0; count < 10; ++count) {
    sites.record_supply(east);
  }
  radio.advance_to(GossipRadio::get_index(0, -2));
  radio.update_sites();
  EXPECT_GT(sites.get_weight(east_site), sites.get_weight(west_site));
}

TEST_F(SiteTableTest, SilentNeighborsExpire) {
  radio.advance_to(GossipRadio::get_index(0, -20));
  sites.record_frame(east, 20);
  radio.update_sites();
  EXPECT_EQ(sites.get_neighbor_count(), 1);
  EXPECT_EQ(std::popcount(sites.get_sites()), 1);
}

}  // namespace
}  // namespace ridgeline::core::gossip
