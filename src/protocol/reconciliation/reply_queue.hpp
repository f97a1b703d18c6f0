#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/reconciliation/replicated_table.hpp"

namespace ridgeline::core {

/// The versions and entries of one kind that this radio owes to the peer of a comparison.
class ReplyQueue {
 public:
  ReplyQueue(const Context& context, const ReplicatedTable& table, EntryKind kind);

  /// False while an offer to another radio is in progress. `sender` then repeats its frame.
  [[nodiscard]] bool can_answer(RadioId sender) const { return !offer_index_ || peer_ == sender; }
  /// Adds the contents of the buckets that differ from those of `message`.
  void answer_buckets(const ExchangeMessage& message);
  void add_entry(RadioId index) { is_entry_due_[index] = true; }
  void add_version(RadioId index) { is_version_due_[index] = true; }
  /// Another radio has sent its entry. `is_named` means that it awaits a newer one.
  void record_entry(RadioId index, bool is_own_newer, bool is_named);
  /// Makes the queue due for the sender of `message`, which has `rssi_dbm` at full power.
  void schedule_reply(LocalTimeUs now_us, const ExchangeMessage& message, float rssi_dbm);
  void cancel_reply() {
    offer_index_.reset();
    due_us_ = no_timeout;
  }
  [[nodiscard]] bool has_entries() const {
    return std::ranges::find(is_entry_due_, true) != is_entry_due_.end();
  }

  [[nodiscard]] LocalTimeUs get_due_us() const { return due_us_; }
  /// Returns false if nothing is due. An empty queue clears `get_due_us`.
  bool fill_message(LocalTimeUs now_us, ExchangeMessage& message);
  /// The lists of `message` may have been shortened.
  void record_sent(LocalTimeUs now_us, const ExchangeMessage& message, std::int64_t airtime_us);
  /// Appends the selected versions. Returns the index after the last one that `message` covers.
  RadioId fill_versions(const std::vector<bool>& is_selected, ExchangeMessage& message) const;

 private:
  bool fill_reply(ExchangeMessage& message);

  const Context& context_;
  const ReplicatedTable& table_;
  EntryKind kind_;
  RadioId size_;
  /// By index: what is to be sent from `due_us_` on.
  std::vector<bool> is_version_due_;
  std::vector<bool> is_entry_due_;
  /// The first index of the rest of an offer to `peer_`.
  std::optional<RadioId> offer_index_;
  RadioId peer_ = 0;
  std::uint8_t power_index_ = 0;
  LocalTimeUs due_us_ = no_timeout;
};

}  // namespace ridgeline::core
