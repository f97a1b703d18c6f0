"""Radio processes with one key and different settings."""

import time

from conftest import Incident, Radio, wait_until


def format_time(unix_time_s: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(unix_time_s))


def get_mismatches(radio: Radio) -> list[dict[str, object]]:
    return radio.get_json("/api/view").get("setting_mismatches", [])


def test_wrong_start_is_named_and_its_emergency_crosses_until_it_is_fixed(
    incident: Incident,
) -> None:
    post = incident.start_radio(0)
    incident.start_radio(1)
    wrong_start_s = incident.start_unix_s - 600
    crew = incident.start_radio(
        2, incident_start=wrong_start_s, state_directory=incident.directory / "wrong"
    )
    start, wrong_start = format_time(incident.start_unix_s), format_time(wrong_start_s)
    wait_until(lambda: get_mismatches(post) and get_mismatches(crew), timeout_s=240)
    crew.send_request("/api/emergency", "PUT")
    wait_until(lambda: post.get_entry(2)["emergency"])
    wait_until(lambda: get_mismatches(post)[0]["emergency_radios"])
    wait_until(lambda: crew.get_json("/api/view")["own_status"]["emergency_delivery"] == "echoed")

    assert get_mismatches(post) == [{
        "setting": "incident_start", "value": wrong_start, "own_value": start,
        "radio_count": 1, "radios": [2], "emergency_radios": [2],
    }]
    problem = (
        f"settings differ: incident_start is {start} on this radio, but {wrong_start} on radio 2, "
        "so they cannot exchange positions"
    )
    assert post.send_request("/health")[0] == 503
    assert problem + "; EMERGENCY on radio 2" in post.get_json("/health")["problems"]
    assert post.get_metric("mismatched_radios") == 1
    labels = f'radio="2",setting="incident_start",value="{wrong_start}"'
    assert post.get_metric("setting_mismatch{" + labels + "}") == 1
    wait_until(lambda: f"but {start} on radios 0, 1," in crew.send_request("/health")[1])

    crew.kill_process()
    incident.start_radio(2)
    wait_until(lambda: post.send_request("/health")[0] == 200, timeout_s=300)
    assert post.get_metric("mismatched_radios") == 0
    for text in problem, f"no radio is heard with incident_start={wrong_start} any more":
        assert any(text in line for line in post.process.stderr)
