#include "daemon/view_snapshot.hpp"

#include <span>
#include <tuple>

#include "link/field_codec.hpp"

namespace ridgeline {
namespace {

/// Returns "RLV" and the format version.
constexpr std::uint32_t get_format_magic(std::uint32_t version) {
  return version << 24U | 0x56'4C'52U;
}

/// Calls `visit` with each header field in wire order.
template <typename View, typename Visitor>
void visit_header_fields(View& view, const Visitor& visit) {
  visit(view.observer, view.boot_id, view.uptime_us, view.host_boot_time_us, view.host_unix_time_us,
        view.is_relay);
}

template <typename Entry, typename Visitor>
void visit_entry_fields(Entry& entry, std::uint8_t version, const Visitor& visit) {
  visit(entry.fix_time_s, entry.fix_position.east_cm, entry.fix_position.north_cm,
        entry.estimate.east_cm, entry.estimate.north_cm, entry.estimate_time_s, entry.radius_cm,
        entry.age_ms, entry.motion.speed_ceiling_cmps, entry.motion.foot_limit_s,
        entry.motion.is_aboard, entry.status, entry.has_emergency);
  if (version >= 2) {
    visit(entry.flag_version);
  }
}

}  // namespace

std::string encode_view_snapshot(const ViewSnapshot& view, std::uint8_t version) {
  FieldWriter writer;
  const auto write_fields = [&](auto... fields) { (writer.write(fields), ...); };
  write_fields(get_format_magic(version), static_cast<std::uint16_t>(view.entries.size()));
  visit_header_fields(view, write_fields);
  for (const MapEntry& entry : view.entries) {
    visit_entry_fields(entry, version, write_fields);
  }
  const std::vector<std::uint8_t> bytes = writer.take_bytes();
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

std::optional<ViewSnapshot> decode_view_snapshot(std::string_view bytes) {
  FieldReader reader({reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size()});
  const auto read_fields = [&](auto&... fields) { (reader.read(fields), ...); };
  std::uint32_t magic = 0;
  std::uint16_t entry_count = 0;
  read_fields(magic, entry_count);
  if (magic != get_format_magic(newest_view_version) || entry_count > max_radio_count) {
    return std::nullopt;
  }
  ViewSnapshot view;
  visit_header_fields(view, read_fields);
  view.entries.resize(entry_count);
  for (MapEntry& entry : view.entries) {
    visit_entry_fields(entry, newest_view_version, read_fields);
    if (entry.status > EntryStatus::recovered) {
      return std::nullopt;
    }
  }
  return reader.is_complete() ? std::optional(std::move(view)) : std::nullopt;
}

}  // namespace ridgeline
