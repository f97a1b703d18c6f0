#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "scenario/random.hpp"

namespace ridgeline {

/// A radio's persistent storage. Only the pages that were written take memory; the caller enforces
/// `storage_capacity_bytes`.
class Storage {
 public:
  /// Pages from offset 0. The bytes of an empty page, and of all later pages, are 0.
  using Content = std::vector<std::vector<std::uint8_t>>;

  void read(std::size_t offset, std::span<std::uint8_t> bytes) const;
  void write(std::size_t offset, std::span<const std::uint8_t> bytes);
  /// Makes all earlier writes durable.
  void complete_sync();
  /// Applies a crash. Each unsynced write is independently lost, kept, cut short, or torn into a
  /// random mixture of old and new bytes.
  void lose_power(RandomGenerator random);

  [[nodiscard]] const Content& get_durable_content() const { return durable_content_; }
  void replace_content(Content content);

 private:
  struct UnsyncedWrite {
    std::uint32_t offset = 0;
    std::uint32_t size = 0;
  };

  /// Calls `visit(offset, bytes)` for each unsynced write, in order.
  template <typename Visitor>
  void visit_unsynced_writes(Visitor visit) const;
  void clear_unsynced_writes();
  void read_durable(std::size_t offset, std::span<std::uint8_t> bytes) const;
  void write_durable(std::size_t offset, std::span<const std::uint8_t> bytes);

  Content durable_content_;
  std::vector<UnsyncedWrite> unsynced_writes_;
  /// The bytes of all unsynced writes, concatenated.
  std::vector<std::uint8_t> unsynced_bytes_;
};

}  // namespace ridgeline
