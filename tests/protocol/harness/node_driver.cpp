#include "protocol/harness/node_driver.hpp"

#include <algorithm>

namespace ridgeline::harness {

NodeDriver::NodeDriver(const Provisioning& provisioning, MemoryPlatform& platform,
                       std::int64_t boot_s, std::span<const SettingValue> settings)
    : provisioning_(provisioning),
      platform_(platform),
      node_(create_node(provisioning, settings, platform)),
      view_(provisioning.radio_count),
      boot_us_(boot_s * microseconds_per_second) {
  node_->handle_boot(0);
}

void NodeDriver::run_until(std::int64_t time_us) {
  const LocalTimeUs end_us = time_us - boot_us_;
  while (true) {
    if (platform_.is_sync_pending()) {
      node_->handle_sync_result(now_us_, platform_.complete_sync());
      continue;
    }
    const LocalTimeUs next_us = std::min(next_sample_us_, node_->get_next_timeout());
    if (next_us > end_us) {
      break;
    }
    now_us_ = std::max(now_us_, next_us);
    if (next_us == next_sample_us_) {
      GnssSample sample;
      sample.unix_time_s =
          provisioning_.incident_start_unix_s + get_time_us() / microseconds_per_second;
      sample.local_time_us = now_us_;
      sample.accuracy_cm = 500;
      node_->handle_gnss_sample(now_us_, sample, /*is_aboard=*/false);
      next_sample_us_ += microseconds_per_second;
    } else {
      node_->handle_timeout(now_us_);
    }
  }
  now_us_ = std::max(now_us_, end_us);
}

void NodeDriver::deliver_frame(std::int64_t start_us, std::span<const std::uint8_t> payload,
                               float rssi_dbm) {
  run_until(start_us + get_airtime_us(provisioning_.radio, payload.size()));
  node_->handle_frame(now_us_, {start_us - boot_us_, payload, rssi_dbm});
}

std::span<const MapEntry> NodeDriver::get_view() {
  node_->get_view(now_us_, view_);
  return view_;
}

}  // namespace ridgeline::harness
