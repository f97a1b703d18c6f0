#!/usr/bin/python3
"""Replay an NMEA log in real time through gpsd into `ridgeline radio` and check its own entry.

Prints one JSON object. Exits with status 1 if the entry was never live or was ever wrong.
Only --true-position tests the receiver's error: without it, the log is its own reference.
"""

import argparse
import contextlib
import dataclasses
import functools
import json
import math
import operator
import os
import socket
import subprocess
import sys
import tempfile
import time
import tty
import urllib.request
from collections.abc import Iterator
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

# Index of the time of day in each sentence type that has one.
TIME_FIELDS = {"GBS": 1, "GGA": 1, "GLL": 5, "GNS": 1, "GST": 1, "RMC": 1, "ZDA": 1}
RECEIVER_LATENCY_S = 0.1
START_DELAY_S = 2
ROLLOVER_PERIOD_S = 1024 * 7 * 86400
METERS_PER_DEGREE = 111_700  # The largest value on WGS 84, so that no error is understated.

Coordinates = tuple[float, float]


@dataclasses.dataclass
class Epoch:
    """The sentences of one GNSS sample, as lists of fields without the checksum."""

    time_of_day: str
    sentences: list[list[str]] = dataclasses.field(default_factory=list)
    unix_time_s: float | None = None
    position: Coordinates | None = None


def parse_degrees(text: str, hemisphere: str) -> float:
    degrees, minutes = divmod(float(text), 100)
    return (degrees + minutes / 60) * (-1 if hemisphere in "SW" else 1)


def read_epochs(path: Path) -> list[Epoch]:
    """Return the epochs that have a date, which comes from their RMC sentence."""
    epochs = [Epoch("")]
    for line in path.read_text(errors="replace").splitlines():
        if not line.startswith("$"):
            continue
        fields = line[1:].split("*")[0].split(",")
        kind = fields[0][2:]
        time_of_day = fields[TIME_FIELDS[kind]] if kind in TIME_FIELDS else ""
        if time_of_day and time_of_day != epochs[-1].time_of_day:
            epochs.append(Epoch(time_of_day))
        epoch = epochs[-1]
        epoch.sentences.append(fields)
        if kind == "RMC" and time_of_day and fields[9]:
            start = datetime.strptime(fields[9] + time_of_day[:6] + "Z", "%d%m%y%H%M%S%z")
            epoch.unix_time_s = start.timestamp() + float(time_of_day) % 1
            if fields[2] == "A":
                epoch.position = (parse_degrees(*fields[3:5]), parse_degrees(*fields[5:7]))
    return [epoch for epoch in epochs if epoch.unix_time_s is not None]


def format_sentence(fields: list[str], unix_time_s: float | None) -> bytes:
    """Return the sentence with its checksum; `unix_time_s` replaces its whole second and date."""
    fields = list(fields)
    kind = fields[0][2:]
    if unix_time_s is not None and kind in TIME_FIELDS:
        moment = datetime.fromtimestamp(int(unix_time_s), timezone.utc)
        fields[TIME_FIELDS[kind]] = moment.strftime("%H%M%S") + fields[TIME_FIELDS[kind]][6:]
        if kind == "RMC":
            fields[9] = moment.strftime("%d%m%y")
        elif kind == "ZDA":
            fields[2:5] = moment.strftime("%d %m %Y").split()
    body = ",".join(fields).encode()
    return b"$%s*%02X\r\n" % (body, functools.reduce(operator.xor, body))


@contextlib.contextmanager
def run_process(arguments: list[Any], **options: Any) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen([str(value) for value in arguments], text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def run_gpsd() -> Iterator[tuple[int, int]]:
    """Yield the descriptor that plays the receiver, and gpsd's port on loopback.

    gpsd passes no time from a pseudo-terminal to NTP. gpsfake uses one too, but paces by sentence
    and not by timestamp.
    """
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    receiver, terminal = os.openpty()
    tty.setraw(terminal)
    # The replayed positions must not reach the clients of a system gpsd.
    environment = {
        "PATH": os.environ["PATH"] + ":/usr/sbin",
        "DBUS_SYSTEM_BUS_ADDRESS": "disabled:",
        "GPSD_SHM_KEY": hex(0x52000000 + port),
    }
    with run_process(["gpsd", "-N", "-n", "-b", "-S", port, os.ttyname(terminal)], env=environment):
        yield receiver, port
    os.close(receiver)
    os.close(terminal)


@contextlib.contextmanager
def run_radio(
    program: Path, origin: Coordinates, start_unix_s: int, options: list[str]
) -> Iterator[str]:
    """Yield the URL of a lone radio whose medium never replies."""
    with tempfile.TemporaryDirectory() as name, socket.socket(type=socket.SOCK_DGRAM) as medium:
        directory = Path(name)
        medium.bind(("127.0.0.1", 0))
        (directory / "incident.toml").write_text(
            f"duration_s = 86400\n[origin]\nlatitude_deg = {origin[0]}\n"
            f"longitude_deg = {origin[1]}\n"
        )
        subprocess.run([program, "keygen", directory / "key"], check=True, capture_output=True)
        arguments = [
            *(program, "radio", directory / "incident.toml", "--id=0", "--radio-count=2"),
            *(f"--incident-start={start_unix_s}", f"--key-file={directory / 'key'}"),
            *(f"--state-directory={directory / 'state'}", "--http=127.0.0.1:0"),
            *(f"--medium=127.0.0.1:{medium.getsockname()[1]}", *options),
        ]
        with run_process(arguments, stdout=subprocess.PIPE) as radio:
            line = radio.stdout.readline() if radio.stdout else ""
            if not line:
                sys.exit(radio.wait())
            yield line.split()[-1]


def fetch_text(url: str) -> str:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        return str(response.read().decode())


def get_error_m(entry: dict[str, Any], position: Coordinates) -> float:
    east_deg = (entry["longitude_deg"] - position[1]) * math.cos(math.radians(position[0]))
    return math.hypot(east_deg, entry["latitude_deg"] - position[0]) * METERS_PER_DEGREE


def replay_epochs(
    epochs: list[Epoch],
    shift_s: int,
    should_retime: bool,
    receiver: int,
    url: str,
    true_position: Coordinates | None,
) -> dict[str, float]:
    """Send each epoch `shift_s` after its own time and check the radio's entry.

    The reference is `true_position`, or without one the epoch's own position.
    """
    errors_m = []
    radii_m = []
    understated_age_count = 0
    for epoch in epochs:
        host_time_s = (epoch.unix_time_s or 0) + shift_s
        time.sleep(max(0, host_time_s + RECEIVER_LATENCY_S - time.time()))
        for fields in epoch.sentences:
            os.write(receiver, format_sentence(fields, host_time_s if should_retime else None))
        time.sleep(0.3)
        view = json.loads(fetch_text(url + "/api/view"))
        entry = view["entries"][0]
        if entry["status"] == "live" and (reference := true_position or epoch.position):
            errors_m.append(get_error_m(entry, reference))
            radii_m.append(entry["radius_m"])
            # No confirmation can be newer than the epoch just sent. Times have millisecond steps.
            min_age_s = view["host_unix_ms"] / 1000 - host_time_s - 0.002
            understated_age_count += entry["age_s"] < min_age_s
    return {
        "live_count": len(errors_m),
        "max_error_m": round(max(errors_m, default=0), 1),
        "median_radius_m": sorted(radii_m)[len(radii_m) // 2] if radii_m else 0,
        "violation_count": understated_age_count + sum(map(operator.gt, errors_m, radii_m)),
    }


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other options are passed to `ridgeline radio`."
    )
    parser.add_argument("log", type=Path)
    parser.add_argument("--program", type=Path, default=Path("build/ridgeline"))
    parser.add_argument(
        "--retime",
        action="store_true",
        help="move the log's times to the present and use --gpsd-time=host instead of arrival",
    )
    parser.add_argument(
        "--rollovers",
        type=int,
        default=0,
        help="number of 1,024-week periods that gpsd adds to an old log's dates",
    )
    parser.add_argument(
        "--true-position",
        type=float,
        nargs=2,
        metavar=("LATITUDE_DEG", "LONGITUDE_DEG"),
        help="where a stationary receiver really was",
    )
    arguments, options = parser.parse_known_args()
    epochs = read_epochs(arguments.log)
    positions = [epoch.position for epoch in epochs if epoch.position]
    if not positions:
        parser.error(f"{arguments.log} has no RMC sentence with a valid position")

    first_unix_s = int(epochs[0].unix_time_s or 0)
    shift_s = math.ceil(time.time()) + START_DELAY_S - first_unix_s
    date_shift_s = shift_s if arguments.retime else arguments.rollovers * ROLLOVER_PERIOD_S
    start_unix_s = first_unix_s + date_shift_s - START_DELAY_S
    with run_gpsd() as (receiver, port):
        time_source = "host" if arguments.retime else "arrival"
        options += [f"--gpsd=127.0.0.1:{port}", f"--gpsd-time={time_source}"]
        with run_radio(arguments.program, positions[0], start_unix_s, options) as url:
            result = replay_epochs(
                epochs, shift_s, arguments.retime, receiver, url, arguments.true_position
            )
            lines = fetch_text(url + "/metrics").splitlines()
    metrics = dict(line.rsplit(" ", 1) for line in lines)
    counts = {
        "epoch_count": len(epochs),
        "fix_count": len(positions),
        "sample_count": int(metrics["ridgeline_gnss_samples_total"]),
        "dropped_count": int(metrics["ridgeline_unusable_gnss_samples_total"]),
        "refused_count": sum(
            int(metrics[f'ridgeline_refusals_total{{reason="{reason}"}}'])
            for reason in ("gnss_time", "gnss_motion")
        ),
    }
    reference = "true_position" if arguments.true_position else "receiver"
    print(json.dumps({"log": arguments.log.name, "reference": reference, **counts, **result}))
    return 0 if result["live_count"] > 0 and result["violation_count"] == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
