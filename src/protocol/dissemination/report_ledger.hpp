#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/subject_table.hpp"
#include "protocol/wire/token_message.hpp"

namespace ridgeline::core {

/// Which of a subject's items have been forwarded. A step's bit follows from its round number, and
/// `anchor_bit` is the track.
struct LedgerEntry {
  /// New at this radio, and to be forwarded.
  ItemMask news = 0;
  /// Known to have been in a walk.
  ItemMask carried = 0;
  /// A relay lacks them.
  ItemMask requested = 0;
  /// The radio that has named this one as its peer lacks them.
  ItemMask reply = 0;
  /// Sent in the current turn.
  ItemMask in_flight = 0;
  ItemMask last_turn = 0;
  /// The number of consecutive reports that this radio has heard, and that a walk has lacked.
  std::uint8_t absence_count = 0;
  /// Counts down from a relay's need for the subject. Until then, a request is useless.
  std::uint8_t holdoff_cycles = 0;
  /// This radio has listed its need in this cycle's walk.
  bool is_need_listed = false;
};

/// Merges received messages into the subject table, and records what is to be sent or requested.
class ReportLedger {
 public:
  ReportLedger(const Context& context, SubjectTable& table);

  /// `keeps_news` is true for a relay, which forwards each item however often it has heard it.
  void start_cycle(Cycle cycle, bool keeps_news);
  void merge_uplink(RadioId sender, const TokenUplink& uplink);
  void merge_frame(RadioId sender, const FrameHeader& header, const Digest& digest);
  /// True if the radio has heard all frames of the last turn so far.
  [[nodiscard]] bool has_whole_turn() const { return next_frame_index_ > 0; }
  void restore_turn();
  void adopt_turn(bool is_proxy);
  [[nodiscard]] ItemMask get_overheard(RadioId subject) const { return overheard_[subject]; }
  /// Marks the content of a sent frame as in flight.
  void record_sent(const FrameHeader& header, const Digest& digest);
  /// Ends a turn. If it was not delivered, its items are sent again.
  void finish_turn(FrameKind kind, bool is_delivered);

  const LedgerEntry& operator[](RadioId subject) const { return entries_[subject]; }
  /// Returns the bit of the step at `time_s`.
  [[nodiscard]] ItemMask get_bit(IncidentTimeS time_s) const;
  /// Returns the number of subjects whose reports this radio hears, and the walks keep lacking.
  [[nodiscard]] int count_absent_reports() const;
  /// Returns what this radio lacks of the subject's reports up to `last_cycle`, if it has evidence
  /// that they exist.
  [[nodiscard]] std::optional<NeedEntry> find_need(RadioId subject, Cycle last_cycle) const;
  /// Stops asking for the cycles of which the radio now holds nearly all reports.
  void update_missed_cycles();
  [[nodiscard]] bool has_missed_cycle(int age) const { return ((missed_cycles_ >> age) & 1U) != 0; }

 private:
  void merge_step(RadioId subject, IncidentTimeS time_s, const Step& step);
  void merge_anchor(RadioId subject, const Track& track);
  void record_block(RadioId sender, const FrameHeader& header);
  [[nodiscard]] IncidentTimeS get_due_time_s(RadioId subject) const;

  const Context& context_;
  SubjectTable& table_;
  std::vector<LedgerEntry> entries_;
  std::vector<ItemMask> overheard_;
  Cycle cycle_ = 0;
  /// Bit `k` is set if the radio has not heard the whole block of the cycle of age `k`.
  std::uint64_t missed_cycles_ = 0;
  /// The sender of the turn that is being heard without a gap, and its next frame.
  RadioId turn_sender_ = 0;
  std::uint8_t next_frame_index_ = 0;
};

}  // namespace ridgeline::core
