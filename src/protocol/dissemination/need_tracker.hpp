#pragma once

#include <optional>
#include <vector>

#include "protocol/dissemination/report_queue.hpp"

namespace ridgeline::core {

class NeedTracker {
 public:
  NeedTracker(const Context& context, const SubjectTable& table)
      : context_(context), table_(table), is_listed_(table.get_size()) {}

  void start_cycle(Cycle cycle);
  void record_need(const NeedEntry& need);
  [[nodiscard]] std::optional<NeedEntry> find_need(RadioId subject) const;
  [[nodiscard]] std::optional<BlockNeed> find_block_need(int cycle_age) const;
  [[nodiscard]] bool can_answer(const BlockNeed& need) const;
  [[nodiscard]] bool is_request_due() const;
  [[nodiscard]] bool is_own_base_missing() const;

 private:
  struct MissingCounts { int all = 0; int expected = 0; };
  [[nodiscard]] MissingCounts count_missing(int cycle_age) const;
  [[nodiscard]] int get_min_block_count() const;

  const Context& context_;
  const SubjectTable& table_;
  Cycle cycle_ = 0;
  Cycle own_need_cycle_ = never;
  std::vector<bool> is_listed_;
};

}  // namespace ridgeline::core
