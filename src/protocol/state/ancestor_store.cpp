#include "protocol/state/ancestor_store.hpp"

#include <algorithm>

namespace ridgeline::core {

/// The record follows the `SampleRecord` of `TrackStore`.
std::size_t AncestorStore::get_offset() const {
  return (context_.provisioning.radio_count + std::size_t{1}) * stored_record_bytes;
}

void AncestorStore::load_record(std::uint64_t notice_hash) {
  RecordCodec::Bytes bytes{};
  context_.platform.read_storage(get_offset(), bytes);
  if (const std::optional<AncestorRecord> record = codec_.decode_ancestor_record(bytes);
      record && record->notice_hash == notice_hash) {
    record_ = *record;
  }
}

void AncestorStore::write_record(std::uint64_t notice_hash) {
  if (record_.lineages.front().lineage != 0) {
    record_.notice_hash = notice_hash;
    context_.platform.write_storage(get_offset(), codec_.encode_ancestor_record(record_));
  }
}

void AncestorStore::add_lineage(const Notice& notice) {
  if (notice.lineage != 0 && !has_descendant_of(notice)) {
    std::shift_right(record_.lineages.begin(), record_.lineages.end(), 1);
    record_.lineages.front() = {notice.lineage, notice.lineage_root};
  }
}

bool AncestorStore::has_descendant_of(const Notice& notice) const {
  return std::ranges::any_of(record_.lineages, [&](const AncestorRecord::Lineage& ancestor) {
    return Notice{.lineage = ancestor.lineage, .lineage_root = ancestor.root}.is_descendant_of(
        notice);
  });
}

}  // namespace ridgeline::core
