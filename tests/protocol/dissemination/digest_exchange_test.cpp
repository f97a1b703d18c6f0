#include <gmock/gmock.h>

#include <random>

#include "protocol/dissemination/gossip_radio.hpp"
#include "protocol/wire/decoding_cache.hpp"

namespace ridgeline::core::gossip {
namespace {

/// A relay between two radios that cannot hear each other. All three hold every track of the
/// previous round.
class DigestExchangeTest : public testing::Test {
 protected:
  static constexpr RadioId relay_id = 0;
  static constexpr RadioId west_id = 1;
  static constexpr RadioId east_id = 2;
  static constexpr RadioId first_subject = 280;

  void SetUp() override {
    for (GossipRadio* radio : {&relay, &west, &east}) {
      radio->store_track(west_id, 1, -2000);
      radio->store_track(east_id, 1, 2000);
      for (RadioId subject = 0; subject < GossipRadio::radio_count; ++subject) {
        radio->store_track(subject, 1);
      }
    }
    relay.add_neighbor(west_id, -2000);
    relay.add_neighbor(east_id, 2000);
    relay.update_sites();
  }
  /// The relay has received the subject's report from `source`, and the other side lacks it.
  void add_report(GossipRadio& source, RadioId subject, Codeword codeword) {
    const ReportIndex index = GossipRadio::get_index(subject);
    source.state.window.store_report(index, codeword);
    relay.state.window.store_report(index, codeword);
    relay.state.window.add_demand(
        index, relay.state.sites.find_unreached(source.state.context.own_id, site_columns, {}));
  }
  /// Returns the bits of the codewords, which come from both sides in turn.
  int add_crossing_reports() {
    int bit_count = 0;
    for (RadioId subject = first_subject; subject < GossipRadio::radio_count; ++subject) {
      const Codeword codeword = subject % 3 == 0 ? 0 : relay.encode_delta(2);
      add_report(subject % 2 == 0 ? west : east, subject, codeword);
      bit_count += relay.state.context.get_width(codeword);
    }
    return bit_count;
  }
  [[nodiscard]] int count_differing_tracks(const GossipRadio& radio) const {
    int count = 0;
    for (RadioId subject = 0; subject < GossipRadio::radio_count; ++subject) {
      const Track& track = radio.table[subject].track;
      const Track& expected = relay.table[subject].track;
      count += track.confirmed_time_s != expected.confirmed_time_s || track.cell != expected.cell;
    }
    return count;
  }

  GossipRadio relay{relay_id};
  GossipRadio west{west_id};
  GossipRadio east{east_id};
};

TEST_F(DigestExchangeTest, OneParityFrameServesBothDirectionsInFewerBitsThanItsCodewords) {
  const int bit_count = add_crossing_reports();
  const Body body = relay.send_digest();
  EXPECT_FALSE(relay.digest.is_plain);
  EXPECT_LT(8 * body.size, bit_count);
  for (GossipRadio* radio : {&west, &east}) {
    ASSERT_EQ(count_differing_tracks(*radio), 60);
    ASSERT_TRUE(radio->receive_digest(relay_id, body));
    EXPECT_EQ(count_differing_tracks(*radio), 0);
  }
  EXPECT_EQ(relay.scan_demand(10), 0);
}

TEST_F(DigestExchangeTest, DecodingCacheHasTheResultOfTheCodec) {
  add_crossing_reports();
  const Body sent = relay.send_digest();
  DecodingCache cache;
  std::mt19937_64 random(1);
  int hit_count = 0;
  int malformed_count = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    // All variants have the same last bytes, and so the same cache entry.
    Body body = sent;
    body.buffer[2] ^= random() % 4 == 0 ? random() : 0;
    const ReportIndex end_index = random() % 4 == 0 ? 8 : relay.state.window.get_end();
    std::optional<Codeword> codeword =
        random() % 4 == 0 ? std::optional<Codeword>(0) : std::nullopt;
    std::optional<Codeword> expected_codeword = codeword;
    west.digest.reset(end_index);
    east.digest.reset(end_index);
    const bool is_valid =
        west.state.codec.decode_digest(body.get_bytes(), expected_codeword, west.digest);
    const Digest* digest =
        cache.decode_digest(east.state.codec, body.get_bytes(), codeword, east.digest);
    ASSERT_EQ(digest != nullptr, is_valid) << "trial=" << trial;
    malformed_count += is_valid ? 0 : 1;
    if (is_valid) {
      hit_count += digest != &east.digest ? 1 : 0;
      ASSERT_EQ(codeword, expected_codeword) << "trial=" << trial;
      ASSERT_EQ(digest->end_index, end_index) << "trial=" << trial;
      ASSERT_EQ(digest->entries, west.digest.entries) << "trial=" << trial;
    }
  }
  EXPECT_GT(hit_count, 100);
  EXPECT_GT(malformed_count, 100);
}

TEST(DecodingCache, OpensOnlyWhatTheCipherOpens) {
  FrameCipher cipher(IncidentKey{1}, 7);
  FrameCipher other_key(IncidentKey{2}, 7);
  FrameCipher other_configuration(IncidentKey{1}, 8);
  const FrameContext context{3, 1000};
  const std::array<std::uint8_t, 3> plaintext{1, 2, 3};
  std::array<std::uint8_t, plaintext.size() + tag_bytes> sealed{};
  cipher.seal(context, plaintext, sealed);
  auto modified = sealed;
  modified[0] ^= 1U;
  DecodingCache cache;
  for (int trial = 0; trial < 2; ++trial) {
    std::array<std::uint8_t, plaintext.size()> opened{};
    ASSERT_TRUE(cache.open_frame(cipher, context, sealed, opened));
    EXPECT_EQ(opened, plaintext);
    EXPECT_FALSE(cache.open_frame(other_key, context, sealed, opened));
    EXPECT_FALSE(cache.open_frame(other_configuration, context, sealed, opened));
    EXPECT_FALSE(cache.open_frame(cipher, {4, 1000}, sealed, opened));
    EXPECT_FALSE(cache.open_frame(cipher, {3, 1001}, sealed, opened));
    EXPECT_FALSE(cache.open_frame(cipher, context, modified, opened));
  }
}

TEST_F(DigestExchangeTest, UrgencyGrowsWithTheWait) {
  add_report(west, first_subject, 0);
  EXPECT_LT(relay.scan_demand(0), 0.01);
  EXPECT_LT(relay.scan_demand(1), relay.scan_demand(2));
  EXPECT_GE(relay.scan_demand(30), 1);
}

TEST_F(DigestExchangeTest, EveryCapacityIsKeptAndServesTheOldestReportsFirst) {
  add_crossing_reports();
  for (std::size_t capacity = 12; count_differing_tracks(east) > 0; ++capacity) {
    ASSERT_LT(capacity, 40U);
    const Body body = relay.send_digest(capacity);
    ASSERT_LE(body.size, capacity);
    ASSERT_TRUE(east.receive_digest(relay_id, body));
    EXPECT_TRUE(east.state.window[GossipRadio::get_index(first_subject)].has_codeword) << capacity;
  }
}

TEST_F(DigestExchangeTest, LostFrameIsRepairedThroughTheNextBitmap) {
  add_crossing_reports();
  relay.send_digest();
  // A later report of one subject reveals the gap.
  for (GossipRadio* radio : {&relay, &east}) {
    radio->advance_to(GossipRadio::get_index(first_subject, -1));
  }
  east.state.window.store_report(GossipRadio::get_index(first_subject, -1), 0);
  ASSERT_TRUE(relay.receive_digest(east_id, east.send_digest()));
  ASSERT_TRUE(east.receive_digest(relay_id, relay.send_digest()));
  EXPECT_EQ(east.table[first_subject].track.confirmed_time_s,
            east.node.layout.get_report_time_s(GossipRadio::get_index(first_subject, -1)));
}

TEST_F(DigestExchangeTest, OnlyTheNamedResponderSendsAMissingAnchor) {
  constexpr RadioId subject = 390;
  east.table.raise_time_error(subject, unchecked_time_level);
  east.state.window.apply_reports(subject);
  add_report(west, subject, relay.encode_delta(2));
  ASSERT_TRUE(east.receive_digest(relay_id, relay.send_digest()));
  ASSERT_EQ(count_differing_tracks(east), 1);

  const Body request = east.send_digest();
  ASSERT_TRUE(west.receive_digest(east_id, request));
  EXPECT_FALSE(west.state.anchors.has_demand());
  ASSERT_TRUE(relay.receive_digest(east_id, request));
  ASSERT_TRUE(east.receive_digest(relay_id, relay.send_digest()));
  EXPECT_EQ(east.table[subject].track, relay.table[subject].track);
}

TEST_F(DigestExchangeTest, StartingRadioGetsTheTracksOfItsMissingSet) {
  GossipRadio restarted(3);
  restarted.state.context.start_cs = restarted.state.context.now_cs - to_centiseconds(30);
  add_report(west, first_subject, 0);
  ASSERT_TRUE(restarted.receive_digest(relay_id, relay.send_digest()));
  for (GossipRadio* radio : {&relay, &restarted}) {
    radio->advance_to(GossipRadio::get_index(100, -1));
  }
  EXPECT_GE(restarted.scan_demand(), 1);
  ASSERT_TRUE(relay.receive_digest(3, restarted.send_digest()));
  EXPECT_GE(relay.scan_demand(2), 1);
  for (int count = 0; count < 6; ++count) {
    ASSERT_TRUE(restarted.receive_digest(relay_id, relay.send_digest()));
  }
  // It takes no track of its own from others.
  EXPECT_EQ(count_differing_tracks(restarted), 1);
}

TEST_F(DigestExchangeTest, NoticeIsUrgentAndRidesInThreeFrames) {
  const Notice notice{.time_s = 310, .is_raised = true};
  relay.table.merge_notice(77, notice);
  relay.state.notices.queue_changes();
  EXPECT_GE(relay.scan_demand(0.5), 1);
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(east.receive_digest(relay_id, relay.send_digest()));
    EXPECT_EQ(east.digest.notices.size(), 1U);
  }
  EXPECT_EQ(east.table.get_notice(77).notice, notice);
  EXPECT_EQ(relay.scan_demand(10), 0);
}

TEST_F(DigestExchangeTest, RaisesPrecedeClearsAndLeaveRoomForReports) {
  add_crossing_reports();
  for (RadioId subject = 10; subject < 200; ++subject) {
    relay.table.merge_notice(subject, {.time_s = 200 + subject / 2, .is_raised = subject >= 100});
  }
  relay.state.notices.queue_changes();
  ASSERT_TRUE(east.receive_digest(relay_id, relay.send_digest(60)));
  ASSERT_FALSE(east.digest.notices.empty());
  EXPECT_THAT(std::vector(east.digest.notices.begin(), east.digest.notices.end()),
              testing::Each(testing::Field(&NoticeEntry::subject, testing::Ge(100))));
  EXPECT_LT(count_differing_tracks(east), 60);
}

TEST(GossipCodecTest, BareReportHasNoTrailingZeroBytes) {
  const GossipRadio radio(0);
  const LayerWidths& widths = radio.state.context.code.get_layer_widths();
  std::mt19937_64 random(1);
  Body body;
  radio.state.codec.encode_bare_report(0, body);
  EXPECT_EQ(body.size, 0U);
  for (int count = 0; count < 2000; ++count) {
    const Codeword codeword = widths.clear_unused_bits(random());
    radio.state.codec.encode_bare_report(codeword, body);
    ASSERT_LE(body.size, (widths.get_total_width(codeword) + 7) / 8);
    ASSERT_EQ(radio.state.codec.decode_bare_report(body.get_bytes()), codeword);
  }
}

TEST(GossipCodecTest, OwnersShortestDigestIsLongerThanAnyBareReport) {
  GossipRadio radio(0);
  radio.digest.reset(radio.state.window.get_end());
  radio.digest.is_plain = true;
  Body body;
  radio.state.codec.encode_digest(radio.encode_delta(2), radio.digest, body);
  EXPECT_GT(body.size, max_bare_report_bytes);
  std::optional<Codeword> codeword = 0;
  radio.digest.reset(radio.state.window.get_end());
  ASSERT_TRUE(radio.state.codec.decode_digest(body.get_bytes(), codeword, radio.digest));
  EXPECT_EQ(codeword, radio.encode_delta(2));
}

}  // namespace
}  // namespace ridgeline::core::gossip
