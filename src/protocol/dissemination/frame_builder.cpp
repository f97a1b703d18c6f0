#include "protocol/dissemination/frame_builder.hpp"

#include <algorithm>
#include <bit>

#include "protocol/wire/flood_codec.hpp"

namespace ridgeline::core {
namespace {

constexpr int backlog_weight = 60;
constexpr int max_sweep_anchor_count = 10;
constexpr int max_sweep_need_count = 12;
constexpr std::size_t max_steps_per_byte = 4;

std::size_t get_weight(const Digest& digest) {
  return digest.steps.size() + digest.needs.size() +
         anchor_weight * (digest.notices.size() + digest.anchors.size());
}

template <typename Visit>
bool visit_shard(const Schedule& schedule, Cycle cycle, Visit visit) {
  const int shard_count = schedule.get_shard_count();
  for (int subject = cycle % shard_count; subject < schedule.get_radio_count(); subject += shard_count) {
    if (!visit(static_cast<RadioId>(subject))) return false;
  }
  return true;
}

template <typename Visit>
bool visit_subjects(const Schedule& schedule, Cycle cycle, Visit visit) {
  for (int offset = 1; offset <= schedule.get_shard_count(); ++offset) {
    if (!visit_shard(schedule, cycle + offset, visit)) return false;
  }
  return true;
}

}  // namespace

ItemMask FrameBuilder::select_items(RadioId subject, FrameKind kind) const {
  const QueueEntry& entry = queue_[subject];
  ItemMask items = kind == FrameKind::direct ? entry.replies : entry.downward;
  items = kind == FrameKind::gather ? entry.upward | (items & anchor_bit) : items;
  return items == 0 ? 0 : items & queue_.get_sendable_items(subject);
}

bool FrameBuilder::has_backlog() const {
  int weight = 0;
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
    const ItemMask items = select_items(subject, FrameKind::backlog);
    weight += (items & anchor_bit) != 0 ? anchor_weight : std::popcount(items);
  }
  return weight >= backlog_weight;
}

bool FrameBuilder::add_steps(Cycle cycle, RadioId subject, ItemMask items, std::size_t weight_limit, Digest& digest) const {
  for (int index = log_depth - 1; (items & step_bits) != 0 && index >= 0; --index) {
    const IncidentTimeS time_s = table_[subject].log_time_s - index * context_.schedule.get_round_s();
    if (time_s >= 0 && (items & queue_.get_bit(time_s)) != 0 &&
        (get_weight(digest) >= weight_limit || !digest.steps.append(table_.make_step_entry(subject, index, cycle)))) {
      return false;
    }
  }
  return true;
}

void FrameBuilder::list_items(Cycle cycle, const FloodHeader& header, std::size_t weight_limit, Digest& digest) const {
  const Schedule& schedule = context_.schedule;
  const IncidentTimeS now_s = schedule.get_report_time_s(cycle);
  const bool is_sweep = header.kind <= FrameKind::spread;
  const auto get_current = [&](RadioId subject) -> ItemMask { return table_[subject].log_time_s == now_s ? queue_.get_bit(now_s) : 0; };
  digest.clear();
  visit_subjects(schedule, cycle, [&](RadioId subject) {
    const std::optional<NeedEntry> need = needs_.find_need(subject);
    return (header.peer || (is_sweep && !header.principal && header.block_needs.size() == 0 && int(digest.needs.size()) < max_sweep_need_count)) && (!need || (get_weight(digest) < weight_limit && digest.needs.append(*need)));
  });
  visit_shard(schedule, cycle, [&](RadioId subject) {
    return add_steps(cycle, subject, select_items(subject, header.kind) & get_current(subject), weight_limit, digest);
  });
  visit_subjects(schedule, cycle, [&](RadioId subject) {
    const ItemMask items = select_items(subject, header.kind);
    return add_steps(cycle, subject, (items & anchor_bit) != 0 ? 0 : items & ~get_current(subject), weight_limit, digest);
  });
  visit_subjects(schedule, cycle, [&](RadioId subject) {
    return (select_items(subject, header.kind) & anchor_bit) == 0 || (get_weight(digest) < weight_limit && !(is_sweep && int(digest.anchors.size()) >= max_sweep_anchor_count) && digest.anchors.append({subject, table_[subject].track}));
  });
}

bool FrameBuilder::build_frame(Cycle cycle, const FloodHeader& header, std::size_t capacity_bytes, Digest& digest, Body& body) const {
  for (std::size_t weight_limit = max_steps_per_byte * capacity_bytes;;) {
    list_items(cycle, header, weight_limit, digest);
    encode_flood_frame(context_.schedule, cycle, header, digest, body);
    if (body.size <= capacity_bytes || weight_limit == 0) {
      return body.size <= capacity_bytes && (header.kind <= FrameKind::spread || get_weight(digest) > 0);
    }
    weight_limit = std::min(weight_limit, get_weight(digest)) * capacity_bytes / (body.size + 1);
  }
}

}  // namespace ridgeline::core
