#pragma once

#include <cstddef>

#include "protocol/dissemination/report_ledger.hpp"
#include "protocol/frame_link.hpp"

namespace ridgeline::core {

class FrameBuilder {
 public:
  FrameBuilder(const Context& context, const SubjectTable& table, const ReportLedger& ledger)
      : context_(context), table_(table), ledger_(ledger) {}
  bool build_frame(Cycle cycle, const FrameHeader& header, std::size_t capacity, Digest& digest, Body& body) const;
  float estimate_value() const;

 private:
  void list_items(Cycle cycle, std::size_t weight_limit, Digest& digest) const;
  const Context& context_;
  const SubjectTable& table_;
  const ReportLedger& ledger_;
};

}  // namespace ridgeline::core
