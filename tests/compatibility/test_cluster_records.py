"""The cluster records of released commits give the results that those commits gave."""

import json
import os
import subprocess
import tarfile
from pathlib import Path

import pytest

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
# The offset of the version in a record file, after the first block's length and checksum.
VERSION_OFFSET = 8


def select_known_keys(value, expected):
    """Return `value` without the object keys that `expected` lacks, at any depth."""
    if isinstance(expected, dict):
        return {key: select_known_keys(value[key], expected[key]) for key in expected}
    if isinstance(expected, list):
        return [select_known_keys(*pair) for pair in zip(value, expected, strict=True)]
    return value


@pytest.mark.parametrize("name, record_version, options", [
    ("d20fe9f", 2, []),
    ("fe364f0", 3, []),
    ("81be83c", 4, []),
    ("version-5", 5, []),
    ("013f003", 5, []),
    ("version-6", 6, []),
    ("6805f4c", 6, []),
    ("fe364f0-long-shift", 3, ["--set=budget.shift_s=86400", "--set=duration_s=60"]),
    ("f511c51-ridgeline", 6, ["--set=protocol.deputies=1", "--set=protocol.relay_selection=0"]),
    ("f511c51-coded", 6, ["--protocol=coded"]),
    ("f511c51-slotted", 6, [
        f"--set=protocol.slotted.{setting}"
        for setting in ("cycle_s=4", "shard_count=5", "error_bound_m=25", "uplink_retry=0")]),
])
def test_records_of_a_released_commit_score_as_they_did(tmp_path, name, record_version, options):
    with tarfile.open(FIXTURE_DIRECTORY / f"cluster-{name}.tar.xz") as archive:
        archive.extractall(tmp_path)
    (record_path,) = (tmp_path / "records").glob("*.records")
    assert record_path.read_bytes()[VERSION_OFFSET] == record_version

    output_directory, expected_directory = tmp_path / "output", tmp_path / "expected"
    output_directory.mkdir()
    subprocess.run(
        [os.environ["RIDGELINE"], "cluster", FIXTURE_DIRECTORY / "scenario.toml", "--score-only",
         "--work-directory", tmp_path, "--report", output_directory / "report.json",
         "--record", output_directory, "--observers=0,1,2", *options],
        check=True, timeout=300)

    for file_name in ("views.csv", "frames.csv", "events.csv"):
        assert (output_directory / file_name).read_text() == (
            expected_directory / file_name).read_text()
    report = json.loads((output_directory / "report.json").read_text())
    expected_report = json.loads((expected_directory / "report.json").read_text())
    assert select_known_keys(report, expected_report) == expected_report


def test_summaries_and_results_of_two_hosts_score_as_they_did(tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / "cluster-version-7.tar.xz") as archive:
        archive.extractall(tmp_path)
    subprocess.run(
        [os.environ["RIDGELINE"], "cluster", FIXTURE_DIRECTORY / "scenario.toml", "--score-only",
         "--work-directory", tmp_path, "--report", tmp_path / "report.json",
         "--hosts=127.0.0.1:7500,127.0.0.1:7501", "--host-index=0",
         "--key-file", FIXTURE_DIRECTORY / "test.key"],
        check=True, timeout=300)
    report = json.loads((tmp_path / "report.json").read_text())
    expected_report = json.loads((tmp_path / "expected/report.json").read_text())
    assert select_known_keys(report, expected_report) == expected_report


def test_old_records_are_not_checked_against_new_scenario_defaults(tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / "cluster-fe364f0-projected-grid.tar.xz") as archive:
        archive.extractall(tmp_path)
    subprocess.run(
        [os.environ["RIDGELINE"], "cluster", "scenario.toml", "--score-only",
         "--work-directory=run"],
        cwd=tmp_path, check=True, timeout=300)
