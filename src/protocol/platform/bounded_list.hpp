#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace ridgeline::core {

/// A list that allocates its whole capacity at construction.
template <typename Entry>
class BoundedList {
 public:
  explicit BoundedList(std::size_t capacity) { entries_.reserve(capacity); }

  /// Returns false, without a change, if the list is full.
  bool append(const Entry& entry) {
    if (get_free_count() == 0) {
      return false;
    }
    entries_.push_back(entry);
    return true;
  }
  void truncate(std::size_t size) { entries_.resize(std::min(size, entries_.size())); }
  [[nodiscard]] std::size_t get_free_count() const { return entries_.capacity() - entries_.size(); }

  void clear() { entries_.clear(); }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] auto begin() { return entries_.begin(); }
  [[nodiscard]] auto end() { return entries_.end(); }
  [[nodiscard]] auto begin() const { return entries_.begin(); }
  [[nodiscard]] auto end() const { return entries_.end(); }
  Entry& operator[](std::size_t index) { return entries_[index]; }
  const Entry& operator[](std::size_t index) const { return entries_[index]; }
  friend bool operator==(const BoundedList&, const BoundedList&) = default;

 private:
  std::vector<Entry> entries_;
};

/// A list of a few entries that is stored in place, so that a copy does not allocate.
template <typename Entry, std::size_t Capacity>
class InlineList {
 public:
  static constexpr std::size_t capacity = Capacity;

  /// Returns false, without a change, if the list is full.
  bool append(const Entry& entry) {
    if (size_ == Capacity) {
      return false;
    }
    entries_[size_++] = entry;
    return true;
  }
  /// `size` must be at most `Capacity`.
  void resize(std::size_t size) { size_ = static_cast<std::uint8_t>(size); }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] auto begin() { return entries_.begin(); }
  [[nodiscard]] auto end() { return entries_.begin() + size_; }
  [[nodiscard]] auto begin() const { return entries_.begin(); }
  [[nodiscard]] auto end() const { return entries_.begin() + size_; }
  Entry& operator[](std::size_t index) { return entries_[index]; }
  const Entry& operator[](std::size_t index) const { return entries_[index]; }
  friend bool operator==(const InlineList& left, const InlineList& right) {
    return std::equal(left.begin(), left.end(), right.begin(), right.end());
  }

 private:
  std::array<Entry, Capacity> entries_{};
  std::uint8_t size_ = 0;
};

}  // namespace ridgeline::core
