#include "protocol/dissemination/anchor_requester.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/platform/budget_guard.hpp"

namespace ridgeline::core::gossip {
namespace {

/// The responder is a strong and recent holder. A higher margin adds no reliability.
constexpr float max_responder_margin_db = 20;
constexpr float responder_decay_db_per_s = 5;
/// A missing set is due if it is no longer than this many bits per unit of evidence.
constexpr float bits_per_evidence = 15;
constexpr float min_evidence_count = 2;
constexpr float evidence_decay_s = 5;
/// Each anchor that arrives stands for this many that were lost.
constexpr float lost_anchor_share = 0.2;
/// A transfer has ended this long after its request, or after its last anchor.
constexpr float answer_timeout_s = 2;
constexpr float anchor_timeout_s = 1;
/// A missing set then waits this long for the own slot.
constexpr float set_wait_s = 1;
constexpr float slot_share = 0.1;
/// The responder's airtime budget must hold the answer, at this size for each anchor.
constexpr int anchor_bits = 32;
/// Among more contenders, most own slots have a digest.
constexpr float min_busy_contender_count = 30;
/// Steps are late if this share of the subjects lacks two rounds.
constexpr float min_late_share = 0.04;

}  // namespace

void AnchorRequester::clear() {
  responder_.reset();
  evidence_count_ = 0;
  responder_cs_ = evidence_cs_ = transfer_end_cs_ = long_ago_cs;
}

void AnchorRequester::record_holder(RadioId sender) {
  const float margin_db = std::min(sites_.get_margin_db(sender), max_responder_margin_db);
  if (margin_db >
      responder_margin_db_ - responder_decay_db_per_s * context_.get_elapsed_s(responder_cs_)) {
    responder_ = sender;
    responder_margin_db_ = margin_db;
    responder_cs_ = context_.now_cs;
  }
}

float AnchorRequester::get_evidence_count() const {
  return evidence_count_ * std::exp(-context_.get_elapsed_s(evidence_cs_) / evidence_decay_s);
}

void AnchorRequester::add_evidence(float count) {
  evidence_count_ = get_evidence_count() + count;
  evidence_cs_ = context_.now_cs;
}

void AnchorRequester::record_baseless_step() { add_evidence(1); }

void AnchorRequester::record_arrival(RadioId sender) {
  record_holder(sender);
  add_evidence(lost_anchor_share);
  transfer_end_cs_ = context_.now_cs + to_centiseconds(anchor_timeout_s);
}

float AnchorRequester::get_idle_wait_s(float wait_s, TimeCs time_cs) const {
  return std::clamp(to_seconds(time_cs - transfer_end_cs_), 0.0F, wait_s);
}

int AnchorRequester::count_due_subjects(TimeCs time_cs) const {
  const float evidence_count = get_evidence_count();
  // With scarce airtime, answers take longer than a round, and repeated sets delay them. With
  // grouped slots, sets repeat keyframes that are only late, and `TrackFetcher` serves restarts.
  if (!responder_ || evidence_count < min_evidence_count || time_cs < transfer_end_cs_ ||
      has_scarce_airtime(context_.node.provisioning) ||
      (context_.layout.get_group_size() > 1 && merges_.get_supply() != Supply::remote)) {
    return 0;
  }
  int count = 0;
  for (RadioId subject = 0; subject < context_.radio_count; ++subject) {
    count += is_missing(subject) ? 1 : 0;
  }
  // `TrackFetcher` has longer frames for more subjects.
  if (count == 0 || (static_cast<float>(count) > reference_radio_count &&
                     merges_.get_supply() != Supply::remote)) {
    return 0;
  }
  const auto radio_count = static_cast<float>(context_.radio_count);
  const float share = static_cast<float>(count) / radio_count;
  const float bit_count =
      -radio_count * (share * std::log2(share) + (1 - share) * std::log2(1 - share));
  return bit_count <= bits_per_evidence * evidence_count ? count : 0;
}

void AnchorRequester::add_backlog(TimeCs time_cs, Backlog& backlog) const {
  if (count_due_subjects(time_cs) > 0) {
    backlog.due_share += to_seconds(time_cs - transfer_end_cs_) > set_wait_s ? 1 : slot_share;
  }
}

bool AnchorRequester::needs_responder(int anchor_count) const {
  const Provisioning& provisioning = context_.node.provisioning;
  if (anchor_count * anchor_bits >
      get_max_burst_s(provisioning.budget) * provisioning.radio.bitrate_bps) {
    return false;
  }
  // With grouped slots, few own slots have room for an answer.
  if (contention_.get_contender_count() <= min_busy_contender_count ||
      context_.layout.get_group_size() > 1) {
    return true;
  }
  // On a busy channel, one responder waits long for a frame, while the next own slot of any holder
  // can carry the answer. That repeats answers, which must not displace steps that are late
  // already.
  float late_count = 0;
  for (RadioId subject = 0; subject < context_.radio_count; ++subject) {
    const bool is_late = !is_missing(subject) && window_.is_old(window_.get_next_index(subject));
    late_count += is_late ? 1 : 0;
  }
  return late_count >= min_late_share * static_cast<float>(context_.radio_count);
}

void AnchorRequester::fill_digest(Digest& digest) const {
  const int count = count_due_subjects(context_.now_cs);
  if (count > 0) {
    // The format has a responder only beside this flag.
    digest.has_baseless = true;
    digest.seen_count = static_cast<std::uint16_t>(context_.radio_count - count);
    digest.missing_begin = missing_begin_;
    digest.missing_span = context_.radio_count;
    for (RadioId subject = 0; subject < context_.radio_count; ++subject) {
      digest.is_missing[subject] = is_missing(subject);
    }
  } else if (digest.missing_span > 0) {
    // No known neighbor need hold the last subjects of a startup.
    return;
  }
  digest.responder = digest.has_baseless && needs_responder(count) ? responder_ : std::nullopt;
}

void AnchorRequester::record_sent(const Digest& digest) {
  if (digest.missing_span > 0) {
    missing_begin_ = (digest.missing_begin + digest.missing_span) % context_.radio_count;
    evidence_count_ = 0;
    transfer_end_cs_ = context_.now_cs + to_centiseconds(answer_timeout_s);
  }
}

}  // namespace ridgeline::core::gossip
