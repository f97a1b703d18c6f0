// Calls a parity decoder in any order, with honest frames, frames of a sender that holds another
// codeword for one report, and arbitrary blocks. Each delivered codeword must be one that an honest
// frame covered. The input cannot forge a checksum, because the seeds depend on all of it.
#include <fuzzer/FuzzedDataProvider.h>

#include <numeric>

#include "fuzzers/fuzz_support.hpp"
#include "protocol/dissemination/parity_fixture.hpp"

namespace ridgeline::core::parity_fixture {
namespace {

using harness::require;

constexpr int report_count = 1600;
/// Some senders hold the plain confirmation for this report, and the others `reports.at(...)`.
constexpr ReportIndex conflict_index = base_index + 50;

const CodewordMap& get_reports() {
  static const CodewordMap reports = [] {
    std::mt19937_64 random(1);
    CodewordMap result = make_reports(random, report_count);
    result[conflict_index] = 1;
    return result;
  }();
  return reports;
}

CodewordMap consume_reports(FuzzedDataProvider& input) {
  const int begin = input.ConsumeIntegralInRange(0, report_count - 1);
  const int end = std::min(report_count, begin + input.ConsumeIntegralInRange(0, 700));
  const int stride = input.ConsumeIntegralInRange(1, 4);
  CodewordMap reports;
  for (ReportIndex index = base_index + begin; index < base_index + end; index += stride) {
    reports[index] = get_reports().at(index);
  }
  if (input.ConsumeBool() && reports.contains(conflict_index)) {
    reports[conflict_index] = 0;
  }
  return reports;
}

Frame consume_frame(FuzzedDataProvider& input, ParitySeed seed, const Receiver& receiver) {
  const CodewordMap reports = consume_reports(input);
  const int frame_count = input.ConsumeIntegralInRange(1, 8);
  const int surplus = input.ConsumeIntegralInRange(0, 40);
  Frame frame = make_frame(seed, reports,
                           split_rows(receiver.count_missing_bits(reports), frame_count, surplus));
  if (input.ConsumeIntegralInRange(0, 7) == 7) {
    const auto bytes = input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange(0, 200));
    RangeDecoder decoder(bytes);
    code_parity_block(decoder, frame.block);
  }
  return frame;
}

void run_input(FuzzedDataProvider input, ParitySeed seed) {
  Receiver receiver(input.ConsumeIntegralInRange(1, radio_count));
  for (int step = 0; step < 40 && input.remaining_bytes() > 0; ++step) {
    const int action = input.ConsumeIntegralInRange(0, 15);
    if (action < 8) {
      receiver.add_frame(consume_frame(input, mix_bits(seed + step), receiver));
    } else if (action < 11) {
      for (const auto& [index, codeword] : consume_reports(input)) {
        receiver.store_codeword(index, codeword);
      }
    } else if (action < 14) {
      receiver.run_slice();
    } else if (action == 14) {
      receiver.run_until_idle();
    } else {
      // Reports expire without a notification.
      for (const auto& [index, codeword] : consume_reports(input)) {
        receiver.codewords.erase(index);
      }
    }
  }
  receiver.run_until_idle();
  for (const auto& [index, codeword] : receiver.accepted) {
    require(codeword == get_reports().at(index) || (index == conflict_index && codeword == 0),
            "a delivered codeword is a sender's");
  }
  for (const ReportIndex index : receiver.conflict_indexes) {
    require(index == conflict_index, "a located report has two variants");
  }
}

}  // namespace
}  // namespace ridgeline::core::parity_fixture

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const auto seed = std::accumulate(data, data + size, std::uint64_t{0}, [](auto hash, auto byte) {
    return ridgeline::core::mix_bits(hash + byte);
  });
  ridgeline::core::parity_fixture::run_input({data, size}, seed);
  return 0;
}
