"""Formats the Markdown tables of docs/results.md."""

import math
from collections.abc import Iterable

import experiments
from runner import BYTES, Figures, Run

Results = dict[Run, Figures]

# Title and format of each figure.
COLUMNS = {
    BYTES: ("B/radio/min", ",.1f"),
    "live_share": ("Live", ".2%"),
    "foot_error_p95_m": ("Foot error p95 (m)", ",.1f"),
    "foot_radius_p50_m": ("Foot radius p50 (m)", ",.0f"),
    "foot_radius_p95_m": ("Foot radius p95 (m)", ",.0f"),
    "aboard_error_p95_m": ("Aboard error p95 (m)", ",.0f"),
    "accuracy_limits_missed": ("Accuracy limits missed", ".0f"),
}
TITLES = [*(title for title, _ in COLUMNS.values()), "Promises broken"]


def get_label(protocol: str) -> str:
    return "meshtastic (model)" if protocol == "meshtastic" else protocol


def format_figure(figures: Figures, name: str) -> str:
    value = figures[name]
    return "-" if math.isnan(value) else "∞" if math.isinf(value) else f"{value:{COLUMNS[name][1]}}"


def list_broken_promises(figures: Figures) -> list[str]:
    return [name.removesuffix("_violations") for name, count in figures.items()
            if name.endswith("_violations") and count > 0]


def format_cells(figures: Figures) -> list[str]:
    return [*(format_figure(figures, name) for name in COLUMNS),
            ", ".join(list_broken_promises(figures)) or "none"]


def format_table(titles: list[str], rows: Iterable[list[str]]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in [titles, ["---"] * len(titles), *rows])


def fold_table(table: str) -> str:
    return f"<details><summary>Figures</summary>\n\n{table}\n\n</details>"


def select_cheapest_run(results: Results, protocol: str) -> Run:
    """Return the run with the fewest bytes among those that miss the fewest limits."""
    runs = [experiments.DEFAULT_RUNS[protocol], *experiments.INTERVAL_RUNS[protocol].values()]
    return min(runs, key=lambda run: (results[run]["accuracy_limits_missed"], results[run][BYTES]))


def format_comparison(results: Results) -> str:
    default, tuned = experiments.DEFAULT_RUNS, experiments.TUNED_RUNS
    runs = [default["ridgeline"], select_cheapest_run(results, "full-fix"),
            tuned["meshtastic"], default["meshtastic"], tuned["dead-reckoning"],
            tuned["flood"], default["flood"]]
    return format_table(["Protocol", "Settings", "Bytes ratio", *TITLES], (
        [get_label(run.protocol),
         ", ".join(f"`{text.removeprefix('protocol.')}`" for text in run.overrides) or "default",
         f"{results[run][BYTES] / results[runs[0]][BYTES]:.2f}", *format_cells(results[run])]
        for run in runs))


def format_intervals(results: Results) -> str:
    return fold_table(format_table(["Protocol", "Interval (s)", *TITLES], (
        [get_label(protocol), str(interval_s), *format_cells(results[run])]
        for protocol, runs in experiments.INTERVAL_RUNS.items()
        for interval_s, run in runs.items())))


def format_series(results: Results, series: experiments.Series) -> str:
    return fold_table(format_table([series.parameter_label, "Protocol", *TITLES], (
        [f"{value:,}", get_label(run.protocol), *format_cells(results[run])]
        for value, runs in series.runs.items() for run in runs)))


def format_ablation(results: Results) -> str:
    default_bytes = results[experiments.ABLATION_RUNS["nothing"]][BYTES]
    return format_table(["Switched off", "Added bytes", *TITLES], (
        [name, f"{results[run][BYTES] / default_bytes - 1:+.0%}", *format_cells(results[run])]
        for name, run in experiments.ABLATION_RUNS.items()))


def format_failures(results: Results) -> str:
    promises = ("authenticity", "radius", "staleness")
    return format_table(["Condition", "Protocol", *(f"`{name}`" for name in promises)], (
        [condition, run.protocol,
         *(f"{results[run][f'{name}_violations']:,.0f}" for name in promises)]
        for condition, runs in experiments.FAILURE_RUNS.items() for run in runs))


def format_regions(results: Results) -> dict[str, str]:
    """Return the text of each generated region of the page, by name."""
    return {
        "comparison": format_comparison(results),
        "interval": format_intervals(results),
        "ablation": format_ablation(results),
        "failures": format_failures(results),
    } | {series.name: format_series(results, series) for series in experiments.SERIES}
