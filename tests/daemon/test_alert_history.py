"""Radio processes and their file `cot-alerts.json`."""

import os
import socket

from conftest import Incident, wait_until


def test_radio_sends_its_flag_while_the_read_of_its_alert_history_hangs(incident: Incident) -> None:
    incident.get_state_path(1).parent.mkdir()
    os.mkfifo(incident.get_state_path(1).with_name("cot-alerts.json"))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        subject = incident.start_radio(1, cot="tcp://{}:{}".format(*listener.getsockname()))
        observer = incident.start_radio(0)
        assert subject.send_request("/api/emergency", "PUT")[0] == 202
        wait_until(lambda: observer.get_entry(1)["emergency"])
        subject.process.terminate()
        assert subject.process.wait(timeout=60) == 0
