"""Check each recorded view against the true tracks, the faults and the earlier views."""

import bisect
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from record_input import (LIVE, RECOVERED, STALE, STATUS_NAMES, UNKNOWN, Events, Flags, Frames,
                          Numbers, Positions, Scenario, View)

FIX_ROUNDING_M = 4
STALE_AGE_S = 60
SETTLE_S = 120
SCORED_MARGIN_DB = 3
# A link whose mean margin has this many standard deviations of shadowing to spare is scored.
SHADOWING_SIGMA_COUNT = 6
# views.csv has two decimals: half a unit for each coordinate and the radius, and for time_s.
DISTANCE_ROUNDING_M = 0.013
TIME_ROUNDING_S = 0.005
# A report states the subject's newest sample, which precedes it by up to one sample interval.
SAMPLE_INTERVAL_S = 1
EXAMPLE_LIMIT = 3


@dataclass
class Findings:
    """The count of each check that ran, and its first examples."""

    counts: Counter[str] = field(default_factory=Counter)
    examples: list[str] = field(default_factory=list)

    def add_count(self, check: str, count: int, example: str) -> None:
        if count > 0 and self.counts[check] < EXAMPLE_LIMIT:
            self.examples.append(f"{check}: {example}")
        self.counts[check] += count

    def add_entries(self, check: str, view: View, is_wrong: Flags, **values: Numbers) -> None:
        count, example = int(np.count_nonzero(is_wrong)), ""
        if count > 0:
            subject = int(np.argmax(is_wrong))
            values.update(radius_m=view.radius_m, age_s=view.age_s, fix_time_s=view.fix_time_s)
            example = (f"time_s={view.time_s} observer={view.observer} subject={subject} "
                       f"status={STATUS_NAMES[int(view.status[subject])]} "
                       + " ".join(f"{key}={value[subject]:.2f}" for key, value in values.items()))
        self.add_count(check, count, example)


class ObserverHistory:
    """What one observer has shown of each subject."""

    def __init__(self, radio_count: int) -> None:
        self.boot_time_s = -math.inf
        self.storage_loss_count = 0
        self.is_vanishing_checked = False
        self.newest_fix_s = np.full(radio_count, -math.inf)
        self.newest_stored_fix_s = np.full(radio_count, -math.inf)
        # These cover the current boot.
        self.was_shown = np.zeros(radio_count, dtype=np.bool_)
        self.was_live = np.zeros(radio_count, dtype=np.bool_)
        self.previous_view: View | None = None

    def apply_events(self, view: View, events: Events) -> None:
        boot_time_s = max((time_s for time_s in events.boot_times_s[view.observer]
                           if time_s <= view.time_s + TIME_ROUNDING_S), default=0.0)
        if boot_time_s == self.boot_time_s:
            return
        self.boot_time_s, self.is_vanishing_checked, self.previous_view = boot_time_s, False, None
        self.was_shown[:] = self.was_live[:] = False
        loss_count = bisect.bisect(events.storage_loss_times_s[view.observer], view.time_s)
        if loss_count != self.storage_loss_count:
            self.storage_loss_count = loss_count
            self.newest_stored_fix_s[:] = -math.inf

    def add_view(self, view: View) -> None:
        self.newest_fix_s = np.fmax(self.newest_fix_s, view.fix_time_s)
        self.newest_stored_fix_s = np.fmax(self.newest_stored_fix_s, view.fix_time_s)
        self.was_shown |= view.status != UNKNOWN
        self.was_live |= view.status == LIVE
        self.previous_view = view


class Timeline:
    """What each radio could know and send, indexed by second and radio."""

    def __init__(self, scenario: Scenario, events: Events, frames: list[Frames]) -> None:
        seconds = np.arange(len(scenario.positions), dtype=np.float64)
        self.is_running = np.ones(scenario.positions.shape, dtype=np.bool_)
        self.has_sample = np.ones(scenario.positions.shape, dtype=np.bool_)
        self.settled_since_s = np.zeros(scenario.positions.shape)
        for radio in range(scenario.radio_count):
            stopped = events.stopped_intervals_s[radio]
            outages = [(fault.begin_s, fault.end_s) for fault in scenario.faults
                       if fault.kind == "gnss_outage" and fault.radios is not None
                       and fault.radios[radio]]
            first_fixes = [(boot_s, boot_s + scenario.limits["first_fix_s"])
                           for boot_s in events.boot_times_s[radio]]
            for begin_s, end_s in stopped:
                self.is_running[(seconds >= begin_s) & (seconds < end_s), radio] = False
            for begin_s, end_s in stopped + outages + first_fixes:
                self.has_sample[(seconds >= begin_s) & (seconds < end_s), radio] = False
            for begin_s, end_s in stopped + outages:
                since_s = self.settled_since_s[:, radio]
                np.maximum(since_s, end_s + SETTLE_S, out=since_s, where=seconds >= begin_s)
        newest_sample_s = np.maximum.accumulate(np.where(self.has_sample, seconds[:, None], -1))
        # The newest sample that precedes a frame of this second or an earlier one.
        sent_sample_s = np.full(scenario.positions.shape, -1.0)
        for radio, sent in enumerate(frames):
            frame_seconds = sent.start_s[sent.start_s < len(seconds)].astype(int)
            sent_sample_s[frame_seconds, radio] = newest_sample_s[frame_seconds, radio]
        self.newest_sent_sample_s = np.maximum.accumulate(sent_sample_s)


def get_reach_m(elapsed_s: Numbers, limits: dict[str, float]) -> Numbers:
    """Return a distance that any subject can cover: on foot, then boarding and accelerating."""
    driving_s = np.maximum(elapsed_s - limits["boarding_s"], 0)
    speed_gain_mps = limits["vehicle_speed_mps"] - limits["foot_speed_mps"]
    acceleration_mps2 = limits["vehicle_acceleration_mps2"]
    accelerating_s = np.minimum(driving_s, speed_gain_mps / acceleration_mps2)
    reach_m: Numbers = (
        limits["foot_speed_mps"] * elapsed_s + acceleration_mps2 * accelerating_s**2 / 2
        + speed_gain_mps * (driving_s - accelerating_s))
    return reach_m


class ViewChecker:
    """Checks views in the order of views.csv, and collects the accuracy of the scored entries."""

    def __init__(self, scenario: Scenario, events: Events, timeline: Timeline) -> None:
        self.scenario, self.events, self.timeline = scenario, events, timeline
        self.findings = Findings()
        self.figures: Counter[str] = Counter()
        self.scored_counts: Counter[int] = Counter()
        self.live_counts: Counter[int] = Counter()
        self.samples: dict[str, list[Numbers]] = defaultdict(list)
        self.histories: dict[int, ObserverHistory] = defaultdict(
            lambda: ObserverHistory(scenario.radio_count))
        self.subjects = np.arange(scenario.radio_count)
        self.first_fixes = np.full(scenario.positions.shape, complex(math.nan))
        self.boot_times_s = np.sort(np.concatenate(events.boot_times_s))
        self.views_by_nearest_second: dict[int, list[View]] = {}

    def check_view(self, view: View) -> None:
        history = self.histories[view.observer]
        history.apply_events(view, self.events)
        error_m = np.abs(view.estimate - self.scenario.get_positions(view.time_s))
        self.check_view_time(view, history)
        self.check_radius(view, error_m)
        self.check_fixes(view)
        self.check_estimates(view, history)
        self.check_ordering(view, history)
        self.check_staleness(view, history)
        self.check_scored(view)
        history.add_view(view)
        self.check_rebuild(view, history)
        self.collect_accuracy(view, error_m)

    def get_second_indices(self, times_s: Numbers) -> NDArray[np.int64]:
        return np.clip(np.rint(np.nan_to_num(times_s)), 0, self.scenario.duration_s).astype(int)

    def check_view_time(self, view: View, history: ObserverHistory) -> None:
        """A radio has at most one view per second, and none while it is paused or crashed."""
        example = f"time_s={view.time_s} observer={view.observer}"
        is_stopped = any(begin_s <= view.time_s < end_s - TIME_ROUNDING_S
                         for begin_s, end_s in self.events.stopped_intervals_s[view.observer])
        self.findings.add_count("views.while_stopped", int(is_stopped), example)
        previous = history.previous_view
        is_repeated = previous is not None and int(previous.time_s) >= int(view.time_s)
        self.findings.add_count("views.repeated", int(is_repeated), example)

    def check_radius(self, view: View, error_m: Numbers) -> None:
        limits = self.scenario.limits
        is_shown = view.status != UNKNOWN
        numbers = view.estimate + view.radius_m + view.age_s + view.fix_time_s + view.fix
        self.findings.add_entries("radius.missing_number", view, is_shown & ~np.isfinite(numbers))
        radius_m = view.radius_m + DISTANCE_ROUNDING_M
        if view.time_s % 1 != 0:
            radius_m += TIME_ROUNDING_S * limits["vehicle_speed_mps"]
        is_outside = error_m > radius_m
        is_live = view.status == LIVE
        self.findings.add_entries("radius.live", view, is_outside & is_live, error_m=error_m)
        self.findings.add_entries("radius.not_live", view, is_outside & ~is_live, error_m=error_m)
        # The radius must also cover every other track that the motion limits allowed.
        confirmed = self.get_second_indices(np.ceil(view.time_s - view.age_s - TIME_ROUNDING_S))
        required_m = (np.abs(view.estimate - self.scenario.positions[confirmed, self.subjects])
                      + get_reach_m(view.time_s - confirmed, limits))
        self.findings.add_entries("radius.possible_movement", view, required_m > radius_m,
                                  required_m=required_m)

    def check_fixes(self, view: View) -> None:
        is_shown = view.status != UNKNOWN
        index = self.get_second_indices(view.fix_time_s), self.subjects
        is_sample = self.timeline.has_sample[index] & (view.fix_time_s == index[0])
        self.findings.add_entries("authenticity.no_sample", view, is_shown & ~is_sample)
        error_m = np.abs(view.fix - self.scenario.positions[index])
        limit_m = self.scenario.limits["accuracy_m"] + FIX_ROUNDING_M + DISTANCE_ROUNDING_M
        self.findings.add_entries("authenticity.fix_error", view, error_m > limit_m,
                                  fix_error_m=error_m)
        first = self.first_fixes[index]
        self.findings.add_entries("authenticity.fix_differs", view, np.abs(view.fix - first) > 0)
        self.figures["distinct_fix_count"] += int(np.count_nonzero(is_shown & np.isnan(first)))
        self.first_fixes[index] = np.where(np.isnan(first), view.fix, first)

    def check_estimates(self, view: View, history: ObserverHistory) -> None:
        """One fix has one prediction per nearest second, and a stale estimate does not move."""
        self.views_by_nearest_second.pop(int(view.time_s) - 1, None)
        is_different = np.zeros_like(view.is_scored)
        # With two decimals, a time_s that ends in .50 may be nearest to either second.
        if view.time_s % 1 != 0.5:
            others = self.views_by_nearest_second.setdefault(round(view.time_s), [])
            for other in others:
                is_different |= ((other.status == LIVE) & (other.fix_time_s == view.fix_time_s)
                                 & (other.estimate != view.estimate))
            others.append(view)
        self.findings.add_entries("authenticity.estimate_differs", view,
                                  is_different & (view.status == LIVE))
        if (previous := history.previous_view) is not None:
            age_change_s = view.age_s - previous.age_s - (view.time_s - previous.time_s)
            self.findings.add_entries(
                "authenticity.stale_estimate_moved", view,
                (view.status == STALE) & (previous.status == STALE) & (np.abs(age_change_s) < 0.5)
                & (view.fix_time_s == previous.fix_time_s) & (view.estimate != previous.estimate))

    def check_ordering(self, view: View, history: ObserverHistory) -> None:
        is_older = view.fix_time_s < history.newest_fix_s
        is_recovered = view.status == RECOVERED
        is_stored = view.fix_time_s < history.newest_stored_fix_s
        self.findings.add_entries("ordering.fix", view, is_older & ~is_recovered,
                                  newest_fix_s=history.newest_fix_s)
        self.findings.add_entries("ordering.last_known", view, is_recovered & is_stored,
                                  newest_fix_s=history.newest_stored_fix_s)
        earliest_sample_s = history.boot_time_s - SAMPLE_INTERVAL_S - 2 * TIME_ROUNDING_S
        self.findings.add_entries("catch_up.report_before_boot", view,
                                  (view.time_s - view.age_s < earliest_sample_s) & ~is_recovered)
        # The records have no links, so they cannot show whether a neighbor held the newer one.
        self.figures["recovered_regressions"] += int(np.count_nonzero(
            is_recovered & is_older & ~history.was_shown))

    def get_newest_reachable_sample_s(self, view: View) -> Numbers:
        """Return the time of each subject's newest sample that can have reached the observer."""
        sent_s = self.timeline.newest_sent_sample_s
        newest_s: Numbers = sent_s[max(math.ceil(view.time_s) - 1, 0)]
        for fault in self.scenario.faults:
            if (fault.kind == "partition" and fault.radios is not None
                    and fault.begin_s <= view.time_s <= fault.end_s):
                is_separated = fault.radios != fault.radios[view.observer]
                before_s = sent_s[max(math.ceil(fault.begin_s) - 1, 0)]
                newest_s = np.where(is_separated, np.minimum(newest_s, before_s), newest_s)
        return newest_s

    def check_staleness(self, view: View, history: ObserverHistory) -> None:
        # Ages are rounded up, so age_s=60.00 may be a live age just below the limit.
        self.findings.add_entries("staleness.live_too_old", view,
                                  (view.status == LIVE) & (view.age_s > STALE_AGE_S))
        newest_s = self.get_newest_reachable_sample_s(view)
        is_understated = view.age_s + TIME_ROUNDING_S < view.time_s - newest_s
        self.findings.add_entries("staleness.understated_age", view, is_understated,
                                  newest_sample_s=newest_s)
        self.findings.add_entries("staleness.future_fix", view, view.fix_time_s > newest_s,
                                  newest_sample_s=newest_s)
        self.findings.add_entries("staleness.became_unknown", view,
                                  history.was_shown & (view.status == UNKNOWN))
        self.findings.add_entries("staleness.recovered_after_live", view,
                                  history.was_live & (view.status == RECOVERED))

    def check_scored(self, view: View) -> None:
        """Check the `scored` column where the scenario decides it without the shadowing."""
        second, limits = int(view.time_s), self.scenario.limits
        is_settled = self.timeline.settled_since_s[second] <= view.time_s + TIME_ROUNDING_S
        is_possible = is_settled & is_settled[view.observer] & (self.subjects != view.observer)
        is_certain = (self.timeline.settled_since_s[second] < second) & (
            self.timeline.settled_since_s[second, view.observer] < second)
        if self.scenario.has_terrain or limits["loss"] > limits["max_scored_loss"]:
            is_certain[:] = False
        for fault in self.scenario.faults:
            if not fault.begin_s - 1 <= second <= fault.end_s + SETTLE_S + 1:
                continue
            if fault.radios is None:
                is_certain[:] = False
            elif fault.kind == "cut_off":
                is_certain &= fault.radios == fault.radios[view.observer]
            elif fault.kind in ("partition", "loss"):
                is_selected = fault.radios[view.observer]
                is_separated = (fault.radios != is_selected if fault.kind == "partition"
                                else fault.radios | is_selected)
                is_certain &= ~is_separated
                if fault.begin_s <= second <= fault.end_s + SETTLE_S - 1:
                    is_possible &= ~is_separated
        self.findings.add_entries("scored.impossible", view, view.is_scored & ~is_possible)
        is_missing = is_certain & is_possible & ~view.is_scored
        if is_missing.any():
            margin_db = SCORED_MARGIN_DB + SHADOWING_SIGMA_COUNT * limits["shadowing_db"]
            range_m = limits["range_m"] / 10**(margin_db / 10 / limits["path_loss_exponent"])
            window: Positions = self.scenario.positions[second - SETTLE_S:second + 1]
            distance_m = np.abs(window[:, is_missing] - window[:, [view.observer]])
            is_missing[is_missing] = distance_m.max(axis=0) < range_m
        self.findings.add_entries("scored.omitted", view, is_missing)

    def check_rebuild(self, view: View, history: ObserverHistory) -> None:
        boot_count = np.count_nonzero(np.abs(self.boot_times_s - history.boot_time_s) <= 1)
        limit_s = 300 if self.scenario.radio_count > 400 and boot_count > 100 else 120
        if view.time_s < history.boot_time_s + limit_s:
            return
        self.findings.add_entries("rebuild.not_live", view, view.is_scored & ~history.was_live)
        # Without these, `rebuild` holds whatever the `scored` column says about settled radios.
        is_settled = self.timeline.settled_since_s[int(view.time_s)] <= view.time_s
        is_excused = is_settled & is_settled[view.observer] & ~view.is_scored & ~history.was_live
        is_excused[view.observer] = False
        self.figures["unscored_not_rebuilt_count"] += int(np.count_nonzero(is_excused))
        if not history.is_vanishing_checked and view.is_scored.any():
            history.is_vanishing_checked = True
            self.findings.add_entries("vanished.stored_position", view,
                                      (history.newest_stored_fix_s >= 0) & ~history.was_shown)

    def collect_accuracy(self, view: View, error_m: Numbers) -> None:
        is_live = view.status == LIVE
        self.figures["view_count"] += 1
        for code, name in enumerate(STATUS_NAMES):
            self.figures[f"{name}_entry_count"] += int(np.count_nonzero(view.status == code))
        self.figures["unknown_entry_count"] -= 1
        self.scored_counts[view.observer] += int(np.count_nonzero(view.is_scored))
        self.live_counts[view.observer] += int(np.count_nonzero(view.is_scored & is_live))
        is_aboard = self.scenario.aboard[int(view.time_s)]
        for class_name, is_member in (("foot", ~is_aboard), ("aboard", is_aboard)):
            for name, values in (("error", error_m), ("radius", view.radius_m)):
                self.samples[f"{class_name}_{name}"].append(
                    np.where(is_live, values, math.inf)[view.is_scored & is_member])
