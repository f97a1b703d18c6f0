#!/usr/bin/python3
"""Simulate all experiments, and rewrite the tables and plots of docs/results.md."""

import argparse
import os
import re
import shlex
import subprocess
from pathlib import Path

import experiments
import plots
import suite
import tables
from runner import (ORACLE_PATH, REPOSITORY_DIRECTORY, SIMULATOR_PATH, Runner, extract_figures,
                    read_cache, write_cache)

PAGE_PATH = REPOSITORY_DIRECTORY / "docs/results.md"
OUTPUT_DIRECTORY = PAGE_PATH.with_suffix("")
CACHE_PATH = OUTPUT_DIRECTORY / "runs.csv"
# For each section that is a table of conditions, its files in scenarios/.
CONDITION_PATTERNS = {"suite": "suite/*.toml", "hardware": "hardware/*.toml",
                      "shift": "lumen-ridge.toml"}
SECTIONS = (*CONDITION_PATTERNS, "comparison")


def replace_region(page: str, name: str, text: str) -> str:
    pattern = f"(?<=<!-- begin {name} -->\n).*?(?=<!-- end {name} -->)"
    page, match_count = re.subn(pattern, lambda _: f"\n{text}\n\n", page, flags=re.DOTALL)
    if match_count != 1:
        raise SystemExit(f"{PAGE_PATH}: expected one region named {name}, found {match_count}")
    return page


def parse_protocols(text: str) -> list[str]:
    names = [name for name in text.split(",") if name]
    if unknown_names := set(names) - set(experiments.PROTOCOLS):
        raise argparse.ArgumentTypeError(f"unknown protocols: {', '.join(sorted(unknown_names))}")
    return names


def write_regions(regions: dict[str, str]) -> None:
    page = PAGE_PATH.read_text(encoding="utf-8")
    for name, text in regions.items():
        page = replace_region(page, name, text)
    PAGE_PATH.write_text(page, encoding="utf-8")


def update_conditions(runner: Runner, section: str, arguments: argparse.Namespace) -> None:
    conditions = suite.load_conditions(CONDITION_PATTERNS[section])
    plan = suite.Plan(
        conditions, arguments.protocol, arguments.seeds, tuple(arguments.set), arguments.conditions)
    if plan.list_selected():
        text = plan.format_results(runner.execute_runs(plan.list_runs()))
        print(text)
        if not arguments.print_only:
            write_regions({section: text})


def update_comparison(runner: Runner, protocols: list[str] | None) -> None:
    runs = experiments.list_runs()
    cache = {} if protocols is None else read_cache(CACHE_PATH)
    reports = runner.execute_runs(
        run for run in runs if run.get_key() not in cache or run.protocol in (protocols or []))
    results = {run: extract_figures(reports[run]) if run in reports else cache[run.get_key()]
               for run in runs}
    write_cache(CACHE_PATH, results)
    write_regions(tables.format_regions(results))
    plots.draw_plots(results, OUTPUT_DIRECTORY)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sections", nargs="+", choices=SECTIONS, default=SECTIONS,
                        help="the parts of the page to run (default: all)")
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY_DIRECTORY / "build")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="simulations at a time")
    group = parser.add_argument_group("sections suite, hardware and shift")
    group.add_argument("--seeds", nargs="+", type=int, default=[101, 102, 103], metavar="SEED")
    group.add_argument("--protocol", default="ridgeline")
    group.add_argument("--print-only", action="store_true",
                       help="leave the page unchanged, and skip the comparison")
    group.add_argument(
        "--conditions", nargs="+", default=[], metavar="NAME",
        choices=[condition.name for pattern in CONDITION_PATTERNS.values()
                 for condition in suite.load_conditions(pattern)],
        help="run only these scenarios; implies --print-only")
    group.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                       help="replace a scenario key; implies --print-only")
    parser.add_argument_group("section comparison").add_argument(
        "--only", type=parse_protocols, metavar="PROTOCOL,...",
        help=f"rerun these protocols, and take the others' runs from {CACHE_PATH.name}")
    arguments = parser.parse_args()
    arguments.print_only |= bool(arguments.conditions or arguments.set)
    if arguments.print_only and set(arguments.sections) == {"comparison"}:
        parser.error("--print-only, --conditions and --set need the section suite, hardware or "
                     "shift")
    for name in (SIMULATOR_PATH, ORACLE_PATH):
        if not (path := arguments.build_directory / name).is_file():
            parser.error(f"{path} does not exist; run make build-tests")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    runner = Runner(arguments.build_directory.resolve(), arguments.jobs)
    try:
        for section in arguments.sections:
            if section in CONDITION_PATTERNS:
                update_conditions(runner, section, arguments)
            elif not arguments.print_only:
                update_comparison(runner, arguments.only)
    except subprocess.CalledProcessError as error:
        raise SystemExit(f"exit status {error.returncode}: "
                         f"{shlex.join(map(str, error.cmd))}") from error


if __name__ == "__main__":
    main()
