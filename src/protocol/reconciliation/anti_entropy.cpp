#include "protocol/reconciliation/anti_entropy.hpp"

#include <algorithm>
#include <utility>

#include "protocol/platform/hash.hpp"
#include "protocol/reconciliation/bucket_hashes.hpp"
#include "protocol/reconciliation/delays.hpp"
#include "protocol/reconciliation/link_power.hpp"

namespace ridgeline::core {
namespace {

/// How readily the entries of one kind are compared.
struct Pacing {
  /// Dissemination spreads new notices and resumed tracks, so neighbors differ for a while. A
  /// comparison waits until the table has not changed for the first time, at most for the second.
  LocalTimeUs settling_us;
  LocalTimeUs max_settling_us;
  /// Each frame postpones new comparisons by this many airtimes, up to `max_quiet_us`.
  int spacing;
  LocalTimeUs max_quiet_us;
};
constexpr Pacing urgent_pacing{3'000'000, 20'000'000, 40, 4'000'000};
constexpr Pacing track_pacing{15'000'000, 20'000'000, 150, 30'000'000};
/// The limits of the price. The second applies with scarce airtime.
constexpr float max_price = 4;
constexpr float max_scarce_price = 12;
/// The exchanges of others postpone that of a radio which is behind by at most this time.
constexpr LocalTimeUs max_own_wait_us = 15 * microseconds_per_second;

/// The weight of a summary in `different_share_`, and the share above which this radio is behind.
constexpr float summary_weight = 0.25F;
constexpr float max_different_share = 0.7F;

/// A flood of notices has ended once the table has been settled for this long.
constexpr int left_behind_s = 15;

/// The number of attempts for a radio's own need, for overheard versions, and for a neighbor's
/// need.
constexpr int overheard_attempt_count = 3;
constexpr int own_attempt_count = 5;
constexpr int other_attempt_count = 2;
constexpr LocalTimeUs attempt_interval_us = 1'500'000;
/// The pause after a failed comparison doubles up to this many times.
constexpr LocalTimeUs failure_pause_us = 2 * microseconds_per_second;
constexpr int max_failure_count = 4;
constexpr unsigned max_busy_level = 6;

/// The decay of `resumption_level_` in a second, and the level that suspends the exchanges of
/// tracks. Under congestion it can last for minutes, so the suspension has a limit.
constexpr float resumption_decay = 0.85F;
constexpr float max_resumption_level = 8;
constexpr LocalTimeUs max_suspension_us = 20 * microseconds_per_second;

/// Deferred notices have spread at the pace of tracks by this time after the boot.
constexpr LocalTimeUs max_deferral_us = 300 * microseconds_per_second;

/// Up to this many versions are no longer than the frames that buckets would add.
constexpr RadioId max_unbucketed_size = 24;

const Pacing& get_pacing(bool is_background) {
  return is_background ? track_pacing : urgent_pacing;
}

}  // namespace

AntiEntropy::AntiEntropy(const Context& context, ReplicatedTable& table, const Throttle& throttle,
                         EntryKind kind)
    : context_(context),
      table_(table),
      throttle_(throttle),
      kind_(kind),
      size_(table.get_size(kind)),
      is_background_(kind == EntryKind::track),
      is_lacked_(size_),
      replies_(context, table, kind) {}

bool AntiEntropy::detect_change(LocalTimeUs now_us, bool has_slots, bool is_recovering) {
  is_recovering_ = is_recovering;
  is_background_ =
      kind_ == EntryKind::track || (kind_ == EntryKind::notice && now_us < max_deferral_us &&
                                    table_.has_many_deferrable_notices());
  const bool is_new = std::exchange(last_hash_, table_.get_hash(kind_)) != table_.get_hash(kind_);
  // Neighbors agree at once on a subject that falls silent.
  const std::size_t resumption_count =
      kind_ == EntryKind::track ? table_.take_resumption_count() : 0;
  resumption_start_us_ = is_mass_resumption() ? resumption_start_us_ : now_us;
  resumption_level_ = resumption_decay * resumption_level_ + static_cast<float>(resumption_count);
  is_suspended_ = now_us < suspension_end_us_ ||
                  (is_mass_resumption() && now_us < resumption_start_us_ + max_suspension_us);
  const bool is_spreading = kind_ == EntryKind::track ? resumption_count > 0 : is_new;
  // For orders, the `OrderSummaryTimer` of a summary's sender has judged that.
  if (is_spreading && has_slots && kind_ != EntryKind::order) {
    if (comparison_ && comparison_->attempt_count == 0 && !comparison_->is_own_need) {
      end_comparison();
    }
    const Pacing& pacing = get_pacing(is_background_);
    if (now_us >= settled_us_) {
      latest_settled_us_ = now_us + pacing.max_settling_us;
    }
    settled_us_ = now_us + pacing.settling_us;
  }
  return std::exchange(has_merged_change_, false) || is_new;
}

bool AntiEntropy::is_mass_resumption() const { return resumption_level_ > max_resumption_level; }

void AntiEntropy::set_price(float price) {
  price_ =
      std::min(price, has_scarce_airtime(context_.provisioning) ? max_scarce_price : max_price);
}

bool AntiEntropy::is_settled(LocalTimeUs now_us) const {
  return now_us >= std::min(settled_us_, latest_settled_us_) &&
         (kind_ == EntryKind::track || kind_ == EntryKind::order ||
          table_.get_hash(kind_) == last_hash_);
}

Summary AntiEntropy::make_summary(std::uint32_t hash_count, std::uint64_t salt) const {
  const std::uint64_t hash = mix_bits(table_.get_hash(kind_) ^ mix_bits(salt));
  return {hash_count, static_cast<std::uint32_t>(hash % hash_count)};
}

void AntiEntropy::schedule_comparison(LocalTimeUs now_us, const Statement& statement) {
  if (!comparison_) {
    comparison_ = Comparison{.statement = statement, .since_us = now_us};
    comparison_us_ = now_us + stretch_delay_us(draw_contention_delay_us(context_));
  }
  comparison_->is_own_need |= lacks_notice() || statement.sender != comparison_->statement.sender;
  // After a failure, the strongest neighbor may be one that does not hear this radio.
  const bool is_unanswered =
      comparison_->attempt_count > 0 && !has_lacks() && now_us > attempt_us_ + attempt_interval_us;
  if (is_unanswered && statement.sender != comparison_->statement.sender) {
    comparison_->statement = statement;
    attempt_us_ = no_timeout - attempt_interval_us;
  } else if ((comparison_->attempt_count == 0 ? failure_count_ == 0 : attempt_us_ > now_us) &&
             statement.rssi_dbm > comparison_->statement.rssi_dbm) {
    comparison_->statement = statement;
  }
}

bool AntiEntropy::lacks_notice() const {
  return kind_ == EntryKind::notice && !is_background_ && different_share_ > max_different_share &&
         !has_scarce_airtime(context_.provisioning);
}

bool AntiEntropy::is_left_behind(LocalTimeUs now_us) const {
  return needs_repetition() && now_us - left_behind_s * microseconds_per_second > settled_us_;
}

void AntiEntropy::record_summary(bool is_equal) {
  different_share_ += summary_weight * ((is_equal ? 0.0F : 1.0F) - different_share_);
  if (comparison_ && comparison_->attempt_count == 0 && is_equal) {
    comparison_->is_own_need = lacks_notice();
  }
}

void AntiEntropy::postpone_comparisons(LocalTimeUs now_us, std::int64_t airtime_us) {
  const Pacing& pacing = get_pacing(is_background_);
  const LocalTimeUs spaced_us = std::max(quiet_until_us_, now_us) + pacing.spacing * airtime_us;
  quiet_until_us_ = std::max(quiet_until_us_, std::clamp(spaced_us, now_us + 3 * min_reply_delay_us,
                                                         now_us + pacing.max_quiet_us));
}

void AntiEntropy::record_exchange_frame(LocalTimeUs now_us, std::int64_t airtime_us,
                                        bool has_change) {
  // Only the exchanges of tracks that find nothing need to be rare.
  const bool is_productive = has_change && kind_ == EntryKind::track;
  quiet_until_us_ = is_productive ? std::min(quiet_until_us_, now_us) : quiet_until_us_;
  postpone_comparisons(now_us, is_productive ? 0 : airtime_us);
}

NoticeRangeMask AntiEntropy::find_lacked_ranges(LocalTimeUs now_us,
                                                const ExchangeMessage& message) const {
  const std::size_t bucket_count = message.bucket_hashes.size();
  if (bucket_count == 0 || is_background_ || lacks_notice() || now_us < settled_us_ ||
      !is_settled(now_us)) {
    return 0;
  }
  const auto is_different = find_different_buckets(table_, message);
  unsigned ranges = 0;
  for (unsigned range = 0; range < notice_range_count; ++range) {
    const std::size_t bucket = range * bucket_count / notice_range_count;
    ranges |= is_different[bucket] ? 1U << range : 0;
  }
  return static_cast<NoticeRangeMask>(ranges);
}

void AntiEntropy::answer_versions(LocalTimeUs now_us, const ExchangeMessage& message,
                                  const Statement& statement) {
  bool has_lack = false;
  const bool is_ordered = has_ordered_versions(kind_);
  for (const auto [index, version] : message.versions) {
    const Version own_version = table_.get_version(kind_, index, message.nonce);
    // Digests deliver live tracks, and after a merge the late ones too.
    const Version newer_version = std::max(own_version, version);
    if (own_version == version || newer_version == live_version ||
        (is_mass_resumption() && !table_.is_long_silent(newer_version))) {
      continue;
    }
    // Without an order, the peer answers an entry with its own one if that is newer.
    if (is_ordered ? own_version > version : own_version != absent_version) {
      replies_.add_entry(index);
    } else if (message.step == ExchangeStep::offer) {
      replies_.add_version(index);
      is_lacked_[index] = has_lack = true;
    }
  }
  if (has_lack) {
    // The next attempts repeat only the request.
    comparison_ = Comparison{statement, 1, true, now_us};
    comparison_us_ = now_us + context_.draw_delay_us(attempt_interval_us);
  } else if (comparison_ && comparison_->statement.sender == message.sender &&
             message.end_index == size_ && !has_lacks() && !replies_.has_entries()) {
    // The hashes differ in live tracks, which dissemination delivers, or in a lost part of the
    // offer.
    fail_comparison(now_us);
  }
}

void AntiEntropy::compare_overheard_versions(LocalTimeUs now_us, const ExchangeMessage& message,
                                             const Statement& statement) {
  const bool may_request = !is_recovering_ && !is_suspended_ && !has_lacks();
  bool has_lack = false;
  for (const auto [subject, version] : message.versions) {
    const Version own_version = table_.get_version(kind_, subject, 0);
    if (may_request && own_version < version && table_.is_long_silent(version)) {
      is_lacked_[subject] = has_lack = true;
    }
  }
  if (has_lack) {
    comparison_ = Comparison{statement, 1, true, now_us, true};
    comparison_us_ = now_us + attempt_interval_us + draw_contention_delay_us(context_);
  }
}

void AntiEntropy::end_comparison() {
  comparison_.reset();
  comparison_us_ = no_timeout;
  is_lacked_.assign(size_, false);
}

void AntiEntropy::fail_comparison(LocalTimeUs now_us) {
  // A radio that differs from several neighbors probably lacks a notice.
  const bool is_urgent = kind_ == EntryKind::notice && comparison_ && comparison_->is_own_need;
  failure_count_ = std::min(failure_count_ + 1, is_urgent ? 1 : max_failure_count);
  quiet_until_us_ = std::max(
      quiet_until_us_,
      now_us + stretch_delay_us(failure_pause_us << static_cast<unsigned>(failure_count_)));
  end_comparison();
}

void AntiEntropy::update_comparison(const ExchangeMessage& message, const Statement& statement) {
  if (!comparison_) {
    return;
  }
  const RadioId peer = comparison_->statement.sender;
  const bool has_equal_hash = is_equal(statement);
  // A radio with the same entries compares them in place of this one.
  const bool is_redundant = has_equal_hash && message.step != ExchangeStep::summary &&
                            message.peer == peer && comparison_->attempt_count == 0;
  if ((message.sender == peer && has_equal_hash) || is_redundant) {
    failure_count_ = 0;
    end_comparison();
  } else if (message.sender == peer) {
    comparison_->statement = statement;
  }
}

bool AntiEntropy::merge_entries(const ExchangeMessage& message, bool is_named) {
  const std::uint64_t previous_hash = table_.get_hash(kind_);
  for (const IndexedEntry& entry : message.entries) {
    replies_.record_entry(entry.index, table_.merge_entry(entry), is_named);
    is_lacked_[entry.index] = false;
  }
  if (kind_ == EntryKind::track) {
    table_.update_track_hash();
  }
  return table_.get_hash(kind_) != previous_hash;
}

void AntiEntropy::receive_message(LocalTimeUs now_us, const ExchangeMessage& message,
                                  const Statement& statement, std::int64_t airtime_us) {
  const bool is_fetch = message.step == ExchangeStep::query || message.is_answer();
  const bool is_named =
      message.step != ExchangeStep::summary && !is_fetch && message.peer == context_.get_own_id();
  const bool has_change = merge_entries(message, is_named);
  if (has_change) {
    has_merged_change_ = true;
    last_hash_ = table_.get_hash(kind_);
    failure_count_ = 0;
    if (comparison_ && is_named) {
      comparison_->attempt_count = 1;
      comparison_us_ = now_us + context_.draw_delay_us(attempt_interval_us);
    }
  }
  update_comparison(message, statement);
  if (message.step == ExchangeStep::summary) {
    return;
  }
  if (!is_fetch) {
    record_exchange_frame(now_us, airtime_us, has_change);
  }
  if (message.step == ExchangeStep::request) {
    request_quiet_until_us_ = now_us + attempt_interval_us;
  }
  if (!is_named && kind_ == EntryKind::track) {
    compare_overheard_versions(now_us, message, statement);
  }
  if (is_named && !is_suspended_ && replies_.can_answer(message.sender)) {
    schedule_reply(now_us, message, statement);
  }
}

void AntiEntropy::schedule_reply(LocalTimeUs now_us, const ExchangeMessage& message,
                                 const Statement& statement) {
  if (message.step == ExchangeStep::buckets) {
    replies_.answer_buckets(message);
    if (kind_ == EntryKind::notice) {
      record_summary(is_equal(statement));
    }
    // The sender is in range, and has probably asked because this radio is behind.
    if (lacks_notice() && !is_equal(statement)) {
      schedule_comparison(now_us, statement);
    }
  }
  answer_versions(now_us, message, statement);
  replies_.schedule_reply(now_us, message, statement.rssi_dbm);
}

LocalTimeUs AntiEntropy::find_quiet_end_us(const Comparison& comparison) const {
  if (comparison.is_overheard) {
    return request_quiet_until_us_;
  }
  if (lacks_notice()) {
    return std::min(quiet_until_us_, comparison.since_us + urgent_pacing.max_quiet_us);
  }
  const bool is_behind = kind_ == EntryKind::track && comparison.is_own_need &&
                         failure_count_ == 0 && busy_level_ == 0 && !is_mass_resumption();
  return is_behind
             ? std::min(quiet_until_us_, comparison.since_us + stretch_delay_us(max_own_wait_us))
             : quiet_until_us_;
}

bool AntiEntropy::fill_comparison(LocalTimeUs now_us, ExchangeMessage& message) {
  const Comparison comparison = comparison_.value_or(Comparison{});
  if (is_equal(comparison.statement) || (comparison.is_overheard && !has_lacks())) {
    failure_count_ = 0;
    end_comparison();
    return false;
  }
  const int attempt_count = comparison.is_overheard ? overheard_attempt_count : own_attempt_count;
  if (comparison.attempt_count >= (comparison.is_own_need ? attempt_count : other_attempt_count)) {
    fail_comparison(now_us);
    return false;
  }
  const LocalTimeUs quiet_until_us = find_quiet_end_us(comparison);
  if (is_suspended_ || now_us < quiet_until_us || replies_.get_due_us() != no_timeout ||
      (comparison.attempt_count == 0 && !is_settled(now_us))) {
    const LocalTimeUs delay_us = draw_contention_delay_us(context_);
    comparison_us_ = std::max(now_us, quiet_until_us) +
                     (comparison.is_overheard ? delay_us : stretch_delay_us(delay_us));
    return false;
  }
  if (!comparison.is_own_need && !throttle_.draw_participation(0, Throttle::Need::one_copy)) {
    end_comparison();
    return false;
  }
  message.peer = comparison.statement.sender;
  // While late reports make all summaries differ, only overheard versions show who is behind.
  message.needs_full_power = comparison.attempt_count >= 2 || failure_count_ > 0 ||
                             is_mass_resumption() || needs_repetition();
  // All who have heard the same summary must hear that this radio answers it.
  message.power_index =
      comparison.is_own_need && !message.needs_full_power
          ? find_power_index(context_.provisioning.radio, comparison.statement.rssi_dbm)
          : 0;
  replies_.fill_versions(is_lacked_, message);
  message.step = message.versions.size() > 0 ? ExchangeStep::request : ExchangeStep::buckets;
  if (message.step == ExchangeStep::buckets) {
    fill_buckets(table_, size_ <= max_unbucketed_size ? 1 : max_bucket_count, message);
  }
  return true;
}

bool AntiEntropy::fill_message(LocalTimeUs now_us, ExchangeMessage& message) {
  if (!table_.is_comparable(kind_)) {
    end_comparison();
    replies_.cancel_reply();
    return false;
  }
  return replies_.fill_message(now_us, message) ||
         (now_us >= comparison_us_ && fill_comparison(now_us, message));
}

void AntiEntropy::record_busy_channel(LocalTimeUs now_us) {
  // A congested channel also hides the frames that would postpone this comparison.
  busy_level_ = needs_repetition() ? 1 : std::min(busy_level_ + 1, max_busy_level);
  const LocalTimeUs pause_us =
      std::min(min_reply_delay_us << busy_level_, get_pacing(is_background_).max_quiet_us);
  quiet_until_us_ = std::max(quiet_until_us_, now_us + pause_us);
  comparison_us_ = comparison_ ? now_us + pause_us : no_timeout;
  if (comparison_ && !comparison_->is_own_need && busy_level_ > 1) {
    end_comparison();
  }
}

void AntiEntropy::record_sent(LocalTimeUs now_us, const ExchangeMessage& message,
                              std::int64_t airtime_us) {
  postpone_comparisons(now_us, airtime_us);
  // `fill_comparison` waits until no reply is due.
  if (replies_.get_due_us() == no_timeout || message.step == ExchangeStep::buckets) {
    if (comparison_) {
      ++comparison_->attempt_count;
      attempt_us_ = now_us;
      // While the table keeps changing, each comparison waits for the longest time again.
      latest_settled_us_ = now_us + get_pacing(is_background_).max_settling_us;
      busy_level_ -= busy_level_ > 0 ? 1 : 0;
      comparison_us_ = now_us + stretch_delay_us(context_.draw_delay_us(attempt_interval_us));
    }
    return;
  }
  replies_.record_sent(now_us, message, airtime_us);
}

}  // namespace ridgeline::core
