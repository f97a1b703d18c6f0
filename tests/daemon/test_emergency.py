"""Emergency requests to radio processes without GNSS, without storage, or past their deadline."""

import resource
import socket
import time

import pytest
from conftest import Incident, wait_until


@pytest.fixture
def silent_gpsd_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"127.0.0.1:{listener.getsockname()[1]}"


def get_emergency_state(radio):
    """Return the requested flag, the flag on the radio's own map, and the delivery."""
    view = radio.get_json("/api/view")
    status, is_shown = view["own_status"], view["entries"][view["observer"]]["emergency"]
    assert status["is_emergency_acknowledged"] == (status["is_emergency_requested"] == is_shown)
    return status["is_emergency_requested"], is_shown, status["emergency_delivery"]


def test_flag_without_gnss_and_storage_is_pending_until_its_echo(incident, silent_gpsd_address):
    subject = incident.start_radio(1, gpsd=silent_gpsd_address)
    hard_limit = resource.prlimit(subject.process.pid, resource.RLIMIT_FSIZE)[1]
    resource.prlimit(subject.process.pid, resource.RLIMIT_FSIZE, (0, hard_limit))
    assert get_emergency_state(subject) == (False, False, "none")
    subject.send_request("/api/emergency", "PUT")
    wait_until(lambda: subject.get_metric("failed_syncs_total") >= 2)
    wait_until(lambda: get_emergency_state(subject) == (True, False, "sent"))

    observer = incident.start_radio(0)
    wait_until(lambda: get_emergency_state(subject) == (True, True, "echoed"))
    # The observer shows a notice after its next sync, which can follow the echo. The kill leaves it
    # no later source of the notice.
    subject.kill_process()
    wait_until(lambda: observer.get_entry(1)["emergency"])


def test_old_stored_clear_does_not_cancel_a_later_raise(incident):
    subject = incident.start_radio(1)
    for method, is_raised in ("PUT", True), ("DELETE", False):
        subject.send_request("/api/emergency", method)
        wait_until(lambda: get_emergency_state(subject) == (is_raised, is_raised, "sent"))
    old_state = incident.get_state_path(1).read_bytes()
    observer = incident.start_radio(0)
    subject.send_request("/api/emergency", "PUT")
    wait_until(lambda: observer.get_entry(1)["emergency"])

    subject.kill_process()
    incident.get_state_path(1).write_bytes(old_state)
    subject = incident.start_radio(1)
    subject.wait_for_live_entry(0)
    wait_until(lambda: get_emergency_state(subject) == (True, True, "echoed"))
    assert observer.wait_for_live_entry(1)["emergency"]


def test_clear_is_refused_after_its_deadline_or_a_restart(incident):
    def send_clear(view, timeout_ms):
        query = f"boot_id={view['boot_id']}&deadline_uptime_ms={view['uptime_ms'] + timeout_ms}"
        return radio.send_request("/api/emergency?" + query, "DELETE")[0]

    radio = incident.start_radio(0)
    radio.send_request("/api/emergency", "PUT")
    wait_until(lambda: get_emergency_state(radio) == (True, True, "sent"))
    first_view = radio.get_json("/api/view")
    assert send_clear(first_view, -1) == 409
    radio.kill_process()
    radio = incident.start_radio(0)
    assert send_clear(first_view, 600_000) == 409
    assert get_emergency_state(radio)[:2] == (True, True)
    assert send_clear(radio.get_json("/api/view"), 600_000) == 202
    wait_until(lambda: get_emergency_state(radio) == (False, False, "sent"))


def test_shutdown_repeats_a_raise_until_its_echo(
    incident: Incident, silent_gpsd_address: str
) -> None:
    observer = incident.start_radio(0)
    subject = incident.start_radio(1, gpsd=silent_gpsd_address)
    incident.medium.unheard_senders.add(1)
    subject.send_request("/api/emergency", "PUT")
    wait_until(lambda: get_emergency_state(subject) == (True, True, "sent"))
    subject.process.terminate()
    time.sleep(2.5)
    incident.medium.unheard_senders.clear()
    assert subject.process.wait(60) == 0
    wait_until(lambda: observer.get_entry(1)["emergency"])
    assert "has echoed" not in subject.kill_process()


def test_second_signal_ends_the_wait_for_an_echo(incident: Incident) -> None:
    radio = incident.start_radio(0)
    radio.send_request("/api/emergency", "PUT")
    radio.process.terminate()
    wait_until(lambda: radio.send_request("/api/emergency", "PUT")[0] == 503)
    radio.process.terminate()
    assert radio.process.wait(15) == 0
    assert "no other radio has echoed the raise" in radio.kill_process()
