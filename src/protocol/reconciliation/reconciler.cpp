#include "protocol/reconciliation/reconciler.hpp"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace ridgeline::core {
namespace {

/// After this many deferrals, a query or answer at low power starts together with the next long
/// slot. Its peer then captures it, while it would be locked to another frame at any later time.
/// Where long slots are scarce, it does so at once.
constexpr int max_capture_deferral_count = 2;
/// Groups with different GNSS times cannot read each other's slots, so one radio of a neighborhood
/// states its notices without a slot at this interval.
constexpr LocalTimeUs unslotted_summary_interval_us = 150 * microseconds_per_second;
constexpr LocalTimeUs slotless_neighbor_timeout_us = 30 * microseconds_per_second;
/// Radios in the mesh tell such a neighbor of changes at most at this interval.
constexpr LocalTimeUs change_summary_interval_us = 5 * microseconds_per_second;
/// The own slot has a summary at this interval, and in each of this many rounds after a change.
constexpr LocalTimeUs slot_summary_interval_us = 85 * microseconds_per_second;
constexpr int frequent_summary_round_count = 4;
/// After a merge, all radios hear different notices, and digests spread those that one has fetched.
constexpr float merge_price = 12;
/// With scarce airtime, an answer takes seconds, and each repeated question delays it.
constexpr float scarce_airtime_price = 12;
/// So few volunteered tracks cost less than the query that has caused them.
constexpr std::size_t max_free_track_count = 3;
constexpr float left_behind_wait_s = 2;
constexpr LocalTimeUs cold_start_us = 120 * microseconds_per_second;

std::uint64_t make_slot_salt(RadioId sender, const Slot& slot) {
  return static_cast<std::uint64_t>(slot.start_us) * max_radio_count + sender;
}

/// Returns no class for a reply, or for a query at a lower power, which the `QueryPacer` bounds.
std::optional<TrafficClass> find_traffic_class(const ExchangeMessage& message,
                                               bool is_volunteered) {
  if (message.step == ExchangeStep::query) {
    return message.power_index == 0 ? std::optional(TrafficClass::query) : std::nullopt;
  }
  if (message.step != ExchangeStep::summary && message.step != ExchangeStep::buckets &&
      !(is_volunteered && message.entries.size() > max_free_track_count)) {
    return std::nullopt;
  }
  if (message.kind == EntryKind::track) {
    return TrafficClass::tracks;
  }
  return message.kind == EntryKind::order ? TrafficClass::orders : TrafficClass::notices;
}

}  // namespace

Reconciler::Reconciler(RadioState& radio)
    : radio_(radio),
      context_(radio.context),
      flag_codec_(context_.provisioning, radio.link.get_keys()),
      codec_(context_, radio.link.get_cipher()),
      table_(radio),
      throttle_(context_),
      announcer_(radio, throttle_, airtime_),
      exchanges_{AntiEntropy(context_, table_, throttle_, EntryKind::notice),
                 AntiEntropy(context_, table_, throttle_, EntryKind::track),
                 AntiEntropy(context_, table_, throttle_, EntryKind::time_error),
                 AntiEntropy(context_, table_, throttle_, EntryKind::order)},
      summary_timer_(context_),
      responder_(context_, table_, throttle_),
      volunteer_(context_, table_, throttle_),
      fetcher_(radio, table_, throttle_, airtime_, demand_),
      release_(radio, table_, fetcher_, demand_) {}

void Reconciler::handle_discontinuity(LocalTimeUs now_us) {
  release_.restart_timers(now_us);
  fetcher_.restart(now_us);
}

void Reconciler::update_timeout() {
  LocalTimeUs due_us = std::min({summary_timer_.get_due_us(), responder_.get_due_us(),
                                 volunteer_.get_due_us(), fetcher_.get_due_us()});
  for (const AntiEntropy& exchange : exchanges_) {
    due_us = std::min(due_us, exchange.get_due_us());
  }
  due_us = std::min(std::max(due_us, throttled_until_us_), announcer_.get_due_us());
  timeout_us_ = std::max(due_us, sender_.get_retry_time_us());
}

void Reconciler::set_price(float price) {
  price = has_scarce_airtime(context_.provisioning) ? std::max(price, scarce_airtime_price) : price;
  for (AntiEntropy& exchange : exchanges_) {
    exchange.set_price(is_mass_resumption() ? std::max(price, merge_price) : price);
  }
}

void Reconciler::announce_request(LocalTimeUs now_us) {
  announcer_.announce_request(now_us);
  update_timeout();
}

Task<> Reconciler::update_timers(Slicer& slicer, LocalTimeUs now_us) {
  table_.update_cutoff(now_us);
  co_await slicer.check_slice();
  table_.update_track_hash();
  co_await slicer.check_slice();
  airtime_.update_debts(now_us, release_.is_recovering() ? fetcher_.get_restarted_share() : 0);
  if (const std::optional<float> wait_s = fetcher_.find_max_wait_s(now_us)) {
    airtime_.limit_wait(TrafficClass::query, *wait_s);
  }
  // The estimate of the contenders outlasts a flood of notices by a minute.
  if (get_exchange(EntryKind::notice).is_left_behind(now_us)) {
    airtime_.limit_wait(TrafficClass::notices, left_behind_wait_s);
  }
  announcer_.update_announcement(now_us);
  for (const EntryKind kind : entry_kinds) {
    if (!get_exchange(kind).detect_change(now_us, radio_.link.has_slots(now_us),
                                          release_.is_recovering())) {
      continue;
    }
    order_timer_.record_event(now_us);
    if (kind == EntryKind::order) {
      order_timer_.record_change(now_us);
      if (!radio_.link.has_slots(now_us)) {
        summary_timer_.restart(now_us);
      }
      continue;
    }
    frequent_summary_end_us_ = now_us + frequent_summary_round_count * get_round_us(context_);
    if (kind == EntryKind::notice) {
      summary_timer_.restart(now_us);
    } else {
      release_.record_change();
    }
  }
  if (radio_.clock.has_time()) {
    co_await release_.update_view(slicer, now_us);
    co_await slicer.check_slice();
    fetcher_.update_timers(now_us);
  }
  update_timeout();
}

std::uint32_t Reconciler::make_order_summary(LocalTimeUs now_us, const Slot& slot) {
  constexpr std::uint32_t base = slot_hash_count + 1;
  const AntiEntropy& exchange = get_exchange(EntryKind::order);
  const std::uint64_t salt = make_slot_salt(context_.get_own_id(), slot);
  return order_timer_.take_is_due(now_us)
             ? base * base * base * (1 + exchange.make_summary(slot_hash_count, salt).hash)
             : 0;
}

void Reconciler::compare_order_hash(LocalTimeUs now_us, const ExchangeMessage& summary,
                                    AntiEntropy::Statement statement) {
  AntiEntropy& exchange = get_exchange(EntryKind::order);
  // No summary is equal to the second one.
  statement.summary =
      summary.order_hash ? Summary{frame_hash_count, *summary.order_hash} : Summary{1, 1};
  if ((summary.order_hash || table_.get_hash(EntryKind::order) != 0) &&
      !exchange.is_equal(statement)) {
    exchange.schedule_comparison(now_us, statement);
  }
}

std::uint32_t Reconciler::make_slot_summary(LocalTimeUs now_us, const Slot& slot) {
  table_.update_cutoff(now_us);
  slot_summary_expiry_us_ = now_us + 2 * get_round_us(context_);
  const bool is_frequent = now_us < frequent_summary_end_us_ || release_.is_recovering();
  if (!is_frequent && now_us < periodic_summary_us_) {
    return make_order_summary(now_us, slot);
  }
  periodic_summary_us_ = now_us + slot_summary_interval_us;
  const std::uint64_t salt = make_slot_salt(context_.get_own_id(), slot);
  std::uint32_t summary = make_order_summary(now_us, slot);
  std::uint32_t digit_weight = 1;
  for (const EntryKind kind : entry_kinds) {
    const AntiEntropy& exchange = get_exchange(kind);
    // A restarted neighbor needs the summary of the tracks at any time.
    // A radio without entries learns of the difference from its neighbors' summaries.
    const bool is_stated =
        kind != EntryKind::order && table_.is_comparable(kind) &&
        (exchange.is_settled(now_us) ||
         (kind == EntryKind::track &&
          (!release_.is_recovering() || fetcher_.has_completed_pass()))) &&
        (table_.get_hash(kind) != 0 || (release_.is_recovering() && kind != EntryKind::time_error));
    summary +=
        is_stated ? digit_weight * (1 + exchange.make_summary(slot_hash_count, salt).hash) : 0;
    digit_weight *= slot_hash_count + 1;
  }
  return summary;
}

void Reconciler::receive_slot_summary(LocalTimeUs now_us, const OpenedFrame& frame, float rssi_dbm,
                                      std::uint32_t summary) {
  airtime_.record_sender(frame.sender);
  if (frame.slot.kind == SlotKind::owned) {
    throttle_.record_report();
    release_.record_report();
  }
  if (!frame.is_beacon) {
    release_.record_neighbor(now_us, frame.sender, rssi_dbm);
  }
  const bool has_other_tracks =
      summary != 0 && compare_slot_summary(now_us, frame, rssi_dbm, summary);
  if (!radio_.view.is_first_run() || demand_.is_catching_up) {
    fetcher_.record_slotted_frame(now_us, frame, rssi_dbm, has_other_tracks);
  }
}

bool Reconciler::compare_slot_summary(LocalTimeUs now_us, const OpenedFrame& frame, float rssi_dbm,
                                      std::uint32_t summary) {
  bool has_other_tracks = false;
  table_.update_cutoff(now_us);
  for (const EntryKind kind : entry_kinds) {
    const std::uint32_t digit = summary % (slot_hash_count + 1);
    summary /= slot_hash_count + 1;
    if (!table_.is_comparable(kind)) {
      continue;
    }
    const AntiEntropy::Statement statement{
        frame.sender, rssi_dbm, digit > 0 ? Summary{slot_hash_count, digit - 1} : Summary{},
        make_slot_salt(frame.sender, frame.slot)};
    const bool is_equal = get_exchange(kind).is_equal(statement);
    if (kind == EntryKind::track && digit > 0) {
      release_.record_summary(now_us, is_equal, slot_hash_count);
      has_other_tracks = !is_equal;
    }
    // In a cold start, a subject is silent only because the first reports are still on their way.
    const bool is_deferred =
        kind == EntryKind::track &&
        (release_.is_recovering() || (radio_.view.is_first_run() && now_us < cold_start_us));
    if (digit > 0) {
      get_exchange(kind).record_summary(is_equal);
    }
    if (!is_equal && !is_deferred && get_exchange(kind).is_settled(now_us)) {
      get_exchange(kind).schedule_comparison(now_us, statement);
      update_timeout();
    }
  }
  return has_other_tracks;
}

std::uint32_t Reconciler::get_message_time(LocalTimeUs local_us) const {
  return static_cast<std::uint32_t>(radio_.clock.get_time_us(local_us) / exchange_time_unit_us);
}

bool Reconciler::is_acceptable(const ExchangeMessage& message, LocalTimeUs start_us) const {
  const auto is_in_range = [&](const auto& entry) {
    return entry.index < table_.get_size(message.kind);
  };
  return message.sender != context_.get_own_id() && table_.is_comparable(message.kind) &&
         message.power_index < context_.provisioning.radio.power_level_count &&
         std::ranges::all_of(message.versions, is_in_range) &&
         std::ranges::all_of(message.entries, is_in_range) &&
         (message.kind == EntryKind::track
              ? std::abs(std::int64_t{message.time} - get_message_time(start_us)) <= 1
              : message.step != ExchangeStep::query && !message.is_answer());
}

Task<bool> Reconciler::receive_exchange_frame(Slicer& slicer, LocalTimeUs now_us,
                                              ReceivedFrame frame) {
  const std::optional<ExchangeMessage> message = codec_.open_message(frame.payload);
  if (message) {
    co_await slicer.check_slice();
  }
  table_.update_cutoff(now_us);
  if (!message || !is_acceptable(*message, frame.start_us)) {
    co_return message.has_value();
  }
  const RadioParameters& radio = context_.provisioning.radio;
  const auto reduction_db =
      static_cast<float>(radio.tx_power_dbm[0] - radio.tx_power_dbm.at(message->power_index));
  const AntiEntropy::Statement statement{message->sender,
                                         frame.rssi_dbm + reduction_db,
                                         {frame_hash_count, message->hash},
                                         message->nonce};
  // Volunteered tracks look like those of a comparison.
  const bool may_be_volunteered =
      message->kind == EntryKind::track && message->entries.size() > 0 && !message->is_answer();
  airtime_.record_sender(message->sender, find_traffic_class(*message, may_be_volunteered));
  const std::int64_t airtime_us = get_airtime_us(radio, frame.payload.size());
  throttle_.record_heard_frame();
  AntiEntropy& exchange = get_exchange(message->kind);
  if (message->kind == EntryKind::track) {
    volunteer_.receive_message(now_us, *message);
  }
  co_await slicer.check_slice();
  exchange.receive_message(now_us, *message, statement, airtime_us);
  co_await slicer.check_slice();
  if (message->kind == EntryKind::notice) {
    lacked_ranges_ |= exchange.find_lacked_ranges(now_us, *message);
  } else if (message->kind == EntryKind::track) {
    const bool is_equal = exchange.is_equal(statement);
    release_.record_message(now_us, *message, statement.rssi_dbm, is_equal);
    fetcher_.receive_message(now_us, *message, statement.rssi_dbm, is_equal, airtime_us);
    responder_.receive_message(now_us, *message, statement.rssi_dbm);
  }
  if (message->kind == EntryKind::order || message->step == ExchangeStep::query) {
    order_timer_.record_event(now_us);
  }
  if (message->step == ExchangeStep::summary) {
    compare_order_hash(now_us, *message, statement);
    summary_timer_.record_summary(now_us, airtime_us, exchange.is_equal(statement));
    if (!message->is_in_mesh) {
      slotless_neighbor_expiry_us_ = now_us + slotless_neighbor_timeout_us;
    } else {
      mesh_summary_us_ = now_us;
    }
    if (exchange.is_equal(statement)) {
      unslotted_summary_us_ = now_us + unslotted_summary_interval_us;
    } else {
      exchange.schedule_comparison(now_us, statement);
    }
  }
  co_return true;
}

Task<bool> Reconciler::receive_frame(Slicer& slicer, LocalTimeUs now_us,
                                     const ReceivedFrame& frame) {
  // A radio without notices and slots has nothing to ask for until it hears another radio.
  if (!std::exchange(has_heard_frame_, true)) {
    summary_timer_.restart(now_us);
    update_timeout();
  }
  if (const std::optional<FlagMessage> message = flag_codec_.open_message(frame.payload)) {
    announcer_.receive_message(now_us, *message);
    throttle_.record_heard_frame();
  } else if (!ExchangeCodec::has_marker(frame.payload)) {
    co_return false;
  } else {
    const bool is_authentic = co_await receive_exchange_frame(slicer, now_us, frame);
    if (!is_authentic) {
      co_return false;
    }
  }
  announcer_.update_announcement(now_us);
  update_timeout();
  co_return true;
}

bool Reconciler::is_in_mesh(LocalTimeUs now_us) const {
  return now_us < slot_summary_expiry_us_ && radio_.link.has_slots(now_us) &&
         radio_.clock.has_frame_since(now_us - 2 * get_round_us(context_));
}

bool Reconciler::should_send_summary(LocalTimeUs now_us) const {
  if (is_mass_resumption()) {
    return false;
  }
  if (!is_in_mesh(now_us)) {
    return radio_.table.has_notices() || !radio_.link.has_slots(now_us);
  }
  return radio_.table.has_notices() &&
         (summary_timer_.is_change_recent()
              ? now_us < slotless_neighbor_expiry_us_ &&
                    now_us - mesh_summary_us_ > change_summary_interval_us
              : now_us >= unslotted_summary_us_);
}

bool Reconciler::select_message(LocalTimeUs now_us, std::optional<IncidentTimeS> now_s) {
  if (const std::optional<FlagMessage> message = announcer_.find_message(now_us, now_s)) {
    message_ = *message;
    return true;
  }
  const auto start_message = [&](EntryKind kind) -> ExchangeMessage& {
    ExchangeMessage& message = message_.emplace<ExchangeMessage>();
    message.nonce = context_.platform.get_random();
    message.kind = kind;
    message.sender = context_.get_own_id();
    message.hash = get_exchange(kind).make_summary(frame_hash_count, message.nonce).hash;
    message.time =
        kind == EntryKind::track && table_.is_comparable(kind) ? get_message_time(now_us) : 0;
    message.may_be_outdated = kind == EntryKind::track && radio_.view.may_have_lost_positions();
    return message;
  };
  if (now_us < throttled_until_us_) {
    return false;
  }
  // A frame that the throttle delays must not block those at a lower power.
  bool is_throttled = false;
  const auto is_allowed = [&](bool is_filled) {
    const ExchangeMessage& message = *std::get_if<ExchangeMessage>(&message_);
    const bool is_exempt = message.step == ExchangeStep::query;
    const std::optional<TrafficClass> traffic_class = find_traffic_class(message, is_volunteered_);
    const bool is_early =
        is_filled &&
        ((!is_exempt && now_us < throttle_.get_earliest_us(message.kind, message.power_index)) ||
         (traffic_class && !airtime_.has_airtime(*traffic_class)));
    is_throttled |= is_early;
    return is_filled && !is_early;
  };
  const auto is_selected = [&](EntryKind kind, auto& source) {
    return now_us >= source.get_due_us() &&
           is_allowed(source.fill_message(now_us, start_message(kind)));
  };
  for (const EntryKind kind : entry_kinds) {
    is_volunteered_ = false;
    if ((kind == EntryKind::track &&
         (is_selected(kind, responder_) || is_selected(kind, fetcher_) ||
          (is_volunteered_ = is_selected(kind, volunteer_)))) ||
        is_selected(kind, get_exchange(kind))) {
      return true;
    }
  }
  if (is_throttled || (now_us >= summary_timer_.get_due_us() &&
                       (now_us < throttle_.get_earliest_us(EntryKind::notice, 0) ||
                        !airtime_.has_airtime(TrafficClass::notices)))) {
    throttled_until_us_ = now_us + context_.draw_delay_us(min_reply_delay_us);
    return false;
  }
  if (now_us < summary_timer_.get_due_us()) {
    return false;
  }
  if (!should_send_summary(now_us)) {
    summary_timer_.start_next_interval(now_us);
    return false;
  }
  ExchangeMessage& summary = start_message(EntryKind::notice);
  summary.is_in_mesh = is_in_mesh(now_us);
  if (table_.get_hash(EntryKind::order) != 0) {
    summary.order_hash =
        get_exchange(EntryKind::order).make_summary(frame_hash_count, summary.nonce).hash;
  }
  return true;
}

void Reconciler::record_busy_channel(LocalTimeUs now_us) {
  const auto* message = std::get_if<ExchangeMessage>(&message_);
  if (message != nullptr && message->step == ExchangeStep::buckets) {
    get_exchange(message->kind).record_busy_channel(now_us);
    sender_.reset_attempts();
  }
}

Task<> Reconciler::send_message(Slicer& slicer, LocalTimeUs now_us) {
  std::array<std::uint8_t, max_frame_payload_bytes> buffer{};
  std::size_t size = flag_frame_bytes;
  std::uint8_t power_index = 0;
  bool is_fetch = false;
  if (auto* message = std::get_if<ExchangeMessage>(&message_)) {
    const std::size_t capacity = fitter_.get_capacity(now_us, *message);
    if (capacity == 0) {
      sender_.set_retry_time(now_us + min_reply_delay_us);
      co_return;
    }
    size = co_await fitter_.seal_message(slicer, *message, std::span(buffer).first(capacity));
    power_index = message->power_index;
    is_fetch = message->step == ExchangeStep::query || message->is_answer();
    if (size > capacity) {
      record_sent(now_us, size);
      co_return;
    }
  } else {
    std::ranges::copy(flag_codec_.seal_message(*std::get_if<FlagMessage>(&message_),
                                               context_.platform.get_random()),
                      buffer.begin());
  }
  const int max_deferral_count =
      power_index > 0 && is_fetch
          ? (context_.layout.get_group_size() > 1 ? 0 : max_capture_deferral_count)
          : UnslottedSender::default_deferral_count;
  const bool needs_capture = power_index > 0 && sender_.get_attempt_count() >= max_deferral_count;
  // At full power, a frame that overlaps a report destroys it in the whole neighborhood.
  if (const LocalTimeUs wait_us = fitter_.draw_slot_wait_us(
          now_us,
          power_index == 0 && sender_.get_attempt_count() == 0 ? size : max_frame_payload_bytes,
          needs_capture);
      wait_us > 0) {
    sender_.set_retry_time(now_us + wait_us);
    co_return;
  }
  const UnslottedSender::Outcome outcome =
      sender_.send_frame(now_us, std::span(buffer).first(size), power_index, max_deferral_count);
  if (!needs_capture && outcome != UnslottedSender::Outcome::pending) {
    throttle_.record_attempt(outcome == UnslottedSender::Outcome::deferred);
  }
  if (outcome == UnslottedSender::Outcome::sent) {
    record_sent(now_us, size);
  } else if (outcome == UnslottedSender::Outcome::deferred) {
    record_busy_channel(now_us);
  }
}

Task<> Reconciler::handle_timeout(Slicer& slicer, LocalTimeUs now_us,
                                  std::optional<IncidentTimeS> now_s) {
  sender_.forget_pending_frame();
  table_.update_cutoff(now_us);
  co_await slicer.check_slice();
  if (select_message(now_us, now_s)) {
    co_await slicer.check_slice();
    co_await send_message(slicer, now_us);
  } else {
    sender_.reset_attempts();
  }
  update_timeout();
}

void Reconciler::handle_transmit_result(LocalTimeUs now_us, LocalTimeUs start_us, bool is_sent) {
  const std::optional<std::size_t> payload_bytes = sender_.take_result(start_us, is_sent);
  if (!payload_bytes) {
    return;
  }
  throttle_.record_attempt(!is_sent);
  if (is_sent) {
    record_sent(now_us, *payload_bytes);
  } else {
    record_busy_channel(now_us);
  }
  update_timeout();
}

void Reconciler::record_sent(LocalTimeUs now_us, std::size_t payload_bytes) {
  const bool was_deferred = sender_.get_attempt_count() > 1;
  sender_.reset_attempts();
  const auto* message = std::get_if<ExchangeMessage>(&message_);
  if (message == nullptr) {
    announcer_.record_sent(now_us, *std::get_if<FlagMessage>(&message_));
    return;
  }
  const std::int64_t airtime_us = get_airtime_us(context_.provisioning.radio, payload_bytes);
  throttle_.record_frame(now_us, *message, airtime_us);
  if (const auto traffic_class = find_traffic_class(*message, is_volunteered_)) {
    // Along a perimeter, each lower power disturbs about half as many radios.
    airtime_.record_frame(*traffic_class, airtime_us >> message->power_index);
  }
  fitter_.record_sent(now_us, *message, airtime_us);
  if (message->step == ExchangeStep::summary) {
    summary_timer_.start_next_interval(now_us);
    mesh_summary_us_ = now_us;
    unslotted_summary_us_ = now_us + unslotted_summary_interval_us;
  } else if (message->step == ExchangeStep::query) {
    fetcher_.record_sent(now_us, *message, airtime_us, was_deferred);
  } else if (message->is_answer()) {
    responder_.record_sent(now_us, *message, airtime_us);
  } else if (is_volunteered_) {
    volunteer_.record_sent(now_us, *message);
  } else {
    get_exchange(message->kind).record_sent(now_us, *message, airtime_us);
    // The next summaries reveal an exchange that has failed.
    frequent_summary_end_us_ =
        std::max(frequent_summary_end_us_, now_us + 2 * get_round_us(context_));
  }
}

}  // namespace ridgeline::core
