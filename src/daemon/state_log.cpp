#include "daemon/state_log.hpp"

#include <algorithm>

#include "protocol/types.hpp"

namespace ridgeline {
namespace {

static_assert(Flash::sector_bytes == StateFile::page_bytes);
static_assert(storage_capacity_bytes < LogStore::max_sector_count * Flash::sector_bytes / 2);
constexpr std::size_t header_bytes = StateFile::page_bytes;

std::size_t count_sectors(const StateFile& file) {
  return (std::max(file.get_content().size(), header_bytes) - header_bytes) / Flash::sector_bytes;
}

void erase_sector(StateFile& file, std::size_t sector) {
  file.write(header_bytes + sector * Flash::sector_bytes,
             std::vector(Flash::sector_bytes, Flash::erased_byte));
}

}  // namespace

StateLog::StateLog(StateFile& file, std::size_t radio_count, std::size_t storage_bytes, Mode mode)
    : file_(prepare_file(file, LogStore::get_min_sector_count(radio_count, storage_bytes), mode)),
      radio_count_(radio_count),
      mode_(mode),
      store_(*this, radio_count, storage_capacity_bytes) {}

StateFile& StateLog::prepare_file(StateFile& file, std::size_t min_sector_count, Mode mode) {
  const std::size_t sector_count = count_sectors(file);
  for (std::size_t sector = mode == Mode::replace ? 0 : sector_count;
       sector < std::max(sector_count, min_sector_count); ++sector) {
    erase_sector(file, sector);
  }
  return file;
}

std::vector<std::uint8_t> StateLog::read_storage() const {
  std::vector<std::uint8_t> storage(std::min(store_.get_used_bytes(), storage_capacity_bytes));
  store_.read(0, storage);
  return storage;
}

std::error_code StateLog::write_storage(std::span<const std::uint8_t> storage) {
  store_.write(0, storage);
  store_.start_sync();
  std::optional<bool> is_durable;
  while (!is_durable) {
    is_durable = store_.run_step();
  }
  if (*is_durable) {
    return {};
  }
  // Without an error of the file, damaged entries have filled the log.
  return flush_error_ ? flush_error_ : std::make_error_code(std::errc::no_buffer_space);
}

std::size_t StateLog::get_sector_count() const { return count_sectors(file_); }

void StateLog::read(std::size_t address, std::span<std::uint8_t> bytes) const {
  // A failed flush has undone the writes, which may have extended the file.
  if (!flush_error_) {
    std::ranges::copy(file_.get_content().subspan(header_bytes + address, bytes.size()),
                      bytes.begin());
  }
}

void StateLog::program(std::size_t address, std::span<const std::uint8_t> bytes) {
  file_.write(header_bytes + address, bytes);
}

bool StateLog::erase_slice(std::size_t sector) {
  erase_sector(file_, sector);
  return true;
}

bool StateLog::flush() {
  flush_error_ = mode_ == Mode::replace ? file_.sync_atomically() : file_.sync();
  return !flush_error_;
}

}  // namespace ridgeline
