"""Check a whole record: the results across observers, the budgets and the processes."""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from check_records import ENERGY_LEAD_SHARE, check_frames
from load.flags import FlagChecker
from load.record import MEDIUM_FAULTS, TRANSPORT_DROPS, Array, Record
from load.responses import ResponseChecker
from load.tally import Tally
from load.views import HISTOGRAM_SIZE_M, REBUILD_S, ObserverChecker, Summary
from record_input import LIVE, RECOVERED, UNKNOWN, Events
from record_views import Findings

# Radios this close count as connected. The checker models neither shadowing nor terrain.
NEIGHBOR_DISTANCE_M = 400
LINK_FAULTS = ["pause", "partition", "gnss_outage", "host_cut", *MEDIUM_FAULTS]
# The motion, the measure, the percentile and the limit in meters, for hard conditions.
ACCURACY_LIMITS = [("foot", "error", 95, 25), ("foot", "radius", 50, 75),
                   ("foot", "radius", 95, 200), ("aboard", "error", 95, 200),
                   ("aboard", "radius", 95, 1000)]
# The figure, the axes of minute, observer and subject that it sums, and its least value.
LIVE_SHARE_LIMITS = [("live_share", (1, 2, 3), 0.995), ("worst_subject", (1, 2), 0.95),
                     ("worst_observer", (1, 3), 0.95), ("worst_minute", (2, 3), 0.97)]
# A report's slot begins within this time of its sample.
REPORT_DELAY_S = 1.2
SIMULATED_KEYS = ("violations", "vanished_entries", "accuracy", "bytes_per_radio_minute")


def check_observers(record: Record, tally: Tally) -> list[Summary]:
    def check_observer(observer: int) -> tuple[Tally, Summary]:
        return ObserverChecker(record, observer, *record.read_views(observer)).check_views()

    summaries = []
    with ThreadPoolExecutor(4) as executor:
        for result, summary in executor.map(check_observer, range(record.radio_count)):
            tally.merge_tally(result)
            summaries.append(summary)
    return summaries


def find_neighbor_fix_times(record: Record, summaries: list[Summary], observer: int,
                            row: int) -> Array:
    """Return, by subject, the newest fix time of an undisturbed neighbor at the boot of `row`."""
    boot_s = summaries[observer].boot_time_s[row]
    end_s = min(summaries[observer].time_s[row], boot_s + REBUILD_S)
    newest_s: Array = np.full(record.radio_count, -1)
    if record.has_fault(observer, LINK_FAULTS, boot_s, end_s):
        return newest_s
    positions: Array = record.positions[int(boot_s):int(end_s) + 1]
    distances_m = np.abs(positions - positions[:, [observer]]).max(axis=0)
    for neighbor in np.flatnonzero(distances_m < NEIGHBOR_DISTANCE_M):
        if neighbor != observer and not record.has_fault(
                neighbor, [*LINK_FAULTS, "down"], boot_s, end_s):
            summary = summaries[neighbor]
            newest_s = np.maximum(
                newest_s, summary.fix_time_s[np.searchsorted(summary.time_s[:-1], boot_s)])
    return newest_s


def check_last_known_positions(record: Record, tally: Tally, summaries: list[Summary]) -> None:
    tally.figures["recovered_regression_count"] = sum(
        len(summary.regressions) for summary in summaries)
    for observer, summary in enumerate(summaries):
        def describe_subject(subject: int) -> str:
            return (f"observer={observer} subject={subject} time_s={summary.time_s[row]:.0f} "
                    f"fix_time_s={summary.fix_time_s[row, subject]} neighbor_s={held_s[subject]}")

        for row, subject, previous_s in summary.regressions:
            held_s = find_neighbor_fix_times(record, summaries, observer, row)
            tally.add_result("ordering.last_known_with_neighbor", held_s[subject] >= previous_s,
                             f"{describe_subject(subject)} previous_s={previous_s}")
        for row in summary.due_rows:
            held_s = find_neighbor_fix_times(record, summaries, observer, row)
            tally.add_array("vanished.with_neighbor", held_s >= 0, summary.status[row] == UNKNOWN,
                            describe_subject)
            tally.add_array("outdated.with_neighbor",
                            (held_s >= 0) & (summary.status[row] == RECOVERED),
                            summary.fix_time_s[row] < held_s, describe_subject)


def check_accuracy(record: Record, tally: Tally, summaries: list[Summary]) -> None:
    counts = np.zeros((2, record.duration_s // 60 + 1, record.radio_count, record.radio_count), int)
    for observer, summary in enumerate(summaries):
        for minute in range(counts.shape[1]):
            rows = summary.time_s // 60 == minute
            is_scored = summary.is_scored[rows]
            counts[0, minute, observer] = (is_scored & (summary.status[rows] == LIVE)).sum(axis=0)
            counts[1, minute, observer] = is_scored.sum(axis=0)
    tally.figures["scored_share"] = round(
        counts[1].sum() / record.duration_s / record.radio_count ** 2, 3)
    for name, axes, limit in LIVE_SHARE_LIMITS:
        live, scored = counts.sum(axis=axes).reshape(2, -1)
        share = round((live[scored > 0] / scored[scored > 0]).min(initial=1), 4)
        tally.figures[name] = share
        tally.add_result("accuracy.live_share", share < limit, f"{name}={share} limit={limit}")
    for motion, measure, percent, limit_m in ACCURACY_LIMITS:
        totals = np.cumsum(sum(summary.histograms[motion, measure] for summary in summaries))
        value_m = int(np.searchsorted(totals, totals[-1] * percent / 100))
        name = f"{motion}_{measure}_p{percent}_m"
        tally.figures[name] = value_m if value_m < HISTOGRAM_SIZE_M else None
        tally.add_result("accuracy.percentiles", value_m > limit_m,
                         f"{name}={tally.figures[name]} limit={limit_m}")


def check_budgets(record: Record, tally: Tally) -> None:
    # A frame that was submitted just before a signal goes on air, so no interval excludes frames.
    events, peak_share = Events([], [], [[]] * record.radio_count), 0.0
    for radio, frames in enumerate(record.frames):
        findings = Findings()
        peak_share = max(peak_share, check_frames(record.scenario, events, radio, frames, findings))
        tally.add_result("budget.airtime", findings.counts.total(), findings.examples)
    limits, seconds = record.scenario.limits, np.arange(len(record.battery_shares))[:, None]
    allowance = (1 - limits["reserve"]) * seconds / limits["shift_s"] + ENERGY_LEAD_SHARE
    tally.add_array("budget.energy", record.battery_shares < 1,
                    1 - record.battery_shares > allowance,
                    lambda second, radio: f"radio={radio} time_s={second}")
    byte_count = sum(frames.size_bytes.sum() for frames in record.frames)
    tally.figures.update(peak_airtime_share=round(peak_share, 4), bytes_per_radio_minute=round(
        byte_count / record.radio_count / record.duration_s * 60))


def measure_host_delays(record: Record, tally: Tally) -> None:
    """Add the figures that tell a late host from a late protocol."""
    report_count = unsent_count = 0
    for radio, frames in enumerate(record.frames):
        is_sample = (record.reports["confirmed_time_s"][:, radio] > 0) & record.are_media_running
        seconds = np.flatnonzero(is_sample[:record.duration_s])
        begins, ends = np.searchsorted(frames.start_s, [seconds, seconds + REPORT_DELAY_S])
        report_count += len(seconds)
        unsent_count += np.count_nonzero(begins == ends)
    report = record.simulated_report
    tally.figures.update(
        frame_count=sum(len(frames.start_s) for frames in record.frames),
        unsent_report_share=round(unsent_count / max(report_count, 1), 4),
        transport_drops={name: int(count) for name, count
                         in zip(TRANSPORT_DROPS, record.transport_drop_counts) if count},
        simulated={key: report[key] for key in SIMULATED_KEYS})


def check_processes(record: Record, tally: Tally, summaries: list[Summary]) -> None:
    for event in record.events["exit"]:
        tally.add_result("process.exit_0_only_on_sigterm",
                         not event["is_expected"] or event["status"] != 0, event)
    for event in record.events["invalid_request"]:
        # A radio that is shutting down refuses each emergency request with 503.
        is_stopping = event["status"] == 503 and record.has_fault(
            event["target"], ["down"], event["time_s"], event["time_s"])
        tally.add_result("api.invalid_request_refused", list(json.loads(event["body"])) != ["error"]
                         or event["status"] != event["expected_status"] and not is_stopping, event)
    for radio, boots in enumerate(record.boots):
        log = (record.directory / f"logs/radio-{radio}.log").read_bytes()
        state_path, example = record.directory / f"state/{radio}/state.bin", f"radio={radio}"
        tally.add_result("process.one_listening_line", log.count(b"listening on") != len(boots),
                         example)
        tally.add_result("security.state_file_mode", state_path.stat().st_mode & 0o777 != 0o600,
                         example)
        tally.add_result("security.key_not_in_log_or_state", any(
            key in log + state_path.read_bytes()
            for key in (record.key_digits, bytes.fromhex(record.key_digits.decode()))), example)
        if boots[-1]["storage"] == "corrupt_header":
            tally.add_result("process.corrupt_state_kept",
                             not state_path.with_suffix(".bin.corrupt").exists(), example)
        time_s = summaries[radio].time_s
        for row in np.flatnonzero(np.diff(time_s) > 5):
            tally.add_result("timing.view_gap_has_fault",
                             not record.has_fault(radio, ["down", "pause"], *time_s[row:row + 2]),
                             f"{example} times_s={time_s[row:row + 2]}")


def check_record(record: Record) -> Tally:
    tally = Tally()
    summaries = check_observers(record, tally)
    check_processes(record, tally, summaries)
    check_last_known_positions(record, tally, summaries)
    check_accuracy(record, tally, summaries)
    check_budgets(record, tally)
    measure_host_delays(record, tally)
    FlagChecker(record, tally, summaries).check_flags()
    ResponseChecker(record, tally, summaries).check_bodies(record.read_bodies())
    return tally
