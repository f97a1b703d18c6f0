#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "protocol/types.hpp"

/// The orders of command posts, as a host sees them.
namespace ridgeline {

/// Each command post has its own slots for orders, so posts in different partitions never replace
/// each other's. An order keeps its slot until it is cancelled or superseded. It does not expire.
inline constexpr std::size_t max_command_post_count = 4;
inline constexpr std::size_t max_orders_per_post = 6;
inline constexpr std::size_t max_order_count = max_command_post_count * max_orders_per_post;

/// Identifies one order on all radios and across restarts. It is below 2^53, and a later order has
/// a greater one unless both are from the same second.
using OrderId = std::uint64_t;
inline constexpr OrderId no_order = 0;
/// Orders whose IDs are equal modulo this share a slot.
inline constexpr OrderId order_id_stride = 32;

enum class OrderKind : std::uint8_t { evacuate, go_to_point, report_status, all_clear };
inline constexpr std::array<std::string_view, 4> order_kind_names = {"evacuate", "go_to_point",
                                                                     "report_status", "all_clear"};

/// How the post has selected the addressees.
enum class Audience : std::uint8_t { everyone, division, crew, zone };
inline constexpr std::array<std::string_view, 4> audience_names = {"everyone", "division", "crew",
                                                                   "zone"};

/// Stands for the name of a division, crew, zone or point; see `hash_label`.
using LabelId = std::uint16_t;

/// Returns the FNV-1a hash of `name`, folded to 16 bits. A radio whose files have exactly one name
/// with that hash can show it. No decision depends on it.
constexpr LabelId hash_label(std::string_view name) {
  std::uint32_t hash = 0x811c'9dc5;
  for (const char character : name) {
    hash = (hash ^ static_cast<std::uint8_t>(character)) * 0x0100'0193U;
  }
  return static_cast<LabelId>(hash ^ hash >> 16U);
}

struct OrderContent {
  OrderKind kind = OrderKind::evacuate;
  Audience audience = Audience::everyone;
  /// 0 for `Audience::everyone`.
  LabelId audience_label = 0;
  /// Required for `OrderKind::go_to_point`, and optional otherwise. It is rounded to whole meters.
  std::optional<Position> point = std::nullopt;
  /// 0 without `point`.
  LabelId point_label = 0;
  friend bool operator==(const OrderContent&, const OrderContent&) = default;
};

struct OrderRequest {
  OrderContent content;
  /// The post's host resolves the audience, so no other radio needs its roster or its zones.
  /// `Audience::everyone` ignores the list, and addresses all radio numbers but the post's.
  std::span<const RadioId> addressees{};
  /// An active order that ends with this one. An order of the same post needs no free slot.
  OrderId superseded_id = no_order;
  /// More than half of the radios that should be running, or 0 if the host does not know them. A
  /// post prefers one half of its slots while it is in contact with that many, and else the other.
  /// So if it has lost its storage in a partition, it avoids the slots that the majority holds.
  std::size_t quorum_count = 0;
};

/// Why a node has refused a call that concerns orders. `none` means that it has accepted it.
enum class OrderError : std::uint8_t {
  none,
  unsupported,
  no_command_role,
  no_time,
  catching_up,
  too_many_orders,
  invalid_addressees,
  invalid_point,
  unknown_order,
  order_ended,
  not_addressed,
  emergency_changed
};
inline constexpr std::array<std::string_view, 12> order_error_names = {
    "none",          "unsupported",     "no_command_role",    "no_time",
    "catching_up",   "too_many_orders", "invalid_addressees", "invalid_point",
    "unknown_order", "order_ended",     "not_addressed",      "emergency_changed"};
inline constexpr std::array<std::string_view, order_error_names.size()> order_error_messages = {
    "",
    "this protocol, or this radio's payload limit, does not support orders",
    "this radio does not have the command role",
    "this radio has no time from GNSS or from the mesh yet",
    "this radio has started with new or restored storage, and must first fetch its earlier orders; "
    "retry one to three minutes after it hears another radio",
    "this command post already has 6 active orders; cancel or supersede one",
    "the list of addressees is empty, or has a radio number outside the roster",
    "the order needs a point within 100 km of the origin along each axis",
    "this radio does not hold that order",
    "that order has been cancelled or superseded",
    "that order is not addressed to this radio",
    "that emergency has been cleared or raised again"};

struct OrderResult {
  OrderError error = OrderError::none;
  OrderId id = no_order;
};

/// One radio's progress with one order. It only rises.
enum class Receipt : std::uint8_t { not_addressed, pending, delivered, acknowledged };
inline constexpr std::array<std::string_view, 4> receipt_names = {"not_addressed", "pending",
                                                                  "delivered", "acknowledged"};

/// An order that a radio holds, whether or not it is addressed to that radio.
struct Order {
  OrderId id = no_order;
  RadioId issuer = 0;
  IncidentTimeS time_s = 0;
  OrderContent content;
  /// It was given with a `superseded_id`.
  bool is_replacement = false;
  /// False once it is cancelled, or superseded by another post. An order that its own post
  /// supersedes is no longer held at all, and neither is an ended one whose slot is used again.
  bool is_active = true;
  /// The radio shows the order to its user if this is `delivered` or `acknowledged`.
  Receipt own_receipt = Receipt::not_addressed;
  /// The fields above are synced to this radio's storage, and on the issuer all addressees too. It
  /// stays false on an issuer that has lost some of them for good, which must supersede the order.
  bool is_saved = false;
  friend bool operator==(const Order&, const Order&) = default;
};

/// What a radio knows about orders that it may not hold.
struct OrderStatus {
  [[nodiscard]] bool has_ended(OrderId id) const {
    return id % order_id_stride < max_order_count && id <= last_ended_ids[id % order_id_stride];
  }

  /// By slot: each order up to this ID has ended. `no_order` for an unused slot.
  std::array<OrderId, max_order_count> last_ended_ids{};
  /// Neighbors may have yet to supply the orders, cancellations and receipts that the radio has
  /// missed or lost before its boot.
  bool is_catching_up = false;
};

}  // namespace ridgeline
