#pragma once

#include <cstdint>
#include <vector>

#include "protocol/reconciliation/replicated_table.hpp"

namespace ridgeline::core {

/// Answers the queries of a `TrackFetcher`, for one radio at a time. Each frame has all newer
/// tracks in a range of subjects, so it is evidence by itself, and a lost one delays only its own
/// range.
class TrackResponder {
 public:
  TrackResponder(const Context& context, const ReplicatedTable& table);

  /// `query` names this radio.
  void receive_query(LocalTimeUs now_us, const ExchangeMessage& query);

  [[nodiscard]] LocalTimeUs get_due_us() const { return due_us_; }
  /// Returns false, and clears `get_due_us`, if there is nothing to send.
  bool fill_message(LocalTimeUs now_us, ExchangeMessage& message);
  /// The range of `message` may have been shortened.
  void record_sent(LocalTimeUs now_us, const ExchangeMessage& message, std::int64_t airtime_us);

 private:
  const Context& context_;
  const ReplicatedTable& table_;
  /// By subject: the held track is newer than the version in the query.
  std::vector<bool> is_newer_;
  RadioId peer_ = 0;
  std::uint8_t power_index_ = 0;
  /// The rest of the query's range.
  RadioId begin_index_ = 0;
  RadioId end_index_ = 0;
  LocalTimeUs due_us_ = no_timeout;
};

}  // namespace ridgeline::core
