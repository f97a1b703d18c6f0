"""Draws the SVG plots of docs/results.md."""

import math
from pathlib import Path
from typing import Any

import matplotlib  # type: ignore[import]
from matplotlib.figure import Figure  # type: ignore[import]
from matplotlib.ticker import LogLocator, NullFormatter  # type: ignore[import]

import experiments
from runner import BYTES
from tables import COLUMNS, Results, get_label

# Markers and line styles differ too, so that no series depends on color alone.
STYLES = {
    "ridgeline": {"color": "#0072b2", "marker": "o", "linewidth": 2.2, "zorder": 3},
    "full-fix": {"color": "#009e73", "marker": "s", "linestyle": "--", "markerfacecolor": "none",
                 "markersize": 9},
    "meshtastic": {"color": "#d55e00", "marker": "^", "linestyle": "-."},
    "dead-reckoning": {"color": "#cc79a7", "marker": "D", "linestyle": ":"},
    "flood": {"color": "#555555", "marker": "x", "linestyle": "--"},
}
MAX_FOOT_RADIUS_P50_M = 60
MAX_BYTES_PER_RADIO_MINUTE = 120


def draw_protocol(axes: Any, protocol: str, points: list[tuple[float, float]]) -> None:
    """Draw one line. An infinite value leaves a gap."""
    finite_points = [point if all(map(math.isfinite, point)) else (math.nan, math.nan)
                     for point in points]
    axes.plot(*zip(*finite_points), label=get_label(protocol), **STYLES[protocol])


def use_log_scale(axes: Any, axis_name: str) -> None:
    axes.set(**{f"{axis_name}scale": "log"})
    axis = getattr(axes, f"{axis_name}axis")
    axis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axis.set_major_formatter("{x:,.0f}")
    axis.set_minor_formatter(NullFormatter())


def save_figure(figure: Figure, path: Path) -> None:
    for axes in figure.axes:
        axes.grid(alpha=0.3)
        axes.spines[["top", "right"]].set_visible(False)
    figure.legend(*figure.axes[0].get_legend_handles_labels(), loc="upper center", ncol=5,
                  frameon=False)
    figure.tight_layout(rect=(0, 0, 1, 1 - 0.35 / figure.get_figheight()))
    # A fixed salt and no date give equal files for equal figures.
    with matplotlib.rc_context({"svg.hashsalt": "ridgeline", "svg.fonttype": "none"}):
        figure.savefig(path, metadata={"Date": None})


def draw_intervals(results: Results, path: Path) -> None:
    figure = Figure(figsize=(9, 4.6))
    axes = figure.subplots()
    for protocol, runs in experiments.INTERVAL_RUNS.items():
        draw_protocol(axes, protocol, [
            (results[run]["foot_radius_p50_m"], results[run][BYTES]) for run in runs.values()])
    axes.axvline(MAX_FOOT_RADIUS_P50_M, color="black", linewidth=0.8)
    axes.axhline(MAX_BYTES_PER_RADIO_MINUTE, color="black", linewidth=0.8)
    axes.set(xlabel=COLUMNS["foot_radius_p50_m"][0], ylabel="Bytes per radio per minute")
    use_log_scale(axes, "x")
    use_log_scale(axes, "y")
    save_figure(figure, path)


def draw_series(results: Results, series: experiments.Series, path: Path) -> None:
    error_name = "aboard_error_p95_m" if series.name == "driving" else "foot_error_p95_m"
    figure = Figure(figsize=(9, 6.4))
    for axes, name in zip(figure.subplots(2, 2).flat,
                          ("live_share", "foot_radius_p50_m", error_name, BYTES)):
        for index, protocol in enumerate(experiments.PROTOCOLS):
            draw_protocol(axes, protocol, [
                (value, results[runs[index]][name]) for value, runs in series.runs.items()])
        if name == "live_share":
            axes.set_ylim(0, 1.05)
            axes.yaxis.set_major_formatter("{x:.0%}")
        else:
            use_log_scale(axes, "y")
        if series.is_logarithmic:
            use_log_scale(axes, "x")
        axes.set(xlabel=series.parameter_label, ylabel=COLUMNS[name][0], xticks=list(series.runs))
    save_figure(figure, path)


def draw_plots(results: Results, output_directory: Path) -> None:
    draw_intervals(results, output_directory / "interval.svg")
    for series in experiments.SERIES:
        draw_series(results, series, output_directory / f"{series.name}.svg")
