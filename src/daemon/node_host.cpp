#include "daemon/node_host.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <asio/post.hpp>
#include <asio/use_future.hpp>
#include <chrono>
#include <stdexcept>
#include <utility>

#include "daemon/incident_info.hpp"
#include "daemon/key_change.hpp"
#include "link/field_codec.hpp"

namespace ridgeline {
namespace {

/// A paused radio receives nothing, so input that waited this long in the socket is dropped.
constexpr std::int64_t max_input_delay_us = microseconds_per_second;
/// Applies if the transmit lead is shorter than a round trip to the medium.
constexpr std::int64_t min_carrier_timeout_us = 1000;
constexpr std::int64_t medium_silence_warning_s = 5;
/// An HTTP thread waits no longer for the node's thread, which may have stopped.
constexpr std::int64_t max_request_wait_us = 5 * microseconds_per_second;
/// A shutdown waits this long to store orders, and to store and transmit the last emergency
/// request.
constexpr std::int64_t max_shutdown_delay_us = 2 * microseconds_per_second;
/// It waits this long for the request's echo, which leaves time to repeat a lost announcement.
constexpr std::int64_t max_echo_wait_us = 20 * microseconds_per_second;
constexpr std::chrono::milliseconds shutdown_poll_interval{10};
/// A radio has compared its stored flags with its neighbors this long after its first frame.
constexpr std::int64_t flag_comparison_timeout_us = 60 * microseconds_per_second;
/// Bounds the memory of a `FlagHistory` to a few megabytes.
constexpr std::size_t max_flag_frame_count = 20'000;

std::uint64_t read_entropy() {
  std::uint64_t value = 0;
  if (getentropy(&value, sizeof(value)) != 0) {
    throw std::system_error(errno, std::generic_category(), "getentropy");
  }
  return value;
}

std::uint32_t derive_key_id(const IncidentKey& key) {
  const DerivedKey digest = derive_key(key, "ridgeline key id");
  std::uint32_t key_id = 0;
  FieldReader(digest).read(key_id);
  return key_id;
}

/// The node refuses such a sample itself; this only names the cause for the health report.
std::string find_window_error(const Provisioning& provisioning, std::int64_t unix_time_s) {
  const std::int64_t start_s = provisioning.incident_start_unix_s;
  if (unix_time_s >= start_s && unix_time_s < start_s + provisioning.incident_duration_s) {
    return {};
  }
  return fmt::format("GNSS time {} is outside the incident's {} s from {}",
                     format_utc_time(unix_time_s * 1000), provisioning.incident_duration_s,
                     format_utc_time(start_s * 1000));
}

}  // namespace

template <typename Handler>
void NodeHost::dispatch_event(const Handler& handler) {
  const std::scoped_lock lock(mutex_);
  event_time_us_ = get_local_time_us();
  event_frame_starts_us_.clear();
  handler(event_time_us_);
  if (std::exchange(has_event_sent_request_, false)) {
    request_frame_starts_us_ = event_frame_starts_us_;
  }
  if (is_status_due_ && http_port_ != 0) {
    send_status();
  }
  schedule_timeout();
}

NodeHost::NodeHost(asio::io_context& io_context, const Options& options, StateStore& store,
                   const NodeFactory& create_node)
    : io_context_(io_context),
      options_(options),
      store_(store),
      link_(io_context, options.medium, options.provisioning.key,
            [this](const std::optional<LinkMessage>& message) {
              dispatch_event([&](LocalTimeUs now_us) { handle_message(now_us, message); });
            }),
      timeout_timer_(io_context),
      status_timer_(io_context),
      boot_id_(read_entropy()),
      key_id_(derive_key_id(options.provisioning.key)) {
  node_ = create_node(options_.provisioning, *this);
  dispatch_event([this](LocalTimeUs now_us) {
    node_->handle_boot(now_us);
    record_restored_flags(now_us);
  });
}

NodeHost::~NodeHost() { sync_thread_.join(); }

void NodeHost::start(std::uint16_t http_port) {
  http_port_ = http_port;
  schedule_status();
}

void NodeHost::post_gnss_sample(const GnssDelivery& delivery) {
  asio::post(io_context_, [this, delivery] {
    dispatch_event([&](LocalTimeUs now_us) { handle_gnss_sample(now_us, delivery); });
  });
}

void NodeHost::set_key_schedule(const KeySchedule& schedule) {
  dispatch_event([&](LocalTimeUs now_us) { node_->handle_key_schedule(now_us, schedule); });
}

void NodeHost::set_gnss_error(const std::string& cause, bool has_dropped_sample) {
  const std::scoped_lock lock(mutex_);
  statistics_.gnss_error = cause;
  statistics_.unusable_gnss_sample_count += has_dropped_sample ? 1 : 0;
}

RadioKind NodeHost::get_sample_kind() {
  const std::scoped_lock lock(mutex_);
  return signal_.get_sample_kind(get_local_time_us());
}

void NodeHost::set_kind(RadioKind kind) {
  const std::scoped_lock lock(mutex_);
  signal_.set_kind(get_local_time_us(), kind);
}

ViewSnapshot NodeHost::get_view() {
  ViewSnapshot view;
  view.observer = options_.provisioning.radio_id;
  view.boot_id = boot_id_;
  view.key_id = key_id_;
  view.entries.resize(options_.provisioning.radio_count);
  const std::scoped_lock lock(mutex_);
  view.host_unix_time_us = std::chrono::duration_cast<std::chrono::microseconds>(
                               std::chrono::system_clock::now().time_since_epoch())
                               .count();
  view.uptime_us = get_local_time_us();
  view.host_boot_time_us = boot_time_us_ + view.uptime_us;
  view.is_relay = node_->is_relay();
  view.own_status = get_own_status(view.uptime_us);
  view.raise_count = raise_count_;
  view.kind = signal_.get_kind();
  view.mismatch_groups = list_mismatch_groups(*node_, view.uptime_us);
  view.duplicate_numbers = list_duplicate_numbers(*node_, options_.provisioning.radio_count);
  node_->get_view(view.uptime_us, view.entries);
  add_unshown_positions(view);
  add_restored_flags(view);
  view.orders = list_order_snapshots(*node_, view.entries.size());
  view.order_status = node_->get_order_status(view.uptime_us);
  for (std::size_t subject = 0; subject < view.entries.size(); ++subject) {
    if (view.entries[subject].has_emergency &&
        node_->has_command_acknowledgment(static_cast<RadioId>(subject))) {
      view.command_acknowledgments.insert(subject);
    }
  }
  return view;
}

void NodeHost::record_restored_flags(LocalTimeUs now_us) {
  std::vector<MapEntry> entries(options_.provisioning.radio_count);
  node_->get_view(now_us, entries);
  for (std::size_t subject = 0; subject < entries.size(); ++subject) {
    if (entries[subject].flag_version != 0) {
      restored_flag_versions_[subject] = entries[subject].flag_version;
    }
  }
}

void NodeHost::add_restored_flags(ViewSnapshot& view) const {
  const bool has_compared_flags =
      first_frame_time_us_ && view.uptime_us - *first_frame_time_us_ >= flag_comparison_timeout_us;
  for (const auto& [subject, version] : restored_flag_versions_) {
    const MapEntry& entry = view.entries[subject];
    if (entry.flag_version != version) {
      continue;
    }
    const bool is_requested_again = subject == view.observer && raise_count_ > 0;
    if (!entry.has_emergency) {
      view.restored_clears.insert(subject);
    } else if (!has_compared_flags && !is_requested_again) {
      view.restored_raises.insert(subject);
    }
  }
}

void NodeHost::add_unshown_positions(ViewSnapshot& view) const {
  std::vector<MapEntry> stale_entries(view.entries.size());
  if (std::ranges::count(view.entries, EntryStatus::live, &MapEntry::status) > 0) {
    node_->get_view(view.uptime_us + stale_age_ms * LocalTimeUs{1000}, stale_entries);
  }
  for (std::size_t subject = 0; subject < view.entries.size(); ++subject) {
    const MapEntry& entry = view.entries[subject];
    const MapEntry& stale_entry = stale_entries[subject];
    if (entry.status == EntryStatus::unknown) {
      if (const auto position = node_->find_held_position(static_cast<RadioId>(subject))) {
        view.withheld_positions[subject] = *position;
      }
    } else if (stale_entry.status == EntryStatus::stale && stale_entry.estimate != entry.estimate) {
      view.confirmed_positions[subject] = stale_entry.estimate;
    }
  }
}

RadioStatistics NodeHost::get_statistics() {
  const std::scoped_lock lock(mutex_);
  statistics_.uptime_us = get_local_time_us();
  const NodeStatus status = node_->get_status(statistics_.uptime_us);
  statistics_.visibility_fault = status.visibility_fault;
  statistics_.time_source = status.time_source;
  statistics_.key_error = describe_missing_key(status, options_.provisioning.incident_start_unix_s);
  statistics_.is_surveyed = options_.is_surveyed;
  statistics_.lockout_remaining_s = status.lockout_remaining_s;
  statistics_.mismatch_groups = list_mismatch_groups(*node_, statistics_.uptime_us);
  statistics_.duplicate_numbers = list_duplicate_numbers(*node_, options_.provisioning.radio_count);
  return statistics_;
}

NodeStatus NodeHost::get_own_status(LocalTimeUs now_us) const {
  NodeStatus status = node_->get_status(now_us);
  if (!statistics_.last_medium_reply_us) {
    status.battery_runtime_s.reset();
  }
  if (status.emergency_delivery == EmergencyDelivery::sent && !is_request_transmitted_) {
    status.emergency_delivery = EmergencyDelivery::pending;
  }
  return status;
}

bool NodeHost::run_request(LocalTimeUs deadline_us, std::function<void(LocalTimeUs)> handler) {
  // Whichever thread sets it first decides whether `handler` runs.
  const auto is_accepted = std::make_shared<std::optional<bool>>();
  const auto task = std::make_shared<std::packaged_task<void(LocalTimeUs)>>(std::move(handler));
  std::future<void> completion = task->get_future();
  asio::post(io_context_, [this, is_accepted, task] {
    dispatch_event([&](LocalTimeUs now_us) {
      std::unique_lock lock(request_mutex_);
      *is_accepted = is_accepted->value_or(!is_stopping_);
      if (**is_accepted) {
        lock.unlock();
        (*task)(now_us);
      }
    });
    request_decided_.notify_all();
  });
  const std::chrono::microseconds timeout(
      std::clamp<std::int64_t>(deadline_us - get_local_time_us(), 0, max_request_wait_us));
  std::unique_lock lock(request_mutex_);
  request_decided_.wait_for(lock, timeout,
                            [&] { return is_accepted->has_value() || is_stopping_; });
  *is_accepted = is_accepted->value_or(false);
  if (!**is_accepted) {
    return false;
  }
  lock.unlock();
  completion.get();
  return true;
}

bool NodeHost::call_node(const std::function<void(Node&, LocalTimeUs)>& call) {
  return run_request(no_timeout, [&](LocalTimeUs now_us) { call(*node_, now_us); });
}

EmergencyResult NodeHost::set_emergency(const EmergencyRequest& request) {
  EmergencyResult result{};
  const auto apply_request = [&](LocalTimeUs now_us) {
    result = check_request(now_us, request);
    if (result == EmergencyResult::applied) {
      link_.send(EmergencyLogEntry{options_.provisioning.radio_id, boot_time_us_ + now_us,
                                   request.is_raised});
      handle_emergency_request(now_us, request.is_raised);
      spdlog::warn("emergency flag {} requested", request.is_raised ? "raise" : "clear");
    }
  };
  if (run_request(request.deadline ? request.deadline->uptime_us : no_timeout, apply_request)) {
    return result;
  }
  const std::scoped_lock lock(request_mutex_);
  return is_stopping_ ? EmergencyResult::stopping : EmergencyResult::expired;
}

EmergencyResult NodeHost::check_request(LocalTimeUs now_us, const EmergencyRequest& request) const {
  if (request.deadline &&
      (request.deadline->boot_id != boot_id_ || now_us > request.deadline->uptime_us)) {
    return EmergencyResult::expired;
  }
  return request.raise_count.value_or(raise_count_) == raise_count_ ? EmergencyResult::applied
                                                                    : EmergencyResult::superseded;
}

void NodeHost::handle_emergency_request(LocalTimeUs now_us, bool is_raised) {
  const bool was_raised = node_->get_status(now_us).is_emergency_requested;
  store_.record_request(is_raised);
  node_->handle_emergency(now_us, is_raised);
  if (is_raised != was_raised ||
      node_->get_status(now_us).emergency_delivery == EmergencyDelivery::pending) {
    is_request_transmitted_ = false;
    request_frame_starts_us_.clear();
  }
  has_emergency_request_ = true;
  raise_count_ += is_raised ? 1 : 0;
}

NodeHost::FlagHistory NodeHost::get_flag_history() const {
  const bool is_raised = node_->get_status(get_local_time_us()).is_emergency_requested;
  return {has_emergency_request_ ? std::optional(is_raised) : std::nullopt, flag_frames_};
}

void NodeHost::replay_flag_history(const FlagHistory& history) {
  dispatch_event([&](LocalTimeUs now_us) {
    for (const FrameDelivery& frame : history.frames) {
      node_->handle_frame(now_us, {now_us, frame.payload, frame.rssi_dbm});
    }
    // The request comes last, so that it continues the lineage of the earlier node's echoed raise.
    if (history.is_emergency_requested) {
      handle_emergency_request(now_us, *history.is_emergency_requested);
    }
  });
}

void NodeHost::begin_shutdown() {
  const LocalTimeUs now_us = get_local_time_us();
  {
    const std::scoped_lock lock(request_mutex_);
    if (std::exchange(is_stopping_, true)) {
      echo_deadline_us_ = now_us;
      return;
    }
  }
  request_decided_.notify_all();
  echo_deadline_us_ = now_us + max_echo_wait_us;
  schedule_shutdown(now_us + max_shutdown_delay_us);
}

void NodeHost::schedule_shutdown(LocalTimeUs deadline_us) {
  const std::scoped_lock lock(mutex_);
  const LocalTimeUs now_us = get_local_time_us();
  const NodeStatus status = get_own_status(now_us);
  const bool is_pending = status.emergency_delivery == EmergencyDelivery::pending;
  const bool needs_echo = is_pending || status.emergency_delivery == EmergencyDelivery::sent;
  const bool is_request_complete =
      status.is_emergency_acknowledged && !statistics_.sync_start_us && !is_pending;
  const bool is_complete = (!has_emergency_request_ || is_request_complete) &&
                           std::ranges::all_of(list_orders(*node_), &Order::is_saved);
  if ((is_complete || now_us >= deadline_us) && (!needs_echo || now_us >= echo_deadline_us_)) {
    if (needs_echo) {
      spdlog::warn("no other radio has echoed the {} of the emergency flag",
                   status.is_emergency_requested ? "raise" : "clear");
    }
    io_context_.stop();
    return;
  }
  shutdown_timer_.expires_after(shutdown_poll_interval);
  shutdown_timer_.async_wait(
      [this, deadline_us](const asio::error_code& /*error*/) { schedule_shutdown(deadline_us); });
}

void NodeHost::transmit(const Transmission& transmission) {
  TransmitRequest request{.radio_id = options_.provisioning.radio_id,
                          .start_time_us = boot_time_us_ + transmission.start_us,
                          .power_index = transmission.power_index,
                          .is_relayed = transmission.is_relayed,
                          .purpose_bytes = transmission.purpose_bytes,
                          .payload = {transmission.payload.begin(), transmission.payload.end()}};
  event_frame_starts_us_.push_back(transmission.start_us);
  if (!transmission.idle_from_us) {
    count_sent_frame(transmission.payload.size());
    link_.send(std::move(request));
    return;
  }
  conditional_sizes_.erase(conditional_sizes_.begin(),
                           conditional_sizes_.lower_bound(event_time_us_ - max_input_delay_us));
  conditional_sizes_[transmission.start_us] = transmission.payload.size();
  link_.send(
      ConditionalRequest{std::move(request), transmission.start_us - *transmission.idle_from_us});
}

void NodeHost::count_sent_frame(std::size_t payload_bytes) {
  ++statistics_.transmitted_frame_count;
  statistics_.transmitted_byte_count += options_.provisioning.radio.overhead_bytes + payload_bytes;
}

void NodeHost::set_listening(bool is_listening) {
  is_status_due_ = is_status_due_ || is_listening != is_listening_;
  is_listening_ = is_listening;
}

bool NodeHost::is_channel_busy() {
  // After a late timer, the node may be acting for any instant since its timeout.
  const HostTimeUs begin_us =
      boot_time_us_ + std::clamp<LocalTimeUs>(node_timeout_us_, 0, event_time_us_);
  const HostTimeUs end_us = boot_time_us_ + event_time_us_;
  // A frame that the node submits after a wait of one lead still reaches the medium in time.
  const std::int64_t timeout_us =
      std::max(options_.provisioning.transmit_lead_us, min_carrier_timeout_us);
  const std::optional<bool> is_busy =
      link_.query_carrier({options_.provisioning.radio_id, begin_us, end_us, end_us + timeout_us});
  ++statistics_.carrier_query_count;
  statistics_.unanswered_carrier_query_count += is_busy ? 0 : 1;
  return is_busy.value_or(true);
}

double NodeHost::get_battery_share() { return statistics_.battery_share; }

std::uint64_t NodeHost::get_random() { return read_entropy(); }

void NodeHost::read_storage(std::size_t offset, std::span<std::uint8_t> bytes) {
  store_.read(offset, bytes);
}

void NodeHost::write_storage(std::size_t offset, std::span<const std::uint8_t> bytes) {
  check_no_sync_in_progress();
  store_.write(offset, bytes);
}

void NodeHost::start_sync() {
  check_no_sync_in_progress();
  ++statistics_.sync_count;
  statistics_.sync_start_us = get_local_time_us();
  asio::post(sync_thread_, [this] {
    asio::post(io_context_, [this, error = store_.sync()] {
      dispatch_event([&](LocalTimeUs now_us) { handle_sync_completion(now_us, error); });
    });
  });
}

bool NodeHost::wait_for_sync(std::chrono::milliseconds timeout) {
  return asio::post(sync_thread_, asio::use_future).wait_for(timeout) == std::future_status::ready;
}

void NodeHost::check_no_sync_in_progress() const {
  if (statistics_.sync_start_us) {
    throw std::logic_error("the node used its storage before handle_sync_result");
  }
}

std::optional<std::int64_t> NodeHost::get_wall_clock_offset_us() {
  // A medium's GNSS time is itself derived from a host's clock.
  if (options_.uses_medium_gnss) {
    return std::nullopt;
  }
  return std::chrono::duration_cast<std::chrono::microseconds>(
             std::chrono::system_clock::now().time_since_epoch())
             .count() -
         get_local_time_us();
}

void NodeHost::log_report(const Fix& fix, IncidentTimeS confirmed_time_s) {
  link_.send(ReportLogEntry{options_.provisioning.radio_id, fix, confirmed_time_s});
}

void NodeHost::count_refusal(Refusal reason, std::uint32_t count) {
  statistics_.refusal_counts.at(static_cast<std::size_t>(reason)) += count;
}

void NodeHost::schedule_timeout() {
  const LocalTimeUs timeout_us = node_timeout_us_ = node_->get_next_timeout();
  // A timer that expires too early is harmless, so only an earlier timeout costs a system call.
  if (timeout_us >= scheduled_timeout_us_) {
    return;
  }
  scheduled_timeout_us_ = timeout_us;
  timeout_timer_.expires_after(std::chrono::microseconds(std::clamp<std::int64_t>(
      timeout_us - get_local_time_us(), 0, 3600 * microseconds_per_second)));
  timeout_timer_.async_wait([this](const asio::error_code& error) {
    if (!error) {
      // After a scheduling delay, the node should see the frames that ended before its timeout.
      link_.receive_pending();
      dispatch_event([this](LocalTimeUs now_us) { handle_timer(now_us); });
    }
  });
}

void NodeHost::schedule_status() {
  dispatch_event([this](LocalTimeUs now_us) {
    mismatch_logger_.log_changes(list_mismatch_groups(*node_, now_us));
    duplicate_logger_.log_changes(
        list_duplicate_numbers(*node_, options_.provisioning.radio_count));
    if (const std::string error = describe_missing_key(node_->get_status(now_us),
                                                       options_.provisioning.incident_start_unix_s);
        std::exchange(logged_key_error_, error) != error && !error.empty()) {
      spdlog::error("{}", error);
    }
    if (++unanswered_status_count_ == medium_silence_warning_s + 1) {
      spdlog::warn(
          "no reply from the medium at {} for {} s; it must be running, with the same key and a "
          "radio {} on this host",
          format_network_address(options_.medium), medium_silence_warning_s,
          options_.provisioning.radio_id);
    }
    send_status();
  });
  status_timer_.expires_after(std::chrono::seconds(1));
  status_timer_.async_wait([this](const asio::error_code& error) {
    if (!error) {
      schedule_status();
    }
  });
}

void NodeHost::send_status() {
  is_status_due_ = false;
  link_.send(RadioStatus{.radio_id = options_.provisioning.radio_id,
                         .boot_time_us = boot_time_us_,
                         .send_time_us = get_host_time_us(),
                         .http_port = http_port_,
                         .is_listening = is_listening_,
                         .is_relay = node_->is_relay(),
                         .sync_count = static_cast<std::uint32_t>(statistics_.sync_count),
                         .refusal_counts = statistics_.refusal_counts});
}

void NodeHost::handle_timer(LocalTimeUs now_us) {
  scheduled_timeout_us_ = no_timeout;
  const LocalTimeUs timeout_us = node_->get_next_timeout();
  if (now_us < timeout_us) {
    return;
  }
  const std::int64_t delay_us = now_us - timeout_us;
  const auto bucket_index =
      std::lower_bound(timeout_delay_bounds_us.begin(), timeout_delay_bounds_us.end(), delay_us) -
      timeout_delay_bounds_us.begin();
  ++statistics_.timeout_delay_counts.at(static_cast<std::size_t>(bucket_index));
  statistics_.timeout_delay_sum_us += delay_us;
  node_->handle_timeout(now_us);
}

void NodeHost::handle_sync_completion(LocalTimeUs now_us, std::error_code error) {
  if (error && statistics_.storage_error.empty()) {
    spdlog::error("sync failed: {}; nothing is stored until a sync succeeds", error.message());
  } else if (!error && !statistics_.storage_error.empty()) {
    spdlog::info("sync succeeds again");
  }
  statistics_.storage_error = error ? error.message() : "";
  statistics_.failed_sync_count += error ? 1 : 0;
  statistics_.sync_start_us.reset();
  // The first such sync may have begun before the clear arrived. The second one has stored it.
  const bool is_raised = node_->get_status(now_us).is_emergency_requested;
  sync_count_without_raise_ = error || is_raised ? 0 : sync_count_without_raise_ + 1;
  if (sync_count_without_raise_ == 2) {
    asio::post(sync_thread_, [this] { store_.remove_clear_marker(); });
  }
  node_->handle_sync_result(now_us, !error);
}

void NodeHost::handle_message(LocalTimeUs now_us, const std::optional<LinkMessage>& message) {
  const auto get_radio_id = [](const auto& alternative) { return alternative.radio_id; };
  if (!message || std::visit(get_radio_id, *message) != options_.provisioning.radio_id) {
    ++statistics_.refused_datagram_count;
  } else if (const auto* frame = std::get_if<FrameDelivery>(&*message)) {
    handle_frame(now_us, *frame);
  } else if (const auto* result = std::get_if<TransmitResult>(&*message)) {
    handle_transmit_result(now_us, *result);
  } else if (const auto* receipt = std::get_if<TransmitReceipt>(&*message)) {
    confirm_frame(receipt->start_time_us - boot_time_us_);
  } else if (const auto* sample = std::get_if<GnssDelivery>(&*message)) {
    if (options_.uses_medium_gnss) {
      handle_gnss_sample(now_us, *sample);
    }
  } else if (const auto* status = std::get_if<MediumStatus>(&*message)) {
    statistics_.battery_share = status->battery_share;
    statistics_.last_medium_reply_us = now_us;
    if (std::exchange(unanswered_status_count_, 0) > medium_silence_warning_s) {
      spdlog::info("the medium replies again");
    }
  } else if (const auto* emergency = std::get_if<EmergencyInput>(&*message)) {
    handle_emergency_request(now_us, emergency->is_raised);
  }
}

void NodeHost::handle_frame(LocalTimeUs now_us, const FrameDelivery& delivery) {
  const LocalTimeUs start_us = delivery.start_time_us - boot_time_us_;
  const LocalTimeUs end_us =
      start_us + get_airtime_us(options_.provisioning.radio, delivery.payload.size());
  if (start_us < 0 || start_us > now_us || now_us - end_us > max_input_delay_us) {
    ++statistics_.expired_input_count;
    return;
  }
  ++statistics_.received_frame_count;
  first_frame_time_us_ = first_frame_time_us_.value_or(now_us);
  const auto refusal_counts = statistics_.refusal_counts;
  node_->handle_frame(now_us, {start_us, delivery.payload, delivery.rssi_dbm});
  if (options_.keeps_flag_frames && refusal_counts == statistics_.refusal_counts &&
      flag_frames_.size() < max_flag_frame_count) {
    flag_frames_.push_back(delivery);
  }
}

void NodeHost::handle_transmit_result(LocalTimeUs now_us, const TransmitResult& result) {
  const auto frame = conditional_sizes_.extract(result.start_time_us - boot_time_us_);
  if (!frame) {
    ++statistics_.expired_input_count;
    return;
  }
  if (result.is_sent) {
    count_sent_frame(frame.mapped());
  } else {
    ++statistics_.dropped_conditional_frame_count;
  }
  node_->handle_transmit_result(now_us, frame.key(), result.is_sent);
  if (result.is_sent) {
    confirm_frame(frame.key());
  }
}

void NodeHost::confirm_frame(LocalTimeUs start_us) {
  is_request_transmitted_ = is_request_transmitted_ || has_event_sent_request_ ||
                            std::ranges::count(request_frame_starts_us_, start_us) > 0;
}

void NodeHost::handle_gnss_sample(LocalTimeUs now_us, const GnssDelivery& delivery) {
  const LocalTimeUs sample_time_us = delivery.sample_time_us - boot_time_us_;
  const auto time_error_us = static_cast<std::int64_t>(options_.provisioning.gnss.time_error_us);
  // A receiver's report may be late. A late datagram of the medium has waited through a pause.
  const std::int64_t max_delay_us = options_.uses_medium_gnss
                                        ? 2 * max_input_delay_us
                                        : max_sample_lag_s * microseconds_per_second;
  if (sample_time_us < 0 || sample_time_us > now_us + time_error_us ||
      now_us - sample_time_us > max_delay_us) {
    ++statistics_.expired_input_count;
    return;
  }
  ++statistics_.gnss_sample_count;
  statistics_.gnss_error = find_window_error(options_.provisioning, delivery.unix_time_s);
  if (statistics_.gnss_error.empty()) {
    statistics_.last_gnss_sample_us = now_us;
  }
  const RadioKind kind = signal_.get_sample_kind(now_us);
  node_->handle_gnss_sample(
      now_us,
      {.unix_time_s = delivery.unix_time_s,
       .local_time_us = sample_time_us,
       .position = delivery.position,
       .velocity = delivery.velocity,
       .accuracy_cm = delivery.accuracy_cm,
       .is_in_aircraft = kind == RadioKind::aircraft,
       .is_cold_start = delivery.is_cold_start},
      kind == RadioKind::unspecified ? delivery.is_aboard : kind != RadioKind::foot);
}

}  // namespace ridgeline
