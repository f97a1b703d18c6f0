"""benchmarks/check_load.py passes a run of six radios, and detects each change to its record."""

import copy
import json
import re
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from conftest import PROGRAM, RADIO_COUNT, TIMEOUT_S, find_free_ports

import check_load
import load.orders
from load.checks import check_record
from load.plan import (FAULT_WEIGHTS, GEOMETRIES, MIN_DURATION_S, QUIET_S, Action, Geometry, Order,
                       Plan, Request, build_plan)
from load.record import Array, Fields, Record
from load.replay import replay_record
from load.run import record_load
from record_input import LIVE, RECOVERED, STALE, UNKNOWN

RAISED, CLEARED, RESTARTED, KILLED = 2, 4, 1, 5
# Pairs are scored from 120 s on, and the last deadline is 120 s after the restart.
PLAN = Plan(
    Geometry(RADIO_COUNT, 1, "[protocol]\ncycle_s = 2\nshard_count = 2\n[gnss]\nfirst_fix_s = 1\n"
             "[channel]\nloss = 0\n[generator]\ncrew_size = 3\nlength_m = 1500\nwidth_m = 800\n"),
    seed=1, duration_s=175,
    actions=[Action(30, "kill", [KILLED]), Action(40, "kill", [RESTARTED]),
             Action(42, "boot", [RESTARTED])],
    requests=[Request(10, RAISED, ("PUT",)), Request(10, CLEARED, ("PUT",)),
              Request(25, CLEARED, ("DELETE",))],
    orders=[Order(10, "evacuate"), Order(11, "report_status", [RAISED], cancel_s=50)])
# A host that stalls fails these checks, although the radios are correct.
LOAD_DEPENDENT_PREFIXES = ("timing.", "accuracy.")


@pytest.fixture(scope="module")
def original(tmp_path_factory: pytest.TempPathFactory) -> Record:
    directory = tmp_path_factory.mktemp("load") / "record"
    ports = iter(lambda: find_free_ports(1)[0], None)
    record_load(Path(PROGRAM), PLAN, directory, ports, transmit_lead_ms=50)
    record = Record(directory)
    replay_record(Path(PROGRAM), record)
    return record


@pytest.fixture
def record(original: Record) -> Record:
    return copy.deepcopy(original)


def list_violations(record: Record) -> list[str]:
    return list(+check_record(record).violations)


def change_entries(record: Record, change: Callable[[int, Array], None]) -> None:
    """Apply `change` to each observer's entries, which are indexed by view and subject."""
    views = [record.read_views(observer) for observer in range(RADIO_COUNT)]
    for observer, (_, observer_views) in enumerate(views):
        change(observer, observer_views["entries"])
    record.read_views = views.__getitem__


def test_correct_run_passes(record: Record) -> None:
    tally = check_record(record)
    assert {name: examples[:3] for name, examples in tally.examples.items()
            if not name.startswith(LOAD_DEPENDENT_PREFIXES)} == {}


@pytest.mark.parametrize("check, status, field, change", [
    ("radius.live", LIVE, "radius_cm", lambda values: 0),
    ("authenticity.fix_in_sender_log", LIVE, "fix_cm", lambda values: values + 1),
    ("authenticity.estimate_is_prediction", LIVE, "estimate_cm", lambda values: values + 1),
    ("authenticity.fix_near_truth", LIVE, "fix_cm", lambda values: values + 1500),
    ("ordering.fix", LIVE, "fix_time_s", lambda values: 0),
    ("ordering.last_known_with_kept_storage", RECOVERED, "fix_time_s", lambda values: 0),
    ("staleness.live_below_60_s", STALE, "status", lambda values: LIVE),
    ("staleness.age_not_understated", LIVE, "age_ms", lambda values: values - 50),
    ("staleness.shown_entry_not_unknown", LIVE, "status", lambda values: UNKNOWN),
    ("staleness.stale_estimate_frozen", STALE, "estimate_time_s", lambda values: values + 1),
    ("staleness.fix_confirmed_since_boot", RECOVERED, "status", lambda values: STALE),
])
def test_change_of_the_last_view_is_detected(
    record: Record, check: str, status: int, field: str, change: Callable[[Array], Any]
) -> None:
    def change_last_view(observer: int, entries: Array) -> None:
        is_selected = entries["status"][-1] == status
        entries[field][-1, is_selected] = change(entries[field][-1, is_selected])

    change_entries(record, change_last_view)
    assert check in list_violations(record)


@pytest.mark.parametrize("check, field, index, value", [
    ("rebuild.live_within_120_s", "status", np.s_[:, RAISED], STALE),
    ("vanished.with_kept_storage", "status", np.s_[60:, KILLED], UNKNOWN),
    ("emergency.flag_not_invented", "emergency", np.s_[-1, KILLED], True),
    ("emergency.raise_within_120_s", "emergency", np.s_[:, RAISED], False),
    ("emergency.acknowledged_raise_not_lost", "emergency", np.s_[100:, RAISED], False),
    ("emergency.clear_within_120_s", "emergency", np.s_[:, CLEARED], True),
    ("emergency.raise_kept", "emergency", np.s_[-1, RAISED], False),
    ("emergency.clear_kept", "emergency", np.s_[-1, CLEARED], True),
    ("emergency.version_not_invented", "emergency_version", np.s_[-1, KILLED], 2),
    ("emergency.version_has_one_flag", "emergency_version", np.s_[:, RAISED], 0),
    ("emergency.version_increases", "emergency_version", np.s_[-1, RAISED], 1),
    ("emergency.version_follows_requests", "emergency_version", np.s_[-1, CLEARED], 2),
])
def test_change_of_one_subject_is_detected(
    record: Record, check: str, field: str, index: tuple[Any, int], value: int
) -> None:
    change_entries(record, lambda observer, entries: entries[field].__setitem__(index, value))
    assert check in list_violations(record)


@pytest.mark.parametrize("check, source, pattern, replacement", [
    ("api.view_schema", "/api/view", rb'"age_s"', b'"age"'),
    ("authenticity.confirmed_position", "/api/events", rb'"confirmed":\{.*?\},', b""),
    ("authenticity.confirmed_position", "/api/events", rb'("confirmed":\{"east_m":-?)',
     rb"\g<1>1"),
    ("api.version_matches_binary_view", "/api/events", rb'("emergency_version":\d+)', rb"\g<1>0"),
    ("emergency.time_not_in_future", "/api/events", rb'("emergency_time_s":\d+)', rb"\g<1>00"),
    ("radius.event", "/api/events", rb'"latitude_deg":39', b'"latitude_deg":38'),
    ("api.geojson_matches_binary_view", "/api/view.geojson", rb'"emergency":true',
     b'"emergency":false'),
    ("radius.gpx", "/api/view.gpx", rb"radius \d+ m", b"radius 0 m"),
    ("api.health_status_matches_causes", "/health", rb"\[\]", b'["cause"]'),
    ("api.metrics", "/metrics", rb"ridgeline_syncs_total", b"syncs_total"),
    ("tak.ce_holds_throughout", "cot", rb'ce="[\d.]+"', b'ce="1"'),
    ("tak.alert_matches_flag", "cot", rb"b-a-o-tbl", b"b-a-o-can"),
    ("tak.alert_repeated_or_cancelled", "cot", rb"b-a-o-can", b"t-x-c-t"),
])
def test_change_of_a_response_is_detected(
    record: Record, check: str, source: str, pattern: bytes, replacement: bytes
) -> None:
    bodies = [(header, re.sub(pattern, replacement, body))
              for header, body in record.read_bodies() if header["source"] == source]
    record.read_bodies = lambda: bodies
    assert check in list_violations(record)


@pytest.mark.parametrize("check, kind, radio, change", [
    ("not_invented", "evacuate", RAISED, {"kind": "all_clear"}),
    ("only_addressees", "report_status", RAISED, {"pending": [CLEARED]}),
    ("end_not_invented", "evacuate", RAISED, {"is_active": False}),
    ("not_revived", "report_status", RAISED, {"is_active": True}),
    ("end_within_120_s", "report_status", RAISED, {"is_active": True}),
    ("shown_within_120_s", "evacuate", RAISED, {"own_receipt": "not_addressed"}),
    ("delivery_not_invented", "evacuate", RAISED, {"own_receipt": "not_addressed"}),
    ("acknowledgment_not_invented", "evacuate", 0, {"acknowledged": [CLEARED]}),
    ("delivered_at_post_within_120_s", "evacuate", 0, {"delivered": [], "acknowledged": []}),
])
def test_change_of_an_order_is_detected(record: Record, monkeypatch: pytest.MonkeyPatch,
                                        check: str, kind: str, radio: int, change: Fields) -> None:
    # The post gives the orders only once it has caught up, at a time that depends on the host.
    monkeypatch.setattr(load.orders, "DEADLINE_S", 60)
    bodies = []
    for header, body in record.read_bodies():
        if header["source"] == "/api/orders":
            response = json.loads(body)
            for order in response["orders"]:
                if (order["kind"], header["radio"]) == (kind, radio) and header["time_s"] > 140:
                    order.update(change)
            bodies.append((header, json.dumps(response).encode()))
    record.read_bodies = lambda: bodies
    assert f"orders.{check}" in list_violations(record)


def test_unsent_reports_are_counted(record: Record) -> None:
    for frames in record.frames:
        frames.start_s[:] += record.duration_s + 2
    assert check_record(record).figures["unsent_report_share"] == 1


def test_exceeded_budgets_are_detected(record: Record) -> None:
    record.frames[0].size_bytes[-1] = 20_000
    record.battery_shares[100, 0] = 0.98
    assert {"budget.airtime", "budget.energy"} <= {*list_violations(record)}


def test_command_reports_a_changed_and_an_incomplete_record(record: Record, tmp_path: Path) -> None:
    def run_command() -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [sys.executable, "-B", check_load.__file__, directory, "--check-only", "--program",
             PROGRAM], capture_output=True, text=True, timeout=TIMEOUT_S)

    directory = shutil.copytree(record.directory, tmp_path / "record")
    events_path = directory / "events.jsonl"
    events_path.write_text(events_path.read_text().replace('"method": "PUT"', '"method": "DELETE"'))
    result = run_command()
    assert result.returncode == 1 and "FAIL emergency.flag_not_invented" in result.stdout, result
    (directory / "run.json").unlink()
    result = run_command()
    assert result.returncode == 2 and "run.json" in result.stderr, result


@pytest.mark.parametrize("fault_set", FAULT_WEIGHTS)
def test_plan_ends_with_an_interval_without_actions(fault_set: str) -> None:
    for geometry in GEOMETRIES.values():
        plan = build_plan(geometry, fault_set, 1, MIN_DURATION_S, fault_count=30)
        assert plan.requests
        assert all(0 < step.at_s <= MIN_DURATION_S - QUIET_S
                   for step in [*plan.actions, *plan.requests, *plan.orders])
