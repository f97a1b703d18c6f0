#include "protocol/dissemination/demand_scanner.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace ridgeline::core::gossip {
namespace {

/// This weighted wait justifies an extra frame.
constexpr float extra_frame_wait = 60000;
/// So do this wait of one anchor, one own request or one site, and this backlog.
constexpr float max_anchor_wait_s = 4;
constexpr float max_request_wait_s = 12;
constexpr float max_site_wait_s = 24;
constexpr float full_backlog_bits = 800;
/// No decision distinguishes higher urgencies.
constexpr float saturated_urgency = 2;

/// An old report weighs more, by the square of its age in this unit.
constexpr float age_scale_s = 6;
constexpr float max_scaled_age = 2.5;
/// A report counts as having waited this much longer. Otherwise the first radio that can pass on a
/// fresh batch would let its slot go by.
constexpr float wait_offset_s = 1;
constexpr float request_weight = 14;
constexpr float anchor_request_weight = 30;
constexpr float fresh_anchor_weight = 20;
/// A small roster has few slots for a digest to ride on, and an idle channel.
constexpr float small_roster_exponent = 1.25;
constexpr float large_roster_exponent = 0.5;
/// A radio with few neighbors has few other senders whose slots it could wait for.
constexpr float sparse_neighbor_count = 60;

/// The shares with which a codeword's bits count. If each 25 keyframes of a cold start justified an
/// extra frame, most of those would collide. Grouped slots have no other way to carry them.
constexpr float step_backlog_share = 0.6;
constexpr float keyframe_backlog_share = 0.33;
/// For each own request for an anchor that has waited for the next constant.
constexpr float anchor_request_backlog_bits = 14;
constexpr float min_backlog_anchor_wait_s = 1.5;
/// The same for a step. A radio that lacks more than the parity of its site cannot decode until it
/// has asked.
constexpr float request_backlog_bits = 5;
constexpr float min_backlog_request_wait_s = 3;

/// The priority rises by one for each such wait of an own request or an anchor.
constexpr float priority_wait_s = 4;
/// It also rises with the logarithm of the reports that neighbors ask for, in this unit.
constexpr float priority_report_count = 15;
/// A radio with more requests probably shares them with its neighbors.
constexpr float max_urgent_request_count = 4;

/// A frame with this utility contends with `unit_utility_weight`. The exponent makes the radios
/// that have just received from one direction win over the many that have little to add.
constexpr float unit_utility_bits = 380;
constexpr float unit_utility_weight = 16;
constexpr float utility_exponent = 4;
constexpr float max_utility_weight = 128;
/// The utility counts the oldest demand, up to about one frame of it.
constexpr float utility_backlog_bits = 2000;
/// Beyond this latency on the reference path, all radios have much demand, and the unit grows.
constexpr float unit_utility_latency_s = 8;
/// A report's utility doubles up to this age.
constexpr float utility_age_s = 16;
/// For each overdue own request, unless all radios have a backlog.
constexpr float request_utility_bits = 2;
/// An own report without an echo has probably collided in its shared slot, or did not fit there. It
/// gains this utility per second after the next constant, since no other radio can forward it.
constexpr float unechoed_utility_bps = 120;
constexpr float max_echo_wait_s = 5;
/// The weight of a priority is raised to this power, since nobody else makes this radio's requests.
constexpr float priority_exponent = 2;
/// A requester counts as this share of all sites, and fewer sites count as this many.
constexpr float requester_share = 0.08;
constexpr int min_utility_site_count = 4;

/// A radio without a crew is scattered if its neighbors form this many sites, of fewer neighbors
/// each than the next constant. Both conditions blend in over the given ranges.
constexpr float min_scattered_site_count = 11;
constexpr float scattered_site_count_range = 3;
constexpr float max_scattered_site_size = 3;

float square(float value) { return value * value; }

}  // namespace

Task<float> DemandScanner::scan_demand(Slicer& slicer, TimeCs time_cs) {
  // A saturated backlog lasts for many scans, and weighing its reports takes most of their time.
  if (is_saturated_) {
    const Backlog backlog = co_await collect_backlog(slicer, time_cs);
    if (const float urgency = get_urgency(backlog); urgency >= saturated_urgency) {
      co_return urgency;
    }
    is_saturated_ = false;
  }
  Backlog backlog = co_await collect_backlog(slicer, time_cs);
  const float urgency = get_urgency(backlog);
  backlog.weighted_wait = 0;
  is_saturated_ = urgency >= saturated_urgency && get_urgency(backlog) >= saturated_urgency;
  co_return urgency;
}

Task<Backlog> DemandScanner::collect_backlog(Slicer& slicer, TimeCs time_cs) {
  Backlog backlog;
  items_.clear();
  weighted_demand_ = 0;
  update_factors();
  const auto add_report = [&](ReportIndex index) {
    const ReportStatus status = window_.get_status(index);
    if (status == ReportStatus::held ? add_held_report(index, time_cs, backlog)
                                     : add_request(index, status, time_cs, backlog)) {
      items_.append(index);
    }
  };
  co_await window_.visit_active_reports(slicer, add_report);
  anchors_.add_backlog(time_cs, backlog);
  requester_.add_backlog(time_cs, backlog);
  startup_.add_backlog(time_cs, backlog);
  conflicts_.add_backlog(backlog);
  sectors_.add_backlog(time_cs, backlog);
  notices_.add_backlog(time_cs, backlog);
  orders_.add_backlog(time_cs, backlog);
  utility_weight_ = get_utility_weight(backlog);
  const float exponent = std::lerp(1.0F, priority_exponent,
                                   context_.get_utility_share() * (1 - context_.backlog_share));
  const float priority_weight =
      std::pow(gossip::get_access_weight(select_priority(backlog)), exponent);
  access_weight_ = std::max(std::min(priority_weight, max_utility_weight), utility_weight_);
  co_return backlog;
}

void DemandScanner::update_factors() {
  if (context_.layout.get_group_size() > 1 || sites_.has_crew()) {
    keyframe_share_ = context_.layout.get_group_size() > 1 ? 1 : keyframe_backlog_share;
    latency_factor_ = load_.get_latency_factor();
    return;
  }
  // Scattered radios have no crew mates whose frames stand in for theirs. So each must pass its
  // keyframes on, and frames that hurry late reports mostly collide.
  const auto count = static_cast<float>(std::max(1, std::popcount(sites_.get_sites())));
  const float site_size = static_cast<float>(sites_.get_neighbor_count()) / count;
  const float scattered_share =
      std::clamp(std::min((count - min_scattered_site_count) / scattered_site_count_range,
                          max_scattered_site_size - site_size),
                 0.0F, 1.0F);
  keyframe_share_ = std::lerp(keyframe_backlog_share, 1.0F, scattered_share);
  latency_factor_ = std::lerp(load_.get_latency_factor(), 1.0F, scattered_share);
}

float DemandScanner::get_utility_weight(const Backlog& backlog) const {
  const float unit_bits =
      unit_utility_bits *
      std::max(1.0F, load_.get_latency_s() / load_.get_path_factor() / unit_utility_latency_s);
  return context_.get_utility_share() *
         std::min(
             max_utility_weight,
             unit_utility_weight * std::pow(backlog.utility_bits / unit_bits, utility_exponent));
}

float DemandScanner::get_demand_share(ColumnMask demand) const {
  const ColumnMask sites = sites_.get_sites();
  return static_cast<float>(std::popcount(demand & sites)) /
             static_cast<float>(std::max(min_utility_site_count, std::popcount(sites))) +
         requester_share * static_cast<float>(std::popcount(demand & ~site_columns));
}

Priority DemandScanner::select_priority(const Backlog& backlog) const {
  // Any neighbor can forward a report, but nobody else makes this radio's request.
  float level = std::max(backlog.max_request_wait_s, backlog.max_anchor_wait_s) /
                (priority_wait_s * square(context_.wait_scale));
  // With equal slots, each radio can ask in every round.
  if (context_.layout.get_group_size() == 1 &&
      backlog.own_request_count > max_urgent_request_count) {
    level = std::min(level, 1.0F);
  }
  // Requesters would otherwise starve their supplier. Among more radios, each holds more reports
  // that someone asks for, and its own request is harder to get out.
  const float report_count = priority_report_count * square(std::max(1.0F, context_.active_scale));
  level = std::max(level, std::log2(1 + backlog.requested_count / report_count));
  return static_cast<Priority>(std::min<float>(1 + level, max_priority));
}

inline bool DemandScanner::add_held_report(ReportIndex index, TimeCs time_cs, Backlog& backlog) {
  Report& report = window_[index];
  const bool has_substitute =
      context_.now_cs < context_.substitute_end_cs && report.subject != context_.own_id;
  // An unconditional store would make each cache line of a backlog dirty.
  if (report.is_requested || has_substitute) [[unlikely]] {
    report.is_requested = false;
    report.demand &= has_substitute ? ~site_columns : ~ColumnMask{0};
  }
  // A single request may have been served by a frame that was lost here.
  if (report.demand == 0 || (has_substitute && !report.has_repeated_request)) {
    return false;
  }
  backlog.requested_count += (report.demand & ~site_columns) != 0 ? 1 : 0;
  const float wait_s = std::max(0.0F, to_seconds(time_cs - report.since_cs));
  const auto width = static_cast<float>(report.width);
  backlog.max_site_wait_s =
      std::max(backlog.max_site_wait_s, (report.demand & site_columns) != 0 ? wait_s : 0);
  backlog.bit_count += width * (report.is_keyframe ? keyframe_share_ : step_backlog_share);
  if (backlog.bit_count < utility_backlog_bits && context_.large_roster_share > 0) {
    const float age_s = static_cast<float>((window_.get_end() - index) * context_.round_s) /
                        static_cast<float>(context_.radio_count);
    backlog.utility_bits +=
        get_demand_share(report.demand) * width * (1 + std::min(1.0F, age_s / utility_age_s));
  }
  if (report.subject == context_.own_id && index > echoed_index_) [[unlikely]] {
    backlog.utility_bits += unechoed_utility_bps * std::max(0.0F, wait_s - max_echo_wait_s) *
                            (1 - context_.backlog_share);
  }
  if (is_saturated_) {
    return true;
  }
  const float age = std::min(max_scaled_age, static_cast<float>(window_.get_end() - index) *
                                                 (reference_round_s / age_scale_s) /
                                                 static_cast<float>(context_.radio_count));
  if (std::exchange(weighted_demand_, report.demand) != report.demand) {
    demand_weight_ = sites_.get_weight(report.demand) * latency_factor_;
  }
  backlog.weighted_wait += (wait_s + wait_offset_s) * demand_weight_ * (1 + square(age)) +
                           (anchors_.is_fresh(report.subject) ? wait_s * fresh_anchor_weight : 0);
  return true;
}

inline bool DemandScanner::add_request(ReportIndex index, ReportStatus status, TimeCs time_cs,
                                       Backlog& backlog) {
  Report& report = window_[index];
  if (!report.is_requested) {
    return false;
  }
  const ReportIndex successor = index + context_.radio_count;
  const bool has_successor = successor < window_.get_end();
  const auto has_next_step = [&] { return has_successor && window_[successor].has_codeword; };
  // An old baseless report shows that earlier requests have failed, so it is named beside its
  // successor. A step that no base awaits is of no use once a later one is held.
  const bool is_obsolete = status == ReportStatus::baseless
                               ? window_.is_old(successor) && has_next_step()
                               : index < window_.get_next_index(report.subject) ||
                                     (has_successor && window_.needs_anchor(report.subject) &&
                                      (!report.is_offered || has_next_step()));
  // Restarted radios would otherwise keep asking for the old reports that are sent to each other.
  const bool is_before_start =
      window_.needs_anchor(report.subject) &&
      100 * (context_.layout.get_report_time_s(index) + 1) < context_.start_cs;
  if (is_obsolete || is_before_start) {
    report.is_requested = false;
    return false;
  }
  const float wait_s = to_seconds(time_cs - report.since_cs);
  if (wait_s < 0 || merges_.is_round_pending() ||
      (status == ReportStatus::baseless && startup_.is_far_behind())) {
    return false;
  }
  backlog.own_request_count += 1;
  if (status == ReportStatus::baseless) {
    const float idle_s = requester_.get_idle_wait_s(wait_s, time_cs);
    backlog.weighted_wait += idle_s * anchor_request_weight;
    backlog.max_anchor_wait_s = std::max(backlog.max_anchor_wait_s, idle_s);
    backlog.bit_count += idle_s > min_backlog_anchor_wait_s ? anchor_request_backlog_bits : 0;
  } else {
    backlog.weighted_wait += wait_s * request_weight / context_.active_scale;
    backlog.bit_count += wait_s > min_backlog_request_wait_s ? request_backlog_bits : 0;
    backlog.utility_bits += wait_s > min_backlog_request_wait_s
                                ? request_utility_bits * (1 - context_.backlog_share)
                                : 0;
    backlog.max_request_wait_s = std::max(backlog.max_request_wait_s, wait_s);
  }
  return true;
}

float DemandScanner::get_urgency(const Backlog& backlog) const {
  const float scale = context_.active_scale;
  const float rate_factor =
      std::pow(scale, scale < 1 ? -small_roster_exponent : -large_roster_exponent);
  // On a longer path, more hops share the same latency budget.
  const float weighted_share = backlog.weighted_wait / extra_frame_wait * rate_factor *
                               load_.get_path_factor() / context_.wait_scale / load_.get_price();
  const float wait_share = (square(backlog.max_anchor_wait_s / max_anchor_wait_s) +
                            square(backlog.max_request_wait_s / max_request_wait_s) +
                            square(backlog.max_site_wait_s / max_site_wait_s)) /
                           square(context_.wait_scale);
  const float sparse_factor =
      1 + sparse_neighbor_count / static_cast<float>(sites_.get_neighbor_count() + 1);
  // Waiting and the price serve to fill frames. Beyond a full frame they only limit throughput.
  return (weighted_share + wait_share) * sparse_factor + backlog.due_share + utility_weight_ +
         square(square(backlog.bit_count / full_backlog_bits));
}

}  // namespace ridgeline::core::gossip
