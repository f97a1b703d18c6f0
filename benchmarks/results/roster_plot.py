#!/usr/bin/python3
"""Plot the CSV of `ridgeline sweep --vary generator.radio_count=...` against the roster's size."""

import argparse
import csv
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore[import]

from plots import STYLES, save_figure

COLUMNS = {
    "bytes_per_radio_minute": "Bytes per radio per minute",
    "live_share": "Live share",
    "foot_radius_p50_m": "Radius on foot, p50 (m)",
    "foot_radius_p95_m": "Radius on foot, p95 (m)",
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("csv_path", type=Path)
    parser.add_argument("plot_path", type=Path, help="the SVG file to write")
    arguments = parser.parse_args()
    with arguments.csv_path.open() as file:
        rows = list(csv.DictReader(file))
    radio_counts = [int(row["generator.radio_count"]) for row in rows]
    figure = Figure(figsize=(13, 3.6))
    for axes, (key, label) in zip(figure.subplots(1, len(COLUMNS)), COLUMNS.items()):
        axes.plot(radio_counts, [float(row[key]) for row in rows], label="10 km x 4 km",
                  **STYLES["ridgeline"])
        axes.set(xlabel="Radios", ylabel=label,
                 ylim=(0.99, 1.001) if key == "live_share" else (0, None))
    save_figure(figure, arguments.plot_path)


if __name__ == "__main__":
    main()
