// Boots a node from modified storage. The input overwrites raw bytes, and also writes arbitrary
// records with valid checksums, which reach the decoder's range checks and the code behind them.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzzers/fuzz_support.hpp"
#include "protocol/state/track_store.hpp"

namespace ridgeline::harness {
namespace {

constexpr std::int64_t boot_s = 60;

/// Returns any time, and often one inside the recording.
IncidentTimeS consume_time(FuzzedDataProvider& input) {
  return input.ConsumeBool() ? input.ConsumeIntegral<IncidentTimeS>()
                             : input.ConsumeIntegral<std::uint8_t>() - 1;
}

core::Cell consume_cell(FuzzedDataProvider& input) {
  return {input.ConsumeIntegral<std::int16_t>(), input.ConsumeIntegral<std::int16_t>()};
}

core::StoredRecord consume_record(FuzzedDataProvider& input) {
  core::StoredRecord record;
  record.track.fix_time_s = consume_time(input);
  record.track.confirmed_time_s = consume_time(input);
  record.track.cell = consume_cell(input);
  record.track.drift = consume_cell(input);
  record.track.motion = input.ConsumeIntegral<std::uint8_t>();
  record.track.attributes.slack_level = input.ConsumeIntegral<std::uint8_t>();
  record.track.attributes.has_emergency = input.ConsumeBool();
  record.track.attributes.gnss_level = input.ConsumeIntegral<std::uint8_t>();
  record.notice = {consume_time(input), input.ConsumeBool()};
  record.is_provisional = input.ConsumeBool();
  return record;
}

void modify_storage(const Provisioning& provisioning, MemoryPlatform& platform,
                    FuzzedDataProvider& input) {
  const core::Context context(provisioning, core::resolve_settings(provisioning, {}), platform);
  core::TrackStore store(context);
  store.scan_records();
  while (input.remaining_bytes() > 0) {
    if (input.ConsumeBool()) {
      const auto subject = input.ConsumeIntegralInRange<RadioId>(0, fuzz_radio_count - 1);
      store.write_record(subject, consume_record(input));
    } else {
      const auto offset =
          input.ConsumeIntegralInRange<std::size_t>(0, get_recording().storage.size());
      platform.write_storage(offset,
                             input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange(1, 64)));
    }
  }
}

void run_input(FuzzedDataProvider input) {
  const Provisioning provisioning = make_provisioning(fuzz_radio_count);
  const bool has_neighbors = input.ConsumeBool();
  MemoryPlatform platform(1);
  platform.replace_storage(input.ConsumeBool() ? get_recording().storage : Bytes{});
  modify_storage(provisioning, platform, input);

  NodeDriver driver(provisioning, platform, boot_s);
  ViewChecker checker;
  for (const AirFrame& frame : get_recording().frames) {
    if (has_neighbors && frame.start_us > driver.get_time_us()) {
      driver.deliver_frame(frame.start_us, frame.payload, -95);
      checker.check_view(driver);
    }
  }
  for (int step = 0; step < 6; ++step) {
    driver.run_until(driver.get_time_us() + 25 * microseconds_per_second);
    checker.check_view(driver);
    for (const MapEntry& entry : driver.get_view().subspan(1)) {
      require(has_neighbors || entry.status != EntryStatus::live, "no stored entry is live");
    }
  }
}

}  // namespace
}  // namespace ridgeline::harness

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ridgeline::harness::run_input({data, size});
  return 0;
}
