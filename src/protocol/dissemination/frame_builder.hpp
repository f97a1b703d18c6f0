#pragma once

#include <cstddef>

#include "protocol/dissemination/need_tracker.hpp"
#include "protocol/frame_link.hpp"

namespace ridgeline::core {

struct Demand {
  bool is_due = false;
  bool is_local = false;
  bool is_repeat = false;
  SiteSet sites = 0;
};

class FrameBuilder {
 public:
  FrameBuilder(const Context& context, const SubjectTable& table, const NeighborTable& neighbors,
               const ReportQueue& queue, const NeedTracker& needs)
      : context_(context), table_(table), neighbors_(neighbors), queue_(queue), needs_(needs) {}

  void start_cycle(Cycle cycle);
  [[nodiscard]] bool is_block_complete() const;
  [[nodiscard]] Demand find_demand(SiteSet open_sites, SiteSet asking_sites) const;
  /// Sets `digest` and `body`. Returns false if even `header` exceeds `capacity_bytes`.
  bool build_frame(FloodHeader& header, bool is_request, std::size_t capacity_bytes, Digest& digest, Body& body) const;

 private:
  bool add_items(RadioId subject, ItemSet items, std::size_t weight_limit, Digest& digest) const;
  void list_items(FloodHeader& header, bool is_request, std::size_t weight_limit, Digest& digest) const;
  [[nodiscard]] ItemSet select_items(RadioId subject, SiteSet sites) const;

  const Context& context_;
  const SubjectTable& table_;
  const NeighborTable& neighbors_;
  const ReportQueue& queue_;
  const NeedTracker& needs_;
  Cycle cycle_ = 0;
  int expected_count_ = 0;
};

}  // namespace ridgeline::core
