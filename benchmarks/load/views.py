"""Check one observer's binary views against the true tracks and the senders' report logs."""

from dataclasses import dataclass

import numpy as np

from load.record import MEDIUM_FAULTS, Array, Record
from load.tally import Tally
from record_input import LIVE, RECOVERED, STALE, STATUS_NAMES, UNKNOWN
from record_views import FIX_ROUNDING_M, STALE_AGE_S

REBUILD_S = 120
HISTOGRAM_SIZE_M = 10_000
AGE_TOLERANCE_S = 0.005
# A report can carry a sample that is this much older.
MAX_SAMPLE_LAG_S = 7
CM_TO_POSITION = np.array([0.01, 0.01j])


@dataclass
class Summary:
    """What the checks across observers need. The arrays are indexed by view, and then subject."""

    time_s: Array
    boot_time_s: Array
    boot_id: Array
    status: Array
    emergency: Array
    emergency_version: Array
    fix_time_s: Array
    confirmed_s: Array
    is_scored: Array
    # By motion and measure, the counts of scored entries in bins of 1 m.
    histograms: dict[tuple[str, str], Array]
    # The row, the subject and its earlier fix time, where a storage loss moved a position back.
    regressions: list[tuple[int, int, int]]
    # The first rows at `REBUILD_S` after an undisturbed restart.
    due_rows: list[int]
    # Row 0, and the first rows after each storage loss.
    loss_rows: list[int]

    def find_adjacent_rows(self, begin_s: float, end_s: float) -> list[int] | None:
        """Return the last row before `begin_s` and the first after `end_s`, if both are near."""
        before, after = np.searchsorted(
            self.time_s, [begin_s - AGE_TOLERANCE_S, end_s + AGE_TOLERANCE_S]) - [1, 0]
        is_valid = (before >= 0 and after < len(self.time_s)
                    and self.boot_id[before] == self.boot_id[after]
                    and self.time_s[after] - self.time_s[before] < 2.5)
        return [before, after] if is_valid else None


def predict_positions_cm(reports: Array, time_s: Array) -> Array:
    """Apply the shared predictor, in integer arithmetic."""
    velocity = reports["velocity_cmps"].astype(np.int64)
    elapsed_s = np.clip(time_s - reports["fix_time_s"], 0, 60).astype(np.int64)
    major, minor = np.abs(velocity).max(axis=-1), np.abs(velocity).min(axis=-1)
    speed = np.maximum(1, np.maximum(major, (7 * major + 4 * minor) // 8))
    period_s = reports["period_s"].astype(np.int64)
    phase_s = elapsed_s % np.maximum(period_s, 1)
    slow_ms = 1000 * (elapsed_s - phase_s + np.maximum(0, 3 * phase_s - 2 * period_s))
    fast_ms = np.clip(7_500_000 // speed, 1000 * elapsed_s - 9_500_000 // speed, 1000 * elapsed_s)
    travel_ms = np.where(period_s == 0, 1000 * elapsed_s, np.where(speed <= 400, slow_ms, fast_ms))
    positions_cm: Array = reports["fix_cm"] + np.sign(velocity) * (
        np.abs(velocity) * travel_ms[..., None] // 1000)
    return positions_cm


def get_previous_maximum(values: Array, reset_rows: list[int]) -> Array:
    """Return the maximum of the earlier rows since the last of `reset_rows`, or -1."""
    result = np.full(values.shape, -1)
    for begin, end in zip(reset_rows, [*reset_rows[1:], len(values)]):
        result[begin + 1:end] = np.maximum.accumulate(values[begin:end - 1], axis=0)
    return result


class ObserverChecker:
    def __init__(self, record: Record, observer: int, time_s: Array, views: Array) -> None:
        self.record, self.observer, self.time_s, self.tally = record, observer, time_s, Tally()
        self.entries, self.boot_id = views["entries"], views["boot_id"].copy()
        self.now_s, self.uptime_s = time_s[:, None], views["uptime_us"][:, None] / 1e6
        self.status, self.age_s = self.entries["status"].copy(), self.entries["age_ms"] / 1000
        self.is_live, self.is_shown = self.status == LIVE, self.status != UNKNOWN
        self.is_recovered = self.status == RECOVERED
        self.is_fix = self.is_shown & ~self.is_recovered
        self.is_other = np.arange(record.radio_count) != observer
        self.is_scored = record.is_scored[time_s.astype(int), observer]
        self.fix_time_s = np.where(self.is_shown, self.entries["fix_time_s"], -1)
        self.confirmed_s = self.is_shown * np.clip(
            np.round(self.now_s - self.age_s).astype(int), 0, None)
        self.error_m = np.abs(
            self.entries["estimate_cm"] @ CM_TO_POSITION - record.get_true_positions(time_s))
        self.radius_m = self.entries["radius_cm"] / 100
        self.boot_rows = [0, *(np.flatnonzero(self.boot_id[1:] != self.boot_id[:-1]) + 1)]
        self.loss_rows = [row for row in self.boot_rows if row == 0
                          or record.has_storage_loss(observer, time_s[row - 1], time_s[row])]
        self.newest_s = get_previous_maximum(self.fix_time_s, [0])
        self.stored_s = get_previous_maximum(self.fix_time_s, self.loss_rows)

    def add_check(self, name: str, is_sample: Array, is_violation: Array) -> None:
        self.tally.add_array(name, is_sample, is_violation, lambda row, subject: (
            f"observer={self.observer} subject={subject} time_s={self.time_s[row]:.1f} "
            f"uptime_s={self.uptime_s[row, 0]:.1f} "
            f"status={STATUS_NAMES[self.status[row, subject]]} "
            f"fix_time_s={self.fix_time_s[row, subject]} age_s={self.age_s[row, subject]}"))

    def check_positions(self) -> None:
        record, entries, confirmed_s = self.record, self.entries, self.confirmed_s
        subjects = np.arange(record.radio_count)
        self.add_check("radius.live", self.is_live, self.error_m > self.radius_m)
        self.add_check("radius.not_live", self.is_shown & ~self.is_live,
                       self.error_m > self.radius_m)
        # Reports are logged through the medium, so those of its last 2 s may be missing.
        is_log_complete = np.ones(record.reports.shape, bool)
        for kind in MEDIUM_FAULTS:
            for subject in range(record.radio_count):
                for begin_s, _ in record.intervals[kind, subject]:
                    is_log_complete[int(begin_s) - 1:int(begin_s) + 2, subject] = False
        reports = record.reports[confirmed_s, subjects]
        is_logged = (reports["confirmed_time_s"] == confirmed_s) & (confirmed_s > 0)
        self.add_check("authenticity.fix_in_sender_log",
                       self.is_shown & (is_logged | is_log_complete[confirmed_s, subjects]),
                       ~is_logged | (reports["fix_time_s"] != self.fix_time_s)
                       | (reports["fix_cm"] != entries["fix_cm"]).any(axis=-1))
        prediction_cm = predict_positions_cm(reports, entries["estimate_time_s"])
        self.add_check("authenticity.estimate_is_prediction", self.is_fix & is_logged,
                       (prediction_cm != entries["estimate_cm"]).any(axis=-1)
                       | self.is_live & (np.abs(entries["estimate_time_s"] - self.now_s) > 0.51))
        true_fixes = record.positions[np.clip(self.fix_time_s, 0, record.duration_s), subjects]
        self.add_check("authenticity.fix_near_truth", self.is_shown,
                       np.abs(entries["fix_cm"] @ CM_TO_POSITION - true_fixes)
                       > record.scenario.limits["accuracy_m"] + FIX_ROUNDING_M + 0.02)
        self.add_check("authenticity.unknown_without_position", ~self.is_shown,
                       entries["estimate_cm"].any(axis=-1))

    def check_staleness(self) -> None:
        self.add_check("staleness.stale_estimate_frozen", self.status == STALE,
                       self.entries["estimate_time_s"] != self.confirmed_s)
        self.add_check("staleness.live_below_60_s", self.is_live, self.age_s >= STALE_AGE_S)
        self.add_check("staleness.age_not_understated", self.is_shown,
                       self.age_s < self.now_s - self.confirmed_s - AGE_TOLERANCE_S)
        self.add_check("staleness.fix_confirmed_since_boot", self.is_fix,
                       self.confirmed_s + MAX_SAMPLE_LAG_S
                       < self.now_s - self.uptime_s - AGE_TOLERANCE_S)
        self.add_check("staleness.shown_entry_not_unknown",
                       get_previous_maximum(self.fix_time_s, self.boot_rows) >= 0, ~self.is_shown)

    def check_ordering(self) -> None:
        confirmed_s = self.confirmed_s
        self.add_check("ordering.fix", self.is_fix, self.fix_time_s < self.newest_s)
        self.add_check("ordering.last_known_with_kept_storage", self.is_recovered,
                       self.fix_time_s < self.stored_s)
        self.add_check("ordering.confirmation_with_kept_storage", self.is_shown,
                       confirmed_s < get_previous_maximum(confirmed_s, self.loss_rows))
        # A track that was synced in this boot keeps ageing. Other tracks are shown unsynced.
        for begin_s, end_s in self.record.intervals["write_error", self.observer]:
            before, row = np.searchsorted(self.time_s[:-1], [begin_s, begin_s + 3]) - [1, 0]
            was_synced = self.is_fix[before] & (self.boot_id[before] == self.boot_id[row])
            self.add_check("ordering.no_new_fix_while_syncs_fail",
                           (self.now_s > begin_s + 3) & (self.now_s < end_s) & self.is_other
                           & was_synced, confirmed_s > confirmed_s[row])

    def check_rebuild(self) -> list[int]:
        """Return `Summary.due_rows`."""
        self.add_check("rebuild.live_within_120_s", self.is_scored & (self.uptime_s >= REBUILD_S),
                       ~self.is_live & (get_previous_maximum(self.is_live, self.boot_rows) < 1))
        due_rows = []
        for begin, end in zip(self.boot_rows[1:], [*self.boot_rows[2:], len(self.time_s)]):
            boot_s = self.time_s[begin] - self.uptime_s[begin, 0]
            row = int(np.searchsorted(self.time_s, boot_s + REBUILD_S))
            if row < end and not self.record.has_fault(
                    self.observer, ["pause", "gnss_outage", "write_error", *MEDIUM_FAULTS],
                    boot_s, boot_s + REBUILD_S + 1):
                due_rows.append(row)
        is_due = np.isin(np.arange(len(self.time_s)), due_rows)[:, None] & self.is_other
        self.add_check("vanished.with_kept_storage", is_due & (self.stored_s >= 0), ~self.is_shown)
        return due_rows

    def count_accuracy_bins(self) -> dict[tuple[str, str], Array]:
        histograms, is_aboard = {}, self.record.scenario.aboard[self.time_s.astype(int)]
        for measure, values_m in ("error", self.error_m), ("radius", self.radius_m):
            bins = np.where(self.is_live, np.minimum(np.ceil(values_m), HISTOGRAM_SIZE_M),
                            HISTOGRAM_SIZE_M).astype(int)
            for motion, is_member in ("foot", ~is_aboard), ("aboard", is_aboard):
                histograms[motion, measure] = np.bincount(
                    bins[self.is_scored & is_member], minlength=HISTOGRAM_SIZE_M + 1)
        return histograms

    def check_views(self) -> tuple[Tally, Summary]:
        self.check_positions()
        self.check_staleness()
        self.check_ordering()
        due_rows = self.check_rebuild()
        is_regression = (self.is_recovered & (self.fix_time_s < self.newest_s)
                         & (self.fix_time_s >= self.stored_s))
        regressions = [(row, subject, self.newest_s[row, subject]) for row, subject
                       in np.argwhere(is_regression & ~np.roll(is_regression, 1, axis=0))]
        versions = self.entries["emergency_version"]
        return self.tally, Summary(
            self.time_s, self.time_s - self.uptime_s[:, 0], self.boot_id, self.status,
            self.entries["emergency"].copy(), versions.astype(np.min_scalar_type(versions.max())),
            self.fix_time_s.astype(np.int16), self.confirmed_s.astype(np.int16), self.is_scored,
            self.count_accuracy_bins(), regressions, due_rows, self.loss_rows)
