#include "protocol/dissemination/anchor_exchange.hpp"

#include <algorithm>

namespace ridgeline::core::gossip {
namespace {

constexpr float anchor_demand_weight = 30;
/// What an anchor in demand adds to the backlog.
constexpr float anchor_backlog_bits = 30;
/// Digests repeat silent tracks until this long after a backlog, which is the time that neighbors
/// have to agree. A subject is silent if its report is older than a backlog explains.
constexpr float silent_anchor_period_s = 120;
constexpr IncidentTimeS min_silence_s = 105;

}  // namespace

AnchorExchange::AnchorExchange(const GossipContext& context, const SubjectTable& table,
                               const ReportWindow& window, const SiteTable& sites)
    : context_(context),
      table_(table),
      window_(window),
      sites_(sites),
      demands_(static_cast<std::size_t>(context.radio_count)),
      arrivals_cs_(demands_.size(), long_ago_cs) {
  subjects_.reserve(demands_.size());
}

void AnchorExchange::clear() {
  std::ranges::fill(demands_, Demand{});
  std::ranges::fill(arrivals_cs_, long_ago_cs);
  subjects_.clear();
  backlog_cs_ = long_ago_cs;
}

void AnchorExchange::add_demand(RadioId subject, ColumnMask columns, TimeCs due_cs,
                                bool is_urgent) {
  Demand& demand = demands_[subject];
  if (!demand.is_listed) {
    subjects_.push_back(subject);
  }
  demand = demand.columns == 0 ? Demand{columns, due_cs, is_urgent, true}
                               : Demand{demand.columns | columns, std::min(demand.due_cs, due_cs),
                                        demand.is_urgent || is_urgent, true};
}

void AnchorExchange::forward_silent_track(RadioId subject) {
  if (window_.is_old(window_.get_next_index(subject) + context_.radio_count)) {
    add_demand(subject, sites_.get_established_sites(), context_.now_cs, false);
  }
}

void AnchorExchange::record_overheard(RadioId subject, ColumnMask unreached, bool is_new) {
  Demand& demand = demands_[subject];
  demand.columns &= unreached;
  demand.due_cs = std::max(demand.due_cs, context_.now_cs);
  arrivals_cs_[subject] = is_new ? context_.now_cs : arrivals_cs_[subject];
  latest_arrival_cs_ = std::max(latest_arrival_cs_, arrivals_cs_[subject]);
}

void AnchorExchange::add_backlog(TimeCs time_cs, Backlog& backlog) {
  bool is_answer_due = false;
  urgent_count = 0;
  std::erase_if(subjects_, [&](RadioId subject) {
    Demand& demand = demands_[subject];
    // A track that another clock has timed is no base for its receiver.
    if (demand.columns == 0 || window_.get_next_index(subject) < 0 ||
        table_[subject].track.attributes.time_error_level > 0) {
      demand = {};
      return true;
    }
    if (const float wait_s = to_seconds(time_cs - demand.due_cs); wait_s >= 0) {
      backlog.weighted_wait += wait_s * (anchor_demand_weight + sites_.get_weight(demand.columns));
      backlog.max_anchor_wait_s = std::max(backlog.max_anchor_wait_s, wait_s);
      backlog.bit_count += anchor_backlog_bits;
      urgent_count += demand.is_urgent;
      is_answer_due |= demand.is_urgent;
    }
    return false;
  });
  backlog.due_share += is_answer_due ? 1 : 0;
}

bool AnchorExchange::append_anchor(RadioId subject, Digest& digest) const {
  const Track& track = table_[subject].track;
  // The format counts both times in rounds, back from a report of the digest's window.
  const std::optional<ReportIndex> index =
      context_.layout.find_report(subject, track.confirmed_time_s);
  return !index || *index >= digest.end_index ||
         (track.confirmed_time_s - track.fix_time_s) % context_.round_s != 0 ||
         digest.anchors.append({subject, track});
}

void AnchorExchange::list_silent_anchor(Digest& digest) const {
  if (context_.get_elapsed_s(backlog_cs_) > silent_anchor_period_s) {
    return;
  }
  const auto is_silent = [&](RadioId subject) {
    const Track& track = table_[subject].track;
    return window_.get_next_index(subject) >= 0 && track.attributes.time_error_level == 0 &&
           context_.now_cs / 100 - track.confirmed_time_s > min_silence_s;
  };
  int count = 0;
  for (RadioId subject = 0; subject < context_.radio_count; ++subject) {
    count += is_silent(subject) ? 1 : 0;
  }
  int rank = count > 0 ? context_.node.draw_index(count) : -1;
  for (RadioId subject = 0; rank >= 0; ++subject) {
    if (is_silent(subject) && rank-- == 0) {
      append_anchor(subject, digest);
    }
  }
}

void AnchorExchange::list_anchors(Digest& digest) {
  std::ranges::sort(subjects_);
  const auto first = std::ranges::min_element(
      subjects_, {}, [this](RadioId subject) { return demands_[subject].due_cs; });
  std::rotate(subjects_.begin(), first, subjects_.end());
  for (const RadioId subject : subjects_) {
    if (!append_anchor(subject, digest)) {
      return;
    }
  }
}

}  // namespace ridgeline::core::gossip
