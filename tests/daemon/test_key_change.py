"""Radio processes whose state directory is from a start with another key."""

import hmac
import subprocess
from pathlib import Path

from conftest import PROGRAM, Incident, wait_until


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
