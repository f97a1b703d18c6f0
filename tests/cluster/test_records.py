"""Records that are incomplete, corrupt or from another run never give a passing report."""

import signal
import time

from conftest import find_free_ports, finish_command, kill_command, read_map_address, wait_until


def test_interrupted_run_never_passes(incident):
    incident.write_scenario(duration_s=10)
    command = incident.start_command("--work-directory=run")
    read_map_address(command)
    record_bytes = incident.get_record_bytes("run")
    wait_until(lambda: incident.get_record_bytes("run") > record_bytes + 2000)
    command.send_signal(signal.SIGINT)
    assert finish_command(command)[0] == 130
    time.sleep(10)
    exit_status, output = incident.run_command("--work-directory=run")
    assert exit_status == 2 and "the run ended at 10 s" in output
    exit_status, output = incident.run_command("--work-directory=run", "--score-only")
    assert exit_status == 3 and "FAILED: the records end at" in output and "all kept" not in output


def test_score_only_uses_the_recorded_protocol_and_refuses_corruption(incident):
    incident.write_scenario(duration_s=5)
    assert incident.run_command("--work-directory=run", "--protocol=full-fix")[0] == 0
    arguments = "--work-directory=run", "--score-only", "--report=report.json"
    assert incident.run_command(*arguments)[0] == 0
    assert incident.read_report()["protocol"] == "full-fix"
    exit_status, output = incident.run_command(*arguments, "--protocol=ridgeline")
    assert exit_status == 2 and "--protocol full-fix" in output
    (path,) = incident.directory.glob("run/records/*.records")
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    exit_status, output = incident.run_command(*arguments)
    assert exit_status == 2 and f"{path.name} is corrupt at offset" in output


def write_grid(incident, elevation_m):
    (incident.directory / "grid.asc").write_text(
        "ncols 2\nnrows 2\nxllcorner -5000\nyllcorner -5000\ncellsize 5000\n"
        f"0 0\n0 {elevation_m}\n")


def test_score_only_refuses_another_elevation_grid(incident):
    arguments = "--work-directory=run", "--duration-s=3", "--set=terrain.grid=grid.asc"
    write_grid(incident, 0)
    assert incident.run_command(*arguments)[0] == 0
    write_grid(incident, 300)
    exit_status, output = incident.run_command(*arguments, "--score-only")
    assert exit_status == 2 and "another elevation grid" in output


def test_run_keeps_the_scenario_that_it_started_with(incident):
    incident.write_scenario(10, [{"at_s": 5, "kind": "crash", "radios": [1], "duration_s": 1}])
    command = incident.start_command("--report=report.json")
    read_map_address(command)
    incident.scenario_path.write_text("duration_s = ")
    exit_status, output = finish_command(command)
    assert exit_status == 0, output
    assert incident.read_report()["duration_s"] == 10


def test_refused_command_leaves_the_scenario_of_the_run(incident):
    command = incident.start_command("--work-directory=run")
    read_map_address(command)
    expected_text = incident.scenario_path.read_text()
    incident.write_scenario(duration_s=7)
    exit_status, output = incident.run_command("--work-directory=run")
    assert exit_status == 2 and "in use by another cluster command" in output
    assert (incident.directory / "run/records/scenario.copy").read_text() == expected_text


def check_restart_after_removal(incident, key, file_name):
    incident.write_scenario(20, [{"at_s": 10, "kind": "crash", "radios": [1], "duration_s": 1}])
    command = incident.start_command(f"--set={key}={file_name}")
    read_map_address(command)
    (incident.directory / file_name).unlink()
    exit_status, output = finish_command(command)
    assert exit_status == 0, output


def test_restarted_radio_does_not_need_the_roster_file(incident):
    (incident.directory / "people.csv").write_text("radio,name\n0,Ana\n")
    check_restart_after_removal(incident, "roster", "people.csv")


def test_restarted_radio_does_not_need_the_grid_file(incident):
    write_grid(incident, 0)
    check_restart_after_removal(incident, "terrain.grid", "grid.asc")


def test_records_of_an_earlier_run_are_not_copied(incident):
    incident.write_scenario(duration_s=20)
    ports = find_free_ports(2)
    commands = [
        incident.start_host(ports, index, f"--work-directory=old-{index}") for index in (0, 1)]
    read_map_address(commands[1])
    for command in commands:
        kill_command(command)
    wait_until(lambda: not incident.find_processes())
    first_command = incident.start_host(ports, 0)
    exit_status, output = finish_command(incident.start_host(ports, 1, "--work-directory=old-1"))
    assert exit_status == 2 and "the other hosts have start time" in output
    for command in (first_command, incident.start_host(ports, 1)):
        exit_status, output = finish_command(command)
        assert exit_status == 0, output


def test_copying_continues_after_a_failure(incident):
    incident.write_scenario(duration_s=20)
    ports = find_free_ports(2)
    commands = [
        incident.start_host(ports, index, f"--work-directory=host-{index}") for index in (0, 1)]
    read_map_address(commands[0])
    record_directory = incident.directory / "host-0/records"
    moved_directory = record_directory.rename(incident.directory / "moved")
    assert any("failed, and is retried" in line for line in commands[0].stderr)
    moved_directory.rename(record_directory)
    for command in commands:
        exit_status, output = finish_command(command)
        assert exit_status == 0, output


def test_second_raise_without_gnss_counts_as_delivered(incident):
    incident.write_scenario(40, [
        {"at_s": 0, "kind": "gnss_outage", "radios": [1]},
        {"at_s": 3, "kind": "emergency", "radios": [1], "duration_s": 11},
        {"at_s": 13, "kind": "partition", "radios": [1], "duration_s": 4},
        {"at_s": 15, "kind": "emergency", "radios": [1]},
    ])
    exit_status, output = incident.run_command("--report=report.json", "--transmit-lead-ms=20")
    assert exit_status == 0, output
    assert incident.read_report()["everyone"]["undelivered_flags"] == []
