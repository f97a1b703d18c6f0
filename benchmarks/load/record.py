"""Read the record of a run, without any code of the product."""

import json
import math
import struct
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from record_input import Frames, read_scenario, split_by_radio

Array = NDArray[Any]
Fields = dict[str, Any]

ENTRY_TYPE = np.dtype([
    ("fix_time_s", "i4"), ("fix_cm", "i4", 2), ("estimate_cm", "i4", 2), ("estimate_time_s", "i4"),
    ("radius_cm", "u4"), ("age_ms", "u4"), ("speed_ceiling_cmps", "u2"), ("foot_limit_s", "u2"),
    ("aboard", "u1"), ("status", "u1"), ("emergency", "?"), ("emergency_version", "u8")])
REPORT_TYPE = np.dtype([
    ("radio", "u2"), ("fix_time_s", "i4"), ("fix_cm", "i4", 2), ("velocity_cmps", "i2", 2),
    ("period_s", "u2"), ("confirmed_time_s", "i4")])
RADIO_SECOND_TYPE = np.dtype([
    ("radio", "u2"), ("http_port", "u2"), ("has_gnss", "?"), ("battery_share", "f8")])
# Indexes in `Record` of src/cluster/records.hpp.
FRAME_RECORD, REPORT_RECORD, SECOND_RECORD = 6, 7, 8
# By fault, the events that begin it, the event that ends it, and the equivalent scenario fault.
PROCESS_FAULTS = {
    "down": (("kill", "terminate"), "boot", "crash"),
    "pause": (("pause",), "resume", "pause"),
    "write_error": (("write_error",), "write_error_end", "pause"),
    "host_cut": (("host_cut",), "host_heal", "partition"),
    "medium_kill": (("medium_kill",), "medium_boot", "pause"),
    "medium_pause": (("medium_pause",), "medium_resume", "pause")}
# A medium exchanges frames with its peers again this long after its fault.
REJOIN_S = 5
MEDIUM_FAULTS = ("medium_kill", "medium_pause")
# A `HostSecond` ends with these counts, and then with four histograms of 14 counts.
TRANSPORT_DROPS = """missed_local_deadline missed_peer_deadline missed_delivery_deadline
    foreign_datagram invalid_datagram unsynchronized_peer missed_carrier_deadline
    unconfirmed_peer_frame""".split()
COUNTERS_TYPE = np.dtype([("drops", "u8", len(TRANSPORT_DROPS)), ("histograms", "u8", (4, 14))])


class Record:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        run = json.loads((directory / "run.json").read_text())
        self.duration_s: int = run["duration_s"]
        self.start_unix_s: int = run["start_unix_s"]
        self.origin_s: float = run["origin_s"]
        self.transmit_lead_ms: float = run.get("transmit_lead_ms", 5)
        self.key_digits = (directory / "key").read_bytes().strip().split(b":")[1]
        self.scenario = read_scenario(directory / "scenario/scenario.toml")
        self.radio_count, self.positions = self.scenario.radio_count, self.scenario.positions
        self.events: dict[str, list[Fields]] = defaultdict(list)
        # By fault and radio, each begin and end.
        self.intervals: dict[tuple[str, int], list[list[float]]] = defaultdict(list)
        self.read_events(run["host_count"])
        for fault in run["medium_faults"]:
            for radio in fault["radios"]:
                self.intervals[fault["kind"], radio].append(
                    [fault["at_s"], fault["at_s"] + fault["duration_s"]])
        self.boots = [[boot for boot in self.events["boot"] if boot["target"] == radio]
                      for radio in range(self.radio_count)]
        # These are indexed by second and radio. A report's second is that of its confirmation.
        self.reports = np.zeros(self.positions.shape, REPORT_TYPE)
        self.has_gnss = np.zeros(self.positions.shape, bool)
        self.battery_shares = np.ones(self.positions.shape)
        # By second. The drops after a medium's fault say nothing about the host's load.
        self.are_media_running = np.array([not any(
            self.has_fault(radio, (*MEDIUM_FAULTS, "host_cut"), second - REJOIN_S, second + 2)
            for radio in range(run["host_count"])) for second in range(len(self.positions))])
        self.transport_drop_counts: Array = np.zeros(len(TRANSPORT_DROPS), np.uint64)
        self.frames = self.read_medium_records()
        # `replay_record` sets these. The pairs are indexed by second, observer and subject.
        self.is_scored = np.zeros((*self.positions.shape, self.radio_count), bool)
        self.simulated_report: Fields = {}

    def read_events(self, host_count: int) -> None:
        for event in map(json.loads, (self.directory / "events.jsonl").read_text().splitlines()):
            name, target = event["event"], event.get("target")
            self.events[name].append(event)
            for kind, (begin_names, end_name, _) in PROCESS_FAULTS.items():
                if name not in (*begin_names, end_name):
                    continue
                is_host = kind.startswith(("host", "medium"))
                for radio in range(target, self.radio_count, host_count) if is_host else [target]:
                    if name in begin_names:
                        self.intervals[kind, radio].append([event["time_s"], math.inf])
                    elif self.intervals[kind, radio]:
                        self.intervals[kind, radio][-1][1] = event["time_s"]

    def read_medium_records(self) -> list[Frames]:
        """Fill the report logs, GNSS states and batteries, and return the frames by radio."""
        frames = set()
        for path in sorted((self.directory / "media").iterdir()):
            data, offset = path.read_bytes(), 0
            while offset + 10 <= len(data):
                end = offset + 8 + struct.unpack_from("<I", data, offset)[0]
                record_type, body, offset = data[offset + 9], data[offset + 10:end], end
                if end > len(data):  # A kill has truncated the last record.
                    break
                if record_type == FRAME_RECORD:
                    radio, start_us, payload_bytes, power_dbm = struct.unpack_from("<HqId", body)
                    size_bytes = payload_bytes + self.scenario.limits["overhead_bytes"]
                    frames.add((start_us / 1e6, radio, size_bytes, power_dbm))
                elif record_type == REPORT_RECORD:
                    report = np.frombuffer(body, REPORT_TYPE)[0]
                    self.reports[report["confirmed_time_s"], report["radio"]] = report
                elif record_type == SECOND_RECORD:
                    second, _, host_count = struct.unpack_from("<iqI", body)
                    (radio_count,) = struct.unpack_from("<I", body, 24 + host_count)
                    radios = np.frombuffer(body, RADIO_SECOND_TYPE, radio_count, 28 + host_count)
                    self.has_gnss[second, radios["radio"]] = radios["has_gnss"]
                    self.battery_shares[second, radios["radio"]] = radios["battery_share"]
                    if self.are_media_running[second]:
                        self.transport_drop_counts += np.frombuffer(
                            body[-COUNTERS_TYPE.itemsize:], COUNTERS_TYPE)["drops"][0]
        return [Frames(rows[:, 0], rows[:, 2], rows[:, 3])
                for rows in split_by_radio(np.array(list(frames)).reshape(-1, 4), self.radio_count)]

    def has_fault(self, radio: int, kinds: Iterable[str], begin_s: float, end_s: float) -> bool:
        return any(first_s <= end_s and begin_s <= last_s
                   for kind in kinds for first_s, last_s in self.intervals[kind, radio])

    def has_storage_loss(self, radio: int, begin_s: float, end_s: float) -> bool:
        return any(begin_s <= boot["time_s"] <= end_s and boot["storage"] != "kept"
                   for boot in self.boots[radio])

    def get_true_positions(self, times_s: Iterable[float]) -> Array:
        """Return east + i * north, indexed by time and radio."""
        return np.array([self.scenario.get_positions(max(time_s, 0)) for time_s in times_s])

    def parse_time(self, text: str) -> float:
        return datetime.fromisoformat(text).timestamp() - self.start_unix_s

    def read_views(self, radio: int) -> tuple[Array, Array]:
        """Return the times and the contents of the radio's binary views."""
        view_type = np.dtype([
            ("magic", "u4"), ("entry_count", "u2"), ("observer", "u2"), ("boot_id", "u8"),
            ("uptime_us", "i8"), ("host_boot_time_us", "i8"), ("host_unix_time_us", "i8"),
            ("is_relay", "?"), ("entries", ENTRY_TYPE, self.radio_count)])
        bodies = [np.zeros(view_type.itemsize, np.uint8)]
        with (self.directory / "views" / f"{radio}.bin").open("rb") as file:
            while size := file.read(4):
                data = zlib.decompress(file.read(int.from_bytes(size, "little")))
                bodies.append(bodies[-1] + np.frombuffer(data, np.uint8))
        views: Array = np.concatenate(bodies).view(view_type)[1:]
        time_s = views["host_boot_time_us"] / 1e6 - self.origin_s
        is_in_run = (time_s >= 0) & (time_s < self.duration_s)
        if not is_in_run.any():
            raise ValueError(f"radio={radio} served no view; see {self.directory / 'logs'}")
        return time_s[is_in_run], views[is_in_run]

    def read_bodies(self) -> Iterator[tuple[Fields, bytes]]:
        """Yield the header and the body of each other response, and of each batch of TAK events."""
        with (self.directory / "bodies.bin").open("rb") as file:
            while sizes := file.read(8):
                header_size, data_size = struct.unpack("<II", sizes)
                yield json.loads(file.read(header_size)), zlib.decompress(file.read(data_size))
