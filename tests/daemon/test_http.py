"""The HTTP server of a radio that is paused, stopped, or has slow clients or a blocked log."""

import contextlib
import ctypes
import fcntl
import json
import os
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Iterator

import pytest
from conftest import Incident, Radio, wait_until


def format_request(method: str, path: str = "/api/emergency", headers: str = "") -> bytes:
    return f"{method} {path} HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n".encode()


def open_connection(radio: Radio, request: bytes = b"") -> socket.socket:
    connection = socket.create_connection(("127.0.0.1", radio.port), timeout=20)
    connection.sendall(request)
    return connection


def read_response(connection: socket.socket) -> tuple[int, bytes]:
    """Return the status and the body, and close `connection`."""
    with connection, connection.makefile("rb") as stream:
        head, _, body = stream.read().partition(b"\r\n\r\n")
    return int(head.split()[1]), body


def get_own_status(radio: Radio, field: str) -> object:
    return radio.get_json("/api/view")["own_status"][field]


@contextlib.contextmanager
def pause_radio(radio: Radio) -> Iterator[None]:
    radio.process.send_signal(signal.SIGSTOP)
    os.waitpid(radio.process.pid, os.WUNTRACED)
    yield
    radio.process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("first, second", [("DELETE", "PUT"), ("PUT", "DELETE")])
def test_queued_requests_apply_in_order(incident: Incident, first: str, second: str) -> None:
    radio = incident.start_radio(0)
    for _ in range(100):
        with pause_radio(radio):
            open_connection(radio, format_request(first)).close()
            connection = open_connection(radio, format_request(second))
        assert read_response(connection)[0] == 202
        time.sleep(0.01)
        assert get_own_status(radio, "is_emergency_requested") == (second == "PUT")


@pytest.mark.parametrize("poll_count", [0, 300])
def test_raise_on_a_preconnected_socket_follows_an_earlier_clear(
    incident: Incident, poll_count: int
) -> None:
    radio = incident.start_radio(0)
    for _ in range(10):
        connection = open_connection(radio)
        with pause_radio(radio):
            for _ in range(poll_count):
                open_connection(radio, format_request("GET", "/health")).close()
            open_connection(radio, format_request("DELETE")).close()
            time.sleep(0.2)
            connection.sendall(format_request("PUT"))
        assert read_response(connection)[0] == 202
        assert get_own_status(radio, "is_emergency_requested")


def test_idle_connections_do_not_reorder_requests(incident: Incident) -> None:
    radio = incident.start_radio(0)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(open_connection(radio)) for _ in range(129)]
        time.sleep(1)
        with pause_radio(radio):
            stack.enter_context(open_connection(radio))
            clear_connection = open_connection(radio, format_request("DELETE"))
            time.sleep(0.2)
            connections[-1].sendall(format_request("PUT"))
        assert read_response(clear_connection)[0] == read_response(connections[-1])[0] == 202
    assert get_own_status(radio, "is_emergency_requested")


def test_clear_that_the_network_delayed_past_a_raise_is_refused(incident: Incident) -> None:
    radio = incident.start_radio(0)
    connection = open_connection(radio, format_request("DELETE")[:-2])
    assert radio.send_request("/api/emergency", "PUT")[0] == 202
    connection.sendall(b"\r\n")
    assert read_response(connection)[0] == 409
    assert get_own_status(radio, "is_emergency_requested")


def test_clear_with_an_outdated_raise_count_is_refused(incident: Incident) -> None:
    radio = incident.start_radio(0)
    boot_id = radio.get_json("/api/view")["boot_id"]
    path = f"/api/emergency?boot_id={boot_id}&deadline_uptime_ms=600000&raise_count="
    for method in "PUT", "DELETE", "PUT":
        radio.send_request("/api/emergency", method)
    assert radio.send_request(path + "1", "DELETE")[0] == 409
    assert radio.send_request(path + "x", "DELETE")[0] == 400
    assert get_own_status(radio, "is_emergency_requested")
    assert radio.send_request(path + str(get_own_status(radio, "raise_count")), "DELETE")[0] == 202


def test_slow_clients_delay_no_request(incident: Incident) -> None:
    radio = incident.start_radio(0)
    with contextlib.ExitStack() as stack:
        for _ in range(300):
            stack.enter_context(open_connection(radio, b"GET /api"))
        assert read_response(open_connection(radio, format_request("PUT")))[0] == 202


def test_closed_event_stream_frees_its_slot_at_once(incident: Incident) -> None:
    radio = incident.start_radio(0)
    for _ in range(12):
        with open_connection(radio, format_request("GET", "/api/events")) as connection:
            assert connection.recv(65_536).startswith(b"HTTP/1.1 200")


def test_vanished_client_loses_its_event_stream(incident: Incident) -> None:
    radio = incident.start_radio(0)
    request = format_request("GET", "/api/events")
    attach_filter_option = 26
    drop_instruction = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    drop_filter = struct.pack("HP", 1, ctypes.addressof(drop_instruction))

    def can_open_stream() -> bool:
        with open_connection(radio, request) as probe:
            return probe.recv(65_536).startswith(b"HTTP/1.1 200")

    with contextlib.ExitStack() as stack:
        for _ in range(4):
            connection = stack.enter_context(open_connection(radio, request))
            assert connection.recv(65_536).startswith(b"HTTP/1.1 200")
            connection.setsockopt(socket.SOL_SOCKET, attach_filter_option, drop_filter)
        wait_until(can_open_stream, 60)


def test_half_closed_connection_gets_its_response(incident: Incident) -> None:
    radio = incident.start_radio(0)
    with pause_radio(radio):
        connection = open_connection(radio, format_request("DELETE"))
        connection.shutdown(socket.SHUT_WR)
    assert read_response(connection)[0] == 202


def test_request_may_arrive_seconds_after_the_handshake(incident: Incident) -> None:
    connection = open_connection(incident.start_radio(0))
    time.sleep(3)
    connection.sendall(format_request("PUT"))
    assert read_response(connection)[0] == 202


def test_shutdown_stores_an_accepted_request_and_waits_for_no_client(incident: Incident) -> None:
    radio = incident.start_radio(0)
    with open_connection(radio, format_request("PUT")[:-2]) as slow_connection:
        for method in "PUT", "DELETE", "PUT":
            assert radio.send_request("/api/emergency", method)[0] == 202
        radio.process.terminate()

        def has_exited() -> bool:
            with contextlib.suppress(OSError):
                slow_connection.sendall(b"A")
            return radio.process.poll() is not None

        wait_until(has_exited, 30)
    assert radio.process.returncode == 0
    assert get_own_status(incident.start_radio(0), "is_emergency_requested")


def test_blocked_output_stops_neither_the_flag_nor_the_exit(incident: Incident) -> None:
    observer = incident.start_radio(0)
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, bytes(fcntl.fcntl(write_descriptor, fcntl.F_SETPIPE_SZ, 4096)))
    address = ("127.0.0.2", observer.port)
    arguments = incident.get_arguments(1, http="{}:{}".format(*address))
    with subprocess.Popen(arguments, stdout=write_descriptor, stderr=write_descriptor) as process:
        try:
            wait_until(lambda: 1 in incident.medium.addresses)
            connection = socket.create_connection(address, timeout=20)
            connection.sendall(format_request("PUT"))
            assert read_response(connection)[0] == 202
            wait_until(lambda: observer.get_entry(1)["emergency"], 60)
            process.terminate()
            assert process.wait(30) == 0
        finally:
            process.kill()
            os.close(read_descriptor)
            os.close(write_descriptor)


def test_request_is_pending_until_the_medium_confirms_a_frame(incident: Incident) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as stopped_medium:
        stopped_medium.bind(("127.0.0.1", 0))
        address = "{}:{}".format(*stopped_medium.getsockname())
        radio = incident.start_radio(0, medium=address)
        radio.send_request("/api/emergency", "PUT")
        wait_until(lambda: radio.get_metric("transmitted_frames_total") > 0)
        assert get_own_status(radio, "emergency_delivery") == "pending"


@pytest.mark.parametrize("request_bytes, expected_status", [
    pytest.param(format_request("PUT", headers=f"Cookie: {'a' * 9000}\r\n"), 400, id="header"),
    pytest.param(format_request("GET", "/" + "a" * 9000), 414, id="path"),
    pytest.param(format_request("PROPFIND"), 400, id="method"),
    pytest.param(format_request("GET", "/absent", "Range: bytes=5-1\r\n"), 404, id="range"),
    pytest.param(format_request("PUT", headers="Content-Length: 40000\r\n") + bytes(40000), 413,
                 id="body"),
    pytest.param(format_request("PUT").replace(b"host\r", b"host%00.example\r"), 403, id="nul"),
    pytest.param(format_request("PUT").replace(b"host\r", b"host%3a.example\r"), 403, id="colon"),
])
def test_bad_request_gets_a_json_error(
    incident: Incident, request_bytes: bytes, expected_status: int
) -> None:
    radio = incident.start_radio(0)
    status, body = read_response(open_connection(radio, request_bytes))
    assert status == expected_status
    assert json.loads(body)["error"]
    assert not get_own_status(radio, "is_emergency_requested")


def test_http_1_0_needs_no_host_and_gets_no_chunks(incident: Incident) -> None:
    radio = incident.start_radio(0)
    assert read_response(open_connection(radio, b"GET /api/view HTTP/1.0\r\n\r\n"))[0] == 200
    for request in b"GET / HTTP/1.1\r\n\r\n", b"GET / HTTP/1.0\r\nHost: other.example\r\n\r\n":
        assert read_response(open_connection(radio, request))[0] == 403
    request = b"GET /api/events HTTP/1.0\r\nHost: localhost\r\n\r\n"
    with open_connection(radio, request) as connection, connection.makefile("rb") as stream:
        head = b"".join(iter(stream.readline, b"\r\n"))
        assert b"Transfer-Encoding" not in head and b"Content-Length" not in head
        assert [stream.readline() for _ in range(4)][::3] == [b"event: view\n"] * 2


def test_long_range_header_needs_no_large_stack(incident: Incident) -> None:
    radio = Radio(["prlimit", f"--stack={2 << 20}", "--core=0", *incident.get_arguments(0)])
    incident.radios.append(radio)
    request = format_request("GET", "/api/view", f"range: bytes=0-{'0' * 8100}\r\n")
    assert read_response(open_connection(radio, request))[0] == 200
