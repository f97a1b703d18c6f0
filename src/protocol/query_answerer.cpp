#include "protocol/query_answerer.hpp"

#include <algorithm>
#include <bit>
#include <functional>
#include <tuple>
#include <utility>

namespace ridgeline::core {
namespace {

constexpr int max_sent_count = 3;
/// An answer with fewer clear buckets is not worth its bytes, unless it corrects an earlier one.
constexpr int min_clear_bucket_count = 8;

}  // namespace

/// Returns a value proportional to the number of subjects that the answer informs about. Each
/// transmission divides it by four.
int QueryAnswerer::PendingAnswer::measure_benefit() const {
  const int bucket_count = static_cast<int>(answer_bucket_count) -
                           (is_corrected ? 0 : std::popcount(answer.newer_buckets));
  return sent_count < max_sent_count && bucket_count >= min_clear_bucket_count
             ? subject_count * bucket_count << (2 * (max_sent_count - sent_count))
             : 0;
}

QueryAnswerer::QueryAnswerer(RadioId own_id, std::size_t radio_count, int cycles_per_round)
    : own_id_(own_id),
      window_cycles_(answer_window_rounds * cycles_per_round),
      listed_times_s_(radio_count),
      answer_masks_(radio_count) {}

void QueryAnswerer::start_answer(const QueryId& query) {
  newest_index_ = (newest_index_ + 1) % capacity;
  answers_[newest_index_] = {};
  answers_[newest_index_].answer.query = query;
  for (std::uint16_t& mask : answer_masks_) {
    mask &= static_cast<std::uint16_t>(~(1U << newest_index_));
  }
}

void QueryAnswerer::add_newer_fix(PendingAnswer& pending, const TrackVersion& fix) const {
  const QueryId& query = pending.answer.query;
  pending.answer.newer_buckets |= get_bucket_bit(query, fix.subject);
  // Reservoir sampling.
  const std::uint64_t key = std::uint64_t{static_cast<std::uint32_t>(query.cycle)} << 32U |
                            std::uint64_t{own_id_} << 16U | fix.subject;
  if (mix_bits(key) % ++pending.newer_count == 0) {
    pending.offer = fix;
  }
}

void QueryAnswerer::add_query_subject(const TrackVersion& listed, IncidentTimeS fix_time_s) {
  ++answers_[newest_index_].subject_count;
  if (fix_time_s > listed.time_s) {
    add_newer_fix(answers_[newest_index_], {listed.subject, fix_time_s});
  } else {
    listed_times_s_[listed.subject] = listed.time_s;
    answer_masks_[listed.subject] |= static_cast<std::uint16_t>(1U << newest_index_);
  }
}

void QueryAnswerer::record_fix(const TrackVersion& fix) {
  if (answer_masks_[fix.subject] == 0 || fix.time_s <= listed_times_s_[fix.subject]) {
    return;
  }
  for (unsigned mask = std::exchange(answer_masks_[fix.subject], 0); mask != 0; mask &= mask - 1) {
    PendingAnswer& pending = answers_[static_cast<std::size_t>(std::countr_zero(mask))];
    add_newer_fix(pending, fix);
    pending.is_corrected |= std::exchange(pending.sent_count, 0) > 0;
  }
}

std::optional<VersionStatement> QueryAnswerer::make_statement(Cycle cycle) const {
  const auto is_recent = [&](const PendingAnswer& pending) {
    const Cycle age = cycle - pending.answer.query.cycle;
    return age >= 0 && age <= window_cycles_;
  };
  if (!is_recent(answers_[newest_index_])) {
    return std::nullopt;
  }
  InlineList<const PendingAnswer*, capacity> candidates;
  for (const PendingAnswer& pending : answers_) {
    if (is_recent(pending) && pending.measure_benefit() > 0) {
      candidates.append(&pending);
    }
  }
  std::ranges::sort(candidates, std::greater{}, [](const PendingAnswer* pending) {
    return std::tuple(pending->measure_benefit(), pending->answer.query.cycle, pending);
  });
  VersionStatement statement;
  int least_newer_count = 0;
  for (const PendingAnswer* pending : candidates) {
    statement.answers.append(pending->answer);
    // What an almost complete query lacks, few other radios hold.
    if (pending->newer_count > 0 &&
        (!statement.offer || pending->newer_count < least_newer_count)) {
      least_newer_count = pending->newer_count;
      statement.offer = pending->offer;
    }
  }
  return candidates.size() > 0 ? std::optional(statement) : std::nullopt;
}

void QueryAnswerer::record_sent_statement(const VersionStatement& statement) {
  for (PendingAnswer& pending : answers_) {
    if (std::ranges::count(statement.answers, pending.answer) > 0) {
      ++pending.sent_count;
    }
  }
}

}  // namespace ridgeline::core
