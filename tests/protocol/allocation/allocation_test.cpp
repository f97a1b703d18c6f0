#include <gtest/gtest.h>

#include <cstddef>

#include "cortex-m4/flash_model.hpp"
#include "protocol/harness/node_driver.hpp"
#include "protocol/harness/test_mesh.hpp"

namespace {
std::size_t allocation_count = 0;
}  // namespace

// Counting at the level of malloc includes both operator new and Mbed TLS.
#ifdef __SANITIZE_ADDRESS__
void count_sanitized_allocation(const volatile void*, std::size_t) asm("__sanitizer_malloc_hook");
void count_sanitized_allocation(const volatile void*, std::size_t) { ++allocation_count; }
#else
void* call_libc_malloc(std::size_t size) asm("__libc_malloc");
void* call_libc_calloc(std::size_t count, std::size_t size) asm("__libc_calloc");
void* count_malloc(std::size_t size) asm("malloc");
void* count_calloc(std::size_t count, std::size_t size) asm("calloc");

void* count_malloc(std::size_t size) {
  ++allocation_count;
  return call_libc_malloc(size);
}

void* count_calloc(std::size_t count, std::size_t size) {
  ++allocation_count;
  return call_libc_calloc(count, size);
}
#endif

namespace ridgeline::harness {
namespace {

/// Discards the storage writes and the log, for which `MemoryPlatform` allocates.
class DiscardingPlatform : public MemoryPlatform {
 public:
  DiscardingPlatform() : MemoryPlatform(1) {}
  void write_storage(std::size_t /*offset*/, std::span<const std::uint8_t> /*bytes*/) override {}
  void log_report(const Fix& /*fix*/, IncidentTimeS /*confirmed_time_s*/) override {}
};

/// Returns the traffic of a line of walking radios, with a restart, an emergency and an order.
std::vector<AirFrame> record_traffic(const Provisioning& provisioning,
                                     std::span<const SettingValue> settings) {
  TestMesh mesh(provisioning);
  mesh.settings.assign(settings.begin(), settings.end());
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).track = make_patrol_track({radio * 200.0, 0}, 400);
  }
  mesh.get_radio(7).provisioning.command_post_index = 0;
  mesh.run_until(150);
  mesh.call_node(7, [](Node& node, LocalTimeUs now_us) { node.give_order(now_us, {}); });
  mesh.crash_radio(3);
  mesh.crash_radio(4);
  mesh.boot_radio(3, Bytes{});
  mesh.set_emergency(5, true);
  mesh.run_until(400);
  return mesh.get_frames();
}

void check_allocations(std::span<const SettingValue> settings, const KeySchedule& schedule = {}) {
  Provisioning provisioning = make_provisioning(24);
  provisioning.key_schedule = schedule;
  const std::vector<AirFrame> frames = record_traffic(provisioning, settings);
  int relayed_frame_count = 0;
  // Each radio's traffic is replayed to a node of its own, so relays and leaves are both covered.
  for (; provisioning.radio_id < provisioning.radio_count; ++provisioning.radio_id) {
    DiscardingPlatform platform;
    platform.on_transmit = [&](const Transmission& frame) {
      relayed_frame_count += frame.is_relayed ? 1 : 0;
    };
    const std::size_t count_before_start_up = allocation_count;
    NodeDriver driver(provisioning, platform, 0, settings);
    const std::size_t count_after_start_up = allocation_count;
    ASSERT_GT(count_after_start_up, count_before_start_up) << "allocations are not counted";

    for (const AirFrame& frame : frames) {
      if (frame.sender != provisioning.radio_id) {
        driver.deliver_frame(frame.start_us, frame.payload, -100);
        driver.deliver_frame(frame.start_us, std::span(frame.payload).subspan(1));
      }
    }
    driver.set_emergency(true);
    driver.run_until(driver.get_time_us() + 20 * microseconds_per_second);
    const EntryStatus status = driver.get_view()[provisioning.radio_id == 0 ? 1 : 0].status;
    ASSERT_EQ(allocation_count, count_after_start_up) << "radio_id=" << provisioning.radio_id;
    EXPECT_EQ(status, EntryStatus::live);
  }
  EXPECT_GT(relayed_frame_count, 0);
}

TEST(AllocationTest, NodeAllocatesOnlyDuringStartUp) { check_allocations({}); }

TEST(AllocationTest, LogStoreAllocatesOnlyInItsConstructor) {
  constexpr std::size_t radio_count = 100;
  example::FlashModel flash(LogStore::get_min_sector_count(radio_count));
  LogStore store(flash, radio_count);
  Bytes bytes(radio_count * LogStore::block_bytes);
  const std::size_t count_after_construction = allocation_count;
  for (std::uint8_t value = 1; value < 30; ++value) {
    std::ranges::fill(bytes, value);
    store.write(value == 1 ? bytes.size() : 0, bytes);
    store.start_sync();
    while (store.get_next_step() != LogStore::Step::none) {
      store.run_step();
    }
    store.read(bytes.size(), bytes);
  }
  EXPECT_EQ(allocation_count, count_after_construction);
  EXPECT_GE(std::ranges::min(flash.erase_counts), 2U);
  EXPECT_EQ(bytes.back(), 1);
}

TEST(AllocationTest, KeyChangeAllocatesNothing) {
  KeySchedule schedule;
  schedule.append_change({200, {2}});
  check_allocations({}, schedule);
}

}  // namespace
}  // namespace ridgeline::harness
