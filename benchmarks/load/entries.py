"""Check the entries of any output format against the true tracks and the binary views."""

import math
import re
from typing import Any, NamedTuple

import numpy as np

from load.record import Array, Record
from load.tally import Tally
from load.views import Summary
from record_input import UNKNOWN
from record_views import STALE_AGE_S

DESCRIPTION_PATTERN = re.compile(
    r"(live|stale|recovered): confirmed at most (\d+) s ago, radius (\d+) m")
# The default `[origin]`.
ORIGIN_LATITUDE, ORIGIN_LONGITUDE_DEG = math.radians(39.5), -121
PROJECTION_ERROR_M = 0.1


class Entry(NamedTuple):
    subject: int
    status: str
    emergency: bool
    position: complex = 0
    radius_m: float = 0
    age_s: float = 0


def compute_geocentric(latitude: float, longitude: float) -> tuple[float, float, float]:
    squared_eccentricity = 0.00669437999014
    radius_m = 6_378_137 / math.sqrt(1 - squared_eccentricity * math.sin(latitude) ** 2)
    return (radius_m * math.cos(latitude) * math.cos(longitude),
            radius_m * math.cos(latitude) * math.sin(longitude),
            radius_m * (1 - squared_eccentricity) * math.sin(latitude))


ORIGIN_X, _, ORIGIN_Z = compute_geocentric(ORIGIN_LATITUDE, 0)


def project_position(latitude_deg: Any, longitude_deg: Any) -> complex:
    """Return east + i * north in the tangent plane, which is the incident's to 5 cm at 20 km."""
    x, y, z = compute_geocentric(math.radians(float(latitude_deg)),
                                 math.radians(float(longitude_deg) - ORIGIN_LONGITUDE_DEG))
    return complex(y, (z - ORIGIN_Z) * math.cos(ORIGIN_LATITUDE)
                   - (x - ORIGIN_X) * math.sin(ORIGIN_LATITUDE))


def parse_description(subject: int, position: complex, text: str) -> Entry:
    """Return the entry of a GPX waypoint's `desc` or a TAK event's `remarks`."""
    if not (match := DESCRIPTION_PATTERN.search(text)):
        raise ValueError(f"subject={subject}: no status, age and radius in {text!r}")
    return Entry(subject, match[1], "EMERGENCY" in text, position, int(match[3]), int(match[2]))


class EntryChecker:
    def __init__(self, record: Record, tally: Tally, summaries: list[Summary]) -> None:
        self.record, self.tally, self.summaries = record, tally, summaries

    def check_entries(self, name: str, observer: int, begin_s: float, end_s: float,
                      entries: list[Entry]) -> None:
        """Check the `entries` of a view that was taken between `begin_s` and `end_s`."""
        def describe_index(index: int) -> str:
            return f"observer={observer} time_s={begin_s:.2f} {entries[index]}"

        columns: list[Array] = [np.array(column) for column in zip(*entries)]
        subjects, statuses, flags, positions, radii_m, ages_s = columns
        errors_m = np.abs(positions - self.record.get_true_positions([begin_s, end_s])[:, subjects])
        self.tally.add_array(f"radius.{name}", statuses == "live",
                             (errors_m.min(axis=0) > radii_m + PROJECTION_ERROR_M)
                             | (ages_s > STALE_AGE_S), describe_index)
        summary = self.summaries[observer]
        if rows := summary.find_adjacent_rows(begin_s, end_s):
            is_known, index = statuses != "unknown", np.ix_(np.array(rows), subjects)
            # With two versions, the flag can have changed twice between the binary views.
            has_wrong_flag = ((summary.emergency[index] != flags).all(axis=0)
                              & np.equal(*summary.emergency_version[index]))
            self.tally.add_array(
                f"api.{name}_matches_binary_view", True,
                has_wrong_flag | ((summary.status[index] != UNKNOWN) != is_known).all(axis=0)
                | is_known & (ages_s < begin_s - summary.confirmed_s[index][1] - 0.01),
                describe_index)
