"""Radio processes whose state directory is from a start with another key."""

import hmac
import json
import socket
import subprocess
from pathlib import Path
from xml.etree import ElementTree

from conftest import PROGRAM, Incident, open_udp_receiver, wait_until


def change_medium_key(incident: Incident) -> Path:
    """Return the file of the new key."""
    path = incident.directory / "new-key"
    subprocess.run([PROGRAM, "keygen", path], check=True)
    key = bytes.fromhex(path.read_text().strip().split(":")[1])
    incident.medium.link_key = hmac.digest(key, b"ridgeline radio link", "sha256")
    return path


def test_emergency_outlasts_a_change_of_the_key(incident: Incident) -> None:
    subject = incident.start_radio(1)
    assert subject.send_request("/api/emergency", "PUT")[0] == 202
    wait_until(lambda: subject.get_entry(1)["emergency"])
    subject.kill_process()
    previous_path = incident.directory / "key"
    keys = {"key_file": change_medium_key(incident), "previous_key_file": previous_path}

    content = incident.get_state_path(1).read_bytes()
    for previous, message in [
        ({}, "pass the state's key as --previous-key-file"),
        ({"previous_key_file": keys["key_file"]}, "hold the same key"),
    ]:
        arguments = incident.get_arguments(1, key_file=keys["key_file"], **previous)
        result = subprocess.run(arguments, capture_output=True, text=True, timeout=60)
        assert result.returncode == 2
        assert message in result.stderr
    assert incident.get_state_path(1).read_bytes() == content

    observer, subject = incident.start_radio(0, **keys), incident.start_radio(1, **keys)
    wait_until(lambda: subject.get_entry(1)["emergency"] and observer.get_entry(1)["emergency"])


def test_tak_sender_keeps_a_raise_that_its_converted_state_lacks(incident: Incident) -> None:
    def wait_for_record(state: str) -> None:
        wait_until(lambda: history_path.exists() and f'"{state}"' in history_path.read_text())

    def receive_alert_type(receiver: socket.socket) -> str:
        """Return the type of the next alert or cancellation under the new key."""
        while True:
            event = ElementTree.fromstring(receiver.recv(65_536))
            if event.attrib["uid"].startswith(uid_prefix) and event.get("type") != "a-f-G-U-C":
                return event.attrib["type"]

    state_path = incident.get_state_path(0)
    history_path = state_path.with_name("cot-alerts.json")
    with open_udp_receiver() as first_receiver, open_udp_receiver() as receiver:
        sender = incident.start_radio(
            0, cot="udp://{}:{}".format(*first_receiver.getsockname()), cot_period_s=1)
        subject = incident.start_radio(1)
        for method, state in ("PUT", "raised"), ("DELETE", "cancelled"), ("PUT", "raised"):
            old_state = state_path.read_bytes() if state_path.exists() else b""
            subject.send_request("/api/emergency", method)
            wait_for_record(state)
        subject.kill_process()
        sender.kill_process()
        state_path.write_bytes(old_state)

        previous_path = incident.directory / "key"
        keys = {"key_file": change_medium_key(incident), "previous_key_file": previous_path}
        old_prefix = json.loads(history_path.read_text())["uid_prefix"]
        sender = incident.start_radio(
            0, cot="udp://{}:{}".format(*receiver.getsockname()), cot_period_s=1, **keys)
        assert sender.get_entry(1)["is_clear_restored"]
        wait_until(lambda: json.loads(history_path.read_text())["uid_prefix"] != old_prefix)
        uid_prefix = json.loads(history_path.read_text())["uid_prefix"]
        assert receive_alert_type(receiver) == "b-a-o-tbl"
        wait_for_record("raised")
        incident.start_radio(1, **keys).send_request("/api/emergency", "DELETE")
        wait_for_record("cancelled")


def test_options_select_the_key_on_air(incident: Incident) -> None:
    path = incident.directory / "next-key"
    subprocess.run([PROGRAM, "keygen", path], check=True)
    change = {"next_key_file": path, "key_change_at": incident.start_unix_s + 1}
    for options, message in [
        ({"next_key_file": path}, "needs one --key-change-at"),
        ({**change, "next_key_file": incident.directory / "key"}, "needs a new key"),
        ({**change, "key_change_at": incident.start_unix_s + 3601}, "not within the incident"),
        ({**change, "protocol": "flood"}, "cannot change its key"),
    ]:
        result = subprocess.run(incident.get_arguments(0, **options), capture_output=True,
                                text=True, timeout=60)
        assert result.returncode == 2
        assert message in result.stderr

    observer = incident.start_radio(0, **change)
    incident.start_radio(1, **change)
    stolen = incident.start_radio(2)
    observer.wait_for_live_entry(1)
    wait_until(lambda: "that this radio lacks" in stolen.send_request("/health")[1], timeout_s=300)
    assert stolen.get_entry(1)["status"] == observer.get_entry(2)["status"] == "unknown"
