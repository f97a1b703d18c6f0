#include "protocol/dissemination/notice_reconciler.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/platform/hash.hpp"

namespace ridgeline::core {
namespace {

/// A summary follows the last one after this time, plus up to 50% at random.
constexpr LocalTimeUs summary_interval_us = 20 * microseconds_per_second;
/// Stored notices may be outdated, so the interval is the first value until the second after a
/// boot.
constexpr LocalTimeUs boot_summary_interval_us = 2 * microseconds_per_second;
constexpr LocalTimeUs boot_summary_end_us = 6 * microseconds_per_second;
/// Each summary that a radio hears postpones its own by this many times its airtime. That bounds
/// the rate of a neighborhood, and unlike suppression it gives every possible bridge a turn.
constexpr int bridge_summary_spacing = 50;
constexpr int listener_summary_spacing = 400;
constexpr std::size_t summary_bytes = 18;
constexpr LocalTimeUs max_summary_interval_us = 600 * microseconds_per_second;
/// A shorter time without slots is normal after a boot. A radio that knows of no notice sends
/// summaries only this long after `outage_start_us_`.
constexpr LocalTimeUs max_silent_outage_us = 65 * microseconds_per_second;

constexpr int max_attempt_count = 6;
/// The delay of the first attempt without notices. Later ones wait twice as long.
constexpr LocalTimeUs attempt_interval_us = 2 * microseconds_per_second;
/// Among many notices, other versions of the same flags are repaired only once the table has not
/// changed for the first time, and then once in the second.
constexpr LocalTimeUs version_settling_us = 20 * microseconds_per_second;
constexpr LocalTimeUs version_interval_us = 60 * microseconds_per_second;
constexpr int max_version_repair_count = 16;
/// Among many notices, a near request to a radio with slots expires after one to two times this.
/// Others have answered most by then, and the backlog would delay the notices that are still
/// missing.
constexpr LocalTimeUs request_timeout_us = 10 * microseconds_per_second;
/// Among many notices, any mismatch starts a comparison with the near radios this often.
constexpr LocalTimeUs near_comparison_interval_us = 20 * microseconds_per_second;

/// A repair frame postpones the others at its power by this many times its airtime. Slotted frames
/// destroy most distant ones, so radios with slots rely on the spacing after a near sender, unless
/// a neighbor without slots needs the repair.
constexpr int low_power_spacing = 70;
constexpr int full_power_spacing = 30;
constexpr int near_sender_spacing = 300;
/// A radio without slots continues a repair at low power after this many airtimes of the longest
/// frame, which keeps it within the default airtime budget.
constexpr int backlog_spacing = 14;
/// Listeners with a near peer leave most repairs at full power to the relays.
constexpr int listener_spacing_factor = 2;
constexpr int listener_delay_factor = 4;
constexpr LocalTimeUs near_peer_timeout_us = 60 * microseconds_per_second;
/// Longer frames collide too often with those of radios that cannot hear the sender.
constexpr std::size_t max_table_frame_bytes = 160;
constexpr std::size_t buckets_per_byte = 4;
constexpr std::uint8_t full_bucket_mask = bucket_hash_count - 1;
/// The low power is at least this far below full power, and reaches a near radio with a margin.
constexpr double near_reduction_db = 20;
constexpr double near_margin_db = 3;

/// A frame waits for an idle channel this many times, and is then sent regardless.
constexpr int max_deferral_count = 40;
/// The share of the spare power that table frames may use, and the largest burst.
constexpr double spare_power_share = 0.25;
constexpr LocalTimeUs max_energy_debt_us = 300 * microseconds_per_second;

/// Repairs may use this burst at full power however little power is spare.
constexpr double min_repair_burst_us = 500'000;

double get_allowed_power_mw(const Context& context) {
  return std::max(1e-3,
                  spare_power_share * get_spare_power_mw(context.provisioning, context.settings));
}

/// Repairs at full power leave a tenth of the burst to the far cheaper ones at low power.
LocalTimeUs get_max_repair_debt_us(const Context& context, bool is_low_power) {
  const double energy_nj = min_repair_burst_us * get_transmit_power_mw(context.provisioning, 0);
  const LocalTimeUs debt_us = std::max(
      max_energy_debt_us, static_cast<LocalTimeUs>(energy_nj / get_allowed_power_mw(context)));
  return is_low_power ? debt_us : debt_us - debt_us / 10;
}

std::uint16_t salt_hash(std::uint64_t hash, std::uint64_t nonce) {
  return static_cast<std::uint16_t>(mix_bits(hash ^ nonce));
}

/// Returns the bits of its bucket's hash that depend on `subject`. If there are enough, each flag
/// has one of its own.
std::uint8_t get_bucket_mask(const TableMessage& message, RadioId subject, RadioId radio_count) {
  const std::size_t bucket_count = message.bucket_hashes.size();
  return message.is_flags_only && 2 * bucket_count >= radio_count ? 1U << (subject / bucket_count)
                                                                  : full_bucket_mask;
}

/// A hash misses one difference in `bucket_hash_count`. So if over two thirds of the hashes differ,
/// probably all buckets do.
bool do_all_buckets_differ(const TableMessage& first, const TableMessage& second) {
  const std::size_t bucket_count = first.bucket_hashes.size();
  std::size_t different_count = 0;
  for (std::size_t bucket = 0; bucket < bucket_count; ++bucket) {
    different_count += first.bucket_hashes[bucket] != second.bucket_hashes[bucket] ? 1 : 0;
  }
  return 3 * different_count > 2 * bucket_count;
}

std::uint8_t find_near_power_index(const RadioParameters& radio) {
  for (std::uint8_t index = 1; index < radio.power_level_count; ++index) {
    if (radio.tx_power_dbm[index] <= radio.tx_power_dbm[0] - near_reduction_db) {
      return index;
    }
  }
  return 0;
}

}  // namespace

NoticeReconciler::NoticeReconciler(const Context& context, FrameLink& link, SubjectTable& table,
                                   OwnEmergency& own, FlagFrameCodec& codec)
    : context_(context),
      link_(link),
      table_(table),
      own_(own),
      codec_(codec),
      near_{find_near_power_index(context.provisioning.radio), std::vector<bool>(table.get_size()),
            std::vector<bool>(table.get_size())},
      far_{0, std::vector<bool>(table.get_size()), std::vector<bool>(table.get_size())} {}

void NoticeReconciler::update_timers(LocalTimeUs now_us, bool is_relay) {
  const bool has_slots = link_.has_slots(now_us);
  if (has_slots) {
    outage_start_us_.reset();
    last_slots_us_ = now_us;
  }
  if (has_slots && !is_table_small() && now_us >= request_expiry_us_) {
    request_expiry_us_ = now_us + request_timeout_us;
    near_.drop_old_requests();
  }
  if (std::exchange(previous_notices_hash_, table_.get_notices_hash()) !=
      table_.get_notices_hash()) {
    version_repair_us_ = std::max(version_repair_us_, now_us + version_settling_us);
  }
  const bool was_bridge = std::exchange(may_be_bridge_, is_relay || !has_slots);
  has_repair_priority_ = may_be_bridge_ || now_us > near_peer_expiry_us_;
  if (!table_.has_notices() && !has_heard_mismatch_) {
    if (!outage_start_us_ || now_us - *outage_start_us_ <= max_silent_outage_us) {
      summary_us_ = no_timeout;
    } else if (summary_us_ == no_timeout) {
      schedule_summary(now_us + min_flag_delay_us - summary_interval_us);
    }
  } else if (summary_us_ == no_timeout ||
             (may_be_bridge_ && !was_bridge && summary_us_ > now_us + 2 * summary_interval_us)) {
    schedule_summary(now_us);
  }
}

void NoticeReconciler::Repair::drop_old_requests() {
  for (std::size_t subject = 0; subject < is_unsent.size(); ++subject) {
    is_unsent[subject] = is_unsent[subject] && is_recently_unsent[subject];
    is_recently_unsent[subject] = false;
  }
}

void NoticeReconciler::schedule_summary(LocalTimeUs now_us) {
  const bool is_early = has_stored_notices_ && now_us < boot_summary_end_us;
  summary_us_ =
      now_us + context_.draw_delay_us(is_early ? boot_summary_interval_us : summary_interval_us);
  latest_summary_us_ = now_us + context_.draw_delay_us(max_summary_interval_us);
}

void NoticeReconciler::forward_notice(LocalTimeUs now_us, RadioId subject) {
  far_.set_unsent(subject, true);
  start_repair(now_us, max_attempt_count, far_);
}

void NoticeReconciler::start_repair(LocalTimeUs now_us, int attempt_count, Repair& repair) const {
  repair.remaining_attempt_count = std::max(repair.remaining_attempt_count, attempt_count);
  if (repair.due_us == no_timeout || (!repair.is_notice_scheduled && repair.has_unsent_notice())) {
    const LocalTimeUs previous_due_us = repair.due_us;
    schedule_repair(now_us, repair);
    repair.due_us = std::min(repair.due_us, previous_due_us);
  }
}

void NoticeReconciler::schedule_repair(LocalTimeUs now_us, Repair& repair) const {
  const bool has_notice = repair.has_unsent_notice();
  repair.is_notice_scheduled = has_notice;
  if (!has_notice && repair.remaining_attempt_count == 0) {
    repair.due_us = no_timeout;
    repair.mismatch.reset();
    return;
  }
  const LocalTimeUs interval_us =
      has_notice
          ? min_flag_delay_us
          : attempt_interval_us * (repair.remaining_attempt_count == max_attempt_count ? 1 : 2);
  const int factor = &repair == &far_ && !has_repair_priority_ ? listener_delay_factor : 1;
  repair.due_us = std::max(now_us + interval_us, repair.quiet_until_us) +
                  context_.draw_index(static_cast<int>(factor * interval_us));
}

void NoticeReconciler::postpone_repair(LocalTimeUs now_us, std::size_t payload_bytes, bool is_near,
                                       Repair& repair) const {
  int factor = &repair == &near_ ? low_power_spacing : full_power_spacing;
  if (&repair == &far_ && is_near && link_.has_slots(now_us) &&
      now_us > slotless_mismatch_expiry_us_) {
    factor = near_sender_spacing;
  }
  factor *= &repair == &far_ && !has_repair_priority_ ? listener_spacing_factor : 1;
  const LocalTimeUs spacing_us =
      factor * get_airtime_us(context_.provisioning.radio, payload_bytes);
  repair.quiet_until_us = std::max(repair.quiet_until_us, now_us + spacing_us);
  if (repair.due_us != no_timeout) {
    repair.due_us += repair.due_us < repair.quiet_until_us + summary_interval_us ? spacing_us : 0;
  }
}

TableHash NoticeReconciler::hash_table(std::uint64_t nonce) const {
  return {salt_hash(table_.get_flags_hash(), nonce),
          static_cast<std::uint8_t>(salt_hash(table_.get_notices_hash(), nonce))};
}

bool NoticeReconciler::has_mismatch(const Repair& repair) const {
  return repair.mismatch && hash_table(repair.mismatch->first) != repair.mismatch->second;
}

bool NoticeReconciler::has_flag_mismatch(const Repair& repair) const {
  return repair.mismatch &&
         hash_table(repair.mismatch->first).flags != repair.mismatch->second.flags;
}

void NoticeReconciler::fill_hashes(TableMessage& message) const {
  message.table_hash = hash_table(message.nonce);
  const std::size_t bucket_count = message.bucket_hashes.size();
  for (RadioId subject = 0; bucket_count > 0 && subject < table_.get_size(); ++subject) {
    const std::uint64_t hash =
        message.is_flags_only ? table_.hash_flag(subject) : table_.hash_notice(subject);
    const std::uint8_t mask = get_bucket_mask(message, subject, table_.get_size());
    if (hash != 0) {
      message.bucket_hashes[subject % bucket_count] ^=
          mask == full_bucket_mask ? salt_hash(hash, message.nonce) & mask : mask;
    }
  }
}

void NoticeReconciler::compare_buckets(const TableMessage& message, Repair& repair) const {
  const std::size_t bucket_count = message.bucket_hashes.size();
  const bool is_small = is_table_small();
  if (bucket_count == 0 && !is_small) {
    return;
  }
  TableMessage own{.nonce = message.nonce, .is_flags_only = message.is_flags_only};
  own.bucket_hashes.resize(bucket_count);
  fill_hashes(own);
  const bool is_each_unsent =
      is_small || (get_bucket_mask(message, 0, table_.get_size()) == full_bucket_mask &&
                   do_all_buckets_differ(own, message));
  int remaining_count = own.table_hash.flags == message.table_hash.flags ? max_version_repair_count
                                                                         : table_.get_size();
  for (int offset = 0; remaining_count > 0 && offset < table_.get_size(); ++offset) {
    const auto subject = static_cast<RadioId>((message.nonce / 2 + offset) % table_.get_size());
    if (table_.get_notice(subject).notice.time_s > 0 &&
        (is_each_unsent || ((own.bucket_hashes[subject % bucket_count] ^
                             message.bucket_hashes[subject % bucket_count]) &
                            get_bucket_mask(message, subject, table_.get_size())) != 0)) {
      repair.set_unsent(subject, true);
      --remaining_count;
    }
  }
}

bool NoticeReconciler::merge_notice(const NoticeEntry& entry) {
  if (entry.subject == context_.get_own_id()) {
    own_.receive_notice(entry.notice, false);
    return false;
  }
  NoticeState& state = table_.get_notice(entry.subject);
  const NoticeState previous = state;
  table_.merge_notice(entry.subject, entry.notice);
  const bool has_changed = state.notice.is_raised != previous.notice.is_raised;
  state.queued_count = has_changed ? 1 : previous.queued_count;
  return has_changed;
}

bool NoticeReconciler::is_sender_near(float rssi_dbm) const {
  const RadioParameters& radio = context_.provisioning.radio;
  const double reduction_db = radio.tx_power_dbm[0] - radio.tx_power_dbm[near_.power_index];
  return near_.power_index > 0 &&
         rssi_dbm - radio.rssi_bias_db - reduction_db >= radio.sensitivity_dbm + near_margin_db;
}

bool NoticeReconciler::check_mismatch(LocalTimeUs now_us, const TableMessage& message) {
  const TableHash hash = hash_table(message.nonce);
  if (hash == message.table_hash || hash.flags != message.table_hash.flags || is_table_small()) {
    return hash != message.table_hash;
  }
  const bool is_request =
      message.bucket_hashes.size() > 0 && !message.is_flags_only && message.notices.size() == 0;
  if (!is_request && now_us < version_repair_us_) {
    return false;
  }
  version_repair_us_ = now_us + version_interval_us;
  return true;
}

void NoticeReconciler::record_mismatch(LocalTimeUs now_us, const TableMessage& message,
                                       Repair& repair) {
  const bool has_other_flags = message.table_hash.flags != hash_table(message.nonce).flags;
  if (has_other_flags || !has_flag_mismatch(repair)) {
    repair.mismatch = {message.nonce, message.table_hash};
  }
  if (has_other_flags && near_.power_index > 0 && !is_table_small() &&
      now_us > near_.quiet_until_us + near_comparison_interval_us) {
    start_repair(now_us, 1, near_);
  }
  // Comparisons in answer to one another would disturb the slots and the distant repairs.
  const bool is_near_exchange =
      message.power_index > 0 && !is_table_small() && link_.has_slots(now_us);
  const int flag_attempt_count = is_near_exchange ? 0 : max_attempt_count;
  const int version_attempt_count = is_table_small() || message.bucket_hashes.size() == 0 ? 1 : 0;
  start_repair(now_us, has_other_flags ? flag_attempt_count : version_attempt_count, repair);
  // Among many notices, short gaps after every boot would congest the channel.
  const bool needs_short_gaps = is_table_small() ? !message.has_slots : message.is_in_long_outage;
  if (has_other_flags && needs_short_gaps && &repair == &far_) {
    slotless_mismatch_expiry_us_ = now_us + near_peer_timeout_us;
  }
  has_heard_mismatch_ = true;
}

void NoticeReconciler::record_match(LocalTimeUs now_us, const TableMessage& message,
                                    Repair& repair) const {
  // A neighbor with the same table has made this attempt, but its summary is no comparison.
  if (repair.remaining_attempt_count > 0 &&
      (message.bucket_hashes.size() > 0 || !has_flag_mismatch(repair))) {
    --repair.remaining_attempt_count;
    if (!repair.has_unsent_notice()) {
      schedule_repair(now_us, repair);
    }
  }
}

bool NoticeReconciler::receive_frame(LocalTimeUs now_us, const ReceivedFrame& frame) {
  const std::optional<TableMessage> message = codec_.open_table_message(frame.payload);
  const bool is_near = is_sender_near(frame.rssi_dbm);
  if (is_near) {
    near_peer_expiry_us_ = now_us + near_peer_timeout_us;
  }
  if (!message) {
    outage_start_us_ = outage_start_us_.value_or(now_us);
    return false;
  }
  // The first has the frame's power, and the second the least one that reaches its sender.
  Repair& overheard = message->power_index == 0 || near_.power_index == 0 ? far_ : near_;
  Repair& reply = is_near ? near_ : overheard;
  if (summary_us_ != no_timeout && message->power_index == 0) {
    summary_us_ += (may_be_bridge_ ? bridge_summary_spacing : listener_summary_spacing) *
                   get_airtime_us(context_.provisioning.radio, summary_bytes);
    summary_us_ = std::min(summary_us_, latest_summary_us_);
  }
  // Comparisons from neighbors that cannot hear each other would postpone their answer for ever.
  if (message->notices.size() > 0 ||
      (message->bucket_hashes.size() > 0 && !overheard.has_unsent_notice())) {
    postpone_repair(now_us, frame.payload.size(), is_near, overheard);
  }

  bool has_news = false;
  for (const NoticeEntry& entry : message->notices) {
    has_news = merge_notice(entry) || has_news;
  }
  const bool is_mismatch = check_mismatch(now_us, *message);
  if (is_mismatch) {
    compare_buckets(*message, reply);
  }
  for (const NoticeEntry& entry : message->notices) {
    overheard.is_unsent[entry.subject] = false;
    const Notice& held = table_.get_notice(entry.subject).notice;
    reply.set_unsent(entry.subject, is_table_small() ? held != entry.notice
                                                     : held.is_raised != entry.notice.is_raised);
  }
  if (is_mismatch) {
    record_mismatch(now_us, *message, reply);
  } else {
    record_match(now_us, *message, overheard);
  }
  if (has_news && may_be_bridge_) {
    start_repair(now_us, max_attempt_count, far_);
  }
  return true;
}

NoticeReconciler::SentFrame NoticeReconciler::build_frame(LocalTimeUs now_us, Repair* repair,
                                                          std::span<std::uint8_t> buffer) {
  const bool is_repair = repair != nullptr;
  TableMessage message{context_.platform.get_random(), get_power_index(repair)};
  message.has_slots = link_.has_slots(now_us);
  message.is_in_long_outage = !message.has_slots && now_us - last_slots_us_ > max_silent_outage_us;
  for (int offset = 0; is_repair && offset < table_.get_size(); ++offset) {
    const auto subject = static_cast<RadioId>((repair->next_subject + offset) % table_.get_size());
    if (repair->is_unsent[subject]) {
      message.notices.append({subject, table_.get_notice(subject).notice});
    }
  }
  fill_hashes(message);
  std::size_t size = codec_.seal_table_message(message, {});
  // Hashes beside the notices save a round, which takes long at full power.
  const bool adds_hashes = repair == &far_ && has_flag_mismatch(far_) &&
                           size + 4 + table_.get_size() / (2 * buckets_per_byte) < buffer.size();
  if (is_repair && has_mismatch(*repair) &&
      (message.notices.size() == 0 || is_table_small() || adds_hashes) &&
      size + 2 < buffer.size()) {
    message.is_flags_only = has_flag_mismatch(*repair);
    message.bucket_hashes.resize(std::min<std::size_t>(
        {buckets_per_byte * (table_.get_notice_count() + 1U),
         message.is_flags_only ? (table_.get_size() + 1U) / 2 : table_.get_size(),
         decltype(message.bucket_hashes)::capacity,
         buckets_per_byte * (buffer.size() - size - 2)}));
    fill_hashes(message);
    size = codec_.seal_table_message(message, {});
  }
  while (size > buffer.size()) {
    if (message.notices.size() == 1 && message.bucket_hashes.size() == 0) {
      // The least payload holds a long notice only in a flag frame.
      const NoticeEntry& entry = *message.notices.begin();
      std::ranges::copy(
          codec_.seal_message({FlagMessageKind::echo, entry.subject, entry.notice}, message.nonce),
          buffer.begin());
      return {0, flag_frame_bytes, 1, repair};
    }
    message.bucket_hashes = {};
    message.notices.resize(
        std::min(message.notices.size(),
                 std::max<std::size_t>(1, message.notices.size() * buffer.size() / size)));
    size = codec_.seal_table_message(message, {});
  }
  return {0, codec_.seal_table_message(message, buffer), message.notices.size(), repair};
}

void NoticeReconciler::handle_timeout(LocalTimeUs now_us) {
  if (now_us < get_next_timeout()) {
    return;
  }
  Repair* repair = far_.due_us <= near_.due_us ? &far_ : &near_;
  repair = now_us >= repair->due_us ? repair : nullptr;
  if (repair == &far_ && !may_be_bridge_ && !has_mismatch(far_) && !far_.has_unsent_notice()) {
    far_.remaining_attempt_count = 0;
    schedule_repair(now_us, far_);
    return;
  }
  const LocalTimeUs max_debt_us =
      repair != nullptr ? get_max_repair_debt_us(context_, repair == &near_) : max_energy_debt_us;
  const LocalTimeUs wait_us = std::max(energy_repaid_us_ - max_debt_us - now_us,
                                       link_.draw_unslotted_wait_us(now_us, repair == nullptr));
  if (wait_us > 0) {
    (repair != nullptr ? repair->due_us : summary_us_) = now_us + wait_us;
    latest_summary_us_ = std::max(latest_summary_us_, summary_us_);
    return;
  }
  const std::size_t capacity =
      std::min(link_.request_unslotted_capacity(now_us, flag_frame_bytes), max_table_frame_bytes);
  retry_us_ = now_us + link_.draw_deferral_us();
  if (capacity < flag_frame_bytes) {
    return;
  }
  std::array<std::uint8_t, max_table_frame_bytes> buffer{};
  SentFrame sent = build_frame(now_us, repair, std::span(buffer).first(capacity));
  const std::optional<UnslottedFrame> frame =
      link_.send_unslotted(now_us, std::span(buffer).first(sent.payload_bytes),
                           deferral_count_ < max_deferral_count, get_power_index(repair));
  deferral_count_ = std::min(deferral_count_ + 1, max_deferral_count);
  if (!frame) {
    return;
  }
  sent.start_us = frame->start_us;
  retry_us_ += frame->start_us - now_us;
  if (frame->is_conditional) {
    submitted_ = sent;
  } else {
    record_sent(sent);
  }
}

void NoticeReconciler::handle_transmit_result(LocalTimeUs start_us, bool is_sent) {
  if (!submitted_ || submitted_->start_us != start_us) {
    return;
  }
  const SentFrame frame = *submitted_;
  submitted_.reset();
  if (is_sent) {
    record_sent(frame);
  } else {
    link_.refund_unslotted(frame.payload_bytes);
  }
}

void NoticeReconciler::record_sent(const SentFrame& frame) {
  const Provisioning& provisioning = context_.provisioning;
  const LocalTimeUs airtime_us = get_airtime_us(provisioning.radio, frame.payload_bytes);
  const std::uint8_t power_index = get_power_index(frame.repair);
  const double energy_nj =
      static_cast<double>(airtime_us) * get_transmit_power_mw(provisioning, power_index);
  energy_repaid_us_ = std::max(energy_repaid_us_, frame.start_us) +
                      static_cast<LocalTimeUs>(energy_nj / get_allowed_power_mw(context_));
  deferral_count_ = 0;
  if (power_index == 0) {
    schedule_summary(frame.start_us);
  }
  if (frame.repair == nullptr) {
    return;
  }
  Repair& repair = *frame.repair;
  std::size_t count = 0;
  for (int offset = 0; count < frame.notice_count && offset < table_.get_size(); ++offset) {
    count += repair.is_unsent[repair.next_subject] ? 1 : 0;
    repair.is_unsent[repair.next_subject] = false;
    repair.next_subject = static_cast<RadioId>((repair.next_subject + 1) % table_.get_size());
  }
  if (repair.remaining_attempt_count > 0 && !repair.has_unsent_notice()) {
    --repair.remaining_attempt_count;
  }
  postpone_repair(frame.start_us, frame.payload_bytes, true, repair);
  schedule_repair(frame.start_us, repair);
  if (&repair == &near_ && repair.is_notice_scheduled && !link_.has_slots(frame.start_us)) {
    const std::size_t max_bytes =
        std::min<std::size_t>(provisioning.radio.max_payload_bytes, max_table_frame_bytes);
    repair.due_us =
        frame.start_us + backlog_spacing * get_airtime_us(provisioning.radio, max_bytes);
  }
}

}  // namespace ridgeline::core
