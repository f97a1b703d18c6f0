#pragma once

#include <cstdint>
#include <optional>

#include "protocol/bounded_list.hpp"
#include "protocol/message.hpp"

namespace ridgeline::core {

/// States that the sender lacks `missing_count` of the reports of `cycle_age` cycles ago.
struct BlockNeed {
  std::uint8_t cycle_age = 1;
  std::uint16_t missing_count = 0;
  friend bool operator==(const BlockNeed&, const BlockNeed&) = default;
};

using BlockNeedList = InlineList<BlockNeed, 6>;

inline constexpr std::uint8_t label_count = 16;
constexpr std::uint8_t get_label(RadioId relay) { return relay % label_count; }

/// A radio's frame in its own slot, which gives the sender and the time.
struct FloodUplink {
  /// If present, this is the report, and the steps are unused.
  std::optional<Track> anchor;
  Step step;
  /// The sender's steps that no relay frame has been heard to carry, newest first.
  InlineList<Step, request_depth> previous_steps;
  /// The sender's own notice, until another radio has repeated it.
  std::optional<Notice> notice;
  /// A neighbor's step of the previous cycle that no relay has been heard to carry.
  std::optional<StepEntry> forwarded_step;
  BlockNeedList block_needs;
  InlineList<NeedEntry, 4> needs;
  /// The `get_label` of the relay that is to answer the needs.
  std::uint8_t relay_label = 0;
  /// The sender hears at most one relay, which must so not resign.
  bool is_dependent = false;
  friend bool operator==(const FloodUplink&, const FloodUplink&) = default;
};

inline constexpr std::uint8_t max_seniority = 3;
inline constexpr int max_tree_size = 128;
inline constexpr int max_depth = 127;

/// Names a tree. Where trees touch, the greater one absorbs the other.
struct TreeId {
  /// False if the sender has missed the spread sweep of this cycle.
  bool is_attached = true;
  std::uint8_t seniority = 0;
  std::uint8_t number = 0;
  friend auto operator<=>(const TreeId&, const TreeId&) = default;
};

/// Reserves one turn in each sweep for each relay of a child's subtree.
struct Grant {
  RadioId child = 0;
  std::uint8_t subtree_size = 1;
  friend bool operator==(const Grant&, const Grant&) = default;
};

enum class FrameKind : std::uint8_t { gather, spread, backlog, direct };

/// Precedes the digest in a frame of the relay phase.
struct FloodHeader {
  FrameKind kind = FrameKind::direct;
  /// The relay for which a backup sends.
  std::optional<RadioId> principal;
  std::optional<RadioId> parent;
  std::uint8_t subtree_size = 1;
  BlockNeedList block_needs;

  TreeId tree;
  std::uint8_t tree_size = 1;
  std::uint8_t depth = 0;
  std::uint8_t first_index = 0;
  InlineList<Grant, 8> grants;
  bool is_resigning = false;
  bool has_weak_parent = false;

  std::optional<RadioId> peer;
  bool is_local = false;
  friend bool operator==(const FloodHeader&, const FloodHeader&) = default;
};

}  // namespace ridgeline::core
