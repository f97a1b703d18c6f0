"""A host that repeats its command continues the run."""

import signal
import time

from conftest import (
    RADIO_COUNT,
    find_free_ports,
    finish_command,
    kill_command,
    read_map_address,
    wait_until,
)


def test_rejoin_without_the_disk_is_a_storage_loss(incident):
    incident.write_scenario(duration_s=30)
    ports = find_free_ports(2)
    first_command = incident.start_host(ports, 0, "--work-directory=run", "--record=record")
    second_command = incident.start_host(ports, 1)
    wait_until(lambda: incident.get_record_bytes("run", 1) > 2000)
    kill_command(second_command)
    wait_until(lambda: not incident.find_processes("--host-index", "1"))
    for command in (first_command, incident.start_host(ports, 1)):
        exit_status, output = finish_command(command)
        assert exit_status == 0, output
    assert [
        row["radio"] for row in incident.read_rows("events.csv") if row["event"] == "storage_lost"
    ] == ["1", "3", "5"]


def test_most_hosts_resume_the_run_without_the_first_host(incident):
    ports = find_free_ports(3)
    for indices in ([0, 1, 2], [1, 2]):
        commands = [
            incident.start_host(ports, index, f"--work-directory=host-{index}", "--duration-s=90")
            for index in indices]
        for command in commands:
            read_map_address(command)
        for command in commands:
            kill_command(command)
        wait_until(lambda: not incident.find_processes())


def test_first_host_without_its_disk_resumes_with_its_checkpoints(incident):
    ports = find_free_ports(3)

    def start_hosts():
        commands = [incident.start_host(ports, 0)] + [
            incident.start_host(ports, index, f"--work-directory=host-{index}") for index in (1, 2)]
        for command in commands:
            read_map_address(command)
        return commands

    commands = start_hosts()
    wait_until(lambda: incident.get_record_bytes("host-1", 0) > 3000)
    for command in commands:
        kill_command(command)
    wait_until(lambda: not incident.find_processes())
    start_hosts()
    assert incident.find_processes("--checkpoint=0 ")


def test_rejoin_keeps_the_radio_that_a_busiest_fault_selected(incident):
    # Radio 0 is not running at first, so it has the least traffic.
    incident.write_scenario(duration_s=600, faults=[
        {"kind": "crash", "at_s": 0, "duration_s": 9.9, "radios": [0]},
        {"kind": "gnss_jump", "at_s": 10, "busiest": 1, "east_m": 300, "north_m": 0}])
    arguments = "--work-directory=run", "--protocol=flood", "--transmit-lead-ms=200"

    def get_recorded_s():
        incident.run_command(*arguments, "--score-only", "--report=report.json")
        has_report = (incident.directory / "report.json").exists()
        return incident.read_report()["duration_s"] if has_report else 0

    for _ in range(2):
        command = incident.start_command(*arguments)
        read_map_address(command)
        end_s = get_recorded_s() + 12
        wait_until(lambda: get_recorded_s() >= end_s)
        kill_command(command)
        wait_until(lambda: not incident.find_processes())
    assert incident.read_report()["violations"]["authenticity"] == 0


def test_rejoin_with_another_key_is_refused_and_leaves_the_run_intact(incident):
    arguments = "--work-directory=run", "--key-file=incident.key"
    command = incident.start_command(*arguments)
    read_map_address(command)
    kill_command(command)
    wait_until(lambda: not incident.find_processes())
    exit_status, output = incident.run_command(arguments[0])
    assert exit_status == 2 and "holds a run with another key" in output
    command = incident.start_command(*arguments)
    read_map_address(command)
    kill_command(command)
    wait_until(lambda: not incident.find_processes())
    (incident.directory / "run/records/key.fingerprint").write_text("")
    read_map_address(incident.start_command(*arguments))


def test_hosts_with_different_transmit_leads_do_not_start(incident):
    ports = find_free_ports(2)
    hosts = ",".join(f"127.0.0.1:{port}" for port in ports)
    incident.start_host(ports, 0)
    exit_status, output = incident.run_command(
        f"--hosts={hosts}", "--host-index=1", "--key-file=incident.key", "--transmit-lead-ms=30",
        "--join-timeout-s=10")
    assert exit_status == 2 and "did not answer" in output


def test_medium_waits_for_its_peers_although_the_run_has_ended_by_its_wall_clock(incident):
    hosts = ",".join(f"127.0.0.1:{port}" for port in find_free_ports(2))
    exit_status, output = finish_command(incident.start_command(
        f"--hosts={hosts}", "--host-index=1", "--key-file=incident.key", "--port=0",
        "--incident-start=2020-01-01T00:00:00Z", "--join-timeout-s=1", subcommand="medium"))
    assert exit_status == 2 and "did not answer" in output


def test_frames_sent_while_the_command_was_stopped_are_recorded(incident):
    arguments = "--work-directory=run", "--protocol=flood", "--transmit-lead-ms=200"
    command = incident.start_command(*arguments)
    read_map_address(command)
    wait_until(lambda: incident.get_record_bytes("run") > 3000)
    command.send_signal(signal.SIGSTOP)
    time.sleep(15)
    assert len(incident.find_processes()) == RADIO_COUNT + 2
    kill_command(command)
    wait_until(lambda: not incident.find_processes())
    incident.run_command(*arguments, "--score-only", "--report=report.json")
    stop_s = incident.read_report()["duration_s"]

    command = incident.start_command(*arguments)
    read_map_address(command)
    kill_command(command)
    incident.run_command(*arguments, "--score-only", "--record=record", "--report=report.json")
    rejoin_s = max(
        outage["end_s"] or 0 for outage in incident.read_report()["cluster"]["host_outages"])
    assert any(
        stop_s + 3 < float(row["time_s"]) < rejoin_s for row in incident.read_rows("frames.csv"))
