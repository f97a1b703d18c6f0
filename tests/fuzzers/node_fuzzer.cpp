// Feeds a node with authentic frames that have arbitrary bodies, senders and slots,
// as a holder of the key could. In the smallest roster, recorded traffic runs in between. Each
// frame that the node sends in reaction must fit its slot and decode.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzzers/fuzz_support.hpp"
#include "protocol/dissemination/payload_planner.hpp"
#include "protocol/harness/gossip_frame_codec.hpp"

namespace ridgeline::harness {
namespace {

constexpr int max_frame_count = 60;

/// Returns a frame in a slot after `time_us`.
GossipFrame consume_frame(FuzzedDataProvider& input, const core::Context& context,
                          std::int64_t time_us) {
  const core::SlotLayout& layout = context.layout;
  const int radio_count = context.schedule.get_radio_count();
  const int gap_count = input.ConsumeIntegralInRange(0, 15);
  const core::Period period = layout.find_period(time_us) + 1 + gap_count * gap_count;
  GossipFrame frame;
  if (input.ConsumeBool()) {
    const core::ReportIndex index =
        layout.get_end_index(period) + input.ConsumeIntegralInRange(0, 3);
    frame.sender = static_cast<RadioId>(index % radio_count);
    frame.slot = layout.get_report_slot(index);
  } else {
    frame.sender = static_cast<RadioId>(input.ConsumeIntegralInRange(1, radio_count - 1));
    frame.slot = layout.get_extra_slot(period);
  }
  const std::size_t max_size = input.ConsumeBool() ? 8 : max_frame_payload_bytes - 6;
  frame.body =
      input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange<std::size_t>(0, max_size));
  return frame;
}

void check_transmission(GossipFrameCodec& codec, const Transmission& transmission) {
  const core::Context& context = codec.get_context();
  require(transmission.payload.size() <= context.provisioning.radio.max_payload_bytes,
          "a sent frame respects max_payload_bytes");
  AirFrame air_frame;
  air_frame.start_us = transmission.start_us;
  air_frame.payload.assign(transmission.payload.begin(), transmission.payload.end());
  const std::optional<GossipFrame> frame = codec.open_frame(air_frame);
  if (!frame) {
    return;
  }
  // See `MediumAccess::extend_slot`.
  const core::SlotLayout& layout = context.layout;
  const std::int64_t extension_us =
      !frame->is_owned() && layout.get_group_size() == 1 ? 2 * layout.get_period_us() : 0;
  require(transmission.start_us +
                  get_airtime_us(context.provisioning.radio, air_frame.payload.size()) <=
              frame->slot.start_us + frame->slot.length_us + extension_us,
          "a sent frame ends within its slot");
  if (!frame->is_owned() || frame->body.size() > core::gossip::max_bare_report_bytes) {
    const int radio_count = context.schedule.get_radio_count();
    core::gossip::Digest digest(radio_count, core::gossip::get_max_entry_count(radio_count));
    digest.reset(layout.get_end_index(layout.get_period(frame->slot)));
    auto codeword = frame->is_owned() ? std::optional<core::Codeword>(0) : std::nullopt;
    require(codec.get_message_codec().decode_digest(frame->body, codeword, digest),
            "a sent digest decodes");
  }
}

void run_input(FuzzedDataProvider input) {
  // The larger rosters have groups with short slots, and lanes. A second of theirs costs most.
  const bool is_large = input.ConsumeIntegralInRange(0, 3) == 3;
  const std::uint32_t radio_count =
      is_large ? input.PickValueInArray({100U, 600U, 2000U}) : fuzz_radio_count;
  const Provisioning provisioning = make_provisioning(radio_count);
  GossipFrameCodec codec(provisioning);
  MemoryPlatform platform(1);
  platform.on_transmit = [&](const Transmission& frame) { check_transmission(codec, frame); };
  NodeDriver driver(provisioning, platform, 0);
  ViewChecker checker;
  std::span<const AirFrame> recorded_frames;
  if (radio_count == fuzz_radio_count) {
    recorded_frames = get_recording().frames;
  }

  std::int64_t time_us =
      input.ConsumeIntegralInRange(0, is_large ? 10 : 100) * microseconds_per_second;
  const std::int64_t max_time_us = std::min(time_us + 30 * microseconds_per_second,
                                            recording_duration_s * microseconds_per_second);
  for (int count = 0;
       count < max_frame_count && input.remaining_bytes() > 0 && time_us < max_time_us; ++count) {
    const GossipFrame frame = consume_frame(input, codec.get_context(), time_us);
    time_us =
        frame.slot.start_us + frame.slot.delay_us + codec.get_context().schedule.get_guard_us();
    for (; !recorded_frames.empty() && recorded_frames[0].start_us < time_us;
         recorded_frames = recorded_frames.subspan(1)) {
      driver.deliver_frame(recorded_frames[0].start_us, recorded_frames[0].payload, -95);
    }
    driver.deliver_frame(time_us, codec.seal_frame(frame),
                         static_cast<float>(input.ConsumeIntegralInRange(-130, -30)));
    checker.check_view(driver);
  }
  // The node now stores, forwards and ages whatever it accepted.
  for (const int duration_s : {2, 15, is_large ? 0 : 50}) {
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
