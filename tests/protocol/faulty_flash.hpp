#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <random>
#include <set>

#include "cortex-m4/flash_model.hpp"

namespace ridgeline::harness {

struct PowerLoss : std::exception {};

/// Flash that shows a test what a power loss in each operation would leave.
class FaultyFlash final : public example::FlashModel {
 public:
  using Content = std::vector<std::uint8_t>;

  /// An erase takes two slices.
  FaultyFlash(std::size_t sector_count, std::uint64_t seed)
      : FlashModel(sector_count, sector_erase_us / 2), random_(seed) {}

  void program(std::size_t address, std::span<const std::uint8_t> bytes) override {
    EXPECT_EQ(address % 8 + bytes.size() % 8, 0U) << "address=" << address;
    EXPECT_EQ(std::ranges::min(std::span(content).subspan(address, bytes.size())), erased_byte)
        << "address=" << address << " is programmed twice";
    if (on_operation) {
      Content torn = content;
      // Either the words are programmed in order, or all of them at once.
      const bool is_ordered = random_() % 2 == 0;
      const std::size_t complete_bytes = is_ordered ? random_() % (bytes.size() / 4 + 1) * 4 : 0;
      const std::size_t end =
          is_ordered ? std::min(complete_bytes + 4, bytes.size()) : bytes.size();
      for (std::size_t index = 0; index < end; ++index) {
        torn[address + index] &= bytes[index] | (index < complete_bytes ? 0 : draw_sparse_bits());
      }
      on_operation(std::move(torn));
    }
    if (!worn_addresses.contains(address) && !is_dead) {
      FlashModel::program(address, bytes);
    }
  }

  bool erase_slice(std::size_t sector) override {
    if (on_operation) {
      Content torn = content;
      // Few bits have changed, nearly all have, or they are random. The header may be intact.
      const std::uint64_t kind = random_() % 3;
      for (std::uint8_t& byte : std::span(torn)
                                    .subspan(sector * sector_bytes, sector_bytes)
                                    .subspan(random_() % 2 * 8)) {
        const std::uint8_t bits = draw_sparse_bits();
        byte = kind == 0 ? byte | bits : kind == 1 ? byte | ~bits : random_();
      }
      on_operation(std::move(torn));
    }
    return FlashModel::erase_slice(sector);
  }

  /// Leaves `torn` in the flash, and throws `PowerLoss`. Call it from `on_operation`.
  [[noreturn]] void lose_power(Content torn) {
    content = std::move(torn);
    abort_erase();
    throw PowerLoss();
  }

  /// Called before each operation, with the content after a power loss during it.
  std::function<void(Content torn)> on_operation;
  /// Programming has no effect if it starts at one of these, or anywhere if `is_dead`.
  std::set<std::size_t> worn_addresses;
  bool is_dead = false;

 private:
  std::uint8_t draw_sparse_bits() {
    const std::uint64_t bits = random_();
    return bits % 16 == 0 ? static_cast<std::uint8_t>(bits >> 8U) : 0;
  }

  std::mt19937_64 random_;
};

}  // namespace ridgeline::harness
