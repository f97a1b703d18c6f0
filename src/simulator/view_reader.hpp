#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "protocol/node.hpp"
#include "scoring/inputs.hpp"

namespace ridgeline {

/// Reads the maps of the nodes that run on one thread. Most of them show the same few entries of a
/// subject, so it computes each entry once per `ViewKey`, and only on demand.
class ViewReader final : public EntrySource {
 public:
  explicit ViewReader(std::size_t radio_count) : keys_(radio_count), entries_(radio_count) {}

  /// Sets the `keys` and the `source` of `view`, if `node` has keys. Sets its `entries` otherwise,
  /// or if `needs_entries`. All are valid until the next call. `now_us` is the node's local time at
  /// `view.time_us`.
  void read_view(const Node& node, LocalTimeUs now_us, bool needs_entries, ObserverView& view);
  MapEntry get_entry(RadioId subject) override;
  /// Returns a subject whose entry in the last view differs from that of `Node::get_view`. Requires
  /// that the view has keys.
  [[nodiscard]] std::optional<RadioId> find_wrong_key();

 private:
  static constexpr unsigned way_bit_count = 3;

  struct alignas(64) Slot {
    ViewKey key = 0;
    MapEntry entry;
  };

  const MapEntry& find_entry(RadioId subject);

  const Node* node_ = nullptr;
  LocalTimeUs now_us_ = 0;
  /// Distinguishes the keys of different instants.
  ViewKey salt_ = 0;
  std::vector<ViewKey> keys_;
  std::vector<MapEntry> entries_;
  /// By way, then by subject. Empty until a node has keys.
  std::vector<Slot> slots_;
};

}  // namespace ridgeline
