#include "two_radios.hpp"

#include <cinttypes>
#include <cstdio>
#include <memory>
#include <utility>

namespace example {
namespace {

using ridgeline::LocalTimeUs;
using ridgeline::microseconds_per_second;

constexpr std::int64_t start_unix_s = 1'800'000'000;
constexpr LocalTimeUs duration_us = 240 * microseconds_per_second;
/// The radios are out of each other's range in this interval, and one raises its emergency flag.
constexpr LocalTimeUs separation_us = 60 * microseconds_per_second;
constexpr LocalTimeUs reunion_us = 150 * microseconds_per_second;
constexpr LocalTimeUs time_step_us = 500;

struct Radio {
  Radio(ridgeline::RadioId radio_id, std::int16_t speed_cmps)
      : provisioning(make_provisioning(radio_id)), east_speed_cmps(speed_cmps) {
    platform->random.seed(radio_id);
    node = ridgeline::create_node(provisioning, {}, *platform);
    node->handle_boot(0);
  }

  /// Passes every event that is due at `now_us` to this radio's node, and its frames to `peer`.
  void handle_events(LocalTimeUs now_us, Radio& peer) {
    if (now_us % microseconds_per_second == 0) {
      const auto time_s = static_cast<std::int32_t>(now_us / microseconds_per_second);
      const ridgeline::GnssSample sample{.unix_time_s = start_unix_s + time_s,
                                         .local_time_us = now_us,
                                         .position = {.east_cm = east_speed_cmps * time_s},
                                         .velocity = {.east_cmps = east_speed_cmps},
                                         .accuracy_cm = 500};
      node->handle_gnss_sample(now_us, sample, /*is_aboard=*/false);
    }
    if (std::exchange(platform->is_sync_pending, false)) {
      node->handle_sync_result(now_us, /*is_durable=*/true);
    }
    if (node->get_next_timeout() <= now_us) {
      node->handle_timeout(now_us);
    }
    if (!platform->queued_frames.empty()) {
      const auto& [start_us, payload] = platform->queued_frames.front();
      const LocalTimeUs end_us = start_us + get_airtime_us(provisioning.radio, payload.size());
      peer.platform->is_peer_transmitting = start_us <= now_us && now_us < end_us;
      if (end_us <= now_us) {
        if (now_us < separation_us || now_us >= reunion_us) {
          peer.node->handle_frame(now_us,
                                  {.start_us = start_us, .payload = payload, .rssi_dbm = -70});
        }
        platform->queued_frames.pop_front();
      }
    }
  }

  ridgeline::Provisioning provisioning;
  std::int16_t east_speed_cmps;
  std::unique_ptr<MemoryPlatform> platform = std::make_unique<MemoryPlatform>();
  std::unique_ptr<ridgeline::Node> node;
};

}  // namespace

ridgeline::Provisioning make_provisioning(ridgeline::RadioId radio_id) {
  ridgeline::Provisioning provisioning;
  provisioning.radio_id = radio_id;
  provisioning.radio_count = 400;
  provisioning.key.fill(0x5a);  // A deployment takes its key from `ridgeline keygen`.
  provisioning.origin = {.latitude_deg = 39.5, .longitude_deg = -121};
  provisioning.incident_start_unix_s = start_unix_s;
  provisioning.incident_duration_s = 50'400;
  provisioning.transmit_lead_us = 2 * time_step_us;
  return provisioning;
}

bool run_two_radios() {
  Radio observer(0, /*speed_cmps=*/0);
  Radio subject(1, /*speed_cmps=*/150);
  for (LocalTimeUs now_us = 0; now_us <= duration_us; now_us += time_step_us) {
    observer.handle_events(now_us, subject);
    subject.handle_events(now_us, observer);
    if (now_us == separation_us) {
      subject.node->handle_emergency(now_us, /*is_raised=*/true);
    }
  }

  std::vector<ridgeline::MapEntry> view(observer.provisioning.radio_count);
  observer.node->get_view(duration_us, view);
  const ridgeline::MapEntry& entry = view[1];
  const bool is_live = entry.status == ridgeline::EntryStatus::live;
  std::printf("radio 1: %s, east_cm=%" PRId32 " radius_cm=%" PRIu32 " age_ms=%" PRIu32 "\n",
              is_live ? "live" : "not live", entry.estimate.east_cm, entry.radius_cm, entry.age_ms);
  return is_live;
}

}  // namespace example
