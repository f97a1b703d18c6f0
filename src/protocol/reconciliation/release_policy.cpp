#include "protocol/reconciliation/release_policy.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace ridgeline::core {
namespace {

/// A map must be whole 120 s after the boot. Until shortly before, newer tracks can still arrive.
constexpr LocalTimeUs boot_release_us = 116 * microseconds_per_second;
constexpr LocalTimeUs rebuild_deadline_us = 120 * microseconds_per_second;
/// The time for comparisons after a late first fix, a pause or the arrival of a first track.
constexpr LocalTimeUs comparison_time_us = 40 * microseconds_per_second;
/// The time in which an offer is delivered, and in which a neighbor disputes a summary.
constexpr LocalTimeUs response_time_us = 20 * microseconds_per_second;
/// A radio that cannot get evidence must not hide a missing person for good.
constexpr LocalTimeUs max_withholding_us = 500 * microseconds_per_second;
/// A neighbor that is heard with less margin may never hear this radio, so its silence does not
/// delay the release. The second value applies if storage is probably old.
constexpr double strong_margin_db = 8;
constexpr double cautious_margin_db = 3;
/// Equal summaries with this many bits in total are evidence for all tracks.
constexpr int min_equal_bit_count = 16;
/// The weight of a summary in `different_share_`, and the share up to which neighbors agree.
constexpr float summary_weight = 0.2F;
constexpr float max_different_share = 0.5F;
/// Each neighbor has probably been heard after this many rounds.
constexpr int agreement_round_count = 3;

}  // namespace

ReleasePolicy::ReleasePolicy(RadioState& radio, const ReplicatedTable& table)
    : radio_(radio),
      table_(table),
      evidence_(radio.table.get_size(), Evidence::none),
      offered_times_s_(radio.table.get_size(), no_time) {}

void ReleasePolicy::restart_timers(LocalTimeUs now_us) {
  equal_bit_count_ = 0;
  agreement_start_us_ = now_us;
  if (!is_complete_) {
    release_us_ = std::max(boot_release_us, now_us + comparison_time_us);
    late_release_us_ = now_us + boot_release_us;
    std::ranges::fill(evidence_, Evidence::none);
    std::ranges::fill(offered_times_s_, no_time);
    radio_.view.check_storage_age();
  }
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

ReleasePolicy::Evidence ReleasePolicy::get_evidence(RadioId subject) const {
  return radio_.table[subject].track.confirmed_time_s < offered_times_s_[subject]
             ? Evidence::disputed
             : evidence_[subject];
}

void ReleasePolicy::record_neighbor(LocalTimeUs now_us, float rssi_dbm) {
  const double margin_db =
      radio_.view.may_have_lost_positions() ? cautious_margin_db : strong_margin_db;
  if (rssi_dbm >= radio_.context.provisioning.radio.sensitivity_dbm + margin_db) {
    frame_times_us_ = {now_us, frame_times_us_[0], frame_times_us_[1]};
  }
}

void ReleasePolicy::record_summary(LocalTimeUs now_us, bool is_equal, std::uint32_t hash_count) {
  different_share_ += summary_weight * ((is_equal ? 0.0F : 1.0F) - different_share_);
  agreement_start_us_ = is_equal ? agreement_start_us_ : now_us;
  const std::int64_t previous_count = equal_bit_count_;
  equal_bit_count_ = is_equal ? equal_bit_count_ + std::bit_width(hash_count) - 1 : 0;
  // No summary counts twice, since the tracks may have changed.
  if (!is_complete_ &&
      equal_bit_count_ / min_equal_bit_count > previous_count / min_equal_bit_count) {
    add_evidence(0, radio_.table.get_size(), Evidence::shared);
  }
}

void ReleasePolicy::record_message(LocalTimeUs now_us, const ExchangeMessage& message,
                                   bool is_equal) {
  record_summary(now_us, is_equal, frame_hash_count);
  const Evidence evidence = message.may_be_outdated ? Evidence::shared : Evidence::confirmed;
  const bool is_own_offer =
      message.step == ExchangeStep::offer && message.peer == radio_.context.get_own_id();
  has_answer_ |= is_equal || is_own_offer;
  if (is_equal && !is_complete_) {
    add_evidence(0, radio_.table.get_size(), evidence);
  } else if (is_own_offer) {
    // The versions dispute those that are newer.
    add_evidence(message.begin_index, message.end_index, evidence);
  }
  for (const auto [subject, version] : message.versions) {
    if (version > table_.get_version(EntryKind::track, subject, 0)) {
      offered_times_s_[subject] =
          std::max(offered_times_s_[subject], std::min(version - 1, table_.get_cutoff_s()));
      evidence_[subject] = Evidence::none;
      last_offer_us_ = now_us;
    } else if (version != absent_version) {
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
  // If all neighbors have restarted and agree, none of them has anything better.
  return radio_.view.may_have_lost_positions() && different_share_ > max_different_share
             ? Evidence::confirmed
             : Evidence::shared;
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
  const bool has_neighbor =
      frame_times_us_.back() > now_us - get_rounds_us(std::ssize(frame_times_us_) + 1);
  return has_neighbor ? get_expected_evidence() : Evidence::none;
}

void ReleasePolicy::update_view(LocalTimeUs now_us) {
  MapView& view = radio_.view;
  if (!std::exchange(has_change_, false) && is_complete_) {
    return;
  }
  if (is_complete_) {
    // The first holder to come into range may not have the newest track.
    agreement_start_us_ = now_us;
    release_us_ = now_us + comparison_time_us;
    if (now_us < late_release_us_ + (rebuild_deadline_us - boot_release_us)) {
      release_us_ = now_us < rebuild_deadline_us ? now_us : std::min(release_us_, late_release_us_);
    }
  }
  // The holder of a newer track has left, and storage gives no reason to think that it was shown.
  if (now_us - last_offer_us_ > response_time_us && !view.may_have_lost_positions()) {
    std::ranges::fill(offered_times_s_, no_time);
  }
  const std::optional<Evidence> required = find_required_evidence(now_us);
  const Evidence expected = get_expected_evidence();
  // Such a radio has shown nothing newer than what it holds, so it need not check later tracks.
  const bool is_storage_trusted = view.is_first_run() || view.has_original_storage();
  bool has_withheld_track = false;
  // A radio with empty storage withholds nothing, and still lacks positions.
  needs_comparison_ = view.may_have_lost_positions() && !has_answer_ && now_us < release_us_;
  for (RadioId subject = 0; subject < radio_.table.get_size(); ++subject) {
    const Evidence evidence = get_evidence(subject);
    if (required && evidence >= *required && (is_withheld(subject) || is_storage_trusted)) {
      view.show_recovered(subject);
    } else if (is_withheld(subject)) {
      has_withheld_track = true;
      needs_comparison_ |=
          evidence != Evidence::disputed && evidence < expected && is_silent(subject);
    }
  }
  // An unchanged table is rarely stated, and one answer has enough bits.
  needs_comparison_ |= has_withheld_track && now_us < release_us_ && is_undisputed(now_us) &&
                       equal_bit_count_ < min_equal_bit_count;
  is_complete_ = !has_withheld_track && (is_complete_ || now_us >= release_us_);
  if (is_complete_) {
    view.mark_complete();
  }
}

}  // namespace ridgeline::core
