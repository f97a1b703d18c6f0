#include "simulator/view_reader.hpp"

#include "protocol/platform/hash.hpp"

namespace ridgeline {

void ViewReader::read_view(const Node& node, LocalTimeUs now_us, bool needs_entries,
                           ObserverView& view) {
  if (!node.fill_view_keys(now_us, keys_)) {
    node.get_view(now_us, entries_);
    view.entries = entries_;
    return;
  }
  node_ = &node;
  now_us_ = now_us;
  salt_ = core::mix_bits(static_cast<std::uint64_t>(view.time_us));
  slots_.resize(keys_.size() << way_bit_count);
  view.keys = keys_;
  view.source = this;
  if (needs_entries) {
    for (std::size_t subject = 0; subject < entries_.size(); ++subject) {
      entries_[subject] = find_entry(static_cast<RadioId>(subject));
    }
    view.entries = entries_;
  }
}

inline const MapEntry& ViewReader::find_entry(RadioId subject) {
  const std::uint32_t hash = get_view_way(keys_[subject]) * 0x9e37'79b1U;
  Slot& slot = slots_[(hash >> (32 - way_bit_count)) * keys_.size() + subject];
  if (const ViewKey key = keys_[subject] ^ salt_; slot.key != key) {
    slot = {key, node_->get_entry(now_us_, subject)};
  }
  return slot.entry;
}

MapEntry ViewReader::get_entry(RadioId subject) { return find_entry(subject); }

std::optional<RadioId> ViewReader::find_wrong_key() {
  node_->get_view(now_us_, entries_);
  for (RadioId subject = 0; subject < static_cast<RadioId>(entries_.size()); ++subject) {
    if (entries_[subject] != find_entry(subject)) {
      return subject;
    }
  }
  return std::nullopt;
}

}  // namespace ridgeline
