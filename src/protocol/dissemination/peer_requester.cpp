#include "protocol/dissemination/peer_requester.hpp"

#include <algorithm>
#include <utility>

#include "protocol/dissemination/digest_fitting.hpp"
#include "protocol/state/silence_tracker.hpp"
#include "protocol/wire/flood_codec.hpp"

namespace ridgeline::core {
namespace {

/// A need in an uplink is cheaper, so a request waits for an entry of this age, or this many gaps.
constexpr int urgent_age_s = 50;
constexpr int request_gap_count = 20;
/// The unanswered frames per cycle. On a busy channel, a radio sends only one such request.
constexpr int max_failure_count = 5;
/// A frame has the least power that leaves its peer this margin.
constexpr float peer_margin_db = 12;
/// A witness's margin may be outdated. A query adds this per unanswered one, and if either radio is
/// aboard a vehicle.
constexpr float failure_reserve_db = 10;
constexpr float aboard_reserve_db = 20;

}  // namespace

void PeerRequester::start_cycle(Cycle cycle) {
  cycle_ = cycle;
  failed_query_count_ = 0;
  covering_querier_.reset();
  // Under a backlog, the neighbors mostly lack the same reports.
  failed_request_count_ =
      context_.draw_event(neighbors_.get_backlog_share()) ? max_failure_count : 0;
}

std::optional<NeedEntry> PeerRequester::find_gap(RadioId subject) const {
  return table_[subject].has_gap() ? needs_.describe_need(subject) : std::nullopt;
}

bool PeerRequester::is_request_due() const {
  if (failed_request_count_ >= (neighbors_.is_channel_idle() ? max_failure_count : 1)) {
    return false;
  }
  const IncidentTimeS now_s = context_.schedule.get_report_time_s(cycle_);
  int gap_count = 0;
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
    const Subject& state = table_[subject];
    if (find_gap(subject) && (++gap_count >= request_gap_count ||
                              state.track.confirmed_time_s <= now_s - urgent_age_s)) {
      return true;
    }
  }
  return false;
}

std::optional<RadioId> PeerRequester::find_witness() const {
  return failed_query_count_ < max_failure_count ? witnesses_.find_due_witness() : std::nullopt;
}

bool PeerRequester::is_frame_due() const {
  return is_handover_due_ || is_own_anchor_due_ || find_witness() || is_request_due();
}

float PeerRequester::get_query_reserve_db(RadioId witness) const {
  const bool is_aboard = table_[context_.get_own_id()].track.motion != foot_motion ||
                         table_[witness].track.motion != foot_motion;
  return failure_reserve_db * static_cast<float>(witnesses_.get_query_count(witness)) +
         (is_aboard ? aboard_reserve_db : 0);
}

std::uint8_t PeerRequester::select_power(RadioId peer, float reserve_db) const {
  const RadioParameters& radio = context_.provisioning.radio;
  std::uint8_t index = 0;
  while (index + 1U < radio.power_level_count &&
         radio.tx_power_dbm[0] - radio.tx_power_dbm[index + 1] <=
             neighbors_[peer].margin_db - peer_margin_db - reserve_db) {
    ++index;
  }
  return index;
}

/// Alternates between a random one of the nearest neighbors, since most losses affect one radio,
/// and the source of a random gap, which holds its base.
RadioId PeerRequester::select_peer() const {
  const Cycle oldest_cycle = cycle_ - 2 * context_.schedule.get_shard_count();
  RadioId peer = 0;
  int best_rank = 1;
  int best_count = 0;
  const auto offer_peer = [&](RadioId radio, int rank) {
    best_count = rank > best_rank ? 0 : best_count;
    best_rank = std::max(best_rank, rank);
    peer = rank == best_rank && context_.draw_index(++best_count) == 0 ? radio : peer;
  };
  for (RadioId radio = 0; radio < table_.get_size(); ++radio) {
    if (find_gap(radio)) {
      offer_peer(queue_[radio].source, 1);
    }
    if (unanswered_count_ % 2 == 0 && neighbors_[radio].heard_cycle >= oldest_cycle &&
        !neighbors_[radio].is_recovering) {
      offer_peer(radio, 2 * select_power(radio));
    }
  }
  return peer;
}

std::optional<NeedEntry> PeerRequester::find_version(RadioId subject) const {
  const Track& track = table_[subject].track;
  const bool is_silent =
      !view_.is_confirmed_since_boot(track) ||
      (witnesses_.is_released() && has_long_silence(context_.schedule, cycle_, table_[subject]));
  if (!is_silent || subject == context_.get_own_id()) {
    return std::nullopt;
  }
  const IncidentTimeS due_s = context_.schedule.get_due_time_s(subject, cycle_);
  return NeedEntry{subject, NeedKind::last_known, 0,
                   std::clamp(due_s, no_time, track.confirmed_time_s)};
}

void PeerRequester::list_needs(std::size_t weight_limit, PeerHeader& header, Digest& digest) const {
  RadioId subject = header.range ? header.range->first : 0;
  for (; subject < table_.get_size(); ++subject) {
    const std::optional<NeedEntry> need = header.range ? find_version(subject) : find_gap(subject);
    if (need && (get_weight(digest) >= weight_limit || !digest.needs.append(*need))) {
      break;
    }
  }
  if (header.range) {
    header.range->end = subject;
  }
}

std::optional<PeerHeader> PeerRequester::build_frame(std::size_t capacity_bytes, Digest& digest,
                                                     Body& body) {
  const std::optional<RadioId> witness = find_witness();
  const Subject& own = table_[context_.get_own_id()];
  is_own_anchor_due_ = is_own_anchor_due_ &&
                       table_.has_sendable_track(own, context_.schedule.get_report_time_s(cycle_));
  const bool is_handover = std::exchange(is_handover_due_, false) || is_own_anchor_due_;
  PeerHeader header{context_.get_own_id()};
  if (!is_handover) {
    header.peer = witness ? *witness : select_peer();
    header.power_index = select_power(header.peer, witness ? get_query_reserve_db(*witness) : 0);
  }
  if (witness && !is_handover) {
    header.range = SubjectRange{witnesses_.get_cursor(*witness)};
  }
  const bool fits_slot = fit_digest(capacity_bytes, digest, body, [&](std::size_t weight_limit) {
    digest.clear();
    if (is_handover) {
      const std::size_t max_count = weight_limit / anchor_weight;
      if (is_own_anchor_due_) {
        digest.anchors.append({context_.get_own_id(), own.track});
      }
      notices_.list_handovers(max_count, digest);
      is_handover_due_ = max_count > 1 && digest.notices.size() == max_count;
    } else {
      list_needs(weight_limit, header, digest);
    }
    encode_peer_frame(context_.schedule, cycle_, header, digest, body);
  });
  if (digest.needs.empty() && header.range) {
    witnesses_.record_answer(header.peer, *header.range);
  }
  return fits_slot && get_weight(digest) > 0 ? std::optional(header) : std::nullopt;
}

void PeerRequester::record_query(RadioId sender, SubjectRange range, Digest& digest) {
  covering_querier_.reset();
  if (!witnesses_.is_active()) {
    return;
  }
  std::ranges::sort(digest.needs, {}, &NeedEntry::subject);
  auto stated = digest.needs.begin();
  bool has_live_subject = false;
  for (RadioId subject = range.first; subject < range.end; ++subject) {
    const bool is_stated = stated != digest.needs.end() && stated->subject == subject;
    const std::optional<NeedEntry> own = find_version(subject);
    if (own && is_stated && stated->held_time_s > own->held_time_s) {
      witnesses_.record_offer(sender);
      return;
    }
    if (own && !is_stated) {
      witnesses_.record_live_subject(subject);
      has_live_subject = true;
    }
    stated += is_stated ? 1 : 0;
  }
  witnesses_.record_answer(sender, range);
  if (has_live_subject) {
    witnesses_.record_offer(sender);
    return;
  }
  covering_querier_ = sender;
  covered_range_ = range;
}

void PeerRequester::record_sent(const PeerHeader& header) {
  is_own_anchor_due_ = is_own_anchor_due_ && header.peer != context_.get_own_id();
  if (header.range) {
    ++failed_query_count_;
    witnesses_.record_query(header.peer);
  } else {
    ++failed_request_count_;
    ++unanswered_count_;
  }
}

void PeerRequester::record_reply(RadioId sender, const PeerHeader& header) {
  if (header.peer != context_.get_own_id()) {
    if (header.range && header.peer == covering_querier_ &&
        header.range->first == covered_range_.first && header.range->end <= covered_range_.end) {
      witnesses_.record_answer(sender, *header.range);
    }
    // The sender's answer to a neighbor has delivered what it offers.
    if (header.range == SubjectRange{0, table_.get_size()}) {
      witnesses_.clear_offer(sender);
    }
  } else if (header.range) {
    failed_query_count_ = std::max(0, failed_query_count_ - 1);
    witnesses_.record_answer(sender, *header.range);
    // Neighbors mostly offer the same tracks.
    if (header.range->end == table_.get_size()) {
      witnesses_.clear_offers();
    }
  } else {
    failed_request_count_ = std::max(0, failed_request_count_ - 1);
    unanswered_count_ = 0;
  }
}

}  // namespace ridgeline::core
