#include "medium/storage.hpp"

#include <algorithm>
#include <utility>

namespace ridgeline {
namespace {

constexpr std::size_t page_bytes = 4096;

/// Calls `visit(page_index, page_offset, part)` for the part of `bytes` in each page.
template <typename Byte, typename Visitor>
void visit_pages(std::size_t offset, std::span<Byte> bytes, Visitor visit) {
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), page_bytes - offset % page_bytes);
    visit(offset / page_bytes, offset % page_bytes, bytes.first(size));
    offset += size;
    bytes = bytes.subspan(size);
  }
}

enum class WriteOutcome : std::uint8_t { lost, kept, truncated, mixed };

void apply_interrupted_write(std::span<const std::uint8_t> written, std::span<std::uint8_t> target,
                             RandomGenerator& random) {
  const auto outcome = static_cast<WriteOutcome>(random.draw_index(4));
  const std::size_t prefix_size = random.draw_index(static_cast<std::uint32_t>(written.size()));
  for (std::size_t index = 0; index < written.size(); ++index) {
    if (outcome == WriteOutcome::kept ||
        (outcome == WriteOutcome::truncated && index < prefix_size) ||
        (outcome == WriteOutcome::mixed && random.draw_index(2) == 0)) {
      target[index] = written[index];
    }
  }
}

}  // namespace

template <typename Visitor>
void Storage::visit_unsynced_writes(Visitor visit) const {
  std::span<const std::uint8_t> bytes = unsynced_bytes_;
  for (const UnsyncedWrite& write : unsynced_writes_) {
    visit(write.offset, bytes.first(write.size));
    bytes = bytes.subspan(write.size);
  }
}

void Storage::read_durable(std::size_t offset, std::span<std::uint8_t> bytes) const {
  visit_pages(offset, bytes, [this](std::size_t index, std::size_t page_offset, auto part) {
    if (index < durable_content_.size() && !durable_content_[index].empty()) {
      std::copy_n(&durable_content_[index][page_offset], part.size(), part.begin());
    } else {
      std::ranges::fill(part, 0);
    }
  });
}

void Storage::write_durable(std::size_t offset, std::span<const std::uint8_t> bytes) {
  visit_pages(offset, bytes, [this](std::size_t index, std::size_t page_offset, auto part) {
    durable_content_.resize(std::max(durable_content_.size(), index + 1));
    durable_content_[index].resize(page_bytes);
    std::ranges::copy(part, &durable_content_[index][page_offset]);
  });
}

void Storage::read(std::size_t offset, std::span<std::uint8_t> bytes) const {
  read_durable(offset, bytes);
  const auto overlay = [&](std::size_t source_offset, std::span<const std::uint8_t> source) {
    const std::size_t begin = std::max(offset, source_offset);
    const std::size_t end = std::min(offset + bytes.size(), source_offset + source.size());
    if (begin < end) {
      std::copy_n(&source[begin - source_offset], end - begin, &bytes[begin - offset]);
    }
  };
  visit_unsynced_writes(overlay);
}

void Storage::write(std::size_t offset, std::span<const std::uint8_t> bytes) {
  // The sync follows soon, and would otherwise wait for one cache miss per write.
  if (const std::size_t index = offset / page_bytes;
      index < durable_content_.size() && !durable_content_[index].empty()) {
    __builtin_prefetch(&durable_content_[index][offset % page_bytes]);
  }
  // A store that misses the cache delays the caller's next record.
  if (const std::size_t end = unsynced_bytes_.size() + 4 * bytes.size();
      end < unsynced_bytes_.capacity()) {
    __builtin_prefetch(unsynced_bytes_.data() + end);
  }
  unsynced_writes_.push_back(
      {static_cast<std::uint32_t>(offset), static_cast<std::uint32_t>(bytes.size())});
  unsynced_bytes_.insert(unsynced_bytes_.end(), bytes.begin(), bytes.end());
}

void Storage::complete_sync() {
  visit_unsynced_writes([this](std::size_t offset, std::span<const std::uint8_t> bytes) {
    write_durable(offset, bytes);
  });
  clear_unsynced_writes();
}

void Storage::lose_power(RandomGenerator random) {
  visit_unsynced_writes([&](std::size_t offset, std::span<const std::uint8_t> bytes) {
    std::vector<std::uint8_t> target(bytes.size());
    read_durable(offset, target);
    apply_interrupted_write(bytes, target, random);
    write_durable(offset, target);
  });
  clear_unsynced_writes();
}

void Storage::replace_content(Content content) {
  durable_content_ = std::move(content);
  clear_unsynced_writes();
}

void Storage::clear_unsynced_writes() {
  unsynced_writes_.clear();
  unsynced_bytes_.clear();
}

}  // namespace ridgeline
