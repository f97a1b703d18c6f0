#include "cluster/record_file.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <zlib.h>

#include "cluster/deployment.hpp"
#include "protocol/platform/byte_order.hpp"
#include "scenario/input_error.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

std::string encode_record_of_version(std::uint8_t version) {
  constexpr std::size_t header_bytes = 8;
  ProcessEnd process_end;
  process_end.radio_id = 7;
  std::vector<std::uint8_t> block = encode_record(process_end);
  const std::span body = std::span(block).subspan(header_bytes);
  body[0] = version;
  core::store_little_endian(crc32_z(0, body.data(), body.size()), std::span(block).subspan(4, 4));
  return {block.begin(), block.end()};
}

/// Writes one record with the given format version, and reads it back.
std::optional<Record> read_record_of_version(std::uint8_t version) {
  TemporaryDirectory directory;
  const auto path = directory.write_file("records", encode_record_of_version(version));
  return read_record(open_file(path, O_RDONLY).get());
}

TEST(RecordFileTest, ReadsVersions2To7AndRefusesOthers) {
  for (const std::uint8_t version : {2, 3, 4, 5, 6, 7}) {
    const Record record = read_record_of_version(version).value_or(ProcessEnd{});
    EXPECT_EQ(std::get<ProcessEnd>(record).radio_id, 7);
  }
  EXPECT_THROW(read_record_of_version(1), InputError);
  EXPECT_THROW(read_record_of_version(8), InputError);
}

TEST(RecordFileTest, HostsOfAnotherRecordVersionDeriveOtherKeys) {
  EXPECT_NE(Deployment().get_label("records").find("version " + std::to_string(record_version)),
            std::string::npos);
}

TEST(RecordFileTest, OldestVersionIgnoresEmptyFiles) {
  TemporaryDirectory directory;
  directory.write_file(make_record_file_name(0), "");
  EXPECT_EQ(find_oldest_record_version(directory.get_path()), record_version);
  directory.write_file(make_record_file_name(1), encode_record_of_version(2));
  directory.write_file(make_record_file_name(2), encode_record_of_version(3));
  EXPECT_EQ(find_oldest_record_version(directory.get_path()), 2);
}

}  // namespace
}  // namespace ridgeline
