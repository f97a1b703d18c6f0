#include "protocol/dissemination/frame_builder.hpp"

#include <algorithm>

#include "protocol/wire/token_codec.hpp"

namespace ridgeline::core {
namespace {

std::size_t get_weight(const Digest& digest) {
  return digest.steps.size() + digest.needs.size() + 6 * (digest.notices.size() + digest.anchors.size());
}

/// Visits the subjects by shard, from that of `cycle` backward, so that a full frame holds few
/// sections. Stops and returns false when `visit` does.
template <typename Visit>
bool visit_subjects(const Schedule& schedule, Cycle cycle, Visit visit) {
  const int shard_count = schedule.get_shard_count();
  for (int age = shard_count - 1; age >= 0; --age) {
    for (int subject = (cycle + shard_count - age) % shard_count;
         subject < schedule.get_radio_count(); subject += shard_count) {
      if (!visit(static_cast<RadioId>(subject))) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace

float FrameBuilder::estimate_value() const {
  float value = 0;
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
    const LedgerEntry& entry = ledger_[subject];
    if ((entry.news | entry.requested | entry.repeats) != 0) {
      const ItemMask sendable = ledger_.get_sendable(subject);
      value += ((entry.news | entry.requested) & sendable) != 0 ? (is_driving(table_[subject].track.motion) ? O(dv, 2) : 1) * ((entry.news & sendable) == 0 ? O(qv, 2) : (ledger_.peer_bits & ~entry.receivers) != 0 || !entry.senders ? 1 : O(lazy, 0.05)) : (entry.repeats & sendable) != 0 ? O(rv, 0.1) : 0;
    }
    value += ledger_.find_need(subject) ? O(nv, 0.1) : 0;
    value += table_.get_notice(subject).queued_count > 0 ? 1000 : 0;
  }
  return value;
}

void FrameBuilder::list_items(Cycle cycle, std::size_t weight_limit, Digest& digest) const {
  const Schedule& schedule = context_.schedule;
  digest.clear();
  const auto append = [&](auto& list, const auto& entry) {
    return get_weight(digest) < weight_limit && list.append(entry);
  };
  const auto add_notice = [&](RadioId subject) {
    const NoticeState& state = table_.get_notice(subject);
    return state.queued_count == 0 || append(digest.notices, NoticeEntry{subject, state.notice});
  };
  int priority = 0;
  const auto add_items = [&](RadioId subject) {
    const LedgerEntry& entry = ledger_[subject];
    if ((entry.news | entry.requested | entry.repeats) == 0) return true;
    const ItemMask items = (entry.news | entry.requested | entry.repeats) & ledger_.get_sendable(subject);
    const Subject& state = table_[subject];
    const bool is_anchor = (items & anchor_bit) != 0;
    if (items == 0 || priority != ((items & entry.news) != 0 ? (is_anchor ? 2 : 0) : (items & entry.requested) != 0 ? (is_anchor ? 2 : 1) : is_anchor ? 4 : 3)) return true;
    if (is_anchor) return append(digest.anchors, AnchorEntry{subject, state.track});
    for (int index = log_depth; index-- > 0;) {
      if (((state.logged >> index) & 1U) != 0 && (items & ledger_.get_bit(state.log_time_s - index * schedule.get_round_s())) != 0 &&
          !append(digest.steps, table_.make_step_entry(subject, index, cycle))) return false;
    }
    return true;
  };
  const auto add_need = [&](RadioId subject) {
    const auto need = ledger_.find_need(subject);
    return !need || (digest.needs.size() < weight_limit / 2 && append(digest.needs, *need));
  };
  if (table_.has_notices()) visit_subjects(schedule, cycle, add_notice);
  visit_subjects(schedule, cycle, add_need);
  while (priority < 5 && visit_subjects(schedule, cycle, add_items)) ++priority;
}

bool FrameBuilder::build_frame(Cycle cycle, const FrameHeader& header, std::size_t capacity, Digest& digest, Body& body) const {
  for (std::size_t weight_limit = 4 * capacity;;) {
    list_items(cycle, weight_limit, digest);
    encode_token_frame(context_.schedule, cycle, header, digest, body);
    if (body.size <= capacity || weight_limit == 0) return body.size <= capacity;
    if (weight_limit == 4 * capacity) STAT("full");
    weight_limit = std::min(weight_limit, get_weight(digest)) * capacity / (body.size + 1);
  }
}

}  // namespace ridgeline::core
