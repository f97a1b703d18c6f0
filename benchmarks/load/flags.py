"""Check every observer's emergency flags and their versions against the history of requests."""

from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np

from load.record import MEDIUM_FAULTS, Array, Fields, Record
from load.tally import Tally
from load.views import Summary

DEADLINE_S = 120
# The longest time from a request to its first frame, and from an echo to the flag on a map.
RESPONSE_TIME_S = 6
SENT_STATES = ("sent", "echoed")


@dataclass
class Request:
    """A request that may have taken effect. `next_s` is the begin of its radio's next one."""

    is_raise: bool
    begin_s: float
    end_s: float
    is_accepted: bool
    next_s: float
    is_change: bool = True
    is_acknowledged: bool = False
    # The `own_status` events between the response and the next request or restart.
    statuses: list[Fields] = field(default_factory=list)


def find_request(history: list[Request], first_index: int, is_raise: bool,
                 time_s: float) -> int | None:
    """Return the least index from `first_index` on that explains `is_raise` at `time_s`."""
    return next((index for index, request in enumerate(history) if index >= first_index
                 and request.is_raise == is_raise and request.begin_s <= time_s), None)


class FlagChecker:
    def __init__(self, record: Record, tally: Tally, summaries: list[Summary]) -> None:
        self.record, self.tally, self.summaries = record, tally, summaries
        self.latencies_s: dict[str, list[float]] = defaultdict(list)
        self.histories: dict[int, list[Request]] = {}
        responses = {(event["target"], event["request_s"]): event
                     for event in record.events["emergency_response"]}
        for event in record.events["emergency_request"]:
            self.add_request(event, responses.get((event["target"], event["request_s"]),
                                                  {"status": None, "time_s": record.duration_s}))
        for radio, history in self.histories.items():
            for request in history:
                self.collect_statuses(radio, request)

    def add_request(self, event: Fields, response: Fields) -> None:
        radio, status = event["target"], response["status"]
        request = Request(event["method"] == "PUT", event["request_s"], response["time_s"],
                          status == 202, self.record.duration_s)
        was_down = any(begin_s + 0.1 < request.begin_s and request.end_s < end_s
                       for begin_s, end_s in self.record.intervals["down", radio])
        if status == 202 or status is None and not was_down:
            history = self.histories.setdefault(radio, [])
            if history:
                history[-1].next_s = request.begin_s
                request.is_change = history[-1].is_raise != request.is_raise
            history.append(request)

    def collect_statuses(self, radio: int, request: Request) -> None:
        stop_times_s = [begin_s for begin_s, _ in self.record.intervals["down", radio]]
        limit_s = min([request.next_s, *(time_s for time_s in stop_times_s
                                         if time_s > request.begin_s)])
        request.statuses = [
            status for status in self.record.events["own_status"] if status["target"] == radio
            and request.end_s < status["request_s"] and status["time_s"] < limit_s]
        summary = self.summaries[radio]
        rows = (summary.time_s > request.end_s + 2) & (summary.time_s < limit_s)
        request.is_acknowledged = request.is_accepted and (
            request.is_raise in summary.emergency[rows, radio]
            or any(status["is_emergency_acknowledged"]
                   and status["is_emergency_requested"] == request.is_raise
                   for status in request.statuses))

    def get_suffix(self, subject: int, time_s: float) -> str:
        """Separate the results to which the limits in docs/emergency.md apply."""
        has_loss = (self.record.has_storage_loss(subject, 0, time_s)
                    or self.record.has_fault(subject, ["write_error"], 0, time_s))
        return "/subject_lost_storage" if has_loss else ""

    def check_flag_order(self, observer: int, subject: int) -> None:
        """Each change of a flag needs a later request with its value, until a storage loss."""
        summary = self.summaries[observer]
        flags, index, value = summary.emergency[:, subject], -1, False
        for row in sorted({*(np.flatnonzero(np.diff(flags)) + 1), *summary.loss_rows}):
            if row in summary.loss_rows:
                index, value = -1, False
            if flags[row] == value:
                continue
            time_s = summary.time_s[row]
            successor = find_request(self.histories[subject], index + 1, flags[row], time_s)
            name = "emergency.clear_kept" if flags[row] else "emergency.raise_kept"
            name += "_across_restart" if summary.boot_id[row] != summary.boot_id[row - 1] else ""
            self.tally.add_result(name + self.get_suffix(subject, time_s), successor is None,
                                  f"observer={observer} subject={subject} time_s={time_s:.1f}")
            if successor is not None:
                index, value = successor, flags[row]

    def check_versions(self, subject: int) -> None:
        """On each map, and across all, a greater `emergency_version` is that of a later request."""
        first_times_s: dict[tuple[int, bool], float] = {}
        for observer, summary in enumerate(self.summaries):
            versions, flags = summary.emergency_version[:, subject], summary.emergency[:, subject]
            rows = np.flatnonzero((versions[1:] != versions[:-1]) | (flags[1:] != flags[:-1])) + 1
            for row in 0, *rows:
                time_s, key = summary.time_s[row], (int(versions[row]), bool(flags[row]))
                first_times_s[key] = min(time_s, first_times_s.get(key, time_s))
                if row not in summary.loss_rows:
                    self.tally.add_result(
                        "emergency.version_increases" + self.get_suffix(subject, time_s),
                        versions[row] <= versions[row - 1],
                        f"observer={observer} subject={subject} time_s={time_s:.1f} "
                        f"version={versions[row]} previous_version={versions[row - 1]}")
        index = 0
        for (version, flag), time_s in sorted(first_times_s.items()):
            example = f"subject={subject} version={version} flag={flag} time_s={time_s:.1f}"
            self.tally.add_result("emergency.version_has_one_flag",
                                  flag and (version == 0 or (version, False) in first_times_s),
                                  example)
            if version > 0:
                successor = find_request(self.histories[subject], index, flag, time_s)
                self.tally.add_result("emergency.version_follows_requests"
                                      + self.get_suffix(subject, self.record.duration_s),
                                      successor is None, example)
                index = successor or index

    def find_holders(self, subject: int, request: Request, rows_by_observer: dict[int, Array]
                     ) -> Array:
        """Return, by second and observer, whether it has shown `request` for `DEADLINE_S`."""
        record = self.record
        is_holder = np.zeros((record.duration_s + DEADLINE_S, record.radio_count), bool)
        for observer, rows in rows_by_observer.items():
            summary = self.summaries[observer]
            # A map without the flag holds the clear only if it has shown the raise.
            if request.is_raise or (summary.emergency[max(0, rows[0] - 2), subject]
                                    and not record.has_storage_loss(observer, 0, request.next_s)):
                is_holder[summary.time_s[rows].astype(int), observer] = (
                    summary.emergency[rows, subject] == request.is_raise)
        is_holder &= np.roll(is_holder, DEADLINE_S, axis=0)
        return is_holder

    def check_delivery(self, subject: int, request: Request) -> None:
        """Compare all maps with one acknowledged request, until the subject's next request."""
        record, tally = self.record, self.tally
        kind = "raise" if request.is_raise else "clear"
        suffix = self.get_suffix(subject, request.next_s)
        example = f"subject={subject} {kind}_s={request.end_s:.1f}"
        rows_by_observer = {
            observer: rows for observer, summary in enumerate(self.summaries)
            if len(rows := np.flatnonzero((summary.time_s > request.end_s)
                                          & (summary.time_s < request.next_s)))}
        is_holder, final_results = self.find_holders(subject, request, rows_by_observer), {}
        for observer, rows in rows_by_observer.items():
            summary = self.summaries[observer]
            time_s, is_scored = summary.time_s[rows], summary.is_scored[rows, subject]
            is_wrong = summary.emergency[rows, subject] != request.is_raise
            is_due = time_s > request.end_s + DEADLINE_S

            def describe_row(row: int) -> str:
                return (f"observer={observer} {example} first_wrong_s={time_s[row]:.0f} "
                        f"last_wrong_s={time_s[is_wrong][-1]:.0f}")

            tally.add_array(f"emergency.{kind}_within_120_s{suffix}", is_due & is_scored, is_wrong,
                            describe_row)
            seconds = time_s.astype(int)
            has_holder = (record.is_scored[seconds, observer] & is_holder[seconds]).any(axis=1)
            tally.add_array(f"emergency.{kind}_of_unscored_subject_spreads{suffix}",
                            is_due & ~is_scored & has_holder, is_wrong, describe_row)
            if observer == subject and record.has_storage_loss(subject, request.begin_s,
                                                               request.next_s):
                tally.add_result(f"emergency.own_map_shows_no_older_flag{suffix}",
                                 is_wrong[time_s > request.end_s + 2].any(), example)
            if len(rows) >= 60 and is_scored[:60].all():
                shown_s = time_s[-1] if is_wrong.all() else time_s[is_wrong.argmin()]
                self.latencies_s[kind].append(shown_s - request.end_s)
            if is_due[-1] and time_s[-1] > request.next_s - 3:
                final_results[observer] = not is_wrong[-1]
        if subject in final_results and not record.has_fault(
                subject, ["down"], request.next_s - 60, request.next_s):
            tally.add_result(f"emergency.acknowledged_{kind}_not_lost{suffix}",
                             not any(final_results.values()), example)
            tally.add_result(f"emergency.own_map_keeps_{kind}{suffix}",
                             not final_results[subject], example)

    def check_status(self, radio: int, request: Request, status: Fields) -> None:
        example = f"request_s={request.end_s:.2f} is_raise={request.is_raise} status={status}"
        time_s, delivery = status["time_s"], status["emergency_delivery"]
        is_current = status["is_emergency_requested"] == request.is_raise and delivery != "none"
        self.tally.add_result("emergency.accepted_request_takes_effect", not is_current, example)
        if status["is_emergency_acknowledged"]:
            self.tally.add_result("emergency.acknowledged_flag_on_own_map",
                                  status["flag"] != status["is_emergency_requested"], example)
        if request.is_change and any(
                begin_s + 2 < request.begin_s and time_s < end_s
                for begin_s, end_s in self.record.intervals["write_error", radio]):
            self.tally.add_result(
                "emergency.acknowledgement_needs_sync_or_echo",
                is_current and status["is_emergency_acknowledged"] and delivery != "echoed",
                example)
        if is_current and delivery == "echoed" and time_s + 3 < request.next_s:
            is_shown = any(
                request.is_raise in summary.emergency[
                    np.abs(summary.time_s - time_s) < RESPONSE_TIME_S, radio]
                for observer, summary in enumerate(self.summaries) if observer != radio)
            self.tally.add_result("timing.echoed_flag_on_another_map", not is_shown, example)

    def check_transmission(self, radio: int, request: Request) -> None:
        record, example = self.record, f"radio={radio} request_s={request.end_s:.2f}"
        sent_s = min((status["time_s"] for status in request.statuses
                      if status["emergency_delivery"] in SENT_STATES
                      and status["is_emergency_requested"] == request.is_raise), default=np.inf)
        due_s = request.end_s + RESPONSE_TIME_S
        if request.statuses and request.next_s > due_s and not record.has_fault(
                radio, ["down", "pause", *MEDIUM_FAULTS], request.begin_s - 5, due_s):
            self.tally.add_result("timing.request_sent_within_6_s", sent_s > due_s, example)
        if request.is_change and sent_s < np.inf:
            start_s = record.frames[radio].start_s
            has_frame = np.any((start_s > request.begin_s) & (start_s < sent_s + 0.5))
            self.tally.add_result("emergency.sent_means_frame_on_air", not has_frame,
                                  f"{example} sent_s={sent_s:.2f}")

    def check_flags(self) -> None:
        # By flag value and subject, the begin of the first request that can explain a version.
        first_s = np.full((2, self.record.radio_count), np.inf)
        for subject, history in self.histories.items():
            first_s[:, subject] = history[0].begin_s, min(
                (request.begin_s for request in history if request.is_raise), default=np.inf)
            self.check_versions(subject)
            for request in (request for request in history if request.is_accepted):
                for status in request.statuses:
                    self.check_status(subject, request, status)
                self.check_transmission(subject, request)
                if request.is_acknowledged:
                    self.check_delivery(subject, request)
        for observer, summary in enumerate(self.summaries):
            for name, values, begin_s in (("version", summary.emergency_version > 0, first_s[0]),
                                          ("flag", summary.emergency, first_s[1])):
                self.tally.add_array(
                    f"emergency.{name}_not_invented", summary.time_s[:, None] < begin_s, values,
                    lambda row, subject:
                    f"observer={observer} subject={subject} time_s={summary.time_s[row]:.1f}")
            for subject in self.histories:
                self.check_flag_order(observer, subject)
        self.tally.figures["emergency_request_count"] = len(self.record.events["emergency_request"])
        for kind, latencies_s in self.latencies_s.items():
            self.tally.figures[f"{kind}_latency_p50_p99_max_s"] = np.percentile(
                latencies_s, [50, 99, 100]).round().tolist()
