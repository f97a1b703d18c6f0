#pragma once

#include "protocol/dissemination/neighbor_table.hpp"
#include "protocol/subject_table.hpp"

namespace ridgeline::core {

class RelayLease {
 public:
  RelayLease(const Context& context, const SubjectTable& table, const NeighborTable& neighbors)
      : context_(context), table_(table), neighbors_(neighbors) {}

  void start_cycle(Cycle cycle, double energy_slack);
  std::uint8_t make_offer(int absent_count);
  void accept_invitation();
  void fill_header(FrameHeader& header, bool is_crowded);
  void record_sent(const FrameHeader& header);
  bool is_relay() const { return is_relay_; }

 private:
  bool is_strong(RadioId radio, double margin_db) const;
  bool are_peers_connected(double margin_db, bool needs_strong_links) const;
  bool is_redundant() const;
  std::optional<RadioId> select_invitee() const;
  void join();

  const Context& context_;
  const SubjectTable& table_;
  const NeighborTable& neighbors_;
  double energy_slack_ = 1;
  bool is_relay_ = false;
  Cycle cycle_ = 0, end_cycle_ = never, links_cycle_ = never, invite_cycle_ = never, covered_cycle_ = never, frame_cycle_ = never;
  PeerLinks links_;
  int redundant_count_ = 0, weak_count_ = 0;
  const char* why_ = "";
};

}  // namespace ridgeline::core
