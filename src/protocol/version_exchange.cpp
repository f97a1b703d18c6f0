#include "protocol/version_exchange.hpp"

#include <algorithm>
#include <utility>

namespace ridgeline::core {
namespace {

/// A subject without a track has nothing to show, and would only fill the buckets of an answer.
bool is_queried(const NeedEntry& need) {
  return need.kind == NeedKind::last_known && need.held_time_s != no_time;
}

}  // namespace

VersionExchange::VersionExchange(const Context& context, const SubjectTable& table,
                                 const MapView& view)
    : evidence(table.get_size(), context.schedule.get_shard_count()),
      answerer(context.get_own_id(), table.get_size(), context.schedule.get_shard_count()),
      context_(context),
      table_(table),
      view_(view) {}

bool VersionExchange::is_withheld(RadioId subject) const {
  const Track& track = table_[subject].track;
  return !view_.is_recovered(subject) && track.confirmed_time_s != no_time &&
         !view_.is_confirmed_since_boot(track);
}

void VersionExchange::prepare_digest(Cycle cycle, Digest& digest) {
  if (digest.header.is_sweep()) {
    return;
  }
  digest.header.statement = answerer.make_statement(cycle);
  query_count_ = std::exchange(query_cycle_, cycle) == cycle ? query_count_ : 0;
  if (is_collecting && query_count_ < max_queries_per_cycle &&
      std::ranges::any_of(digest.needs, [&](const NeedEntry& need) {
        return is_queried(need) && is_withheld(need.subject);
      })) {
    digest.header.query_index = query_count_++;
  }
}

void VersionExchange::record_own_digest(Cycle cycle, const Digest& digest) {
  if (digest.header.query_index) {
    record_query({context_.get_own_id(), cycle, *digest.header.query_index}, digest);
  }
}

void VersionExchange::record_query(const QueryId& query, const Digest& digest) {
  if (!is_collecting || !evidence.start_query(query, query.sender == context_.get_own_id())) {
    return;
  }
  for (const NeedEntry& need : digest.needs) {
    if (is_queried(need) && !is_newer({need.subject, need.held_time_s})) {
      evidence.add_query_subject(need.subject);
    }
  }
}

void VersionExchange::answer_query(const QueryId& query, const Digest& digest) {
  answerer.start_answer(query);
  for (const NeedEntry& need : digest.needs) {
    if (is_queried(need)) {
      answerer.add_query_subject({need.subject, need.held_time_s},
                                 table_[need.subject].track.fix_time_s);
    }
  }
}

void VersionExchange::record_digest(RadioId sender, Cycle cycle, const Digest& digest) {
  if (digest.header.query_index) {
    const QueryId query{sender, cycle, *digest.header.query_index};
    answer_query(query, digest);
    record_query(query, digest);
  }
  record_statement(sender, cycle, digest.header.statement);
  if (!is_collecting) {
    return;
  }
  for (const NeedEntry& need : digest.needs) {
    if (need.kind != NeedKind::last_known || !is_withheld(need.subject)) {
      continue;
    }
    if (const TrackVersion version{need.subject, need.held_time_s}; is_newer(version)) {
      evidence.record_newer_version(sender, version, cycle);
    } else {
      evidence.record_witness(sender, need.subject);
    }
  }
  for (const AnchorEntry& entry : digest.anchors) {
    if (is_withheld(entry.subject)) {
      evidence.record_witness(sender, entry.subject);
    }
  }
}

void VersionExchange::record_statement(RadioId sender, Cycle cycle,
                                       const std::optional<VersionStatement>& statement) {
  if (!statement || !is_collecting) {
    return;
  }
  for (const QueryAnswer& answer : statement->answers) {
    evidence.record_answer(sender, answer);
  }
  if (statement->offer && is_newer(*statement->offer)) {
    evidence.record_newer_version(sender, *statement->offer, cycle);
  }
}

void VersionExchange::record_sent_statement(const std::optional<VersionStatement>& statement) {
  if (statement) {
    answerer.record_sent_statement(*statement);
  }
}

}  // namespace ridgeline::core
