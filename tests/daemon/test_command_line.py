"""Start-up, refusal of bad input, and shutdown of `ridgeline radio`."""

import signal
import socket
import subprocess
import urllib.request

import pytest
from conftest import MARKUP_NAME, open_udp_receiver, wait_until


def run_to_failure(arguments):
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=60)
    assert result.returncode == 2, result.stderr
    return result.stderr


@pytest.mark.parametrize(
    "overrides, expected_text",
    [
        ({"id": 3}, "--id 3 must be below --radio-count 3"),
        ({"radio_count": 9000}, "8192"),
        ({"incident_start": "2027-08-14 06:00"}, "with a zone"),
        ({"key_file": "absent.key"}, "absent.key: cannot open the key file"),
        ({"medium": "7400"}, "'7400' is not HOST:PORT"),
        ({"medium": "127.0.0.1:0"}, "port"),
        ({"cot": "127.0.0.1:6969"}, "udp://HOST:PORT"),
        ({"on_foot": True}, "--gpsd"),
        ({"gpsd": "127.0.0.1:1", "gpsd_time": "arrival"}, "too coarse"),
        ({"transmit_lead_ms": "nan"}, "--transmit-lead-ms: nan is not a number"),
        ({"roster": "absent.csv"}, "absent.csv"),
        ({"set": "radio.bitrate=1"}, "bitrate"),
    ],
)
def test_bad_input_is_named_and_creates_no_state(incident, overrides, expected_text):
    assert expected_text in run_to_failure(incident.get_arguments(0, **overrides))
    assert not incident.get_state_path(0).parent.exists()


def test_state_directory_serves_one_process_and_one_radio(incident):
    radio = incident.start_radio(0)
    assert "another radio process" in run_to_failure(incident.get_arguments(0, id=1))
    wait_until(incident.get_state_path(0).exists)
    radio.kill_process()
    assert "radio_id=0" in run_to_failure(incident.get_arguments(0, id=1))
    assert incident.start_radio(0).get_json("/api/view")["observer"] == 0


@pytest.mark.parametrize(
    "assignment", ["origin.latitude_deg=39.51", "motion.boarding_s=5", "gnss.accuracy_m=6"])
def test_state_directory_of_another_origin_or_limit_is_refused(incident, assignment):
    radio = incident.start_radio(0)
    wait_until(incident.get_state_path(0).exists)
    radio.kill_process()
    error = run_to_failure(incident.get_arguments(0, set=assignment))
    assert f"this radio has {assignment};" in error
    assert incident.start_radio(0).get_json("/api/view")["observer"] == 0


def test_radio_number_serves_one_process_on_a_medium_even_a_paused_one(incident):
    radio = incident.start_radio(0)
    radio.process.send_signal(signal.SIGSTOP)
    medium_port = incident.medium.socket.getsockname()[1]
    for host in ("127.0.0.1", "localhost"):
        arguments = incident.get_arguments(1, id=0, medium=f"{host}:{medium_port}")
        assert "already runs with --id 0" in run_to_failure(arguments)
    assert not incident.get_state_path(1).parent.exists()

    with socket.socket(type=socket.SOCK_DGRAM) as other_medium:
        other_medium.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{other_medium.getsockname()[1]}"
        assert incident.start_radio(2, id=0, medium=address).get_json("/api/view")["observer"] == 0
    radio.kill_process()
    assert incident.start_radio(1, id=0).get_json("/api/view")["observer"] == 0


def test_silent_medium_is_logged(incident):
    with open_udp_receiver() as silent_medium:
        address = "{}:{}".format(*silent_medium.getsockname())
        radio = incident.start_radio(0, medium=address)
        # One status a second, and one more when the radio starts listening.
        for _ in range(8):
            silent_medium.recv(1500)
        wait_until(lambda: radio.get_metric("uptime_seconds") > 15)
        radio.process.terminate()
        assert radio.process.wait(timeout=60) == 0
    assert radio.kill_process().count(f"no reply from the medium at {address}") == 1


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_ends_the_process_while_an_event_stream_is_open(incident, signal_number):
    radio = incident.start_radio(0)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{radio.port}/api/events") as stream:
        assert stream.readline() == b"event: view\n"
        radio.process.send_signal(signal_number)
        assert radio.process.wait(timeout=60) == 0
    assert f"stopping on {signal_number.name}" in radio.kill_process()


@pytest.mark.parametrize(("mode", "has_warning"), [(0o600, False), (0o640, False), (0o644, True)])
def test_key_file_that_all_can_read_is_used_with_a_warning(incident, mode, has_warning):
    key_path = incident.directory / "key"
    key_path.chmod(mode)
    radio = incident.start_radio(0)
    wait_until(lambda: radio.get_metric("gnss_samples_total") > 0)
    radio.process.terminate()
    assert radio.process.wait(timeout=60) == 0
    assert ("restrict it with `chmod 600`" in radio.kill_process()) == has_warning
    assert key_path.stat().st_mode & 0o777 == mode


def test_key_appears_in_no_output(incident):
    radio = incident.start_radio(1)
    incident.start_radio(0)
    wait_until(lambda: radio.send_request("/health")[0] == 200)
    assert radio.get_json("/api/incident")["roster"][1]["name"] == MARKUP_NAME
    text = "".join(radio.send_request(path)[1] for path in ("/api/incident", "/metrics"))
    text += radio.kill_process()
    text += run_to_failure(incident.get_arguments(1, key_file=incident.key_digits))
    key_text = (incident.directory / "key").read_text().strip()
    for arguments in (["--key", key_text], [f"--key={incident.key_digits}"], ["--set", key_text]):
        text += run_to_failure(incident.get_arguments(1) + arguments)
    state = incident.get_state_path(1).read_bytes()
    assert incident.key_digits not in text + state.hex() + state.decode("latin-1")
