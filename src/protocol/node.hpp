#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string_view>

#include "protocol/key_schedule.hpp"
#include "protocol/order.hpp"
#include "protocol/types.hpp"

namespace ridgeline {

namespace core::gossip {
class DecodingCache;
}  // namespace core::gossip

/// What a payload's bytes are spent on. The host accounts for the frame overhead itself.
enum class Purpose : std::uint8_t { tag, header, confirmation, delta, anchor, repair, control };
inline constexpr std::array<std::string_view, 7> purpose_names = {
    "tag", "header", "confirmation", "delta", "anchor", "repair", "control"};
/// Fractional bytes for each `Purpose`. They sum to the payload's size.
using PurposeBytes = std::array<float, purpose_names.size()>;

/// Why a node refused a frame, a map entry in a frame, or a GNSS sample.
enum class Refusal : std::uint8_t {
  no_time,
  off_schedule,
  authentication,
  malformed,
  anchor_missing,
  budget,
  gnss_time,
  gnss_motion
};
inline constexpr std::array<std::string_view, 8> refusal_names = {
    "no_time",        "off_schedule", "authentication", "malformed",
    "anchor_missing", "budget",       "gnss_time",      "gnss_motion"};

/// The progress of one report at one radio.
enum class ReportEvent : std::uint8_t {
  /// The received frame has parity over the report, which the node lacks.
  named,
  /// The node has solved for the report.
  decoded,
  /// The received frame has the report verbatim.
  received,
  /// The node holds the report, as its subject made it.
  applied,
  /// The node holds the report through an anchor that replaces the subject's steps.
  repaired
};

struct Transmission {
  LocalTimeUs start_us = 0;
  std::span<const std::uint8_t> payload;
  /// Index into `RadioParameters::tx_power_dbm`.
  std::uint8_t power_index = 0;
  /// True if the frame carries other radios' state. For statistics only.
  bool is_relayed = false;
  PurposeBytes purpose_bytes{};
  /// Makes the frame *conditional*: the host drops it if there is a carrier at any instant from
  /// this time until one turnaround before `start_us`, and then calls `handle_transmit_result`.
  /// Set only with `Provisioning::has_listen_before_talk`, while listening, and never in the past.
  std::optional<LocalTimeUs> idle_from_us = std::nullopt;
};

struct ReceivedFrame {
  /// Local clock at the frame's start.
  LocalTimeUs start_us = 0;
  std::span<const std::uint8_t> payload;
  float rssi_dbm = 0;
};

/// Selects the stored tracks of which a radio may have shown newer ones without a sync.
struct OutdatedMarker {
  /// Only records up to this commit. 0 selects none.
  std::uint32_t max_commit_number = 0;
  /// Only tracks that were last confirmed at or after this time.
  IncidentTimeS min_time_s = 0;
  /// No track of a subject whose `get_subject_index` is set. A host may clear all bits.
  std::bitset<448> excluded_subjects{};

  /// Subjects of a larger roster share bits.
  [[nodiscard]] std::size_t get_subject_index(RadioId subject) const {
    return subject % excluded_subjects.size();
  }
  [[nodiscard]] bool selects_track(RadioId subject, std::uint32_t commit_number,
                                   IncidentTimeS time_s) const {
    return commit_number <= max_commit_number && time_s >= min_time_s &&
           !excluded_subjects[get_subject_index(subject)];
  }
  /// Makes it select also the tracks of `subject` from `time_s` on.
  void add_tracks(RadioId subject, IncidentTimeS time_s) {
    min_time_s = std::min(min_time_s, time_s);
    excluded_subjects[get_subject_index(subject)] = false;
  }
  friend bool operator==(const OutdatedMarker&, const OutdatedMarker&) = default;
};

/// Services that a host gives to one node. No method calls back into the node.
class Platform {
 public:
  virtual ~Platform() = default;

  /// Copies and queues a frame. `start_us` is at least the turnaround time and
  /// `Provisioning::transmit_lead_us` ahead, and after the end of all frames queued before, except
  /// those that `handle_transmit_result` has reported as dropped.
  /// The radio receives nothing from one turnaround before the frame to one after it.
  virtual void transmit(const Transmission& transmission) = 0;
  /// Selects listening or sleep for the time between transmissions. A radio boots asleep.
  virtual void set_listening(bool is_listening) = 0;
  /// Carrier sense. Valid only while listening.
  virtual bool is_channel_busy() = 0;
  /// Returns the remaining share of `Budget::battery_wh`.
  virtual double get_battery_share() = 0;
  /// Returns random bits from a source that never repeats across boots.
  virtual std::uint64_t get_random() = 0;
  /// The node asks this throughout a long call. If it is true, the call returns unfinished with
  /// `Node::get_next_timeout` due, and each `Node::handle_timeout` continues it. Any other
  /// `handle_` call first finishes it. It changes no result. Such a host has no
  /// `get_decoding_cache`.
  virtual bool is_slice_over() { return false; }

  /// Reads from storage of `storage_capacity_bytes`. Bytes that were never written read as 0.
  /// The node also reads during a sync, and in `Node::get_view`.
  virtual void read_storage(std::size_t offset, std::span<std::uint8_t> bytes) = 0;
  /// A crash may lose or tear the write until a later sync completes.
  virtual void write_storage(std::size_t offset, std::span<const std::uint8_t> bytes) = 0;
  /// Starts a sync of all earlier writes, which ends with `Node::handle_sync_result`.
  /// The node neither writes nor starts another sync until then.
  virtual void start_sync() = 0;
  /// Returns how many subjects' records the node may write before one sync, at least 2. It may add
  /// half as many records of orders, and one of its last sample. The others follow in later syncs.
  virtual std::size_t get_max_commit_record_count() {
    return std::numeric_limits<std::size_t>::max();
  }
  /// True if, at the boot, storage may return writes that no successful sync followed. That takes a
  /// write cache that outlives the node, such as an operating system's.
  virtual bool may_have_unsynced_writes() { return false; }
  /// True if a later boot may read some writes of the sync that has just failed.
  virtual bool may_keep_failed_writes() { return false; }
  /// True if, at the boot, the host knows that storage is as the last boot left it, and no backup.
  /// A backup counts as original once a sync has made a write to it durable.
  virtual bool has_original_storage() { return false; }
  /// True if, at the boot, the host has found corrupt data, and so may return outdated bytes.
  virtual bool has_damaged_storage() { return false; }
  /// Starts to replace the marker, which the host keeps outside the storage for later boots. The
  /// node calls it while syncs fail or hang, and repeats it until `get_outdated_marker` has the
  /// value. Without that, subjects with a stored track do not become live until a sync succeeds.
  virtual void store_outdated_marker(const OutdatedMarker& /*marker*/) {}
  /// Returns the marker that the next boot would read.
  virtual OutdatedMarker get_outdated_marker() { return {}; }
  /// The node is about to show an unsynced track of `subject` whose fix is from `time_s` or later.
  /// A host whose storage may have records that it could not read keeps that time for later boots,
  /// and returns false until it has done so or has failed. The node then repeats the call.
  virtual bool store_shown_fix_time(RadioId /*subject*/, IncidentTimeS /*time_s*/) { return true; }
  /// Returns the highest such time, or 0. A boot treats a stored track with an earlier fix as lost.
  virtual IncidentTimeS get_shown_fix_time_s(RadioId /*subject*/) { return 0; }
  /// Returns a clock that also runs while the radio is off, minus the local clock. It need not be
  /// correct. It reveals a GNSS time that was corrected between two boots.
  virtual std::optional<std::int64_t> get_wall_clock_offset_us() { return std::nullopt; }

  /// Appends to the radio's own log, before the report is transmitted: its sample at
  /// `confirmed_time_s` is `fix`, or is within the error bound of the prediction from `fix`.
  virtual void log_report(const Fix& fix, IncidentTimeS confirmed_time_s) = 0;
  virtual void count_refusal(Refusal reason, std::uint32_t count) = 0;
  /// For statistics only. `time_s` is the report's `confirmed_time_s`. Calls may repeat.
  virtual void record_report_event(RadioId /*subject*/, IncidentTimeS /*time_s*/,
                                   ReportEvent /*event*/) {}
  /// The frames that the running handler queues, or the one whose result it handles, carry the
  /// emergency request. A host that can lose a queued frame shows `sent` only once one has left.
  virtual void record_emergency_transmission() {}

  /// True if the host calls `Node::fill_view_keys`, which takes 8 bytes per subject.
  virtual bool needs_view_keys() { return false; }
  /// A simulator returns a cache of received frames that its nodes share, valid until the node's
  /// handler returns. It must do so in all calls or in none. It changes no result. A host of one
  /// node gains nothing from it.
  virtual core::gossip::DecodingCache* get_decoding_cache() { return nullptr; }
};

/// Progress of the radio's last emergency request, a raise or a clear.
enum class EmergencyDelivery : std::uint8_t { none, pending, sent, echoed };
inline constexpr std::array<std::string_view, 4> emergency_delivery_names = {"none", "pending",
                                                                             "sent", "echoed"};

/// Why other radios cannot show this radio as live. `none` means that they can.
enum class VisibilityFault : std::uint8_t {
  none,
  no_gnss,
  gnss_time_refused,
  gnss_position_refused,
  clock_uncertain,
  no_neighbors,
  no_report
};
inline constexpr std::array<std::string_view, 7> visibility_fault_names = {
    "none",         "no_gnss",  "gnss_time_refused", "gnss_position_refused", "clock_uncertain",
    "no_neighbors", "no_report"};

/// Where the radio's clock gets its time from. In `holdover`, it has had none for two minutes.
enum class TimeSource : std::uint8_t { none, gnss, mesh, holdover };
inline constexpr std::array<std::string_view, 4> time_source_names = {"none", "gnss", "mesh",
                                                                      "holdover"};

/// What a radio tells its own user about itself.
struct NodeStatus {
  VisibilityFault visibility_fault = VisibilityFault::none;
  /// If not 0, the last GNSS time was refused because it is this far before the first unused time.
  IncidentTimeS lockout_remaining_s = 0;
  /// The flag of the last request. The radio's own map entry has the acknowledged flag.
  bool is_emergency_requested = false;
  /// True once the last request is synced or echoed.
  bool is_emergency_acknowledged = true;
  EmergencyDelivery emergency_delivery = EmergencyDelivery::none;
  /// True if the charge will not last the shift with its reserve. The radio then sheds relaying.
  bool is_battery_low = false;
  /// Estimated time until the battery is empty.
  std::optional<std::uint32_t> battery_runtime_s;
  TimeSource time_source = TimeSource::none;
  /// Bound on the clock's error, which every age includes. Valid unless `time_source` is `none`.
  std::int64_t time_error_us = 0;
  /// Other radios change, or have changed, at this time to a key that this radio's schedule lacks.
  std::optional<IncidentTimeS> missing_key_time_s = std::nullopt;
  /// The incident time from which the ages in a view count back, if the node has one.
  std::optional<std::int64_t> time_us;
};

/// A radio with this radio's key and another value of a setting that all radios must share.
struct SettingMismatch {
  /// It can exceed this radio's roster.
  RadioId radio = 0;
  /// The number of radios that have `value` and hear each other, including those not listed.
  std::uint16_t group_size = 0;
  bool has_emergency = false;
  /// The first setting that differs.
  std::string_view setting;
  double value = 0;
  double own_value = 0;
};
inline constexpr std::size_t max_setting_mismatch_count = 48;

inline constexpr LocalTimeUs no_timeout = std::numeric_limits<LocalTimeUs>::max();

/// A 58-bit hash of all inputs of a map entry, and a *way*. At one instant, the entries of a
/// subject on the maps of one mesh are equal if their keys are. A simulator thus computes and
/// checks each distinct entry once. The different entries of a subject should mostly have different
/// ways.
using ViewKey = std::uint64_t;
inline constexpr std::uint32_t view_way_count = 64;
constexpr ViewKey make_view_key(std::uint64_t hash, std::uint64_t way) {
  return hash * view_way_count + way % view_way_count;
}
constexpr std::uint32_t get_view_way(ViewKey key) { return key % view_way_count; }

/// One radio's protocol between a boot and a crash. It reads no clock and performs no I/O of its
/// own. `now_us` never decreases. After each `handle_` call the host reads `get_next_timeout`
/// again.
class Node {
 public:
  virtual ~Node() = default;

  /// The first call.
  virtual void handle_boot(LocalTimeUs now_us) = 0;
  /// `is_aboard` is the vehicle signal at the time of the sample.
  virtual void handle_gnss_sample(LocalTimeUs now_us, const GnssSample& sample, bool is_aboard) = 0;
  /// Called at or after the frame's end. The payload may be corrupted or hostile.
  virtual void handle_frame(LocalTimeUs now_us, const ReceivedFrame& frame) = 0;
  /// Called at `get_next_timeout`, or later after a pause or a scheduling delay.
  virtual void handle_timeout(LocalTimeUs now_us) = 0;
  virtual void handle_sync_result(LocalTimeUs now_us, bool is_durable) = 0;
  /// Reports whether the conditional frame with this `start_us` is sent or dropped. A host that
  /// does not know omits the call, and the node then repeats the content in a later frame.
  virtual void handle_transmit_result(LocalTimeUs /*now_us*/, LocalTimeUs /*start_us*/,
                                      bool /*is_sent*/) {}
  /// Raises or clears this radio's emergency flag.
  virtual void handle_emergency(LocalTimeUs now_us, bool is_raised) = 0;

  /// Replaces `Provisioning::key_schedule` with one that `find_configuration_error` accepts.
  virtual void handle_key_schedule(LocalTimeUs /*now_us*/, const KeySchedule& /*schedule*/) {}

  /// The next four calls count as `handle_` calls. The first three need the command role.
  virtual OrderResult give_order(LocalTimeUs /*now_us*/, const OrderRequest& /*request*/) {
    return {OrderError::unsupported};
  }
  /// Ends an order of any command post. A repetition is no error.
  virtual OrderError cancel_order(LocalTimeUs /*now_us*/, OrderId /*id*/) {
    return OrderError::unsupported;
  }
  /// Tells `subject` that command has seen the raise with this `MapEntry::flag_version`.
  virtual OrderError acknowledge_emergency(LocalTimeUs /*now_us*/, RadioId /*subject*/,
                                           std::uint64_t /*flag_version*/) {
    return OrderError::unsupported;
  }
  /// This radio's user has acknowledged the order. A repetition is no error.
  virtual OrderError acknowledge_order(LocalTimeUs /*now_us*/, OrderId /*id*/) {
    return OrderError::unsupported;
  }

  [[nodiscard]] virtual LocalTimeUs get_next_timeout() const = 0;
  /// Returns a time before which no frame, timeout or sync result makes the node call `transmit` or
  /// `is_channel_busy`. Any other `handle_` call voids it. A simulator uses it as lookahead.
  [[nodiscard]] virtual LocalTimeUs get_earliest_channel_access(LocalTimeUs now_us) const {
    return now_us;
  }
  /// Fills `entries[subject]` for all `radio_count` subjects, this radio included. It changes no
  /// state, so `now_us` may also lie in the future.
  virtual void get_view(LocalTimeUs now_us, std::span<MapEntry> entries) const = 0;
  /// Fills the key of each entry of `get_view`. Returns false if the node has no keys at this time.
  [[nodiscard]] virtual bool fill_view_keys(LocalTimeUs /*now_us*/,
                                            std::span<ViewKey> /*keys*/) const {
    return false;
  }
  /// Returns one entry of `get_view`. The core always has it, and another protocol if
  /// `fill_view_keys(now_us)` returns true.
  [[nodiscard]] virtual MapEntry get_entry(LocalTimeUs /*now_us*/, RadioId /*subject*/) const {
    return {};
  }
  /// Returns the newest position that the node holds of `subject`, even if its view withholds it.
  [[nodiscard]] virtual std::optional<Position> find_held_position(RadioId /*subject*/) const {
    return std::nullopt;
  }
  [[nodiscard]] virtual NodeStatus get_status(LocalTimeUs /*now_us*/) const { return {}; }
  /// Fills the start of `mismatches`, and returns the number of entries that it has written.
  [[nodiscard]] virtual std::size_t get_setting_mismatches(
      LocalTimeUs /*now_us*/, std::span<SettingMismatch> /*mismatches*/) const {
    return 0;
  }
  /// Fills the start of `orders`, newest first, and returns the number of entries that it has
  /// written. There are at most `max_order_count`.
  [[nodiscard]] virtual std::size_t get_orders(std::span<Order> /*orders*/) const { return 0; }
  [[nodiscard]] virtual OrderStatus get_order_status(LocalTimeUs /*now_us*/) const { return {}; }
  /// Fills `receipts[radio]` for all `radio_count` radios. Returns false if `get_orders` lacks the
  /// order. The receipts of an ended order no longer spread.
  [[nodiscard]] virtual bool get_roll_call(OrderId /*id*/, std::span<Receipt> /*receipts*/) const {
    return false;
  }
  /// True if the flag of `subject`, which can be this radio, is raised, and a command post has
  /// acknowledged that raise.
  [[nodiscard]] virtual bool has_command_acknowledgment(RadioId /*subject*/) const { return false; }
  /// True while the reports of `subject` show that several radios use that number.
  [[nodiscard]] virtual bool is_number_duplicated(RadioId /*subject*/) const { return false; }
  /// True while the node carries a large share of the forwarding.
  [[nodiscard]] virtual bool is_relay() const = 0;
  /// A simulator's hint that calls follow, among them frames of `senders`. It changes no result.
  virtual void prefetch_state(std::span<const RadioId> /*senders*/) const {}
};

/// A protocol's shared predictor: a pure integer function of a fix and a time at or after it.
using Predictor = Position (*)(const Fix& fix, IncidentTimeS time_s);

}  // namespace ridgeline
