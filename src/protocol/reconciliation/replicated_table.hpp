#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/node/radio_state.hpp"
#include "protocol/wire/exchange_frame.hpp"

namespace ridgeline::core {

/// Presents the state that does not change every round as one table of entries, each with a kind,
/// an index and a merge that takes the newer value. It is the only part of the reconciler that
/// knows what the kinds mean.
///
/// A track is an entry while its subject is *silent*: its last report precedes a cutoff that all
/// radios derive from the time. Live tracks differ between radios at any instant.
class ReplicatedTable {
 public:
  explicit ReplicatedTable(RadioState& radio);

  /// Moves the cutoff if that is due. Call before any other method.
  void update_cutoff(LocalTimeUs now_us);
  /// Notices the silent subjects that have reported again. Call once a second.
  void update_track_hash();
  /// Returns the number of silent subjects that have reported again since the last call.
  std::size_t take_resumption_count() { return std::exchange(resumption_count_, 0); }
  /// Returns true if a track has been merged since the last call.
  bool take_has_merged_track() { return std::exchange(has_merged_track_, false); }
  /// False for tracks, unless other radios have verified the clock.
  [[nodiscard]] bool is_comparable(EntryKind kind) const {
    return kind != EntryKind::track || cutoff_s_.has_value();
  }
  /// A subject is silent if its last report is before this time.
  [[nodiscard]] IncidentTimeS get_cutoff_s() const { return cutoff_s_.value_or(no_time); }

  [[nodiscard]] RadioId get_size(EntryKind kind) const {
    if (kind == EntryKind::order) {
      return radio_.table.get_orders().get_layout().get_entry_count();
    }
    return kind == EntryKind::time_error ? 1 : radio_.table.get_size();
  }
  /// Returns the XOR of `hash_entry` over all indices.
  [[nodiscard]] std::uint64_t get_hash(EntryKind kind) const;
  /// Returns 0 for an absent entry and for a live track.
  [[nodiscard]] std::uint64_t hash_entry(EntryKind kind, RadioId index) const;
  [[nodiscard]] Version get_version(EntryKind kind, RadioId index, std::uint64_t salt) const;
  /// Returns the version of the subject's track, also if that is live.
  [[nodiscard]] Version get_held_version(RadioId subject) const {
    return radio_.table[subject].track.confirmed_time_s + 1;
  }
  /// True if a track with `version` is too old to be silent only because its reports are late.
  [[nodiscard]] bool is_long_silent(Version version) const {
    constexpr IncidentTimeS extra_silence_s = 45;
    return version + std::int64_t{extra_silence_s} < get_cutoff_s();
  }
  /// Returns `nullopt` if there is no value that may be sent.
  [[nodiscard]] std::optional<EntryValue> find_value(EntryKind kind, RadioId index) const;
  /// True if the entry is hardly longer than its version.
  [[nodiscard]] bool is_short(EntryKind kind, RadioId index) const {
    if (kind == EntryKind::order) {
      const OrderTable& orders = radio_.table.get_orders();
      return !orders.get_layout().is_acknowledgment(index) && orders.is_shared(index);
    }
    const Notice& notice = radio_.table.get_notice(index).notice;
    return kind == EntryKind::notice && notice.time_s != 0 && notice.lineage == 0;
  }
  [[nodiscard]] bool has_many_deferrable_notices() const {
    return radio_.table.has_many_deferrable_notices();
  }
  [[nodiscard]] bool has_many_notices() const { return radio_.table.has_many_notices(); }
  /// True if the entry belongs to a raised flag.
  [[nodiscard]] bool is_urgent(EntryKind kind, RadioId index) const {
    return kind != EntryKind::order && radio_.table.get_notice(index).notice.is_raised;
  }
  /// Returns true if the held value has something that `entry` lacks. For tracks, call
  /// `update_track_hash` afterwards.
  bool merge_entry(const IndexedEntry& entry);

 private:
  [[nodiscard]] Version get_track_version(RadioId subject) const;
  bool merge_track(RadioId subject, const Track& track);

  RadioState& radio_;
  IncidentTimeS now_s_ = 0;
  std::optional<IncidentTimeS> cutoff_s_;
  /// The version of this radio's own track on other radios, which each boot forgets.
  Version own_version_ = absent_version;
  /// The silent subjects that have a track. It never exceeds its initial capacity.
  std::vector<RadioId> silent_subjects_;
  bool is_list_outdated_ = false;
  bool has_merged_track_ = false;
  std::size_t resumption_count_ = 0;
  std::uint64_t track_hash_ = 0;
};

}  // namespace ridgeline::core
