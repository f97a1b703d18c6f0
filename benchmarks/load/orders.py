"""Check every radio's orders and roll calls against the requests. No two orders have one kind."""

import json
import math
from collections import defaultdict
from dataclasses import dataclass, field

from load.plan import COMMAND_POST
from load.record import Fields, Record
from load.tally import Tally

DEADLINE_S = 120
RECEIPTS = ("delivered", "acknowledged")


@dataclass
class History:
    """The times of one order's requests and responses."""

    addressees: set[int]
    request_s: float
    response_s: float = math.inf
    cancel_request_s: float = math.inf
    cancel_response_s: float = math.inf
    # By radio, the time of its person's first request.
    acknowledgment_times_s: dict[int, float] = field(default_factory=dict)
    # By receipt and radio, when that radio first showed it as saved.
    receipt_times_s: dict[str, dict[int, float]] = field(default_factory=lambda: defaultdict(dict))
    # By radio, when it last showed the end as saved.
    end_times_s: dict[int, float] = field(default_factory=dict)
    # By radio, when a roll call first stated that it has the order.
    claim_times_s: dict[int, float] = field(default_factory=dict)


class OrderChecker:
    def __init__(self, record: Record, tally: Tally) -> None:
        self.record, self.tally = record, tally
        self.histories = {
            event["kind"]: History({*(event["radios"] or range(record.radio_count))},
                                   event["time_s"]) for event in record.events["order_request"]}
        for name, attribute in (("order_response", "response_s"),
                                ("cancel_request", "cancel_request_s"),
                                ("cancel_response", "cancel_response_s")):
            for event in record.events[name]:
                setattr(self.histories[event["kind"]], attribute, event["time_s"])
        for event in record.events["acknowledgment_request"]:
            if history := self.histories.get(event["kind"]):
                history.acknowledgment_times_s.setdefault(event["target"], event["time_s"])

    def check_statements(self, header: Fields, order: Fields, history: History) -> None:
        """Check that `order` states nothing false, and note what it states."""
        radio, time_s = header["radio"], header["time_s"]
        example = f"observer={radio} time_s={time_s:.1f} kind={order['kind']}"
        holders = {*order["delivered"], *order["acknowledged"]}
        self.tally.add_result(
            "orders.only_addressees", not history.addressees >= {*holders, *order["pending"]}
            or order["own_receipt"] in RECEIPTS and radio not in history.addressees, example)
        self.tally.add_result("orders.acknowledgment_not_invented", any(
            history.acknowledgment_times_s.get(subject, math.inf) > time_s
            for subject in order["acknowledged"]), example)
        if order["is_active"]:
            self.tally.add_result(
                "orders.not_revived", radio in history.end_times_s
                and not self.record.has_storage_loss(radio, history.end_times_s[radio], time_s),
                example)
        else:
            self.tally.add_result("orders.end_not_invented", time_s < history.cancel_request_s,
                                  example)
        for subject in holders - history.claim_times_s.keys():
            history.claim_times_s[subject] = time_s
        if order["is_saved"] and order["is_active"]:
            history.receipt_times_s[order["own_receipt"]].setdefault(radio, time_s)
        elif order["is_saved"]:
            history.end_times_s[radio] = time_s

    def is_due(self, sender: int, receiver: int, sent_s: float, time_s: float) -> bool:
        """Return whether `receiver` must hold at `time_s` what `sender` has held since `sent_s`."""
        record = self.record
        return bool(sent_s + DEADLINE_S < time_s < record.duration_s
                    and record.is_scored[int(time_s), receiver, sender]
                    and not record.has_storage_loss(sender, sent_s, time_s)
                    and not record.has_fault(sender, ["down", "write_error"], sent_s, sent_s + 2))

    def check_delivery(self, header: Fields, kind: str, order: Fields | None) -> None:
        radio, time_s, history = header["radio"], header["request_s"], self.histories[kind]
        example = f"observer={radio} time_s={time_s:.1f} kind={kind}"
        if self.is_due(COMMAND_POST, radio, history.cancel_response_s, time_s):
            self.tally.add_result("orders.end_within_120_s", order and order["is_active"], example)
        if header["time_s"] > history.cancel_request_s:
            return
        has_order = order is not None and order["own_receipt"] in RECEIPTS
        if radio in history.addressees and self.is_due(COMMAND_POST, radio, history.response_s,
                                                       time_s):
            self.tally.add_result("orders.shown_within_120_s", not has_order, example)
        if history.claim_times_s.get(radio, math.inf) < time_s and not self.record.has_fault(
                radio, ["down"], history.request_s, time_s):
            self.tally.add_result("orders.delivery_not_invented", not has_order, example)
        for index, receipt in enumerate(RECEIPTS if radio == COMMAND_POST else ()):
            holders = {subject for name in RECEIPTS[index:] if order for subject in order[name]}
            for subject, shown_s in history.receipt_times_s[receipt].items():
                if self.is_due(subject, radio, shown_s, time_s):
                    self.tally.add_result(f"orders.{receipt}_at_post_within_120_s",
                                          subject not in holders, f"{example} subject={subject}")

    def check_response(self, header: Fields, body: bytes) -> None:
        orders = {}
        for order in json.loads(body)["orders"]:
            history = self.histories.get(order["kind"])
            self.tally.add_result(
                "orders.not_invented", history is None or header["time_s"] < history.request_s
                or order["issuer"] != COMMAND_POST or order["kind"] in orders,
                f"{header} kind={order['kind']} id={order['id']}")
            if history:
                orders[order["kind"]] = order
                self.check_statements(header, order, history)
        for kind in self.histories:
            self.check_delivery(header, kind, orders.get(kind))
