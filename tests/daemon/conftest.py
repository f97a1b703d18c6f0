"""Real `ridgeline radio` processes and a lossless fake medium, all on loopback."""

import hmac
import http.client
import json
import os
import random
import select
import socket
import struct
import subprocess
import threading
import time

import pytest
from mock_gpsd import MockGpsd

PROGRAM = os.environ["RIDGELINE"]
RADIO_COUNT = 3
MARKUP_NAME = "<i>O'Neil & \"Zoë\"</i>"

# The link's message types, in the order of `LinkMessage`.
RADIO_STATUS, TRANSMIT_REQUEST, _, FRAME_DELIVERY, GNSS_DELIVERY, MEDIUM_STATUS = range(6)
CARRIER_QUERY, CARRIER_REPLY = 7, 8
CONDITIONAL_REQUEST, TRANSMIT_RESULT, TRANSMIT_RECEIPT = 10, 11, 12
TRANSMIT_HEADER = struct.Struct("<HqB?7f")


def get_host_time_us():
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


def wait_until(get_value, timeout_s=120):
    """Return the first true result of `get_value`."""
    deadline_s = time.monotonic() + timeout_s
    while not (value := get_value()):
        assert time.monotonic() < deadline_s, f"no true result within timeout_s={timeout_s}"
        time.sleep(0.05)
    return value


def open_udp_receiver() -> socket.socket:
    """Return a socket that gets no datagrams from other tests to a port that they have closed."""
    receiver = socket.socket(type=socket.SOCK_DGRAM)
    receiver.bind((f"127.2.{random.randrange(256)}.{random.randrange(1, 255)}", 0))
    receiver.settimeout(120)
    return receiver


class FakeMedium(threading.Thread):
    """Delivers each frame to all other radios, and gives radio N the position N * 100 m east.

    Frames never collide, so the channel is always idle.
    """

    def __init__(self, key, start_unix_s):
        super().__init__()
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 0))
        self.link_key = hmac.digest(key, b"ridgeline radio link", "sha256")
        self.start_unix_s = start_unix_s
        self.start_time_us = get_host_time_us()
        self.addresses = {}
        self.pending_frames = []
        self.is_stopping = False
        # The IDs of the radios whose frames are transmitted, but reach nobody.
        self.unheard_senders = set()
        # The eastward speed of all radios since the start. Set it before the first one runs.
        self.speed_cmps = 0
        # The IDs of the radios that get no GNSS samples.
        self.indoor_radios = set()
        # Another medium, whose radios also receive this one's frames.
        self.peer = None

    def compute_tag(self, body: bytes) -> bytes:
        return hmac.digest(self.link_key, body, "sha256")[:16]

    def send_message(self, message_type, radio_id, fields, address=None):
        body = struct.pack("<BBH", 1, message_type, radio_id) + fields
        self.socket.sendto(body + self.compute_tag(body), address or self.addresses[radio_id])

    def receive_message(self):
        datagram, address = self.socket.recvfrom(1500)
        # Other tests send datagrams to closed ports, and the kernel can reassign those ports.
        if datagram[-16:] != self.compute_tag(datagram[:-16]):
            return
        message_type, fields = datagram[1], datagram[2:-16]
        (radio_id,) = struct.unpack_from("<H", fields)
        if message_type == RADIO_STATUS:
            self.addresses[radio_id] = address
            self.send_message(MEDIUM_STATUS, radio_id, struct.pack("<d", 1))
        elif message_type == CARRIER_QUERY:
            end_us = struct.unpack_from("<Hqq", fields)[2]
            self.send_message(CARRIER_REPLY, radio_id, struct.pack("<q?", end_us, False), address)
        elif message_type == TRANSMIT_REQUEST:
            start_us = self.queue_frame(fields)
            self.send_message(TRANSMIT_RECEIPT, radio_id, struct.pack("<q", start_us), address)
        elif message_type == CONDITIONAL_REQUEST:
            start_us = self.queue_frame(fields[:-8])
            self.send_message(TRANSMIT_RESULT, radio_id, struct.pack("<q?", start_us, True))

    def queue_frame(self, fields):
        """Queue the frame of a `TransmitRequest`, and return its start time."""
        radio_id, start_us = TRANSMIT_HEADER.unpack_from(fields)[:2]
        sized_payload = fields[TRANSMIT_HEADER.size:]
        end_us = start_us + (len(sized_payload) - 4 + 7) * 400
        delivery = struct.pack("<qf", start_us, -70) + sized_payload
        self.pending_frames = sorted([*self.pending_frames, (end_us, radio_id, delivery)])
        return start_us

    def run(self):
        second = 1
        while not self.is_stopping:
            if select.select([self.socket], [], [], 0.002)[0]:
                self.receive_message()
            while self.pending_frames and self.pending_frames[0][0] <= get_host_time_us():
                _, sender, delivery = self.pending_frames.pop(0)
                if sender in self.unheard_senders:
                    continue
                for medium in filter(None, [self, self.peer]):
                    for radio_id in medium.addresses.keys() - {sender}:
                        medium.send_message(FRAME_DELIVERY, radio_id, delivery)
            sample_time_us = self.start_time_us + second * 1_000_000
            if sample_time_us <= get_host_time_us():
                for radio_id in self.addresses.keys() - self.indoor_radios:
                    sample = struct.pack(
                        "<qqiihhI?", self.start_unix_s + second, sample_time_us,
                        radio_id * 10_000 + self.speed_cmps * second, 0, self.speed_cmps, 0, 500,
                        False,
                    )
                    self.send_message(GNSS_DELIVERY, radio_id, sample)
                second += 1


class Radio:
    def __init__(self, arguments):
        # In the test run's process group, a paused radio would get SIGHUP if that group became
        # orphaned. In its own it misses that group's signals, so it ends with this process instead.
        self.process = subprocess.Popen(
            ["setpriv", "--pdeathsig=KILL", *arguments],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            process_group=0,
        )
        line = self.process.stdout.readline()
        assert line.startswith("listening on http://127.0.0.1:"), self.process.stderr.read()
        self.port = int(line.rsplit(":", 1)[1])

    def send_request(self, path, method="GET"):
        """Return the status and the body."""
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=60)
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read().decode()

    def get_json(self, path):
        return json.loads(self.send_request(path)[1])

    def get_entry(self, subject):
        return self.get_json("/api/view")["entries"][subject]

    def get_metric(self, name):
        lines = self.send_request("/metrics")[1].splitlines()
        return float(dict(line.rsplit(" ", 1) for line in lines)["ridgeline_" + name])

    def wait_for_live_entry(self, subject):
        return wait_until(lambda: (entry := self.get_entry(subject))["status"] == "live" and entry)

    def kill_process(self):
        """Return the log."""
        self.process.kill()
        return self.process.communicate()[1]

    def stop_process(self) -> str:
        """Return the complete log. A kill would lose the lines that the radio has only queued."""
        self.process.terminate()
        return self.process.communicate(timeout=60)[1]


class Incident:
    def __init__(self, directory):
        self.directory = directory
        self.start_unix_s = int(time.time())
        # The tracks file does not exist: a radio must not open it.
        (directory / "incident.toml").write_text(
            'duration_s = 3600\ntracks = "absent.csv"\nroster = "roster.csv"\n'
        )
        quoted_name = MARKUP_NAME.replace('"', '""')
        (directory / "roster.csv").write_text(f'radio,name\n1,"{quoted_name}"\n', encoding="utf-8")
        subprocess.run([PROGRAM, "keygen", directory / "key"], check=True)
        self.key_digits = (directory / "key").read_text().strip().split(":")[1]
        self.medium = FakeMedium(bytes.fromhex(self.key_digits), self.start_unix_s)
        self.radios = []

    def get_state_path(self, radio_id):
        return self.directory / f"state-{radio_id}" / "state.bin"

    def get_arguments(self, radio_id, **overrides):
        """Return a command line. An override of `True` is a flag."""
        options = {
            "id": radio_id,
            "radio_count": RADIO_COUNT,
            "incident_start": self.start_unix_s,
            "key_file": self.directory / "key",
            "state_directory": self.get_state_path(radio_id).parent,
            "medium": f"127.0.0.1:{self.medium.socket.getsockname()[1]}",
            "http": "127.0.0.1:0",
            **overrides,
        }
        return [PROGRAM, "radio", self.directory / "incident.toml"] + [
            "--" + name.replace("_", "-") + ("" if value is True else f"={value}")
            for name, value in options.items()
        ]

    def start_radio(self, radio_id, **overrides):
        self.radios.append(Radio(self.get_arguments(radio_id, **overrides)))
        return self.radios[-1]


@pytest.fixture
def incident(tmp_path):
    result = Incident(tmp_path)
    result.medium.start()
    yield result
    for radio in result.radios:
        if not radio.process.stderr.closed:
            print(f"exit status before teardown: {radio.process.poll()}\n{radio.kill_process()}")
    result.medium.is_stopping = True
    result.medium.join()
    result.medium.socket.close()


@pytest.fixture
def gpsd():
    mock = MockGpsd()
    with mock.listener:
        yield mock
