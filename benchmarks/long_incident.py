#!/usr/bin/python3
"""Simulate an incident of many days, and print one row of a Markdown table for each day.

Radio 0 is the command post, and gets a new battery twice a day. The others work a day or a night
shift, and are switched off in between. Each day two people arrive and two leave, two raise an
emergency, and the post gives an order. The key changes at the shift change nearest to the middle.
The exit status is 1 if a promise was violated, or if the traffic of a running radio has grown.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from statistics import mean
from typing import Any

REPOSITORY_DIRECTORY = Path(__file__).resolve().parent.parent
# The last third of the days may exceed the first third by this factor in bytes per running radio.
MAX_GROWTH_FACTOR = 1.15
BATTERY_CHANGE_S = 20


@dataclass
class Plan:
    day_count: int
    day_s: int
    radio_count: int

    def get_duration_s(self) -> int:
        return self.day_count * self.day_s

    def list_shifts(self, radio: int) -> list[tuple[int, int]]:
        """Return the start and the end of each run of `radio`. Shifts overlap by 1/24 day."""
        half_day_s = self.day_s // 2
        if radio == 0:
            return [(start_s + BATTERY_CHANGE_S, start_s + half_day_s)
                    for start_s in range(-half_day_s // 2, self.get_duration_s(), half_day_s)]
        pair_index, is_night = divmod(radio - 1, 2)
        initial_pair_count = (self.radio_count - 1) // 2 - (self.day_count - 1)
        days = range(pair_index - initial_pair_count + 1, pair_index + 1)
        starts_s = [day * self.day_s + is_night * half_day_s for day in days]
        return [(start_s, start_s + half_day_s + self.day_s // 24) for start_s in starts_s
                if 0 <= start_s < self.get_duration_s()]

    def count_running_minutes(self, day: int) -> float:
        return sum(max(0, min(end_s, (day + 1) * self.day_s) - max(start_s, day * self.day_s))
                   for radio in range(self.radio_count)
                   for start_s, end_s in self.list_shifts(radio)) / 60


def format_table(name: str, **values: object) -> str:
    return f"\n[[{name}]]\n" + "".join(f"{key} = {json.dumps(value)}\n"
                                       for key, value in values.items())


def format_power_offs(plan: Plan, radio: int) -> str:
    text = ""
    off_s = 0
    for start_s, end_s in [*plan.list_shifts(radio), (plan.get_duration_s() + 1, 0)]:
        if start_s > off_s:
            text += format_table("fault", kind="crash", radios=[radio], at_s=off_s,
                                 duration_s=start_s - off_s, battery_change=True)
        off_s = end_s
    return text


def format_scenario(plan: Plan, seed: int) -> str:
    text = (f"seed = {seed}\nduration_s = {plan.get_duration_s()}\ncommand_post = 0\n"
            f"command.radios = [0]\n\n[generator]\nradio_count = {plan.radio_count}\n"
            "length_m = 4000\nwidth_m = 2000\ncrew_size = 5\n")
    text += format_table("key_change", at_s=plan.day_count // 2 * plan.day_s)
    text += "".join(format_power_offs(plan, radio) for radio in range(plan.radio_count))
    for day in range(plan.day_count):
        # These two people leave after this day.
        for is_night in range(2):
            text += format_table("fault", kind="emergency", radios=[1 + 2 * day + is_night],
                                 at_s=(8 * day + 4 * is_night + 1) * plan.day_s // 8,
                                 duration_s=plan.day_s // 12)
        order_s = (8 * day + 3) * plan.day_s // 8
        text += format_table("order", kind="report_status", at_s=order_s,
                             cancel_s=order_s + plan.day_s // 4)
    return text


def run_simulation(arguments: argparse.Namespace, plan: Plan, directory: Path) -> dict[str, Any]:
    (directory / "scenario.toml").write_text(format_scenario(plan, arguments.seed))
    process = subprocess.run(
        [arguments.executable, "simulate", directory / "scenario.toml", "--report",
         directory / "report.json", "--threads", str(arguments.threads)],
        stdout=sys.stderr, check=False)
    # Status 1 is a violated promise, which the report has.
    if process.returncode != 1:
        process.check_returncode()
    report: dict[str, Any] = json.loads((directory / "report.json").read_text())
    return report


def print_days(plan: Plan, minutes: list[dict[str, Any]]) -> list[float]:
    """Return each day's bytes per running radio and minute."""
    print("| day | running radios | bytes per running radio and minute | live share "
          "| lowest battery |\n|---|---|---|---|---|")
    byte_rates = []
    minute_count = plan.day_s // 60
    for day in range(plan.day_count):
        rows = minutes[day * minute_count:(day + 1) * minute_count]
        running_minutes = plan.count_running_minutes(day)
        byte_rates.append(sum(row["bytes_per_radio_minute"] for row in rows) * plan.radio_count
                          / running_minutes)
        live_share = mean(row["live_share"] for row in rows if row["live_share"] is not None)
        print(f"| {day + 1} | {running_minutes / minute_count:.1f} | {byte_rates[-1]:.1f} "
              f"| {live_share:.4f} | {min(row['lowest_battery_share'] for row in rows):.3f} |")
    return byte_rates


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, default=REPOSITORY_DIRECTORY / "build/ridgeline")
    parser.add_argument("--days", type=int, default=14)
    parser.add_argument("--day-minutes", type=int, default=1440, help="shorten each day to this")
    parser.add_argument("--radio-count", type=int, default=101)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--output-directory", type=Path, help="keep the scenario and the report")
    arguments = parser.parse_args()
    if arguments.days < 3 or arguments.day_minutes < 24:
        parser.error("--days must be at least 3, and --day-minutes at least 24")
    if arguments.radio_count <= 2 * arguments.days:
        parser.error("--radio-count must exceed twice --days")
    return arguments


def run_benchmark() -> int:
    arguments = parse_arguments()
    plan = Plan(arguments.days, 60 * arguments.day_minutes, arguments.radio_count)
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = arguments.output_directory or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        report = run_simulation(arguments, plan, directory)
    byte_rates = print_days(plan, report["minutes"])
    day_count = plan.day_count // 3
    growth_factor = mean(byte_rates[-day_count:]) / mean(byte_rates[:day_count])
    violation_count = (sum(report["violations"].values()) + report["vanished_entries"]
                       + report["emergency"]["wrong_flag_count"] + report["orders"]["wrong_count"])
    print(f"\n{violation_count} violations. The last {day_count} days have {growth_factor:.3f} "
          f"times the bytes of the first {day_count}.")
    return int(violation_count > 0 or growth_factor > MAX_GROWTH_FACTOR)


if __name__ == "__main__":
    sys.exit(run_benchmark())
