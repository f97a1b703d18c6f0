"""Radio processes and their state directories."""

import fcntl
import os
import signal

from conftest import Radio, wait_until


def test_radio_starts_sends_its_flag_and_stops_while_its_disk_hangs(incident):
    # The first sync opens this path for writing, which blocks on a FIFO.
    incident.get_state_path(1).parent.mkdir()
    os.mkfifo(incident.get_state_path(1).with_suffix(".bin.new"))
    observer, subject = incident.start_radio(0), incident.start_radio(1)
    assert subject.send_request("/api/emergency", "PUT")[0] == 202
    wait_until(lambda: observer.get_entry(1)["emergency"])
    wait_until(lambda: "a sync has taken more than 5 s" in subject.get_json("/health")["problems"])
    subject.process.terminate()
    assert subject.process.wait(timeout=60) == 0


def test_radio_starts_sends_its_flag_and_stops_while_its_disk_hangs_in_a_read(incident):
    radio = incident.start_radio(1)
    wait_until(incident.get_state_path(1).exists)
    radio.kill_process()
    state = incident.get_state_path(1).read_bytes()
    with incident.get_state_path(1).open("rb") as file:
        # A write lease blocks each other `open` for 45 s, the default of fs.lease-break-time.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        subject = incident.start_radio(1)
    observer = incident.start_radio(0)
    assert subject.send_request("/api/emergency", "PUT")[0] == 202
    wait_until(lambda: observer.get_entry(1)["emergency"])
    assert "timed out" in str(subject.get_json("/health")["problems"])
    subject.process.terminate()
    assert subject.process.wait(timeout=60) == 0
    assert incident.get_state_path(1).read_bytes() == state


def test_stored_subject_becomes_live_after_a_restart_on_a_full_disk(incident):
    observer = incident.start_radio(0)
    incident.start_radio(1)
    observer.wait_for_live_entry(1)
    observer.kill_process()
    observer = Radio(["prlimit", "--fsize=0", *incident.get_arguments(0)])
    incident.radios.append(observer)
    observer.wait_for_live_entry(1)
    assert "the last sync failed: File too large" in observer.get_json("/health")["problems"]
    assert len(list(incident.get_state_path(0).parent.glob("outdated-*"))) == 1


def test_exit_records_a_change_of_the_state_directory(incident):
    radio = incident.start_radio(0)
    marker_path = incident.get_state_path(0).with_name("unsynced")
    # A radio without neighbors syncs only once per report.
    wait_until(lambda: radio.get_entry(0)["status"] == "live")
    marker_time_ns = marker_path.stat().st_mtime_ns
    marker_path.with_name("cot-alerts.json").touch()
    radio.process.terminate()
    assert radio.process.wait(timeout=60) == 0
    assert marker_path.stat().st_mtime_ns not in (0, marker_time_ns)
