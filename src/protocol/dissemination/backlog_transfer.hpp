#pragma once

#include <optional>

#include "protocol/dissemination/anchor_exchange.hpp"
#include "protocol/dissemination/batch_selector.hpp"

namespace ridgeline::core::gossip {

/// Catches up a radio of a large roster that lacks too many reports to decode its neighbors'
/// parity. It sends a *query*: a batch without codewords that names one responder. The responder
/// sends the lacking reports in plain batches. Both frames take precedence over other traffic.
class BacklogTransfer {
 public:
  BacklogTransfer(const GossipContext& context, ReportWindow& window, const SiteTable& sites,
                  AnchorExchange& anchors)
      : context_(context), window_(window), sites_(sites), anchors_(anchors) {}

  [[nodiscard]] static bool is_query(const Digest& digest) {
    return digest.batch_round_count > 0 && digest.is_plain && digest.codewords.empty() &&
           digest.responder;
  }

  void clear();
  /// Call once a second.
  void update_deficit();
  /// Call for each digest but a query, before its reports are stored.
  void record_offers(const Digest& digest, RadioId sender);
  /// `requester` is the sender's column.
  void record_query(const Digest& digest, ColumnMask requester, bool is_near);
  void record_sent(const Digest& digest);

  /// True if the radio asks for reports by queries, in place of single requests.
  [[nodiscard]] bool is_lagging() const { return is_lagging_; }
  /// Returns the kind of batch that the next extra frame is to be, if the transfer needs one.
  [[nodiscard]] std::optional<BatchKind> find_due_kind() const;
  [[nodiscard]] std::optional<RadioId> get_responder() const { return responder_; }
  /// Returns the first subjects of a query or an answer.
  [[nodiscard]] BatchSelection select_batch(BatchKind kind) const;
  int deficit_count = 0;

 private:
  [[nodiscard]] bool is_deficit(ReportIndex index) const;
  void advance_cursor(const Digest& query);

  const GossipContext& context_;
  ReportWindow& window_;
  const SiteTable& sites_;
  AnchorExchange& anchors_;

  bool is_lagging_ = false;
  std::optional<RadioId> responder_;
  float responder_score_db_ = 0;
  TimeCs responder_cs_ = long_ago_cs;
  /// The responder of the last query of this radio or a nearby one.
  std::optional<RadioId> queried_;
  TimeCs query_due_cs_ = long_ago_cs;
  /// The next query starts with this subject, and continues with lower numbers.
  RadioId cursor_ = 0;

  /// The reports with `Report::is_queried`.
  int queried_count_ = 0;
  TimeCs answer_end_cs_ = long_ago_cs;
};

}  // namespace ridgeline::core::gossip
