#include "protocol/reconciliation/replicated_table.hpp"

#include <algorithm>
#include <utility>

#include "protocol/platform/hash.hpp"

namespace ridgeline::core {
namespace {

/// The cutoff moves in steps of this length, and lags by at least this time and two rounds.
constexpr IncidentTimeS cutoff_step_s = 10;
constexpr IncidentTimeS min_silence_s = 45;

bool has_hash(Version version) { return version != absent_version && version != live_version; }

std::uint64_t hash_version(Version version, RadioId index) {
  return has_hash(version) ? mix_bits(static_cast<std::uint64_t>(version) * max_radio_count + index)
                           : 0;
}

}  // namespace

ReplicatedTable::ReplicatedTable(RadioState& radio) : radio_(radio) {
  silent_subjects_.reserve(radio.table.get_size());
}

void ReplicatedTable::update_cutoff(LocalTimeUs now_us) {
  const GnssClock& clock = radio_.clock;
  if (!clock.has_shared_time() || clock.is_contradicted()) {
    cutoff_s_.reset();
    return;
  }
  now_s_ = static_cast<IncidentTimeS>(clock.get_time_us(now_us) / microseconds_per_second);
  const IncidentTimeS cutoff_s =
      now_s_ - now_s_ % cutoff_step_s -
      std::max<IncidentTimeS>(min_silence_s, 2 * radio_.context.schedule.get_round_s() + 5);
  if (std::exchange(cutoff_s_, cutoff_s) != cutoff_s) {
    is_list_outdated_ = true;
    update_track_hash();
  }
}

void ReplicatedTable::update_track_hash() {
  const auto add_hash = [this](RadioId subject) {
    const std::uint64_t hash = hash_version(get_track_version(subject), subject);
    track_hash_ ^= hash;
    return hash != 0;
  };
  for (const RadioId subject : silent_subjects_) {
    radio_.table.prefetch(subject);
  }
  track_hash_ = 0;
  resumption_count_ += std::erase_if(silent_subjects_, [&](RadioId subject) {
    // A new list is hashed below.
    return is_list_outdated_ ? !has_hash(get_track_version(subject)) : !add_hash(subject);
  });
  if (std::exchange(is_list_outdated_, false)) {
    silent_subjects_.clear();
    track_hash_ = 0;
    for (RadioId subject = 0; subject < radio_.table.get_size(); ++subject) {
      if (add_hash(subject)) {
        silent_subjects_.push_back(subject);
      }
    }
  }
}

std::uint64_t ReplicatedTable::get_hash(EntryKind kind) const {
  switch (kind) {
    case EntryKind::notice:
      return radio_.table.get_notices_hash();
    case EntryKind::time_error:
      return hash_entry(kind, 0);
    case EntryKind::order:
      return radio_.table.get_orders().get_hash();
    case EntryKind::track:
      break;
  }
  return track_hash_;
}

std::uint64_t ReplicatedTable::hash_entry(EntryKind kind, RadioId index) const {
  if (kind == EntryKind::notice) {
    return radio_.table.hash_notice(index);
  }
  if (kind == EntryKind::order) {
    return radio_.table.get_orders().hash_entry(index);
  }
  return hash_version(get_version(kind, index, 0), index);
}

inline Version ReplicatedTable::get_track_version(RadioId subject) const {
  const Version version =
      std::max(get_held_version(subject),
               subject == radio_.context.get_own_id() ? own_version_ : absent_version);
  return version == absent_version || version <= cutoff_s_ ? version : live_version;
}

Version ReplicatedTable::get_version(EntryKind kind, RadioId index, std::uint64_t salt) const {
  switch (kind) {
    case EntryKind::time_error:
      return round_up_to_seconds(radio_.clock.get_known_error_us());
    case EntryKind::track:
      return get_track_version(index);
    case EntryKind::notice:
    case EntryKind::order:
      break;
  }
  const std::uint64_t hash = hash_entry(kind, index);
  return hash == 0 ? absent_version
                   : 1 + static_cast<Version>(mix_bits(hash ^ salt) % max_hashed_version);
}

std::optional<EntryValue> ReplicatedTable::find_value(EntryKind kind, RadioId index) const {
  if (get_version(kind, index, 0) == absent_version) {
    return std::nullopt;
  }
  switch (kind) {
    case EntryKind::notice:
      return radio_.table.get_notice(index).notice;
    case EntryKind::time_error:
      return get_version(kind, index, 0);
    case EntryKind::order:
      return PackedOrderValue(
          radio_.table.get_orders().find_shared_value(index).value_or(OrderValue{}));
    case EntryKind::track:
      break;
  }
  const Subject& subject = radio_.table[index];
  return radio_.table.has_sendable_track(subject, now_s_) ? std::optional<EntryValue>(subject.track)
                                                          : std::nullopt;
}

bool ReplicatedTable::merge_track(RadioId subject, const Track& track) {
  if (track.confirmed_time_s > now_s_) {
    return false;
  }
  if (subject == radio_.context.get_own_id()) {
    own_version_ = std::max(own_version_, track.confirmed_time_s + 1);
  } else {
    has_merged_track_ |= radio_.table.merge_anchor(subject, track);
  }
  is_list_outdated_ = true;
  return radio_.table[subject].track.confirmed_time_s > track.confirmed_time_s &&
         track.confirmed_time_s < cutoff_s_;
}

bool ReplicatedTable::merge_entry(const IndexedEntry& entry) {
  if (const auto* track = std::get_if<Track>(&entry.value)) {
    return merge_track(entry.index, *track);
  }
  if (const auto* error_s = std::get_if<IncidentTimeS>(&entry.value)) {
    radio_.clock.record_neighbor_error(*error_s * microseconds_per_second);
    return get_version(EntryKind::time_error, 0, 0) > *error_s;
  }
  if (const auto* packed = std::get_if<PackedOrderValue>(&entry.value)) {
    OrderTable& orders = radio_.table.get_orders();
    const std::optional<OrderValue> value = packed->unpack_value(orders.get_layout(), entry.index);
    if (value) {
      orders.merge_entry({entry.index, *value});
    }
    return orders.find_shared_value(entry.index) != value;
  }
  const Notice& notice = *std::get_if<Notice>(&entry.value);
  if (entry.index == radio_.context.get_own_id()) {
    radio_.emergency.receive_notice(notice, false);
  } else {
    radio_.table.merge_notice(entry.index, notice);
  }
  return radio_.table.get_notice(entry.index).notice != notice;
}

}  // namespace ridgeline::core
