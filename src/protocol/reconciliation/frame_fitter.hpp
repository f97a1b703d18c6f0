#pragma once

#include <cstdint>
#include <span>

#include "protocol/platform/task.hpp"
#include "protocol/reconciliation/replicated_table.hpp"
#include "protocol/wire/scheduled_flag_codec.hpp"

namespace ridgeline::core {

/// Fits the reconciler's frames to the budgets, and between the reports in the owners' slots.
class FrameFitter {
 public:
  FrameFitter(RadioState& radio, const ReplicatedTable& table, ExchangeCodec& codec,
              ScheduledFlagCodec& flag_codec)
      : radio_(radio),
        context_(radio.context),
        table_(table),
        codec_(codec),
        flag_codec_(flag_codec) {}

  /// Returns the largest payload that the budgets allow for `message`, or 0 to wait for more.
  std::size_t get_capacity(LocalTimeUs now_us, const ExchangeMessage& message);
  /// Shortens `message` until it fits `buffer`, and returns the size of its frame.
  Task<std::size_t> seal_message(Slicer& slicer, ExchangeMessage& message,
                                 std::span<std::uint8_t> buffer);
  /// Returns 0 if a frame that is sent now lies between two owners' reports, or with
  /// `needs_capture` starts together with a long slot.
  [[nodiscard]] LocalTimeUs draw_slot_wait_us(LocalTimeUs now_us, std::size_t payload_bytes,
                                              bool needs_capture) const;
  void record_sent(LocalTimeUs now_us, const ExchangeMessage& message, std::int64_t airtime_us);

 private:
  [[nodiscard]] IncidentTimeUs get_start_time_us(LocalTimeUs now_us) const;
  /// Returns the largest payload that starts now and ends before the next report.
  [[nodiscard]] std::size_t find_slot_capacity(LocalTimeUs now_us) const;
  /// Returns the length of the long slot of `period`, and of the vacant slots that follow it.
  [[nodiscard]] std::int64_t find_free_length_us(Period period) const;

  RadioState& radio_;
  const Context& context_;
  const ReplicatedTable& table_;
  ExchangeCodec& codec_;
  ScheduledFlagCodec& flag_codec_;
  /// When the energy of the frames with notices will have been saved.
  LocalTimeUs energy_repaid_us_ = 0;
};

}  // namespace ridgeline::core
