#include "scoring/view_checker.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>

namespace ridgeline {
namespace {

constexpr std::int64_t microseconds_per_millisecond = 1000;

/// The truth about one shown entry.
struct EntryFacts {
  Evidence evidence;
  /// Valid for live entries.
  std::uint32_t error_cm = 0;
};

class ViewChecker {
 public:
  ViewChecker(const World& world, const ObserverView& view, ObserverHistory& history,
              EntryCaches& caches, Tally& tally)
      : world_(world),
        view_(view),
        history_(history),
        caches_(caches),
        tally_(tally),
        view_second_(static_cast<IncidentTimeS>(view.time_us / microseconds_per_second)),
        is_on_whole_second_(view.time_us == world.get_time_us() && !view.is_summary()),
        is_rebuild_due_(world.is_rebuild_due(view.observer)),
        is_vanished_check_due_(history.is_vanished_check_pending && is_rebuild_due_ &&
                               world.is_settled(view.observer)) {}

  RadioSet check_all_entries(std::span<const std::uint64_t> scored_subjects) {
    const std::size_t radio_count = view_.get_size();
    RadioSet live_subjects(get_word_count(radio_count));
    if (is_on_whole_second_) {
      caches_.steady.begin_view(world_, view_);
    }
    for (std::size_t first = 0; first < radio_count; first += bits_per_word) {
      const auto [rejected_word, live_word] =
          is_on_whole_second_ && !is_vanished_check_due_
              ? caches_.steady.accept_entries(world_, view_.observer, first,
                                              scored_subjects[first / bits_per_word],
                                              is_rebuild_due_, history_, tally_)
              : SteadyEntries::Result{~std::uint64_t{0}};
      live_subjects[first / bits_per_word] = live_word & ~rejected_word;
      visit_set_bits(std::array{rejected_word}, [&](std::size_t index) {
        if (const auto subject = static_cast<RadioId>(first + index);
            subject < radio_count && subject != view_.observer) {
          check_entry(subject, view_.get_entry(subject), test_bit(scored_subjects, subject));
          if (history_.pairs[subject].is_live) {
            set_bit(live_subjects, subject);
          }
        }
      });
    }
    if (view_.get_entry(view_.observer).status == EntryStatus::live) {
      set_bit(live_subjects, view_.observer);
    }
    history_.is_vanished_check_pending &= !is_vanished_check_due_;
    return live_subjects;
  }

  /// Returns true if the checks that need no history find nothing in the entry.
  bool verify_entry(RadioId subject) {
    has_finding_ = false;
    check_values(subject, view_.entries[subject]);
    return !has_finding_;
  }

 private:
  EntryFacts check_values(RadioId subject, const MapEntry& entry) {
    const EntryFacts facts = find_facts(subject, entry);
    check_radius(subject, entry, facts);
    check_authenticity(subject, entry, facts.evidence);
    check_staleness(subject, entry, facts.evidence);
    return facts;
  }

  void check_entry(RadioId subject, const MapEntry& entry, bool is_scored) {
    PairHistory& pair = history_.pairs[subject];
    if (entry.status == EntryStatus::live && !pair.is_live) {
      history_.held_before_live_s[subject] = history_.get_held_time_s(subject);
    }
    has_finding_ = false;
    EntryFacts facts;
    if (entry.status == EntryStatus::unknown) {
      check_unknown(subject, pair);
    } else {
      if (!view_.is_summary() || test_bit(view_.complete_subjects, subject)) {
        facts = check_values(subject, entry);
      }
      check_ordering(subject, entry, pair);
    }
    if (entry.has_emergency && !world_.statuses[subject].has_raised_emergency) {
      add_violation(Check::emergency, subject, "the entry has a flag that was never raised");
    }
    // Whether another `estimate_time_s` is allowed depends on the observer's clock.
    if (is_on_whole_second_ && !has_finding_ &&
        (entry.status != EntryStatus::live || entry.estimate_time_s == view_second_)) {
      caches_.steady.add_checked_entry(world_, subject, entry, facts.error_cm, tally_);
    }
    update_liveness(pair, entry.status == EntryStatus::live, is_scored);
    if (is_scored) {
      check_rebuild(subject, pair);
      tally_accuracy(subject, entry, pair, facts.error_cm);
    }
  }

  [[nodiscard]] EntryFacts find_facts(RadioId subject, const MapEntry& entry) const {
    const auto& [newest, previous] = world_.expected_entries[subject];
    const ExpectedEntry& expected = entry.fix_time_s == newest.fix_time_s ? newest : previous;
    if (is_on_whole_second_ && expected.matches_entry(entry)) {
      return {{Provenance::authentic, expected.confirmed_time_s}, expected.error_cm};
    }
    const TruePosition truth =
        view_.true_positions.empty() ? world_.positions[subject] : view_.true_positions[subject];
    return {caches_.stale.find_evidence(world_, subject, entry, view_second_),
            entry.status == EntryStatus::live ? get_error_cm(entry.estimate, truth) : 0};
  }

  void check_radius(RadioId subject, const MapEntry& entry, const EntryFacts& facts) {
    if (entry.radius_cm == 0) {
      add_violation(Check::radius, subject, "a position is shown with radius_m=0");
    } else if (entry.status == EntryStatus::live && facts.error_cm > entry.radius_cm) {
      report_outside_radius(subject, entry, facts.error_cm);
    }
  }

  /// A fault that breaks the subject's limits excuses an entry only if it was in effect at some
  /// time since the entry's confirmation.
  [[gnu::cold]] void report_outside_radius(RadioId subject, const MapEntry& entry,
                                           std::uint32_t error_cm) {
    has_finding_ = true;
    const TrueRadioState& status = world_.statuses[subject];
    const std::int64_t confirmed_us = view_.time_us - entry.age_ms * microseconds_per_millisecond;
    if (status.has_limit_fault || status.limit_fault_end_us >= confirmed_us) {
      ++tally_.limit_fault_entry_count;
      tally_.limit_fault_worst_excess_cm =
          std::max<std::uint64_t>(tally_.limit_fault_worst_excess_cm, error_cm - entry.radius_cm);
      tally_.limit_fault_wrong_seconds[subject].insert(world_.time_s);
      return;
    }
    add_violation(Check::radius, subject,
                  "error_m={:.2f} exceeds radius_m={:.2f} (age_s={:.3f}, fix_time_s={})",
                  error_cm / 100.0, entry.radius_cm / 100.0, entry.age_ms / 1000.0,
                  entry.fix_time_s);
  }

  void check_authenticity(RadioId subject, const MapEntry& entry, const Evidence& evidence) {
    if (evidence.provenance != Provenance::authentic) {
      report_provenance(subject, entry, evidence.provenance);
    } else if (entry.status == EntryStatus::live && entry.estimate_time_s != view_second_ &&
               !is_within_clock_bound(entry.estimate_time_s)) {
      add_violation(Check::authenticity, subject,
                    "a live entry has estimate_time_s={}; expected {}", entry.estimate_time_s,
                    view_second_);
    }
  }

  /// The observer may round its clock, and may use either end of the clock's error interval.
  [[nodiscard]] bool is_within_clock_bound(IncidentTimeS estimate_time_s) const {
    const GnssLimits& gnss = world_.setup.gnss;
    const IncidentTimeS holdover_s = view_second_ - world_.statuses[view_.observer].last_sample_s;
    const double clock_bound_us = gnss.time_error_us + gnss.drift_ppm * holdover_s;
    const auto offset_us =
        static_cast<double>(estimate_time_s * microseconds_per_second - view_.time_us);
    return std::abs(offset_us) <= 0.5 * microseconds_per_second + 2 * clock_bound_us;
  }

  [[gnu::cold]] void report_provenance(RadioId subject, const MapEntry& entry,
                                       Provenance provenance) {
    if (provenance == Provenance::fix_not_logged) {
      add_violation(Check::authenticity, subject,
                    "fix_time_s={} east_cm={} north_cm={} is not in the subject's log",
                    entry.fix_time_s, entry.fix_position.east_cm, entry.fix_position.north_cm);
    } else if (provenance == Provenance::estimate_differs) {
      add_violation(Check::authenticity, subject,
                    "estimate east_cm={} north_cm={} at estimate_time_s={} differs from the "
                    "subject's prediction from fix_time_s={}",
                    entry.estimate.east_cm, entry.estimate.north_cm, entry.estimate_time_s,
                    entry.fix_time_s);
    } else {
      add_violation(Check::authenticity, subject,
                    "a stale entry's estimate_time_s={} is not a confirmation of fix_time_s={}",
                    entry.estimate_time_s, entry.fix_time_s);
    }
  }

  void check_staleness(RadioId subject, const MapEntry& entry, const Evidence& evidence) {
    const std::int64_t min_age_us =
        view_.time_us - evidence.confirmed_time_s * microseconds_per_second;
    if (entry.status == EntryStatus::live && entry.age_ms >= live_age_limit_ms) {
      add_violation(Check::staleness, subject, "a live entry has age_s={:.3f}",
                    entry.age_ms / 1000.0);
    } else if (entry.age_ms * microseconds_per_millisecond < min_age_us &&
               evidence.provenance != Provenance::fix_not_logged) {
      add_violation(Check::staleness, subject,
                    "age_s={:.3f} is understated: fix_time_s={} has confirmed_time_s={}",
                    entry.age_ms / 1000.0, entry.fix_time_s, evidence.confirmed_time_s);
    }
  }

  void check_unknown(RadioId subject, const PairHistory& pair) {
    if (pair.was_shown_since_boot) {
      add_violation(Check::staleness, subject, "status=unknown after fix_time_s={} was shown",
                    pair.newest_shown_s);
    } else if (is_vanished_check_due_) {
      check_vanished(subject, pair);
    }
  }

  [[gnu::cold]] void check_vanished(RadioId subject, const PairHistory& pair) {
    if (pair.newest_shown_s != no_time_s && !pair.is_storage_lost) {
      add_violation(Check::vanished, subject,
                    "status=unknown after a restart with kept storage; fix_time_s={} was shown",
                    pair.newest_shown_s);
      return;
    }
    const auto boot_s = static_cast<IncidentTimeS>(world_.statuses[view_.observer].boot_us /
                                                   microseconds_per_second);
    history_.neighbor_queries.push_back({subject, Check::vanished, 0, boot_s, 0});
  }

  void check_ordering(RadioId subject, const MapEntry& entry, PairHistory& pair) {
    if (entry.fix_time_s >= pair.newest_shown_s) {
      pair.newest_shown_s = entry.fix_time_s;
      pair.has_regressed = false;
    } else if (entry.status == EntryStatus::recovered) {
      check_last_known_ordering(subject, entry.fix_time_s, pair);
    } else {
      add_violation(Check::ordering, subject, "fix_time_s={} is older than {} shown before",
                    entry.fix_time_s, pair.newest_shown_s);
    }
    pair.was_shown_since_boot = true;
    pair.is_storage_lost = false;
  }

  [[gnu::cold]] void check_last_known_ordering(RadioId subject, IncidentTimeS shown_s,
                                               PairHistory& pair) {
    const IncidentTimeS previous_s =
        pair.has_regressed ? history_.regressed_times_s.at(subject) : pair.newest_shown_s;
    if (shown_s < previous_s) {
      if (!pair.is_storage_lost) {
        add_violation(Check::ordering, subject,
                      "last_known time_s={} is older than time_s={} shown before, and no storage "
                      "was lost since",
                      shown_s, previous_s);
        return;
      }
      history_.neighbor_queries.push_back({subject, Check::ordering, previous_s,
                                           std::numeric_limits<IncidentTimeS>::max(), shown_s});
    }
    history_.regressed_times_s[subject] = shown_s;
    pair.has_regressed = true;
  }

  void check_rebuild(RadioId subject, const PairHistory& pair) {
    if (!pair.was_live_since_boot && is_rebuild_due_) {
      add_violation(
          Check::rebuild, subject,
          "a scored subject has not been live since the observer's boot_time_s={:.3f}",
          static_cast<double>(world_.statuses[view_.observer].boot_us) / microseconds_per_second);
    }
  }

  void update_liveness(PairHistory& pair, bool is_live, bool is_scored) {
    const auto time_s = static_cast<std::uint32_t>(world_.time_s);
    if (pair.is_connected_stale && (is_live || !is_scored)) {
      tally_.connected_stale_s.add_value(time_s - pair.status_change_s);
      pair.is_connected_stale = false;
    }
    if (pair.is_live != is_live) {
      pair.is_live = is_live;
      pair.was_live_since_boot = true;
      pair.status_change_s = time_s;
      pair.is_connected_stale = !is_live && is_scored;
    }
  }

  void tally_accuracy(RadioId subject, const MapEntry& entry, const PairHistory& pair,
                      std::uint32_t error_cm) {
    ClassTally& subject_class = world_.is_aboard[subject] != 0 ? tally_.aboard : tally_.foot;
    const bool is_live = entry.status == EntryStatus::live;
    tally_.radios[subject].as_subject.add_entries(1, is_live ? 1 : 0);
    tally_.radios[view_.observer].as_observer.add_entries(1, is_live ? 1 : 0);
    if (!is_live && world_.time_s - pair.status_change_s >= settling_s) {
      tally_.unrecovered.add_entries({1, {view_.observer, subject}});
    }
    if (view_.is_summary()) {
      return;
    }
    if (is_live) {
      subject_class.error_cm.add_value(error_cm);
      subject_class.radius_cm.add_value(entry.radius_cm);
      tally_.age_ds.add_value(get_age_ds(entry));
    } else {
      subject_class.error_cm.add_infinite();
      subject_class.radius_cm.add_infinite();
      tally_.age_ds.add_infinite();
    }
  }

  template <typename... Values>
  [[gnu::noinline, gnu::cold]] void add_violation(Check check, RadioId subject,
                                                  fmt::format_string<Values&...> format,
                                                  Values... values) {
    has_finding_ = true;
    tally_.violations.add_violation({view_.time_us, view_.observer, subject, check, {}},
                                    [&] { return fmt::format(format, values...); });
  }

  const World& world_;
  const ObserverView view_;
  ObserverHistory& history_;
  EntryCaches& caches_;
  Tally& tally_;
  const IncidentTimeS view_second_;
  const bool is_on_whole_second_;
  const bool is_rebuild_due_;
  const bool is_vanished_check_due_;
  /// The current entry has a violation, or an error that a fault excuses.
  bool has_finding_ = false;
};

}  // namespace

RadioSet check_entries(const World& world, const ObserverView& view,
                       std::span<const std::uint64_t> scored_subjects, ObserverHistory& history,
                       EntryCaches& caches, Tally& tally) {
  return ViewChecker(world, view, history, caches, tally).check_all_entries(scored_subjects);
}

RadioSet find_unverified_subjects(const World& world, const ObserverView& view,
                                  EntryCaches& caches) {
  ObserverHistory unused_history;
  Tally unused_tally;
  ViewChecker checker(world, view, unused_history, caches, unused_tally);
  RadioSet subjects(get_word_count(view.entries.size()));
  for (RadioId subject = 0; subject < world.get_radio_count(); ++subject) {
    if (subject != view.observer && view.entries[subject].status != EntryStatus::unknown &&
        !checker.verify_entry(subject)) {
      set_bit(subjects, subject);
    }
  }
  return subjects;
}

}  // namespace ridgeline
