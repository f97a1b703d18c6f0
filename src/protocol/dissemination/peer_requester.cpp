#include "protocol/dissemination/peer_requester.hpp"

#include <algorithm>

#include "protocol/wire/flood_codec.hpp"

namespace ridgeline::core {
namespace {

/// A need in an uplink is cheaper, so a request waits for an entry of this age, or this many gaps.
constexpr int urgent_age_s = 45;
constexpr int request_gap_count = 30;
constexpr int max_failed_request_count = 2;
constexpr int max_failed_query_count = 8;
/// A frame has the least power that leaves its peer this margin.
constexpr float peer_margin_db = 12;

}  // namespace

void PeerRequester::start_cycle(Cycle cycle) {
  cycle_ = cycle;
  failed_request_count_ = failed_query_count_ = 0;
}

std::optional<NeedEntry> PeerRequester::find_gap(RadioId subject) const {
  return table_[subject].has_gap() ? needs_.find_need(subject) : std::nullopt;
}

bool PeerRequester::is_request_due() const {
  if (failed_request_count_ >= max_failed_request_count) {
    return false;
  }
  const IncidentTimeS now_s = context_.schedule.get_report_time_s(cycle_);
  int gap_count = 0;
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
    const Subject& state = table_[subject];
    // The base of this cycle's step may still be on its way.
    if (find_gap(subject) && state.log_time_s >= now_s - context_.schedule.get_round_s() &&
        (++gap_count >= request_gap_count || state.track.confirmed_time_s <= now_s - urgent_age_s)) {
      return true;
    }
  }
  return false;
}

bool PeerRequester::is_frame_due() const {
  return (failed_query_count_ < max_failed_query_count && witnesses_.find_due_witness()) ||
         is_request_due();
}

std::uint8_t PeerRequester::select_power(RadioId peer) const {
  const RadioParameters& radio = context_.provisioning.radio;
  std::uint8_t index = 0;
  while (index + 1U < radio.power_level_count &&
         radio.tx_power_dbm[0] - radio.tx_power_dbm[index + 1] <=
             neighbors_[peer].margin_db - peer_margin_db) {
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

std::optional<PeerHeader> PeerRequester::build_frame(std::size_t capacity_bytes, Digest& digest,
                                                     Body& body) {
  const std::optional<RadioId> witness = witnesses_.find_due_witness();
  PeerHeader header;
  if (is_request_due()) {
    header.peer = select_peer();
  } else if (witness) {
    header.peer = *witness;
    header.range = {witnesses_.get_cursor(*witness), table_.get_size()};
  } else {
    return std::nullopt;
  }
  header.power_index = select_power(header.peer);
  digest.clear();
  for (RadioId subject = header.range ? header.range->first : 0; subject < table_.get_size();
       ++subject) {
    const Track& track = table_[subject].track;
    std::optional<NeedEntry> need = header.range ? std::nullopt : find_gap(subject);
    if (header.range && !view_.is_confirmed_since_boot(track) && subject != context_.get_own_id()) {
      const IncidentTimeS due_s = context_.schedule.get_due_time_s(subject, cycle_);
      need = {subject, NeedKind::last_known, 0,
              std::clamp(due_s, no_time, track.confirmed_time_s)};
    }
    if (need && !digest.needs.append(*need) && header.range) {
      header.range->end = std::min(header.range->end, subject);
    }
  }
  if (digest.needs.empty() && header.range) {
    witnesses_.record_answer(header.peer, *header.range);
  }
  while (!digest.needs.empty()) {
    encode_peer_frame(context_.schedule, cycle_, header, digest, body);
    if (body.size <= capacity_bytes) {
      return header;
    }
    std::ranges::sort(digest.needs, {}, &NeedEntry::subject);
    const std::size_t count = digest.needs.size() * capacity_bytes / (body.size + 1);
    if (header.range) {
      header.range->end = digest.needs[count].subject;
    }
    digest.needs.truncate(count);
  }
  return std::nullopt;
}

void PeerRequester::record_sent(const PeerHeader& header) {
  if (header.range) {
    ++failed_query_count_;
    witnesses_.record_query(header.peer);
  } else {
    ++failed_request_count_;
    ++unanswered_count_;
  }
}

void PeerRequester::record_reply(RadioId sender, const PeerHeader& header) {
  if (header.range) {
    failed_query_count_ = std::max(0, failed_query_count_ - 1);
    witnesses_.record_answer(sender, *header.range);
  } else {
    failed_request_count_ = std::max(0, failed_request_count_ - 1);
    unanswered_count_ = 0;
  }
}

}  // namespace ridgeline::core
