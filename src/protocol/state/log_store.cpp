#include "protocol/log_store.hpp"

#include <algorithm>
#include <bit>
#include <cassert>
#include <cstring>
#include <limits>
#include <utility>

#include "protocol/platform/hash.hpp"
#include "protocol/state/storage_layout.hpp"

namespace ridgeline {
namespace {

static_assert(std::endian::native == std::endian::little);
static_assert(LogStore::block_bytes == core::stored_record_bytes);

/// A sector has a header word and then entries. An entry is a block and a trailer word.
using Word = std::uint64_t;
using Entry = std::array<Word, LogStore::block_bytes / sizeof(Word) + 1>;
constexpr std::size_t entries_per_sector = (Flash::sector_bytes - sizeof(Word)) / sizeof(Entry);
constexpr Word erased_word = ~Word{0};
constexpr std::uint16_t no_entry = std::numeric_limits<std::uint16_t>::max();
static_assert(LogStore::max_sector_count * entries_per_sector <= no_entry);

/// See `Platform::get_max_commit_record_count`.
constexpr std::size_t queue_capacity = LogStore::max_commit_record_count * 3 / 2 + 1;
/// The sectors after the head are emptied up to this distance before any new entry is programmed,
/// so that there is always room to empty another one.
constexpr std::size_t required_free_sector_count = 2;
/// Without a sync in progress, they are emptied up to this share of the log.
constexpr std::size_t idle_free_sector_divisor = 8;
/// A worn word or sector is skipped. This many failures in a row fail the sync.
constexpr int max_consecutive_failure_count = 3;

constexpr std::size_t divide_rounding_up(std::size_t dividend, std::size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

/// Returns the unused bytes with which a block starts at `realignment_offset`.
std::size_t get_padding_bytes(std::size_t realignment_offset) {
  return (LogStore::block_bytes - realignment_offset % LogStore::block_bytes) %
         LogStore::block_bytes;
}

std::size_t get_block_count(std::size_t radio_count, std::size_t min_storage_bytes) {
  return divide_rounding_up(std::max(core::get_storage_bytes(radio_count), min_storage_bytes) +
                                get_padding_bytes(core::get_copy_0_offset(radio_count)),
                            LogStore::block_bytes);
}

std::size_t get_entry_address(std::size_t entry_index) {
  return entry_index / entries_per_sector * Flash::sector_bytes + sizeof(Word) +
         entry_index % entries_per_sector * sizeof(Entry);
}

constexpr Word make_header(std::uint32_t sequence) {
  return core::mix_bits(sequence) << 32U | sequence;
}
static_assert(make_header(0) != 0 && make_header(~std::uint32_t{0}) != erased_word);

/// The checksum covers `sequence`, so an entry that an erase has missed is invalid.
Word make_trailer(const Entry& entry, std::uint16_t block_index, std::uint32_t sequence) {
  Word checksum = core::mix_bits(Word{sequence} << 16U | block_index);
  for (const Word word : std::span(entry).first(entry.size() - 1)) {
    checksum = core::mix_bits(checksum ^ word);
  }
  return checksum << 16U | block_index;
}

template <typename Value>
Value read_value(const Flash& flash, std::size_t address) {
  std::array<std::uint8_t, sizeof(Value)> bytes{};
  flash.read(address, bytes);
  return std::bit_cast<Value>(bytes);
}

template <typename Value>
std::array<std::uint8_t, sizeof(Value)> convert_to_bytes(const Value& value) {
  return std::bit_cast<std::array<std::uint8_t, sizeof(Value)>>(value);
}

}  // namespace

std::size_t LogStore::get_min_sector_count(std::size_t radio_count, std::size_t min_storage_bytes) {
  // With half of the entries superseded, a write causes at most one copy on average.
  const std::size_t used_sector_count =
      divide_rounding_up(get_block_count(radio_count, min_storage_bytes), entries_per_sector);
  return std::min(2 * used_sector_count + required_free_sector_count + 2, max_sector_count);
}

LogStore::LogStore(Flash& flash, std::size_t radio_count, std::size_t min_storage_bytes)
    : flash_(flash),
      realignment_offset_(core::get_copy_0_offset(radio_count)),
      newest_entries_(get_block_count(radio_count, min_storage_bytes), no_entry),
      used_entry_counts_(std::min(flash.get_sector_count(), max_sector_count)),
      needs_flush_(used_entry_counts_.size()),
      head_sector_(used_entry_counts_.size() - 1),
      head_entry_count_(entries_per_sector) {
  queue_.reserve(queue_capacity);
  std::vector<SequencedSector> sectors_by_sequence;
  sectors_by_sequence.reserve(used_entry_counts_.size());
  for (std::size_t sector = 0; sector < used_entry_counts_.size(); ++sector) {
    const auto header = read_value<Word>(flash_, sector * Flash::sector_bytes);
    if (const auto sequence = static_cast<std::uint32_t>(header); header == make_header(sequence)) {
      sectors_by_sequence.emplace_back(sequence, sector);
    } else if (header != erased_word) {
      has_found_damage_ = true;
    }
  }
  std::ranges::sort(sectors_by_sequence);
  // Torn entries can fill the last free sector before another one has been emptied into it. Then it
  // has only copies, and is erased for another attempt.
  if (!scan_sectors(sectors_by_sequence) && !sectors_by_sequence.empty() && !find_free_sector()) {
    sectors_by_sequence.pop_back();
    scan_sectors(sectors_by_sequence);
    head_entry_count_ = entries_per_sector;
  }
}

bool LogStore::scan_sectors(std::span<const SequencedSector> sectors) {
  std::ranges::fill(newest_entries_, no_entry);
  std::ranges::fill(used_entry_counts_, 0);
  bool has_last_sector_changes = false;
  for (const auto& [sequence, sector] : sectors) {
    head_sector_ = sector;
    head_sequence_ = sequence;
    head_entry_count_ = 0;
    for (std::size_t index = 0; index < entries_per_sector; ++index) {
      const auto entry_index = static_cast<EntryIndex>(sector * entries_per_sector + index);
      const auto entry = read_value<Entry>(flash_, get_entry_address(entry_index));
      if (std::ranges::min(entry) == erased_word) {
        continue;
      }
      head_entry_count_ = index + 1;
      const auto block_index = static_cast<std::uint16_t>(entry.back());
      if (entry.back() != make_trailer(entry, block_index, sequence)) {
        has_found_damage_ = true;
      } else if (block_index < newest_entries_.size()) {
        has_last_sector_changes |=
            sector == sectors.back().second &&
            std::memcmp(read_programmed_block(block_index).data(), entry.data(), block_bytes) != 0;
        set_newest_entry(block_index, entry_index);
      }
    }
  }
  return has_last_sector_changes;
}

template <typename Visitor>
void LogStore::visit_blocks(std::size_t offset, std::size_t byte_count, Visitor visit) const {
  for (std::size_t visited_bytes = 0; visited_bytes < byte_count;) {
    const std::size_t position = offset + visited_bytes;
    const bool is_realigned = position >= realignment_offset_;
    const std::size_t padded_position =
        position + (is_realigned ? get_padding_bytes(realignment_offset_) : 0);
    const std::size_t count =
        std::min({byte_count - visited_bytes, block_bytes - padded_position % block_bytes,
                  is_realigned ? block_bytes : realignment_offset_ - position});
    assert(padded_position / block_bytes < newest_entries_.size() && "the range exceeds the log");
    visit(static_cast<std::uint16_t>(padded_position / block_bytes), padded_position % block_bytes,
          visited_bytes, count);
    visited_bytes += count;
  }
}

LogStore::Block LogStore::read_programmed_block(std::size_t block_index) const {
  const EntryIndex entry_index = newest_entries_[block_index];
  return entry_index == no_entry ? Block{}
                                 : read_value<Block>(flash_, get_entry_address(entry_index));
}

LogStore::Block LogStore::read_block(std::size_t block_index) const {
  for (const QueuedBlock& queued : queue_) {
    if (queued.index == block_index) {
      return queued.bytes;
    }
  }
  return read_programmed_block(block_index);
}

void LogStore::read(std::size_t offset, std::span<std::uint8_t> bytes) const {
  visit_blocks(offset, bytes.size(),
               [&](std::uint16_t block_index, std::size_t block_offset, std::size_t range_offset,
                   std::size_t byte_count) {
                 const Block block = read_block(block_index);
                 std::memcpy(&bytes[range_offset], &block[block_offset], byte_count);
               });
}

void LogStore::write(std::size_t offset, std::span<const std::uint8_t> bytes) {
  visit_blocks(offset, bytes.size(),
               [&](std::uint16_t block_index, std::size_t block_offset, std::size_t range_offset,
                   std::size_t byte_count) {
                 Block block = read_block(block_index);
                 if (std::memcmp(&block[block_offset], &bytes[range_offset], byte_count) != 0) {
                   std::memcpy(&block[block_offset], &bytes[range_offset], byte_count);
                   queue_block(block_index, block);
                 }
               });
}

void LogStore::queue_block(std::uint16_t block_index, const Block& bytes) {
  for (QueuedBlock& queued : queue_) {
    if (queued.index == block_index) {
      queued.bytes = bytes;
      return;
    }
  }
  while (queue_.size() == queue_capacity) {
    run_step();
  }
  if (!has_failed_) {
    queue_.push_back({block_index, bytes});
  }
}

std::size_t LogStore::get_used_bytes() const {
  std::size_t block_count = newest_entries_.size();
  while (block_count > 0 && newest_entries_[block_count - 1] == no_entry) {
    --block_count;
  }
  const std::size_t padded_bytes = block_count * block_bytes;
  return padded_bytes -
         (padded_bytes > realignment_offset_ ? get_padding_bytes(realignment_offset_) : 0);
}

std::optional<std::size_t> LogStore::find_used_sector(std::size_t distance) const {
  const std::size_t sector_count = used_entry_counts_.size();
  for (std::size_t step = 1; step <= distance && step < sector_count; ++step) {
    if (const std::size_t sector = (head_sector_ + step) % sector_count;
        used_entry_counts_[sector] > 0) {
      return sector;
    }
  }
  return std::nullopt;
}

std::optional<std::size_t> LogStore::find_sector_to_relocate() const {
  const bool is_idle = queue_.empty() && !is_syncing_;
  return find_used_sector(
      std::max(required_free_sector_count,
               is_idle ? used_entry_counts_.size() / idle_free_sector_divisor : 0));
}

LogStore::Step LogStore::get_next_step() const {
  if (queue_.empty() && is_syncing_) {
    return Step::finish_sync;
  }
  // After a failure, only a new write is a reason to try the flash again.
  if (queue_.empty() && (has_failed_ || consecutive_failure_count_ > 0)) {
    return Step::none;
  }
  if (queue_.empty() && !find_sector_to_relocate()) {
    return is_next_sector_erased_ ? Step::none : Step::erase;
  }
  return is_next_sector_erased_ || head_entry_count_ < entries_per_sector ? Step::program
                                                                          : Step::erase;
}

std::optional<bool> LogStore::run_step() {
  const Step step = get_next_step();
  if (step == Step::finish_sync) {
    if (!has_failed_) {
      flush_flash();
    }
    is_syncing_ = false;
    return !std::exchange(has_failed_, false);
  }
  if (step == Step::erase) {
    erase_next_sector();
  } else if (step == Step::program && head_entry_count_ == entries_per_sector) {
    open_next_sector();
  } else if (step == Step::program) {
    program_next_entry();
  }
  return std::nullopt;
}

std::optional<std::size_t> LogStore::find_free_sector() const {
  // Only torn or worn entries can consume the free sectors, so that a used one must be skipped.
  const std::size_t sector_count = used_entry_counts_.size();
  for (std::size_t step = 1; step < sector_count; ++step) {
    if (const std::size_t sector = (head_sector_ + step) % sector_count;
        used_entry_counts_[sector] == 0) {
      return sector;
    }
  }
  return std::nullopt;
}

void LogStore::erase_next_sector() {
  next_sector_ = next_sector_ ? next_sector_ : find_free_sector();
  if (!next_sector_) {
    consecutive_failure_count_ = max_consecutive_failure_count;
    fail_sync();
    return;
  }
  const std::size_t sector = *next_sector_;
  if (needs_flush_[sector]) {
    flush_flash();
  }
  // A sector is erased even if it reads as erased, because an interrupted erase may look the same.
  is_next_sector_erased_ = !needs_flush_[sector] && flash_.erase_slice(sector);
}

void LogStore::open_next_sector() {
  head_sector_ = std::exchange(next_sector_, std::nullopt).value_or(head_sector_);
  is_next_sector_erased_ = false;
  if (program_bytes(head_sector_ * Flash::sector_bytes,
                    convert_to_bytes(make_header(++head_sequence_)))) {
    head_entry_count_ = 0;
  }
}

void LogStore::program_next_entry() {
  if (const std::optional<std::size_t> sector = find_sector_to_relocate()) {
    const auto block_index = static_cast<std::uint16_t>(
        std::ranges::find(newest_entries_, *sector,
                          [](EntryIndex index) { return index / entries_per_sector; }) -
        newest_entries_.begin());
    append_entry(block_index, read_programmed_block(block_index));
  } else if (append_entry(queue_.back().index, queue_.back().bytes)) {
    queue_.pop_back();
  }
}

bool LogStore::append_entry(std::uint16_t block_index, const Block& bytes) {
  Entry entry{};
  std::memcpy(entry.data(), bytes.data(), bytes.size());
  entry.back() = make_trailer(entry, block_index, head_sequence_);
  const std::size_t entry_index = head_sector_ * entries_per_sector + head_entry_count_++;
  if (!program_bytes(get_entry_address(entry_index), convert_to_bytes(entry))) {
    return false;
  }
  consecutive_failure_count_ = 0;
  set_newest_entry(block_index, static_cast<EntryIndex>(entry_index));
  return true;
}

bool LogStore::program_bytes(std::size_t address, std::span<const std::uint8_t> bytes) {
  flash_.program(address, bytes);
  std::array<std::uint8_t, sizeof(Entry)> programmed_bytes{};
  flash_.read(address, std::span(programmed_bytes).first(bytes.size()));
  if (std::memcmp(programmed_bytes.data(), bytes.data(), bytes.size()) == 0) {
    return true;
  }
  consecutive_failure_count_ =
      std::min(consecutive_failure_count_ + 1, max_consecutive_failure_count);
  if (consecutive_failure_count_ == max_consecutive_failure_count) {
    fail_sync();
  }
  return false;
}

void LogStore::set_newest_entry(std::size_t block_index, EntryIndex entry_index) {
  const EntryIndex previous_index = std::exchange(newest_entries_[block_index], entry_index);
  if (previous_index != no_entry) {
    --used_entry_counts_[previous_index / entries_per_sector];
    needs_flush_[previous_index / entries_per_sector] = true;
  }
  ++used_entry_counts_[entry_index / entries_per_sector];
}

void LogStore::flush_flash() {
  if (flash_.flush()) {
    std::fill(needs_flush_.begin(), needs_flush_.end(), false);
  } else {
    consecutive_failure_count_ = max_consecutive_failure_count;
    fail_sync();
  }
}

void LogStore::fail_sync() {
  has_failed_ = true;
  queue_.clear();
}

}  // namespace ridgeline
