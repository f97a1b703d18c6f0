#include "baselines/message.hpp"

#include <gtest/gtest.h>

#include "baselines/fake_platform.hpp"

namespace ridgeline::baselines {
namespace {

constexpr Message largest_message = {
    .source = max_radio_count - 1,
    .fix = {50'000, {-max_coordinate_cm, max_coordinate_cm}, {-3810, 3810}},
    .remaining_hop_count = max_hop_limit,
    .accuracy_m = max_bound_field,
    .speed_ceiling_mps = 36,
    .is_aboard = true,
    .has_emergency = true};
constexpr Message foot_message = {.source = 399, .fix = {700, {12'300, -400}, {}}, .accuracy_m = 5};

TEST(MessageCodec, RoundTripsExtremeValuesInMaxMessageBytes) {
  MessageCodec codec(make_test_provisioning(max_radio_count), 0);
  const auto payload = codec.encode_message(largest_message);
  EXPECT_EQ(payload.size(), max_message_bytes);
  EXPECT_EQ(codec.decode_message(payload, 50'000), largest_message);
}

TEST(MessageCodec, EncodesDeltaInFewerBytesThanFullFix) {
  MessageCodec codec(make_test_provisioning(), 0);
  Message delta = foot_message;
  delta.is_delta = true;
  delta.fix.position = {-12'700, 12'700};
  EXPECT_EQ(codec.encode_message(foot_message).size(), 13);
  EXPECT_EQ(codec.encode_message(delta).size(), 10);
  EXPECT_EQ(codec.decode_message(codec.encode_message(delta), 710), delta);
}

TEST(MessageCodec, PadsToMinPayloadBytes) {
  MessageCodec codec(make_test_provisioning(), 42);
  const auto payload = codec.encode_message(foot_message);
  EXPECT_EQ(payload.size(), 42);
  EXPECT_EQ(codec.decode_message(payload, 700), foot_message);
}

TEST(MessageCodec, RefusesEachFlippedBitAndEachTruncation) {
  MessageCodec codec(make_test_provisioning(), 42);
  const auto payload = codec.encode_message(foot_message);
  for (std::size_t bit_index = 0; bit_index < payload.size() * 8; ++bit_index) {
    auto corrupted = payload;
    corrupted[bit_index / 8] ^= 1U << (bit_index % 8);
    EXPECT_FALSE(codec.decode_message(corrupted, 700)) << "bit_index=" << bit_index;
    EXPECT_FALSE(codec.decode_message(std::span(payload).first(bit_index / 8), 700));
  }
}

TEST(MessageCodec, RefusesOtherKey) {
  Provisioning other = make_test_provisioning();
  other.key[0] = 1;
  const auto payload = MessageCodec(other, 0).encode_message(foot_message);
  EXPECT_FALSE(MessageCodec(make_test_provisioning(), 0).decode_message(payload, 700));
}

TEST(MessageCodec, RefusesOtherOriginLimitsOrIncident) {
  std::vector others(3, make_test_provisioning());
  others[0].origin.latitude_deg += 0.01;
  ++others[1].motion.boarding_s;
  ++others[2].incident_start_unix_s;
  const auto payload = MessageCodec(make_test_provisioning(), 0).encode_message(foot_message);
  for (const Provisioning& other : others) {
    EXPECT_FALSE(MessageCodec(other, 0).decode_message(payload, 700));
  }
}

TEST(MessageCodec, RefusesTimesThatTheTruncatedFieldCannotRepresent) {
  MessageCodec codec(make_test_provisioning(), 0);
  const auto payload = codec.encode_message(foot_message);
  EXPECT_EQ(codec.decode_message(payload, 700 + 1023), foot_message);
  EXPECT_FALSE(codec.decode_message(payload, 700 + 1024));
  EXPECT_FALSE(codec.decode_message(payload, 699));
}

}  // namespace
}  // namespace ridgeline::baselines
