#!/usr/bin/python3
"""Simulate the fault scenarios and print their recovery times as a Markdown table.

A cell is p50 / p99 / worst in seconds, each the worst over the seeds, with the total number of
measurements. The exit status is 1 if a promise was violated.
"""

import argparse
import json
import math
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

REPOSITORY_DIRECTORY = Path(__file__).resolve().parent.parent
DURATION_COLUMNS = {
    "full view after restart": ("recovery", "restart"),
    "healed partition live": ("recovery", "partition_heal"),
    "connected entry stale": ("recovery", "connected_stale"),
    "emergency latency": ("emergency", "latency"),
    "wrong under broken limits": ("limit_faults", "wrong_duration"),
}

Report = dict[str, Any]


def run_simulation(executable: Path, scenario_path: Path, seed: int) -> Report:
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory) / "report.json"
        process = subprocess.run(
            [executable, "simulate", scenario_path, "--seed", str(seed), "--threads", "1",
             "--report", report_path],
            stdout=subprocess.DEVNULL, check=False)
        # Status 1 is a violated promise, which the table shows.
        if process.returncode != 1:
            process.check_returncode()
        report: Report = json.loads(report_path.read_text())
        return report


def format_durations(summaries: list[Report]) -> str:
    measured = [summary for summary in summaries if summary["count"] > 0]
    if not measured:
        return "none"
    worst_values = (
        max(math.inf if summary[key] is None else summary[key] for summary in measured)
        for key in ("p50_s", "p99_s", "worst_s"))
    count = sum(summary["count"] for summary in measured)
    return " / ".join(f"{value:g}" for value in worst_values) + f" ({count})"


def count_violations(reports: list[Report]) -> int:
    return sum(
        sum(report["violations"].values()) + report["vanished_entries"]
        + report["emergency"]["wrong_flag_count"] for report in reports)


def format_row(name: str, reports: list[Report]) -> str:
    cells = [
        name,
        str(count_violations(reports)),
        f"{min(report['accuracy']['live_share'] for report in reports):.4f}",
        *(format_durations([report[section][key] for report in reports])
          for section, key in DURATION_COLUMNS.values()),
    ]
    return "| " + " | ".join(cells) + " |"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "scenarios", nargs="*", type=Path, help="default: scenarios/faults/*.toml",
        default=sorted((REPOSITORY_DIRECTORY / "scenarios/faults").glob("*.toml")))
    parser.add_argument("--executable", type=Path, default=REPOSITORY_DIRECTORY / "build/ridgeline")
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103])
    parser.add_argument("--jobs", type=int, default=8, help="simulations to run at once")
    arguments = parser.parse_args()

    print("| scenario | violations | live share | " + " | ".join(DURATION_COLUMNS) + " |")
    print("|---" * (3 + len(DURATION_COLUMNS)) + "|")
    violation_count = 0
    with ThreadPoolExecutor(arguments.jobs) as executor:
        runs = {
            path: [executor.submit(run_simulation, arguments.executable, path, seed)
                   for seed in arguments.seeds]
            for path in arguments.scenarios}
        for path, futures in runs.items():
            reports = [future.result() for future in futures]
            violation_count += count_violations(reports)
            print(format_row(path.stem, reports), flush=True)
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
