#include "protocol/reconciliation/airtime_share.hpp"

namespace ridgeline::core {
namespace {

/// The share of the channel for a class is `idle_share`, divided by one plus the square of the
/// load. That is the number of contenders for the frames of gossip, in units of `contender_count`.
struct ClassLimit {
  float idle_share;
  float contender_count;
};
/// By `TrafficClass`.
constexpr std::array<ClassLimit, traffic_class_count> class_limits{
    {{0.2, 800}, {0.15, 400}, {0.05, 200}, {0.1, 200}, {0.25, 800}}};
constexpr float max_load = 4;
constexpr float load_decay_s = 20;
/// A radio may borrow its share of this time.
constexpr float burst_s = 3;

constexpr std::uint8_t sample_timeout_s = 60;
/// In a sparse mesh, one heard contender stands for at most this many that interfere.
constexpr float max_radios_per_sample = 10;
/// More restarted radios than this are too far apart to share one channel.
constexpr RadioId max_restarted_count = 400;

}  // namespace

void AirtimeShare::record_sender(RadioId sender, std::optional<TrafficClass> traffic_class) {
  Sample& sample = samples_.at(sender % samples_.size());
  if (sample.presence_s == 0) {
    sample = {.sender = sender};
  }
  if (sample.sender == sender) {
    sample.presence_s = sample_timeout_s;
    if (traffic_class) {
      sample.contention_s.at(static_cast<std::size_t>(*traffic_class)) = sample_timeout_s;
    }
  }
}

void AirtimeShare::record_frame(TrafficClass traffic_class, std::int64_t airtime_us) {
  accounts_.at(static_cast<std::size_t>(traffic_class)).debt_s +=
      static_cast<float>(airtime_us) / microseconds_per_second;
}

AirtimeShare::Counts AirtimeShare::update_samples(LocalTimeUs elapsed_s) {
  const auto count_down = [&](std::uint8_t& remaining_s) {
    remaining_s -= std::min<LocalTimeUs>(remaining_s, elapsed_s);
    return remaining_s > 0 ? 1.0F : 0.0F;
  };
  float present_count = 0;
  Counts counts{};
  for (Sample& sample : samples_) {
    present_count += count_down(sample.presence_s);
    for (std::size_t index = 0; index < traffic_class_count; ++index) {
      counts.at(index) += count_down(sample.contention_s.at(index));
    }
  }
  const float radios_per_sample =
      std::min(max_radios_per_sample,
               static_cast<float>(context_.provisioning.radio_count) / (present_count + 1));
  // A single other contender is no evidence of a crowd.
  for (float& count : counts) {
    count = radios_per_sample * std::max(0.0F, count - 1);
  }
  return counts;
}

void AirtimeShare::update_debts(LocalTimeUs now_us, float restarted_share) {
  const LocalTimeUs elapsed_s = now_us / microseconds_per_second - update_s_;
  update_s_ += elapsed_s;
  Counts counts = update_samples(elapsed_s);
  // Queries are too rare for the samples once they are slowed, but all restarted radios have some.
  const float restarted_count =
      restarted_share * restarted_share *
      static_cast<float>(std::min<RadioId>(context_.provisioning.radio_count, max_restarted_count));
  for (const TrafficClass traffic_class : {TrafficClass::tracks, TrafficClass::query}) {
    float& count = counts.at(static_cast<std::size_t>(traffic_class));
    count = std::max(count, restarted_count);
  }
  gossip_count_ /= 1 + static_cast<float>(elapsed_s) / load_decay_s;
  for (std::size_t index = 0; index < traffic_class_count; ++index) {
    Account& account = accounts_.at(index);
    const ClassLimit& limit = class_limits.at(index);
    const float load = std::min(max_load, gossip_count_ / limit.contender_count);
    const float class_share = limit.idle_share / (1 + load * load);
    account.share = class_share / (class_share + counts.at(index));
    account.debt_s = std::max(0.0F, account.debt_s - account.share * static_cast<float>(elapsed_s));
  }
}

void AirtimeShare::limit_wait(TrafficClass traffic_class, float wait_s) {
  Account& account = accounts_.at(static_cast<std::size_t>(traffic_class));
  account.debt_s = std::min(account.debt_s, account.share * (burst_s + wait_s));
}

bool AirtimeShare::is_congested() const {
  return gossip_count_ >
         class_limits.at(static_cast<std::size_t>(TrafficClass::query)).contender_count;
}

bool AirtimeShare::has_airtime(TrafficClass traffic_class) const {
  const Account& account = accounts_.at(static_cast<std::size_t>(traffic_class));
  return account.debt_s <= account.share * burst_s;
}

}  // namespace ridgeline::core
