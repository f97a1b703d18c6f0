#include "protocol/wire/parity_eliminator.hpp"

#include <algorithm>
#include <bit>

namespace ridgeline::core {

void ParityEliminator::reset(int word_count) {
  word_count_ = word_count;
  column_count_ = 0;
  pivot_mask_ = {};
}

bool ParityEliminator::add_column(const Vector& column) {
  RowWord* reduced = &basis_[column_count_ * word_count_];
  std::copy_n(column.begin(), word_count_, reduced);
  const int pivot = reduce_vector(reduced);
  if (pivot < 0) {
    return false;
  }
  const RowWord pivot_bit = RowWord{1} << pivot % row_word_bits;
  reduced[pivot / row_word_bits] ^= pivot_bit;
  pivot_mask_[pivot / row_word_bits] |= pivot_bit;
  pivots_[column_count_++] = pivot;
  return true;
}

int ParityEliminator::reduce_vector(RowWord* vector) const {
  const int word_count = word_count_;
  const RowWord* basis = basis_.data();
  for (int column = 0; column < column_count_; ++column, basis += word_count) {
    const unsigned pivot = pivots_[column];
    // A mask instead of a branch, which would be mispredicted in half of the cases.
    const RowWord mask = 0 - (vector[pivot / row_word_bits] >> pivot % row_word_bits & 1U);
    for (int word = 0; word < word_count; ++word) {
      vector[word] ^= basis[word] & mask;
    }
  }
  for (int word = 0; word < word_count; ++word) {
    if (const RowWord remainder = vector[word] & ~pivot_mask_[word]; remainder != 0) {
      return row_word_bits * word + std::countr_zero(remainder);
    }
  }
  return -1;
}

}  // namespace ridgeline::core
