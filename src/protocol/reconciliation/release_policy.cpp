#include "protocol/reconciliation/release_policy.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace ridgeline::core {
namespace {

/// A map must be whole 120 s after the boot. Until shortly before, newer tracks can still arrive.
constexpr LocalTimeUs boot_release_us = 116 * microseconds_per_second;
/// A track that arrives within the first time of the deadline waits until the second, so that
/// neighbors which have restarted with this radio get it or release theirs first.
constexpr LocalTimeUs late_arrival_us = 20 * microseconds_per_second;
constexpr LocalTimeUs last_release_us = 118 * microseconds_per_second;
constexpr LocalTimeUs rebuild_deadline_us = 120 * microseconds_per_second;
/// The time for comparisons after a late first fix, a pause or the arrival of a first track.
constexpr LocalTimeUs comparison_time_us = 40 * microseconds_per_second;
/// A radio that has missed the deadline anyway takes as long as one with a fix after 30 s.
constexpr LocalTimeUs late_comparison_time_us = 86 * microseconds_per_second;
/// The time in which an offer is delivered, and in which a neighbor disputes a summary.
constexpr LocalTimeUs response_time_us = 20 * microseconds_per_second;
/// A radio that cannot get evidence must not hide a missing person for good.
constexpr LocalTimeUs max_withholding_us = 500 * microseconds_per_second;
/// A neighbor that is heard with less margin may never hear this radio, so its silence does not
/// delay the release. The second value applies if storage is probably old.
constexpr float strong_margin_db = 8;
constexpr float cautious_margin_db = 3;
/// An offer in this time before the deadline invalidates no confirmation.
constexpr LocalTimeUs late_offer_us = 30 * microseconds_per_second;
/// After this many answers without an offered track, its holder counts as out of range.
constexpr int max_answer_count = 4;
/// Equal summaries with this many bits in total are evidence for all tracks.
constexpr int min_equal_bit_count = 16;
/// Each neighbor has probably been heard after this many rounds.
constexpr int agreement_round_count = 3;

}  // namespace

ReleasePolicy::ReleasePolicy(RadioState& radio, const ReplicatedTable& table,
                             const TrackFetcher& fetcher, TrackDemand& demand)
    : radio_(radio),
      table_(table),
      fetcher_(fetcher),
      demand_(demand),
      contact_(radio.context),
      evidence_(radio.table.get_size(), Evidence::none),
      offered_times_s_(radio.table.get_size(), no_time),
      is_disputed_(radio.table.get_size()),
      is_late_arrival_(radio.table.get_size()) {
  demand_.is_lacking.resize(radio.table.get_size());
}

void ReleasePolicy::restart_timers(LocalTimeUs now_us) {
  equal_bit_count_ = 0;
  agreement_start_us_ = now_us;
  if (!is_complete_) {
    release_us_ = now_us + comparison_time_us < rebuild_deadline_us
                      ? std::max(boot_release_us, now_us + comparison_time_us)
                      : now_us + late_comparison_time_us;
    late_release_us_ = now_us + boot_release_us;
    std::ranges::fill(evidence_, Evidence::none);
    std::ranges::fill(offered_times_s_, no_time);
    radio_.view.check_storage_age();
  }
}

bool ReleasePolicy::is_strong(float rssi_dbm) const {
  return rssi_dbm >= radio_.context.provisioning.radio.sensitivity_dbm + strong_margin_db;
}

bool ReleasePolicy::is_withheld(RadioId subject) const {
  const Track& track = radio_.table[subject].track;
  return !radio_.view.is_recovered(subject) && track.confirmed_time_s != no_time &&
         subject != radio_.context.get_own_id() && !radio_.view.is_confirmed_since_boot(track);
}

void ReleasePolicy::add_evidence(RadioId begin_index, RadioId end_index, Evidence evidence) {
  for (RadioId subject = begin_index; subject < end_index; ++subject) {
    if (evidence_[subject] < evidence && is_silent(subject)) {
      evidence_[subject] = evidence;
    }
  }
}

ReleasePolicy::Evidence ReleasePolicy::get_evidence(LocalTimeUs now_us, RadioId subject) const {
  if (!radio_.view.may_have_lost_positions() || !is_withheld(subject)) {
    return evidence_[subject];
  }
  if (has_newer_offer(subject) && is_disputed_[subject]) {
    return Evidence::disputed;
  }
  // Reports that arrive without their base prove that the held track is not the last one.
  return fetcher_.get_peers().is_reporting(now_us, subject, cautious_margin_db)
             ? Evidence::none
             : evidence_[subject];
}

void ReleasePolicy::record_offer(LocalTimeUs now_us, RadioId subject, Version version,
                                 bool is_near) {
  // No earlier boot has shown a later report, and a holder that speaks only shortly before the
  // deadline was probably out of contact before the boot. Neither invalidates a confirmation.
  const bool is_dispute = evidence_[subject] != Evidence::confirmed ||
                          (version <= round_up_to_seconds(radio_.clock.get_time_us(0)) &&
                           now_us + late_offer_us < release_us_);
  answer_count_ = has_newer_offer(subject) ? answer_count_ : 0;
  is_disputed_[subject] =
      (is_disputed_[subject] && has_newer_offer(subject)) || (is_dispute && is_near);
  offered_times_s_[subject] =
      std::max(offered_times_s_[subject], std::min(version - 1, table_.get_cutoff_s()));
}

void ReleasePolicy::record_neighbor(LocalTimeUs now_us, RadioId sender, float rssi_dbm) {
  if (sender == demand_.holder && is_strong(rssi_dbm)) {
    holder_us_ = now_us;
  }
  const float margin_db =
      radio_.view.may_have_lost_positions() ? cautious_margin_db : strong_margin_db;
  if (rssi_dbm >= radio_.context.provisioning.radio.sensitivity_dbm + margin_db) {
    contact_.record_frame(now_us);
  }
}

void ReleasePolicy::record_summary(LocalTimeUs now_us, bool is_equal, std::uint32_t hash_count) {
  agreement_start_us_ = is_equal ? agreement_start_us_ : now_us;
  const std::int64_t previous_count = equal_bit_count_;
  equal_bit_count_ = is_equal ? equal_bit_count_ + std::bit_width(hash_count) - 1 : 0;
  // No summary counts twice, since the tracks may have changed.
  if (!is_complete_ &&
      equal_bit_count_ / min_equal_bit_count > previous_count / min_equal_bit_count) {
    add_evidence(0, radio_.table.get_size(), Evidence::shared);
  }
}

void ReleasePolicy::record_answer(LocalTimeUs now_us, const ExchangeMessage& answer,
                                  Evidence evidence) {
  // A holder in range would have added its track to one of the queries, unless it is throttled or
  // loses most frames. So the dispute lasts while a holder is heard well, and has not answered.
  const bool ends_disputes = ++answer_count_ >= max_answer_count &&
                             (answer.sender == demand_.holder ||
                              holder_us_ < now_us - get_rounds_us(agreement_round_count)) &&
                             !has_scarce_airtime(radio_.context.provisioning);
  for (RadioId subject = answer.begin_index; subject < answer.end_index; ++subject) {
    if (fetcher_.is_queried(subject)) {
      evidence_[subject] = std::max(evidence_[subject], evidence);
      is_disputed_[subject] = is_disputed_[subject] && !ends_disputes;
    }
  }
}

void ReleasePolicy::record_message(LocalTimeUs now_us, const ExchangeMessage& message,
                                   float rssi_dbm, bool is_equal) {
  record_neighbor(now_us, message.sender, rssi_dbm);
  const bool is_near =
      rssi_dbm >= radio_.context.provisioning.radio.sensitivity_dbm + cautious_margin_db;
  record_summary(now_us, is_equal, frame_hash_count);
  const Evidence evidence = message.may_be_outdated ? Evidence::shared : Evidence::confirmed;
  if (is_equal && !is_complete_) {
    add_evidence(0, radio_.table.get_size(), evidence);
  }
  if (message.is_answer() && message.peer == radio_.context.get_own_id()) {
    record_answer(now_us, message, evidence);
  }
  for (const auto [subject, version] : message.versions) {
    if (version > table_.get_version(EntryKind::track, subject, 0)) {
      record_offer(now_us, subject, version, is_near);
      if (is_strong(rssi_dbm) && has_newer_offer(subject) && version != live_version) {
        demand_.holder = message.sender;
        holder_us_ = now_us;
      }
    } else if (version != absent_version && version <= table_.get_held_version(subject)) {
      add_evidence(subject, subject + 1, evidence);
    }
  }
  for (const IndexedEntry& entry : message.entries) {
    has_change_ = true;
    // A track whose time may be too late is refused, and still settles its offer.
    if (std::get_if<Track>(&entry.value)->confirmed_time_s >= offered_times_s_[entry.index]) {
      offered_times_s_[entry.index] = no_time;
      evidence_[entry.index] = std::max(evidence_[entry.index], evidence);
    }
  }
}

ReleasePolicy::Evidence ReleasePolicy::get_expected_evidence() const {
  // A restart of many radios at once is no restore of a recent backup.
  if (!radio_.view.may_have_lost_positions()) {
    return fetcher_.is_common_restart() ? Evidence::none : Evidence::shared;
  }
  // If all neighbors have restarted too, none of them has anything better.
  return fetcher_.is_common_restart() || fetcher_.has_completed_open_pass() ? Evidence::shared
                                                                            : Evidence::confirmed;
}

bool ReleasePolicy::is_undisputed(LocalTimeUs now_us) const {
  return now_us - agreement_start_us_ >=
         std::max(get_rounds_us(agreement_round_count), response_time_us);
}

std::optional<ReleasePolicy::Evidence> ReleasePolicy::find_required_evidence(
    LocalTimeUs now_us) const {
  const MapView& view = radio_.view;
  if (view.is_first_run() || (now_us >= release_us_ && view.has_original_storage()) ||
      now_us - max_withholding_us >= release_us_) {
    return Evidence::disputed;
  }
  if (now_us < release_us_) {
    // A track that is shown without a sync makes a later boot discard the stored one.
    const bool has_agreement =
        view.has_synced() && is_undisputed(now_us) && equal_bit_count_ >= min_equal_bit_count;
    const Evidence evidence =
        view.may_have_lost_positions() ? Evidence::confirmed : Evidence::shared;
    return has_agreement ? std::optional(evidence) : std::nullopt;
  }
  // With scarce airtime, neighbors disagree for minutes, so one of them confirms nothing.
  const bool is_scarce = has_scarce_airtime(radio_.context.provisioning);
  if (is_scarce && view.may_have_lost_positions() &&
      fetcher_.get_peers().has_differing_peer(now_us)) {
    return std::nullopt;
  }
  if (!contact_.has_neighbor(now_us, fetcher_.get_unanswered_count(),
                             !view.may_have_lost_positions())) {
    return Evidence::disputed;
  }
  return std::min(get_expected_evidence(), is_scarce ? Evidence::confirmed : Evidence::shared);
}

void ReleasePolicy::update_demand(LocalTimeUs now_us) {
  const bool may_be_outdated = radio_.view.may_have_lost_positions();
  const Evidence expected = get_expected_evidence();
  demand_.is_recovering = is_recovering();
  demand_.deadline_us = release_us_;
  demand_.has_dispute = false;
  demand_.lacking_count = demand_.absent_count = 0;
  demand_.is_lacking.assign(demand_.is_lacking.size(), false);
  // This spares a cold start the access to each subject's track in each second.
  const bool requires_offer = radio_.view.is_each_recovered() && !may_be_outdated;
  const RadioId subject_count = radio_.table.get_size();
  for (RadioId subject = 0; subject < subject_count; ++subject) {
    if (requires_offer && offered_times_s_[subject] == no_time) {
      continue;
    }
    const bool has_no_track = table_.get_held_version(subject) == absent_version &&
                              subject != radio_.context.get_own_id();
    const bool is_absent = has_no_track && now_us < release_us_;
    demand_.absent_count += has_no_track ? 1 : 0;
    const bool is_awaited = is_absent || is_withheld(subject);
    const bool is_offered =
        is_awaited && has_newer_offer(subject) && (may_be_outdated || is_absent);
    const bool lacks_evidence =
        is_awaited && get_evidence(now_us, subject) < expected && (may_be_outdated || !is_absent);
    demand_.is_lacking[subject] = is_offered || lacks_evidence;
    demand_.lacking_count += is_offered || lacks_evidence ? 1 : 0;
    demand_.has_dispute |= is_offered;
  }
}

Task<> ReleasePolicy::update_view(Slicer& slicer, LocalTimeUs now_us) {
  MapView& view = radio_.view;
  if (!std::exchange(has_change_, false) && is_complete_) {
    co_return;
  }
  if (is_complete_) {
    // The first holder to come into range may not have the newest track.
    agreement_start_us_ = now_us;
    release_us_ = now_us + comparison_time_us;
    if (now_us < late_release_us_ + (rebuild_deadline_us - boot_release_us)) {
      release_us_ = now_us < rebuild_deadline_us ? now_us : std::min(release_us_, late_release_us_);
    }
  }
  const std::optional<Evidence> required = find_required_evidence(now_us);
  // Such a radio has shown nothing newer than what it holds, so it need not check later tracks.
  const bool is_storage_trusted = view.is_first_run() || view.has_original_storage();
  const bool is_arrival_late = !is_complete_ && now_us + late_arrival_us > release_us_ &&
                               now_us - microseconds_per_second < release_us_;
  const bool postpones_late_arrivals =
      !is_storage_trusted && now_us >= release_us_ && now_us < last_release_us;
  bool has_withheld_track = false;
  for (RadioId subject = 0; subject < radio_.table.get_size() && !view.is_each_recovered();
       ++subject) {
    co_await slicer.check_slice(subject);
    is_late_arrival_[subject] =
        is_late_arrival_[subject] || (is_arrival_late && radio_.table[subject].is_changed);
    const bool is_postponed = postpones_late_arrivals && is_late_arrival_[subject];
    if (required && !is_postponed && (is_storage_trusted || is_withheld(subject)) &&
        get_evidence(now_us, subject) >= *required) {
      view.show_recovered(subject);
    }
    has_withheld_track = has_withheld_track || is_withheld(subject);
  }
  is_complete_ = !has_withheld_track && (is_complete_ || now_us >= release_us_);
  co_await slicer.check_slice();
  update_demand(now_us);
  if (is_complete_) {
    view.mark_complete();
  }
}

}  // namespace ridgeline::core
