"""Checks the time table on five stationary radios in a line, each of which hears only the next."""

import os
import subprocess
from pathlib import Path

import pytest
from test_oracle import write_line

TIME_TABLE = Path(os.environ["BUILD_DIRECTORY"]) / "benchmarks/time_table"
PHASES = ["cold start", "one report", "one emergency", "restart: own map", "restart: other maps",
          "merge"]


def read_tables(directory, *arguments):
    """Return each table as a map from a row's first cell to its cells by column name."""
    scenario = write_line(directory, [0, 1500, 3000, 4500, 6000])
    output = subprocess.check_output(
        [TIME_TABLE, scenario, "--set=duration_s=600", "--fault-runs=1", *arguments], text=True)
    tables = []
    for block in output.split("\n\n"):
        if block.startswith("|"):
            header, _, *rows = (line.strip("| ").split(" | ") for line in block.splitlines())
            tables.append({row[0]: dict(zip(header, row, strict=True)) for row in rows})
    return tables


def test_times_each_phase_above_its_limit(tmp_path):
    _, times, activity, last_entries, _ = read_tables(tmp_path)
    assert list(times) == list(activity) == list(last_entries) == PHASES
    for row in times.values():
        half_s, most_s, all_s = (float(row[name].split()[0]) for name in ("half", "90%", "all"))
        assert 0 < half_s <= most_s <= all_s < 150
        assert 0 < float(row["limit for all"]) < all_s
    assert all(float(row["sending"]) > 0 for row in activity.values())


def test_delay_along_the_path_equals_the_delay_on_the_map(tmp_path):
    *_, last_entries, delays = read_tables(tmp_path)
    stages = last_entries["one report"]
    map_delay_s = sum(float(value) for name, value in stages.items() if name.startswith("s "))
    assert float(delays["the last"]["total"]) == pytest.approx(map_delay_s, abs=0.2)
    # Each radio has one or two of the four others as neighbors.
    assert delays["all"]["direct"] == "40%"
    assert float(delays["all"]["frames in path"]) == pytest.approx(2, abs=0.1)
