#include "protocol/dissemination/track_comparator.hpp"

#include <algorithm>
#include <initializer_list>

#include "protocol/platform/hash.hpp"

namespace ridgeline::core::gossip {
namespace {

/// Few radios share the cost of a checksum, and one digest covers most of them.
constexpr float min_interval_s = 20;
constexpr float max_interval_s = 45;

constexpr std::uint32_t modulus = TrackChecksum::modulus;
static_assert(max_radio_count < modulus, "the weight of each depth must be distinct and not 0");

std::uint32_t hash_track(const Track& track) {
  std::uint64_t hash = 0;
  for (const std::int64_t value :
       std::initializer_list<std::int64_t>{track.fix_time_s, track.cell.column, track.cell.row,
                                           track.drift.column, track.drift.row, track.motion}) {
    hash = mix_bits(hash ^ static_cast<std::uint64_t>(value));
  }
  return static_cast<std::uint32_t>(hash % modulus);
}

std::uint32_t apply_weight(std::uint32_t hash, const DigestEntry& entry) {
  return hash * (entry.depth + 1U) % modulus;
}

}  // namespace

bool TrackComparator::is_due() const {
  return context_.get_elapsed_s(checksum_cs_) >=
         std::clamp(min_interval_s / context_.active_scale, min_interval_s, max_interval_s);
}

Task<std::optional<TrackChecksum>> TrackComparator::make_checksum(Slicer& slicer,
                                                                  const Digest& digest) const {
  std::optional<TrackChecksum> checksum;
  for (const DigestEntry& entry : digest.entries) {
    if (!is_covered(entry)) {
      continue;
    }
    const ReportIndex index = digest.get_index(entry);
    const auto subject = static_cast<RadioId>(index % context_.radio_count);
    if (window_.get_next_index(subject) != index + context_.radio_count) {
      co_return std::nullopt;
    }
    co_await slicer.check_slice();
    const std::uint32_t hash = hash_track(table_[subject].track);
    const auto [sum, weighted_sum] = checksum.value_or(TrackChecksum{});
    checksum = {static_cast<std::uint16_t>((sum + hash) % modulus),
                static_cast<std::uint16_t>((weighted_sum + apply_weight(hash, entry)) % modulus)};
  }
  co_return checksum;
}

Task<std::optional<ReportIndex>> TrackComparator::find_conflict(Slicer& slicer,
                                                                const Digest& digest) const {
  const std::optional<TrackChecksum> own = co_await make_checksum(slicer, digest);
  if (!own || own->sum == digest.track_checksum->sum) {
    co_return std::nullopt;
  }
  const std::uint32_t difference = (modulus + own->sum - digest.track_checksum->sum) % modulus;
  const std::uint32_t weighted_difference =
      (modulus + own->weighted_sum - digest.track_checksum->weighted_sum) % modulus;
  for (const DigestEntry& entry : digest.entries) {
    if (is_covered(entry) && apply_weight(difference, entry) == weighted_difference) {
      co_return digest.get_index(entry);
    }
  }
  co_return std::nullopt;
}

}  // namespace ridgeline::core::gossip
