"""Runs `ridgeline simulate` as a user does. RIDGELINE is the path of the executable."""

import csv
import json
import os
import pty
import subprocess

import pytest

SCENARIO = """
duration_s = 200
tracks = "tracks.csv"

[[fault]]
at_s = 50.5
kind = "crash"
radios = [2]
duration_s = 10
storage = "empty"
"""
TRACKS = "time_s,radio,east_m,north_m,aboard\n0,0,0,0,0\n0,1,500,0,0\n0,2,0,500,0\n100,2,0,700,0\n"


@pytest.fixture
def simulate(tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    (tmp_path / "tracks.csv").write_text(TRACKS)

    def run(*arguments, stderr=subprocess.PIPE):
        command = [os.environ["RIDGELINE"], "simulate", *arguments]
        return subprocess.run(
            command, cwd=tmp_path, stdout=subprocess.PIPE, stderr=stderr, text=True, check=False
        )

    return run


def read_rows(path):
    with path.open() as file:
        return list(csv.DictReader(file))


def test_report_and_records_agree(simulate, tmp_path):
    result = simulate(
        "--record", "out/records", "--observers", "0,2", "scenario.toml",
        "--report", "out/report.json",
    )
    assert (result.returncode, result.stderr) == (0, "")
    report = json.loads((tmp_path / "out/report.json").read_text())
    assert (report["radio_count"], report["duration_s"]) == (3, 200)

    frames = read_rows(tmp_path / "out/records/frames.csv")
    sent_bytes = sum(int(frame["bytes"]) for frame in frames)
    assert sent_bytes > 0
    assert report["bytes_per_radio_minute"] == pytest.approx(sent_bytes / 3 / (200 / 60), abs=0.01)

    events = read_rows(tmp_path / "out/records/events.csv")
    assert [(float(row["time_s"]), row["event"]) for row in events if row["radio"] == "2"] == [
        (0, "boot"), (50.5, "crash"), (50.5, "storage_lost"), (60.5, "boot"),
    ]
    views = read_rows(tmp_path / "out/records/views.csv")
    assert sum(row["observer"] == "0" for row in views) == 2 * 201
    assert sum(row["observer"] == "2" for row in views) == 2 * 191


def test_options_replace_scenario_keys(simulate, tmp_path):
    simulate(
        "--set", "channel.loss=1", "scenario.toml", "--seed", "9", "--duration-s", "150",
        "--protocol", "flood", "--report", "report.json",
    )
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["seed"], report["duration_s"], report["scored_share"]) == (9, 150, 0)


def test_run_that_outlasts_the_batteries_violates_the_energy_promise(simulate, tmp_path):
    (tmp_path / "long.toml").write_text("duration_s = 100800\n[generator]\nradio_count = 2\n")
    result = simulate("long.toml", "--record", "record")
    assert result.returncode == 1
    assert "the battery is empty" in result.stdout
    events = [line.split(",") for line in (tmp_path / "record/events.csv").read_text().split()]
    crash_times_s = [float(time_s) for time_s, _, event in events if event == "crash"]
    # Listening alone empties the battery after 75,429 s.
    assert len(crash_times_s) == 2
    assert all(70_000 < time_s <= 75_429 for time_s in crash_times_s)
    last_frame = (tmp_path / "record/frames.csv").read_text().split()[-1]
    assert float(last_frame.split(",")[0]) <= max(crash_times_s)


def test_partial_initial_charge_keeps_the_promises(simulate):
    assert simulate("scenario.toml", "--set", "budget.initial_charge=0.5").returncode == 0


@pytest.mark.parametrize("setting, remedy", [
    ("radio.bitrate_bps=100", "raise battery_wh or radio.bitrate_bps,"),
    ("gnss.first_fix_s=106", "lower gnss.first_fix_s to at most 105\n"),
    ("protocol.shard_count=32", "lower protocol.cycle_s or protocol.shard_count"),
    ("budget.airtime=0.0001", "raise budget.airtime to at least 0.0011,"),
    ("budget.airtime=0.001", "raise budget.airtime to at least 0.0011,"),
])
def test_setting_that_cannot_work_is_refused_with_its_remedy(simulate, setting, remedy):
    result = simulate("scenario.toml", "--set", setting)
    assert result.returncode == 2
    assert remedy in result.stderr


@pytest.mark.parametrize("setting, remedy", [
    ("radio.bitrate_bps=100", "raise radio.bitrate_bps = 100,"),
    ("gnss.time_error_us=100000", "gnss.time_error_us = 100000"),
])
def test_round_that_is_too_long_for_the_roster_is_refused(simulate, tmp_path, setting, remedy):
    (tmp_path / "roster.toml").write_text("duration_s = 200\n[generator]\nradio_count = 100\n")
    result = simulate("roster.toml", "--set", setting)
    assert result.returncode == 2
    assert remedy in result.stderr


@pytest.mark.parametrize("setting", ["radio.bitrate_bps=400", "gnss.time_error_us=100000"])
def test_few_radios_keep_the_promises_with_long_slots(simulate, setting):
    assert simulate("scenario.toml", "--set", setting).returncode == 0


@pytest.mark.parametrize("setting", ["gnss.first_fix_s=105", "budget.airtime=0.0011"])
def test_value_that_a_remedy_names_is_accepted(simulate, setting):
    assert simulate("scenario.toml", "--set", setting).returncode in (0, 1)


def test_violated_promise_gives_exit_status_1(simulate):
    result = simulate("scenario.toml", "--protocol", "flood", "--set=budget.initial_charge=0.0005")
    assert result.returncode == 1
    assert "energy: seed=1" in result.stdout


def test_vanished_entry_gives_exit_status_1(simulate, tmp_path):
    (tmp_path / "scenario.toml").write_text(
        SCENARIO + '[[fault]]\nat_s = 45\nkind = "crash"\nradios = [1]\n[gnss]\nfirst_fix_s = 1\n')
    result = simulate("scenario.toml", "--protocol=flood", "--report=report.json")
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["vanished_entries"] == 1 and not any(report["violations"].values())
    assert result.returncode == 1 and "all kept" not in result.stdout


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["missing.toml"], "missing.toml"),
        (["scenario.toml", "--protocol", "pigeon"], "pigeon"),
        (["scenario.toml", "--threads", "0"], "--threads"),
        (["scenario.toml", "--seed", "-1"], "seed"),
        (["scenario.toml", "--set", "channel.los=0.1"], "los"),
        (["scenario.toml", "--transmit-lead-ms", "nan"], "--transmit-lead-ms"),
        (["scenario.toml", "--observers", "1"], "--record"),
        (["scenario.toml", "--record", "out", "--observers", "0,3"], "radio 3"),
        (["scenario.toml", "--record", "out", "--observers", "65536"], "65536"),
        (["scenario.toml", "--record", "tracks.csv"], "tracks.csv"),
        (["scenario.toml", "--report", "."], "Is a directory"),
    ],
)
def test_bad_input_gives_exit_status_2_before_the_run(simulate, arguments, expected_message):
    result = simulate(*arguments)
    assert (result.returncode, result.stdout) == (2, "")
    assert expected_message in result.stderr


def test_progress_bar_is_drawn_and_erased_on_a_terminal(simulate):
    controller, terminal = pty.openpty()
    with open(controller, "rb", buffering=0) as screen, open(terminal, "wb") as stderr:
        simulate("scenario.toml", "--duration-s", "5", stderr=stderr)
        stderr.write(b"end")
        stderr.flush()
        output = b""
        while not output.endswith(b"end"):
            output += screen.read(4096)
    assert b"0 of 5 s simulated" in output
    assert output.endswith(b"\r\x1b[Kend")


@pytest.mark.parametrize(
    "options",
    [
        ["--report=scenario.toml"],
        ["--report=new/../tracks.csv"],
        ["--html=./scenario.toml"],
        ["--report=result", "--html=./result"],
        ["--report=record/events.csv", "--record=record"],
    ],
)
def test_output_never_replaces_an_input_or_another_output(simulate, tmp_path, options):
    process = simulate("scenario.toml", *options)
    assert process.returncode == 2 and "already uses that file" in process.stderr
    assert (tmp_path / "scenario.toml").read_text() == SCENARIO
    assert (tmp_path / "tracks.csv").read_text() == TRACKS


def test_fuzz_runs_the_named_protocol_and_simulate_reproduces_its_failure(simulate, tmp_path):
    def run_fuzz(*arguments):
        command = [os.environ["RIDGELINE"], "fuzz", "--first-seed=3", "--seed-count=1", *arguments]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)

    assert run_fuzz().returncode == 0
    assert run_fuzz("--protocol=unknown").returncode == 2
    result = run_fuzz("--protocol=meshtastic")
    assert result.returncode == 1
    assert "radios: 1 of 1 seeds failed" in result.stdout
    reproduced = simulate("fuzz-failures/seed-3/scenario.toml", "--protocol=meshtastic")
    assert result.stdout.split(" (count=")[0] in reproduced.stdout
