#!/usr/bin/env python3
"""Estimate a receiver's largest position error from a track without a surveyed reference.

Each track is a CSV file with the columns time_s, east_m and north_m. Prints one line per track:

- `min_error_m`: some sample has at least this error wherever the receiver was, because two samples
  are farther apart than `--max-speed-mps` allows.
- `held_out_error_m`, for `--max-speed-mps 0`: the largest distance of a sample from the median of
  a block of other samples. An error that lasts for the whole track remains undetected.
"""

import argparse
from pathlib import Path

import numpy
from numpy.typing import NDArray

BLOCK_COUNT = 5
Table = NDArray[numpy.float64]


def compute_min_error_m(rows: Table, max_speed_mps: float) -> float:
    error_m = 0.0
    for lag in range(1, len(rows)):
        elapsed_s, east_m, north_m = (rows[lag:] - rows[:-lag]).T
        error_m = max(error_m, (numpy.hypot(east_m, north_m) - max_speed_mps * elapsed_s).max() / 2)
    return error_m


def compute_held_out_error_m(positions_m: Table) -> float:
    errors_m = []
    for block in numpy.array_split(numpy.arange(len(positions_m)), BLOCK_COUNT):
        offsets_m = numpy.delete(positions_m, block, 0) - numpy.median(positions_m[block], 0)
        errors_m.append(numpy.hypot(*offsets_m.T).max())
    return float(max(errors_m))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("tracks", type=Path, nargs="+")
    parser.add_argument("--max-speed-mps", type=float, required=True)
    parser.add_argument("--start-s", type=float, default=0, help="skips earlier samples")
    arguments = parser.parse_args()
    for path in arguments.tracks:
        rows = numpy.loadtxt(path, delimiter=",", skiprows=1, usecols=(0, 1, 2), ndmin=2)
        rows = rows[rows[:, 0] >= arguments.start_s]
        if len(rows) < BLOCK_COUNT:
            parser.error(f"{path} has fewer than {BLOCK_COUNT} samples from --start-s on")
        line = f"{path.name} min_error_m={compute_min_error_m(rows, arguments.max_speed_mps):.1f}"
        if arguments.max_speed_mps == 0:
            line += f" held_out_error_m={compute_held_out_error_m(rows[:, 1:]):.1f}"
        print(line)


if __name__ == "__main__":
    main()
