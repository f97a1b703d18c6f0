"""The Cursor on Target output of radio processes, against servers that are slow or stalled."""

import contextlib
import select
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

import pytest
from conftest import PROGRAM, Incident, Radio, open_udp_receiver, wait_until

ALERT, PING, POSITION = "b-a-o-tbl", "t-x-c-t", "a-f-G-U-C"
PONG = b"<event version='2.0' uid='takPong' type='t-x-c-t-r'/>"


class StreamListener(socket.socket):
    """Accepts the connections that carry views. Unless `answers_probe`, it resets each probe."""

    answers_probe = False

    def accept(self) -> tuple[socket.socket, object]:
        while True:
            connection, address = super().accept()
            connection.settimeout(60)
            if b"-probe" not in connection.recv(1024, socket.MSG_PEEK):
                return connection, address
            with connection:
                while self.answers_probe and connection.recv(1024):
                    pass


@pytest.fixture
def listener() -> Iterator[StreamListener]:
    with StreamListener() as server:
        server.bind(("127.0.0.1", 0))
        server.listen()
        server.settimeout(60)
        yield server


def start_sender(incident: Incident, listener: socket.socket, **overrides: object) -> Radio:
    url = "tcp://{}:{}".format(*listener.getsockname())
    return incident.start_radio(0, cot=url, cot_period_s=1, **overrides)


def read_event(connection: socket.socket, event_type: str) -> ElementTree.Element:
    """Return the next event of `event_type`, and leave all later bytes unread."""
    connection.settimeout(60)
    deadline_s = time.monotonic() + 60
    while time.monotonic() < deadline_s:
        text = b""
        while not text.endswith(b"</event>"):
            assert (byte := connection.recv(1)), "the connection has ended"
            text += byte
        if (event := ElementTree.fromstring(text)).get("type") == event_type:
            return event
    raise TimeoutError(f"no event with type={event_type}")


def test_no_view_is_sent_before_the_server_has_read_the_last(
    incident: Incident, listener: socket.socket
) -> None:
    start_sender(incident, listener).send_request("/api/emergency", "PUT")
    with listener.accept()[0] as connection:
        read_event(connection, ALERT)
        for _ in range(2):
            pong_time_s = time.monotonic()
            connection.sendall(b" " * 16_350 + PONG)
            read_event(connection, PING)
            assert time.monotonic() - pong_time_s > 5, "TAK Server would drop this ping"
        time.sleep(5)
        unread = connection.recv(65_536)
        assert ALERT.encode() not in unread
        assert PING.encode() in unread
        connection.sendall(PONG)
        read_event(connection, ALERT)


def test_emergency_replaces_a_stalled_connection(
    incident: Incident, listener: socket.socket
) -> None:
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
    radio = start_sender(incident, listener)
    with listener.accept()[0]:
        radio.send_request("/api/emergency", "PUT")
        with listener.accept()[0], listener.accept()[0] as third_connection:
            read_event(third_connection, ALERT)


def test_first_view_does_not_wait_for_a_period(incident: Incident, listener: socket.socket) -> None:
    url = "tcp://{}:{}".format(*listener.getsockname())
    radio = incident.start_radio(0, cot=url, cot_period_s=30)
    radio.send_request("/api/emergency", "PUT")
    wait_until(lambda: radio.get_entry(0)["emergency"])
    listener.accept()[0].close()
    with listener.accept()[0] as connection:
        accept_time_s = time.monotonic()
        read_event(connection, ALERT)
        assert time.monotonic() - accept_time_s < 20


def test_one_forwarded_pong_does_not_stop_the_views(
    incident: Incident, listener: socket.socket
) -> None:
    start_sender(incident, listener)
    with listener.accept()[0] as connection:
        connection.sendall(PONG)
        listener.settimeout(200)
        with listener.accept()[0] as next_connection:
            read_event(next_connection, POSITION)


def test_server_may_close_its_own_direction(incident: Incident, listener: socket.socket) -> None:
    start_sender(incident, listener).send_request("/api/emergency", "PUT")
    with listener.accept()[0] as connection:
        connection.shutdown(socket.SHUT_WR)
        for _ in range(5):
            read_event(connection, ALERT)


def test_slow_server_without_pongs_gets_one_view_per_connection(
    incident: Incident, listener: socket.socket
) -> None:
    def count_views_after_output_end() -> int:
        connection = listener.accept()[0]
        wait_until(lambda: has_output_ended(connection), 200)
        time.sleep(2)
        with connection, connection.makefile("rb") as stream:
            return stream.read().count(POSITION.encode())

    def has_several_views() -> bool:
        with listener.accept()[0] as connection, connection.makefile("rb") as stream:
            return stream.read(4000).count(POSITION.encode()) > 1

    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16_384)
    start_sender(incident, listener)
    assert count_views_after_output_end() > 1
    assert count_views_after_output_end() == 1
    wait_until(has_several_views)


def has_output_ended(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))


def test_server_without_pongs_gets_no_view_before_it_has_read_the_last_six(
    incident: Incident, listener: StreamListener
) -> None:
    def accept_after_probe() -> socket.socket | None:
        """Return the successor of a drained stream, or `None` if the probe was closed too late."""
        with listener.accept()[0] as connection:
            listener.settimeout(30)
            with ThreadPoolExecutor() as executor:
                successor = executor.submit(listener.accept)
                with contextlib.suppress(TimeoutError):
                    while not successor.done() and connection.recv(65_536):
                        pass
                    if not successor.done():
                        connection.close()
                    return successor.result()[0]
        return None

    listener.answers_probe = True
    start_sender(incident, listener).send_request("/api/emergency", "PUT")
    with wait_until(accept_after_probe) as connection:
        wait_until(lambda: has_output_ended(connection))
        assert 0 < connection.recv(1 << 20).count(ALERT.encode()) <= 6


def test_drains_resume_after_an_outage_that_follows_a_drain(incident: Incident) -> None:
    def serve_connection(connection: socket.socket) -> None:
        with connection, contextlib.suppress(OSError), connection.makefile("rb") as stream:
            connection.settimeout(300)
            if ALERT.encode() in stream.read():
                drained.set()

    def accept_until_drain() -> bool:
        """Serve the next connection, unless one with views has been drained."""
        if select.select([server], [], [], 1)[0] and not drained.is_set():
            threading.Thread(target=serve_connection, args=server.accept()[:1], daemon=True).start()
        return drained.is_set()

    drained = threading.Event()
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(60)
        start_sender(incident, server).send_request("/api/emergency", "PUT")
        wait_until(accept_until_drain, 200)
        # The outage: the successor of the drained connection is reset before its first view.
        server.accept()[0].close()
        drained.clear()
        wait_until(accept_until_drain, 200)


def test_server_that_accepts_one_connection_keeps_it(
    incident: Incident, listener: socket.socket
) -> None:
    start_sender(incident, listener).send_request("/api/emergency", "PUT")
    with listener.accept()[0] as connection:
        for _ in range(40):
            read_event(connection, ALERT)


def test_server_that_replaces_a_connection_gets_one_probe(incident: Incident) -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(60)
        start_sender(incident, server).send_request("/api/emergency", "PUT")
        # The end of this block resets the first connection, before the probe has succeeded.
        with server.accept()[0] as connection, server.accept()[0] as probe:
            assert read_event(probe, PING).attrib["uid"].endswith("-probe")
        with server.accept()[0] as connection:
            for _ in range(30):
                read_event(connection, ALERT)
            assert not select.select([server], [], [], 0)[0]


def test_shutdown_sends_a_raise_to_a_server_that_owes_a_pong(
    incident: Incident, listener: socket.socket
) -> None:
    incident.start_radio(1)
    url = "tcp://{}:{}".format(*listener.getsockname())
    radio = incident.start_radio(0, cot=url, cot_period_s=30)
    with listener.accept()[0] as connection:
        read_event(connection, PING)
        connection.sendall(PONG)
        read_event(connection, PING)
        radio.send_request("/api/emergency", "PUT")
        radio.process.terminate()
        with listener.accept()[0] as next_connection:
            read_event(next_connection, ALERT)


def test_each_event_has_its_own_segment(incident: Incident, listener: socket.socket) -> None:
    radios = [start_sender(incident, listener), incident.start_radio(1)]
    for radio in radios:
        radio.send_request("/api/emergency", "PUT")
    with listener.accept()[0] as connection:
        uids = []
        while len(set(uids[:-4])) < 2:
            uids.append(read_event(connection, ALERT).get("uid"))
        tcp_info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)
    data_segments_in_offset = 152
    assert struct.unpack_from("I", tcp_info, data_segments_in_offset)[0] > len(uids)


def read_alert_uid_and_kill(radio: Radio, listener: socket.socket) -> str:
    """Raise the emergency of `radio`, kill its process, and return the uid of its alert."""
    radio.send_request("/api/emergency", "PUT")
    with listener.accept()[0] as connection:
        uid = read_event(connection, ALERT).attrib["uid"]
        radio.kill_process()
    return uid


def test_incidents_with_one_start_have_distinct_uids(
    incident: Incident, listener: socket.socket
) -> None:
    scenario_path = incident.directory / "incident.toml"
    scenario = scenario_path.read_text()
    uids = set()
    for latitude_deg in 39, 40:
        scenario_path.write_text(
            f"{scenario}[origin]\nlatitude_deg = {latitude_deg}\nlongitude_deg = -121\n")
        radio = start_sender(incident, listener,
                             state_directory=incident.directory / f"state-{latitude_deg}")
        uids.add(read_alert_uid_and_kill(radio, listener))
    assert len(uids) == 2


def test_radio_runs_although_the_server_name_does_not_resolve(incident: Incident) -> None:
    # The resolver refuses an empty label without a query.
    radio = incident.start_radio(0, cot="tcp://tak..invalid:8087")
    assert any("Cursor on Target to tak..invalid" in line for line in radio.process.stderr)
    assert radio.send_request("/api/emergency", "PUT")[0] == 202


def store_emergency(incident: Incident) -> float:
    """Store a raise and a position of radio 2 on radio 0. Return that position's longitude."""
    observer, subject = incident.start_radio(0), incident.start_radio(2)
    subject.send_request("/api/emergency", "PUT")
    wait_until(lambda: observer.get_entry(2)["emergency"])
    longitude_deg = observer.wait_for_live_entry(2)["longitude_deg"]
    subject.kill_process()
    observer.kill_process()
    return longitude_deg


def test_placeholder_after_a_restart_is_at_the_stored_position(
    incident: Incident, listener: socket.socket
) -> None:
    longitude_deg = store_emergency(incident)
    observer = start_sender(incident, listener)
    with listener.accept()[0] as connection:
        point = read_event(connection, ALERT).find("point")
    assert float(point.get("lon")) == pytest.approx(longitude_deg, abs=1e-6)
    assert point.get("ce") == "9999999.0"
    assert "radio 2, withheld until" in observer.send_request("/api/view.gpx")[1]


def send_located_alert(
    incident: Incident, listener: socket.socket, **overrides: object
) -> ElementTree.Element:
    """Return an alert of radio 2 with a position, after its sender and radio 2 have been killed."""
    sender = start_sender(incident, listener, **overrides)
    subject = incident.start_radio(2, **overrides)
    with listener.accept()[0] as connection:
        sender.wait_for_live_entry(2)
        subject.send_request("/api/emergency", "PUT")
        alert = read_event(connection, ALERT)
        history_path = incident.get_state_path(0).with_name("cot-alerts.json")
        wait_until(lambda: history_path.exists() and "east_cm" in history_path.read_text(), 30)
        subject.kill_process()
        sender.kill_process()
    return alert


def test_restart_adds_no_second_alert(incident: Incident, listener: socket.socket) -> None:
    expected = send_located_alert(incident, listener)
    start_sender(incident, listener)
    with listener.accept()[0] as connection:
        for _ in range(3):
            alert = read_event(connection, ALERT)
            assert alert.get("uid") == expected.get("uid")
            assert alert.find("point").get("lon") == expected.find("point").get("lon")


def test_old_state_file_revives_no_cancelled_alert(
    incident: Incident, listener: socket.socket
) -> None:
    send_located_alert(incident, listener)
    state_path = incident.get_state_path(0)
    old_state = state_path.read_bytes()
    sender = start_sender(incident, listener)
    subject = incident.start_radio(2)
    subject.send_request("/api/emergency", "DELETE")
    wait_until(lambda: "cancelled" in state_path.with_name("cot-alerts.json").read_text())
    subject.kill_process()
    sender.kill_process()
    state_path.write_bytes(old_state)

    with open_udp_receiver() as receiver:
        url = "udp://{}:{}".format(*receiver.getsockname())
        sender = incident.start_radio(0, cot=url, cot_period_s=1)
        assert sender.get_entry(2)["is_emergency_restored"]
        for _ in range(10):
            assert ElementTree.fromstring(receiver.recv(65_536)).get("type") != ALERT
        # A neighbor that lacks the clear confirms the raise, which may be a new one.
        incident.start_radio(1)
        wait_until(lambda: ElementTree.fromstring(receiver.recv(65_536)).get("type") == ALERT, 240)


def create_key(incident: Incident, name: str) -> Path:
    subprocess.run([PROGRAM, "keygen", incident.directory / name], check=True)
    return incident.directory / name


def test_alert_outlasts_a_change_of_the_key(incident: Incident, listener: socket.socket) -> None:
    expected = send_located_alert(incident, listener)
    incident.get_state_path(0).unlink()
    start_sender(incident, listener, key_file=create_key(incident, "new-key"))
    with listener.accept()[0] as connection:
        assert read_event(connection, ALERT).get("uid") != expected.get("uid")
        wait_until(lambda: read_event(connection, "b-a-o-can").get("uid") == expected.get("uid"))


def test_incidents_that_differ_only_in_key_have_distinct_uids(
    incident: Incident, listener: socket.socket
) -> None:
    uids = set()
    for index in range(2):
        radio = start_sender(incident, listener, key_file=create_key(incident, f"key-{index}"),
                             state_directory=incident.directory / f"state-key-{index}")
        uids.add(read_alert_uid_and_kill(radio, listener))
    assert len(uids) == 2


def test_shutdown_sends_a_raise_from_the_last_period(incident: Incident) -> None:
    incident.start_radio(1)
    with open_udp_receiver() as receiver:
        radio = incident.start_radio(
            0, cot="udp://{}:{}".format(*receiver.getsockname()), cot_period_s=30)
        wait_until(incident.get_state_path(0).with_name("cot-alerts.json").exists, 30)
        time.sleep(1)
        radio.send_request("/api/emergency", "PUT")
        radio.process.terminate()
        assert radio.process.wait(60) == 0
        assert ElementTree.fromstring(receiver.recv(65_536)).get("type") == ALERT


class SurplusEventError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=SurplusEventError,
                   reason="a sender cannot recall events from the server's receive buffer")
def test_unread_alert_does_not_outlast_a_restart(
    incident: Incident, listener: socket.socket
) -> None:
    radio = start_sender(incident, listener)
    radio.send_request("/api/emergency", "PUT")
    with listener.accept()[0] as connection:
        read_event(connection, ALERT)
        assert select.select([connection], [], [], 60)[0]
        wait_until(lambda: ALERT.encode() in connection.recv(65_536, socket.MSG_PEEK))
        radio.kill_process()
        with contextlib.suppress(ConnectionResetError):
            if ALERT.encode() in connection.recv(65_536):
                raise SurplusEventError


@pytest.mark.xfail(strict=True, raises=SurplusEventError,
                   reason="TCP does not state how much of a receive buffer is unread")
@pytest.mark.parametrize("is_half_closed", [False, True])
def test_slow_server_that_fails_the_probe_gets_no_backlog(
    incident: Incident, listener: socket.socket, is_half_closed: bool
) -> None:
    start_sender(incident, listener).send_request("/api/emergency", "PUT")
    with listener.accept()[0] as connection:
        if is_half_closed:
            connection.shutdown(socket.SHUT_WR)
        read_event(connection, ALERT)
        for _ in range(50):
            time.sleep(1)
            if connection.recv(65_536, socket.MSG_PEEK).count(ALERT.encode()) > 3:
                raise SurplusEventError
