#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "protocol/platform/gnss_clock.hpp"
#include "protocol/state/storage_layout.hpp"
#include "protocol/tracking/context.hpp"
#include "protocol/tracking/sample_filter.hpp"

/// The bytes of the stored records, as docs/wire-format.md lists them.
namespace ridgeline::core {

/// What a radio stores about one subject. Unused bits are written as 0 and ignored, so a field
/// whose default is 0 needs no new version.
struct StoredRecord {
  /// Orders a subject's two copies. 0 stands for a missing record.
  std::uint32_t commit_number = 0;
  /// Empty in the radio's own record, because each boot starts a new chain.
  Track track{};
  Notice notice{};
  /// The radio's own notice has no final time, because its clock was not yet verified.
  bool is_provisional = false;
  /// In the radio's own record: it may have lost storage, and has not caught up since.
  bool is_incomplete = false;
  /// In the radio's own record: it has not caught up since a boot whose storage may be a backup.
  bool may_be_backup = false;
  /// Only in the radio's own record.
  ClockRecord clock{};
  /// Only in the radio's own record: `SampleFilter::get_shift_level`.
  std::uint8_t shift_level = 0;
};

/// The radio's last accepted GNSS sample, against which the next boot checks its first one.
struct SampleRecord {
  /// Without its velocity.
  Observation observation;
  /// The incident time minus the host's wall clock, if the host has one.
  std::optional<std::int64_t> wall_to_incident_us;
};

/// Records of another incident, key or subject, or with other position parameters, are invalid.
class RecordCodec {
 public:
  using Bytes = std::array<std::uint8_t, stored_record_bytes>;
  using Version1Bytes = std::array<std::uint8_t, version_1_record_bytes>;

  explicit RecordCodec(const Context& context);

  /// Stores `commit_number` in place of `record.commit_number`.
  [[nodiscard]] Bytes encode_record(RadioId subject, const StoredRecord& record,
                                    std::uint32_t commit_number) const;
  [[nodiscard]] Bytes encode_sample_record(const SampleRecord& record) const;
  /// These return `nullopt` for an invalid record.
  [[nodiscard]] std::optional<SampleRecord> decode_sample_record(const Bytes& bytes) const;
  [[nodiscard]] std::optional<StoredRecord> decode_record(RadioId subject,
                                                          const Bytes& bytes) const;
  [[nodiscard]] std::optional<StoredRecord> decode_version_1_record(
      RadioId subject, const Version1Bytes& bytes) const;

 private:
  const Context& context_;
  std::uint64_t checksum_seed_;
  /// Under `Settings::previous_error_bound_m`.
  std::uint64_t previous_checksum_seed_;
  /// The first release bound its records only to the key and the incident's start.
  std::uint64_t legacy_checksum_seed_;
};

}  // namespace ridgeline::core
