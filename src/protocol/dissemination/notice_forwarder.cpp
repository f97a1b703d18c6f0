#include "protocol/dissemination/notice_forwarder.hpp"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

#include "protocol/platform/hash.hpp"

namespace ridgeline::core::gossip {
namespace {

/// The owners of the slots in this time can forward a notice without an extra frame.
constexpr float max_notice_wait_s = 0.4;
/// The neighbors of a radio that catches up on an older notice hold it already.
constexpr IncidentTimeS max_notice_age_s = 120;
/// With more pending notices, a frame counts as this number of copies, divided by the share of the
/// frames that arrive. If that is all copies, only a few neighbors forward each new notice.
constexpr int max_unweighted_count = 32;
constexpr float copy_weight_gain = 1.1F;
constexpr float jammed_forwarder_count = 4;
/// A radio hears about two digests a second on a congested channel, and each repeats one range.
constexpr float repetition_timeout_s = 15;
/// Among more contenders, comparisons fail too often even for a few notices.
constexpr float min_congested_contender_count = 100;
/// The first reports of a start have spread after this many rounds.
constexpr int report_round_count = 3;

}  // namespace

NoticeForwarder::NoticeForwarder(const GossipContext& context, SubjectTable& table,
                                 OwnEmergency& own, const SiteTable& sites,
                                 const ContentionEstimator& contention)
    : context_(context),
      table_(table),
      own_(own),
      sites_(sites),
      contention_(contention),
      states_(static_cast<std::size_t>(context.radio_count)) {}

void NoticeForwarder::clear() {
  for (RadioId subject = 0; subject < context_.radio_count; ++subject) {
    states_[subject] = {.hash = static_cast<std::uint32_t>(table_.hash_notice(subject))};
  }
  table_hash_ = table_.get_notices_hash();
  pending_count_ = 0;
  repeated_ranges_ = 0;
  unreported_cs_ = context_.start_cs + 100 * report_round_count * context_.round_s;
}

void NoticeForwarder::queue_unreported_notices() {
  const auto is_unreported = [&](RadioId subject) {
    return table_.get_notice(subject).notice.time_s != 0 && !table_.is_notice_deferrable(subject);
  };
  int count = 0;
  for (RadioId subject = 0; subject < context_.radio_count; ++subject) {
    count += is_unreported(subject) ? 1 : 0;
  }
  if (!table_.has_many_deferrable_notices() || count > max_unweighted_count) {
    return;
  }
  since_cs_ = has_demand() ? since_cs_ : context_.now_cs;
  for (RadioId subject = 0; subject < context_.radio_count; ++subject) {
    if (is_unreported(subject)) {
      add_demand(subject);
    }
  }
}

void NoticeForwarder::add_demand(RadioId subject) {
  auto& demands = states_[subject].demands;
  pending_count_ -= demands[0] != 0 ? 1 : 0;
  demands.fill(static_cast<std::uint32_t>(sites_.get_sites()));
  pending_count_ += demands[0] != 0 ? 1 : 0;
}

void NoticeForwarder::queue_changes() {
  if (context_.now_cs >= unreported_cs_) {
    unreported_cs_ = std::numeric_limits<TimeCs>::max();
    queue_unreported_notices();
  }
  if (std::exchange(table_hash_, table_.get_notices_hash()) == table_.get_notices_hash()) {
    return;
  }
  // A notice from a radio without GNSS time looks old, so only a starting radio judges the age.
  const bool is_starting =
      context_.get_elapsed_s(context_.start_cs) < static_cast<float>(max_notice_age_s);
  const IncidentTimeS min_time_s = is_starting ? context_.now_cs / 100 - max_notice_age_s : 0;
  since_cs_ = has_demand() ? since_cs_ : context_.now_cs;
  const bool defers_raises = is_starting && table_.has_many_deferrable_notices();
  for (RadioId subject = 0; subject < context_.radio_count; ++subject) {
    State& state = states_[subject];
    const auto hash = static_cast<std::uint32_t>(table_.hash_notice(subject));
    if (defers_raises && table_.is_notice_deferrable(subject)) {
      pending_count_ -= state.demands[0] != 0 ? 1 : 0;
      state = {.hash = hash};
    } else if (std::exchange(state.hash, hash) != hash &&
               table_.get_notice(subject).notice.time_s >= min_time_s &&
               (subject == context_.own_id || draw_forwarding())) {
      add_demand(subject);
    }
  }
}

std::size_t NoticeForwarder::get_copy_weight() const {
  // Collisions hide most copies of a flood of notices, and each further one adds to them.
  return pending_count_ > max_unweighted_count
             ? std::clamp<std::size_t>(
                   static_cast<std::size_t>(copy_weight_gain / contention_.get_reception_share()),
                   1, copy_count)
             : 1;
}

bool NoticeForwarder::draw_forwarding() const {
  return get_copy_weight() < copy_count ||
         context_.node.draw_share() * static_cast<float>(sites_.get_neighbor_count()) <
             jammed_forwarder_count;
}

void NoticeForwarder::record_copy(RadioId subject, ColumnMask unreached) {
  auto& demands = states_[subject].demands;
  if (demands[0] == 0) {
    return;
  }
  const std::size_t weight = get_copy_weight();
  for (std::size_t index = 0; index < copy_count; ++index) {
    demands[index] &= static_cast<std::uint32_t>(unreached) |
                      (index + weight < copy_count ? demands[index + weight] : 0);
  }
  pending_count_ -= demands[0] == 0 ? 1 : 0;
  since_cs_ = (demands[0] & unreached) == 0 ? context_.now_cs : since_cs_;
}

void NoticeForwarder::record_received(const Digest& digest, ColumnMask unreached) {
  for (const NoticeEntry& entry : digest.notices) {
    if (entry.subject == context_.own_id) {
      own_.receive_notice(entry.notice, true);
    } else {
      table_.merge_notice(entry.subject, entry.notice);
    }
  }
  queue_changes();
  for (const NoticeEntry& entry : digest.notices) {
    if (entry.notice == table_.get_notice(entry.subject).notice) {
      record_copy(entry.subject, unreached);
    }
  }
}

void NoticeForwarder::record_sent(const Digest& digest) {
  for (const NoticeEntry& entry : digest.notices) {
    next_subject_ = entry.subject + 1;
    if (entry.notice != table_.get_notice(entry.subject).notice) {
      continue;
    }
    record_copy(entry.subject, 0);
    if (entry.subject == context_.own_id) {
      own_.record_transmission();
    }
  }
}

void NoticeForwarder::add_backlog(TimeCs time_cs, Backlog& backlog) const {
  if (has_demand()) {
    backlog.due_share += 0.5F + 0.5F * to_seconds(time_cs - since_cs_) / max_notice_wait_s;
  }
}

void NoticeForwarder::repeat_notices(NoticeRangeMask ranges) {
  if (context_.now_cs >= repetition_end_cs_) {
    repeated_ranges_ = 0;
  }
  if (ranges != 0 && (table_.has_many_notices() ||
                      contention_.get_contender_count() > min_congested_contender_count)) {
    repeated_ranges_ |= ranges;
    repetition_end_cs_ = context_.now_cs + to_centiseconds(repetition_timeout_s);
  }
}

void NoticeForwarder::list_repeated_range(Digest& digest) const {
  // Neighbors select independent ranges, so together they cover all.
  const std::uint64_t hash =
      mix_bits(static_cast<std::uint64_t>(digest.end_index) * max_radio_count + context_.own_id);
  unsigned ranges = repeated_ranges_;
  for (auto count = hash % static_cast<unsigned>(std::popcount(ranges)); count > 0; --count) {
    ranges &= ranges - 1;
  }
  const auto range = static_cast<unsigned>(std::countr_zero(ranges));
  // A digest may hold only the first part of the list.
  const std::uint64_t start =
      (range * table_.get_size() + (hash >> 32U) % table_.get_size()) / notice_range_count;
  for (RadioId offset = 0; offset < table_.get_size(); ++offset) {
    const auto subject = static_cast<RadioId>((start + offset) % table_.get_size());
    const Notice& notice = table_.get_notice(subject).notice;
    if (subject * notice_range_count / table_.get_size() == range && notice.time_s != 0) {
      digest.notices.append({subject, notice});
    }
  }
}

void NoticeForwarder::list_notices(Digest& digest) const {
  if (repeated_ranges_ != 0 && !has_demand()) {
    list_repeated_range(digest);
  }
  for (const bool is_raised : {true, false}) {
    for (int offset = 0; has_demand() && offset < context_.radio_count; ++offset) {
      const auto subject = static_cast<RadioId>((next_subject_ + offset) % context_.radio_count);
      const Notice& notice = table_.get_notice(subject).notice;
      if (states_[subject].demands[0] != 0 && notice.is_raised == is_raised) {
        digest.notices.append({subject, notice});
      }
    }
  }
}

}  // namespace ridgeline::core::gossip
