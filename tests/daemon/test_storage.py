"""Radio processes whose disk hangs."""

import os

from conftest import wait_until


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
