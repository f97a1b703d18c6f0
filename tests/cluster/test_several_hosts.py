"""Three hosts on loopback, of which one is killed and restarted, and one is lost with its disk."""

import shutil

from conftest import find_free_ports, finish_command, read_map_address, wait_until


def test_results_merge_after_a_host_restarts_and_another_is_lost(incident):
    incident.write_scenario(duration_s=50)
    hosts = ",".join(f"127.0.0.1:{port}" for port in find_free_ports(3))

    def start_host(index, *arguments):
        return incident.start_command(
            f"--hosts={hosts}", f"--host-index={index}", f"--key-file={incident.key_path}",
            f"--work-directory=host-{index}", f"--report=report-{index}.json",
            "--merge-timeout-s=10", "--transmit-lead-ms=20", *arguments,
        )

    def get_copied_bytes(index):
        paths = (incident.directory / "host-1" / "records").glob(f"host-00{index}-*")
        return sum(path.stat().st_size for path in paths)

    commands = [start_host(index) for index in range(3)]
    for command in commands:
        read_map_address(command)
    # Each second adds at least 500 bytes to a host's records.
    wait_until(lambda: get_copied_bytes(0) > 5000)
    commands[0].kill()
    finish_command(commands[0])
    wait_until(lambda: not incident.find_radio(0) and not incident.find_radio(3))
    assert incident.find_radio(1)
    commands[0] = start_host(0)
    read_map_address(commands[0])
    commands[2].kill()
    finish_command(commands[2])
    wait_until(lambda: not incident.find_radio(2) and not incident.find_radio(5))
    shutil.rmtree(incident.directory / "host-2")

    for command in commands[:2]:
        exit_status, output = finish_command(command)
        assert exit_status == 0, output
    report = incident.read_report("report-0.json")
    assert report == incident.read_report("report-1.json")
    assert not any(report["violations"].values())
    assert sum(report["cluster"]["latency_histograms"]["peer_submission"]) > 0
    outages = {
        (outage["host"], outage["end_s"] is None)
        for outage in report["cluster"]["host_outages"]
        if outage["kind"] == "down" and outage["begin_s"] > 0
    }
    assert outages == {(0, False), (2, True)}
    unmeasured_counts = report["cluster"]["unmeasured_view_counts"]
    assert unmeasured_counts[1] == 0 and unmeasured_counts[2] > 0
    assert f"host 2: {unmeasured_counts[2]} views are checked, but not in" in output

    exit_status, output = finish_command(start_host(1))
    assert exit_status == 2 and "holds a finished run" in output
    (incident.directory / "report-1.json").unlink()
    assert finish_command(start_host(1, "--score-only"))[0] == 0
    assert incident.read_report("report-1.json") == report


def test_merged_report_equals_the_report_from_all_views_in_one_directory(incident):
    incident.write_scenario(20, [{"at_s": 10, "kind": "emergency", "radios": [3]}])
    ports = find_free_ports(2)
    for command in [
        incident.start_host(
            ports, index, f"--work-directory=host-{index}", f"--report=report-{index}.json",
            f"--record=record-{index}", "--observers=1") for index in (0, 1)
    ]:
        exit_status, output = finish_command(command)
        assert exit_status == 0, output
    merged_report = incident.read_report("report-0.json")
    assert merged_report["cluster"]["unmeasured_view_counts"] == [0, 0]
    assert merged_report == incident.read_report("report-1.json")
    assert not list(incident.directory.glob("host-0/records/host-001-*.views"))
    rows = (incident.directory / "record-0/views.csv").read_text()
    assert ",1,0," in rows and rows == (incident.directory / "record-1/views.csv").read_text()

    def score_records():
        exit_status, output = finish_command(incident.start_host(
            ports, 0, "--work-directory=host-0", "--score-only", "--report=report.json",
            "--record=record", "--observers=3"))
        assert exit_status == 0 and incident.read_report() == merged_report, output
        return output

    assert "views.csv lacks views of observer 3" in score_records()
    assert not incident.read_rows("views.csv")
    for path in incident.directory.glob("host-1/records/*.views"):
        shutil.copy(path, incident.directory / "host-0/records")
    assert "lacks" not in score_records()
    assert incident.read_rows("views.csv")
