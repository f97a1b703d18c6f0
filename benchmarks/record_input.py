"""Read a scenario, its tracks and the files of `--record`, without any code of the product."""

import csv
import itertools
import math
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

Numbers = NDArray[np.float64]
Positions = NDArray[np.complex128]
Flags = NDArray[np.bool_]

DEFAULTS = {
    "bitrate_bps": 20000, "overhead_bytes": 7, "max_payload_bytes": 255,
    "range_m": 2500, "path_loss_exponent": 3.5, "shadowing_db": 4, "loss": 0.15,
    "max_scored_loss": 0.3, "accuracy_m": 5, "first_fix_s": 30,
    "foot_speed_mps": 5, "vehicle_speed_mps": 35, "vehicle_acceleration_mps2": 3, "boarding_s": 20,
    "airtime": 0.1, "battery_wh": 4.4, "reserve": 0.2, "shift_s": 50400, "base_mw": 150,
    "receive_mw": 60, "transmit_mw": 100, "amplifier_efficiency": 0.33, "initial_charge": 1,
}
SUPPORTED_FAULT_KINDS = {"crash", "pause", "partition", "loss", "gnss_outage", "emergency"}
# These change the airtime, its limit or the links. Each is supported only at this value.
UNSUPPORTED_KEYS = {"profile": "none", "region": "none", "spreading_factor": 0, "hourly_airtime": 1,
                    "tx_power_spread_db": 0, "sensitivity_spread_db": 0, "noise_rise_db": 0}
STATUS_NAMES = ("unknown", "live", "stale", "recovered")
UNKNOWN, LIVE, STALE, RECOVERED = range(len(STATUS_NAMES))
VIEW_HEADER = ("time_s,observer,subject,scored,status,east_m,north_m,radius_m,age_s,"
               "fix_time_s,fix_east_m,fix_north_m")


@dataclass(frozen=True)
class Fault:
    """A fault that events.csv omits. `radios` is None for a `random` or `busiest` selection."""

    kind: str
    begin_s: float
    end_s: float
    radios: Flags | None


@dataclass(frozen=True)
class Scenario:
    """`positions` and `aboard` are indexed by second and radio."""

    duration_s: int
    radio_count: int
    limits: dict[str, float]
    has_terrain: bool
    faults: list[Fault]
    positions: Positions
    aboard: Flags

    def get_positions(self, time_s: float) -> Positions:
        second = int(time_s)
        before, after = self.positions[second], self.positions[second + 1]
        positions: Positions = before + (after - before) * (time_s - second)
        return positions


@dataclass(frozen=True)
class Events:
    """Per radio: the times of boots and storage losses, and the intervals without execution."""

    boot_times_s: list[list[float]]
    storage_loss_times_s: list[list[float]]
    stopped_intervals_s: list[list[tuple[float, float]]]


@dataclass(frozen=True)
class Frames:
    """One radio's frames, in time order."""

    start_s: Numbers
    size_bytes: Numbers
    power_dbm: Numbers


@dataclass(frozen=True)
class View:
    """One map, indexed by subject. The observer's own entry is `unknown`."""

    time_s: float
    observer: int
    is_scored: Flags
    status: Numbers
    estimate: Positions
    radius_m: Numbers
    age_s: Numbers
    fix_time_s: Numbers
    fix: Positions


def read_tracks(path: Path, duration_s: int) -> tuple[Positions, Flags]:
    rows = np.loadtxt(path, delimiter=",", skiprows=1, ndmin=2)
    if np.any(rows[:, 0] % 1 != 0):
        raise ValueError(f"{path}: fractional time_s is not supported")
    seconds = np.arange(duration_s + 2)
    tracks = split_by_radio(rows, int(rows[:, 1].max()) + 1)
    positions = [np.interp(seconds, track[:, 0], track[:, 2] + 1j * track[:, 3])
                 for track in tracks]
    aboard = [track[np.searchsorted(track[:, 0], seconds, "right") - 1, 4] == 1
              for track in tracks]
    return np.stack(positions, axis=1).astype(np.complex128), np.stack(aboard, axis=1)


def split_by_radio(rows: Numbers, radio_count: int) -> list[Numbers]:
    """Group rows that begin with `time_s,radio` by radio, each group in time order."""
    rows = rows[np.lexsort((rows[:, 0], rows[:, 1]))]
    return np.split(rows, np.searchsorted(rows[:, 1], np.arange(1, radio_count)))


def parse_fault(table: dict[str, Any], radio_count: int) -> Fault:
    radios = None
    if "radios" in table:
        radios = np.zeros(radio_count, dtype=np.bool_)
        radios[slice(None) if table["radios"] == "all" else table["radios"]] = True
    end_s = table["at_s"] + table.get("duration_s", math.inf)
    return Fault(table["kind"], table["at_s"], end_s, radios)


def get_range_factor(radio_table: dict[str, Any], path_loss_exponent: float) -> float:
    """Return the range as a multiple of the default radio's, whose link budget is 135 dB."""
    budget_db = float(np.max(radio_table.get("tx_power_dbm", 30))
                      - radio_table.get("sensitivity_dbm", -105))
    return math.pow(10, (budget_db - 135) / (10 * path_loss_exponent))


def read_scenario(path: Path) -> Scenario:
    document = tomllib.loads(path.read_text())
    if "tracks" not in document:
        raise ValueError(f"{path}: no `tracks` key; write the tracks with `ridgeline generate`")
    if document.get("repeater"):
        raise ValueError(f"{path}: [[repeater]] is not supported")
    limits: dict[str, float] = dict(DEFAULTS)
    for name in ("radio", "channel", "gnss", "motion", "budget"):
        limits.update(document.get(name, {}))
    for key, supported_value in UNSUPPORTED_KEYS.items():
        if limits.get(key, supported_value) != supported_value:
            raise ValueError(f"{path}: {key}={limits[key]} is not supported")
    if "range_m" not in document.get("channel", {}):
        limits["range_m"] *= get_range_factor(document.get("radio", {}),
                                              limits["path_loss_exponent"])
    duration_s = int(document["duration_s"])
    positions, aboard = read_tracks(path.parent / document["tracks"], duration_s)
    radio_count = positions.shape[1]
    faults = []
    for table in document.get("fault", []):
        if table["kind"] not in SUPPORTED_FAULT_KINDS:
            raise ValueError(f"{path}: fault kind={table['kind']} is not supported")
        if table["kind"] in ("partition", "gnss_outage") or (
                table["kind"] == "loss" and table["loss"] > limits["max_scored_loss"]):
            faults.append(parse_fault(table, radio_count))
    return Scenario(duration_s, radio_count, limits, "terrain" in document, faults, positions,
                    aboard)


def read_events(path: Path, radio_count: int) -> Events:
    events = Events([[] for _ in range(radio_count)], [[] for _ in range(radio_count)],
                    [[(-math.inf, math.inf)] for _ in range(radio_count)])
    with path.open() as file:
        rows = sorted(csv.DictReader(file), key=lambda row: float(row["time_s"]))
    for row in rows:
        time_s, radio, event = float(row["time_s"]), int(row["radio"]), row["event"]
        intervals = events.stopped_intervals_s[radio]
        is_stopped = intervals[-1][1] == math.inf
        if event == "boot":
            events.boot_times_s[radio].append(time_s)
        if event == "storage_lost":
            events.storage_loss_times_s[radio].append(time_s)
        elif event in ("boot", "resume") and is_stopped:
            intervals[-1] = (intervals[-1][0], time_s)
        elif event in ("crash", "pause") and not is_stopped:
            intervals.append((time_s, math.inf))
    return events


def read_frames(path: Path, radio_count: int) -> list[Frames]:
    rows = np.loadtxt(path, delimiter=",", skiprows=1, ndmin=2).reshape(-1, 4)
    return [Frames(group[:, 0], group[:, 2], group[:, 3])
            for group in split_by_radio(rows, radio_count)]


def parse_view(text: str, radio_count: int) -> View:
    for code, name in enumerate(STATUS_NAMES):
        text = text.replace(name, str(code))
    text = text.replace(",,", ",nan,").replace(",,", ",nan,").replace(",\n", ",nan\n")
    rows = np.loadtxt(text.splitlines(), delimiter=",", ndmin=2)
    time_s, observer = float(rows[0, 0]), int(rows[0, 1])
    if np.any(rows[:, :2] != rows[0, :2]) or not np.array_equal(
            rows[:, 2], np.delete(np.arange(radio_count), observer)):
        raise ValueError(f"time_s={time_s} observer={observer}: expected one row per other radio")
    own_entry = [time_s, observer, observer, 0, UNKNOWN] + [math.nan] * 7
    column = np.insert(rows, observer, own_entry, axis=0).T
    return View(time_s, observer, column[3] == 1, column[4], column[5] + 1j * column[6],
                column[7], column[8], column[9], column[10] + 1j * column[11])


def read_views(path: Path, radio_count: int) -> Iterator[View]:
    with path.open() as file:
        if file.readline().strip() != VIEW_HEADER:
            raise ValueError(f"{path}: expected the header {VIEW_HEADER}")
        while text := "".join(itertools.islice(file, radio_count - 1)):
            yield parse_view(text, radio_count)
