#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "protocol/field_codec.hpp"
#include "protocol/version_statement.hpp"

namespace ridgeline::core {

template <typename Coder>
void code_query_index(Coder& coder, std::uint8_t& index) {
  NumberModel model = NumberModel::centered_on(0);
  std::uint32_t wide_index = index;
  code_number(coder, model, wide_index);
  require(coder, wide_index < max_queries_per_cycle);
  index = static_cast<std::uint8_t>(wide_index);
}

template <typename Coder>
void code_answer(Coder& coder, const Schedule& schedule, Cycle cycle, QueryAnswer& answer) {
  code_index(coder, schedule.get_radio_count(), answer.query.sender);
  Cycle age = cycle - answer.query.cycle;
  code_index(coder, answer_window_rounds * schedule.get_shard_count() + 1, age);
  answer.query.cycle = cycle - age;
  code_query_index(coder, answer.query.index);
  auto remaining = static_cast<std::uint32_t>(std::popcount(answer.newer_buckets));
  NumberModel count_model = NumberModel::centered_on(0);
  code_number(coder, count_model, remaining);
  if (!require(coder, remaining <= answer_bucket_count)) {
    return;
  }
  // Enumerative code: each bucket is set with probability remaining / candidates.
  for (std::uint32_t bucket = 0; remaining > 0; ++bucket) {
    const std::uint32_t candidate_count = answer_bucket_count - bucket;
    bool is_set = candidate_count == remaining || (answer.newer_buckets >> bucket & 1U) != 0;
    if (candidate_count > remaining) {
      coder.code_fraction(candidate_count - remaining, candidate_count, is_set);
    }
    answer.newer_buckets |= BucketMask{is_set ? 1U : 0U} << bucket;
    remaining -= is_set ? 1 : 0;
  }
}

/// The time is rounded down to a report time of the subject, which a fix usually has.
template <typename Coder>
void code_offer(Coder& coder, const Schedule& schedule, Cycle cycle, TrackVersion& offer) {
  code_index(coder, schedule.get_radio_count(), offer.subject);
  const IncidentTimeS latest_s =
      schedule.get_report_time_s(schedule.get_last_cycle(schedule.get_shard(offer.subject), cycle));
  const int round_s = schedule.get_round_s();
  std::int64_t round_count =
      (std::max<IncidentTimeS>(0, latest_s - offer.time_s) + round_s - 1) / round_s;
  NumberModel age_model = NumberModel::centered_on(3);
  code_number(coder, age_model, round_count);
  offer.time_s =
      static_cast<IncidentTimeS>(std::max<std::int64_t>(no_time, latest_s - round_count * round_s));
}

/// Codes a statement in a frame of `cycle`. Each answer must be to a query within
/// `answer_window_rounds`.
template <typename Coder>
void code_statement(Coder& coder, const Schedule& schedule, Cycle cycle,
                    VersionStatement& statement) {
  if (code_presence(coder, 2, statement.offer)) {
    code_offer(coder, schedule, cycle, *statement.offer);
  }
  code_list(coder, statement.answers,
            [&](QueryAnswer& answer) { code_answer(coder, schedule, cycle, answer); });
}

}  // namespace ridgeline::core
