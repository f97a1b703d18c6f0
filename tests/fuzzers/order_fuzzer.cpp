// Decodes arbitrary order entries, merges them and stores them. An accepted entry must have only
// values in range. The merge must not depend on the order, and a boot must load its result.
#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>

#include "fuzzers/fuzz_support.hpp"
#include "protocol/orders/order_store.hpp"
#include "protocol/orders/order_words.hpp"
#include "protocol/wire/gossip_message.hpp"
#include "protocol/wire/order_codec.hpp"

namespace ridgeline::harness {
namespace {

std::vector<core::OrderEntry> consume_entries(FuzzedDataProvider& input,
                                              const core::OrderLayout& layout) {
  std::vector<core::OrderEntry> entries;
  while (input.remaining_bytes() > 0) {
    if (input.ConsumeBool()) {
      // These stand for a stored record with a valid checksum.
      const auto index =
          input.ConsumeIntegralInRange<core::OrderIndex>(0, layout.get_entry_count() - 1);
      core::OrderWords words{};
      std::ranges::generate(words, [&] { return input.ConsumeIntegral<std::uint64_t>(); });
      if (const auto value = core::unpack_order_value(layout, index, words)) {
        entries.push_back({index, *value});
      }
      continue;
    }
    const Bytes bytes = input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange(1, 64));
    core::RangeDecoder decoder(bytes);
    core::InlineList<core::OrderEntry, core::gossip::max_order_entry_count> decoded;
    core::OrderModel(layout.get_radio_count()).code_entries(decoder, decoded, [](std::size_t) {
      return true;
    });
    if (decoder.is_valid()) {
      entries.insert(entries.end(), decoded.begin(), decoded.end());
    }
  }
  return entries;
}

void run_input(FuzzedDataProvider input) {
  const Provisioning provisioning = make_provisioning(input.PickValueInArray({2U, 64U, 130U}));
  const core::OrderLayout layout(provisioning.radio_count);
  const std::vector<core::OrderEntry> entries = consume_entries(input, layout);
  MemoryPlatform platform(1);
  const core::Context context(provisioning, core::resolve_settings(provisioning, {}), platform);
  core::OrderTable table(provisioning.radio_count, std::nullopt);
  core::OrderTable reversed = table;
  core::OrderTable loaded = table;
  core::OrderStore store(context, table);
  for (std::size_t position = 0; position < entries.size(); ++position) {
    const auto& [index, value] = entries[position];
    require(index < layout.get_entry_count() &&
                core::unpack_order_value(layout, index, core::pack_order_value(value)) == value,
            "an entry has the type of its index, and values in range");
    table.merge_entry(entries[position]);
    reversed.merge_entry(entries[entries.size() - 1 - position]);
    store.write_changes();
    store.finish_sync(true);
  }
  core::OrderStore(context, loaded).load_entries();
  require(reversed.get_hash() == table.get_hash(), "the merge does not depend on the order");
  require(loaded.get_hash() == table.get_hash(), "a boot loads the stored table");
}

}  // namespace
}  // namespace ridgeline::harness

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ridgeline::harness::run_input({data, size});
  return 0;
}
