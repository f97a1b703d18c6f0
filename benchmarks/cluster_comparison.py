#!/usr/bin/python3
"""Run a scenario as real processes, simulate it, and print both results as a Markdown table.

With --cluster-report, an existing report replaces the real run, as for a run over several hosts.
The exit status is 1 if a figure misses its target.
"""

import argparse
import json
import operator
import subprocess
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from functools import reduce
from pathlib import Path
from typing import Any

REPOSITORY_DIRECTORY = Path(__file__).resolve().parent.parent

Report = dict[str, Any]


@dataclass(frozen=True)
class Figure:
    """`key` is a dotted path into a report. `is_met` takes the real and the simulated value."""

    key: str
    target: str = ""
    is_met: Callable[[float, float], bool] = lambda real, simulated: True


FIGURES = [
    Figure("violations", "0", lambda real, _: real == 0),
    Figure("vanished_entries", "0", lambda real, _: real == 0),
    Figure("emergency.wrong_flag_count", "0", lambda real, _: real == 0),
    Figure("bytes_per_radio_minute", "within 5%",
           lambda real, simulated: abs(real - simulated) <= 0.05 * simulated),
    Figure("accuracy.live_share", "within 0.005",
           lambda real, simulated: abs(real - simulated) <= 0.005),
    Figure("accuracy.foot_error_p95_m"),
    Figure("accuracy.foot_radius_p50_m"),
    Figure("accuracy.foot_radius_p95_m"),
    Figure("cluster.has_process_failure", "0", lambda real, _: not real),
    Figure("cluster.radios.peak_resident_mib", "under 16", lambda real, _: real < 16),
    Figure("cluster.radios.mean_cpu_share"),
    Figure("cluster.radios.highest_cpu_share", "under 0.01", lambda real, _: real < 0.01),
    Figure("cluster.media.highest_cpu_share"),
    Figure("cluster.launchers.highest_cpu_share"),
    Figure("cluster.transport_drops.missed_local_deadline"),
    Figure("cluster.transport_drops.missed_peer_deadline"),
    Figure("cluster.transport_drops.missed_delivery_deadline"),
    Figure("cluster.transport_drops.missed_carrier_deadline"),
    Figure("cluster.transport_drops.unconfirmed_peer_frame"),
]


def get_value(report: Report, key: str) -> float:
    """Return NaN for null, and the sum for an object of counts."""
    value: Any = reduce(operator.getitem, key.split("."), report)
    if isinstance(value, dict):
        value = sum(value.values())
    return float("nan" if value is None else value)


def run_command(command: list[str], report_path: Path) -> Report:
    report_path.unlink(missing_ok=True)
    process = subprocess.run([*command, "--report", report_path], stdout=sys.stderr, check=False)
    # A violated promise or a failed radio still gives a report, and the table shows it.
    if not report_path.exists():
        sys.exit(f"{command[1]} ended with status {process.returncode} and no report")
    report: Report = json.loads(report_path.read_text())
    return report


def print_table(real_report: Report, simulated_report: Report) -> bool:
    """Return true if all figures meet their targets."""
    print("| figure | processes | simulator | target |\n|---|---|---|---|")
    is_all_met = True
    for figure in FIGURES:
        real = get_value(real_report, figure.key)
        is_simulated = not figure.key.startswith("cluster.")
        simulated = get_value(simulated_report, figure.key) if is_simulated else 0
        is_met = figure.is_met(real, simulated)
        is_all_met &= is_met
        cells = (f"`{figure.key}`", f"{real:.5g}", f"{simulated:.5g}" if is_simulated else "",
                 figure.target + ("" if is_met else ": missed"))
        print("| " + " | ".join(cells) + " |")
    return is_all_met


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--executable", default=str(REPOSITORY_DIRECTORY / "build/ridgeline"))
    parser.add_argument("--transmit-lead-ms", default="5", help="for both runs; default: 5")
    parser.add_argument("--cluster-report", type=Path, help="report of an earlier real run")
    parser.add_argument("--output-directory", type=Path, help="keep the reports here")
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory() as temporary_directory:
        output_directory = arguments.output_directory or Path(temporary_directory)
        output_directory.mkdir(parents=True, exist_ok=True)

        def run_subcommand(name: str, *options: str) -> Report:
            return run_command(
                [arguments.executable, name, arguments.scenario,
                 "--transmit-lead-ms", arguments.transmit_lead_ms, *options],
                output_directory / f"{name}.json")

        real_report = (json.loads(arguments.cluster_report.read_text())
                       if arguments.cluster_report else run_subcommand("cluster"))
        simulated_report = run_subcommand(
            "simulate", *("--duration-s", str(real_report["duration_s"])),
            *("--seed", str(real_report["seed"])), *("--protocol", real_report["protocol"]))
    return 0 if print_table(real_report, simulated_report) else 1


if __name__ == "__main__":
    sys.exit(main())
