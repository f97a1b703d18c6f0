#pragma once

#include "protocol/dissemination/batch_selector.hpp"

namespace ridgeline::core::gossip {

/// Decides when a radio sends a *local* batch: one at low power, for the radios next to it. A radio
/// that has missed a few frames of a backlog lacks more than later parity covers, while its crew
/// has all of it. All crews can repair that at once, without a share of the channel.
class LocalRepair {
 public:
  LocalRepair(const GossipContext& context, ReportWindow& window, const SiteTable& sites)
      : context_(context), window_(window), sites_(sites) {}

  void clear();
  /// Selects the power. Call once a second, with the number of reports that this radio asks for.
  void update_state(int request_count);
  /// Returns whether the radio contends for a local frame now. It draws again in the next interval.
  [[nodiscard]] bool draw_attempt() const;
  /// Returns the subjects of the next local batch. It has no round if none is needed any more.
  [[nodiscard]] BatchSelection select_batch();
  [[nodiscard]] std::uint8_t get_power_index() const { return power_index_; }
  /// `digest` is a local batch of this radio or of another.
  void record_batch(const Digest& digest, bool is_own, float margin_db = 0, int held_count = 0, bool is_near = false);

 private:
  void clear_demand();
  [[nodiscard]] bool is_request_due() const;

  const GossipContext& context_;
  ReportWindow& window_;
  const SiteTable& sites_;
  BatchSelector selector_{context_, window_, sites_, local_column};
  /// 0 if too few radios are nearby.
  std::uint8_t power_index_ = 0;
  /// The radios that this power reaches.
  int request_power_index_ = 0;
  int answer_power_index_ = 0;
  float answer_share_ = 0;
  bool is_unanswered_ = false;
  TimeCs demand_end_cs_ = 0;
  bool is_lagging_ = false;
  /// A peer may have asked for a held report.
  bool has_demand_ = false;
  TimeCs request_cs_ = 0;
  float retry_s_ = 0;
};

}  // namespace ridgeline::core::gossip
