#include "protocol/state/stored_record.hpp"

#include <algorithm>
#include <cmath>
#include <initializer_list>
#include <numeric>

#include "protocol/platform/byte_order.hpp"
#include "protocol/platform/hash.hpp"
#include "protocol/platform/position_parameters.hpp"
#include "protocol/wire/frame_cipher.hpp"

namespace ridgeline::core {
namespace {

constexpr std::uint8_t storage_format_version = 2;
constexpr std::uint8_t storage_key_domain = 0x80;
/// The number in the checksum of the `SampleRecord`. No radio has it.
constexpr RadioId sample_record_subject = max_radio_count;
/// A version 1 record that states no error bound is from a release whose default was at most this.
constexpr int legacy_error_bound_m = 40;
/// The field of `ClockRecord::shared_error_s` saturates at this value.
constexpr std::uint32_t max_shared_error_s = 1023;

/// A record is a sequence of little-endian words. The last one is the checksum.
template <std::size_t byte_count>
std::array<std::uint64_t, byte_count / 8> load_words(
    const std::array<std::uint8_t, byte_count>& bytes) {
  std::array<std::uint64_t, byte_count / 8> words{};
  for (std::size_t index = 0; index < words.size(); ++index) {
    words[index] = load_little_endian(std::span(bytes).subspan(8 * index, 8));
  }
  return words;
}

std::uint64_t compute_checksum(std::uint64_t seed, RadioId subject,
                               std::span<const std::uint64_t> words) {
  return std::accumulate(
      words.begin(), words.end() - 1, mix_bits(seed + subject),
      [](std::uint64_t sum, std::uint64_t word) { return mix_bits(sum ^ word); });
}

/// Sets the checksum too.
RecordCodec::Bytes store_words(std::uint64_t seed, RadioId subject,
                               std::array<std::uint64_t, stored_record_bytes / 8> words) {
  words.back() = compute_checksum(seed, subject, words);
  RecordCodec::Bytes bytes{};
  for (std::size_t index = 0; index < words.size(); ++index) {
    store_little_endian(words[index], std::span(bytes).subspan(8 * index, 8));
  }
  return bytes;
}

std::uint64_t derive_checksum_seed(const IncidentKey& incident_key, std::uint64_t label) {
  const IncidentKey key = derive_key(incident_key, storage_key_domain, label);
  return load_little_endian(std::span(key).first(8));
}

std::uint64_t pack_cell(Cell cell) {
  return std::uint64_t{static_cast<std::uint16_t>(cell.column)} |
         std::uint64_t{static_cast<std::uint16_t>(cell.row)} << 16U;
}

Cell unpack_cell(std::uint64_t bits) {
  return {static_cast<std::int16_t>(bits), static_cast<std::int16_t>(bits >> 16U)};
}

std::uint64_t pack_times(IncidentTimeS low_s, IncidentTimeS high_s) {
  return static_cast<std::uint32_t>(low_s) | std::uint64_t{static_cast<std::uint32_t>(high_s)}
                                                 << 32U;
}

std::uint64_t pack_bit(bool value, unsigned index) { return (value ? 1ULL : 0) << index; }

bool unpack_bit(std::uint64_t word, unsigned index) { return (word >> index & 1U) != 0; }

std::uint64_t pack_track_levels(const Track& track) {
  const Attributes& attributes = track.attributes;
  return std::uint64_t{track.motion} << 8U | std::uint64_t{attributes.slack_level} << 12U |
         std::uint64_t{attributes.gnss_level} << 16U |
         std::uint64_t{attributes.time_error_level} << 24U |
         std::uint64_t{track.sample_lag_s} << 28U;
}

std::uint64_t pack_own_levels(const StoredRecord& record) {
  return pack_bit(record.may_be_backup, 8) | std::uint64_t{record.shift_level} << 16U |
         std::uint64_t{std::min<std::uint32_t>(record.clock.shared_error_s, max_shared_error_s)}
             << 22U;
}

/// Both versions have a track's times in word 1, and its cell and drift in word 2.
Track unpack_track(std::span<const std::uint64_t> words) {
  return {static_cast<IncidentTimeS>(words[1]), static_cast<IncidentTimeS>(words[1] >> 32U),
          unpack_cell(words[2]), unpack_cell(words[2] >> 32U)};
}

/// Raises the slack level of a track that was confirmed under a wider bound than `error_bound_m`.
void widen_slack(int stored_bound_m, int error_bound_m, Track& track) {
  // Two levels double the slack.
  for (int bound_m = error_bound_m;
       bound_m < stored_bound_m && track.fix_time_s < track.confirmed_time_s; bound_m *= 2) {
    track.attributes.slack_level =
        std::min(track.attributes.slack_level + 2, slack_level_count - 1);
  }
}

/// The incident's duration is no bound, because a radio may be restarted with another one.
bool has_valid_values(const StoredRecord& record) {
  const Track& track = record.track;
  const bool has_valid_times = track.fix_time_s >= track.sample_lag_s &&
                               track.fix_time_s <= track.confirmed_time_s &&
                               track.confirmed_time_s <= max_notice_time_s;
  return (has_valid_times || track == Track{}) && track.motion <= max_motion &&
         record.notice.time_s >= 0 && record.notice.time_s <= max_notice_time_s;
}

IncidentTimeS decode_seconds(Cell cell) { return cell.column + cell.row * (1 << 15); }

/// Returns the first of `seeds` under which the last of `words` is their checksum.
std::optional<std::uint64_t> find_checksum_seed(std::initializer_list<std::uint64_t> seeds,
                                                RadioId subject,
                                                std::span<const std::uint64_t> words) {
  const auto* seed = std::ranges::find_if(seeds, [&](std::uint64_t candidate) {
    return words.back() == compute_checksum(candidate, subject, words);
  });
  return seed == seeds.end() ? std::nullopt : std::optional(*seed);
}

Settings make_previous_settings(Settings settings) {
  settings.error_bound_m = settings.previous_error_bound_m;
  return settings;
}

std::uint64_t derive_track_seed(const Provisioning& provisioning, const Settings& settings) {
  return derive_checksum_seed(provisioning.key, hash_parameters(hash_provisioning(provisioning),
                                                                list_track_parameters(settings)));
}

}  // namespace

RecordCodec::RecordCodec(const Context& context)
    : context_(context),
      checksum_seed_(derive_track_seed(context.provisioning, context.settings)),
      previous_checksum_seed_(
          derive_track_seed(context.provisioning, make_previous_settings(context.settings))),
      legacy_checksum_seed_(derive_checksum_seed(
          context.provisioning.key,
          static_cast<std::uint64_t>(context.provisioning.incident_start_unix_s))) {}

RecordCodec::Bytes RecordCodec::encode_record(RadioId subject, const StoredRecord& record,
                                              std::uint32_t commit_number) const {
  const bool is_own = subject == context_.get_own_id();
  const Track& track = record.track;
  const Notice& notice = record.notice;
  const ClockRecord& clock = record.clock;
  const std::array<std::uint64_t, stored_record_bytes / 8> words = {
      storage_format_version | std::uint64_t{commit_number} << 32U |
          (is_own ? pack_own_levels(record) : pack_track_levels(track)),
      is_own ? pack_times(clock.reached_s, clock.reserved_s)
             : pack_times(track.fix_time_s, track.confirmed_time_s),
      is_own ? pack_times(clock.step_time_s, clock.step_size_s)
             : pack_cell(track.cell) | pack_cell(track.drift) << 32U,
      static_cast<std::uint32_t>(notice.time_s) | std::uint64_t{notice.lineage} << 32U,
      notice.sequence | std::uint64_t{notice.lineage_root} << 16U | pack_bit(notice.is_raised, 32) |
          pack_bit(record.is_provisional, 33) | pack_bit(record.is_incomplete, 34) |
          pack_bit(notice.is_provisional_raise, 35) | pack_bit(notice.is_first_raise, 41) |
          static_cast<std::uint64_t>(notice.latest_time_s) << 42U};
  return store_words(checksum_seed_, subject, words);
}

RecordCodec::Bytes RecordCodec::encode_sample_record(const SampleRecord& record) const {
  const Observation& sample = record.observation;
  return store_words(checksum_seed_, sample_record_subject,
                     {storage_format_version | std::uint64_t{sample.motion} << 8U |
                          pack_bit(record.wall_to_incident_us.has_value(), 12) |
                          std::uint64_t{sample.accuracy_cm} << 32U,
                      pack_times(sample.time_s, 0),
                      static_cast<std::uint32_t>(sample.position.east_cm) |
                          static_cast<std::uint64_t>(sample.position.north_cm) << 32U,
                      static_cast<std::uint64_t>(record.wall_to_incident_us.value_or(0))});
}

std::optional<SampleRecord> RecordCodec::decode_sample_record(const Bytes& bytes) const {
  const auto words = load_words(bytes);
  const Observation sample{
      static_cast<IncidentTimeS>(words[1]),
      {static_cast<std::int32_t>(words[2]), static_cast<std::int32_t>(words[2] >> 32U)},
      static_cast<std::uint32_t>(words[0] >> 32U),
      static_cast<MotionClass>(words[0] >> 8U & 0xfU),
      {}};
  if (bytes[0] != storage_format_version || sample.motion > max_motion ||
      !find_checksum_seed({checksum_seed_, previous_checksum_seed_}, sample_record_subject,
                          words)) {
    return std::nullopt;
  }
  return SampleRecord{sample, unpack_bit(words[0], 12)
                                  ? std::optional(static_cast<std::int64_t>(words[3]))
                                  : std::nullopt};
}

std::optional<StoredRecord> RecordCodec::decode_record(RadioId subject, const Bytes& bytes) const {
  const auto words = load_words(bytes);
  const std::optional<std::uint64_t> seed =
      bytes[0] == storage_format_version
          ? find_checksum_seed({checksum_seed_, previous_checksum_seed_}, subject, words)
          : std::nullopt;
  if (!seed) {
    return std::nullopt;
  }
  StoredRecord record;
  record.commit_number = static_cast<std::uint32_t>(words[0] >> 32U);
  if (subject == context_.get_own_id()) {
    record.clock = {
        static_cast<IncidentTimeS>(words[1]), static_cast<IncidentTimeS>(words[1] >> 32U),
        static_cast<IncidentTimeS>(words[2]), static_cast<IncidentTimeS>(words[2] >> 32U),
        static_cast<IncidentTimeS>(words[0] >> 22U & max_shared_error_s)};
    // The sum of all steps bounds the shared ones. State version 2 had only bit 39 for them.
    if (record.clock.shared_error_s == max_shared_error_s || unpack_bit(words[4], 39)) {
      record.clock.shared_error_s = record.clock.step_size_s;
    }
    record.may_be_backup = unpack_bit(words[0], 8);
    record.shift_level = words[0] >> 16U & 0xfU;
  } else {
    record.track = unpack_track(words);
    record.track.motion = words[0] >> 8U & 0xfU;
    record.track.attributes.slack_level = words[0] >> 12U & 0xfU;
    record.track.attributes.gnss_level = words[0] >> 16U & 0xfU;
    record.track.attributes.time_error_level = words[0] >> 24U & 0xfU;
    record.track.sample_lag_s = words[0] >> 28U & 7U;
  }
  record.notice.time_s = static_cast<IncidentTimeS>(words[3]);
  record.notice.lineage = static_cast<std::uint32_t>(words[3] >> 32U);
  record.notice.sequence = static_cast<std::uint16_t>(words[4]);
  record.notice.lineage_root = static_cast<std::uint16_t>(words[4] >> 16U);
  record.notice.is_raised = unpack_bit(words[4], 32);
  record.is_provisional = unpack_bit(words[4], 33);
  record.is_incomplete = unpack_bit(words[4], 34);
  record.notice.is_provisional_raise = unpack_bit(words[4], 35);
  record.notice.is_first_raise = unpack_bit(words[4], 41);
  record.notice.latest_time_s = static_cast<IncidentTimeS>(words[4] >> 42U);
  if (!has_valid_values(record)) {
    return std::nullopt;
  }
  if (seed != checksum_seed_) {
    const TrackModel previous(context_.provisioning, make_previous_settings(context_.settings));
    record.track = context_.model.convert_track(previous, record.track);
  }
  return record;
}

std::optional<StoredRecord> RecordCodec::decode_version_1_record(RadioId subject,
                                                                 const Version1Bytes& bytes) const {
  const auto words = load_words(bytes);
  if (bytes[0] != 1 || bytes[2] >= slack_level_count ||
      !find_checksum_seed({checksum_seed_, previous_checksum_seed_, legacy_checksum_seed_}, subject,
                          words)) {
    return std::nullopt;
  }
  StoredRecord record;
  Track& track = record.track = unpack_track(words);
  track.motion = bytes[1];
  track.attributes.slack_level = bytes[2];
  track.attributes.gnss_level = bytes[5] >> 4U;
  record.notice.time_s = static_cast<IncidentTimeS>(words[3]);
  record.notice.is_raised = unpack_bit(words[3], 32);
  record.notice.sequence = static_cast<std::uint16_t>(words[0] >> 48U);
  record.notice.lineage = static_cast<std::uint32_t>(words[0] >> 24U << 16U | words[3] >> 48U);
  record.is_provisional = unpack_bit(words[3], 33);
  record.is_incomplete = unpack_bit(words[3], 34);
  if (!has_valid_values(record)) {
    return std::nullopt;
  }
  if (subject == context_.get_own_id()) {
    record.clock.step_time_s = decode_seconds(track.drift);
    record.clock.step_size_s = decode_seconds(track.cell);
  } else if (context_.is_large()) {
    widen_slack(bytes[29] > 0 ? bytes[29] : legacy_error_bound_m,
                static_cast<int>(std::ceil(context_.settings.error_bound_m)), track);
  }
  return record;
}

}  // namespace ridgeline::core
