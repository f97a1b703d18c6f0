#include "protocol/dissemination/peer_responder.hpp"

#include <algorithm>
#include <bit>

#include "protocol/dissemination/digest_fitting.hpp"
#include "protocol/dissemination/report_queue.hpp"
#include "protocol/wire/flood_codec.hpp"

namespace ridgeline::core {
namespace {

/// The answer to a query may follow this many cycles later. Other replies end with their cycle.
constexpr int answer_timeout_cycles = 2;

}  // namespace

void PeerResponder::start_cycle(Cycle cycle) {
  cycle_ = cycle;
  // On a busy channel, queries get mostly the last slots of a cycle.
  if (reply_ && (!reply_->range || cycle - request_cycle_ > answer_timeout_cycles)) {
    cancel_reply();
  }
}

void PeerResponder::record_request(RadioId sender, const PeerHeader& header, const Digest& digest) {
  const bool is_correction = header.peer != context_.get_own_id();
  if (is_correction && (reply_ || !header.range)) {
    return;
  }
  const Schedule& schedule = context_.schedule;
  is_correction_ = is_correction;
  request_cycle_ = cycle_;
  std::ranges::fill(items_, 0);
  bool has_items = false;
  for (const NeedEntry& need : digest.needs) {
    const IncidentTimeS due_s = schedule.get_due_time_s(need.subject, cycle_);
    const Track& track = table_[need.subject].track;
    // A newer confirmation of the same fix does not change a last known position.
    const bool is_relevant = !is_correction || (track.fix_time_s > need.held_time_s &&
                                                is_silent(schedule, cycle_, track));
    // The requester takes a missing answer to its query as proof that there is no newer track.
    const bool is_sendable = need.kind == NeedKind::last_known
                                 ? SubjectTable::has_track_until(table_[need.subject],
                                                                 schedule.get_report_time_s(cycle_))
                                 : table_.has_sendable_track(table_[need.subject], due_s);
    if (is_relevant && is_sendable) {
      items_[need.subject] = table_.find_answer(need, due_s);
      has_items |= items_[need.subject] != 0;
    }
  }
  reply_ = {sender, true, header.power_index, is_correction ? std::nullopt : header.range};
  if (!has_items && !reply_->range) {
    cancel_reply();
  }
}

void PeerResponder::record_anchors(const Digest& digest) {
  for (const AnchorEntry& anchor : digest.anchors) {
    if (is_correction_ && anchor.track.fix_time_s >= table_[anchor.subject].track.fix_time_s) {
      items_[anchor.subject] = 0;
    }
  }
}

RadioId PeerResponder::list_items(std::size_t weight_limit, Digest& digest) const {
  digest.clear();
  RadioId subject = 0;
  for (; subject < table_.get_size(); ++subject) {
    const ItemMask items = items_[subject];
    if (items != 0 &&
        (get_weight(digest) >= weight_limit || digest.anchors.get_free_count() == 0)) {
      break;
    }
    if ((items & anchor_bit) != 0) {
      digest.anchors.append({subject, table_[subject].track});
    }
    for (unsigned steps = items & table_[subject].logged; steps != 0; steps &= steps - 1) {
      const StepEntry entry = table_.make_step_entry(subject, std::countr_zero(steps), cycle_);
      if (entry.cycle_age < log_depth * context_.schedule.get_shard_count()) {
        digest.steps.append(entry);
      }
    }
  }
  return subject;
}

std::optional<PeerHeader> PeerResponder::build_frame(std::size_t capacity_bytes, Digest& digest,
                                                     Body& body) const {
  if (!reply_) {
    return std::nullopt;
  }
  PeerHeader header = *reply_;
  const bool fits_slot = fit_digest(capacity_bytes, digest, body, [&](std::size_t weight_limit) {
    const RadioId end = list_items(weight_limit, digest);
    if (header.range) {
      header.range->end = std::clamp(end, header.range->first, header.range->end);
    }
    encode_peer_frame(context_.schedule, cycle_, header, digest, body);
  });
  return fits_slot && (header.range || get_weight(digest) > 0) ? std::optional(header)
                                                               : std::nullopt;
}

}  // namespace ridgeline::core
