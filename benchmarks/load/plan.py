"""Geometries, and the seeded schedule of the faults and emergency requests of one run."""

import random
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any


@dataclass(frozen=True)
class Geometry:
    """`tables` is scenario text that ends within `[generator]`."""

    radio_count: int
    host_count: int
    tables: str


GEOMETRIES = {
    "six-hop": Geometry(400, 2, "[channel]\nrange_m = 1500\n"
                        "[generator]\nmin_drive_m = 700\ndeparture_s = 240\n"),
    "reference": Geometry(400, 2, "[generator]\nmin_drive_m = 700\ndeparture_s = 240\n"),
    "perimeter": Geometry(150, 1, "[generator]\ncrew_size = 10\ndeparture_s = 300\n"),
    "ridges": Geometry(100, 1, '[terrain]\nmodel = "pessimistic"\n[terrain.generator]\nseed = 13\n'
                       "[generator]\ncrew_size = 8\nlength_m = 6000\nwidth_m = 2500\n"
                       "departure_s = 300\n"),
    "hosts": Geometry(60, 3, "[generator]\ncrew_size = 6\nlength_m = 6000\nwidth_m = 2500\n"
                      "departure_s = 200\n"),
    "chain": Geometry(45, 1, '[channel]\nshadowing_db = 0\n[generator]\nlayout = "chain"\n'
                      "length_m = 10800\nwidth_m = 300\nlookout_count = 5\ncamp_share = 0.6\n"
                      "crew_size = 8\n"),
    "small": Geometry(30, 1, "[generator]\ncrew_size = 5\nlength_m = 3500\nwidth_m = 1500\n"
                      "departure_s = 200\n"),
}
# The relative frequency of each random fault, by fault set.
FAULT_WEIGHTS: dict[str, dict[str, float]] = {
    "none": {}, "blackout": {}, "sequences": {}, "absence": {},
    "mass-flags": {"kept": 1, "pause": 1, "partition": 0.5},
    "ordinary": {"kept": 6, "terminate": 1, "pause": 5, "partition": 2, "gnss_outage": 2,
                 "death": 1},
    "all": {"kept": 4, "old": 4, "empty": 4, "terminate": 1, "pause": 4, "partition": 2,
            "gnss_outage": 2, "death": 1, "write_error": 2, "corrupt_header": 0.5,
            "truncated": 0.5},
}
# The scheme and the period in seconds of each radio with Cursor on Target output.
COT_SENDERS = {0: ("udp", 5), 1: ("tcp", 5), 2: ("tcp", 2), 3: ("udp", 30)}
COMMAND_POST = 0
# No fault is active and no request is sent during this final interval.
QUIET_S = 200
MIN_DURATION_S = 600
SEQUENCE_RADIO_COUNT = 26


@dataclass(frozen=True)
class Action:
    """`targets` are radios, or hosts for the kinds `medium_*` and `host_*`."""

    at_s: float
    kind: str
    targets: list[int]
    storage: str = "kept"
    snapshot_s: float = 0


@dataclass(frozen=True)
class Request:
    at_s: float
    radio: int
    methods: tuple[str, ...]


@dataclass(frozen=True)
class Order:
    """The keys of a scenario's `[[order]]`. Without `radios`, it addresses everyone."""

    at_s: int
    kind: str
    radios: list[int] | None = None
    cancel_s: int | None = None


@dataclass
class Plan:
    geometry: Geometry
    seed: int
    duration_s: int
    actions: list[Action] = field(default_factory=list)
    requests: list[Request] = field(default_factory=list)
    orders: list[Order] = field(default_factory=list)
    # The `[[fault]]` tables of the scenario, which the media apply.
    medium_faults: list[dict[str, Any]] = field(default_factory=list)


class PlanBuilder:
    def __init__(self, geometry: Geometry, seed: int, duration_s: int) -> None:
        self.random = random.Random(seed)
        self.plan = Plan(geometry, seed, duration_s)
        self.radio_count, self.host_count = geometry.radio_count, geometry.host_count
        self.end_s = duration_s - QUIET_S
        self.reservations: list[list[tuple[float, float]]] = [[] for _ in range(self.radio_count)]

    def add_action(self, at_s: float, kind: str, targets: list[int], **fields: Any) -> None:
        self.plan.actions.append(Action(at_s, kind, targets, **fields))

    def add_request(self, at_s: float, radio: int, *methods: str) -> None:
        if 1 < at_s < self.end_s:
            self.plan.requests.append(Request(at_s, radio, methods))

    def add_medium_fault(self, kind: str, at_s: int, duration_s: int, radios: list[int],
                         **fields: float) -> None:
        self.plan.medium_faults.append(
            {"kind": kind, "at_s": at_s, "duration_s": duration_s, "radios": radios, **fields})

    def add_restart(self, at_s: float, radios: list[int], storage: str,
                    snapshot_s: float = 0) -> None:
        if storage == "old":
            self.add_action(snapshot_s, "snapshot", radios, snapshot_s=snapshot_s)
        self.add_action(at_s, "kill", radios)
        self.add_action(at_s + 1, "boot", radios, storage=storage, snapshot_s=snapshot_s)

    def reserve_radios(self, candidates: Iterable[int], begin_s: float, end_s: float) -> list[int]:
        """Return the candidates that have no other process fault from `begin_s` to `end_s`."""
        radios = [radio for radio in candidates
                  if all(end_s + 1 < other_begin_s or other_end_s + 1 < begin_s
                         for other_begin_s, other_end_s in self.reservations[radio])]
        for radio in radios:
            self.reservations[radio].append((begin_s, end_s))
        return radios

    def add_host_faults(self) -> None:
        kinds = ["medium_kill", "medium_pause", "host_kill", "host_cut"][:self.host_count + 1]
        self.random.shuffle(kinds)
        interval_s = (self.end_s - 150) / len(kinds)
        for index, kind in enumerate(kinds):
            begin_s = 150 + interval_s * (index + self.random.uniform(0, 0.2))
            end_s = begin_s + min(0.7 * interval_s, self.random.choice([3, 12, 25, 70]))
            host = self.random.randrange(self.host_count)
            end_kind = {"medium_pause": "medium_resume", "host_cut": "host_heal"}
            self.add_action(begin_s, "medium_kill" if kind == "host_kill" else kind, [host])
            self.add_action(end_s, end_kind.get(kind, "medium_boot"), [host])
            if kind == "host_kill":
                radios = self.reserve_radios(
                    range(host, self.radio_count, self.host_count), begin_s, end_s + 3)
                self.add_action(begin_s, "kill", radios)
                self.add_action(end_s, "boot", radios)

    def add_process_fault(self, kind: str, radios: list[int], begin_s: float, end_s: float) -> None:
        if kind in ("pause", "write_error"):
            self.add_action(begin_s, kind, radios)
            self.add_action(end_s, "resume" if kind == "pause" else "write_error_end", radios)
            return
        snapshot_s = self.random.uniform(max(5, begin_s - 300), begin_s - 5)
        if kind == "old":
            self.add_action(snapshot_s, "snapshot", radios, snapshot_s=snapshot_s)
        self.add_action(begin_s, "terminate" if kind == "terminate" else "kill", radios)
        self.add_action(end_s, "boot", radios, storage="kept" if kind == "terminate" else kind,
                        snapshot_s=snapshot_s)

    def add_radio_fault(self, kind: str) -> None:
        """Add one random fault, and requests of its radios near its begin or end."""
        draw = self.random
        begin_s = draw.uniform(60, self.end_s - 10)
        duration_s = draw.choice([0.3, 2, 8, 25, 70, 130, 200, 320]) * draw.uniform(0.8, 1.2)
        end_s = min(self.end_s, begin_s + duration_s)
        radios = draw.sample(range(self.radio_count),
                             draw.choice([1, 1, 2, 3, max(2, self.radio_count // 12)]))
        if kind == "death":
            radios = self.reserve_radios([radio for radio in radios[:1 + self.radio_count // 100]
                                          if radio not in COT_SENDERS], begin_s, 1e9)
            self.add_action(begin_s, "kill", radios)
        elif kind in ("partition", "gnss_outage"):
            if kind == "partition" and draw.random() < 0.25:
                radios = draw.sample(range(self.radio_count), self.radio_count // 3)
            self.add_medium_fault(kind, round(begin_s), max(3, round(end_s - begin_s)), radios)
        else:
            if draw.random() < 0.25:
                radios = sorted({*radios, draw.choice(list(COT_SENDERS))})
            radios = self.reserve_radios(radios, begin_s, end_s)
            self.add_process_fault(kind, radios, begin_s, end_s)
        for radio in radios[:3]:
            if draw.random() < 0.5:
                at_s = draw.choice([begin_s - 0.4, begin_s - 3, begin_s - 40, (begin_s + end_s) / 2,
                                    end_s + 2, end_s + 31])
                if draw.random() < 0.5:
                    self.add_request(at_s, radio, "PUT")
                else:
                    self.add_request(at_s - draw.uniform(5, 200), radio, "PUT")
                    self.add_request(at_s, radio, "DELETE")

    def add_fault_sequences(self, unused_radios: list[int]) -> None:
        """Add requests and faults in the orders that are hardest for flags and stored positions."""
        def take_radios(count: int) -> list[int]:
            return [unused_radios.pop() for _ in range(count)]

        at_s = self.random.randrange(200, 260)
        # A raise with and without a neighbor in range, and then a storage loss.
        radios = take_radios(2)
        self.add_medium_fault("partition", at_s - 5, 10, radios[:1])
        for radio in radios:
            self.add_request(at_s, radio, "PUT")
        self.add_restart(at_s + 0.4, radios, "empty")
        # A clear on an isolated radio with empty storage and no time, and then a restart.
        radios = take_radios(1)
        self.add_request(at_s - 60, radios[0], "PUT")
        self.add_medium_fault("partition", at_s, 20, radios)
        self.add_restart(at_s + 1, radios, "empty")
        self.add_request(at_s + 6, radios[0], "DELETE")
        self.add_restart(at_s + 12, radios, "kept")
        # Old storage with a flag that has since been cleared.
        radios = take_radios(1)
        self.add_request(at_s - 80, radios[0], "PUT")
        self.add_request(at_s - 40, radios[0], "DELETE")
        self.add_restart(at_s, radios, "old", at_s - 60)
        # Subjects die. Observers then restart with old or empty storage, or after failed syncs.
        self.add_action(at_s, "kill", take_radios(4))
        self.add_restart(at_s + 20, take_radios(5), "old", at_s - self.random.choice([70, 140]))
        self.add_restart(at_s + 20, take_radios(5), "empty")
        radios = take_radios(1)
        self.add_restart(at_s - 90, radios, "empty")
        self.add_action(at_s - 87, "write_error", radios)
        self.add_medium_fault("partition", at_s + 15, 150, radios)
        self.add_action(at_s + 19.5, "write_error_end", radios)
        self.add_restart(at_s + 19.51, radios, "kept")
        # In a group that is cut off, radios raise their flags and die. The group then rejoins.
        radios = take_radios(7)
        self.add_medium_fault("partition", at_s - 60, 200, radios)
        for radio in radios[:3]:
            self.add_request(at_s - 50, radio, "PUT")
        self.add_action(at_s, "kill", radios[:3])

    def add_absent_observers(self) -> None:
        """Three radios raise their flags and die while eight are paused and eight are cut off."""
        radios = self.random.sample(range(len(COT_SENDERS), self.radio_count), 19)
        self.add_process_fault("pause", radios[3:11], 150, 300)
        self.add_medium_fault("partition", 150, 150, radios[11:])
        for radio in radios[:3]:
            self.add_request(155, radio, "PUT")
        self.add_action(200, "kill", radios[:3])

    def add_mass_flags(self) -> None:
        for radio in self.random.sample(range(self.radio_count), min(100, self.radio_count)):
            self.add_request(180, radio, "PUT")
            self.add_request(self.end_s - 200, radio, "DELETE")

    def add_flag_traffic(self) -> None:
        draw = self.random
        for radio in draw.sample(range(self.radio_count), min(40, self.radio_count // 2)):
            at_s = draw.uniform(5, self.end_s * 0.8)
            for index in range(draw.choice([1, 2, 2, 2, 3, 4, 8])):
                methods = ["PUT", "DELETE", "PUT", "DELETE"][index % 2:]
                self.add_request(at_s, radio, *methods[:3 if draw.random() < 0.15 else 1])
                at_s += draw.choice([0.5, 4, 20, 60, 150, 250]) * draw.uniform(0.7, 1.3)

    def add_orders(self) -> None:
        draw = self.random
        radios = sorted(draw.sample(range(self.radio_count), self.radio_count // 8))
        self.plan.orders += [
            Order(draw.randrange(60, 150), "report_status", radios,
                  draw.randrange(300, self.end_s)),
            Order(draw.randrange(240, 300), "evacuate")]


def build_plan(geometry: Geometry, fault_set: str, seed: int, duration_s: int,
               fault_count: int) -> Plan:
    builder, radio_count = PlanBuilder(geometry, seed, duration_s), geometry.radio_count
    if weights := FAULT_WEIGHTS[fault_set]:
        if fault_set == "mass-flags":
            builder.add_mass_flags()
        else:
            builder.add_host_faults()
        for kind in builder.random.choices(list(weights), list(weights.values()), k=fault_count):
            builder.add_radio_fault(kind)
    if fault_set == "blackout":
        builder.add_medium_fault("loss", 200, 30, list(range(radio_count)), loss=1.0)
    if fault_set == "sequences":
        candidates = range(len(COT_SENDERS), radio_count)
        unused_radios = builder.random.sample(candidates, len(candidates))
        for _ in range(min(3, len(candidates) // SEQUENCE_RADIO_COUNT)):
            builder.add_fault_sequences(unused_radios)
    elif fault_set == "absence":
        builder.add_absent_observers()
    else:
        builder.add_flag_traffic()
    builder.add_orders()
    return builder.plan


def format_tables(name: str, tables: Iterable[dict[str, Any]]) -> str:
    """Return a TOML array of tables, without the keys whose value is `None`."""
    return "".join(f"[[{name}]]\n" + "".join(f"{key} = {value!r}\n" for key, value in table.items()
                                             if value is not None) for table in tables)
