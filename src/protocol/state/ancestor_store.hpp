#pragma once

#include <cstdint>

#include "protocol/state/notice.hpp"
#include "protocol/state/stored_record.hpp"
#include "protocol/tracking/context.hpp"

namespace ridgeline::core {

/// The latest lineages that the own notice follows, but cannot state because it holds only one.
///
/// Their record has one copy, and is valid only with the own notice that it was written for. Its
/// loss only lets a concurrent raise win.
class AncestorStore {
 public:
  explicit AncestorStore(const Context& context) : context_(context), codec_(context) {}

  /// `notice_hash` is `SubjectTable::hash_notice` of the own notice.
  void load_record(std::uint64_t notice_hash);
  /// Has the same requirement as `TrackStore::write_record`.
  void write_record(std::uint64_t notice_hash);

  void add_lineage(const Notice& notice);
  void clear_lineages() { record_ = {}; }
  /// True if one of the lineages is a descendant of that of `notice`.
  [[nodiscard]] bool has_descendant_of(const Notice& notice) const;

 private:
  [[nodiscard]] std::size_t get_offset() const;

  const Context& context_;
  RecordCodec codec_;
  AncestorRecord record_;
};

}  // namespace ridgeline::core
