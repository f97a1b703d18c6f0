"""Check the Cursor on Target events of a record, as a TAK client would apply them."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple
from xml.etree import ElementTree

import numpy as np

from load.clients import CONNECTION_MARKER
from load.entries import (PROJECTION_ERROR_M, Entry, EntryChecker, parse_description,
                          project_position)
from load.plan import COT_SENDERS
from load.record import Fields, Record
from load.tally import Tally
from load.views import Summary
from record_views import STALE_AGE_S

ALERT, CANCELLATION, PING, POSITION = "b-a-o-tbl", "b-a-o-can", "t-x-c-t", "a-f-G-U-C"
# A kill can lose the last writes of `cot-alerts.json`.
HISTORY_DELAY_S = 5
# After a boot, a stored raise that precedes a cancellation sends no alert for about this long.
RESTORED_RAISE_S = 120


class Event(NamedTuple):
    type: str
    subject: int
    uid_suffix: str
    position: complex
    error_m: float
    stale_s: float
    remarks: str


@dataclass
class Client:
    """What a client has received from one sender."""

    # The subject and `uid` suffix of each alert without a cancellation.
    alerts: set[tuple[int, str]] = field(default_factory=set)
    # By subject, the time of the view that ended its last alert.
    end_times_s: dict[int, float] = field(default_factory=dict)
    # The subjects whose alert the sender may repeat from its history, without holding the raise.
    repeated_subjects: set[int] = field(default_factory=set)

    def apply_events(self, time_s: float, events: list[Event]) -> None:
        previous_subjects = {subject for subject, _ in self.alerts}
        for event in events:
            if event.type == ALERT:
                self.alerts.add((event.subject, event.uid_suffix))
            elif event.type == CANCELLATION:
                self.alerts.discard((event.subject, event.uid_suffix))
        for subject in previous_subjects - {subject for subject, _ in self.alerts}:
            self.end_times_s[subject] = time_s
            self.repeated_subjects.discard(subject)


class CotChecker(EntryChecker):
    def __init__(self, record: Record, tally: Tally, summaries: list[Summary]) -> None:
        super().__init__(record, tally, summaries)
        # By sender and time, the events of each view.
        self.views: dict[int, dict[float, list[Event]]] = defaultdict(lambda: defaultdict(list))
        self.new_connections: set[int] = set()

    def collect_events(self, header: Fields, body: bytes) -> None:
        sender = header["radio"]
        for text in body.split(b"\0"):
            if text == CONNECTION_MARKER:
                self.new_connections.add(sender)
                continue
            element = ElementTree.fromstring(text)
            fields = element.attrib
            if sender in self.new_connections:
                self.new_connections.remove(sender)
                self.tally.add_result("tak.ping_first", fields["type"] != PING or len(text) >= 1024,
                                      header)
            if fields["type"] == PING:
                continue
            _, start, subject, *suffix = fields["uid"].split("-", 3)
            self.tally.add_result("tak.uid_and_start", int(start) != self.record.start_unix_s
                                  or fields["start"] != fields["time"], text)
            point = next(element.iter("point")).attrib
            time_s = self.record.parse_time(fields["time"])
            self.views[sender][time_s].append(Event(
                fields["type"], int(subject), "".join(suffix),
                project_position(point["lat"], point["lon"]), float(point["ce"]),
                self.record.parse_time(fields["stale"]) - time_s,
                element.findtext("detail/remarks", "")))

    def check_positions(self, sender: int, time_s: float, events: list[Event]) -> dict[int, Entry]:
        """Return the entries by subject."""
        period_s, entries = COT_SENDERS[sender][1], dict[int, Entry]()
        truths = self.record.get_true_positions(time_s + np.arange(2 * period_s + 2))
        for event in events:
            example = f"sender={sender} time_s={time_s:.1f} {event}"
            if event.type == ALERT:
                self.tally.add_result("tak.alert_precedes_positions", entries, example)
            if event.type != POSITION:
                continue
            self.tally.add_result("tak.one_event_per_entry", event.subject in entries, example)
            entry = parse_description(event.subject, event.position, event.remarks)
            entries[event.subject], validity_s = entry, 0
            if entry.status == "live":
                validity_s = min(2 * period_s + 1, STALE_AGE_S - int(entry.age_s))
                error_m = np.abs(truths[:validity_s + 1, event.subject] - event.position).max()
                self.tally.add_result("tak.ce_holds_throughout",
                                      error_m > event.error_m + PROJECTION_ERROR_M, example)
            self.tally.add_result("tak.validity",
                                  not -0.01 < 1.5 * event.stale_s - validity_s < 1.01, example)
        return entries

    def check_view(self, sender: int, time_s: float, events: list[Event], client: Client) -> None:
        record, entries = self.record, self.check_positions(sender, time_s, events)
        alerts = {(event.subject, event.uid_suffix) for event in events if event.type == ALERT}
        example = f"sender={sender} time_s={time_s:.1f}"
        # Their alert follows the sender's history rather than its map.
        excused_subjects = set(client.repeated_subjects)
        if record.has_fault(sender, ["down"], time_s - RESTORED_RAISE_S, time_s):
            excused_subjects |= client.end_times_s.keys()
        for subject in entries.keys() - excused_subjects:
            self.tally.add_result("tak.alert_matches_flag",
                                  ((subject, "9-1-1") in alerts) != entries[subject].emergency,
                                  f"{example} subject={subject}")
        for subject, suffix in client.alerts:
            self.tally.add_result("tak.alert_repeated_or_cancelled",
                                  subject in entries and (subject, suffix) not in alerts,
                                  f"{example} subject={subject} uid_suffix={suffix}")
        alerted_subjects = {subject for subject, _ in alerts}
        self.check_entries("tak", sender, time_s, time_s, [
            entries.get(subject, Entry(subject, "unknown", subject in alerted_subjects))
            for subject in range(record.radio_count)
            if subject in entries or subject not in excused_subjects])

    def check_restart(self, sender: int, previous_s: float, time_s: float, client: Client) -> None:
        """Check the first view after a restart, which follows the view at `previous_s`."""
        if any(previous_s < boot["time_s"] < time_s and boot["storage"] == "empty"
               for boot in self.record.boots[sender]):
            client.alerts, client.end_times_s = set(), {}
        client.repeated_subjects = {subject for subject, _ in client.alerts} | {
            subject for subject, end_s in client.end_times_s.items()
            if end_s > previous_s - HISTORY_DELAY_S}
        request_times_s = {event["target"]: event["time_s"] for event
                           in self.record.events["emergency_request"] if event["time_s"] < time_s}
        alerted_subjects = {event.subject for event in self.views[sender][time_s]
                            if event.type == ALERT}
        for subject, end_s in client.end_times_s.items():
            if subject not in client.repeated_subjects and request_times_s.get(subject, 0) < end_s:
                self.tally.add_result("tak.cancelled_alert_not_revived",
                                      subject in alerted_subjects,
                                      f"sender={sender} time_s={time_s:.1f} subject={subject}")

    def check_senders(self) -> None:
        record = self.record
        for sender, views in self.views.items():
            client, previous_s = Client(), -math.inf
            for time_s, events in sorted(views.items()):
                if record.has_fault(sender, ["down"], previous_s, time_s):
                    self.check_restart(sender, previous_s, time_s, client)
                elif previous_s > 0 and not record.has_fault(sender, ["pause"], previous_s, time_s):
                    self.tally.add_result(
                        "timing.tak_period", abs(time_s - previous_s - COT_SENDERS[sender][1]) > 1,
                        f"sender={sender} time_s={time_s:.1f} previous_s={previous_s:.1f}")
                client.apply_events(time_s, events)
                # A fault or the end of the run may have truncated the view.
                if time_s < record.duration_s - 5 and not record.has_fault(
                        sender, ["down", "pause"], time_s, time_s + 1):
                    self.check_view(sender, time_s, events, client)
                previous_s = time_s
