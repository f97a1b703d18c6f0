"""Radio processes and their state directories."""

import contextlib
import fcntl
import http.client
import os
import signal
import time

import pytest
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


@contextlib.contextmanager
def start_radio_with_blocked_read(incident, is_stored_raised):
    """Yield radio 1, whose state has a raise or a clear, and the file that blocks its read."""
    radio = incident.start_radio(1)
    radio.send_request("/api/emergency", "PUT")
    wait_until(lambda: radio.get_entry(1)["emergency"])
    if not is_stored_raised:
        radio.send_request("/api/emergency", "DELETE")
        wait_until(lambda: not radio.get_entry(1)["emergency"])
    radio.kill_process()
    with incident.get_state_path(1).open("rb") as file:
        # A write lease blocks each other `open` for 45 s, the default of fs.lease-break-time.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        radio = incident.start_radio(1)
        assert "only emergency flags" in " ".join(radio.get_json("/health")["problems"])
        yield radio, file


def wait_for_stored_request(radio, earlier_boot_id):
    """Wait until `radio` has booted with its state, at the same address, and has synced."""
    def is_stored():
        with contextlib.suppress(OSError, http.client.HTTPException):
            view = radio.get_json("/api/view")
            return (view["boot_id"] != earlier_boot_id
                    and view["own_status"]["is_emergency_acknowledged"])
        return False
    wait_until(is_stored)


def test_radio_starts_while_its_disk_hangs_in_a_read(incident):
    with start_radio_with_blocked_read(incident, is_stored_raised=False) as (radio, _):
        observer = incident.start_radio(0)
        assert radio.send_request("/api/emergency", "PUT")[0] == 202
        wait_until(lambda: observer.get_entry(1)["emergency"])
        radio.process.terminate()
        assert radio.process.wait(timeout=60) == 0


class StoredRaiseMissingError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=StoredRaiseMissingError, reason="the state is unread")
def test_radio_requests_its_stored_raise_while_its_disk_hangs_in_a_read(incident):
    with start_radio_with_blocked_read(incident, is_stored_raised=True) as (radio, _):
        if not radio.get_json("/api/view")["own_status"]["is_emergency_requested"]:
            raise StoredRaiseMissingError


@pytest.mark.parametrize("is_raised", [True, False])
def test_request_during_a_slow_read_replaces_the_stored_one(incident, is_raised):
    with start_radio_with_blocked_read(incident, not is_raised) as (radio, leased_file):
        boot_id = radio.get_json("/api/view")["boot_id"]
        assert radio.send_request("/api/emergency", "PUT" if is_raised else "DELETE")[0] == 202
        leased_file.close()
        wait_for_stored_request(radio, boot_id)
        radio.kill_process()
    assert incident.start_radio(1).get_entry(1)["emergency"] == is_raised


def test_raise_that_a_radio_shows_during_a_slow_read_outlasts_it(incident):
    with start_radio_with_blocked_read(incident, is_stored_raised=True) as (radio, leased_file):
        boot_id = radio.get_json("/api/view")["boot_id"]
        sender = incident.start_radio(0)
        sender.send_request("/api/emergency", "PUT")
        wait_until(lambda: radio.get_entry(0)["emergency"])
        sender.kill_process()
        leased_file.close()
        wait_for_stored_request(radio, boot_id)
        wait_until(lambda: radio.get_entry(0)["emergency"])


def wait_for_echo(radio):
    wait_until(lambda: radio.get_json("/api/view")["own_status"]["emergency_delivery"] == "echoed")


def test_raise_during_a_slow_read_does_not_undo_a_later_clear(incident):
    with start_radio_with_blocked_read(incident, is_stored_raised=False) as (radio, leased_file):
        boot_id = radio.get_json("/api/view")["boot_id"]
        holder = incident.start_radio(0)
        radio.send_request("/api/emergency", "PUT")
        wait_for_echo(radio)
        wait_until(lambda: holder.get_entry(1)["emergency"])
        holder.kill_process()
        leased_file.close()
        wait_for_stored_request(radio, boot_id)
    witness = incident.start_radio(2)
    witness.wait_for_live_entry(1)
    radio.wait_for_live_entry(2)
    radio.send_request("/api/emergency", "DELETE")
    wait_until(lambda: not witness.get_entry(1)["emergency"])
    wait_for_echo(radio)
    time.sleep(3)
    radio.kill_process()
    radio, holder = incident.start_radio(1), incident.start_radio(0)
    holder.wait_for_live_entry(1)
    wait_until(lambda: not any(each.get_entry(1)["emergency"] for each in (radio, holder, witness)))


def test_slow_read_at_the_start_keeps_a_stored_raise(incident):
    with start_radio_with_blocked_read(incident, is_stored_raised=True) as (_, leased_file):
        time.sleep(25)
        leased_file.close()
        observer = incident.start_radio(0)
        wait_until(lambda: observer.get_entry(1)["emergency"])
        observer.wait_for_live_entry(1)


def test_clear_marker_ends_once_a_later_boot_stores_the_clear_from_a_neighbor(incident):
    observer, radio = incident.start_radio(0), incident.start_radio(1)
    state_path = incident.get_state_path(1)
    radio.send_request("/api/emergency", "PUT")
    observer.wait_for_live_entry(1)
    wait_until(lambda: observer.get_entry(1)["emergency"])
    radio.kill_process()
    state_with_raise = state_path.read_bytes()
    radio = incident.start_radio(1)
    radio.send_request("/api/emergency", "DELETE")
    wait_until(lambda: not observer.get_entry(1)["emergency"])
    radio.kill_process()
    # The directory as it is after a failed sync of the clear.
    state_path.write_bytes(state_with_raise)
    marker_path = state_path.with_name("unsynced-clear")
    marker_path.touch()
    incident.medium.unheard_senders.add(0)
    radio = incident.start_radio(1)
    time.sleep(30)
    assert radio.get_entry(1)["emergency"] and marker_path.exists()
    incident.medium.unheard_senders.clear()
    wait_until(lambda: not radio.get_entry(1)["emergency"])
    wait_until(lambda: not marker_path.exists())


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
