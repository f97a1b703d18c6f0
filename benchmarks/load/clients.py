"""The HTTP and TAK clients of all radios. They record what they send and get."""

import asyncio
import contextlib
import json
import random
import socket
import struct
import zlib
from collections.abc import AsyncIterator, Coroutine, Iterator
from typing import Any

import numpy as np

from load.plan import COT_SENDERS, Plan, Request
from load.recorder import Recorder

LOOPBACK = "127.0.0.1"
NETWORK_ERRORS = (OSError, asyncio.IncompleteReadError)
CONNECTION_MARKER = b"<connected/>"
MAX_READ_BYTES = 1 << 20
PATH_WEIGHTS = {"/api/view": 6, "/api/view.geojson": 2, "/api/view.gpx": 2, "/metrics": 4,
                "/api/incident": 0.3, "/api/terrain": 0.03}
# The method, the path, an extra header and the expected status.
INVALID_REQUESTS = [
    ("GET", "/missing", "", 404), ("POST", "/api/emergency", "", 405),
    ("PUT", "/api/view", "", 405),
    ("PUT", "/api/emergency?boot_id=1&deadline_uptime_ms=99999999", "", 409),
    ("DELETE", "/api/emergency?boot_id=1&deadline_uptime_ms=99999999", "", 409),
    ("PUT", "/api/emergency?boot_id={boot_id}&deadline_uptime_ms=0", "", 409),
    ("PUT", "/api/emergency?boot_id={boot_id}", "", 400),
    ("PUT", "/api/emergency", "Origin: http://other.invalid\r\n", 403)]


class Clients:
    def __init__(self, plan: Plan, recorder: Recorder, ports: Iterator[int]) -> None:
        self.plan, self.recorder, self.radio_count = plan, recorder, plan.geometry.radio_count
        self.http_ports = [self.reserve_port() for _ in range(self.radio_count)]
        self.cot_ports = {radio: next(ports) for radio in COT_SENDERS}
        # By radio, the `boot_id` and `uptime_us` of its last view.
        self.boot_states: dict[int, tuple[int, ...]] = {}
        self.request_times_s: dict[int, float] = {}
        self.tasks: set[asyncio.Task[object]] = set()
        self.first_error: BaseException | None = None

    def reserve_port(self) -> int:
        """Bind a TCP port for the whole run, so that no other program gets a stopped radio's.

        With `SO_REUSEADDR`, the radio can still listen on it.
        """
        reservation = self.recorder.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((LOOPBACK, 0))
        return int(reservation.getsockname()[1])

    def check_tasks(self) -> None:
        if self.first_error:
            raise ValueError(f"a client failed: {self.first_error!r}")

    def start_task(self, coroutine: Coroutine[Any, Any, object]) -> None:
        def finish_task(task: asyncio.Task[object]) -> None:
            self.tasks.discard(task)
            if not task.cancelled():
                self.first_error = self.first_error or task.exception()

        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(finish_task)

    def start_all(self) -> None:
        for radio in COT_SENDERS:
            self.start_task(self.receive_cot(radio))
        for radio in range(self.radio_count):
            self.start_task(self.poll_binary_view(radio))
        for radio in 0, 1, 1:
            self.start_task(self.read_event_stream(radio))
        for radio in {request.radio for request in self.plan.requests}:
            self.start_task(self.poll_own_status(radio))
            self.start_task(self.send_emergency_requests(sorted(
                (request for request in self.plan.requests if request.radio == radio),
                key=lambda request: request.at_s)))
        self.start_task(self.send_mixed_requests())

    def stop_all(self) -> None:
        for task in self.tasks:
            task.cancel()

    @contextlib.asynccontextmanager
    async def open_response(self, radio: int, method: str, path: str, header: str = ""
                            ) -> AsyncIterator[tuple[bytes, asyncio.StreamReader]]:
        """Yield the response's head and the reader of its body. A pause causes no timeout."""
        reader, writer = await asyncio.open_connection(
            LOOPBACK, self.http_ports[radio], limit=MAX_READ_BYTES)
        with contextlib.closing(writer):
            writer.write(f"{method} {path} HTTP/1.1\r\nHost: {LOOPBACK}\r\n{header}\r\n".encode())
            yield await reader.readuntil(b"\r\n\r\n"), reader

    async def send_request(self, radio: int, method: str, path: str,
                           header: str = "") -> tuple[int | None, bytes]:
        """Return the status and the body. The status is `None` without a complete response."""
        try:
            async with self.open_response(radio, method, path, header) as (head, reader):
                byte_count = int(head.partition(b"Content-Length: ")[2].partition(b"\r")[0])
                return int(head.split()[1]), await reader.readexactly(byte_count)
        except NETWORK_ERRORS:
            return None, b""

    async def poll_binary_view(self, radio: int) -> None:
        """Store one view a second, as the compressed bytewise difference from the previous one."""
        previous = np.zeros(1, np.uint8)
        await asyncio.sleep(random.random())
        with (self.recorder.directory / "views" / f"{radio}.bin").open("wb") as output:
            while True:
                request_s = self.recorder.read_clock()
                status, body = await self.send_request(radio, "GET", "/api/view.bin?version=2")
                if status == 200:
                    current = np.frombuffer(body, np.uint8)
                    data, previous = zlib.compress((current - previous).tobytes(), 1), current
                    output.write(struct.pack("<I", len(data)) + data)
                    self.boot_states[radio] = struct.unpack_from("<Qq", body, 8)
                await self.recorder.sleep_until(request_s + 1)

    async def fetch_resource(self, radio: int, path: str) -> bytes:
        """Log the response and return its body, which is empty without a complete response."""
        request_s = self.recorder.read_clock()
        status, body = await self.send_request(radio, "GET", path)
        if status:
            self.recorder.log_body(body, source=path, radio=radio, request_s=request_s,
                                   status=status)
        return body

    async def send_mixed_requests(self) -> None:
        """Send requests whose radio has a Zipf distribution, with occasional bursts."""
        while True:
            await asyncio.sleep(random.expovariate(3))
            radio = int((self.radio_count + 1) ** random.random()) - 1
            for path in random.choices(list(PATH_WEIGHTS), list(PATH_WEIGHTS.values()),
                                       k=30 if random.random() < 0.01 else 1):
                self.start_task(self.fetch_resource(radio, path))
            for _ in range(5):
                self.start_task(self.fetch_resource(random.randrange(self.radio_count), "/health"))
            if random.random() < 0.2:
                self.start_task(self.send_invalid_request(random.randrange(self.radio_count)))

    async def send_invalid_request(self, radio: int) -> None:
        method, path, header, expected_status = random.choice(INVALID_REQUESTS)
        path = path.format(boot_id=f"{self.boot_states.get(radio, [1])[0]:x}")
        status, body = await self.send_request(radio, method, path, header)
        if status:
            self.recorder.log_event("invalid_request", target=radio, method=method, path=path,
                                    status=status, expected_status=expected_status,
                                    body=body.decode())

    async def read_event_stream(self, radio: int) -> None:
        while True:
            request_s = self.recorder.read_clock()
            with contextlib.suppress(*NETWORK_ERRORS):
                async with self.open_response(radio, "GET", "/api/events") as (head, reader):
                    while b"chunked" in head and (
                            byte_count := int(await reader.readuntil(b"\r\n"), 16)):
                        chunk = await reader.readexactly(byte_count + 2)
                        self.recorder.log_body(chunk.partition(b"data: ")[2], source="/api/events",
                                               radio=radio, request_s=request_s)
            await asyncio.sleep(1)

    async def poll_own_status(self, radio: int) -> None:
        """Log each change of `own_status` and of the own flag, most often after a request."""
        previous, poll_s = None, 0.0
        while True:
            await asyncio.sleep(0.11)
            now_s = self.recorder.read_clock()
            elapsed_s = now_s - self.request_times_s.get(radio, -10)
            if now_s - poll_s <= (0.1 if elapsed_s < 1 else 0.5 if elapsed_s < 10 else 4):
                continue
            poll_s = now_s
            status, body = await self.send_request(radio, "GET", "/api/view")
            if status == 200:
                view = json.loads(body)
                current = {**{key: value for key, value in view["own_status"].items()
                              if "emergency" in key},
                           "boot_id": view["boot_id"], "flag": view["entries"][radio]["emergency"]}
                if current != previous or elapsed_s < 1:
                    self.recorder.log_event("own_status", target=radio, request_s=poll_s, **current)
                previous = current

    async def send_emergency_requests(self, requests: list[Request]) -> None:
        """Send one radio's requests in sequence, so that their order is defined."""
        for request in requests:
            await self.recorder.sleep_until(request.at_s)
            for method in request.methods:
                radio, path, request_s = request.radio, "/api/emergency", self.recorder.read_clock()
                if radio in self.boot_states and random.random() < 0.5:
                    boot_id, uptime_us = self.boot_states[radio]
                    deadline_ms = uptime_us // 1000 + 10_000
                    path += f"?boot_id={boot_id:016x}&deadline_uptime_ms={deadline_ms}"
                self.recorder.log_event("emergency_request", target=radio, method=method, path=path,
                                        request_s=request_s)
                status, _ = await self.send_request(radio, method, path)
                self.request_times_s[radio] = self.recorder.read_clock()
                self.recorder.log_event("emergency_response", target=radio, request_s=request_s,
                                        status=status)

    async def receive_cot(self, radio: int) -> None:
        events: list[bytes] = []

        async def read_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.closing(writer), contextlib.suppress(*NETWORK_ERRORS,
                                                                 asyncio.CancelledError):
                # A probe's connection is open beside the one with the views.
                events.extend([CONNECTION_MARKER, await reader.readuntil(b"</event>")])
                while True:
                    events.append(await reader.readuntil(b"</event>"))

        def read_datagrams() -> None:
            with contextlib.suppress(BlockingIOError):
                while True:
                    events.append(receiver.recv(4096))

        with contextlib.ExitStack() as stack:
            if COT_SENDERS[radio][0] == "tcp":
                server = await asyncio.start_server(
                    read_stream, LOOPBACK, self.cot_ports[radio], limit=MAX_READ_BYTES)
                stack.callback(server.close)
            else:
                receiver = stack.enter_context(
                    socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK))
                receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
                receiver.bind((LOOPBACK, self.cot_ports[radio]))
                asyncio.get_running_loop().add_reader(receiver, read_datagrams)
                stack.callback(asyncio.get_running_loop().remove_reader, receiver)
            while True:
                await asyncio.sleep(0.25)
                if events:
                    self.recorder.log_body(b"\0".join(events), source="cot", radio=radio)
                    events.clear()
