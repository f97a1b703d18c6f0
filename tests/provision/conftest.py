"""A small incident, its provisioning directory, and real processes on loopback."""

import json
import os
import re
import shutil
import socket
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import pytest

PROGRAM = os.environ["RIDGELINE"]
HEADER = "Crew,Division,Head count,Location,Status,Kind,Members\n"
LOCATION = '"39.501, -121.001"'
INCIDENT = """duration_s = 600
gnss.first_fix_s = 0
channel.loss = 0
protocol = { cycle_s = 2, shard_count = 2 }
[incident]
perimeter = "perimeter.geojson"
crews = "crews.csv"
command_post = "39.5, -121.0"
"""


def wait_until(get_value: Callable[[], Any], timeout_s: float = 120) -> Any:
    """Return the first true result of `get_value`."""
    deadline_s = time.monotonic() + timeout_s
    while not (value := get_value()):
        assert time.monotonic() < deadline_s, f"no true result within timeout_s={timeout_s}"
        time.sleep(0.1)
    return value


class Radio:
    def __init__(self, process: subprocess.Popen[str], directory: Path) -> None:
        self.process = process
        self.directory = directory
        line = process.stdout.readline()
        assert line.startswith("listening on "), process.stderr.read()
        self.url = line.split()[-1]

    def send_request(self, path: str, method: str = "GET") -> str:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            response = opener.open(urllib.request.Request(self.url + path, method=method), None, 60)
        except urllib.error.HTTPError as error:
            response = error
        return response.read().decode()

    def get_json(self, path: str) -> Any:
        return json.loads(self.send_request(path))

    def get_entry(self, radio_id: int) -> dict[str, Any]:
        return self.get_json("/api/view")["entries"][radio_id]

    def get_name(self, radio_id: int) -> str:
        return self.get_json("/api/incident")["roster"][radio_id]["name"]

    def stop_process(self) -> None:
        self.process.kill()
        self.process.wait()


class Incident:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.output = directory / "fire"
        self.processes: list[subprocess.Popen[str]] = []
        # It discards everything, until `start_medium`.
        self.sink = socket.socket(type=socket.SOCK_DGRAM)
        self.sink.bind(("127.0.0.1", 0))
        self.medium_address = f"127.0.0.1:{self.sink.getsockname()[1]}"
        (directory / "incident.toml").write_text(INCIDENT)
        self.write_perimeter(east_deg=-120.99)
        self.write_crews(f"Alpha,A,2,{LOCATION}", f"Bravo,B,1,{LOCATION}")

    def write_perimeter(self, east_deg: float) -> None:
        ring = [[-121.01, 39.49], [east_deg, 39.49], [east_deg, 39.51], [-121.01, 39.49]]
        (self.directory / "perimeter.geojson").write_text(
            json.dumps({"type": "Polygon", "coordinates": [ring]}))

    def write_crews(self, *rows: str) -> None:
        (self.directory / "crews.csv").write_text(HEADER + "\n".join(rows), encoding="utf-8")

    def run_program(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run([PROGRAM, *arguments], cwd=self.directory, capture_output=True,
                              text=True, timeout=120)

    def run_provision(self, *arguments: str, status: int = 0) -> str:
        """Return standard output, followed by standard error."""
        result = self.run_program("provision", "incident.toml", "--output", self.output, *arguments)
        assert result.returncode == status, result.stderr
        return result.stdout + result.stderr

    def read_sheet(self) -> dict[int, tuple[str, str]]:
        """Return the name and the status of each issued number."""
        rows = ElementTree.parse(self.output / "sheet.html").iter("tr")
        cells = [[cell.text for cell in row.iter("td")] for row in rows]
        return {int(row[0]): (row[1], row[4]) for row in cells if row}

    def read_files(self) -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in self.output.rglob("*") if path.is_file()}

    def get_bundle_path(self, radio_id: int) -> Path:
        return self.output / "bundles" / f"radio-{radio_id:04}.bundle"

    def start_process(self, *arguments: str | Path) -> subprocess.Popen[str]:
        self.processes.append(subprocess.Popen(
            ["setpriv", "--pdeathsig=KILL", PROGRAM, *arguments], stdout=subprocess.PIPE,
            stderr=subprocess.PIPE, text=True, process_group=0))
        return self.processes[-1]

    def start_medium(self) -> None:
        start = re.search(r"Valid from (\S+)", (self.output / "sheet.html").read_text())[1]
        medium = self.start_process(
            "medium", self.output / "medium" / "scenario.toml", "--port=0", "--transmit-lead-ms=50",
            "--key-file", self.output / "incident.key", "--incident-start", start)
        self.medium_address = next(match[1] for line in medium.stderr
                                   if (match := re.search(r"--medium (\S+)", line)))

    def start_radio(self, radio_id: int, *arguments: str, device: str = "") -> Radio:
        """Start a device, which gets a copy of the bundle unless it has one."""
        directory = self.directory / (device or f"device-{radio_id}")
        directory.mkdir(exist_ok=True)
        if not (directory / "radio.bundle").exists():
            shutil.copy(self.get_bundle_path(radio_id), directory / "radio.bundle")
        return Radio(self.start_process("radio", directory / "radio.bundle", "--http=127.0.0.1:0",
                                        "--medium", self.medium_address, *arguments), directory)


@pytest.fixture
def incident(tmp_path: Path) -> Iterator[Incident]:
    result = Incident(tmp_path)
    yield result
    for process in result.processes:
        process.kill()
        print(process.communicate()[1])
    result.sink.close()
