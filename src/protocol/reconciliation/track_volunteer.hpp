#pragma once

#include <cstdint>
#include <vector>

#include "protocol/reconciliation/replicated_table.hpp"
#include "protocol/reconciliation/throttle.hpp"

namespace ridgeline::core {

/// Sends tracks for which no radio has named this one: those that are newer than the ones in
/// an overheard frame, and those that arrive after it has answered a query. It drops a track that
/// another neighbor sends first.
class TrackVolunteer {
 public:
  TrackVolunteer(const Context& context, const ReplicatedTable& table, const Throttle& throttle);

  /// Call before the merge of a message about tracks.
  void receive_message(LocalTimeUs now_us, const ExchangeMessage& message);

  [[nodiscard]] LocalTimeUs get_due_us() const { return due_us_; }
  /// Returns false, and clears `get_due_us`, if there is nothing to send.
  bool fill_message(LocalTimeUs now_us, ExchangeMessage& message);
  /// The list of `message` may have been shortened.
  void record_sent(LocalTimeUs now_us, const ExchangeMessage& message);

 private:
  void compare_versions(LocalTimeUs now_us, const ExchangeMessage& message);
  void compare_entries(LocalTimeUs now_us, const ExchangeMessage& message);
  void add_track(RadioId subject, LocalTimeUs due_us, RadioId peer, std::uint8_t power_index);

  const Context& context_;
  const ReplicatedTable& table_;
  const Throttle& throttle_;
  /// By subject: its track is to be sent from `due_us_` on.
  std::vector<bool> is_due_;
  LocalTimeUs due_us_ = no_timeout;
  RadioId peer_ = 0;
  std::uint8_t power_index_ = 0;
  /// How often the next frame is sent again.
  int repetition_count_ = 0;

  /// The radios that have queried this one rely on the answer, so until `end_us` they get the next
  /// few tracks that arrive.
  struct Subscription {
    /// The last of them, and the power that reaches all.
    RadioId peer = 0;
    std::uint8_t power_index = 0;
    LocalTimeUs end_us = 0;
    int remaining_count = 0;
  };
  Subscription subscription_;
};

}  // namespace ridgeline::core
