#pragma once

#include <optional>

#include "protocol/dissemination/anchor_exchange.hpp"
#include "protocol/dissemination/contention_estimator.hpp"
#include "protocol/dissemination/merge_detector.hpp"

namespace ridgeline::core::gossip {

/// Selects the neighbor that this radio asks for anchors, and batches the requests. Single requests
/// follow the steps, which take a round to arrive. After a restart or a merge, one missing set
/// requests all anchors at once, so that the answers fill their frames.
class AnchorRequester {
 public:
  AnchorRequester(const GossipContext& context, const ReportWindow& window, const SiteTable& sites,
                  const ContentionEstimator& contention, const MergeDetector& merges)
      : context_(context),
        window_(window),
        sites_(sites),
        contention_(contention),
        merges_(merges) {}

  void clear();
  /// The sender holds an anchor that this radio needs.
  void record_holder(RadioId sender);
  /// A step has arrived whose subject needs an anchor.
  void record_baseless_step();
  /// An anchor has arrived for a subject that needed one.
  void record_arrival(RadioId sender);
  void record_sent(const Digest& digest);

  [[nodiscard]] std::optional<RadioId> get_responder() const { return responder_; }
  /// Returns the part of a single request's `wait_s` that has passed without a transfer in
  /// progress, as of `time_cs`.
  [[nodiscard]] float get_idle_wait_s(float wait_s, TimeCs time_cs) const;
  void add_backlog(TimeCs time_cs, Backlog& backlog) const;
  /// Sets the responder, and the missing set if that is due. Call after `StartupExchange`.
  void fill_digest(Digest& digest) const;

 private:
  [[nodiscard]] bool is_missing(RadioId subject) const {
    return subject != context_.own_id && window_.needs_anchor(subject);
  }
  [[nodiscard]] float get_evidence_count() const;
  void add_evidence(float count);
  /// Returns false if every holder is to answer a request for `anchor_count` anchors.
  [[nodiscard]] bool needs_responder(int anchor_count) const;
  /// Returns the number of subjects in the missing set if that is due at `time_cs`, or else 0.
  [[nodiscard]] int count_due_subjects(TimeCs time_cs) const;

  const GossipContext& context_;
  const ReportWindow& window_;
  const SiteTable& sites_;
  const ContentionEstimator& contention_;
  const MergeDetector& merges_;
  std::optional<RadioId> responder_;
  float responder_margin_db_ = 0;
  TimeCs responder_cs_ = long_ago_cs;
  /// A decaying estimate of the missing anchors that neighbors hold, as of `evidence_cs_`.
  float evidence_count_ = 0;
  TimeCs evidence_cs_ = long_ago_cs;
  /// Answers to this radio or a neighbor are expected until then.
  TimeCs transfer_end_cs_ = long_ago_cs;
  int missing_begin_ = 0;
};

}  // namespace ridgeline::core::gossip
