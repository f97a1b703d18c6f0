#include "protocol/dissemination/backlog_transfer.hpp"

#include <algorithm>
#include <cmath>

namespace ridgeline::core::gossip {
namespace {

/// A radio starts to lag once it lacks this many rounds of the reports that neighbors have offered,
/// and stops below the next constant.
constexpr float start_deficit_round_count = 0.6;
constexpr float end_deficit_round_count = 0.25;
/// The responder is a strong neighbor that has recently offered many of those reports.
constexpr int min_offer_count = 40;
constexpr float max_responder_margin_db = 20;
constexpr float responder_decay_db_per_s = 0.5;
/// A responder whose answer has not arrived loses this much.
constexpr float failure_penalty_db = 3;
/// The next query follows this long after the last one, or after the last frame of its answer.
constexpr float query_timeout_s = 4;
constexpr float answer_gap_s = 3;
constexpr float max_answer_s = 15;

}  // namespace

void BacklogTransfer::clear() {
  is_lagging_ = false;
  responder_.reset();
  queried_.reset();
  queried_count_ = 0;
  responder_cs_ = query_due_cs_ = answer_end_cs_ = long_ago_cs;
}

bool BacklogTransfer::is_deficit(ReportIndex index) const {
  const Report& report = window_[index];
  return report.is_offered && index >= window_.get_next_index(report.subject) &&
         (!report.has_codeword || window_.is_baseless(index));
}

void BacklogTransfer::update_deficit() {
  if (!allows_batches(context_.radio_count)) {
    return;
  }
  int count = 0;
  queried_count_ = 0;
  for (ReportIndex index = window_.get_begin(); index < window_.get_end(); ++index) {
    count += is_deficit(index) ? 1 : 0;
    window_[index].is_queried = window_[index].is_queried && context_.now_cs < answer_end_cs_;
    queried_count_ += window_[index].is_queried ? 1 : 0;
  }
  deficit_count = count;
  is_lagging_ = static_cast<float>(count) >
                (is_lagging_ ? end_deficit_round_count : start_deficit_round_count) *
                    static_cast<float>(context_.radio_count);
}

void BacklogTransfer::record_offers(const Digest& digest, RadioId sender) {
  if (!is_lagging_) {
    return;
  }
  if (sender == queried_ && digest.is_plain) {
    query_due_cs_ = context_.now_cs + to_centiseconds(answer_gap_s);
    responder_score_db_ += sender == responder_ ? failure_penalty_db : 0;
  }
  int offer_count = 0;
  int lack_count = 0;
  for (const DigestEntry& entry : digest.entries) {
    if (const ReportIndex index = digest.get_index(entry); window_.contains(index)) {
      const bool is_applied = index < window_.get_next_index(window_[index].subject);
      offer_count += entry.status == ReportStatus::held && !is_applied ? 1 : 0;
      lack_count += entry.status != ReportStatus::held && is_applied ? 1 : 0;
    }
  }
  const float score_db = std::min(sites_.get_margin_db(sender), max_responder_margin_db);
  if (offer_count >= min_offer_count + 3 * lack_count &&
      (sender == responder_ ||
       score_db >
           responder_score_db_ - responder_decay_db_per_s * context_.get_elapsed_s(responder_cs_))) {
    responder_ = sender;
    responder_score_db_ = score_db;
    responder_cs_ = context_.now_cs;
  }
}

void BacklogTransfer::advance_cursor(const Digest& query) {
  cursor_ = static_cast<RadioId>((query.get_bitmap_begin() - 1 + context_.radio_count) %
                                 context_.radio_count);
  queried_ = query.responder;
  query_due_cs_ = context_.now_cs + to_centiseconds(query_timeout_s);
}

void BacklogTransfer::record_query(const Digest& digest, ColumnMask requester, bool is_near) {
  if (is_near) {
    advance_cursor(digest);
  }
  if (digest.responder != context_.own_id) {
    return;
  }
  answer_end_cs_ = context_.now_cs + to_centiseconds(max_answer_s);
  for (const DigestEntry& entry : digest.entries) {
    const ReportIndex index = digest.get_index(entry);
    if (!window_.contains(index)) {
      continue;
    }
    Report& report = window_[index];
    if (entry.status == ReportStatus::baseless && !window_.needs_anchor(report.subject)) {
      anchors_.add_demand(report.subject, requester, context_.now_cs, true);
    } else if (entry.status == ReportStatus::lacking && !report.is_queried &&
               window_.get_status(index) == ReportStatus::held) {
      report.is_queried = true;
      ++queried_count_;
    }
  }
}

void BacklogTransfer::record_sent(const Digest& digest) {
  if (is_query(digest)) {
    advance_cursor(digest);
    responder_score_db_ -= failure_penalty_db;
  }
  for (const DigestEntry& entry : digest.entries) {
    const ReportIndex index = digest.get_index(entry);
    if (entry.is_carried && window_.contains(index) && window_[index].is_queried) {
      window_[index].is_queried = false;
      --queried_count_;
    }
  }
}

std::optional<BatchKind> BacklogTransfer::find_due_kind() const {
  if (context_.now_cs < answer_end_cs_ &&
      (queried_count_ >= min_offer_count || anchors_.has_demand())) {
    return BatchKind::answer;
  }
  return is_lagging_ && responder_ && context_.now_cs >= query_due_cs_
             ? std::optional(BatchKind::query)
             : std::nullopt;
}

BatchSelection BacklogTransfer::select_batch(BatchKind kind) const {
  const int radio_count = context_.radio_count;
  const ReportIndex last_index = window_.get_end() - 1;
  const int cursor_depth =
      kind == BatchKind::query ? static_cast<int>((last_index + radio_count - cursor_) % radio_count)
                               : 0;
  BatchSelection selection{.round_count = 1};
  int min_offset = radio_count;
  for (ReportIndex index = window_.get_begin(); index <= last_index; ++index) {
    if (kind == BatchKind::query ? is_deficit(index) : window_[index].is_queried) {
      const auto depth = static_cast<int>(last_index - index);
      selection.round_count = std::max(selection.round_count, depth / radio_count + 1);
      min_offset = std::min(min_offset, (depth + radio_count - cursor_depth) % radio_count);
    }
  }
  selection.begin_depth = (cursor_depth + min_offset) % radio_count;
  return selection;
}

}  // namespace ridgeline::core::gossip
