#include "cluster/record_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>
#include <zlib.h>

#include <algorithm>
#include <chrono>
#include <regex>
#include <system_error>

#include "link/field_codec.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

/// Version 6 has no summaries. Version 5 also lacks flag versions. Version 4 also lacks
/// `RunSettings`. Version 3 also has other scenario defaults. Version 2 also lacks one counter, and
/// each host recorded only its own radios' frames.
constexpr std::uint8_t min_record_version = 2;
/// Above the size of any `ViewBatch`. A larger length is the result of a torn write.
constexpr std::uint32_t max_block_bytes = 1U << 30U;
/// The length and the checksum of a block's body.
using BlockHeader = std::array<std::uint32_t, 2>;

std::uint32_t compute_checksum(std::span<const std::uint8_t> bytes) {
  return static_cast<std::uint32_t>(crc32_z(0, bytes.data(), bytes.size()));
}

/// Returns fewer than `size` bytes only at the end of the stream.
std::vector<std::uint8_t> read_bytes(int descriptor, std::size_t size) {
  std::vector<std::uint8_t> bytes(size);
  for (std::size_t offset = 0; offset < size;) {
    const ssize_t count = TEMP_FAILURE_RETRY(read(descriptor, &bytes[offset], size - offset));
    if (count < 0) {
      throw std::system_error(errno, std::generic_category(), "cannot read records");
    }
    if (count == 0) {
      bytes.resize(offset);
      break;
    }
    offset += static_cast<std::size_t>(count);
  }
  return bytes;
}

/// Returns no bytes at the end of the stream and at a torn block.
std::vector<std::uint8_t> read_block_body(int descriptor) {
  const std::vector<std::uint8_t> header_bytes = read_bytes(descriptor, sizeof(BlockHeader));
  FieldReader header_reader(header_bytes);
  BlockHeader header{};
  header_reader.read(header);
  const auto [size, checksum] = header;
  if (!header_reader.is_complete() || size == 0 || size > max_block_bytes) {
    return {};
  }
  std::vector<std::uint8_t> body = read_bytes(descriptor, size);
  if (body.size() != size || compute_checksum(body) != checksum) {
    return {};
  }
  return body;
}

bool starts_with_intact_block(std::span<const std::uint8_t> bytes) {
  if (bytes.size() < sizeof(BlockHeader) + 2) {
    return false;
  }
  BlockHeader header{};
  FieldReader(bytes).read(header);
  const auto [size, checksum] = header;
  const auto body = bytes.subspan(sizeof(BlockHeader));
  return size > 0 && size <= body.size() && body[0] >= min_record_version &&
         body[0] <= record_version && body[1] < std::variant_size_v<Record> &&
         compute_checksum(body.first(size)) == checksum;
}

/// Inserts the counter of `TransportDrop::unconfirmed_peer_frame` into a version 2 `HostSecond`,
/// and appends `has_flag_versions` to a `ViewBatch` before version 6.
void upgrade_body(std::vector<std::uint8_t>& body) {
  constexpr std::size_t host_second_index = 8;
  static_assert(std::is_same_v<std::variant_alternative_t<host_second_index, Record>, HostSecond>);
  // Only four latency histograms follow the counter.
  constexpr std::ptrdiff_t trailing_bytes = 4 * sizeof(LatencyHistogram::counts);
  if (std::ssize(body) > trailing_bytes && body[0] == 2 && body[1] == host_second_index) {
    body.insert(body.end() - trailing_bytes, sizeof(std::uint64_t), 0);
  }
  constexpr std::size_t view_batch_index = 9;
  static_assert(std::is_same_v<std::variant_alternative_t<view_batch_index, Record>, ViewBatch>);
  if (body.size() > 1 && body[0] < 6 && body[1] == view_batch_index) {
    body.push_back(0);
  }
}

}  // namespace

std::vector<std::uint8_t> encode_record(Record record) {
  FieldWriter body_writer;
  body_writer.write(record_version);
  body_writer.write(record);
  const std::vector<std::uint8_t> body = body_writer.take_bytes();
  BlockHeader header = {static_cast<std::uint32_t>(body.size()), compute_checksum(body)};
  FieldWriter header_writer;
  header_writer.write(header);
  std::vector<std::uint8_t> block = header_writer.take_bytes();
  block.insert(block.end(), body.begin(), body.end());
  return block;
}

std::optional<Record> read_record(int descriptor) {
  std::vector<std::uint8_t> body = read_block_body(descriptor);
  if (body.empty()) {
    return std::nullopt;
  }
  upgrade_body(body);
  FieldReader reader(body);
  std::uint8_t version = 0;
  Record record;
  reader.read(version);
  reader.read(record);
  if (version < min_record_version || version > record_version || !reader.is_complete()) {
    throw InputError(fmt::format("a record of format version {} cannot be read as version {}",
                                 version, record_version));
  }
  return record;
}

void check_file_tail(const std::filesystem::path& path, std::int64_t offset) {
  constexpr std::uintmax_t max_scanned_bytes = 64U << 20U;
  const FileDescriptor file = open_file(path, O_RDONLY);
  lseek(file.get(), offset, SEEK_SET);
  const std::uintmax_t tail_size =
      std::filesystem::file_size(path) - static_cast<std::uintmax_t>(offset);
  const std::vector<std::uint8_t> tail =
      read_bytes(file.get(), std::min(tail_size, max_scanned_bytes));
  // A running host may have completed the block since it was read.
  if (starts_with_intact_block(tail)) {
    return;
  }
  for (std::size_t index = 1; index < tail.size(); ++index) {
    if (starts_with_intact_block(std::span(tail).subspan(index))) {
      const bool is_view_file = path == get_view_file_path(path);
      throw InputError(fmt::format(
          "{0} is corrupt at offset {1}: {2}, or truncate it to {1} bytes to use the records "
          "before that",
          path.string(), offset,
          is_view_file ? "remove it to score its views from their summaries"
                       : "replace it with another host's copy"));
    }
  }
}

FileDescriptor open_file(const std::filesystem::path& path, int open_flags) {
  FileDescriptor file(open(path.c_str(), open_flags | O_CLOEXEC, 0644));
  if (!file.is_open()) {
    throw std::system_error(errno, std::generic_category(), "cannot open " + path.string());
  }
  return file;
}

void write_all(int descriptor, std::span<const std::uint8_t> bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(descriptor, bytes.data(), bytes.size()));
    if (count < 0) {
      throw std::system_error(errno, std::generic_category(), "cannot write records");
    }
    bytes = bytes.subspan(static_cast<std::size_t>(count));
  }
}

DurableFile::DurableFile(const std::filesystem::path& path)
    : file_(open_file(path, O_WRONLY | O_CREAT | O_APPEND)),
      size_(std::filesystem::file_size(path)),
      durable_size_(size_) {
  fsync(open_file(path.parent_path(), O_RDONLY | O_DIRECTORY).get());
}

void DurableFile::append_bytes(std::span<const std::uint8_t> bytes) {
  const std::scoped_lock lock(mutex_);
  write_all(file_.get(), bytes);
  size_ += bytes.size();
}

void DurableFile::sync_to_disk() {
  std::unique_lock lock(mutex_);
  const std::uint64_t synced_size = size_;
  lock.unlock();
  if (fdatasync(file_.get()) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot sync records");
  }
  lock.lock();
  durable_size_ = std::max(durable_size_, synced_size);
}

std::uint64_t DurableFile::get_durable_size() const {
  const std::scoped_lock lock(mutex_);
  return durable_size_;
}

std::vector<std::filesystem::path> list_record_files(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (parse_record_file_name(entry.path().filename())) {
      paths.push_back(entry.path());
    }
  }
  std::sort(paths.begin(), paths.end());
  return paths;
}

std::uint8_t find_oldest_record_version(const std::filesystem::path& directory) {
  std::uint8_t version = record_version;
  for (const std::filesystem::path& path : list_record_files(directory)) {
    const std::vector<std::uint8_t> body = read_block_body(open_file(path, O_RDONLY).get());
    version = body.empty() ? version : std::min(version, body.front());
  }
  return version;
}

std::string make_record_file_name(HostIndex host_index) {
  const auto unix_time = std::chrono::system_clock::now().time_since_epoch();
  return fmt::format("host-{:03}-{:019}.records", host_index,
                     std::chrono::duration_cast<std::chrono::nanoseconds>(unix_time).count());
}

std::filesystem::path get_view_file_path(std::filesystem::path record_path) {
  return record_path.replace_extension(".views");
}

std::optional<HostIndex> parse_record_file_name(const std::string& name) {
  static const std::regex pattern(R"(host-(\d{3})-\d{19}\.records)");
  std::smatch match;
  if (!std::regex_match(name, match, pattern)) {
    return std::nullopt;
  }
  return static_cast<HostIndex>(std::stoi(match[1]));
}

}  // namespace ridgeline
