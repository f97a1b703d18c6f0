#pragma once

#include <array>
#include <cstdint>

#include "protocol/tracking/context.hpp"

namespace ridgeline::core {

/// The few neighbors that a restarted radio may query, ranked by how likely an answer is to arrive
/// and to have something new.
class PeerTable {
 public:
  struct Peer {
    LocalTimeUs heard_us = -no_timeout;
    /// The last frame with its own report.
    LocalTimeUs report_us = -no_timeout;
    /// At full power.
    float rssi_dbm = 0;
    RadioId id = 0;
    /// The number of consecutive queries without an answer.
    std::uint8_t failure_count = 0;
    /// It has answered a whole pass, or has stated an equal hash.
    bool was_checked = false;
    /// It has not been checked, or has stated another summary since.
    bool is_due = true;
    /// Its last exchange frame had another hash.
    bool is_different = false;
    /// See `ExchangeMessage::may_be_outdated`.
    bool may_be_outdated = false;
  };

  explicit PeerTable(const Context& context) : context_(context) {}

  void clear() { peers_ = {}; }
  /// Returns the sender's entry, or `nullptr` if it ranks below all others. `is_different` means
  /// that the frame has another summary of the tracks.
  Peer* record_frame(LocalTimeUs now_us, RadioId sender, float rssi_dbm, bool is_different);
  Peer* find_peer(RadioId radio);
  /// Returns `nullptr` if no neighbor has been heard in the last rounds.
  Peer* select_peer(LocalTimeUs now_us);

  /// True if a neighbor that `is_different` is still heard, and has never been checked.
  [[nodiscard]] bool has_differing_peer(LocalTimeUs now_us) const;
  /// True if `subject` has `min_margin_db`, and has sent a report in the last rounds.
  [[nodiscard]] bool is_reporting(LocalTimeUs now_us, RadioId subject, float min_margin_db) const;

 private:
  [[nodiscard]] bool is_recent(LocalTimeUs time_us, LocalTimeUs now_us) const;
  [[nodiscard]] float get_margin_db(const Peer& peer) const;
  [[nodiscard]] float get_priority_db(const Peer& peer, LocalTimeUs now_us) const;

  const Context& context_;
  std::array<Peer, 6> peers_{};
};

}  // namespace ridgeline::core
