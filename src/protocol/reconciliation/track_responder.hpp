#pragma once

#include <cstdint>
#include <vector>

#include "protocol/reconciliation/replicated_table.hpp"
#include "protocol/reconciliation/throttle.hpp"

namespace ridgeline::core {

/// Answers the queries of a `TrackFetcher`, for one radio at a time. Each frame has all newer
/// tracks in a range of subjects, so it is evidence by itself, and a lost one delays only its own
/// range. If a query at low power names another radio, and no answer follows, this one sends one
/// frame as a *substitute*.
class TrackResponder {
 public:
  TrackResponder(const Context& context, const ReplicatedTable& table, const Throttle& throttle);

  /// Call after the merge of a message about tracks, with its signal strength at full power.
  void receive_message(LocalTimeUs now_us, const ExchangeMessage& message, float rssi_dbm);

  [[nodiscard]] LocalTimeUs get_due_us() const { return due_us_; }
  /// Returns false, and clears `get_due_us`, if there is nothing to send.
  bool fill_message(LocalTimeUs now_us, ExchangeMessage& message);
  /// The range of `message` may have been shortened.
  void record_sent(LocalTimeUs now_us, const ExchangeMessage& message, std::int64_t airtime_us);

 private:
  void receive_query(LocalTimeUs now_us, const ExchangeMessage& query, float rssi_dbm);

  const Context& context_;
  const ReplicatedTable& table_;
  const Throttle& throttle_;
  /// By subject: the held track is newer than the version in the query.
  std::vector<bool> is_newer_;
  RadioId peer_ = 0;
  bool is_substitute_ = false;
  std::uint8_t power_index_ = 0;
  /// The rest of the query's range.
  RadioId begin_index_ = 0;
  RadioId end_index_ = 0;
  LocalTimeUs due_us_ = no_timeout;
};

}  // namespace ridgeline::core
