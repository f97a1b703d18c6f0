#include "daemon/storage_conversion.hpp"

#include <algorithm>
#include <optional>

#include "link/datagram.hpp"
#include "protocol/orders/order_store.hpp"
#include "protocol/platform/byte_order.hpp"
#include "protocol/platform/hash.hpp"
#include "protocol/platform/position_parameters.hpp"
#include "protocol/state/track_store.hpp"
#include "protocol/tracking/predictor.hpp"

namespace ridgeline {
namespace {

using core::Notice;
using core::StoredRecord;

/// The reservation advances under the old time until the clock has detected a correction.
constexpr IncidentTimeS max_step_detection_s = 20;

/// Storage in memory for a `TrackStore`, which uses no other service of its platform.
class StorageImage final : public Platform {
 public:
  StorageImage(std::span<const std::uint8_t> bytes, const OutdatedMarker& marker,
               std::span<const IncidentTimeS> shown_fix_times_s = {})
      : bytes_(bytes.begin(), bytes.end()),
        marker_(marker),
        shown_fix_times_s_(shown_fix_times_s) {}

  void read_storage(std::size_t offset, std::span<std::uint8_t> bytes) override {
    std::ranges::copy(get_range(offset, bytes.size()), bytes.begin());
  }
  void write_storage(std::size_t offset, std::span<const std::uint8_t> bytes) override {
    std::ranges::copy(bytes, get_range(offset, bytes.size()).begin());
  }
  OutdatedMarker get_outdated_marker() override { return marker_; }
  IncidentTimeS get_shown_fix_time_s(RadioId subject) override {
    return shown_fix_times_s_.empty() ? 0 : shown_fix_times_s_[subject];
  }
  [[nodiscard]] const std::vector<std::uint8_t>& get_bytes() const { return bytes_; }

 private:
  std::span<std::uint8_t> get_range(std::size_t offset, std::size_t byte_count) {
    bytes_.resize(std::max(bytes_.size(), offset + byte_count));
    return std::span(bytes_).subspan(offset, byte_count);
  }

  void transmit(const Transmission& /*transmission*/) override {}
  void set_listening(bool /*is_listening*/) override {}
  bool is_channel_busy() override { return false; }
  double get_battery_share() override { return 0; }
  std::uint64_t get_random() override { return 0; }
  void start_sync() override {}
  void log_report(const Fix& /*fix*/, IncidentTimeS /*confirmed_time_s*/) override {}
  void count_refusal(Refusal /*reason*/, std::uint32_t /*count*/) override {}

  std::vector<std::uint8_t> bytes_;
  OutdatedMarker marker_;
  std::span<const IncidentTimeS> shown_fix_times_s_;
};

/// Returns each subject's record, without the tracks that a boot would treat as lost.
std::vector<StoredRecord> load_records(const core::Context& context, core::TrackStore& store) {
  store.scan_records();
  store.migrate_records();
  std::vector<StoredRecord> records(context.provisioning.radio_count);
  bool is_incomplete = false;
  for (RadioId subject = 0; subject < static_cast<RadioId>(records.size()); ++subject) {
    StoredRecord& record = records[subject] = store.load_record(subject);
    const bool is_outdated = subject != context.get_own_id() && store.is_outdated(subject, record);
    if (is_outdated || subject == context.get_own_id()) {
      record.track = {};
    }
    is_incomplete = is_incomplete || is_outdated || store.has_damaged_copy(subject);
  }
  records[context.get_own_id()].is_incomplete |= is_incomplete;
  return records;
}

/// Returns a raise without a time, which only a request under `key` can follow, or one after
/// `latest_time_s` if that is positive. All radios derive the same one from the same arguments.
Notice derive_unordered_raise(const IncidentKey& key, IncidentTimeS latest_time_s) {
  const DerivedKey digest = derive_key(key, "ridgeline key change lineage");
  // Raises with different bounds are different requests, and so must be concurrent.
  const auto random_bits =
      static_cast<std::uint32_t>(core::load_little_endian(std::span(digest).first(4)) ^
                                 (latest_time_s > 0 ? core::mix_bits(latest_time_s) : 0));
  constexpr std::uint32_t generation = 1;
  const std::uint32_t series = (random_bits >> 16U) * core::generation_count + generation;
  return {.time_s = 1,
          .is_raised = true,
          .lineage = series * core::generation_count + generation,
          .lineage_root = static_cast<std::uint16_t>(1 + random_bits % (core::merged_root_bit - 1)),
          .is_provisional_raise = true,
          .latest_time_s = latest_time_s};
}

/// Returns the latest time that the radio's own clock can have reached.
IncidentTimeS get_max_time_s(const Provisioning& provisioning, const StoredRecord& own) {
  return own.clock.reserved_s > 0 ? own.clock.reserved_s : provisioning.incident_duration_s;
}

/// A holder of the previous key can forge a notice whose time outranks all later requests. So no
/// time survives that the radio's own clock had not reached. Doubt favors a raise. Without GNSS
/// that clock stops while genuine notices arrive, so the time of a raise remains as its bound.
void remove_future_notice_times(const Provisioning& provisioning, std::span<StoredRecord> records) {
  const IncidentTimeS max_time_s = get_max_time_s(provisioning, records[provisioning.radio_id]);
  const IncidentTimeS max_bound_s =
      std::min(std::max(max_time_s, provisioning.incident_duration_s), core::max_verified_time_s);
  for (StoredRecord& record : records) {
    Notice& notice = record.notice;
    if (notice.time_s > max_time_s) {
      const bool is_provisional = notice.is_provisional_raise || record.is_provisional;
      const IncidentTimeS bound_s = is_provisional ? notice.latest_time_s : notice.time_s;
      notice = notice.is_raised
                   ? derive_unordered_raise(provisioning.key, bound_s <= max_bound_s ? bound_s : 0)
                   : Notice{};
      record.is_provisional = false;
    } else if (notice.latest_time_s > max_bound_s) {
      notice.latest_time_s = 0;
    }
  }
}

/// Moves `track` back in time by at least `error_s`, or as far as its position allows. Reports
/// keep their phase in the round, which the wire format implies.
void backdate_track(core::Track& track, IncidentTimeS error_s, IncidentTimeS round_s) {
  const IncidentTimeS round_count = (error_s + round_s - 1) / round_s;
  const auto backdate_time = [&](IncidentTimeS time_s, IncidentTimeS min_time_s) {
    return time_s - std::min(round_count, (time_s - min_time_s) / round_s) * round_s;
  };
  const IncidentTimeS max_true_time_s = track.confirmed_time_s - error_s;
  const IncidentTimeS prediction_s =
      std::min(track.confirmed_time_s - track.fix_time_s, core::prediction_horizon_s);
  track.fix_time_s = backdate_time(track.fix_time_s, 0);
  track.confirmed_time_s = backdate_time(track.confirmed_time_s, track.fix_time_s + prediction_s);
  if (track.confirmed_time_s > max_true_time_s) {
    track.attributes.time_error_level = core::max_time_error_level;
  }
}

/// Ends the wait for a backward step of the clock. The new key has used no nonce, so only the
/// stored tracks must precede the corrected time.
void end_lockout(const core::Context& context, std::span<StoredRecord> records) {
  core::ClockRecord& clock = records[context.get_own_id()].clock;
  if (clock.step_size_s == 0 || clock.reached_s >= clock.step_time_s + max_step_detection_s) {
    return;
  }
  for (StoredRecord& record : records) {
    if (record.track.confirmed_time_s != core::no_time) {
      backdate_track(record.track, clock.step_size_s, context.schedule.get_round_s());
    }
  }
  // The sizes remain, for the radios that were off during the correction.
  clock.reached_s = clock.reserved_s = clock.step_time_s = 0;
}

/// Returns `settings` with those values of `core::list_track_parameters` that `parameters` names.
core::Settings replace_track_parameters(core::Settings settings,
                                        std::span<const SettingValue> parameters) {
  const auto current = core::list_track_parameters(settings);
  const std::array members = {&settings.drift_cycle_s, &settings.drift_shard_count,
                              &settings.error_bound_m, &settings.velocity_delay};
  for (std::size_t index = 0; index < current.size(); ++index) {
    const auto parameter =
        std::ranges::find(parameters, current.at(index).name, &SettingValue::name);
    *members.at(index) = parameter == parameters.end() ? current.at(index).value : parameter->value;
  }
  return settings;
}

/// Copies the stored orders. No merge can lower what a holder of the previous key has forged. So a
/// new key keeps only the orders until `max_time_s` and their addressees, who answer again.
void convert_orders(const core::Context& previous_context, const core::Context& context,
                    IncidentTimeS max_time_s) {
  const bool has_other_key = previous_context.provisioning.key != context.provisioning.key;
  core::OrderTable previous_table(context.provisioning.radio_count, std::nullopt);
  core::OrderTable table = previous_table;
  core::OrderStore previous_store(previous_context, previous_table);
  previous_store.load_entries();
  const core::OrderLayout& layout = table.get_layout();
  for (core::OrderIndex index = 0; index < layout.get_entry_count(); ++index) {
    core::OrderValue value = previous_table.get_value(index);
    if (has_other_key &&
        (layout.is_acknowledgment(index) ||
         previous_table.get_header(layout.get_slot(index)).key.time_s > max_time_s)) {
      continue;
    }
    if (auto* block = std::get_if<core::ReceiptBlock>(&value); block != nullptr && has_other_key) {
      for (std::size_t offset = 0; offset < core::ReceiptArray::size; ++offset) {
        block->receipts.set_receipt(
            offset, std::min(block->receipts.get_receipt(offset), Receipt::pending));
      }
    }
    table.merge_entry({index, value});
  }
  core::OrderStore store(context, table);
  store.copy_write_targets(previous_store);
  store.write_changes();
}

}  // namespace

std::vector<std::uint8_t> reencode_storage(const Provisioning& provisioning,
                                           std::span<const SettingValue> settings,
                                           const IncidentKey& previous_key,
                                           std::span<const std::uint8_t> storage,
                                           const OutdatedMarker& marker, bool has_unsynced_clear,
                                           std::span<const IncidentTimeS> shown_fix_times_s,
                                           std::span<const SettingValue> previous_parameters) {
  const core::Settings resolved = core::resolve_settings(provisioning, settings);
  Provisioning previous_provisioning = provisioning;
  previous_provisioning.key = previous_key;
  StorageImage previous_image(storage, marker, shown_fix_times_s);
  const core::Context previous_context(previous_provisioning,
                                       replace_track_parameters(resolved, previous_parameters),
                                       previous_image);
  core::TrackStore previous_store(previous_context);
  std::vector<StoredRecord> records = load_records(previous_context, previous_store);

  // The commit numbers continue, so a marker of the next boot also covers `storage`, which remains
  // on the disk if no sync succeeds.
  const std::uint32_t max_commit_number =
      std::max(marker.max_commit_number,
               std::ranges::max(records, {}, &StoredRecord::commit_number).commit_number);
  StorageImage image({}, {.max_commit_number = max_commit_number});
  const core::Context context(provisioning, resolved, image);
  if (!std::ranges::equal(core::list_track_parameters(previous_context.settings),
                          core::list_track_parameters(resolved), {}, &SettingValue::value,
                          &SettingValue::value)) {
    for (StoredRecord& record : records) {
      record.track = context.model.convert_track(previous_context.model, record.track);
    }
  }
  convert_orders(previous_context, context,
                 get_max_time_s(provisioning, records[provisioning.radio_id]));
  const bool has_other_key = previous_key != provisioning.key;
  if (has_other_key) {
    remove_future_notice_times(provisioning, records);
    // The radio reissues a provisional raise when it meets a clear, which may be forged.
    StoredRecord& own = records[provisioning.radio_id];
    own.is_provisional = own.is_provisional || (own.notice.is_raised && !has_unsynced_clear);
    end_lockout(context, records);
  }

  core::TrackStore store(context);
  store.scan_records();
  store.copy_write_targets(previous_store);
  for (RadioId subject = 0; subject < static_cast<RadioId>(records.size()); ++subject) {
    if (records[subject].commit_number > 0 || records[subject].is_incomplete) {
      store.write_record(subject, records[subject]);
    }
  }
  // A key change may move the stored times back, before that of the sample.
  if (const auto sample = previous_store.load_sample_record(); sample && !has_other_key) {
    store.write_sample_record(*sample);
  }
  return image.get_bytes();
}

std::vector<std::uint8_t> combine_storages(const Provisioning& provisioning,
                                           std::span<const SettingValue> settings,
                                           std::span<const std::uint8_t> previous_storage,
                                           std::span<const std::uint8_t> reencoded_storage) {
  StorageImage image(reencoded_storage, {});
  const core::Context context(provisioning, core::resolve_settings(provisioning, settings), image);
  core::TrackStore store(context);
  store.scan_records();
  StorageImage combined_image(previous_storage, {});
  for (RadioId subject = 0; subject < static_cast<RadioId>(provisioning.radio_count); ++subject) {
    if (store.load_record(subject).commit_number > 0) {
      const std::size_t offset = store.get_record_offset(subject);
      combined_image.write_storage(offset,
                                   reencoded_storage.subspan(offset, core::stored_record_bytes));
    }
  }
  for (std::size_t offset = core::get_track_records_end(provisioning.radio_count);
       offset + core::stored_record_bytes <= reencoded_storage.size();
       offset += core::stored_record_bytes) {
    const auto order_record = reencoded_storage.subspan(offset, core::stored_record_bytes);
    if (std::ranges::any_of(order_record, [](std::uint8_t byte) { return byte != 0; })) {
      combined_image.write_storage(offset, order_record);
    }
  }
  return combined_image.get_bytes();
}

}  // namespace ridgeline
