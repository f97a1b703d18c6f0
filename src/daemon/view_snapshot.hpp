#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "daemon/order_snapshot.hpp"
#include "daemon/setting_mismatches.hpp"
#include "protocol/node.hpp"
#include "scenario/roster.hpp"

namespace ridgeline {

/// A radio's view at one instant. Every served format is rendered from this.
struct ViewSnapshot {
  RadioId observer = 0;
  /// Random value that changes when the process restarts.
  std::uint64_t boot_id = 0;
  /// The radio's local clock when the view was taken.
  LocalTimeUs uptime_us = 0;
  /// The host's `CLOCK_BOOTTIME` at the same instant, exactly.
  std::int64_t host_boot_time_us = 0;
  /// The host's `CLOCK_REALTIME`, read immediately before `host_boot_time_us`.
  std::int64_t host_unix_time_us = 0;
  bool is_relay = false;
  /// Not part of the binary encoding.
  NodeStatus own_status{};
  /// The number of raise requests since the boot. Not part of the binary encoding.
  std::uint64_t raise_count = 0;
  /// Indexed by subject.
  std::vector<MapEntry> entries;
  /// By subject, where a live entry will be once it is stale, if that is not its estimate. Not part
  /// of the binary encoding.
  std::map<std::size_t, Position> confirmed_positions{};
  /// By subject, the positions of `unknown` entries that the radio holds but may not show yet. Not
  /// part of the binary encoding.
  std::map<std::size_t, Position> withheld_positions{};
  /// The subjects whose raise is the one loaded at the boot, while the radio has yet to compare it
  /// with its neighbors. Not part of the binary encoding.
  std::set<std::size_t> restored_raises{};
  /// The subjects whose clear is the one loaded at the boot. Not part of the binary encoding.
  std::set<std::size_t> restored_clears{};
  /// Derived from the key. Flag versions under different keys have no order. Not part of the binary
  /// encoding.
  std::uint32_t key_id = 0;
  /// The radio's current kind. Not part of the binary encoding.
  RadioKind kind = RadioKind::unspecified;
  /// Neither is part of the binary encoding.
  std::vector<MismatchGroup> mismatch_groups{};
  std::vector<RadioId> duplicate_numbers{};
  /// Newest first. Not part of the binary encoding.
  std::vector<OrderSnapshot> orders{};
  /// Not part of the binary encoding.
  OrderStatus order_status{};
  /// The subjects whose raise a command radio has acknowledged. Not part of the binary encoding.
  std::set<std::size_t> command_acknowledgments{};
};

/// The entries of version 1 lack `flag_version`.
inline constexpr std::uint8_t newest_view_version = 2;

/// Returns the body of `/api/view.bin`: "RLV" and the byte `version`, the entry count, the header
/// fields and the entries, each field little-endian and in declaration order.
std::string encode_view_snapshot(const ViewSnapshot& view,
                                 std::uint8_t version = newest_view_version);
/// Returns `nullopt` unless `bytes` is one complete snapshot of `newest_view_version`.
std::optional<ViewSnapshot> decode_view_snapshot(std::string_view bytes);

}  // namespace ridgeline
