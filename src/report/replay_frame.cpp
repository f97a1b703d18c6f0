#include "report/replay_frame.hpp"

#include <fmt/format.h>
#include <zlib.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <initializer_list>
#include <stdexcept>

#include "scoring/islands.hpp"

namespace ridgeline {
namespace {

/// Returns `bits` as an integer, the first in bit 0.
std::int32_t pack_bits(std::initializer_list<bool> bits) {
  std::int32_t packed = 0;
  for (std::int32_t weight = 1; const bool bit : bits) {
    packed += bit ? weight : 0;
    weight *= 2;
  }
  return packed;
}

std::int32_t divide_rounded(std::int64_t value, std::int64_t divisor) {
  return static_cast<std::int32_t>((value + (value < 0 ? -divisor : divisor) / 2) / divisor);
}

ReplayEntry round_entry(const MapEntry& entry) {
  if (entry.status == EntryStatus::unknown) {
    return {.flags = pack_bits({false, false, entry.has_emergency})};
  }
  return {.age_s = divide_rounded(entry.age_ms, 1000),
          .radius_m = divide_rounded(entry.radius_cm, 100),
          .east_m = divide_rounded(entry.estimate.east_cm, 100),
          .north_m = divide_rounded(entry.estimate.north_cm, 100),
          .flags = static_cast<std::int32_t>(entry.status) +
                   pack_bits({false, false, entry.has_emergency, entry.motion.is_aboard})};
}

void append_varint(std::string& bytes, std::int64_t value) {
  auto zigzag = static_cast<std::uint64_t>(value < 0 ? -2 * value - 1 : 2 * value);
  for (; zigzag >= 0x80; zigzag >>= 7U) {
    bytes.push_back(static_cast<char>(zigzag | 0x80U));
  }
  bytes.push_back(static_cast<char>(zigzag));
}

/// Appends each of `values` to the column at the same index.
void append_row(std::span<std::string> columns, std::initializer_list<std::int64_t> values) {
  for (std::size_t index = 0; const std::int64_t value : values) {
    append_varint(columns[index++], value);
  }
}

/// Returns the distinct `entries`, youngest first.
std::vector<ReplayEntry> build_palette(const std::vector<ReplayEntry>& entries) {
  std::vector<ReplayEntry> palette;
  for (const ReplayEntry& entry : entries) {
    const auto next = std::lower_bound(palette.begin(), palette.end(), entry);
    if (next == palette.end() || *next != entry) {
      palette.insert(next, entry);
    }
  }
  return palette;
}

std::string compress_bytes(const std::string& bytes) {
  uLongf size = compressBound(bytes.size());
  std::string compressed(size, '\0');
  const int status = compress(reinterpret_cast<Bytef*>(compressed.data()), &size,
                              reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
  if (status != Z_OK) {
    throw std::runtime_error(std::string("cannot compress a replay frame: ") + zError(status));
  }
  return compressed.substr(0, size);
}

}  // namespace

ReplayFrame::ReplayFrame(const SecondSnapshot& snapshot, RadioId first_root)
    : positions_(snapshot.positions.begin(), snapshot.positions.end()),
      links_(snapshot.links),
      running_radios_(get_word_count(positions_.size())),
      first_root_(first_root),
      views_(positions_.size()) {
  for (std::size_t radio = 0; radio < snapshot.positions.size(); ++radio) {
    const RadioCondition& condition = snapshot.conditions[radio];
    if (condition.is_running()) {
      set_bit(running_radios_, radio);
    }
    radios_.push_back(
        {.east_m = static_cast<std::int32_t>(std::lround(snapshot.positions[radio].east_m)),
         .north_m = static_cast<std::int32_t>(std::lround(snapshot.positions[radio].north_m)),
         .flags = pack_bits({condition.is_crashed, condition.is_paused,
                             snapshot.is_relay[radio] != 0, condition.has_gnss_outage,
                             condition.partition_group != 0, condition.loss >= 0,
                             condition.has_limit_fault, snapshot.battery_shares[radio] <= 0})});
  }
}

void ReplayFrame::add_view(const ObserverView& view) {
  std::vector<ReplayEntry>& entries = views_[view.observer];
  entries.resize(view.entries.size());
  std::transform(view.entries.begin(), view.entries.end(), entries.begin(), round_entry);
}

std::vector<ReplayEntry> ReplayFrame::get_shown_entries(std::size_t subject) const {
  std::vector<ReplayEntry> entries;
  entries.reserve(views_.size());
  for (const std::vector<ReplayEntry>& view : views_) {
    if (!view.empty()) {
      entries.push_back(view[subject]);
    }
  }
  return entries;
}

std::string ReplayFrame::encode() const {
  std::array<std::string, 5> subject_columns;
  std::array<std::string, 5> palette_columns;
  std::string indices;
  Radio previous;
  const std::vector<RadioId> parents =
      find_link_parents(links_, running_radios_, positions_, first_root_);
  for (std::size_t subject = 0; subject < radios_.size(); ++subject) {
    const Radio& truth = radios_[subject];
    const std::vector<ReplayEntry> entries = get_shown_entries(subject);
    const std::vector<ReplayEntry> palette = build_palette(entries);
    append_row(subject_columns,
               {truth.flags, truth.east_m - previous.east_m, truth.north_m - previous.north_m,
                parents[subject] - static_cast<std::int64_t>(subject), std::ssize(palette)});
    for (const ReplayEntry& entry : palette) {
      append_row(palette_columns, {entry.flags, entry.east_m - truth.east_m,
                                   entry.north_m - truth.north_m, entry.age_s, entry.radius_m});
    }
    for (const ReplayEntry& entry : entries) {
      append_varint(indices,
                    std::lower_bound(palette.begin(), palette.end(), entry) - palette.begin());
    }
    previous = truth;
  }
  return compress_bytes(fmt::format("{}{}{}", fmt::join(subject_columns, ""),
                                    fmt::join(palette_columns, ""), indices));
}

}  // namespace ridgeline
