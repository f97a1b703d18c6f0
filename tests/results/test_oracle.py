"""Checks the oracle on stationary radios in a line, where its frames can be counted."""

import os
import subprocess
from pathlib import Path

import pytest

ORACLE = Path(os.environ["BUILD_DIRECTORY"]) / "benchmarks/oracle"
DURATION_S = 1500
ROUNDS_PER_MINUTE = 4


def write_line(directory, positions_m):
    rows = "".join(f"0,{radio},{east_m},0,0\n" for radio, east_m in enumerate(positions_m))
    (directory / "tracks.csv").write_text("time_s,radio,east_m,north_m,aboard\n" + rows)
    path = directory / "scenario.toml"
    path.write_text(f'duration_s = {DURATION_S}\ntracks = "tracks.csv"\n'
                    "channel = {range_m = 2500, shadowing_db = 0, loss = 0}\n"
                    "gnss = {first_fix_s = 0}\n"
                    "protocol = {cycle_s = 15, shard_count = 1}\n")
    return path


def measure_bytes(path, *overrides):
    output = subprocess.check_output(
        [ORACLE, path, *(f"--set={text}" for text in overrides)], text=True)
    return {name: float(value) for name, value in (pair.split("=") for pair in output.split())}


def count_frames_per_round(path, radio_count, *overrides):
    """Derive the counts by purpose from the cost of 100 more bytes in each frame."""
    low, high = (measure_bytes(path, f"radio.overhead_bytes={size}", *overrides)
                 for size in (0, 100))
    return {name: (high[name] - low[name]) / 100 * radio_count / ROUNDS_PER_MINUTE
            for name in ("uplink", "gather", "spread", "anchor")}


@pytest.mark.parametrize("positions_m, gather_count, spread_count", [
    # Everyone hears every uplink.
    ([0, 10, 20], 0, 0),
    # The center hears all uplinks, and repeats them once.
    ([0, 2000, 4000], 0, 1),
    # The center's two neighbors forward in both directions.
    ([0, 2000, 4000, 6000, 8000], 2, 3),
    # Each of two separate lines has its own center.
    ([0, 2000, 4000, 20000, 22000, 24000], 0, 2),
])
def test_sends_the_frames_that_a_line_needs(tmp_path, positions_m, gather_count, spread_count):
    counts = count_frames_per_round(write_line(tmp_path, positions_m), len(positions_m))
    assert counts == pytest.approx(
        {"uplink": len(positions_m), "gather": gather_count, "spread": spread_count, "anchor": 0},
        rel=0.02)


def test_loss_adds_relaying_but_no_uplinks(tmp_path):
    path = write_line(tmp_path, [0, 2000, 4000, 6000, 8000])
    lossless, lossy = measure_bytes(path), measure_bytes(path, "channel.loss=0.3")
    assert lossy["uplink"] == lossless["uplink"]
    assert lossy["gather"] > lossless["gather"] and lossy["spread"] > lossless["spread"]
    total = lossy.pop("B")
    assert total == pytest.approx(sum(lossy.values()), abs=0.2)


def test_refuses_an_unknown_key(tmp_path):
    process = subprocess.run([ORACLE, write_line(tmp_path, [0]), "--set=channel.los=0"],
                             capture_output=True, text=True, check=False)
    assert process.returncode == 2
    assert "channel.los" in process.stderr
