"""Tests of `ridgeline compare` and `ridgeline sweep`. RIDGELINE is the path of the executable."""

import csv
import io
import json
import os
import subprocess

import pytest

SCENARIO_TEXT = """duration_s = 240
[generator]
radio_count = 12
length_m = 3000
width_m = 1000
crew_size = 2
"""


@pytest.fixture
def run_command(tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO_TEXT)

    def run_ridgeline(command, *arguments):
        return subprocess.run(
            [os.environ["RIDGELINE"], command, "scenario.toml", *arguments],
            cwd=tmp_path, capture_output=True, text=True, check=False)

    return run_ridgeline


def read_rows(text):
    return list(csv.DictReader(io.StringIO(text)))


def test_sweep_runs_each_combination_in_order_at_any_thread_count(run_command):
    arguments = ["--vary", "channel.loss=0:0.2:0.2", "--vary", "seed=3,4"]
    arguments += ["--protocols", "flood,meshtastic"]
    serial = run_command("sweep", *arguments, "--threads", "1")
    assert serial.returncode == 0, serial.stderr
    assert [(row["channel.loss"], row["seed"], row["protocol"])
            for row in read_rows(serial.stdout)] == [
        (loss, seed, protocol)
        for loss in ("0", "0.2") for seed in ("3", "4") for protocol in ("flood", "meshtastic")]
    assert run_command("sweep", *arguments, "--threads", "4").stdout == serial.stdout


def test_sweep_row_equals_simulate_report(run_command, tmp_path):
    shared = ["--protocol", "flood", "--seed", "5"]
    run_command("sweep", *shared, "--vary", "protocol.period_s=7", "--output", "new/sweep.csv")
    run_command("simulate", *shared, "--set", "protocol.period_s=7", "--report", "report.json")
    [row] = read_rows((tmp_path / "new/sweep.csv").read_text())
    report = json.loads((tmp_path / "report.json").read_text())
    assert float(row["bytes_per_radio_minute"]) == pytest.approx(report["bytes_per_radio_minute"])
    assert float(row["foot_radius_p50_m"]) == pytest.approx(report["accuracy"]["foot_radius_p50_m"])


def test_sweep_quotes_array_values_and_distinguishes_infinite_from_missing(run_command):
    result = run_command("sweep", "--protocols", "flood", "--vary", "radio.tx_power_dbm=[30,20]",
                         "--set", "protocol.period_s=3600", "--vary", "duration_s=10,240")
    unscored, stale = read_rows(result.stdout)
    assert unscored["radio.tx_power_dbm"] == "[30,20]"
    assert (unscored["foot_error_p95_m"], stale["foot_error_p95_m"]) == ("", "inf")


def test_pairs_above_30_percent_loss_are_scored_only_on_request(run_command):
    result = run_command("sweep", "--protocols", "flood", "--set", "channel.loss=0.4",
                         "--vary", "channel.max_scored_loss=0.3,0.4")
    assert [float(row["scored_share"]) > 0 for row in read_rows(result.stdout)] == [False, True]


@pytest.mark.parametrize("axes, expected_text", [
    (["channel.loss=0.1,1.5"], "1.5"),
    (["channel.max_scored_loss=0.29"], "max_scored_loss"),
    (["channel.los=0.1"], "los"),
    (["protocol.period_s=10,0"], "period_s"),
    (["protocol.power_index=0,7"], "power_index"),
    (["seed=1", "seed=2"], "varied twice"),
    (["seed=1:1000", "duration_s=1:1000"], "exceeds the limit"),
])
def test_sweep_refuses_bad_input_and_keeps_existing_output(
        run_command, tmp_path, axes, expected_text):
    (tmp_path / "sweep.csv").write_text("earlier results")
    result = run_command("sweep", "--protocols", "flood", "--output", "sweep.csv",
                         *(f"--vary={axis}" for axis in axes))
    assert result.returncode == 2
    assert expected_text in result.stderr
    assert (tmp_path / "sweep.csv").read_text() == "earlier results"


def test_compare_prints_one_column_per_protocol_and_writes_reports(run_command, tmp_path):
    result = run_command("compare", "--protocols", "flood,meshtastic", "--report", "compare.json")
    reports = json.loads((tmp_path / "compare.json").read_text())
    header, *rows = (line.split() for line in result.stdout.splitlines())
    assert header == ["flood", "meshtastic", "(model)"]
    assert ["bytes_per_radio_minute",
            *(f"{report['bytes_per_radio_minute']:.1f}" for report in reports.values())] in rows


@pytest.mark.parametrize("protocol, expected_status", [("flood", 0), ("ridgeline", 1)])
def test_violations_set_the_exit_status_unless_the_protocol_is_a_baseline(
        run_command, protocol, expected_status):
    # The base load alone empties this battery, whatever the protocol does.
    result = run_command("sweep", "--protocols", protocol, "--vary", "budget.initial_charge=0.0005")
    assert int(read_rows(result.stdout)[0]["energy_violations"]) > 0
    assert {"vanished_violations", "emergency_violations"} <= read_rows(result.stdout)[0].keys()
    assert result.returncode == expected_status
