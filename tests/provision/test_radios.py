"""Real radios that run from bundles, while the roster changes."""

import shutil
import socket
import time
from pathlib import Path

from conftest import LOCATION, Incident, Radio, wait_until

ALPHA = f"Alpha,A,2,{LOCATION}"
BRAVO = f"Bravo,B,1,{LOCATION}"
FIXTURES = Path(__file__).parents[1] / "compatibility/fixtures"


def start_mesh(incident: Incident) -> None:
    """Start the medium on the third day of the incident."""
    incident.run_provision("--spares=4", "--transmit-lead-ms=50",
                           f"--incident-start={int(time.time()) - 2 * 86400}")
    incident.start_medium()


def load_roster(incident: Incident, radio: Radio) -> None:
    old_id = radio.get_json("/api/view")["roster_id"]
    shutil.copy(incident.output / "incident.roster", radio.directory)
    wait_until(lambda: radio.get_json("/api/view")["roster_id"] != old_id)


def get_exported_names(radio: Radio) -> dict[int, str]:
    return {feature["id"]: feature["properties"]["name"]
            for feature in radio.get_json("/api/view.geojson")["features"]}


def wait_for_callsign(receiver: socket.socket, name: str) -> None:
    wait_until(lambda: any(f'callsign="{name}"'.encode() in receiver.recv(65536)
                           for _ in range(10)))


def test_late_crew_appears_by_number_and_then_by_name(incident: Incident) -> None:
    start_mesh(incident)
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind(("127.0.0.1", 0))
        receiver.settimeout(120)
        post = incident.start_radio(
            0, f"--cot=udp://127.0.0.1:{receiver.getsockname()[1]}", "--cot-period-s=1")
        boot_id = post.get_json("/api/view")["boot_id"]
        assert [*get_exported_names(post)] == [0, 1, 2, 3]
        incident.write_crews(f"Late,A,1,{LOCATION},,,Zoë", ALPHA, BRAVO)
        incident.run_provision("--force")
        late = incident.start_radio(4)
        wait_until(lambda: post.get_entry(4)["status"] == late.get_entry(0)["status"] == "live")
        assert get_exported_names(post)[4] == "Radio 4"
        wait_for_callsign(receiver, "Radio 4")
        load_roster(incident, post)
        assert get_exported_names(post)[4] == "Zoë"
        wait_for_callsign(receiver, "Zoë")
    assert post.get_json("/api/view")["boot_id"] == boot_id
    for field in ["fingerprint", "roster_id"]:
        assert post.get_json("/api/incident")[field] == late.get_json("/api/incident")[field]


def test_radios_with_and_without_gpsd_have_the_same_settings(incident: Incident) -> None:
    start_mesh(incident)
    incident.start_radio(1)
    incident.start_radio(2)
    with socket.socket() as absent_gpsd:
        absent_gpsd.bind(("127.0.0.1", 0))
        post = incident.start_radio(0, f"--gpsd=127.0.0.1:{absent_gpsd.getsockname()[1]}")
        wait_until(lambda: post.get_entry(1)["status"] == "live", 240)


def test_reissued_device_leaves_position_and_flag_with_its_old_holder(incident: Incident) -> None:
    start_mesh(incident)
    post = incident.start_radio(0)
    device = incident.start_radio(3)
    device.send_request("/api/emergency", "PUT")
    wait_until(lambda: (entry := post.get_entry(3))["emergency"] and entry["status"] == "live")
    device.stop_process()
    incident.write_crews(ALPHA, f"Late,A,1,{LOCATION}")
    incident.run_provision("--force")
    shutil.copy(incident.get_bundle_path(4), device.directory / "radio.bundle")
    incident.start_radio(4, device=device.directory.name)
    wait_until(lambda: post.get_entry(4)["status"] == "live")
    load_roster(incident, post)
    post.stop_process()
    post = incident.start_radio(0)
    assert {(properties["name"], properties.get("duty"), properties["emergency"])
            for feature in post.get_json("/api/view.geojson")["features"][3:]
            for properties in [feature["properties"]]} == {
                ("Bravo", "released", True), ("Late", None, False)}


def test_silent_radios_off_duty_are_not_counted(incident: Incident) -> None:
    incident.write_crews(ALPHA + ",off shift", BRAVO)
    incident.run_provision()
    radio = incident.start_radio(0)
    assert 'ridgeline_entries{status="unknown"} 2\n' in radio.send_request("/metrics")
    assert "No position for 2 of 2 people" in radio.send_request("/api/view.gpx")


def test_foreign_and_diverged_rosters_are_refused(incident: Incident) -> None:
    def check_refusal(source_path: Path, target_name: str, cause: str) -> None:
        shutil.copy(source_path, radio.directory / target_name)
        wait_until(lambda: cause in radio.get_json("/api/view").get("roster_error", ""))
        assert radio.get_name(4) == "Late"

    incident.run_provision()
    first_output = incident.output
    shutil.copytree(first_output, incident.directory / "copy")
    old_roster = (first_output / "incident.roster").read_bytes()
    incident.write_crews(ALPHA, BRAVO, f"Late,A,1,{LOCATION}")
    incident.run_provision("--force")
    radio = incident.start_radio(0)
    incident.write_crews(ALPHA, BRAVO, f"Other,A,1,{LOCATION}")
    for name, cause in [("copy", "does not continue"), ("foreign", "under another key")]:
        incident.output = incident.directory / name
        incident.run_provision("--force")
        check_refusal(incident.output / "incident.roster", "incident.roster", cause)
    (radio.directory / "incident.roster").write_bytes(old_roster)
    wait_until(lambda: "roster_error" not in radio.get_json("/api/view"))
    incident.output = first_output
    check_refusal(incident.get_bundle_path(1), "radio.bundle", "another number")


def test_radio_reports_what_a_restart_would_change(incident: Incident) -> None:
    def get_error() -> str:
        return radio.get_json("/api/view").get("roster_error", "")

    incident.run_provision()
    radio = incident.start_radio(0)
    old_roster = (incident.output / "incident.roster").read_bytes()
    with (incident.directory / "incident.toml").open("a") as scenario:
        scenario.write('[[zone]]\nid = "fire"\nfile = "perimeter.geojson"\n')
    assert "other zones" in incident.run_provision("--force")
    load_roster(incident, radio)
    assert "only after a restart" in get_error()
    radio.stop_process()
    radio = incident.start_radio(0)
    assert '"fire"' in radio.send_request("/api/zones")
    assert len(radio.get_json("/api/landmarks")["lines"]) == 1
    (radio.directory / "incident.roster").write_bytes(old_roster)
    wait_until(lambda: "a restart would lose it" in get_error())


def test_new_bundle_changes_the_kind_of_a_running_radio(incident: Incident) -> None:
    incident.run_provision()
    radio = incident.start_radio(3)
    incident.write_crews(ALPHA, BRAVO + ",,aircraft")
    incident.run_provision("--force")
    shutil.copy(incident.get_bundle_path(3), radio.directory / "radio.bundle")
    wait_until(lambda: radio.get_json("/api/view")["own_status"]["kind"] == "aircraft")
    wait_until(lambda: radio.get_json("/api/incident")["roster"][3].get("kind") == "aircraft")


def test_files_of_version_1_still_open(incident: Incident) -> None:
    shutil.copytree(FIXTURES / "provisioning-version-1", incident.output)
    radio = incident.start_radio(1)
    document = radio.get_json("/api/incident")
    assert (document["fingerprint"], document["roster_id"]) == ("8935 5485", "3-491")
    assert [(person["name"], person.get("duty"), person.get("kind"))
            for person in document["roster"]] == [
        ("Command post", None, None), ("Zoë", None, "foot"), ("Alpha #2", None, "foot"),
        ("Former radio of Bravo", "retired", None), ("Bravo", "off_shift", "vehicle"),
        ("Charlie", "released", None), ("Radio 6", "spare", None), ("North", None, None)]
    assert radio.get_json("/api/terrain")["elevations_m"] == [1, 2, 3, 4]
    assert '"fire"' in radio.send_request("/api/zones")
    assert len(radio.get_json("/api/landmarks")["lines"]) == 1
    incident.write_crews(f"Alpha,A,2,{LOCATION},,,Zoë", BRAVO)
    incident.run_provision("--force")
    assert [radio_id for radio_id, (_, status) in incident.read_sheet().items()
            if status == "on shift"] == [0, 1, 2, 4]


def test_files_with_a_fraction_in_an_integer_setting_still_open(incident: Incident) -> None:
    shutil.copytree(FIXTURES / "provisioning-6108c66-fraction", incident.output)
    assert incident.start_radio(1).get_json("/api/incident")["fingerprint"] == "8721 0912"
    assert "protocol.cycle_s = 2.5 must be an integer" in incident.run_provision(
        "--set", "protocol.cycle_s=2.5", "--force", status=2)
    assert "Fingerprint 8721 0912" in incident.run_provision("--force")


def test_another_key_keeps_the_state_and_changes_the_fingerprint(incident: Incident) -> None:
    incident.run_provision()
    radio = incident.start_radio(1)
    fingerprint = radio.get_json("/api/incident")["fingerprint"]
    radio.send_request("/api/emergency", "PUT")
    wait_until(lambda: radio.get_entry(1)["emergency"])
    radio.stop_process()
    shutil.copy(incident.output / "incident.roster", radio.directory)
    (incident.output / "incident.key").rename(incident.output / "previous.key")
    incident.run_program("keygen", incident.output / "incident.key")
    assert "another key" in incident.run_provision(status=2)
    output = incident.run_provision("--force")
    assert "is up to date" in incident.run_provision()
    shutil.copy(incident.get_bundle_path(1), radio.directory / "radio.bundle")
    radio = incident.start_radio(1)
    assert radio.get_entry(1)["emergency"]
    wait_until(lambda: radio.get_json("/api/view")["uptime_ms"] > 4000)
    assert "roster_error" not in radio.get_json("/api/view")
    assert radio.get_json("/api/incident")["fingerprint"] in output
    assert radio.get_json("/api/incident")["fingerprint"] != fingerprint
