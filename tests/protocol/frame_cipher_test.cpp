#include "protocol/wire/frame_cipher.hpp"

#include <gtest/gtest.h>

#include <set>
#include <vector>

#include "protocol/platform/byte_order.hpp"

namespace ridgeline::core {
namespace {

using Bytes = std::vector<std::uint8_t>;

class FrameCipherTest : public testing::Test {
 protected:
  static constexpr std::size_t body_bytes = 20;

  Bytes seal_body(const Bytes& body) {
    Bytes sealed(body.size() + tag_bytes);
    cipher.seal(context, body, sealed);
    return sealed;
  }

  FrameCipher cipher{IncidentKey{1, 2, 3}, /*configuration_hash=*/7, /*version=*/7};
  const FrameContext context{17, 90'000'000};
};

TEST_F(FrameCipherTest, RepeatedNonceRepeatsNoKeystream) {
  std::set<Bytes> keystreams;
  for (std::size_t bit = 0; bit < 8 * body_bytes; ++bit) {
    Bytes body(body_bytes);
    body[bit / 8] = static_cast<std::uint8_t>(1U << (bit % 8));
    Bytes keystream = seal_body(body);
    keystream[bit / 8] ^= body[bit / 8];
    keystream.resize(8);
    keystreams.insert(keystream);
  }
  EXPECT_EQ(keystreams.size(), 8 * body_bytes);
}

TEST_F(FrameCipherTest, OpensOnlyAnUnchangedFrameInItsContext) {
  const Bytes body(body_bytes, 5);
  const Bytes sealed = seal_body(body);
  Bytes plaintext(body_bytes);
  ASSERT_TRUE(cipher.open(context, sealed, plaintext));
  EXPECT_EQ(plaintext, body);
  EXPECT_FALSE(cipher.open({context.sender, context.slot_start_us, 1}, sealed, plaintext));
  for (std::size_t bit = 0; bit < 8 * sealed.size(); ++bit) {
    Bytes changed = sealed;
    changed[bit / 8] ^= 1U << (bit % 8);
    EXPECT_FALSE(cipher.open(context, changed, plaintext)) << "bit=" << bit;
    EXPECT_EQ(plaintext, Bytes(body_bytes)) << "bit=" << bit;
  }
}

/// The expected bytes follow docs/wire-format.md, computed with OpenSSL's AES-CCM and AES-CTR.
TEST_F(FrameCipherTest, MatchesTheDocumentedConstruction) {
  const Bytes expected = {0x26, 0xe7, 0x3c, 0x91, 0xf8, 0xe5, 0xd3, 0x72, 0xce, 0x39, 0x3b, 0x9a,
                          0x17, 0x7b, 0xb2, 0x2d, 0x4b, 0x23, 0x31, 0x28, 0x1a, 0x72, 0x2c, 0x08};
  EXPECT_EQ(seal_body(Bytes(body_bytes, 5)), expected);
}

TEST_F(FrameCipherTest, TagCoversTheLengthOfABodyOfZeros) {
  std::set<std::uint64_t> tags;
  for (std::size_t size = 0; size <= 40; ++size) {
    const Bytes sealed = seal_body(Bytes(size));
    tags.insert(load_little_endian(std::span(sealed).last(tag_bytes)));
  }
  EXPECT_EQ(tags.size(), 41U);
}

}  // namespace
}  // namespace ridgeline::core
