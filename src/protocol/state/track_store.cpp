#include "protocol/state/track_store.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <optional>
#include <tuple>

#include "protocol/platform/byte_order.hpp"
#include "protocol/platform/hash.hpp"
#include "protocol/platform/key_derivation.hpp"
#include "protocol/platform/legacy_defaults.hpp"
#include "protocol/platform/position_parameters.hpp"
#include "protocol/tracking/track_conversion.hpp"

namespace ridgeline::core {
namespace {

constexpr std::uint64_t storage_format_version = 1;
constexpr std::uint8_t storage_key_domain = 0x80;
/// With `has_legacy_stated_bound`, an unbound record states its error bound at this bit of its
/// fourth word. Without one, it is from a release whose default was at most `legacy_error_bound_m`.
constexpr unsigned error_bound_shift = 40;
constexpr int legacy_error_bound_m = 40;
/// Four words of data and a checksum, each stored little-endian.
using Words = std::array<std::uint64_t, stored_record_bytes / 8>;
using Bytes = std::array<std::uint8_t, stored_record_bytes>;

std::uint64_t pack_cell(Cell cell) {
  return std::uint64_t{static_cast<std::uint16_t>(cell.column)} |
         std::uint64_t{static_cast<std::uint16_t>(cell.row)} << 16U;
}

Cell unpack_cell(std::uint64_t bits) {
  return {static_cast<std::int16_t>(bits), static_cast<std::int16_t>(bits >> 16U)};
}

std::uint64_t pack_time(IncidentTimeS time_s) { return static_cast<std::uint32_t>(time_s); }

Words pack_record(const StoredRecord& record) {
  const Track& track = record.track;

  return {storage_format_version | std::uint64_t{track.motion} << 8U |
              std::uint64_t{track.attributes.slack_level} << 16U |
              std::uint64_t{record.notice.lineage >> 16U} << 24U |
              (track.attributes.has_emergency ? 1ULL : 0) << 42U |
              std::uint64_t{track.attributes.gnss_level} << 44U |
              std::uint64_t{record.notice.sequence} << 48U,
          pack_time(track.fix_time_s) | pack_time(track.confirmed_time_s) << 32U,
          pack_cell(track.cell) | pack_cell(track.drift) << 32U,
          pack_time(record.notice.time_s) | (record.notice.is_raised ? 1ULL : 0) << 32U |
              (record.is_provisional ? 1ULL : 0) << 33U | (record.is_incomplete ? 1ULL : 0) << 34U |
              std::uint64_t{record.notice.lineage} << 48U,
          0};
}

/// Ignores bits 40 and 41 of the first word, which earlier releases set.
std::optional<StoredRecord> unpack_record(const Words& words, IncidentTimeS duration_s) {
  const Track track{static_cast<IncidentTimeS>(words[1]),
                    static_cast<IncidentTimeS>(words[1] >> 32U),
                    unpack_cell(words[2]),
                    unpack_cell(words[2] >> 32U),
                    static_cast<MotionClass>(words[0] >> 8U),
                    false,
                    {static_cast<std::uint8_t>(words[0] >> 16U), (words[0] >> 42U & 1U) != 0,
                     static_cast<std::uint8_t>(words[0] >> 44U)}};
  const Notice notice{static_cast<IncidentTimeS>(words[3]), (words[3] >> 32U & 1U) != 0,
                      static_cast<std::uint16_t>(words[0] >> 48U),
                      static_cast<std::uint32_t>(words[0] >> 24U << 16U | words[3] >> 48U)};
  const bool has_valid_times = track.fix_time_s >= 0 &&
                               track.fix_time_s <= track.confirmed_time_s &&
                               track.confirmed_time_s <= duration_s;
  const bool is_valid = (words[0] & 0xffU) == storage_format_version &&
                        (has_valid_times || track == Track{}) && track.motion <= airborne_motion &&
                        (words[0] >> 16U & 0xffU) < slack_level_count && notice.time_s >= 0 &&
                        notice.time_s <= max_notice_time_s;
  return is_valid ? std::optional(StoredRecord{track, notice, (words[3] >> 33U & 1U) != 0,
                                               (words[3] >> 34U & 1U) != 0})
                  : std::nullopt;
}

/// Raises the slack level of a track that was confirmed under a wider bound than `error_bound_m`.
void widen_slack(const Words& words, int error_bound_m, Track& track) {
  const int stated_m = static_cast<std::uint8_t>(words[3] >> error_bound_shift);
  const int stored_m = stated_m > 0 ? stated_m : legacy_error_bound_m;
  // Two levels double the slack.
  for (int bound_m = error_bound_m; bound_m < stored_m && track.fix_time_s < track.confirmed_time_s;
       bound_m *= 2) {
    track.attributes.slack_level =
        std::min(track.attributes.slack_level + 2, slack_level_count - 1);
  }
}

std::uint64_t compute_checksum(std::uint64_t seed, RadioId subject, const Words& words) {
  return std::accumulate(
      words.begin(), words.end() - 1, mix_bits(seed + subject),
      [](std::uint64_t sum, std::uint64_t word) { return mix_bits(sum ^ word); });
}

std::size_t get_offset(RadioId subject, bool copy) {
  return (2 * std::size_t{subject} + (copy ? 1 : 0)) * stored_record_bytes;
}

std::uint64_t derive_checksum_seed(const IncidentKey& incident_key, std::uint64_t label) {
  const IncidentKey key = derive_key(incident_key, storage_key_domain, label);
  return load_little_endian(std::span(key).first(8));
}

std::uint64_t derive_checksum_seed(const Provisioning& provisioning,
                                   const TrackParameters& parameters) {
  return derive_checksum_seed(provisioning.key, hash_parameters(hash_provisioning(provisioning),
                                                                list_track_parameters(parameters)));
}

/// The newest of the records that `merge_record` has received, and the copy that holds it.
struct NewestRecord {
  void merge_record(const StoredRecord& other, bool other_copy) {
    if (std::tuple(other.track.confirmed_time_s, other.notice.get_order_key()) >
        std::tuple(record.track.confirmed_time_s, record.notice.get_order_key())) {
      record = other;
      copy = other_copy;
    }
  }

  StoredRecord record;
  std::optional<bool> copy;
};

}  // namespace

TrackStore::TrackStore(const Context& context)
    : context_(context),
      checksum_seed_(
          derive_checksum_seed(context.provisioning, get_track_parameters(context.settings))),
      legacy_checksum_seed_(
          derive_checksum_seed(context.provisioning, context.settings.legacy_track_parameters)),
      unbound_checksum_seed_(derive_checksum_seed(
          context.provisioning.key,
          static_cast<std::uint64_t>(context.provisioning.incident_start_unix_s))),
      write_copy_(context.provisioning.radio_count) {}

/// No step applies to the result, because its subject starts a new chain when it is upgraded.
Track TrackStore::convert_legacy_track(RadioId subject, const Track& track) const {
  // The radio's own record holds no position; see `MapView::start_commit`.
  if (subject == context_.get_own_id()) {
    return track;
  }
  const TrackParameters& legacy = context_.settings.legacy_track_parameters;
  Settings settings;
  settings.cycle_s = legacy.cycle_s;
  settings.shard_count = legacy.shard_count;
  settings.error_bound_m = legacy.error_bound_m;
  settings.velocity_delay = legacy.velocity_delay;
  return convert_track(TrackModel(context_.provisioning, settings), context_.model, track);
}

StoredRecord TrackStore::load(RadioId subject) {
  NewestRecord newest;
  NewestRecord newest_legacy;
  for (const bool copy : {false, true}) {
    Bytes bytes{};
    context_.platform.read_storage(get_offset(subject, copy), bytes);
    Words words{};
    for (std::size_t index = 0; index < words.size(); ++index) {
      words[index] = load_little_endian(std::span(bytes).subspan(8 * index, 8));
    }
    auto record = unpack_record(words, context_.provisioning.incident_duration_s);
    if (!record) {
      continue;
    }
    if (words.back() == compute_checksum(checksum_seed_, subject, words)) {
      newest.merge_record(*record, copy);
    } else if (words.back() == compute_checksum(legacy_checksum_seed_, subject, words)) {
      newest_legacy.merge_record(*record, copy);
    } else if (words.back() == compute_checksum(unbound_checksum_seed_, subject, words)) {
      if (has_legacy_stated_bound(context_.provisioning)) {
        const double bound_m = context_.settings.legacy_track_parameters.error_bound_m;
        widen_slack(words, static_cast<int>(std::ceil(bound_m)), record->track);
      }
      newest_legacy.merge_record(*record, copy);
    }
  }
  if (newest_legacy.copy) {
    newest_legacy.record.track = convert_legacy_track(subject, newest_legacy.record.track);
    newest.merge_record(newest_legacy.record, *newest_legacy.copy);
  }
  if (newest.copy) {
    write_copy_[subject] = !*newest.copy;
  }
  return newest.record;
}

void TrackStore::write(RadioId subject, const StoredRecord& record) {
  Words words = pack_record(record);
  words.back() = compute_checksum(checksum_seed_, subject, words);
  Bytes bytes{};
  for (std::size_t index = 0; index < words.size(); ++index) {
    store_little_endian(words[index], std::span(bytes).subspan(8 * index, 8));
  }
  context_.platform.write_storage(get_offset(subject, write_copy_[subject]), bytes);
}

}  // namespace ridgeline::core
