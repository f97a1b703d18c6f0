#pragma once

#include <optional>
#include <vector>

#include "protocol/state/subject_table.hpp"
#include "protocol/wire/flood_message.hpp"
#include "protocol/wire/frame_link.hpp"

namespace ridgeline::core {

/// Answers the last request or query that has named this radio. It also corrects an overheard
/// query, if it holds a newer last known position than anybody has sent.
class PeerResponder {
 public:
  PeerResponder(const Context& context, const SubjectTable& table)
      : context_(context), table_(table), items_(table.get_size()) {}

  /// A reply expires with its cycle.
  void start_cycle(Cycle cycle);
  void record_request(RadioId sender, const PeerHeader& header, const Digest& digest);
  /// Call with each other received frame, after merging it.
  void record_anchors(const Digest& digest);
  void cancel_reply() { reply_.reset(); }

  [[nodiscard]] bool is_frame_due() const { return reply_.has_value(); }
  /// True if the reply is a correction, which other radios may send as well.
  [[nodiscard]] bool is_correction() const { return is_correction_; }
  [[nodiscard]] bool is_answering_query() const {
    return reply_ && (is_correction_ || reply_->range);
  }
  /// Sets `digest` and `body`. Returns `nullopt` if there is nothing to say, or nothing fits.
  std::optional<PeerHeader> build_frame(std::size_t capacity_bytes, Digest& digest,
                                        Body& body) const;

 private:
  /// Returns the first subject that `weight_limit` leaves out.
  RadioId list_items(std::size_t weight_limit, Digest& digest) const;

  const Context& context_;
  const SubjectTable& table_;
  Cycle cycle_ = 0;
  Cycle request_cycle_ = never;
  std::optional<PeerHeader> reply_;
  bool is_correction_ = false;
  /// By subject; see `SubjectTable::find_answer`.
  std::vector<ItemMask> items_;
};

}  // namespace ridgeline::core
