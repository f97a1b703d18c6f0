"""Write the files of a record. All its times are seconds since the scenario's start."""

import asyncio
import contextlib
import json
import struct
import time
import zlib
from pathlib import Path
from typing import Any

START_DELAY_S = 8


class Recorder(contextlib.ExitStack):
    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.directory = directory
        self.start_unix_s = int(time.time()) + START_DELAY_S
        # `CLOCK_BOOTTIME` at the scenario's start.
        self.origin_s = time.clock_gettime(time.CLOCK_BOOTTIME) + self.start_unix_s - time.time()
        self.event_file = self.enter_context((directory / "events.jsonl").open("w"))
        self.body_file = self.enter_context((directory / "bodies.bin").open("wb"))

    def read_clock(self) -> float:
        return time.clock_gettime(time.CLOCK_BOOTTIME) - self.origin_s

    async def sleep_until(self, time_s: float) -> None:
        await asyncio.sleep(time_s - self.read_clock())

    def log_event(self, event: str, **fields: Any) -> None:
        print(json.dumps({"time_s": self.read_clock(), "event": event, **fields}),
              file=self.event_file)

    def log_body(self, body: bytes, **fields: Any) -> None:
        header = json.dumps({"time_s": self.read_clock(), **fields}).encode()
        data = zlib.compress(body, 1)
        self.body_file.write(struct.pack("<II", len(header), len(data)) + header + data)
