#include "protocol/harness/flash_radio.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace ridgeline::harness {
namespace {

using example::CallType;

template <typename Value>
void write_values(std::ostream& stream, const Value* values, std::size_t count = 1) {
  stream.write(reinterpret_cast<const char*>(values),
               static_cast<std::streamsize>(count * sizeof(Value)));
}

}  // namespace

FlashRadio::FlashRadio(const Provisioning& provisioning, std::span<const SettingValue> settings,
                       Platform& host, example::FlashModel& flash, FlashRadioStatistics& statistics,
                       const Options& options)
    : host_(host),
      flash_(flash),
      statistics_(statistics),
      options_(options),
      store_(flash, provisioning.radio_count),
      node_(create_node(provisioning, settings, *this)) {
  flash_.abort_erase();
  if (options_.trace != nullptr) {
    const example::TraceHeader header{
        .sector_count = static_cast<std::uint32_t>(flash.get_sector_count()),
        .provisioning = provisioning};
    write_values(*options_.trace, &header);
  }
}

void FlashRadio::handle_boot(LocalTimeUs now_us) { submit_call({{CallType::boot, now_us}}); }

void FlashRadio::handle_gnss_sample(LocalTimeUs now_us, const GnssSample& sample, bool is_aboard) {
  submit_call(
      {{.type = CallType::gnss_sample, .now_us = now_us, .flag = is_aboard, .sample = sample}});
}

void FlashRadio::handle_frame(LocalTimeUs now_us, const ReceivedFrame& frame) {
  submit_call({{CallType::frame, now_us, false, frame.start_us, frame.rssi_dbm},
               {frame.payload.begin(), frame.payload.end()}});
}

void FlashRadio::handle_transmit_result(LocalTimeUs now_us, LocalTimeUs start_us, bool is_sent) {
  submit_call({{CallType::transmit_result, now_us, is_sent, start_us}});
}

void FlashRadio::handle_emergency(LocalTimeUs now_us, bool is_raised) {
  submit_call({{CallType::emergency, now_us, is_raised}});
}

void FlashRadio::handle_timeout(LocalTimeUs now_us) {
  now_us_ = now_us;
  run_pending_calls();
  if (now_us < stall_end_us_) {
    return;
  }
  if (node_->get_next_timeout() <= now_us) {
    run_call({{CallType::timeout, now_us}});
  } else if (find_step_time() <= now_us) {
    run_call({{CallType::storage_step, now_us}});
  }
}

void FlashRadio::submit_call(Call call) {
  now_us_ = call.arguments.now_us;
  pending_calls_.push_back(std::move(call));
  run_pending_calls();
}

void FlashRadio::run_pending_calls() {
  while (!pending_calls_.empty() && now_us_ >= stall_end_us_) {
    Call call = std::move(pending_calls_.front());
    pending_calls_.pop_front();
    statistics_.max_delay_us = std::max(statistics_.max_delay_us, now_us_ - call.arguments.now_us);
    run_call(std::move(call));
  }
}

void FlashRadio::run_call(Call call) {
  example::RecordedCall& arguments = call.arguments;
  arguments.now_us = now_us_;
  query_results_.clear();
  const std::int64_t previous_stall_us = flash_.stall_us;
  const std::optional<bool> is_durable = example::run_call(arguments, call.payload, *node_, store_);
  stall_end_us_ = now_us_ + flash_.stall_us - previous_stall_us;
  std::erase_if(frame_starts_, [this](const FrameStart& start) { return start.end_us <= now_us_; });
  if (stall_end_us_ > now_us_) {
    statistics_.late_timeout_count += node_->get_next_timeout() < stall_end_us_ ? 1 : 0;
    statistics_.late_frame_count += std::ranges::count_if(
        frame_starts_, [this](const FrameStart& start) { return start.begin_us < stall_end_us_; });
  }
  if (is_durable) {
    ++statistics_.sync_count;
    statistics_.total_sync_us += now_us_ - sync_start_us_;
    statistics_.max_sync_us = std::max(statistics_.max_sync_us, now_us_ - sync_start_us_);
    pending_calls_.push_back({{CallType::sync_result, now_us_, *is_durable}});
  }
  if (options_.trace != nullptr) {
    arguments.payload_bytes = static_cast<std::uint32_t>(call.payload.size());
    arguments.query_count = static_cast<std::uint32_t>(query_results_.size());
    arguments.transmission_hash = transmission_hash_;
    write_values(*options_.trace, &arguments);
    write_values(*options_.trace, call.payload.data(), call.payload.size());
    write_values(*options_.trace, query_results_.data(), query_results_.size());
  }
}

LocalTimeUs FlashRadio::find_step_time() const {
  const LogStore::Step step = store_.get_next_step();
  if (step == LogStore::Step::none) {
    return no_timeout;
  }
  LocalTimeUs time_us = std::max(now_us_, stall_end_us_);
  if (!options_.schedules_steps) {
    return time_us;
  }
  const std::int64_t stall_us = flash_.get_max_stall_us(step);
  for (const FrameStart& start : frame_starts_) {
    time_us = time_us + stall_us > start.begin_us ? std::max(time_us, start.end_us) : time_us;
  }
  return time_us + stall_us <= node_->get_next_timeout() ? time_us : no_timeout;
}

LocalTimeUs FlashRadio::get_next_timeout() const {
  return std::max(stall_end_us_, pending_calls_.empty()
                                     ? std::min(node_->get_next_timeout(), find_step_time())
                                     : now_us_);
}

LocalTimeUs FlashRadio::get_earliest_channel_access(LocalTimeUs now_us) const {
  const bool has_voiding_call = std::ranges::any_of(pending_calls_, [](const Call& call) {
    return call.arguments.type != CallType::frame && call.arguments.type != CallType::sync_result;
  });
  // Such a call may also arrive in a stall that has yet to begin, but then the host asks again.
  return has_voiding_call ? now_us : node_->get_earliest_channel_access(now_us);
}

void FlashRadio::transmit(const Transmission& transmission) {
  ++statistics_.sent_frame_count;
  frame_starts_.push_back(
      {transmission.idle_from_us.value_or(transmission.start_us), transmission.start_us + 1});
  transmission_hash_ = example::hash_transmission(transmission_hash_, transmission);
  host_.transmit(transmission);
}

bool FlashRadio::is_channel_busy() {
  return query_results_.emplace_back(host_.is_channel_busy() ? 1 : 0) != 0;
}

double FlashRadio::get_battery_share() {
  return std::bit_cast<double>(
      query_results_.emplace_back(std::bit_cast<std::uint64_t>(host_.get_battery_share())));
}

std::uint64_t FlashRadio::get_random() { return query_results_.emplace_back(host_.get_random()); }

void FlashRadio::write_storage(std::size_t offset, std::span<const std::uint8_t> bytes) {
  statistics_.written_byte_count += bytes.size();
  if (options_.write_log != nullptr) {
    *options_.write_log << statistics_.sync_count << ' ' << offset << ' ' << bytes.size() << '\n';
  }
  store_.write(offset, bytes);
}

void FlashRadio::start_sync() {
  sync_start_us_ = now_us_;
  store_.start_sync();
}

}  // namespace ridgeline::harness
