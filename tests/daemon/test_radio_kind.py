"""The roster's kind and the vehicle signal select the limits that a radio claims."""

import json

import pytest
from conftest import Incident, Radio, wait_until
from mock_gpsd import MockGpsd, wait_for_next_second


def start_radio(incident: Incident, gpsd: MockGpsd, kind: str) -> Radio:
    (incident.directory / "roster.csv").write_text(f"radio,name,kind\n0,A,{kind}\n")
    with (incident.directory / "incident.toml").open("a") as scenario:
        scenario.write("[protocol]\ncycle_s = 2\nshard_count = 2\n")
    radio = incident.start_radio(0, gpsd=gpsd.address, gpsd_time="host")
    gpsd.accept_client()
    return radio


def wait_for_ceiling(radio: Radio, gpsd: MockGpsd, expected_mps: float) -> None:
    def has_ceiling() -> bool:
        gpsd.send_fix(wait_for_next_second())
        return radio.get_entry(0).get("motion", {}).get("speed_ceiling_mps") == expected_mps

    wait_until(has_ceiling)


@pytest.mark.parametrize("kind, ceiling_mps", [("foot", 0), ("vehicle", 5), ("aircraft", 100)])
def test_roster_selects_the_limits(
    incident: Incident, gpsd: MockGpsd, kind: str, ceiling_mps: float
) -> None:
    radio = start_radio(incident, gpsd, kind)
    assert radio.get_json("/api/incident")["roster"][0]["kind"] == kind
    wait_for_ceiling(radio, gpsd, ceiling_mps)


def test_vehicle_signal_replaces_the_kind_of_the_roster(incident: Incident, gpsd: MockGpsd) -> None:
    radio = start_radio(incident, gpsd, "foot")
    for method, query, kind, ceiling_mps in [("PUT", "", "vehicle", 5),
                                             ("PUT", "?kind=aircraft", "aircraft", 100),
                                             ("DELETE", "", "foot", 0)]:
        status, body = radio.send_request("/api/vehicle" + query, method)
        assert (status, json.loads(body)) == (200, {"kind": kind})
        assert radio.get_json("/api/view")["own_status"]["kind"] == kind
        wait_for_ceiling(radio, gpsd, ceiling_mps)


def test_bad_vehicle_request_changes_nothing(incident: Incident, gpsd: MockGpsd) -> None:
    radio = start_radio(incident, gpsd, "aircraft")
    for method, query, expected_status in [("POST", "", 405), ("GET", "", 405),
                                           ("PUT", "?kind=boat", 400), ("PUT", "?kind=foot", 400),
                                           ("DELETE", "?kind=vehicle", 400)]:
        assert radio.send_request("/api/vehicle" + query, method)[0] == expected_status
    assert radio.get_json("/api/view")["own_status"]["kind"] == "aircraft"
