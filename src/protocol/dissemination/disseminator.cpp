#include "protocol/dissemination/disseminator.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/wire/decoding_cache.hpp"

namespace ridgeline::core::gossip {
namespace {

/// A digest in the own slot needs no frame of its own, so this urgency justifies it.
constexpr float min_slot_urgency = 0.03;
/// Frames that arrive until the horizon add to the demand.
constexpr float min_projected_urgency = 0.8;
/// A radio is cut off if it hears nothing in this many slots after its own.
constexpr float silence_slot_count = 14;
constexpr float min_silence_s = 0.5;
/// A subject counts as reporting for this long. With a shorter time, a backlog would lower the
/// count, and so add traffic.
constexpr IncidentTimeS max_active_age_s = 600;
constexpr IncidentTimeS active_count_interval_s = 4;
/// Most neighbors then contend, and some have waited long for their own requests.
constexpr float backlog_contender_count = 1000;
/// Utility gives the contenders about this many times the weight.
constexpr float utility_backlog_weight = 10;
/// A report is lost if this many bitmaps have covered it, and none has named it as held.
constexpr int min_feedback_count = 6;
/// Few radios send few bitmaps, so a lost report is requested once it is this late.
constexpr float min_overdue_s = 6;
constexpr float overdue_s_per_radio = 0.15;

constexpr TimeCs to_time_cs(IncidentTimeUs time_us) {
  return static_cast<TimeCs>(time_us / 10'000);
}

}  // namespace

Disseminator::Disseminator(const Context& context, SubjectTable& table, OwnEmergency& own)
    : state_(context, table, own),
      digest_(context.provisioning.radio_count, get_max_entry_count(state_.context.radio_count)),
      scanner_(state_),
      builder_(state_, scanner_.get_items(), digest_),
      receiver_(state_, get_max_entry_count(state_.context.radio_count)),
      access_(state_.context, state_.sites, state_.load, state_.contention) {}

void Disseminator::advance_time(IncidentTimeUs time_us, Period period) {
  const SlotLayout& layout = state_.context.layout;
  state_.context.now_cs = to_time_cs(time_us);
  state_.window.advance(layout.get_end_index(std::max(period, layout.find_period(time_us))),
                        state_.sites.get_sites());
}

void Disseminator::handle_discontinuity(IncidentTimeUs time_us) {
  state_.context.start_cs = to_time_cs(time_us);
  state_.window.clear();
  state_.sites.clear();
  state_.anchors.clear();
  state_.requester.clear();
  state_.merges.clear();
  state_.startup.clear();
  state_.notices.clear();
  state_.conflicts.clear();
  state_.orders.clear();
  state_.sectors.clear();
  state_.lagging_columns = 0;
  state_.context.substitute_end_cs = long_ago_cs;
  state_.echoed_index = sent_index_ = audible_index_ = unsent_index_ = -1;
  receiver_.clear();
  advance_time(time_us);
  state_.comparator.postpone_checksum();
}

void Disseminator::restart_reports(ReportIndex start_index) {
  state_.context.start_cs = state_.context.now_cs;
  state_.window.drop_reports(start_index);
  state_.anchors.clear();
  state_.requester.clear();
  state_.startup.clear();
  if (state_.merges.get_supply() == Supply::none) {
    state_.load.expect_keyframes();
  }
  state_.lagging_columns = 0;
  receiver_.clear();
}

void Disseminator::update_active_count() {
  GossipContext& context = state_.context;
  const IncidentTimeS min_time_s = std::max<TimeCs>(0, context.now_cs / 100 - max_active_age_s);
  int active_count = 0;
  for (RadioId subject = 0; subject < state_.table.get_size(); ++subject) {
    const bool is_active =
        subject == context.own_id || state_.table[subject].track.confirmed_time_s >= min_time_s;
    active_count += is_active ? 1 : 0;
  }
  const auto count = static_cast<float>(active_count);
  // Before the first keyframes have spread, the count omits most radios that report.
  const float share =
      state_.startup.is_in_first_round() ? 1 : count / static_cast<float>(context.radio_count);
  context.active_scale = share * context.roster_scale;
  context.wait_scale = std::min(context.time_scale, 1 + share * (context.time_scale - 1));
  state_.load.update_driver_share(state_.table, min_time_s);
  // After a round, the subject's next report reveals the loss.
  if (const float delay_s = min_overdue_s + overdue_s_per_radio * count;
      delay_s < static_cast<float>(context.round_s)) {
    state_.window.request_overdue_reports(delay_s);
  }
}

Task<> Disseminator::refresh_tracks(Slicer& slicer) {
  for (RadioId subject = 0; subject < state_.table.get_size(); ++subject) {
    co_await slicer.check_slice(subject);
    if (state_.window.merge_anchor(subject, state_.table[subject].track)) {
      state_.startup.record_track(subject);
      // A starting radio has fetched what its neighbors hold already.
      if (!state_.startup.is_starting() && !has_backlog()) {
        state_.anchors.forward_silent_track(subject);
      }
    }
  }
}

Task<> Disseminator::handle_second(Slicer& slicer, IncidentTimeUs time_us, bool is_battery_low) {
  advance_time(time_us);
  state_.context.is_battery_low = is_battery_low;
  ReportWindow& window = state_.window;
  const std::optional<ReportIndex> restart_index = co_await state_.merges.detect_merge(slicer);
  if (restart_index) {
    restart_reports(*restart_index);
    co_await slicer.check_slice();
  }
  // The first site in a direction has no other source for the keyframes from before its discovery.
  const ColumnMask first_sites = co_await state_.sites.update_sites(slicer);
  if (first_sites != 0) {
    for (ReportIndex index = window.get_begin(); index < window.get_end(); ++index) {
      co_await slicer.check_slice(index);
      if (window[index].is_keyframe &&
          index + state_.context.radio_count >= window.get_next_index(window[index].subject)) {
        window.add_demand(index, first_sites);
      }
    }
  }
  // The first radio of a cold start spends its slot on a beacon.
  if (window.contains(unsent_index_) && state_.sites.get_sites() != 0) {
    window.add_demand(std::exchange(unsent_index_, -1), state_.sites.get_sites());
  }
  if (time_us / microseconds_per_second % active_count_interval_s == 0) {
    co_await slicer.check_slice();
    update_active_count();
  }
  state_.load.update_means();
  state_.context.backlog_share = state_.load.get_backlog_share();
  state_.contention.decay_counts();
  // Among the many silent subjects of a large roster, a random one is rarely of use.
  if (has_backlog() && state_.context.layout.get_group_size() == 1) {
    state_.anchors.record_backlog();
  }
  co_await state_.sectors.update_table(slicer,
                                       !state_.startup.is_in_first_round() && !has_backlog());
  access_.decay_activity();
}

Task<bool> Disseminator::handle_frame(Slicer& slicer, IncidentTimeUs time_us,
                                      const OpenedFrame& frame, float margin_db,
                                      std::uint32_t& table_summary) {
  const GossipContext& context = state_.context;
  const Period period = context.layout.get_period(frame.slot);
  advance_time(time_us, period);
  state_.sites.record_frame(frame.sender, margin_db);
  const float silence_s = std::max(min_silence_s, silence_slot_count * context.round_s /
                                                      static_cast<float>(context.radio_count));
  audible_index_ = context.get_elapsed_s(sent_cs_) < silence_s ? sent_index_ : audible_index_;
  if (frame.is_beacon) {
    co_return true;
  }
  const ReportIndex index = get_report_index(frame.slot, frame.sender);
  const bool is_owned = frame.slot.kind == SlotKind::owned;
  if (is_owned && frame.body.size() <= max_bare_report_bytes) {
    const Codeword codeword = state_.codec.decode_bare_report(frame.body, &table_summary);
    state_.contention.record_owner_frame(index, 0);
    co_await receiver_.receive_frame(slicer, period, frame.sender, std::pair(index, codeword),
                                     nullptr);
    co_return true;
  }
  std::optional<Codeword> codeword = is_owned ? std::optional<Codeword>(0) : std::nullopt;
  co_await slicer.check_slice();
  const Digest* digest = co_await decode_digest(slicer, period, frame.sender, frame.body, codeword);
  if (digest == nullptr) {
    co_return false;
  }
  table_summary = digest->table_summary;
  state_.load.record_digest(frame.body.size());
  const ReportIndex bitmap_offset = sent_index_ - digest->get_bitmap_begin();
  feedback_count_ += bitmap_offset >= 0 && bitmap_offset < digest->bitmap_size ? 1 : 0;
  if (is_owned) {
    state_.contention.record_owner_frame(index, digest->priority);
  }
  const auto own_report = codeword ? std::optional(std::pair(index, *codeword)) : std::nullopt;
  co_await slicer.check_slice();
  co_await receiver_.receive_frame(slicer, period, frame.sender, own_report, digest);
  co_return true;
}

Task<const Digest*> Disseminator::decode_digest(Slicer& slicer, Period period, RadioId sender,
                                                std::span<const std::uint8_t> bytes,
                                                std::optional<Codeword>& own_codeword) {
  digest_.reset(state_.context.layout.get_end_index(period), sender);
  if (DecodingCache* cache = state_.context.node.platform.get_decoding_cache()) {
    co_return cache->decode_digest(state_.codec, bytes, own_codeword, digest_);
  }
  const bool is_valid = co_await state_.codec.decode_digest(slicer, bytes, own_codeword, digest_);
  co_return is_valid ? &digest_ : nullptr;
}

bool Disseminator::has_backlog() const {
  const float weight = std::lerp(1.0F, utility_backlog_weight, state_.context.get_utility_share());
  return state_.contention.get_contender_count() > weight * backlog_contender_count ||
         state_.load.is_draining();
}

ReportPolicy Disseminator::get_report_policy(ReportIndex index) const {
  // If no neighbor has echoed the previous report, a keyframe supersedes it and all earlier ones. A
  // backlog also delays echoes, and keyframes would add to it, so that takes silence too.
  // In a shared slot, a report can collide at every neighbor of a radio that hears them all. Its
  // sender would then have to win an extra frame among hundreds before any later step applies.
  // So there, bitmaps that cover it without an echo take the place of silence.
  // A keyframe also repairs the tracks to which a wrong variant of an own report was applied.
  const ReportIndex previous_index = index - state_.context.radio_count;
  const ReportIndex delivered_index =
      state_.context.layout.get_lane_count() > 1 && feedback_count_ >= min_feedback_count
          ? state_.echoed_index
          : std::max(state_.echoed_index, audible_index_);
  return {state_.load.get_slack_level(false), state_.load.get_slack_level(true),
          delivered_index < previous_index || state_.merges.requires_keyframe(index) ||
              state_.window.has_own_conflict(index)};
}

void Disseminator::handle_own_report(IncidentTimeUs time_us, ReportIndex index, Codeword codeword) {
  const SlotLayout& layout = state_.context.layout;
  advance_time(time_us, layout.get_period(layout.get_report_slot(index)));
  state_.window.store_own_report(index, codeword, state_.sites.get_sites());
  state_.startup.record_track(state_.context.own_id);
  unsent_index_ = state_.sites.get_sites() == 0 ? index : -1;
}

Task<float> Disseminator::get_urgency(Slicer& slicer, TimeCs time_cs) {
  state_.notices.queue_changes();
  state_.orders.queue_changes();
  const float urgency = co_await scanner_.scan_demand(slicer, time_cs);
  state_.priority = urgency >= 1 ? scanner_.get_priority() : 0;
  co_return urgency;
}

Task<> Disseminator::build_report_frame(Slicer& slicer, ReportIndex index, Codeword codeword,
                                        std::uint32_t table_summary, std::size_t capacity_bytes,
                                        std::size_t digest_capacity_bytes, Body& body) {
  const SlotLayout& layout = state_.context.layout;
  const Period period = layout.get_period(layout.get_report_slot(index));
  if (layout.has_long_slot(index) && digest_capacity_bytes > max_bare_report_bytes &&
      layout.get_end_index(period) == state_.window.get_end()) {
    // The frame itself serves the demand for its report.
    const ColumnMask demand = std::exchange(state_.window[index].demand, 0);
    // Absent radios leave fewer own slots for digests, and make each bitmap longer.
    const float share = state_.context.get_active_share();
    const float urgency = co_await get_urgency(slicer, state_.context.now_cs);
    bool has_digest = urgency >= min_slot_urgency * share * share /
                                     std::sqrt(static_cast<float>(layout.get_group_size())) ||
                      (state_.comparator.is_due() && state_.sites.get_neighbor_count() > 0);
    if (has_digest) {
      has_digest = co_await builder_.build_body(slicer, period, codeword, digest_capacity_bytes,
                                                body, table_summary);
    }
    state_.window.add_demand(index, demand);
    if (has_digest) {
      co_return;
    }
  }
  state_.codec.encode_bare_report(codeword, body, table_summary, capacity_bytes);
}

Task<bool> Disseminator::may_need_extra_frame(Slicer& slicer, IncidentTimeUs time_us,
                                              std::int64_t horizon_us) {
  advance_time(time_us);
  const float urgency = co_await get_urgency(slicer, to_time_cs(time_us + horizon_us));
  if (urgency < min_projected_urgency) {
    co_return false;
  }
  co_return access_.draw_attempt(scanner_.get_access_weight(), horizon_us);
}

Task<std::optional<Slot>> Disseminator::build_extra_frame(Slicer& slicer, IncidentTimeUs time_us,
                                                          const Slot& slot,
                                                          std::size_t capacity_bytes, Body& body) {
  const SlotLayout& layout = state_.context.layout;
  const Period period = layout.get_period(slot);
  advance_time(time_us, period);
  if (layout.get_end_index(period) != state_.window.get_end()) {
    co_return std::nullopt;
  }
  const float urgency = co_await get_urgency(slicer, state_.context.now_cs);
  if (urgency < 1 || !access_.confirm_attempt(scanner_.get_access_weight())) {
    co_return std::nullopt;
  }
  const bool has_body =
      co_await builder_.build_body(slicer, period, std::nullopt, capacity_bytes, body);
  co_return has_body ? std::optional<Slot>(access_.align_frame(slot, body.size)) : std::nullopt;
}

Task<> Disseminator::handle_sent_frame(Slicer& slicer, const Slot& slot, const Body& body) {
  const GossipContext& context = state_.context;
  const bool is_owned = slot.kind == SlotKind::owned;
  if (is_owned) {
    sent_index_ = get_report_index(slot, context.own_id);
    sent_cs_ = to_time_cs(slot.start_us);
    feedback_count_ = 0;
    unsent_index_ = -1;
    // A report in a shared slot may reach nobody, so its demand remains until a neighbor echoes it.
    if (context.layout.get_lane_count() == 1 || context.layout.has_long_slot(sent_index_)) {
      state_.window[sent_index_].demand = 0;
    }
  } else {
    access_.record_extra_frame();
  }
  if (is_owned && body.size <= max_bare_report_bytes) {
    co_return;
  }
  // Other frames may have used `digest_` since this one was built.
  std::optional<Codeword> codeword = is_owned ? std::optional<Codeword>(0) : std::nullopt;
  const Digest* digest = co_await decode_digest(slicer, context.layout.get_period(slot),
                                                context.own_id, body.get_bytes(), codeword);
  // A duplicate radio number can replace the sector table between building and sending.
  if (digest == nullptr) {
    co_return;
  }
  state_.load.record_digest(body.size);
  co_await slicer.check_slice();
  builder_.record_sent(*digest);
}

}  // namespace ridgeline::core::gossip
