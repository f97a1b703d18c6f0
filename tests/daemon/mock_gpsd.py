"""A gpsd whose reports a test writes itself."""

import copy
import json
import socket
import time
from datetime import datetime, timezone


class MockGpsd:
    def __init__(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.listener.settimeout(60)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"

    def accept_client(self, paths=("mock",)):
        self.connection = self.listener.accept()[0]
        assert b'"pps":true' in self.connection.recv(200)
        self.send_object({"class": "DEVICES", "devices": [{"path": path} for path in paths]})

    def accept_device_watch(self, path: str) -> "MockGpsd":
        """Accept a client that watches only `path`. Return a mock that writes to that client."""
        watch = copy.copy(self)
        watch.connection = self.listener.accept()[0]
        assert f'"device":"{path}"'.encode() in watch.connection.recv(200)
        watch.send_object({"class": "WATCH", "enable": True, "device": path})
        return watch

    def send_object(self, fields):
        self.connection.sendall(json.dumps(fields, separators=(",", ":")).encode() + b"\r\n")

    def send_pulse(self, unix_s):
        self.send_object({"class": "PPS", "device": "mock", "real_sec": unix_s, "real_nsec": 0,
                          "clock_sec": unix_s, "clock_nsec": 0, "precision": -20})

    def send_fix(self, unix_s, **fields):
        moment = datetime.fromtimestamp(unix_s, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.000Z")
        self.send_object({"class": "TPV", "device": "mock", "mode": 3, "time": moment, "lat": 39.5,
                          "lon": -121.0, "speed": 0.0, "track": 0.0, **fields})


def wait_for_next_second():
    time.sleep(1.01 - time.time() % 1)
    return int(time.time())


def has_problem(radio, text):
    return text in str(radio.get_json("/health")["problems"])
