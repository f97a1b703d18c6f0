"""Interruption, process failures and bad input of `cluster` and `medium`."""

import json
import os
import signal
import socket
import subprocess
import time
import urllib.request

import pytest
from conftest import (
    PROGRAM,
    RADIO_COUNT,
    TIMEOUT_S,
    find_free_ports,
    finish_command,
    read_map_address,
    wait_until,
)


def read_json(url):
    with urllib.request.urlopen(url) as response:
        return json.load(response)


def test_interrupt_leaves_no_process_and_no_directory(incident):
    command = incident.start_command()
    assert len(read_json(read_map_address(command) + "api/view")["entries"]) == RADIO_COUNT
    command.send_signal(signal.SIGINT)
    assert finish_command(command)[0] == 130
    assert not incident.find_processes()
    assert not list(incident.directory.glob("ridgeline-*"))


def test_interrupt_right_after_the_start_leaves_no_directory(incident):
    for delay_us in range(0, 2000, 20):
        command = incident.start_command()
        while not list(incident.directory.glob("ridgeline-*")):
            assert command.poll() is None
        time.sleep(delay_us / 1e6)
        command.send_signal(signal.SIGINT)
        assert finish_command(command)[0] == 130
        assert not list(incident.directory.glob("ridgeline-*"))


def test_interrupt_after_the_last_second_leaves_no_directory(incident):
    incident.write_scenario(duration_s=5)
    hosts = ",".join(f"127.0.0.1:{port}" for port in find_free_ports(2))
    command, lost_command = (
        incident.start_command(
            f"--hosts={hosts}", f"--host-index={index}", "--key-file=incident.key", option
        )
        for index, option in enumerate(["--merge-timeout-s=600", "--work-directory=lost"])
    )
    read_map_address(command)
    lost_command.kill()
    finish_command(lost_command)
    # The medium has ended, and the launcher waits for the lost host's records.
    wait_until(lambda: incident.find_processes().keys() == {command.pid})
    assert list(incident.directory.glob("ridgeline-*"))
    command.send_signal(signal.SIGINT)
    assert finish_command(command)[0] == 130
    assert not list(incident.directory.glob("ridgeline-*"))


def test_map_has_the_roster_of_a_generated_scenario(incident):
    incident.scenario_path.write_text("duration_s = 600\n[generator]\nradio_count = 6\n")
    command = incident.start_command()
    roster = read_json(read_map_address(command) + "api/incident")["roster"]
    assert len(roster) == 6
    assert all(entry["crew"] and not entry["name"].startswith("Radio ") for entry in roster)


def test_first_radio_sends_cot_and_its_manual_emergency_is_no_wrong_flag(incident):
    incident.write_scenario(duration_s=60)
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind(("127.0.0.1", *find_free_ports(1)))
        receiver.settimeout(60)
        command = incident.start_command(
            f"--cot=udp://127.0.0.1:{receiver.getsockname()[1]}", "--report=report.json"
        )
        address = read_map_address(command)
        urllib.request.urlopen(urllib.request.Request(address + "api/emergency", method="PUT"))
        wait_until(lambda: read_json(address + "api/view")["entries"][0]["emergency"])
        assert b"<event" in receiver.recv(2000)
        assert len(incident.find_processes("--cot", "udp")) == 1
    finish_command(command)
    assert incident.read_report()["emergency"]["wrong_flag_count"] == 0


def test_baseline_senses_the_carrier_through_the_medium(incident):
    incident.write_scenario(duration_s=30)
    exit_status, output = incident.run_command(
        "--protocol=flood", "--transmit-lead-ms=200", "--report=report.json"
    )
    assert exit_status == 0, output
    # Without replies the channel would count as busy, and no radio would transmit.
    cluster = incident.read_report()["cluster"]
    assert sum(cluster["latency_histograms"]["carrier"]) > 0
    assert cluster["modelled_outcomes"]["received"] > 0


def test_killed_launcher_leaves_no_process_even_a_stopped_one(incident):
    incident.write_scenario(600, [{"at_s": 1, "kind": "pause", "radios": [0]}])
    command = incident.start_command()
    wait_until(lambda: "T" in incident.find_radio(0).values())
    assert len(incident.find_processes()) == RADIO_COUNT + 2
    command.kill()
    finish_command(command)
    wait_until(lambda: not incident.find_processes())


def test_radio_that_dies_by_itself_fails_the_run(incident):
    incident.write_scenario(duration_s=10)
    command = incident.start_command("--report=report.json")
    (process_id,) = wait_until(lambda: incident.find_radio(5))
    os.kill(process_id, signal.SIGKILL)
    exit_status, output = finish_command(command)
    assert exit_status == 3 and "radio 5 ended with status 137" in output
    assert incident.read_report()["cluster"]["unexpected_exit_count"] == 1


def test_medium_counts_datagrams_from_outside_the_deployment(incident):
    incident.write_scenario(duration_s=5)
    # An automatically assigned port can get the datagrams of other tests to its previous owner.
    (port,) = find_free_ports(1)
    command = incident.start_command(
        f"--port={port}", "--key-file=incident.key", subcommand="medium")
    assert f"127.0.0.1:{port} " in command.stderr.readline()
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for size in (0, 40, 3000):
            sender.sendto(bytes(size), ("127.0.0.1", port))
    counters, log = command.communicate(timeout=TIMEOUT_S)
    assert command.returncode == 0
    assert json.loads(counters)["transport_drops"]["foreign_datagram"] == 3
    assert log.count("refused a datagram from 127.0.0.1:") == 1


def test_medium_refuses_a_scenario_that_has_already_ended(incident):
    exit_status, output = finish_command(
        incident.start_command(
            "--port=0", "--key-file=incident.key", "--incident-start=2020-01-01T00:00:00Z",
            subcommand="medium",
        )
    )
    assert exit_status == 2 and "duration_s=600 has already ended" in output


def test_absent_temporary_directory_is_named(incident):
    result = subprocess.run(
        [PROGRAM, "cluster", incident.scenario_path],
        env={**os.environ, "TMPDIR": str(incident.directory / "absent")},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
    )
    assert result.returncode == 2 and "cannot use TMPDIR: No such file" in result.stderr


def test_absent_host_is_named(incident):
    own_host, absent_host = (f"127.0.0.1:{port}" for port in find_free_ports(2))
    exit_status, output = incident.run_command(
        f"--hosts={own_host},{absent_host}", "--host-index=0", "--key-file=incident.key",
        "--join-timeout-s=1",
    )
    assert exit_status == 2 and f"did not answer: [{absent_host}]" in output


@pytest.mark.parametrize(
    "arguments, expected_text",
    [
        ("--hosts=127.0.0.1:1,127.0.0.1:2 --host-index=0", "--key-file"),
        ("--hosts=127.0.0.1:1,127.0.0.1:2 --key-file=incident.key", "--host-index"),
        ("--hosts=127.0.0.1:1 --host-index=1 --key-file=incident.key", "--host-index: 1"),
        ("--hosts=127.0.0.1 --host-index=0 --key-file=incident.key", "HOST:PORT"),
        ("--hosts=127.0.0.1:1,127.0.0.1:1 --host-index=0 --key-file=incident.key", "listed more"),
        ("--transmit-lead-ms=nan", "nan is not a number"),
        ("--key-file=tracks.csv", "tracks.csv"),
        ("--work-directory=tracks.csv", "cannot create tracks.csv"),
        ("--work-directory=empty --score-only", "holds no second"),
        ("--record=record --observers=6", "radio 6 does not exist"),
    ],
)
def test_bad_input_is_named(incident, arguments, expected_text):
    exit_status, output = incident.run_command(*arguments.split())
    assert exit_status == 2 and expected_text in output
