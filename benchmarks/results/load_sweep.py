#!/usr/bin/python3
"""Raise the share of 400 radios that drive in steps, lower it again, and plot each step.

The other radios wait in parked vehicles. A point is the mean over the seeds of a step's last two
minutes. The exit status is 1 if a promise was violated.
"""

import argparse
import csv
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from matplotlib.figure import Figure  # type: ignore[import]

from plots import save_figure

RADIO_COUNT = 400
DRIVING_PERCENTS = (0, 25, 50, 75, 100, 75, 50, 25, 0)
STEP_MINUTES = 5
MEASURED_MINUTES = 2
DURATION_S = 60 * STEP_MINUTES * len(DRIVING_PERCENTS)
ACCELERATION_TIME_S = 60
CHANNELS = {
    "10 kbit/s, 1,500 m": ("radio.bitrate_bps=10000", "channel.range_m=1500"),
    "5 kbit/s": ("radio.bitrate_bps=5000",),
}
COLUMNS = {
    "bytes_per_radio_minute": "Bytes per radio per minute",
    "live_share": "Live share",
    "aboard_radius_p95_m": "Radius p95 (m)",
}

Report = dict[str, Any]


def write_scenario(program: Path, directory: Path, seed: int) -> Path:
    """Generate constant driving, and stop each unit's clock in the steps in which it is parked."""
    directory.mkdir()
    source_path = directory / "source.toml"
    source_path.write_text(f"seed = {seed}\nduration_s = {DURATION_S}\n[generator]\n"
                           f"radio_count = {RADIO_COUNT}\ndriving_share = 1.0\n")
    output_directory = directory / "generated"
    subprocess.run([program, "generate", source_path, "--output", output_directory],
                   stdout=subprocess.DEVNULL, check=True)
    with (output_directory / "roster.csv").open() as roster:
        crews = [row["crew"] for row in csv.DictReader(roster)]
    crew_order = np.random.default_rng(seed).permutation(sorted(set(crews))).tolist()
    crew_ranks = np.array([crew_order.index(crew) for crew in crews])
    tracks_path = output_directory / "tracks.csv"
    rows = np.loadtxt(tracks_path, delimiter=",", skiprows=1)
    for radio in range(RADIO_COUNT):
        start_percent = 100 * np.mean(crew_ranks < crew_ranks[radio])
        is_driving = np.repeat(np.array(DRIVING_PERCENTS) > start_percent, 60 * STEP_MINUTES)
        clock_s = np.cumsum(np.convolve(is_driving, np.ones(ACCELERATION_TIME_S))
                            / ACCELERATION_TIME_S)
        indexes = np.flatnonzero(rows[:, 1] == radio)
        times_s = rows[indexes, 0]
        for column in (2, 3):
            rows[indexes, column] = np.interp(clock_s[times_s.astype(int)], times_s,
                                              rows[indexes, column])
    np.savetxt(tracks_path, rows, fmt="%d,%d,%.2f,%.2f,%d", comments="",
               header="time_s,radio,east_m,north_m,aboard")
    return output_directory / "scenario.toml"


def run_simulation(program: Path, scenario_path: Path, overrides: tuple[str, ...]) -> Report:
    with tempfile.NamedTemporaryFile(suffix=".json") as report_file:
        process = subprocess.run(
            [program, "simulate", scenario_path, "--threads", "1", "--report", report_file.name,
             # Interpolation cuts corners, which adds to the acceleration.
             "--set=motion.vehicle_acceleration_mps2=10",
             *(f"--set={override}" for override in overrides)],
            stdout=subprocess.DEVNULL, check=False)
        # Status 1 is a violated promise, which the report counts.
        if process.returncode != 1:
            process.check_returncode()
        report: Report = json.loads(Path(report_file.name).read_text())
        return report


def get_step_means(reports: list[Report], key: str) -> list[float]:
    """A radius is null, and so infinite, if under 95% of the entries are live."""
    values = np.array([[np.inf if minute[key] is None else minute[key]
                        for minute in report["minutes"]] for report in reports])
    steps = values.reshape(len(reports), len(DRIVING_PERCENTS), STEP_MINUTES)
    return [float(mean) for mean in steps[:, :, -MEASURED_MINUTES:].mean(axis=(0, 2))]


def draw_sweep(reports: dict[str, list[Report]], path: Path) -> None:
    figure = Figure(figsize=(11, 3.8))
    peak = DRIVING_PERCENTS.index(100)
    for axes, (key, label) in zip(figure.subplots(1, len(COLUMNS)), COLUMNS.items()):
        for (name, channel_reports), color in zip(reports.items(), ("#0072b2", "#d55e00")):
            means = get_step_means(channel_reports, key)
            axes.plot(DRIVING_PERCENTS[:peak + 1], means[:peak + 1], "^-", color=color,
                      label=f"{name}, rising")
            axes.plot(DRIVING_PERCENTS[peak:], means[peak:], "v--", color=color,
                      label=f"{name}, falling")
        axes.set(xlabel="Driving (%)", ylabel=label)
    save_figure(figure, path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot_path", type=Path, help="the SVG file to write")
    parser.add_argument("--program", type=Path, default=Path("build/ridgeline"))
    parser.add_argument("--seeds", nargs="+", type=int, default=[301, 302, 303])
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(arguments.jobs) as pool:
        paths = [write_scenario(arguments.program, Path(directory) / str(seed), seed)
                 for seed in arguments.seeds]
        jobs = {name: [pool.submit(run_simulation, arguments.program, path, overrides)
                       for path in paths] for name, overrides in CHANNELS.items()}
        reports = {name: [job.result() for job in jobs[name]] for name in jobs}
    draw_sweep(reports, arguments.plot_path)

    print("| driving (%) |", " | ".join(map(str, DRIVING_PERCENTS)), "|")
    print("|---" * (1 + len(DRIVING_PERCENTS)) + "|")
    for name, channel_reports in reports.items():
        for key, label in COLUMNS.items():
            means = get_step_means(channel_reports, key)
            print(f"| {name}: {label} |", " | ".join(f"{mean:.4g}" for mean in means), "|")
    violation_count = sum(sum(report["violations"].values())
                          for channel_reports in reports.values() for report in channel_reports)
    print(f"{violation_count} violations")
    sys.exit(violation_count > 0)


if __name__ == "__main__":
    main()
