#include <fstream>

#include "daemon/cot_sender.hpp"
#include "daemon/fixtures.hpp"
#include "daemon/key_file.hpp"
#include "daemon/network_address.hpp"

namespace ridgeline {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr const char* key_digits = "000102030405060708090a0b0c0d0eFF";

class KeyFileTest : public testing::Test {
 public:
  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "incident.key";
};

TEST_F(KeyFileTest, CreatesDistinctKeysThatOnlyTheOwnerCanRead) {
  create_key_file(path);
  create_key_file(directory.get_path() / "other.key");
  EXPECT_NE(read_key_file(path), read_key_file(directory.get_path() / "other.key"));
  EXPECT_EQ(std::filesystem::status(path).permissions(),
            std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
}

TEST_F(KeyFileTest, NeverReplacesAKey) {
  create_key_file(path);
  const IncidentKey key = read_key_file(path);
  EXPECT_THAT([&] { create_key_file(path); }, throws_input_error("File exists"));
  EXPECT_EQ(read_key_file(path), key);
}

TEST_F(KeyFileTest, ReadsAKeyAsAnEditorSavesIt) {
  std::ofstream(path) << "\xEF\xBB\xBFridgeline-key-v1:" << key_digits << " \r\n\r\n";
  EXPECT_EQ(read_key_file(path),
            (IncidentKey{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 255}));
}

TEST_F(KeyFileTest, NoErrorQuotesKeyMaterial) {
  std::ofstream(path) << "ridgeline-key-v1:" << key_digits << "0\n";
  const auto omits_key = testing::ThrowsMessage<InputError>(Not(HasSubstr("0405060708")));
  EXPECT_THAT([&] { read_key_file(path); }, throws_input_error("not a key file"));
  EXPECT_THAT([&] { read_key_file(path); }, omits_key);
  EXPECT_THAT([&] { read_key_file(key_digits); }, omits_key);
}

TEST(NetworkAddressTest, ParsesNamesAndBothAddressFamilies) {
  EXPECT_EQ(parse_network_address("localhost:2947"), (NetworkAddress{"localhost", 2947}));
  EXPECT_EQ(parse_network_address("[::1]:0"), (NetworkAddress{"::1", 0}));
  EXPECT_EQ(format_network_address({"::1", 80}), "[::1]:80");
}

TEST(NetworkAddressTest, RefusesIncompleteOrAmbiguousText) {
  for (const char* text :
       {"", "8080", ":80", "a:", "a:65536", "a:-1", "a:80x", "::1:80", "[::1]"}) {
    EXPECT_THAT([&] { parse_network_address(text); }, throws_input_error("HOST:PORT")) << text;
  }
}

TEST(CotUrlTest, NeedsASchemeAndAPort) {
  EXPECT_TRUE(parse_cot_url("tcp://127.0.0.1:8087").is_tcp);
  EXPECT_FALSE(parse_cot_url("udp://127.0.0.1:6969").is_tcp);
  for (const char* url :
       {"127.0.0.1:6969", "tls://127.0.0.1:8089", "udp://127.0.0.1:0", "udp://a"}) {
    EXPECT_THAT([&] { parse_cot_url(url); }, throws_input_error("HOST:PORT")) << url;
  }
}

TEST(IncidentStartTest, AcceptsUnixSecondsAndZonedTimes) {
  for (const char* text :
       {"1818223200", "2027-08-14T06:00:00Z", "2027-08-13T23:00:00-07:00",
        "2027-08-14T06:00:00.000Z", "2027-08-13T23:00-07:00", "2027-08-14T11:30:00+0530",
        "2027-08-13T23:00:00-07", "2027-8-14T6:00:00Z", "2027-08-13T23:00:00-7:00"}) {
    EXPECT_EQ(parse_unix_time_s(text), test_start_unix_s) << text;
  }
  EXPECT_EQ(parse_unix_time_s("2027-08-14T05:29:09-00:30"), test_start_unix_s - 51);
}

TEST(IncidentStartTest, RefusesTimesThatRadiosCouldReadDifferently) {
  for (const char* text : {"2027-08-14T06:00:00", "2027-08-14", "2027-02-30T06:00:00Z", "now", "",
                           "1818223200000", "2027-08-14T06:00:00Zx", "2027-08-14T06:00:00.500Z"}) {
    EXPECT_THAT([&] { parse_unix_time_s(text); }, throws_input_error("with a zone")) << text;
  }
}

}  // namespace
}  // namespace ridgeline
