// Replays recorded traffic to one node, with modified frames in between. The input is a list of
// modifications, so no seed corpus is needed to reach a valid slot or a deep decoder state.
//
// `frame_fuzzer` links the real cipher and requires that each modified frame is refused.
// `plaintext_fuzzer` links null_cipher.cpp, so that modified frames pass the tag check.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzzers/fuzz_support.hpp"
#include "protocol/wire/frame_cipher.hpp"

namespace ridgeline::harness {
namespace {

#ifdef RIDGELINE_NULL_CIPHER
constexpr bool is_tag_checked = false;
#else
constexpr bool is_tag_checked = true;
#endif

Bytes modify_payload(Bytes payload, FuzzedDataProvider& input) {
  if (input.ConsumeBool()) {
    // Inserts or removes bytes in front of the tag.
    const Bytes tag(payload.end() - core::tag_bytes, payload.end());
    payload.resize(input.ConsumeIntegralInRange<std::size_t>(0, max_frame_payload_bytes));
    payload.insert(payload.end(), tag.begin(), tag.end());
  }
  std::size_t offset = input.ConsumeIntegralInRange<std::size_t>(0, payload.size());
  const auto size = input.ConsumeIntegralInRange<std::size_t>(0, payload.size() - offset);
  for (const std::uint8_t mask : input.ConsumeBytes<std::uint8_t>(size)) {
    payload[offset++] ^= mask;
  }
  return payload;
}

void run_input(FuzzedDataProvider input) {
  MemoryPlatform platform(1);
  NodeDriver driver(make_provisioning(fuzz_radio_count), platform, 0);
  ViewChecker checker;
  int frames_to_pass = input.ConsumeIntegral<std::uint8_t>();
  for (const AirFrame& frame : get_recording().frames) {
    if (frames_to_pass-- > 0) {
      driver.deliver_frame(frame.start_us, frame.payload, -95);
      continue;
    }
    if (input.remaining_bytes() == 0) {
      break;
    }
    const Bytes payload = modify_payload(frame.payload, input);
    const std::int64_t delay_us = input.ConsumeBool() ? input.ConsumeIntegral<std::int16_t>() : 0;
    const std::uint64_t refused_count = platform.get_refused_frame_count();
    driver.deliver_frame(frame.start_us + delay_us, payload, input.ConsumeIntegral<std::int8_t>());
    require(!is_tag_checked || payload == frame.payload ||
                platform.get_refused_frame_count() == refused_count + 1,
            "a modified frame is refused and counted");
    checker.check_view(driver);
    frames_to_pass = input.ConsumeIntegralInRange(0, 15);
  }
  // The node now stores, relays and ages whatever it accepted.
  for (const int duration_s : {2, 15, 50}) {
    driver.run_until(driver.get_time_us() + duration_s * microseconds_per_second);
    checker.check_view(driver);
  }
}

}  // namespace
}  // namespace ridgeline::harness

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ridgeline::harness::run_input({data, size});
  return 0;
}
