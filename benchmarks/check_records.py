#!/usr/bin/python3
"""Check the files of `--record` against the promises, independently of the product's scorer.

Prints the counts and figures as JSON. The exit status is 1 if a check fired or the report
disagrees with the records, and 2 for bad input. The scenario file must hold every key of the run,
including those that were given with `--set` or `--duration-s`.
"""

import argparse
import dataclasses
import json
import math
import sys
from pathlib import Path
from typing import Any

import numpy as np

from record_input import (Events, Fault, Frames, Numbers, Scenario, read_events, read_frames,
                          read_scenario, read_views)
from record_views import Findings, Timeline, ViewChecker

AIRTIME_WINDOW_S = 60
ENERGY_LEAD_SHARE = 0.01
PERCENTILES = (("foot_error", 95), ("foot_radius", 50), ("foot_radius", 95),
               ("aboard_error", 95), ("aboard_radius", 95))
# frames.csv has microseconds, and each airtime is rounded up to one.
FRAME_ROUNDING_S = 2e-6


def get_running_totals(frames: Frames, duration_s: Numbers, weights: Numbers,
                       times_s: Numbers) -> Numbers:
    """Return the sum of `weights` up to each time, with each frame's accruing over its airtime."""
    totals = np.append(0, np.cumsum(weights))
    edges_s = np.stack((frames.start_s, frames.start_s + duration_s), axis=1).ravel()
    values = np.stack((totals[:-1], totals[1:]), axis=1).ravel()
    return np.interp(times_s, np.append(-1, edges_s), np.append(0, values))


def check_frames(scenario: Scenario, events: Events, radio: int, frames: Frames,
                 findings: Findings) -> float:
    """Check one radio's frames, and return the airtime share of its fullest window."""
    limits = scenario.limits
    duration_s = frames.size_bytes * 8 / limits["bitrate_bps"]
    end_s: Numbers = frames.start_s + duration_s
    share = (get_running_totals(frames, duration_s, duration_s, end_s) - get_running_totals(
        frames, duration_s, duration_s, end_s - AIRTIME_WINDOW_S)) / AIRTIME_WINDOW_S
    payload_bytes = frames.size_bytes - limits["overhead_bytes"]
    is_stopped = np.zeros(len(end_s), dtype=np.bool_)
    for begin_s, stop_end_s in events.stopped_intervals_s[radio]:
        is_stopped |= (frames.start_s > begin_s) & (frames.start_s < stop_end_s)
    for check, is_wrong in (
            ("airtime.window", share > limits["airtime"] + 1e-9),
            ("frames.size", (payload_bytes < 4) | (payload_bytes > limits["max_payload_bytes"])),
            ("frames.overlap", frames.start_s + FRAME_ROUNDING_S < np.append(0, end_s)[:-1]),
            ("frames.while_stopped", is_stopped)):
        findings.add_count(check, int(is_wrong.sum()),
                           f"radio={radio} time_s={frames.start_s[is_wrong][:1]}")
    return float(share.max(initial=0))


def check_energy(scenario: Scenario, radio: int, frames: Frames,
                 findings: Findings) -> tuple[float, float, bool]:
    """Check one radio's least possible use, in which it never listens.

    Return its final battery share if it never and if it always listens, and whether it keeps the
    budget in the latter case. Both omit storage syncs, which the records do not show.
    """
    limits = scenario.limits
    seconds = np.arange(scenario.duration_s + 1, dtype=np.float64)
    duration_s = frames.size_bytes * 8 / limits["bitrate_bps"]
    power_mw = limits["transmit_mw"] + 10**(frames.power_dbm / 10) / limits["amplifier_efficiency"]
    capacity_mj = limits["battery_wh"] * 3.6e6
    least = (limits["base_mw"] * seconds
             + get_running_totals(frames, duration_s, duration_s * power_mw, seconds)) / capacity_mj
    most = least + limits["receive_mw"] * seconds / capacity_mj
    allowed = (1 - limits["reserve"]) * seconds / limits["shift_s"] + ENERGY_LEAD_SHARE * (
        seconds < limits["shift_s"])
    initial_charge = limits["initial_charge"]
    allowed = np.minimum(allowed, initial_charge)
    findings.add_count("energy.least_use", int(np.sum(least > allowed)),
                       f"radio={radio} time_s={seconds[least > allowed][:1]}")
    return (max(0, initial_charge - least[-1]), max(0, initial_charge - most[-1]),
            bool(np.all(most <= allowed)))


def measure_radios(scenario: Scenario, events: Events, frames: list[Frames],
                   findings: Findings) -> dict[str, float]:
    airtime_shares = [check_frames(scenario, events, radio, sent, findings)
                      for radio, sent in enumerate(frames)]
    energies = np.array([check_energy(scenario, radio, sent, findings)
                         for radio, sent in enumerate(frames)])
    bytes_per_minute = [sent.size_bytes.sum() * 60 / scenario.duration_s for sent in frames]
    return {"frame_count": sum(len(sent.start_s) for sent in frames),
            "bytes_per_radio_minute": float(np.mean(bytes_per_minute)),
            "busiest_radio_bytes_per_minute": max(bytes_per_minute),
            "peak_airtime_share": max(airtime_shares),
            "lowest_battery_share_never_listening": energies[:, 0].min(),
            "lowest_battery_share_always_listening": energies[:, 1].min(),
            "undecided_energy_radio_count": int(np.sum(energies[:, 2] == 0))}


def measure_accuracy(checker: ViewChecker) -> dict[str, float]:
    scored_count = checker.scored_counts.total()
    figures = {"scored_entry_count": float(scored_count)}
    if scored_count > 0:
        figures["live_share"] = checker.live_counts.total() / scored_count
    for name, percent in PERCENTILES:
        values = np.concatenate([np.zeros(0), *checker.samples[name]])
        if len(values) > 0:
            rank = math.ceil(len(values) * percent / 100) - 1
            figures[f"{name}_p{percent}_m"] = float(np.partition(values, rank)[rank])
    return figures


def compare_report(report: dict[str, Any], figures: dict[str, float],
                   checker: ViewChecker) -> None:
    """Add a finding for each figure and verdict of `report` that the records contradict."""
    findings = checker.findings
    comparisons = [(key, report[key], figures[key], 1e-4) for key in (
        "frame_count", "bytes_per_radio_minute", "busiest_radio_bytes_per_minute",
        "peak_airtime_share")]
    comparisons += [
        (f"radios[{observer}].observer_live_share", report["radios"][observer][
            "observer_live_share"], checker.live_counts[observer] / count, 1e-6)
        for observer, count in checker.scored_counts.items() if count > 0]
    if len(checker.histories) == checker.scenario.radio_count:
        comparisons += [(key, report[key], figures[key], 0)
                        for key in ("view_count", "scored_entry_count")]
        comparisons += [(key, value, figures[key], 1e-6 if key == "live_share" else 0.005)
                        for key, value in report["accuracy"].items() if key in figures]
    for key, reported, measured, tolerance in comparisons:
        is_equal = math.isclose(math.inf if reported is None else reported, measured,
                                rel_tol=tolerance)
        findings.add_count("report.figure", int(not is_equal), f"{key}={reported}, not {measured}")
    battery_share = report["lowest_battery_share"]
    findings.add_count("report.battery",
                       int(battery_share > figures["lowest_battery_share_never_listening"] + 1e-6),
                       f"lowest_battery_share={battery_share} exceeds the bound")
    # A map that is never served cannot violate a promise, so each missing one must be reported.
    reported_missing_count = report.get("cluster", {}).get("missing_view_count", 0)
    findings.add_count(
        "report.missing_views", int(figures["missing_view_count"] > reported_missing_count),
        f"missing_view_count={reported_missing_count}, not {figures['missing_view_count']} or more")
    for promise, reported_count in report["violations"].items():
        count = sum(value for check, value in findings.counts.items()
                    if check.startswith(f"{promise}."))
        findings.add_count("report.verdict", int(count > 0 and reported_count == 0),
                           f"violations.{promise}=0, but the records show {count}")


def add_host_cut_offs(scenario: Scenario, report: dict[str, Any]) -> Scenario:
    """Return `scenario` with the intervals in which a cluster's hosts had no link."""
    cluster = report.get("cluster", {})
    faults = [Fault("cut_off", outage["begin_s"], outage["end_s"] or math.inf,
                    np.arange(scenario.radio_count) % cluster["host_count"] == outage["host"])
              for outage in cluster.get("host_outages", []) if outage["kind"] == "cut_off"]
    return dataclasses.replace(scenario, faults=scenario.faults + faults)


def check_records(scenario_path: Path, directory: Path,
                  report: dict[str, Any] | None) -> tuple[Findings, dict[str, float]]:
    scenario = add_host_cut_offs(read_scenario(scenario_path), report or {})
    events = read_events(directory / "events.csv", scenario.radio_count)
    frames = read_frames(directory / "frames.csv", scenario.radio_count)
    timeline = Timeline(scenario, events, frames)
    checker = ViewChecker(scenario, events, timeline)
    is_view_missing = timeline.is_running[:scenario.duration_s].copy()
    for view in read_views(directory / "views.csv", scenario.radio_count):
        checker.check_view(view)
        is_view_missing[int(view.time_s):int(view.time_s) + 1, view.observer] = False
    if not checker.histories:
        raise ValueError(f"{directory / 'views.csv'} has no rows; record with --observers")
    figures = measure_radios(scenario, events, frames, checker.findings) | measure_accuracy(checker)
    figures.update(checker.figures, observer_count=len(checker.histories),
                   missing_view_count=int(is_view_missing[:, list(checker.histories)].sum()))
    if report is not None:
        compare_report(report, figures, checker)
    return checker.findings, figures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("--report", type=Path, help="the run's JSON report, to compare with")
    arguments = parser.parse_args()
    try:
        report = json.loads(arguments.report.read_text()) if arguments.report else None
        findings, figures = check_records(arguments.scenario, arguments.record_directory, report)
    except (OSError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    printable = {key: value if math.isfinite(value) else None for key, value in figures.items()}
    print(json.dumps({"counts": dict(sorted(findings.counts.items())),
                      "examples": findings.examples, "figures": printable}, indent=2))
    return int(findings.counts.total() > 0)


if __name__ == "__main__":
    sys.exit(main())
