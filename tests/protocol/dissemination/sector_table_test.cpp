#include <gmock/gmock.h>

#include <random>
#include <set>

#include "protocol/dissemination/gossip_radio.hpp"
#include "protocol/dissemination/sector_layout.hpp"
#include "protocol/wire/decoding_cache.hpp"

namespace ridgeline::core::gossip {
namespace {

constexpr int radio_count = GossipRadio::radio_count;
constexpr int crew_count = 10;
constexpr int crew_spacing_m = 1000;
/// The first epoch that starts after `GossipRadio::first_round`.
constexpr Epoch first_epoch = 4;

constexpr int get_crew(int subject) { return subject * 7 % crew_count; }

/// Sets the window to the end of the first round of `epoch`, and returns that round's first index.
ReportIndex advance_to_epoch(GossipRadio& radio, Epoch epoch) {
  const ReportIndex begin = ReportIndex{4} * (epoch + 2) * radio_count;
  radio.advance_to(begin + radio_count - 1);
  return begin;
}

/// Stores the tracks of the round before `begin`, with crews along a line.
void store_crews(GossipRadio& radio, ReportIndex begin, int (*find_crew)(int) = get_crew) {
  for (RadioId subject = 0; subject < radio_count; ++subject) {
    radio.table.merge_anchor(subject, radio.make_track(begin - radio_count + subject,
                                                       crew_spacing_m * find_crew(subject)));
    radio.state.window.apply_reports(subject);
  }
}

/// Lets the radio's clock pass the start of `epoch`.
ReportIndex enter_epoch(GossipRadio& radio, Epoch epoch, int (*find_crew)(int) = get_crew) {
  advance_to_epoch(radio, epoch - 1);
  radio.state.sectors.update_table(radio.slicer, false).finish();
  const ReportIndex begin = advance_to_epoch(radio, epoch);
  store_crews(radio, begin, find_crew);
  radio.state.sectors.update_table(radio.slicer, true).finish();
  return begin;
}

SectorTableId get_table_id(const GossipRadio& radio) {
  return radio.state.sectors.get_tables()[0].get_id();
}

void wait_seconds(std::initializer_list<GossipRadio*> radios, float duration_s) {
  for (GossipRadio* radio : radios) {
    radio->state.context.now_cs += to_centiseconds(duration_s);
  }
}

void pass_digest(GossipRadio& sender, GossipRadio& receiver, std::size_t capacity_bytes = 240) {
  ASSERT_TRUE(
      receiver.receive_digest(sender.state.context.own_id, sender.send_digest(capacity_bytes)));
}

/// Exchanges digests once a second, and loses each with the probability `loss`.
void exchange_digests(GossipRadio& first, GossipRadio& second, int duration_s, double loss = 0,
                      std::size_t capacity_bytes = 240) {
  std::mt19937_64 random(1);
  for (int time_s = 0; time_s < duration_s; ++time_s) {
    for (const auto& [sender, receiver] : {std::pair(&first, &second), {&second, &first}}) {
      if (static_cast<double>(random() % 100) < 100 * loss) {
        sender->send_digest(capacity_bytes);
      } else {
        pass_digest(*sender, *receiver, capacity_bytes);
      }
    }
    wait_seconds({&first, &second}, 1);
  }
}

/// The author of `first_epoch` has just published a table, which its neighbor lacks.
class SectorExchangeTest : public testing::Test {
 protected:
  static constexpr RadioId author_id = select_author(first_epoch, radio_count);
  static constexpr RadioId neighbor_id = (author_id + 1) % radio_count;

  void SetUp() override {
    enter_epoch(author, first_epoch);
    begin = enter_epoch(neighbor, first_epoch);
  }
  /// The author holds the last round's reports of four crews, which a neighbor has asked for.
  void add_reports(GossipRadio& radio) const {
    for (RadioId subject = 0; subject < radio_count; ++subject) {
      if (get_crew(subject) < 4 && subject != author_id && subject != neighbor_id) {
        radio.state.window.store_report(begin + subject, 0);
        radio.state.window.add_demand(begin + subject, ColumnMask{1} << site_count);
      }
    }
  }
  [[nodiscard]] int count_codewords(const GossipRadio& radio) const {
    int count = 0;
    for (ReportIndex index = begin; index < radio.state.window.get_end(); ++index) {
      count += radio.state.window[index].has_codeword ? 1 : 0;
    }
    return count;
  }

  GossipRadio author{author_id};
  GossipRadio neighbor{neighbor_id};
  ReportIndex begin = 0;
};

TEST(SectorLayoutTest, GivesEachCrewOneSectorInTheOrderOfTheLine) {
  GossipRadio radio(0);
  store_crews(radio, GossipRadio::get_index(0));
  const SectorLayout layout(radio.table);
  std::array<std::set<std::size_t>, crew_count> sectors;
  for (RadioId subject = 0; subject < radio_count; ++subject) {
    sectors.at(get_crew(subject)).insert(layout.find_sector(subject));
  }
  std::vector<std::size_t> order;
  for (const auto& crew_sectors : sectors) {
    ASSERT_EQ(crew_sectors.size(), 1);
    order.push_back(*crew_sectors.begin());
  }
  EXPECT_TRUE(std::ranges::adjacent_find(order, std::greater_equal{}) == order.end() ||
              std::ranges::adjacent_find(order, std::less_equal{}) == order.end())
      << testing::PrintToString(order);
}

TEST(SectorLayoutTest, PutsSubjectsWithoutTrackIntoASectorOfTheirOwn) {
  GossipRadio radio(0);
  EXPECT_EQ(SectorLayout(radio.table).find_sector(5), sector_count - 1);
  for (RadioId subject = 0; subject < 100; ++subject) {
    radio.store_track(subject, 1, 100 * subject);
  }
  const SectorLayout layout(radio.table);
  for (RadioId subject = 0; subject < radio_count; ++subject) {
    EXPECT_EQ(layout.find_sector(subject) == sector_count - 1, subject >= 100) << subject;
  }
}

TEST_F(SectorExchangeTest, OnlyTheAuthorOfTheEpochPublishes) {
  EXPECT_EQ(get_table_id(author).epoch, first_epoch);
  EXPECT_EQ(get_table_id(neighbor).epoch, -1);
}

TEST_F(SectorExchangeTest, NoTableIsPublishedIfNoFrameHoldsAChunk) {
  Provisioning provisioning = GossipRadio::make_own_provisioning(author_id);
  provisioning.radio.max_payload_bytes = 44;
  GossipRadio radio(provisioning);
  enter_epoch(radio, first_epoch);
  EXPECT_EQ(get_table_id(radio).epoch, -1);
}

TEST_F(SectorExchangeTest, TableCrossesALossyLinkInSmallFramesAndThenCausesNoTraffic) {
  exchange_digests(author, neighbor, 60, 0.4, 58);
  EXPECT_EQ(get_table_id(neighbor), get_table_id(author));
  EXPECT_EQ(author.scan_demand(10), 0);
  EXPECT_EQ(neighbor.scan_demand(10), 0);
}

TEST_F(SectorExchangeTest, TableShortensTheNamesOfCrewsToAThird) {
  exchange_digests(author, neighbor, 20);
  GossipRadio outsider(neighbor_id);
  enter_epoch(outsider, first_epoch);
  add_reports(outsider);
  add_reports(author);
  const Body body = author.send_digest();
  constexpr auto control = static_cast<std::size_t>(Purpose::control);
  EXPECT_LT(3 * body.purpose_bytes[control], outsider.send_digest().purpose_bytes[control]);
  ASSERT_TRUE(neighbor.receive_digest(author_id, body));
  EXPECT_GT(count_codewords(author), 150);
  EXPECT_EQ(count_codewords(neighbor), count_codewords(author));
}

TEST_F(SectorExchangeTest, RadioWithoutTheTableAsksAndGetsBitmapsThatItCanDecode) {
  wait_seconds({&author, &neighbor}, 10);
  add_reports(author);
  pass_digest(author, neighbor);
  EXPECT_TRUE(neighbor.digest.is_table_unknown);
  EXPECT_EQ(count_codewords(neighbor), 0);
  EXPECT_GE(neighbor.scan_demand(2), 1);

  pass_digest(neighbor, author);
  pass_digest(author, neighbor);
  EXPECT_FALSE(neighbor.digest.sector_table);
  EXPECT_GT(neighbor.digest.chunks.size(), 0);
}

TEST_F(SectorExchangeTest, BitmapThatIsIndependentOfPositionsUsesNoTable) {
  wait_seconds({&author}, 10);
  std::mt19937_64 random(1);
  for (RadioId subject = 0; subject < radio_count; ++subject) {
    if (random() % 2 == 0) {
      author.state.window.store_report(begin + subject, 0);
      author.state.window.add_demand(begin + subject, ColumnMask{1} << site_count);
    }
  }
  author.send_digest();
  ASSERT_GT(author.digest.bitmap_size, 100);
  EXPECT_FALSE(author.digest.sector_table);
}

TEST_F(SectorExchangeTest, RequestsEndWhenNoHolderIsHeard) {
  pass_digest(author, neighbor);
  ASSERT_GE(neighbor.scan_demand(5), 1);
  wait_seconds({&neighbor}, 20);
  EXPECT_EQ(neighbor.scan_demand(), 0);
}

TEST_F(SectorExchangeTest, NewerTableReplacesTheOlderOneAfterAMerge) {
  GossipRadio other_author(select_author(first_epoch + 1, radio_count));
  enter_epoch(other_author, first_epoch + 1);
  begin = enter_epoch(author, first_epoch + 1);
  add_reports(other_author);
  wait_seconds({&author, &other_author}, 10);
  exchange_digests(author, other_author, 10);
  EXPECT_EQ(get_table_id(author).epoch, first_epoch + 1);
  EXPECT_EQ(get_table_id(author), get_table_id(other_author));
}

TEST_F(SectorExchangeTest, AuthorReplacesATableOnlyIfTheCrewsHaveMixed) {
  constexpr Epoch epoch = first_epoch + 5;
  for (const bool has_mixed : {false, true}) {
    GossipRadio first_author(author_id);
    GossipRadio next_author(select_author(epoch, radio_count));
    enter_epoch(first_author, first_epoch);
    enter_epoch(next_author, first_epoch);
    exchange_digests(first_author, next_author, 10);
    enter_epoch(next_author, epoch,
                has_mixed ? +[](int subject) { return subject / 40; } : get_crew);
    EXPECT_EQ(get_table_id(next_author).epoch, has_mixed ? epoch : first_epoch);
  }
}

TEST_F(SectorExchangeTest, TableOfTheCycleBeforeLastIsNotUsed) {
  begin = enter_epoch(author, 2 * cycle_epoch_count - 1);
  add_reports(author);
  author.send_digest();
  EXPECT_TRUE(author.digest.sector_table);
  begin = enter_epoch(author, 2 * cycle_epoch_count);
  add_reports(author);
  author.send_digest();
  EXPECT_FALSE(author.digest.sector_table);
}

TEST_F(SectorExchangeTest, TwoTablesOfOneEpochGiveNoWrongCodewordAndConverge) {
  GossipRadio twin(author_id);
  enter_epoch(twin, first_epoch, [](int subject) { return subject / 40; });
  ASSERT_NE(get_table_id(twin), get_table_id(author));
  exchange_digests(twin, neighbor, 20);
  wait_seconds({&author}, 20);
  std::set<bool> payload_kinds;
  for (const bool is_plain : {false, true}) {
    add_reports(author);
    author.state.lagging_columns = is_plain ? ~ColumnMask{0} : 0;
    author.state.comparator.postpone_checksum();
    const Body body = author.send_digest();
    payload_kinds.insert(author.digest.is_plain);
    neighbor.receive_digest(author_id, body);
    EXPECT_EQ(count_codewords(neighbor), 0);
  }
  EXPECT_EQ(payload_kinds.size(), 2);
  exchange_digests(author, neighbor, 10);
  EXPECT_EQ(get_table_id(neighbor), get_table_id(author));
}

TEST_F(SectorExchangeTest, DecodingCacheRespectsTheTablesOfEachRadio) {
  wait_seconds({&author}, 10);
  add_reports(author);
  const Body body = author.send_digest();
  DecodingCache cache;
  for (GossipRadio* radio : {&neighbor, &author, &neighbor, &author}) {
    std::optional<Codeword> codeword;
    radio->digest.reset(radio->state.window.get_end(), author_id);
    const Digest* digest =
        cache.decode_digest(radio->state.codec, body.get_bytes(), codeword, radio->digest);
    ASSERT_NE(digest, nullptr);
    EXPECT_EQ(digest->entries.empty(), radio == &neighbor);
  }
}

}  // namespace
}  // namespace ridgeline::core::gossip
