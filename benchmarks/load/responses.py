"""Check the JSON views, event streams, exports, health reports and metrics of a record."""

import json
import re
from collections.abc import Iterable
from xml.etree import ElementTree

import numpy as np

from load.cot import CotChecker
from load.entries import (PROJECTION_ERROR_M, Entry, EntryChecker, parse_description,
                          project_position)
from load.orders import OrderChecker
from load.record import Fields, Record
from load.tally import Tally
from load.views import CM_TO_POSITION, Summary, predict_positions_cm

GPX_UNKNOWN_PATTERN = re.compile(
    r"\(radio (\d+)(?:, withheld until this radio has caught up)?(, EMERGENCY)?\)")
METRIC_PATTERN = re.compile(r"# (HELP|TYPE) ridgeline_.+|ridgeline_\w+(\{.*\})? ([-+.\de]+|NaN)")
METRIC_NAMES = """radio_info uptime_seconds healthy battery_ratio is_relay entries emergencies
    duplicate_numbers mismatched_radios transmitted_frames_total transmitted_bytes_total
    received_frames_total refusals_total refused_datagrams_total expired_inputs_total
    dropped_conditional_frames_total carrier_queries_total unanswered_carrier_queries_total
    gnss_samples_total unusable_gnss_samples_total syncs_total failed_syncs_total
    timeout_delay_seconds""".split()
POSITION_FIELDS = {"east_m", "north_m", "latitude_deg", "longitude_deg", "radius_m", "age_s",
                   "estimate_time_s", "motion"}
# The required and the optional fields of an entry, by its status and by its flag.
STATUS_FIELDS: dict[str, tuple[set[str], set[str]]] = {
    "unknown": (set(), {"is_position_withheld"}),
    "live": (POSITION_FIELDS | {"fix"}, {"confirmed"}),
    "stale": (POSITION_FIELDS | {"fix"}, set()),
    "recovered": (POSITION_FIELDS | {"last_known"}, set())}
FLAG_FIELDS: dict[bool, tuple[set[str], set[str]]] = {
    True: ({"emergency_version"}, {"emergency_time_s", "is_emergency_restored",
                                   "has_command_acknowledgment"}),
    False: (set(), {"emergency_version", "is_clear_restored"})}
# The time after which each fault must fail `/health`.
HEALTH_DELAYS_S = {"medium_kill": 7, "medium_pause": 7, "gnss_outage": 7, "write_error": 17}


def has_documented_fields(entry: Fields) -> bool:
    required, optional = (by_status | by_flag for by_status, by_flag
                          in zip(STATUS_FIELDS[entry["status"]], FLAG_FIELDS[entry["emergency"]]))
    return entry.keys() - optional == required | {"radio", "status", "emergency"}


def get_json_position(fields: Fields) -> complex:
    return project_position(fields.get("latitude_deg", 0), fields.get("longitude_deg", 0))


class ResponseChecker(EntryChecker):
    def __init__(self, record: Record, tally: Tally, summaries: list[Summary]) -> None:
        super().__init__(record, tally, summaries)
        # By the time of its request, the time of each event stream's last view.
        self.stream_times_s: dict[float, float] = {}

    def check_confirmed_positions(self, observer: int, time_s: float,
                                  entries: list[Fields]) -> None:
        """`confirmed`, or else the estimate, is the sender's prediction for its confirmation."""
        entries = [entry for entry in entries if entry["status"] == "live"]
        confirmed_s = np.array([round(time_s - entry["age_s"]) for entry in entries], int)
        reports = self.record.reports[confirmed_s, [entry["radio"] for entry in entries]]
        expected = predict_positions_cm(reports, confirmed_s) @ CM_TO_POSITION
        shown = [entry.get("confirmed", entry) for entry in entries]
        positions = np.array([complex(fields["east_m"], fields["north_m"]) for fields in shown])
        self.tally.add_array(
            "authenticity.confirmed_position", reports["confirmed_time_s"] == confirmed_s,
            (np.abs(positions - expected) > 0.001)
            | (np.abs(positions - list(map(get_json_position, shown))) > PROJECTION_ERROR_M),
            lambda index: f"observer={observer} expected={expected[index]} {entries[index]}")

    def check_json_versions(self, observer: int, time_s: float, entries: list[Fields]) -> None:
        def describe_index(index: int) -> str:
            return f"observer={observer} time_s={time_s:.2f} {entries[index]}"

        raise_s = np.array([entry.get("emergency_time_s", 0) for entry in entries])
        self.tally.add_array("emergency.time_not_in_future", raise_s > 0, raise_s > time_s + 1,
                             describe_index)
        summary = self.summaries[observer]
        if rows := summary.find_adjacent_rows(time_s, time_s):
            versions = np.array([entry.get("emergency_version", 0) for entry in entries])
            bounds = summary.emergency_version[rows]
            self.tally.add_array("api.version_matches_binary_view", True,
                                 (versions < bounds.min(axis=0)) | (versions > bounds.max(axis=0)),
                                 describe_index)

    def check_json_view(self, header: Fields, body: bytes) -> None:
        view, observer = json.loads(body), header["radio"]
        entries, time_s = view["entries"], view["host_unix_ms"] / 1000 - self.record.start_unix_s
        is_valid = (view["observer"] == observer and all(map(has_documented_fields, entries))
                    and [entry["radio"] for entry in entries] == [*range(self.record.radio_count)])
        self.tally.add_result("api.view_schema", not is_valid, header)
        if not is_valid:
            return
        is_stream = header["source"] == "/api/events"
        self.check_entries("event" if is_stream else "view", observer, time_s, time_s, [
            Entry(entry["radio"], entry["status"], entry["emergency"], get_json_position(entry),
                  entry.get("radius_m", 0), entry.get("age_s", 0)) for entry in entries])
        self.check_confirmed_positions(observer, time_s, entries)
        self.check_json_versions(observer, time_s, entries)
        if is_stream:
            previous_s = self.stream_times_s.get(header["request_s"])
            if previous_s and not self.record.has_fault(observer, ["pause"], previous_s, time_s):
                self.tally.add_result(
                    "timing.one_event_per_second", not 0.9 < time_s - previous_s < 2,
                    f"observer={observer} time_s={time_s:.2f} previous_s={previous_s:.2f}")
            self.stream_times_s[header["request_s"]] = time_s

    def check_export(self, name: str, header: Fields, time_text: str, entries: list[Entry]) -> None:
        """An export states the nearest GNSS second."""
        time_s = self.record.parse_time(time_text)
        begin_s, end_s = header["request_s"], header["time_s"]
        is_current = begin_s - 0.51 < time_s < end_s + 0.51
        self.tally.add_result(f"api.{name}_time", not is_current, header)
        self.tally.add_result(f"api.{name}_lists_everyone", sorted(
            entry.subject for entry in entries) != [*range(self.record.radio_count)], header)
        if is_current:
            self.check_entries(name, header["radio"], max(begin_s, time_s - 0.51),
                               min(end_s, time_s + 0.51), entries)

    def check_geojson(self, header: Fields, body: bytes) -> None:
        collection, entries = json.loads(body), []
        for feature in collection["features"]:
            fields, geometry = feature["properties"], feature["geometry"]
            self.tally.add_result("api.geojson_geometry",
                                  (geometry is None) != (fields["status"] == "unknown"), header)
            position = project_position(*geometry["coordinates"][::-1]) if geometry else 0
            entries.append(Entry(fields["radio"], fields["status"], fields["emergency"], position,
                                 fields.get("radius_m", 0), fields.get("age_s", 0)))
        self.check_export("geojson", header, collection["time"], entries)

    def check_gpx(self, header: Fields, body: bytes) -> None:
        root = ElementTree.fromstring(body)
        entries = [Entry(int(radio), "unknown", bool(flag)) for radio, flag
                   in GPX_UNKNOWN_PATTERN.findall(root.findtext("{*}metadata/{*}desc", ""))]
        # Waypoints are in radio order. A surplus one gets a number beyond the roster.
        subjects = sorted({*range(self.record.radio_count + 1)}
                          - {entry.subject for entry in entries})
        for subject, waypoint in zip(subjects, root.findall("{*}wpt")):
            position = project_position(waypoint.get("lat"), waypoint.get("lon"))
            entries.append(parse_description(subject, position, waypoint.findtext("{*}desc", "")))
        self.check_export("gpx", header, root.findtext("{*}metadata/{*}time", ""), entries)

    def check_health(self, header: Fields, body: bytes) -> None:
        radio, time_s, problems = header["radio"], header["time_s"], json.loads(body)["problems"]
        example = f"radio={radio} time_s={time_s:.1f} problems={problems}"
        self.tally.add_result("api.health_status_matches_causes",
                              header["status"] != (503 if problems else 200), example)
        for kind, delay_s in HEALTH_DELAYS_S.items():
            if any(begin_s + delay_s < header["request_s"] and time_s < end_s
                   for begin_s, end_s in self.record.intervals[kind, radio]):
                self.tally.add_result(f"api.unhealthy_during_{kind}", not problems, example)
        summary = self.summaries[radio]
        rows = summary.find_adjacent_rows(header["request_s"], time_s)
        if rows and summary.is_scored[rows].any(axis=1).all():
            self.tally.add_result("timing.healthy_while_scored", problems, example)

    def check_metrics(self, header: Fields, body: bytes) -> None:
        text = body.decode()
        errors = [name for name in METRIC_NAMES if f"\nridgeline_{name}" not in text]
        errors += [line for line in text.splitlines() if not METRIC_PATTERN.fullmatch(line)]
        self.tally.add_result("api.metrics", errors, f"{header} {errors}")

    def check_incident(self, header: Fields, body: bytes) -> None:
        radios = [person["radio"] for person in json.loads(body)["roster"]]
        self.tally.add_result("api.roster", radios != [*range(self.record.radio_count)], header)

    def check_terrain(self, header: Fields, body: bytes) -> None:
        expected_status = 200 if self.record.scenario.has_terrain else 404
        self.tally.add_result("api.terrain", header["status"] != expected_status, header)

    def check_bodies(self, bodies: Iterable[tuple[Fields, bytes]]) -> None:
        cot_checker = CotChecker(self.record, self.tally, self.summaries)
        handlers = {"/api/view": self.check_json_view, "/api/events": self.check_json_view,
                    "/api/view.geojson": self.check_geojson, "/api/view.gpx": self.check_gpx,
                    "/health": self.check_health, "/metrics": self.check_metrics,
                    "/api/incident": self.check_incident, "/api/terrain": self.check_terrain,
                    "/api/orders": OrderChecker(self.record, self.tally).check_response,
                    "cot": cot_checker.collect_events}
        for header, body in bodies:
            self.tally.add_result("security.key_not_in_response", self.record.key_digits in body,
                                  header)
            handlers[header["source"]](header, body)
        cot_checker.check_senders()
