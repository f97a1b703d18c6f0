#include "protocol/dissemination/startup_exchange.hpp"

#include <algorithm>
#include <cmath>

namespace ridgeline::core::gossip {
namespace {

/// The `rebuild` deadline is later after a mass restart of more than the reference roster.
constexpr float small_roster_startup_s = 90;
constexpr float large_roster_startup_s = 250;
/// Counts differ while the first keyframes are in flight, so the comparison starts after them.
constexpr float comparison_delay_round_count = 1.3;
/// On a slow channel that takes longer, since flooding one keyframe occupies it for this many bits.
constexpr float keyframe_flood_bits = 640;
constexpr float max_comparison_delay_round_count = 1.65;
/// An older track is not counted, and not sent as an answer.
constexpr IncidentTimeS max_live_age_s = 55;
constexpr float target_timeout_s = 10;
/// Between missing sets, on an idle channel.
constexpr float missing_interval_s = 1.7;
/// A set can fill a frame, so among more contenders the interval grows with their number. The
/// frames would otherwise have no room for the answers.
constexpr float max_eager_contender_count = 10;
/// Each newly seen subject postpones the missing set, whose answers would duplicate the keyframes
/// and anchors that are still arriving.
constexpr float progress_delay_s = 0.15;
constexpr float max_answer_delay_s = 1.5;

}  // namespace

StartupExchange::StartupExchange(const GossipContext& context, const SubjectTable& table,
                                 const ReportWindow& window, const SiteTable& sites,
                                 const LoadControl& load, const ContentionEstimator& contention,
                                 AnchorExchange& anchors)
    : context_(context),
      table_(table),
      window_(window),
      sites_(sites),
      load_(load),
      contention_(contention),
      anchors_(anchors),
      is_seen_(static_cast<std::size_t>(context.radio_count)) {}

void StartupExchange::clear() {
  is_seen_.assign(is_seen_.size(), false);
  seen_count_ = target_count_ = 0;
}

void StartupExchange::record_first_track(RadioId subject) {
  is_seen_[subject] = true;
  ++seen_count_;
  missing_since_cs_ =
      std::min(context_.now_cs, missing_since_cs_ + to_centiseconds(progress_delay_s));
}

bool StartupExchange::is_starting() const {
  return context_.get_elapsed_s(context_.start_cs) <
         (context_.roster_scale > 1 ? large_roster_startup_s : small_roster_startup_s);
}

bool StartupExchange::is_in_first_round() const {
  const auto round_s = static_cast<float>(context_.round_s);
  const float flood_s = keyframe_flood_bits * static_cast<float>(context_.radio_count) /
                        static_cast<float>(context_.node.provisioning.radio.bitrate_bps);
  return context_.get_elapsed_s(context_.start_cs) <
         std::clamp(flood_s, comparison_delay_round_count * round_s,
                    max_comparison_delay_round_count * round_s);
}

bool StartupExchange::is_comparing() const { return is_starting() && !is_in_first_round(); }

bool StartupExchange::is_live(RadioId subject) const {
  return window_.get_next_index(subject) >= window_.get_dropped_end() &&
         context_.now_cs / 100 - table_[subject].track.confirmed_time_s < max_live_age_s;
}

bool StartupExchange::is_behind() const {
  return target_count_ > seen_count_ && is_comparing() &&
         context_.get_elapsed_s(target_cs_) < target_timeout_s;
}

float StartupExchange::get_wait_share(TimeCs time_cs) const {
  // In a backlog, most unseen subjects have a keyframe in flight.
  if (!is_behind() || load_.is_draining()) {
    return 0;
  }
  // The size of the set grows with the smaller of its two parts.
  const auto size = static_cast<float>(std::min(seen_count_, context_.radio_count - seen_count_));
  const float load_factor =
      std::max(load_.get_price(),
               std::min(contention_.get_contender_count(), size) / max_eager_contender_count);
  return to_seconds(time_cs - missing_since_cs_) /
         (missing_interval_s * context_.time_scale * load_factor);
}

void StartupExchange::add_backlog(TimeCs time_cs, Backlog& backlog) const {
  const float wait_share = get_wait_share(time_cs);
  backlog.due_share += wait_share * wait_share;
  backlog.max_request_wait_s = std::max(
      backlog.max_request_wait_s, (wait_share - 1) * missing_interval_s * context_.time_scale);
}

void StartupExchange::fill_digest(Digest& digest) const {
  if (!is_comparing()) {
    return;
  }
  digest.seen_count = static_cast<std::uint16_t>(seen_count_);
  if (get_wait_share(context_.now_cs) >= 0.5F) {
    digest.missing_begin = missing_begin_;
    digest.missing_span = context_.radio_count;
    digest.is_missing = is_seen_;
    digest.is_missing.flip();
  }
}

void StartupExchange::record_sent(const Digest& digest) {
  if (digest.missing_span > 0) {
    missing_begin_ = (digest.missing_begin + digest.missing_span) % context_.radio_count;
    missing_since_cs_ = context_.now_cs;
  }
}

void StartupExchange::record_received(const Digest& digest, ColumnMask requester, bool is_near) {
  if (digest.missing_span > 0) {
    answer_missing_set(digest, requester, is_near);
  }
  if (is_comparing()) {
    update_target_count(digest);
  }
}

void StartupExchange::answer_missing_set(const Digest& digest, ColumnMask requester, bool is_near) {
  // The delay's density grows exponentially, so that about one neighbor answers early and
  // suppresses the others.
  const float delay_share = 1 + std::log(context_.node.draw_share()) /
                                    std::log(static_cast<float>(sites_.get_neighbor_count() + 2));
  const TimeCs due_cs =
      context_.now_cs + to_centiseconds(max_answer_delay_s * std::max(0.0F, delay_share));
  const bool is_responder = digest.responder.value_or(context_.own_id) == context_.own_id;
  int own_count = 0;
  int shared_count = 0;
  digest.visit_missing_span([&](RadioId subject) {
    own_count += is_seen_[subject] ? 0 : 1;
    if (digest.is_missing[subject]) {
      shared_count += is_seen_[subject] ? 0 : 1;
      if (is_responder && !window_.needs_anchor(subject) && is_live(subject)) {
        anchors_.add_demand(subject, requester, digest.responder ? context_.now_cs : due_cs, true);
      }
    }
  });
  // A nearby radio's set that contains the own one stands in for it.
  if (is_near && shared_count > 0 && shared_count == own_count) {
    missing_since_cs_ = context_.now_cs;
  }
}

void StartupExchange::update_target_count(const Digest& digest) {
  const auto is_unseen_offer = [&](const DigestEntry& entry) {
    return entry.status == ReportStatus::held && entry.depth < 2 * context_.radio_count &&
           !is_seen_[static_cast<std::size_t>(digest.get_index(entry) % context_.radio_count)];
  };
  // A sender without a count is assumed complete once it holds a report of an unseen subject.
  int count = digest.seen_count.value_or(0);
  if (!digest.seen_count && std::ranges::any_of(digest.entries, is_unseen_offer)) {
    count = context_.radio_count;
  }
  if (count <= seen_count_) {
    return;
  }
  if (!is_behind()) {
    target_count_ = 0;
    missing_since_cs_ = context_.now_cs;
  }
  target_count_ = std::max(target_count_, count);
  target_cs_ = context_.now_cs;
}

}  // namespace ridgeline::core::gossip
