#include "scoring/connectivity.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "scoring/link_search.hpp"
#include "scoring/scripted_incident.hpp"

namespace ridgeline {
namespace {

/// Returns the number of scored entries in the next second.
std::uint64_t count_scored_entries(ScriptedIncident& incident) {
  const std::uint64_t previous_count = incident.get_report().scored_entry_count;
  incident.run_until(incident.get_time_s() + 1);
  return incident.get_report().scored_entry_count - previous_count;
}

bool is_chain_link(RadioId first, RadioId second) { return second == first + 1; }

TEST(ScoredPairsTest, LinkLimitsAreInclusive) {
  EXPECT_TRUE(is_scored_link(3, 0.30));
  EXPECT_FALSE(is_scored_link(2.99, 0.30));
  EXPECT_FALSE(is_scored_link(3, 0.31));
}

TEST(ScoredPairsTest, RadioIsSettled120SecondsAfterEachInterruption) {
  for (const auto& [begin, end] :
       {std::pair(RadioEvent::crash, RadioEvent::boot),
        std::pair(RadioEvent::pause, RadioEvent::resume),
        std::pair(RadioEvent::gnss_outage_begin, RadioEvent::gnss_outage_end)}) {
    ScriptedIncident incident(3);
    incident.run_until(119);
    EXPECT_EQ(count_scored_entries(incident), 0);
    EXPECT_EQ(count_scored_entries(incident), 6);
    incident.apply_event(2, begin);
    EXPECT_EQ(count_scored_entries(incident), 2);
    incident.apply_event(2, end);
    incident.run_until(122 + 119);
    EXPECT_EQ(count_scored_entries(incident), 2);
    EXPECT_EQ(count_scored_entries(incident), 6);
  }
}

TEST(ScoredPairsTest, PathHasAtMostTenLinks) {
  ScriptedIncident incident(13);
  incident.has_link = is_chain_link;
  incident.run_until(120);
  // The pairs (0, 11), (0, 12) and (1, 12) are too far apart.
  EXPECT_EQ(count_scored_entries(incident), 13 * 12 - 2 * 3);
}

TEST(ScoredPairsTest, OneWayLinkIsTheFirstOfAtMostTenLinksFromASubject) {
  // Radio 1 hears radio 0, and radios 1 to 11 form a chain.
  BitMatrix links(12);
  for (RadioId radio = 1; radio < 11; ++radio) {
    links.set_cell(radio, radio + 1);
    links.set_cell(radio + 1, radio);
  }
  BitMatrix one_way_links(12);
  one_way_links.set_cell(0, 1);
  Connectivity connectivity(12);
  connectivity.add_second(links, {0xfff}, one_way_links);
  for (RadioId observer = 1; observer < 12; ++observer) {
    EXPECT_EQ(test_bit(connectivity.get_scored_subjects(observer), 0), observer <= 10);
  }
  EXPECT_EQ(connectivity.get_scored_subjects(0), RadioSet{0});
}

TEST(ScoredPairsTest, OneSecondWithoutAPathLastsForTheWindow) {
  ScriptedIncident incident(2);
  incident.has_link = [&](RadioId, RadioId) { return incident.get_time_s() != 130; };
  incident.run_until(250);
  EXPECT_EQ(count_scored_entries(incident), 0);
  EXPECT_EQ(count_scored_entries(incident), 2);
}

TEST(ScoredPairsTest, EarlierPathsCountOnlyWhileTheirRadiosAreSettled) {
  ScriptedIncident incident(3);
  incident.has_link = is_chain_link;
  incident.run_until(200);
  incident.has_link = [](RadioId, RadioId) { return true; };
  EXPECT_EQ(count_scored_entries(incident), 6);
  // Radios 0 and 2 have a direct link now, but needed radio 1 within the window.
  incident.apply_event(1, RadioEvent::crash);
  EXPECT_EQ(count_scored_entries(incident), 0);
  incident.run_until(319);
  EXPECT_EQ(count_scored_entries(incident), 0);
  EXPECT_EQ(count_scored_entries(incident), 2);
}

/// Floyd-Warshall over the links between `members`.
std::vector<std::vector<std::size_t>> get_hop_counts(const BitMatrix& links,
                                                     const RadioSet& members,
                                                     std::size_t radio_count) {
  std::vector hops(radio_count, std::vector<std::size_t>(radio_count, 1000));
  visit_set_bits(members, [&](std::size_t from) {
    visit_set_bits(members, [&](std::size_t to) {
      hops[from][to] = links.test_cell(from, to) ? 1 : hops[from][to];
    });
    hops[from][from] = 0;
  });
  for (std::size_t via = 0; via < radio_count; ++via) {
    for (std::size_t from = 0; from < radio_count; ++from) {
      for (std::size_t to = 0; to < radio_count; ++to) {
        hops[from][to] = std::min(hops[from][to], hops[from][via] + hops[via][to]);
      }
    }
  }
  return hops;
}

TEST(JoinedPairsTest, MatchesAllPairsShortestPathsOnRandomGraphs) {
  constexpr std::size_t radio_count = 70;
  std::mt19937 random(1);
  std::size_t distant_pair_count = 0;
  for (std::size_t trial = 0; trial < 60; ++trial) {
    BitMatrix links(radio_count);
    RadioSet members(get_word_count(radio_count));
    for (std::size_t link = 0; link < 3 * radio_count; ++link) {
      const std::size_t from = random() % radio_count;
      const std::size_t to = (from + 1 + random() % (2 + trial % 8)) % radio_count;
      links.set_cell(from, to);
      links.set_cell(to, from);
      set_bit(members, random() % radio_count);
    }
    const auto hops = get_hop_counts(links, members, radio_count);
    const JoinedPairs pairs = find_joined_pairs(links, members, radio_count);
    for (std::size_t cell = 0; cell < radio_count * radio_count; ++cell) {
      const std::size_t from = cell / radio_count;
      const std::size_t to = cell % radio_count;
      ASSERT_EQ(test_bit(pairs.rows[pairs.row_indices[from]], to), hops[from][to] <= 10)
          << "trial=" << trial << " from=" << from << " to=" << to;
      distant_pair_count += hops[from][to] == 11 ? 1 : 0;
    }
  }
  EXPECT_GT(distant_pair_count, 1000);
}

TEST(JoinedPairsTest, MatchesOneSearchPerRadioOnALongLine) {
  constexpr std::size_t radio_count = 1100;
  std::mt19937 random(2);
  std::vector<int> positions(radio_count);
  BitMatrix links(radio_count);
  RadioSet members(get_word_count(radio_count));
  for (std::size_t radio = 0; radio < radio_count; ++radio) {
    positions[radio] = static_cast<int>(random() % 2000);
    for (std::size_t other = 0; other < radio; ++other) {
      if (std::abs(positions[radio] - positions[other]) < static_cast<int>(random() % 80)) {
        links.set_cell(radio, other);
        links.set_cell(other, radio);
      }
    }
    if (random() % 10 != 0) {
      set_bit(members, radio);
    }
  }
  const JoinedPairs pairs = find_joined_pairs(links, members, radio_count);
  EXPECT_GT(pairs.rows.size(), 100);
  std::size_t parallel_level_count = 0;
  const TaskRunner run_three_parts = [&](const PartTask& task) {
    ++parallel_level_count;
    for (const std::size_t index : {2, 0, 1}) {
      task(index, 3);
    }
  };
  EXPECT_TRUE(pairs ==
              find_joined_pairs(links, members, radio_count, max_path_link_count, run_three_parts));
  EXPECT_GT(parallel_level_count, 0U);
  LinkSearch search(links, members, radio_count);
  visit_set_bits(members, [&](std::size_t radio) {
    search.search_from(radio, max_path_link_count);
    EXPECT_EQ(pairs.rows[pairs.row_indices[radio]], search.get_reached()) << "radio=" << radio;
  });
}

}  // namespace
}  // namespace ridgeline
