#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/subject_table.hpp"
#include "protocol/wire/token_message.hpp"

namespace ridgeline::core {

struct LedgerEntry {
  IncidentTimeS carried_time_s = no_time;
  Cycle need_cycle = never;
  std::uint32_t senders = 0, receivers = 0;
  ItemMask news = 0, repeats = 0, requested = 0;
  std::uint8_t copy_count = 0, absence_count = 0, holdoff_cycles = 0;
  bool is_forwarded = false;
};

class ReportLedger {
 public:
  ReportLedger(const Context& context, SubjectTable& table);

  void start_cycle(Cycle cycle, bool is_relay);
  void merge_uplink(RadioId sender, const TokenUplink& uplink, bool is_addressed);
  int merge_frame(const FrameHeader& header, const Digest& digest, float margin_db, std::uint32_t sender_bit, std::uint32_t receiver_bits);
  std::uint32_t peer_bits = 0;
  int dependents = 0;
  void record_sent(const Digest& digest);

  const LedgerEntry& operator[](RadioId subject) const { return entries_[subject]; }
  [[nodiscard]] ItemMask get_bit(IncidentTimeS time_s) const;
  ItemMask get_sendable(RadioId subject) const;
  [[nodiscard]] int count_absent_reports() const;
  int count_missing(int age, bool counts_unsent) const;
  [[nodiscard]] std::optional<NeedEntry> find_need(RadioId subject) const;
  void update_incomplete();
  [[nodiscard]] IncidentTimeS get_due_time_s(RadioId subject) const;

 private:
  void merge_step(RadioId subject, IncidentTimeS time_s, const Step& step);
  void merge_anchor(RadioId subject, const Track& track);
  void queue_answer(const NeedEntry& need);

  const Context& context_;
  SubjectTable& table_;
  std::vector<LedgerEntry> entries_;
  Cycle cycle_ = 0;
  std::array<int, max_shard_count + 1> least_missing_{};
  std::array<bool, max_shard_count + 1> is_incomplete_{};
};

}  // namespace ridgeline::core
