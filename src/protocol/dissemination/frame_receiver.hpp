#pragma once

#include <optional>
#include <vector>

#include "protocol/dissemination/gossip_state.hpp"
#include "protocol/wire/parity_decoder.hpp"

namespace ridgeline::core::gossip {

/// Takes the reports out of received frames, and infers from each frame who now holds what.
class FrameReceiver final : private CodewordStore {
 public:
  FrameReceiver(GossipState& state, std::size_t max_entry_count);

  void clear() { decoder_.clear(); }
  /// `digest` is null for a bare report, and `own_report` is empty in an extra frame.
  Task<> receive_frame(Slicer& slicer, Period period, RadioId sender,
                       std::optional<std::pair<ReportIndex, Codeword>> own_report,
                       const Digest* digest);

  [[nodiscard]] bool has_pending_work() const { return decoder_.has_pending_work(); }
  /// Continues to decode for a bounded time.
  void run_slice();

 private:
  /// What follows from a digest's sender.
  struct Sender {
    RadioId id = 0;
    ColumnMask site = 0;
    /// Its request column.
    ColumnMask column = 0;
    ColumnMask unreached = 0;
    /// It has almost the same neighbors as this radio.
    bool is_near = false;
  };

  /// What the entries of one digest have shown.
  struct EntryTotals {
    /// The old reports that this radio holds and the sender lacks.
    int lagging_count = 0;
    bool offers_missing_base = false;
  };

  [[nodiscard]] const Codeword* find_codeword(ReportIndex index) const override {
    return state_.window.find_codeword(index);
  }
  void fill_batch(ReportSet reports, ReportBatch& batch) const override {
    state_.window.fill_batch(reports.first_index, reports.offsets, batch);
  }
  void accept_codeword(ReportIndex index, Codeword codeword) override {
    store_codeword(index, codeword, ReportEvent::decoded);
  }
  void store_codeword(ReportIndex index, Codeword codeword, ReportEvent event);
  void record_event(ReportIndex index, ReportEvent event) const;

  /// Returns the request columns that lack far more of the named reports than the parity covers.
  Task<ColumnMask> find_unserved(Slicer& slicer, const Digest& digest) const;
  void read_anchors(const Digest& digest, const Sender& sender);
  void clear_omitted_demand(const Digest& digest);
  /// Returns the columns that may still lack a report which `digest` names as held.
  [[nodiscard]] static ColumnMask get_remaining_demand(const Digest& digest, bool is_carried,
                                                       const Sender& sender);
  /// Takes 1 to 32 entries.
  void read_entry_group(const Digest& digest, std::span<const DigestEntry> entries,
                        const Sender& sender, EntryTotals& totals);
  /// The same. Returns a bit for each entry whose report it has updated.
  std::uint32_t read_equal_entries(const Digest& digest, std::span<const DigestEntry> entries,
                                   const Sender& sender);
  Task<> read_entries(Slicer& slicer, const Digest& digest, const Sender& sender);
  void read_request(const Digest& digest, const DigestEntry& entry, const Sender& sender);
  void read_offer(const Digest& digest, const DigestEntry& entry, const Sender& sender);
  Task<> read_payload(Slicer& slicer, Period period, const Digest& digest, RadioId sender);

  GossipState& state_;
  ParityDecoder decoder_;
  std::vector<std::uint16_t> named_offsets_;
};

}  // namespace ridgeline::core::gossip
