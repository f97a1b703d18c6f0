// Decodes arbitrary bodies of coded gossip, for several rosters and times. An accepted digest must
// have only values in range, and must decode the same after it has been encoded again.
#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>
#include <utility>

#include "fuzzers/fuzz_support.hpp"
#include "protocol/dissemination/payload_planner.hpp"
#include "protocol/harness/gossip_frame_codec.hpp"
#include "protocol/orders/order_words.hpp"

namespace ridgeline::harness {
namespace {

using core::gossip::Digest;
using core::gossip::DigestEntry;

void check_ranges(const Digest& digest, const core::Context& context) {
  const int radio_count = context.schedule.get_radio_count();
  require(digest.responder.value_or(0) < radio_count, "responder is below radio_count");
  require(digest.missing_begin < radio_count && digest.missing_span <= radio_count,
          "the missing set is within the roster");
  core::ReportIndex end_index = digest.end_index;
  std::size_t carried_count = 0;
  for (const DigestEntry& entry : digest.entries) {
    const core::ReportIndex index = digest.get_index(entry);
    require(index >= 0 && index < end_index, "the entries descend from end_index");
    end_index = index;
    carried_count += entry.is_carried ? 1 : 0;
  }
  require(carried_count == digest.codewords.size(), "each carried entry has a codeword");
  for (const auto& [subject, track] : digest.anchors) {
    require(subject < radio_count, "an anchor's subject is below radio_count");
    const auto index = context.layout.find_report(subject, track.confirmed_time_s);
    require(index && index < digest.end_index, "an anchor is confirmed by a report of the past");
    require(track.fix_time_s >= 0 && track.fix_time_s <= track.confirmed_time_s,
            "an anchor's fix precedes its confirmation");
  }
  for (const core::NoticeEntry& entry : digest.notices) {
    require(entry.subject < radio_count, "a notice's subject is below radio_count");
  }
  for (const core::gossip::ChunkEntry& entry : digest.chunks) {
    require(entry.index < core::gossip::count_chunks(radio_count), "a chunk is within the table");
  }
  const core::OrderLayout layout(radio_count);
  for (const auto& [index, value] : digest.orders) {
    require(index < layout.get_entry_count() &&
                core::unpack_order_value(layout, index, core::pack_order_value(value)) == value,
            "an order entry has the type of its index, and values in range");
  }
}

bool has_same_content(const Digest& left, const Digest& right) {
  const auto list_fields = [](const Digest& digest) {
    return std::tie(digest.reach_levels, digest.seen_count, digest.missing_span, digest.is_missing,
                    digest.responder, digest.keyframe_tick, digest.entries, digest.codewords,
                    digest.parity, digest.anchors, digest.notices, digest.orders);
  };
  return list_fields(left) == list_fields(right);
}

/// Returns a table of epoch 0, if the roster has tables.
core::gossip::SectorTable make_sector_table(int radio_count) {
  core::gossip::SectorTable table(radio_count);
  if (core::gossip::count_chunks(radio_count) > 0) {
    for (std::size_t subject = 0; std::cmp_less(subject, radio_count); ++subject) {
      table.set_sector(subject, subject % core::gossip::sector_count);
    }
    table.complete_table(0);
  }
  return table;
}

void run_input(FuzzedDataProvider input) {
  static std::array<GossipFrameCodec, 4> codecs = {
      GossipFrameCodec(make_provisioning(2)), GossipFrameCodec(make_provisioning(12)),
      GossipFrameCodec(make_provisioning(400)), GossipFrameCodec(make_provisioning(6000))};
  const GossipFrameCodec& frame_codec = codecs.at(input.ConsumeIntegralInRange(0, 3));
  const core::Context& context = frame_codec.get_context();
  const core::ReportCode code(context.settings);
  const std::array tables = {make_sector_table(context.schedule.get_radio_count())};
  const core::gossip::MessageCodec codec(context, code, UINT16_MAX, tables);
  const core::Period period = input.ConsumeBool() ? input.ConsumeIntegral<std::uint8_t>()
                                                  : input.ConsumeIntegralInRange(0, 1'000'000);
  std::optional<core::Codeword> codeword;
  if (input.ConsumeBool()) {
    codeword = 0;
  }
  const Bytes bytes = input.ConsumeBytes<std::uint8_t>(max_frame_payload_bytes);
  core::Body body;
  if (codeword && bytes.size() <= core::gossip::max_bare_report_bytes) {
    const core::Codeword decoded = codec.decode_bare_report(bytes);
    require(frame_codec.get_widths().clear_unused_bits(decoded) == decoded,
            "a codeword has no bits beyond its widths");
    codec.encode_bare_report(decoded, body);
    require(codec.decode_bare_report(body.get_bytes()) == decoded,
            "a report survives a round trip");
    return;
  }

  const auto make_digest = [&] {
    const int radio_count = context.schedule.get_radio_count();
    Digest digest(radio_count, core::gossip::get_max_entry_count(radio_count));
    digest.reset(context.layout.get_end_index(period));
    return digest;
  };
  Digest digest = make_digest();
  if (!codec.decode_digest(bytes, codeword, digest)) {
    return;
  }
  check_ranges(digest, context);
  codec.encode_digest(codeword, digest, body);
  if (body.size <= body.buffer.size()) {
    Digest second_digest = make_digest();
    std::optional<core::Codeword> second_codeword = codeword;
    require(codec.decode_digest(body.get_bytes(), second_codeword, second_digest) &&
                second_codeword == codeword && has_same_content(digest, second_digest),
            "a digest survives a round trip");
  }
}

}  // namespace
}  // namespace ridgeline::harness

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ridgeline::harness::run_input({data, size});
  return 0;
}
