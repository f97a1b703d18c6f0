"""Checks how benchmarks/results runs and judges the scenarios of scenarios/suite."""

import copy
import math
import os
import subprocess
from pathlib import Path

import pytest

from runner import (BYTES, ORACLE, ORACLE_PATH, SCENARIO_DIRECTORY, Run, Runner, Workload,
                    extract_figures)
from suite import Plan, load_conditions

RUNNER = Runner(Path(os.environ["BUILD_DIRECTORY"]), job_count=2)
CONDITIONS = {condition.name: condition for condition in load_conditions("suite/*.toml")}


def create_plan(*names, overrides=()):
    return Plan(list(CONDITIONS.values()), "ridgeline", [1, 2], overrides, list(names))


@pytest.fixture(name="passing_report", scope="module")
def create_passing_report():
    workload = Workload("suite/blackout.toml", 5, 300, 1)
    report = RUNNER.execute_run(Run(workload, "ridgeline", ("generator.driving_share=0",)))
    assert report["scored_entry_count"] > 0
    for limit in report["contract"].values():
        limit["is_met"] = True
    return report | {BYTES: 100, "minutes": [{BYTES: 100} for _ in range(60)]}


def test_every_condition_loads_with_its_own_limits():
    assert len(CONDITIONS) == 18
    for condition in CONDITIONS.values():
        report = RUNNER.execute_run(Run(Workload(condition.scenario_name, 10, 1, 1), "ridgeline"))
        contract = condition.document["contract"]
        assert report["contract"][BYTES]["maximum"] == contract["max_bytes_per_radio_minute"]
        assert report["contract"]["foot_radius_p50_m"]["maximum"] == {
            "standard": 60, "hard": 75, "large": 160}[contract["accuracy"]]


@pytest.mark.parametrize("name, control_name",
                         [("blackout", "reference"), ("blackout-2000", "roster-2000")])
def test_a_condition_with_faults_has_a_control_and_no_oracle(name, control_name):
    runs = create_plan(name).list_runs()
    assert {(run.workload.scenario_name, run.protocol) for run in runs} == {
        (f"suite/{name}.toml", "ridgeline"), (f"suite/{control_name}.toml", "ridgeline")}


def test_a_control_without_a_scenario_removes_the_faults():
    plan = Plan([CONDITIONS["blackout"]], "ridgeline", [1], (), [])
    assert [run.overrides for run in plan.list_runs()] == [(), ("fault=[]",)]


def test_the_oracle_ignores_protocol_settings():
    plan = create_plan("reference", overrides=("protocol.deltas=0", "channel.loss=0"))
    assert {run.overrides for run in plan.list_runs() if run.protocol == ORACLE} == {
        ("channel.loss=0",)}


def test_the_runner_reads_the_oracle_total():
    output = subprocess.check_output(
        [RUNNER.build_directory / ORACLE_PATH, SCENARIO_DIRECTORY / "quick.toml", "--set=seed=7"],
        text=True)
    report = RUNNER.execute_run(Run(Workload("quick.toml", 50, 600, 7), ORACLE))
    assert output.endswith(f" B={report[BYTES]}\n")


@pytest.mark.parametrize("edit_report, expected_cells", [
    (lambda report: None, "none | none"),
    # The limit of 125 applies to the mean with the other seed's 100.
    (lambda report: report.update({BYTES: 150}), "none | none"),
    (lambda report: report.update({BYTES: 151}), "none | bytes"),
    (lambda report: report["contract"]["live_share"].update(is_met=False), "none | live_share"),
    (lambda report: report["violations"].update(radius=1), "radius | none"),
    (lambda report: report.update(vanished_entries=1), "vanished | none"),
    (lambda report: report.update(scored_entry_count=0), "none | nothing scored"),
    # The blackout ends with minute 6, so minutes 12 to 21 count.
    (lambda report: report["minutes"][11].update({BYTES: 999}), "none | none"),
    (lambda report: report["minutes"][12].update({BYTES: 299}), "none | none"),
    (lambda report: report["minutes"][21].update({BYTES: 301}), "none | recovery"),
])
def test_one_seed_decides_each_verdict(passing_report, edit_report, expected_cells):
    plan = create_plan("blackout")
    reports = {run: copy.deepcopy(passing_report) for run in plan.list_runs()}
    edit_report(reports[plan.list_protocol_runs(CONDITIONS["blackout"])[1]])
    text = plan.format_results(reports)
    assert text.endswith(f"| {expected_cells} |")
    assert f"**{int(expected_cells == 'none | none')} of 1**" in text


def test_a_null_is_infinite_only_if_it_misses_its_limit(passing_report):
    report = copy.deepcopy(passing_report)
    assert math.isnan(extract_figures(report)["aboard_error_p95_m"])
    report["contract"]["aboard_error_p95_m"]["is_met"] = False
    assert extract_figures(report)["aboard_error_p95_m"] == math.inf
