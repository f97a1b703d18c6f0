"""Radio processes that hear each other, under pauses, kills and disk faults."""

import os
import resource
import signal
import subprocess
import time
from xml.etree import ElementTree

import pytest
from conftest import MARKUP_NAME, open_udp_receiver, wait_until


def test_protocol_thread_has_priority_if_permitted(incident):
    own_nice_value = os.getpriority(os.PRIO_PROCESS, 0)
    least_nice_value = int(subprocess.check_output(["nice", "-n", "-40", "nice"]))
    expected = min(own_nice_value, -10) if least_nice_value <= -10 else own_nice_value
    radio = incident.start_radio(0)
    wait_until(lambda: os.getpriority(os.PRIO_PROCESS, radio.process.pid) == expected)
    assert own_nice_value in [os.getpriority(os.PRIO_PROCESS, int(thread_id))
                              for thread_id in os.listdir(f"/proc/{radio.process.pid}/task")]


def test_age_counts_through_a_pause(incident):
    observer, subject = incident.start_radio(0), incident.start_radio(1)
    assert observer.wait_for_live_entry(1)["east_m"] == pytest.approx(100, abs=4)
    subject.kill_process()
    kill_time_s = time.monotonic()
    observer.process.send_signal(signal.SIGSTOP)
    time.sleep(3)
    observer.process.send_signal(signal.SIGCONT)
    min_age_s = time.monotonic() - kill_time_s
    entry = observer.get_entry(1)
    assert entry["age_s"] >= min_age_s
    assert entry["radius_m"] >= 5 * min_age_s


def test_state_survives_a_kill_and_corrupt_records_count_as_missing(incident):
    # A stored emergency flag shows from the boot on; a stored position only after the catch-up.
    observer, subject = incident.start_radio(0), incident.start_radio(1)
    subject.send_request("/api/emergency", "PUT")
    wait_until(lambda: observer.get_entry(1)["emergency"])
    sync_count = observer.get_metric("syncs_total")
    wait_until(lambda: observer.get_metric("syncs_total") >= sync_count + 2)
    observer.kill_process()
    subject.kill_process()

    observer = incident.start_radio(0)
    assert observer.get_entry(1)["emergency"]
    assert observer.get_entry(1)["status"] != "live"
    observer.kill_process()

    state = incident.get_state_path(0).read_bytes()
    incident.get_state_path(0).write_bytes(state[:4096] + bytes(b ^ 0x10 for b in state[4096:]))
    observer = incident.start_radio(0)
    observer.wait_for_live_entry(0)
    assert observer.get_entry(1) == {"radio": 1, "status": "unknown", "emergency": False}


def test_killed_radio_recovers_a_silent_subject(incident):
    observer, subject = incident.start_radio(0), incident.start_radio(1)
    fix = observer.wait_for_live_entry(1)["fix"]
    observer.kill_process()
    subject.kill_process()

    observer = incident.start_radio(0)
    entry = wait_until(lambda: (entry := observer.get_entry(1))["status"] != "unknown" and entry)
    assert entry["status"] == "recovered"
    assert entry["last_known"]["time_s"] >= fix["time_s"]


def test_full_disk_without_state_shows_reports_since_the_boot(incident):
    observer = incident.start_radio(0)
    limits = resource.prlimit(observer.process.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(observer.process.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    incident.start_radio(1)
    wait_until(lambda: observer.get_metric("received_frames_total") > 0)
    failure_count = observer.get_metric("failed_syncs_total")
    wait_until(lambda: observer.get_metric("failed_syncs_total") >= failure_count + 2)
    assert observer.wait_for_live_entry(1)["east_m"] == pytest.approx(100, abs=4)
    assert "the last sync failed: File too large" in observer.get_json("/health")["problems"]

    resource.prlimit(observer.process.pid, resource.RLIMIT_FSIZE, limits)
    assert observer.wait_for_live_entry(1)["east_m"] == pytest.approx(100, abs=4)


def test_emergency_reaches_json_geojson_and_tak_and_survives_a_kill(incident):
    with open_udp_receiver() as tak:
        def wait_for_event(event_type):
            def receive_event():
                event = ElementTree.fromstring(tak.recv(1500))
                is_subject_alert = event.get("uid").endswith("-1-9-1-1")
                return is_subject_alert and event.get("type") == event_type and [event]

            return wait_until(receive_event)[0]

        url = "udp://{}:{}".format(*tak.getsockname())
        observer = incident.start_radio(0, cot=url, cot_period_s=1)
        subject = incident.start_radio(1)
        assert subject.send_request("/api/emergency", "PUT")[0] == 202
        assert wait_for_event("b-a-o-tbl").find("detail/emergency").text == MARKUP_NAME
        assert observer.get_entry(1)["emergency"]
        assert observer.get_json("/api/view.geojson")["features"][1]["properties"]["emergency"]

        subject.kill_process()
        subject = incident.start_radio(1)
        assert subject.wait_for_live_entry(1)["emergency"]
        assert subject.send_request("/api/emergency", "DELETE")[0] == 202
        assert wait_for_event("b-a-o-can").find("detail/emergency").get("cancel") == "true"
        assert not observer.get_entry(1)["emergency"]


def test_radio_with_another_origin_is_never_shown(incident):
    observer = incident.start_radio(0)
    incident.start_radio(1)
    displaced_radio = incident.start_radio(2, set="origin.latitude_deg=39.51")
    observer.wait_for_live_entry(1)
    for radio in (observer, displaced_radio):
        wait_until(lambda: radio.get_metric('refusals_total{reason="authentication"}') >= 2)
    assert observer.get_entry(2)["status"] == "unknown"
    assert displaced_radio.get_entry(0)["status"] == "unknown"
