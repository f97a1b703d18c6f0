#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

namespace ridgeline {

/// A region of NOR flash. An erase sets all bits of a sector, and programming clears bits. A power
/// loss during either may leave any values in the bits that it was changing.
class Flash {
 public:
  static constexpr std::size_t sector_bytes = 4096;
  static constexpr std::uint8_t erased_byte = 0xff;

  virtual ~Flash() = default;

  [[nodiscard]] virtual std::size_t get_sector_count() const = 0;
  virtual void read(std::size_t address, std::span<std::uint8_t> bytes) const = 0;
  /// `address` and the size are multiples of 8. No byte is programmed twice between two erases.
  /// The caller reads the bytes back to detect a failure.
  virtual void program(std::size_t address, std::span<const std::uint8_t> bytes) = 0;
  /// Performs one slice of an erase, and returns true if that has completed it. Between two slices
  /// the caller reads and programs other sectors.
  virtual bool erase_slice(std::size_t sector) = 0;
  /// Makes all earlier operations durable, for a device with a write cache. Returns false after an
  /// error.
  virtual bool flush() { return true; }
};

/// The storage methods of a `Platform`, as a circular log in a `Flash`. Each changed block of 48
/// bytes is appended, so all sectors wear evenly. It allocates only in its constructor.
///
/// `write` only fills a queue. The host calls `run_step` for each flash operation, at a time when
/// it can tolerate the stall. docs/wire-format.md specifies the bytes.
class LogStore {
 public:
  static constexpr std::size_t block_bytes = 48;
  /// The value for `Platform::get_max_commit_record_count`, with which a commit fits the queue.
  static constexpr std::size_t max_commit_record_count = 24;
  /// Later sectors stay unused.
  static constexpr std::size_t max_sector_count = 897;

  enum class Step : std::uint8_t { none, program, erase, finish_sync };

  /// Returns the sectors with which a node's storage, or `min_storage_bytes` if that is more, never
  /// fills the log. Each further one reduces the wear.
  [[nodiscard]] static std::size_t get_min_sector_count(std::size_t radio_count,
                                                        std::size_t min_storage_bytes = 0);

  /// Reads all of `flash`, which must outlive the store and may have any content. It needs at least
  /// `get_min_sector_count` sectors for the blocks that are written. The capacity is what a node
  /// needs, or `min_storage_bytes` if that is more. `radio_count` must be the same at each boot.
  LogStore(Flash& flash, std::size_t radio_count, std::size_t min_storage_bytes = 0);

  /// Both require a range within the capacity.
  void read(std::size_t offset, std::span<std::uint8_t> bytes) const;
  /// If the queue is full, this runs the steps that make room.
  void write(std::size_t offset, std::span<const std::uint8_t> bytes);
  /// A later `run_step` returns the result. A failed sync may have dropped any of its writes.
  void start_sync() { is_syncing_ = true; }

  /// Returns what `run_step` would do. Steps outside a sync only make later syncs faster.
  [[nodiscard]] Step get_next_step() const;
  /// Programs at most 56 bytes, or erases one slice. If it has ended a sync, it returns whether all
  /// writes since the previous one are durable.
  std::optional<bool> run_step();

  /// Returns the offset after the last block that has been programmed.
  [[nodiscard]] std::size_t get_used_bytes() const;
  /// True if the constructor found a torn or corrupt entry, so that a block may be outdated.
  [[nodiscard]] bool has_found_damage() const { return has_found_damage_; }

 private:
  using Block = std::array<std::uint8_t, block_bytes>;
  /// The sector times the entries per sector, plus the entry's index in the sector.
  using EntryIndex = std::uint16_t;
  struct QueuedBlock {
    std::uint16_t index = 0;
    Block bytes{};
  };

  /// A sector's sequence number and its index.
  using SequencedSector = std::pair<std::uint32_t, std::size_t>;

  /// Builds the index from `sectors`, oldest first. Returns true if the last one changes any block.
  bool scan_sectors(std::span<const SequencedSector> sectors);
  /// Calls `visit(block_index, offset_in_block, offset_in_range, byte_count)` for each block.
  template <typename Visitor>
  void visit_blocks(std::size_t offset, std::size_t byte_count, Visitor visit) const;
  [[nodiscard]] Block read_block(std::size_t block_index) const;
  [[nodiscard]] Block read_programmed_block(std::size_t block_index) const;
  void queue_block(std::uint16_t block_index, const Block& bytes);

  /// Returns the first of the `distance` sectors after the head that has a block's newest entry.
  [[nodiscard]] std::optional<std::size_t> find_used_sector(std::size_t distance) const;
  /// Returns the sector whose entries the next step copies to the head, if it does so.
  [[nodiscard]] std::optional<std::size_t> find_sector_to_relocate() const;
  /// Returns the first sector after the head that has no block's newest entry.
  [[nodiscard]] std::optional<std::size_t> find_free_sector() const;
  void erase_next_sector();
  void open_next_sector();
  void program_next_entry();
  /// These return false, and count the failure, if the flash does not have the bytes afterwards.
  bool append_entry(std::uint16_t block_index, const Block& bytes);
  bool program_bytes(std::size_t address, std::span<const std::uint8_t> bytes);
  void set_newest_entry(std::size_t block_index, EntryIndex entry_index);
  void flush_flash();
  void fail_sync();

  Flash& flash_;
  /// The node's records are aligned to 0 before this offset, and to this offset after it.
  std::size_t realignment_offset_;
  /// Indexed by block.
  std::vector<EntryIndex> newest_entries_;
  /// Indexed by sector: how many of `newest_entries_` it has.
  std::vector<std::uint8_t> used_entry_counts_;
  /// Indexed by sector: an entry that supersedes one of it may still be in the write cache.
  std::vector<bool> needs_flush_;
  std::vector<QueuedBlock> queue_;

  /// The sector that takes new entries, its sequence number, and the entries that it has consumed.
  std::size_t head_sector_;
  std::uint32_t head_sequence_ = 0;
  std::size_t head_entry_count_;
  /// The next head, from the first slice of its erase on.
  std::optional<std::size_t> next_sector_;
  bool is_next_sector_erased_ = false;

  int consecutive_failure_count_ = 0;
  bool is_syncing_ = false;
  /// A write has been dropped since the last sync.
  bool has_failed_ = false;
  bool has_found_damage_ = false;
};

}  // namespace ridgeline
