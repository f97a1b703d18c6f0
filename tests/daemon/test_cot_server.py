"""The alerts that TAK clients get through a server that repeats events, or reads them late."""

import contextlib
import copy
import math
import socket
import threading
import time
from collections.abc import Iterator
from datetime import datetime
from xml.etree import ElementTree

import pytest
from conftest import Incident, Radio, get_host_time_us, wait_until

ALERT, CANCELLATION = "b-a-o-tbl", "b-a-o-can"
# The `initiate-test` values of TAK Server 5.7's built-in and example configurations.
REPEATED_TYPES = {"911 Alert", "Ring The Bell", "Geo-fence Breached", "Troops In Contact",
                  "In Contact", "Alert"}
METERS_PER_LONGITUDE_DEG, METERS_PER_LATITUDE_DEG = 86_013.4, 111_025.0
SPEED_MPS = 4


class CotServer:
    """Appends the events of all its connections to `events`, in the order of their reading."""

    def __init__(self, listener: socket.socket) -> None:
        self.listener = listener
        self.events: list[ElementTree.Element] = []

    def start_sender(self, incident: Incident) -> Radio:
        url = "tcp://{}:{}".format(*self.listener.getsockname())
        return incident.start_radio(0, cot=url, cot_period_s=1)

    def read_connection(self, connection: socket.socket) -> None:
        buffer = b""
        with connection, contextlib.suppress(OSError):
            while chunk := connection.recv(65_536):
                *texts, buffer = (buffer + chunk).split(b"</event>")
                self.events.extend(ElementTree.fromstring(text + b"</event>") for text in texts)

    def start_serving(self) -> None:
        def accept_connections() -> None:
            with contextlib.suppress(OSError):
                while True:
                    arguments = self.listener.accept()[:1]
                    threading.Thread(target=self.read_connection, args=arguments,
                                     daemon=True).start()

        threading.Thread(target=accept_connections, daemon=True).start()

    def list_events(self, event_type: str, start_index: int = 0) -> list[ElementTree.Element]:
        """Return the events of `event_type` about the located emergency of radio 1."""
        return [event for event in self.events[start_index:]
                if event.get("type") == event_type and event.attrib["uid"].endswith("-1-9-1-1")]


@pytest.fixture
def server() -> Iterator[CotServer]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(300)
        yield CotServer(listener)


def get_time_s(event: ElementTree.Element) -> float:
    return datetime.fromisoformat(event.attrib["time"]).timestamp()


def apply_repeater(alerts: list[ElementTree.Element]) -> Iterator[ElementTree.Element]:
    """Yield `alerts`, each with a renewed copy of the first one that TAK Server would repeat."""
    repeated = None
    for alert in alerts:
        yield alert
        if repeated is None and alert.find("detail/emergency").get("type") in REPEATED_TYPES:
            repeated = alert
        if repeated is not None:
            repetition = copy.deepcopy(repeated)
            repetition.set("time", alert.attrib["time"])
            yield repetition


def test_each_alert_behind_tak_server_contains_a_moving_person(
    incident: Incident, server: CotServer
) -> None:
    medium = incident.medium
    start_unix_s = time.time() - (get_host_time_us() - medium.start_time_us) / 1e6

    def get_excess_m(alert: ElementTree.Element) -> float:
        point = {key: float(value) for key, value in alert.find("point").attrib.items()}
        position = ((point["lon"] + 121) * METERS_PER_LONGITUDE_DEG,
                    (point["lat"] - 39.5) * METERS_PER_LATITUDE_DEG)
        true_position = (100 + SPEED_MPS * (get_time_s(alert) - start_unix_s), 0)
        return math.dist(position, true_position) - point["ce"]

    def get_excess_if_repeated_m() -> float:
        alerts = copy.deepcopy(server.list_events(ALERT)[:1]) + server.list_events(ALERT)[-1:]
        alerts[0].find("detail/emergency").set("type", "911 Alert")
        return max(map(get_excess_m, apply_repeater(alerts)))

    medium.speed_cmps = 100 * SPEED_MPS
    server.start_serving()
    sender, subject = server.start_sender(incident), incident.start_radio(1)
    sender.wait_for_live_entry(1)
    subject.send_request("/api/emergency", "PUT")
    wait_until(lambda: server.list_events(ALERT))
    # The person has left the first alert's circle, so a repetition of it would fail the check.
    wait_until(lambda: get_excess_if_repeated_m() > 20, 300)
    assert max(map(get_excess_m, apply_repeater(server.list_events(ALERT)))) <= 0


def test_alerts_that_were_unread_across_a_restart_are_older_and_cancelled_again(
    incident: Incident, server: CotServer
) -> None:
    subject = incident.start_radio(1)
    sender = server.start_sender(incident)
    unread_connections = []

    def has_unread_alert() -> bool:
        """Accept connections without reading them: the sender replaces one that is stalled."""
        with contextlib.suppress(TimeoutError):
            unread_connections.append(server.listener.accept()[0])
        for connection in unread_connections:
            with contextlib.suppress(OSError):
                text = connection.recv(1 << 20, socket.MSG_PEEK | socket.MSG_DONTWAIT)
                if any(ALERT.encode() in event and b"-1-9-1-1" in event
                       for event in text.split(b"</event>")[:-1]):
                    return True
        return False

    sender.wait_for_live_entry(1)
    subject.send_request("/api/emergency", "PUT")
    server.listener.settimeout(0.1)
    wait_until(has_unread_alert)
    sender.kill_process()
    has_unread_alert()
    server.listener.settimeout(300)
    server.start_serving()
    server.start_sender(incident)
    subject.send_request("/api/emergency", "DELETE")
    (cancellation, *_) = wait_until(lambda: server.list_events(CANCELLATION), 240)

    late_index = len(server.events)
    for connection in unread_connections:
        server.read_connection(connection)
    end_index = len(server.events)
    late_alerts = server.list_events(ALERT, late_index)
    assert late_alerts
    assert max(map(get_time_s, late_alerts)) < get_time_s(cancellation)
    wait_until(lambda: server.list_events(CANCELLATION, end_index), 30)
    assert not server.list_events(ALERT, end_index)
