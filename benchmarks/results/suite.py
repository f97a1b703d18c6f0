"""Judges scenario files on several seeds, each against the limits of its own [contract] table."""

import math
import re
import tomllib
from dataclasses import dataclass
from statistics import mean
from typing import Any

from runner import BYTES, ORACLE, SCENARIO_DIRECTORY, Report, Run, Workload, extract_figures
from tables import format_figure, format_table

Reports = dict[Run, Report]

# Traffic in these minutes after the last fault must be near that of the run without faults.
RECOVERY_MINUTES = range(5, 15)
MAX_RECOVERY_RATIO = 1.2
TITLES = ["Condition", "Accuracy limits", "Oracle B", "Limit B", "B", "Connected", "Live",
          "Foot radius p50 / p95 (m)", "Promises broken", "Limits missed"]


@dataclass(frozen=True)
class Condition:
    name: str
    # Relative to SCENARIO_DIRECTORY.
    scenario_name: str
    document: dict[str, Any]

    def create_workload(self, seed: int) -> Workload:
        return Workload(self.scenario_name, self.document["generator"]["radio_count"],
                        self.document["duration_s"], seed)

    def get_fault_free_settings(self) -> dict[str, Any]:
        return {key: value for key, value in self.document.items()
                if key not in ("fault", "contract")}

    def get_recovery_bytes(self, report: Report) -> float:
        """Return the mean traffic of `report` in the recovery minutes of this condition."""
        end_s = max(fault["at_s"] + fault["duration_s"] for fault in self.document["fault"])
        return float(mean(report["minutes"][math.ceil(end_s / 60) + minute][BYTES]
                          for minute in RECOVERY_MINUTES))


def load_conditions(pattern: str) -> list[Condition]:
    """Return the matching scenarios by name, with the numbers in a name in numeric order."""
    conditions = [Condition(path.stem, str(path.relative_to(SCENARIO_DIRECTORY)),
                            tomllib.loads(path.read_text(encoding="utf-8")))
                  for path in SCENARIO_DIRECTORY.glob(pattern)]
    return sorted(conditions, key=lambda condition: re.sub(
        r"\d+", lambda number: number[0].zfill(9), condition.name))


def list_broken_promises(reports: list[Report]) -> list[str]:
    counts = (report["violations"] | {"vanished": report["vanished_entries"]} for report in reports)
    return sorted({name for row in counts for name, count in row.items() if count})


def list_missed_limits(reports: list[Report]) -> list[str]:
    """Judge the accuracy on each seed, and the bytes on the mean of the seeds."""
    contract = reports[0]["contract"]
    names = [name for name in contract if name != BYTES
             and not all(report["contract"][name]["is_met"] for report in reports)]
    if any(report["scored_entry_count"] == 0 for report in reports):
        names.append("nothing scored")
    if mean(report[BYTES] for report in reports) > contract[BYTES]["maximum"]:
        names.append("bytes")
    return names


def format_worst_figure(reports: list[Report], name: str) -> str:
    select = min if "minimum" in reports[0]["contract"][name] else max
    return format_figure(select(map(extract_figures, reports), key=lambda row: row[name]), name)


@dataclass(frozen=True)
class Plan:
    conditions: list[Condition]
    protocol: str
    seeds: list[int]
    overrides: tuple[str, ...]
    # Empty selects all conditions.
    selected_names: list[str]

    def list_selected(self) -> list[Condition]:
        return [condition for condition in self.conditions
                if condition.name in self.selected_names or not self.selected_names]

    def list_protocol_runs(self, condition: Condition, *overrides: str) -> list[Run]:
        return [Run(condition.create_workload(seed), self.protocol, self.overrides + overrides)
                for seed in self.seeds]

    def list_oracle_runs(self, condition: Condition) -> list[Run]:
        """Return none for a condition with faults, which the oracle ignores."""
        overrides = tuple(text for text in self.overrides if not text.startswith("protocol."))
        return [Run(condition.create_workload(seed), ORACLE, overrides)
                for seed in self.seeds if "fault" not in condition.document]

    def list_control_runs(self, condition: Condition) -> list[Run]:
        """Return the runs without the faults, which are those of another condition if possible."""
        if "fault" not in condition.document:
            return []
        for other in self.conditions:
            if ("fault" not in other.document
                    and other.get_fault_free_settings() == condition.get_fault_free_settings()):
                return self.list_protocol_runs(other)
        return self.list_protocol_runs(condition, "fault=[]")

    def list_runs(self) -> list[Run]:
        return [run for condition in self.list_selected()
                for run in (*self.list_protocol_runs(condition), *self.list_oracle_runs(condition),
                            *self.list_control_runs(condition))]

    def list_misses(self, condition: Condition, reports: Reports) -> list[str]:
        runs = self.list_protocol_runs(condition)
        names = list_missed_limits([reports[run] for run in runs])
        if any(condition.get_recovery_bytes(reports[run])
               > MAX_RECOVERY_RATIO * condition.get_recovery_bytes(reports[control])
               for run, control in zip(runs, self.list_control_runs(condition))):
            names.append("recovery")
        return names

    def format_row(self, condition: Condition, reports: Reports) -> list[str]:
        seed_reports = [reports[run] for run in self.list_protocol_runs(condition)]
        oracle_bytes = [reports[run][BYTES] for run in self.list_oracle_runs(condition)]
        return [
            f"`{condition.name}`",
            condition.document.get("contract", {}).get("accuracy", "default"),
            f"{mean(oracle_bytes):.0f}" if oracle_bytes else "-",
            f"{seed_reports[0]['contract'][BYTES]['maximum']:.0f}",
            f"{mean(report[BYTES] for report in seed_reports):,.1f}",
            f"{mean(report['scored_share'] or 0 for report in seed_reports):.0%}",
            format_worst_figure(seed_reports, "live_share"),
            " / ".join(format_worst_figure(seed_reports, f"foot_radius_{name}_m")
                       for name in ("p50", "p95")),
            ", ".join(list_broken_promises(seed_reports)) or "none",
            ", ".join(self.list_misses(condition, reports)) or "none"]

    def format_results(self, reports: Reports) -> str:
        rows = [self.format_row(condition, reports) for condition in self.list_selected()]
        passed_count = sum(row[-2:] == ["none", "none"] for row in rows)
        return (f"Protocol `{self.protocol}`, seeds {', '.join(map(str, self.seeds))}. "
                f"Conditions that pass: **{passed_count} of {len(rows)}**.\n\n"
                + format_table(TITLES, rows))
