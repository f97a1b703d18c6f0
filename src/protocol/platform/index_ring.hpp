#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace ridgeline::core {

/// A bit set for a sliding window of non-negative indexes. An index shares its bit with others
/// outside the window, so it can enter the window as a member.
class IndexRing {
 public:
  explicit IndexRing(std::size_t window_size)
      : words_(std::bit_ceil(window_size / word_bits + 2)) {}

  void insert(std::int64_t index) {
    get_word(index) |= Word{1} << static_cast<std::size_t>(index) % word_bits;
  }

  /// Calls `visit(index)` for the members from `begin` up to `end`, in order, and erases those for
  /// which it returns false.
  template <typename Visit>
  void visit_indexes(std::int64_t begin, std::int64_t end, Visit visit) {
    Word mask = ~Word{0} << static_cast<std::size_t>(begin) % word_bits;
    for (std::int64_t first = begin - begin % word_bits; first < end; first += word_bits) {
      Word& word = get_word(first);
      mask &= end - first < word_bits ? (Word{1} << (end - first)) - 1 : ~Word{0};
      Word erased = 0;
      for (Word bits = word & mask; bits != 0; bits &= bits - 1) {
        erased |= visit(first + std::countr_zero(bits)) ? 0 : bits & -bits;
      }
      word &= ~erased;
      mask = ~Word{0};
    }
  }

 private:
  using Word = std::uintptr_t;
  static constexpr int word_bits = 8 * sizeof(Word);

  Word& get_word(std::int64_t index) {
    return words_[static_cast<std::size_t>(index) / word_bits & (words_.size() - 1)];
  }

  std::vector<Word> words_;
};

}  // namespace ridgeline::core
