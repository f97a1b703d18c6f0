#include "replay.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdio>
#include <memory>
#include <vector>

#include "flash_model.hpp"
#include "measurement.hpp"
#include "protocol/core.hpp"
#include "recorded_call.hpp"

namespace example {
namespace {

using ridgeline::LocalTimeUs;
using ridgeline::LogStore;
using ridgeline::microseconds_per_second;

/// 64 MHz at an assumed 1.5 cycles for each instruction.
constexpr std::uint64_t instructions_per_second = 64'000'000 * 2 / 3;
constexpr unsigned call_limit_instructions = instructions_per_second * 5 / 1000;
/// The node's next check comes at most about 4 ms later.
constexpr unsigned slice_instructions = instructions_per_second / 2000;
constexpr unsigned load_limit_permille = 100;
/// `ram_limit_bytes` holds up to this roster.
constexpr unsigned max_limited_radio_count = 400;
/// The assumed time to pass a frame to the transceiver.
constexpr LocalTimeUs transfer_us = 1000;
constexpr LocalTimeUs min_replay_us = 60 * microseconds_per_second;

constexpr LocalTimeUs view_interval_us = 30 * microseconds_per_second;

LocalTimeUs to_duration_us(unsigned instruction_count) {
  return static_cast<LocalTimeUs>(instruction_count * microseconds_per_second /
                                  instructions_per_second);
}

/// Answers the node's queries with the recorded results.
struct ReplayPlatform final : ridgeline::Platform {
  void transmit(const ridgeline::Transmission& frame) override {
    transmission_hash = hash_transmission(transmission_hash, frame);
    const LocalTimeUs delay_us = call_delay_us + to_duration_us(slice_counter.get_count());
    ++frame_count;
    late_frame_count += call_us + delay_us + min_lead_us > frame.start_us ? 1 : 0;
    max_frame_delay_us = std::max(max_frame_delay_us, delay_us);
  }
  bool is_slice_over() override {
    is_suspended = slice_counter.get_count() >= slice_instructions;
    return is_suspended;
  }
  void set_listening(bool /*is_listening*/) override {}
  bool is_channel_busy() override { return take_query_result() != 0; }
  double get_battery_share() override { return std::bit_cast<double>(take_query_result()); }
  std::uint64_t get_random() override { return take_query_result(); }
  void read_storage(std::size_t offset, std::span<std::uint8_t> bytes) override {
    store->read(offset, bytes);
  }
  void write_storage(std::size_t offset, std::span<const std::uint8_t> bytes) override {
    store->write(offset, bytes);
  }
  void start_sync() override { store->start_sync(); }
  std::size_t get_max_commit_record_count() override { return LogStore::max_commit_record_count; }
  bool may_keep_failed_writes() override { return true; }
  void log_report(const ridgeline::Fix& /*fix*/, ridgeline::IncidentTimeS /*time_s*/) override {}
  void count_refusal(ridgeline::Refusal /*reason*/, std::uint32_t /*count*/) override {}

  std::uint64_t take_query_result() { return query_results[query_count++ % query_results.size()]; }

  LogStore* store = nullptr;
  std::vector<std::uint64_t> query_results = std::vector<std::uint64_t>(256);
  std::size_t query_count = 0;
  std::uint64_t transmission_hash = 0;
  InstructionCounter slice_counter;
  bool is_suspended = false;
  /// The time of the recorded call, and from then to the start of this slice on a processor that
  /// runs the calls in turn.
  LocalTimeUs call_us = 0;
  LocalTimeUs call_delay_us = 0;
  /// A frame that is submitted with less lead misses its slot.
  LocalTimeUs min_lead_us = 0;
  unsigned frame_count = 0;
  unsigned late_frame_count = 0;
  LocalTimeUs max_frame_delay_us = 0;
};

struct CallStatistics {
  void add_call(unsigned instruction_count) {
    ++call_count;
    total_instructions += instruction_count;
    max_instructions = std::max(max_instructions, instruction_count);
    slow_call_count += instruction_count > call_limit_instructions ? 1 : 0;
  }
  void print_row(std::string_view name) const {
    if (call_count > 0) {
      std::printf("%-24s %8u %10u %10u %8u\n", name.data(), call_count,
                  static_cast<unsigned>(total_instructions / call_count), max_instructions,
                  slow_call_count);
    }
  }

  unsigned call_count = 0;
  std::uint64_t total_instructions = 0;
  unsigned max_instructions = 0;
  unsigned slow_call_count = 0;
};

struct ReplayStatistics {
  /// Prints a table, and returns the mean load of the calls in the trace.
  [[nodiscard]] unsigned print_load_permille(std::int64_t stall_us) const {
    std::printf("%-24s %8s %10s %10s %8s\n", "instructions of", "calls", "mean", "max", "over_5ms");
    std::uint64_t total_instructions = 0;
    for (std::size_t type = 0; type < calls.size(); ++type) {
      calls[type].print_row(call_type_names[type]);
      total_instructions += calls[type].total_instructions;
    }
    views.print_row("get_entry");
    mounts.print_row("LogStore");
    const auto duration_ms = static_cast<std::uint64_t>(duration_us / 1000 + 1);
    const auto load_permille = static_cast<unsigned>(total_instructions * 1000 * 1000 /
                                                     instructions_per_second / duration_ms);
    std::printf("load_permille=%u (limit %u), flash_stall_permille=%u, in %u s\n", load_permille,
                load_limit_permille, static_cast<unsigned>(stall_us / duration_ms),
                static_cast<unsigned>(duration_ms / 1000));
    return load_permille;
  }

  [[nodiscard]] unsigned get_slow_call_count(CallType type) const {
    return calls[static_cast<std::size_t>(type)].slow_call_count;
  }
  [[nodiscard]] unsigned count_slow_calls() const {
    unsigned count = views.slow_call_count;
    for (const CallStatistics& statistics : calls) {
      count += statistics.slow_call_count;
    }
    return count;
  }

  std::array<CallStatistics, call_type_names.size()> calls{};
  CallStatistics views;
  CallStatistics mounts;
  LocalTimeUs duration_us = 0;
};

template <typename Value>
bool read_values(std::FILE* file, Value* values, std::size_t count = 1) {
  return std::fread(values, sizeof(Value), count, file) == count;
}

/// Runs `call`, and then the timeouts that finish it. Their instructions count for its type.
void run_slices(const RecordedCall& call, std::span<const std::uint8_t> payload,
                ridgeline::Node& node, ReplayPlatform& platform, CallStatistics& statistics) {
  RecordedCall slice = call;
  do {
    platform.is_suspended = false;
    platform.slice_counter = {};
    run_call(slice, payload, node, *platform.store);
    const bool is_due = node.get_next_timeout() <= call.now_us;
    const unsigned instruction_count = platform.slice_counter.get_count();
    statistics.add_call(instruction_count);
    platform.call_delay_us += to_duration_us(instruction_count);
    platform.is_suspended &= is_due;
    slice.type = CallType::timeout;
  } while (platform.is_suspended);
}

/// Returns false if the trace is invalid, or if the node follows it for less than `min_replay_us`.
bool replay_calls(std::FILE* file, ridgeline::Node& node, ReplayPlatform& platform,
                  std::span<ridgeline::MapEntry> view, ReplayStatistics& statistics) {
  std::array<std::uint8_t, 512> payload{};
  for (RecordedCall call; read_values(file, &call);) {
    const auto type = static_cast<std::size_t>(call.type);
    if (type >= statistics.calls.size() || call.payload_bytes > payload.size() ||
        call.query_count > platform.query_results.size() ||
        !read_values(file, payload.data(), call.payload_bytes) ||
        !read_values(file, platform.query_results.data(), call.query_count)) {
      std::printf("the trace has an invalid call\n");
      return false;
    }
    platform.query_count = 0;
    platform.call_delay_us =
        std::max<LocalTimeUs>(0, platform.call_us + platform.call_delay_us - call.now_us);
    platform.call_us = call.now_us;
    run_slices(call, std::span(payload).first(call.payload_bytes), node, platform,
               statistics.calls[type]);
    if (platform.query_count != call.query_count ||
        platform.transmission_hash != call.transmission_hash) {
      // The planner of frames uses logarithms, which two C libraries may round differently.
      std::printf("%s at time_ms=%u departs from the trace, which ends the replay\n",
                  call_type_names[type].data(), static_cast<unsigned>(call.now_us / 1000));
      break;
    }
    if (call.now_us / view_interval_us > statistics.duration_us / view_interval_us) {
      for (std::size_t subject = 0; subject < view.size(); ++subject) {
        statistics.views.add_call(
            count_instructions([&] { view[subject] = node.get_entry(call.now_us, subject); }));
      }
    }
    statistics.duration_us = call.now_us;
  }
  return platform.transmission_hash != 0 && statistics.duration_us >= min_replay_us;
}

bool check_requirement(bool is_met, const char* requirement) {
  if (!is_met) {
    std::printf("FAILED: %s\n", requirement);
  }
  return is_met;
}

/// Fails once a requirement that docs/known-issues.md lists as unmet is met.
bool check_expected_failure(bool is_met, const char* requirement) {
  std::printf("%s: %s\n", is_met ? "FAILED, since a known issue is resolved" : "expected failure",
              requirement);
  return !is_met;
}

}  // namespace

bool replay_trace(const char* trace_path) {
  std::FILE* const file = std::fopen(trace_path, "rb");
  TraceHeader header;
  if (file == nullptr || !read_values(file, &header) || header.header_bytes != sizeof(header) ||
      header.call_bytes != sizeof(RecordedCall)) {
    std::printf("%s: cannot read a trace of this version of record_relay\n", trace_path);
    return false;
  }
  const ridgeline::Provisioning& provisioning = header.provisioning;
  std::printf("%s: radio %u of %u\n", trace_path, provisioning.radio_id,
              static_cast<unsigned>(provisioning.radio_count));
  FlashModel flash(header.sector_count);
  ReplayPlatform platform;
  platform.min_lead_us =
      static_cast<LocalTimeUs>(1000 * provisioning.radio.turnaround_ms) + transfer_us;
  ReplayStatistics statistics;
  std::vector<ridgeline::MapEntry> view(provisioning.radio_count);

  MemoryMeter memory;
  const auto store = std::make_unique<LogStore>(flash, provisioning.radio_count);
  platform.store = store.get();
  const auto node = ridgeline::create_node(provisioning, {}, platform);
  memory.start_stack_measurement();
  const unsigned allocation_count = get_allocation_count();
  bool is_valid = check_requirement(replay_calls(file, *node, platform, view, statistics),
                                    "the node follows the trace for 60 s");
  is_valid &= check_requirement(get_allocation_count() == allocation_count, "no call allocates");
  std::fclose(file);

  const unsigned ram_bytes = memory.print_ram_bytes();
  statistics.mounts.add_call(
      count_instructions([&] { const LogStore next_store(flash, provisioning.radio_count); }));
  const unsigned load_permille = statistics.print_load_permille(flash.stall_us);
  std::printf("late_frames=%u of %u at transmit_lead_us=%u, max_frame_delay_us=%u\n",
              platform.late_frame_count, platform.frame_count,
              static_cast<unsigned>(provisioning.transmit_lead_us),
              static_cast<unsigned>(platform.max_frame_delay_us));
  // A load of 0 means that the timer did not run.
  is_valid &= check_requirement(load_permille > 0 && load_permille < load_limit_permille,
                                "the load is under 10%");
  const bool is_large = provisioning.radio_count > max_limited_radio_count;
  is_valid &=
      check_requirement(is_large || ram_bytes <= ram_limit_bytes, "the RAM is within its limit");
  is_valid &= check_requirement(20 * platform.late_frame_count <= platform.frame_count,
                                "at most 5% of the frames miss their slot");
  // The first GNSS sample sets the clock.
  const unsigned start_count = statistics.get_slow_call_count(CallType::boot) +
                               std::min(1U, statistics.get_slow_call_count(CallType::gnss_sample));
  is_valid &= check_requirement(statistics.count_slow_calls() == start_count,
                                "no later call takes over 5 ms");
  is_valid &= check_expected_failure(start_count == 0,
                                     "the boot and the first GNSS sample take at most 5 ms");
  return is_valid;
}

}  // namespace example
