"""A command post without a fix, whose position is in the roster."""

import subprocess

from conftest import Incident, wait_until


def test_surveyed_position_with_a_wrong_sign_is_refused(incident: Incident) -> None:
    (incident.directory / "roster.csv").write_text(
        "radio,name,surveyed_latitude_deg,surveyed_longitude_deg\n1,Post,39.501,121\n")
    result = subprocess.run(incident.get_arguments(0), capture_output=True, text=True, timeout=60)
    assert result.returncode == 2
    assert "of radio 1 is more than 100 km" in result.stderr


def test_surveyed_post_has_a_map_and_is_never_shown_as_a_fix(incident: Incident) -> None:
    (incident.directory / "roster.csv").write_text(
        "radio,name,surveyed_latitude_deg,surveyed_longitude_deg\n0,Post,39.501,-121\n")
    incident.medium.indoor_radios.add(0)
    post, crew_radio, _ = (incident.start_radio(radio_id) for radio_id in range(3))
    assert post.get_json("/api/view")["own_status"]["time_source"] == "none"
    assert post.send_request("/health")[0] == 503

    assert abs(post.wait_for_live_entry(2)["east_m"] - 200) < 5
    own_status = post.get_json("/api/view")["own_status"]
    assert own_status["time_source"] == "mesh"
    assert 0 < own_status["time_error_s"] < 0.01
    wait_until(lambda: post.send_request("/health")[0] == 200)

    for radio in post, crew_radio:
        assert radio.get_entry(0)["status"] == "unknown"
        assert abs(radio.get_json("/api/incident")["roster"][0]["surveyed"]["north_m"] - 111) < 1
        feature = radio.get_json("/api/view.geojson")["features"][0]
        assert feature["geometry"] is None
        assert feature["properties"]["surveyed"]["latitude_deg"] == 39.501
        assert "<type>surveyed</type>" in radio.send_request("/api/view.gpx")[1]
