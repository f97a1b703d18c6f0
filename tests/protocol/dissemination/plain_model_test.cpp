#include "protocol/wire/plain_model.hpp"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "protocol/dissemination/gossip_radio.hpp"

namespace ridgeline::core::gossip {
namespace {

class PlainModelTest : public testing::Test {
 protected:
  /// Expects that `codewords` decode unchanged, and returns their mean size in bits.
  float expect_round_trip(std::vector<Codeword> codewords) {
    std::vector<std::uint8_t> bytes(16 * codewords.size());
    RangeEncoder encoder(bytes);
    PlainModel encoder_model(code);
    for (Codeword& codeword : codewords) {
      encoder_model.code_report(encoder, codeword);
    }
    const float bit_count = encoder.get_bit_count();
    bytes.resize(encoder.finish());
    RangeDecoder decoder(bytes);
    PlainModel decoder_model(code);
    for (const Codeword expected : codewords) {
      Codeword codeword = 0;
      decoder_model.code_report(decoder, codeword);
      EXPECT_EQ(codeword, expected);
    }
    EXPECT_TRUE(decoder.is_valid());
    return bit_count / static_cast<float>(codewords.size());
  }

  GossipRadio radio{0};
  const ReportCode& code = radio.state.context.code;
};

TEST_F(PlainModelTest, ArbitraryCodewordsArriveVerbatim) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<Codeword> codewords;
    for (int index = 0; index < 60; ++index) {
      // The three highest prefixes are those of keyframes. Short extensions are mostly assigned.
      const Codeword keyframe_bits = index % 2 == 0 ? 0b111001 : 0;
      codewords.push_back(
          code.get_layer_widths().clear_unused_bits(random() >> random() % 32 | keyframe_bits));
    }
    expect_round_trip(codewords);
  }
}

TEST_F(PlainModelTest, KeyframesOfOneCrewTakeUnderHalfOfTheirWidth) {
  std::vector<Codeword> codewords;
  for (int member = 0; member < 20; ++member) {
    const Position position{400'000 + 700 * member, -150'000 + 900 * (member % 5)};
    codewords.push_back(code.encode_keyframe({.cell = find_nearest_cell(position)}));
  }
  EXPECT_LT(2 * expect_round_trip(codewords), radio.state.context.get_width(codewords[0]));
}

}  // namespace
}  // namespace ridgeline::core::gossip
