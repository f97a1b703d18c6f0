#include "protocol/query_answers.hpp"

namespace ridgeline::core {
namespace {

/// A query is answered in this many consecutive uplinks.
constexpr int answer_rounds = 2;

}  // namespace

void QueryAnswers::record_request(Cycle cycle) {
  if (state_.digest.header.power_index != 0) {
    return;
  }
  for (const NeedEntry& need : state_.digest.needs) {
    if (need.kind != NeedKind::last_known) {
      continue;
    }
    query_cycle_ = cycle;
    // A radio without a track has no position that it could show too early.
    if (need.held_time_s != no_time &&
        state_.table[need.subject].track.fix_time_s > need.held_time_s) {
      newer_cycles_[QueryAnswer::get_bucket(need.subject)] = cycle;
    }
  }
}

std::optional<QueryAnswer> QueryAnswers::find_answer(Cycle cycle) const {
  const Cycle oldest_cycle = cycle - answer_rounds * state_.context.schedule.get_shard_count();
  if (query_cycle_ < oldest_cycle) {
    return std::nullopt;
  }
  QueryAnswer answer;
  for (std::size_t bucket = 0; bucket < newer_cycles_.size(); ++bucket) {
    answer.newer_mask |= newer_cycles_[bucket] >= oldest_cycle ? 1U << bucket : 0;
  }
  return answer;
}

}  // namespace ridgeline::core
