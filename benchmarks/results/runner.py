"""Runs simulations in parallel and keeps their figures in a CSV file."""

import csv
import json
import math
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
SCENARIO_DIRECTORY = REPOSITORY_DIRECTORY / "scenarios"
# Relative to the build directory.
SIMULATOR_PATH = "ridgeline"
ORACLE_PATH = "benchmarks/oracle"
# The value of `Run.protocol` that selects the oracle, whose report has only `BYTES`.
ORACLE = "oracle"
BYTES = "bytes_per_radio_minute"
KEY_COLUMNS = ("workload", "protocol", "overrides")
TOP_LEVEL_FIGURE_NAMES = (
    BYTES, "relayed_bytes_per_radio_minute", "busiest_radio_bytes_per_minute", "channel_use",
    "lowest_battery_share", "scored_share")

Report = dict[str, Any]
Figures = dict[str, float]
RunKey = tuple[str, ...]


@dataclass(frozen=True)
class Workload:
    # A file with a [generator] table, relative to SCENARIO_DIRECTORY.
    scenario_name: str
    radio_count: int
    duration_s: int
    seed: int
    # None keeps the file's value.
    departure_s: int | None = None

    def get_name(self) -> str:
        return (f"{self.scenario_name} radios={self.radio_count} "
                f"duration_s={self.duration_s} seed={self.seed}")

    def list_overrides(self) -> list[str]:
        values = {"generator.radio_count": self.radio_count, "duration_s": self.duration_s,
                  "seed": self.seed, "generator.departure_s": self.departure_s}
        return [f"{key}={value}" for key, value in values.items() if value is not None]


@dataclass(frozen=True)
class Run:
    workload: Workload
    protocol: str
    overrides: tuple[str, ...] = ()

    def get_key(self) -> RunKey:
        return self.workload.get_name(), self.protocol, " ".join(self.overrides)

    def estimate_cost(self) -> float:
        return self.workload.duration_s * math.pow(self.workload.radio_count, 1.6)


def parse_figures(row: dict[str, str]) -> Figures:
    return {name: float(text or "nan") for name, text in row.items() if name not in KEY_COLUMNS}


def read_cache(path: Path) -> dict[RunKey, Figures]:
    with path.open(newline="") as file:
        return {tuple(row[name] for name in KEY_COLUMNS): parse_figures(row)
                for row in csv.DictReader(file)}


def write_cache(path: Path, results: dict[Run, Figures]) -> None:
    with path.open("w", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow([*KEY_COLUMNS, *next(iter(results.values()))])
        for run, figures in results.items():
            writer.writerow([*run.get_key(), *(f"{value:.10g}" for value in figures.values())])


def extract_figures(report: Report) -> Figures:
    """Return the figures of runs.csv. NaN is a figure without samples."""
    figures = {name: report[name] for name in TOP_LEVEL_FIGURE_NAMES}
    accuracy_limits = {name: limit for name, limit in report["contract"].items() if name != BYTES}
    for name, limit in accuracy_limits.items():
        # A null meets its limit if it has no samples, and misses it if it is infinite.
        null_value = math.nan if limit["is_met"] else math.inf
        value = report["accuracy"][name]
        figures[name] = null_value if value is None else value
    figures["accuracy_limits_missed"] = sum(
        not limit["is_met"] for limit in accuracy_limits.values())
    return figures | {f"{name}_violations": count for name, count in report["violations"].items()}


@dataclass(frozen=True)
class Runner:
    build_directory: Path
    job_count: int

    def execute_runs(self, runs: Iterable[Run]) -> dict[Run, Report]:
        """Execute each distinct run on one thread, the most expensive first."""
        ordered_runs = sorted(dict.fromkeys(runs), key=Run.estimate_cost, reverse=True)
        with ThreadPoolExecutor(self.job_count) as pool:
            return dict(zip(ordered_runs, pool.map(self.execute_run, ordered_runs)))

    def execute_run(self, run: Run) -> Report:
        overrides = (*run.workload.list_overrides(), *run.overrides)
        arguments = [str(SCENARIO_DIRECTORY / run.workload.scenario_name),
                     *(f"--set={text}" for text in overrides)]
        report = (self.run_oracle(arguments) if run.protocol == ORACLE
                  else self.run_simulation([*arguments, f"--protocol={run.protocol}"]))
        print(f"finished {' '.join(run.get_key())}: {report[BYTES]:.1f} B", file=sys.stderr)
        return report

    def run_oracle(self, arguments: list[str]) -> Report:
        output = subprocess.check_output(
            [self.build_directory / ORACLE_PATH, *arguments], text=True)
        return {BYTES: float(output.rpartition("B=")[2])}

    def run_simulation(self, arguments: list[str]) -> Report:
        with tempfile.TemporaryDirectory() as directory:
            report_path = Path(directory) / "report.json"
            process = subprocess.run(
                [self.build_directory / SIMULATOR_PATH, "simulate", *arguments, "--threads=1",
                 f"--report={report_path}"], stdout=subprocess.DEVNULL, check=False)
            # Status 1 is a violated promise, which the tables show.
            if process.returncode != 1:
                process.check_returncode()
            report: Report = json.loads(report_path.read_bytes())
        return report
