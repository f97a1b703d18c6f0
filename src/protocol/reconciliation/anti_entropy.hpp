#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/reconciliation/delays.hpp"
#include "protocol/reconciliation/replicated_table.hpp"
#include "protocol/reconciliation/reply_queue.hpp"
#include "protocol/reconciliation/throttle.hpp"

namespace ridgeline::core {

/// Finds and repairs the differences to neighbors in the entries of one kind.
///
/// A radio that hears another summary than its own names that neighbor in a frame with bucket
/// hashes. The neighbor offers its versions in the buckets that differ. Both then send the entries
/// that the other lacks, and every radio that overhears them merges them too.
class AntiEntropy {
 public:
  AntiEntropy(const Context& context, ReplicatedTable& table, const Throttle& throttle,
              EntryKind kind);

  /// Returns true if the entries have changed since the last call. Call once a second.
  /// `has_slots` means that dissemination is about to spread such a change.
  bool detect_change(LocalTimeUs now_us, bool has_slots, bool is_recovering);
  /// `price` is at least 1, and rises with the load of the channel. It stretches the delays of
  /// comparisons, whose frames would otherwise add to the congestion that causes the differences.
  void set_price(float price);
  /// Starts and answers no comparison for a round.
  void suspend(LocalTimeUs now_us) { suspension_end_us_ = now_us + get_round_us(context_); }
  /// True after a merge or a blackout, when the channel is full and most silent tracks are about to
  /// be replaced.
  [[nodiscard]] bool is_mass_resumption() const;
  [[nodiscard]] Summary make_summary(std::uint32_t hash_count, std::uint64_t salt) const;
  /// False while neighbors are likely to differ only because dissemination is under way.
  [[nodiscard]] bool is_settled(LocalTimeUs now_us) const;

  /// A neighbor's summary.
  struct Statement {
    RadioId sender = 0;
    /// The signal strength that it has, or would have, at full power.
    float rssi_dbm = 0;
    Summary summary{};
    std::uint64_t salt = 0;
  };
  [[nodiscard]] bool is_equal(const Statement& statement) const {
    return make_summary(statement.summary.hash_count, statement.salt) == statement.summary;
  }
  /// Schedules a comparison with the sender, unless one with another neighbor takes precedence.
  /// It is dropped once the summary is equal.
  void schedule_comparison(LocalTimeUs now_us, const Statement& statement);
  /// Call for each summary in a neighbor's slot.
  void record_summary(bool is_equal);
  /// `statement` is the summary of `message`, and `airtime_us` the length of its frame.
  void receive_message(LocalTimeUs now_us, const ExchangeMessage& message,
                       const Statement& statement, std::int64_t airtime_us);

  [[nodiscard]] LocalTimeUs get_due_us() const {
    return std::min(replies_.get_due_us(), comparison_us_);
  }
  /// Fills `message`, which has its nonce, with as much as its lists hold. Returns false, and
  /// postpones `get_due_us`, if there is nothing to send now.
  bool fill_message(LocalTimeUs now_us, ExchangeMessage& message);
  /// The lists of `message` may have been shortened.
  void record_sent(LocalTimeUs now_us, const ExchangeMessage& message, std::int64_t airtime_us);
  /// Carrier sense has stopped a frame with bucket hashes.
  void record_busy_channel(LocalTimeUs now_us);
  /// For notices: returns the ranges in which the sender of the bucket hashes in `message` probably
  /// lacks an entry of this radio.
  [[nodiscard]] NoticeRangeMask find_lacked_ranges(LocalTimeUs now_us,
                                                   const ExchangeMessage& message) const;
  /// True if the radio lacks one of many notices, although no other has arrived for a while.
  [[nodiscard]] bool is_left_behind(LocalTimeUs now_us) const;

 private:
  struct Comparison {
    Statement statement;
    int attempt_count = 0;
    /// This radio is probably the one that is behind, so no other one does the comparison for it.
    bool is_own_need = false;
    LocalTimeUs since_us = 0;
    /// It only asks for entries that are known to be newer, from overheard versions.
    bool is_overheard = false;
  };

  [[nodiscard]] LocalTimeUs stretch_delay_us(LocalTimeUs delay_us) const {
    return lacks_notice() ? delay_us
                          : static_cast<LocalTimeUs>(price_ * static_cast<float>(delay_us));
  }
  /// True if most neighbors state other notices.
  [[nodiscard]] bool lacks_notice() const;
  /// True if this radio's bucket hashes must soon reach many neighbors, whose digests then repeat
  /// the notices that it lacks.
  [[nodiscard]] bool needs_repetition() const {
    return lacks_notice() && table_.has_many_notices();
  }
  /// Another radio's frame has arrived. `has_change` means that its entries were new.
  void record_exchange_frame(LocalTimeUs now_us, std::int64_t airtime_us, bool has_change);
  void postpone_comparisons(LocalTimeUs now_us, std::int64_t airtime_us);
  /// Returns true if the hash has changed. `is_named` means that the sender awaits newer entries.
  bool merge_entries(const ExchangeMessage& message, bool is_named);
  void update_comparison(const ExchangeMessage& message, const Statement& statement);
  void answer_versions(LocalTimeUs now_us, const ExchangeMessage& message,
                       const Statement& statement);
  /// Acts on the versions of tracks in a frame that names another radio.
  void compare_overheard_versions(LocalTimeUs now_us, const ExchangeMessage& message,
                                  const Statement& statement);
  /// `message` names this radio.
  void schedule_reply(LocalTimeUs now_us, const ExchangeMessage& message,
                      const Statement& statement);
  void end_comparison();
  void fail_comparison(LocalTimeUs now_us);
  [[nodiscard]] bool has_lacks() const {
    return std::ranges::find(is_lacked_, true) != is_lacked_.end();
  }
  [[nodiscard]] LocalTimeUs find_quiet_end_us(const Comparison& comparison) const;
  bool fill_comparison(LocalTimeUs now_us, ExchangeMessage& message);

  const Context& context_;
  ReplicatedTable& table_;
  const Throttle& throttle_;
  EntryKind kind_;
  RadioId size_;

  std::uint64_t last_hash_ = 0;
  float price_ = 1;
  /// A moving average over those summaries.
  float different_share_ = 0;
  /// A decaying count of the subjects that have resumed.
  float resumption_level_ = 0;
  /// When `resumption_level_` last rose above its limit, and whether that was recently.
  LocalTimeUs resumption_start_us_ = 0;
  bool is_suspended_ = false;
  LocalTimeUs suspension_end_us_ = -no_timeout;
  bool is_recovering_ = false;
  /// The entries are tracks, or mostly raises that the maps show without them.
  bool is_background_ = false;
  bool has_merged_change_ = false;
  /// The table counts as settled from the first time on, and despite changes from the second.
  LocalTimeUs settled_us_ = 0;
  LocalTimeUs latest_settled_us_ = 0;

  std::optional<Comparison> comparison_;
  LocalTimeUs comparison_us_ = no_timeout;
  /// The last attempt, or a time in the future once its peer has been replaced.
  LocalTimeUs attempt_us_ = 0;
  /// No comparison starts before this, so that exchanges take a bounded share of the channel.
  LocalTimeUs quiet_until_us_ = 0;
  /// The same for a request that follows from overheard versions.
  LocalTimeUs request_quiet_until_us_ = 0;
  /// The number of consecutive comparisons that did not end with equal hashes.
  int failure_count_ = 0;
  /// Rises with each busy channel, and falls with each idle one.
  unsigned busy_level_ = 0;

  /// By index: the peer of `comparison_` has offered a newer entry, which has yet to arrive.
  std::vector<bool> is_lacked_;
  ReplyQueue replies_;
};

}  // namespace ridgeline::core
