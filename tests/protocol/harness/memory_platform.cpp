#include "protocol/harness/memory_platform.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

namespace ridgeline::harness {
namespace {

void check_storage_range(std::size_t offset, std::size_t size) {
  if (offset + size > storage_capacity_bytes) {
    throw std::logic_error(fmt::format("offset={} size={} exceeds the storage", offset, size));
  }
}

void write_image(Bytes& image, std::size_t offset, std::span<const std::uint8_t> bytes) {
  image.resize(std::max(image.size(), offset + bytes.size()));
  std::copy(bytes.begin(), bytes.end(), image.data() + offset);
}

}  // namespace

bool MemoryPlatform::is_channel_busy() {
  if (!is_listening_) {
    throw std::logic_error("is_channel_busy while asleep");
  }
  return sense_carrier();
}

void MemoryPlatform::read_storage(std::size_t offset, std::span<std::uint8_t> bytes) {
  check_storage_range(offset, bytes.size());
  for (std::uint8_t& byte : bytes) {
    byte = offset < storage_.size() ? storage_[offset] : 0;
    ++offset;
  }
}

void MemoryPlatform::write_storage(std::size_t offset, std::span<const std::uint8_t> bytes) {
  check_storage_range(offset, bytes.size());
  if (is_sync_pending_) {
    throw std::logic_error(fmt::format("write_storage at offset={} during a sync", offset));
  }
  write_image(storage_, offset, bytes);
  pending_writes_.push_back({offset, {bytes.begin(), bytes.end()}});
}

void MemoryPlatform::start_sync() {
  if (std::exchange(is_sync_pending_, true)) {
    throw std::logic_error("start_sync during a sync");
  }
  on_sync_start();
}

void MemoryPlatform::log_report(const Fix& fix, IncidentTimeS confirmed_time_s) {
  on_report(reports_.emplace_back(Report{fix, confirmed_time_s}));
}

void MemoryPlatform::count_refusal(Refusal reason, std::uint32_t count) {
  refusal_counts_.at(static_cast<std::size_t>(reason)) += count;
}

bool MemoryPlatform::complete_sync() {
  const bool is_durable = !is_sync_failing && !is_read_only;
  if (is_durable || keeps_failed_writes) {
    for (const Write& write : pending_writes_) {
      write_image(durable_storage_, write.offset, write.bytes);
      has_original_storage_ = true;
    }
  }
  pending_writes_.clear();
  is_sync_pending_ = false;
  return is_durable;
}

void MemoryPlatform::lose_power(bool is_torn) {
  Bytes image = durable_storage_;
  for (const Write& write : pending_writes_) {
    const std::size_t surviving_size = is_torn ? random_() % (write.bytes.size() + 1) : 0;
    write_image(image, write.offset, std::span(write.bytes).first(surviving_size));
  }
  if (!has_write_cache) {
    storage_ = durable_storage_ = std::move(image);
    pending_writes_.clear();
  }
  is_listening_ = false;
  is_sync_pending_ = false;
}

void MemoryPlatform::replace_storage(Bytes image) {
  durable_storage_ = std::move(image);
  storage_ = durable_storage_;
  has_original_storage_ = false;
  pending_writes_.clear();
}

bool MemoryPlatform::has_logged_fix(const MapEntry& entry) const {
  return std::any_of(reports_.begin(), reports_.end(), [&](const Report& report) {
    return report.fix.time_s == entry.fix_time_s && report.fix.position == entry.fix_position;
  });
}

std::uint64_t MemoryPlatform::get_refusal_count(Refusal reason) const {
  return refusal_counts_.at(static_cast<std::size_t>(reason));
}

std::uint64_t MemoryPlatform::get_refused_frame_count() const {
  return get_refusal_count(Refusal::no_time) + get_refusal_count(Refusal::off_schedule) +
         get_refusal_count(Refusal::authentication) + get_refusal_count(Refusal::malformed);
}

}  // namespace ridgeline::harness
