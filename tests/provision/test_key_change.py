"""Scheduled key changes and the last days of an incident, on real processes."""

import re
import shutil
import time

from conftest import LOCATION, Incident, Radio, wait_until

DAY_S = 86400


def schedule_change(incident: Incident, unix_s: float, *arguments: str, status: int = 0) -> str:
    return incident.run_provision(f"--key-change-at={int(unix_s)}", *arguments, status=status)


def load_bundle(incident: Incident, radio: Radio, radio_id: int) -> str:
    """Return the new fingerprint."""
    old_id = radio.get_json("/api/view")["roster_id"]
    shutil.copy(incident.get_bundle_path(radio_id), radio.directory / "radio.bundle")
    wait_until(lambda: radio.get_json("/api/view")["roster_id"] != old_id)
    return str(radio.get_json("/api/incident")["fingerprint"])


def get_confirmation_unix_s(radio: Radio, subject: int) -> float:
    view = radio.get_json("/api/view")
    age_s = view["entries"][subject].get("age_s")
    return 0 if age_s is None else view["host_unix_ms"] / 1000 - age_s


def test_key_changes_on_day_39_without_a_restart(incident: Incident) -> None:
    incident.run_provision("--spares=4", "--transmit-lead-ms=50",
                           f"--incident-start={int(time.time()) - 39 * DAY_S}")
    incident.start_medium()
    post, worker, sleeper, stolen = (incident.start_radio(radio_id) for radio_id in range(4))
    boot_id = post.get_json("/api/view")["boot_id"]
    sleeper.send_request("/api/emergency", "PUT")
    wait_until(lambda: post.get_entry(2)["emergency"] and sleeper.get_entry(2)["emergency"]
               and stolen.get_entry(1)["status"] == post.get_entry(3)["status"] == "live")
    sleeper.stop_process()

    change_unix_s = int(time.time()) + 15
    incident.write_crews(f"Alpha,A,2,{LOCATION}", f"Late,A,1,{LOCATION}")
    output = schedule_change(incident, change_unix_s, "--force")
    fingerprint = load_bundle(incident, post, 0)
    assert re.fullmatch(r"\d{4} \d{4}, from \S+Z on \d{4} \d{4}", fingerprint)
    assert fingerprint.startswith(stolen.get_json("/api/incident")["fingerprint"])
    assert fingerprint in output and fingerprint in (incident.output / "sheet.html").read_text()
    assert load_bundle(incident, worker, 1) == fingerprint
    shutil.copy(incident.get_bundle_path(2), sleeper.directory / "radio.bundle")
    visit_end_unix_s = max(change_unix_s, time.time())

    wait_until(lambda: get_confirmation_unix_s(post, 1) > visit_end_unix_s + 5)
    assert post.get_json("/api/view")["boot_id"] == boot_id
    assert post.get_entry(2)["emergency"]
    sleeper, late = incident.start_radio(2), incident.start_radio(4)
    wait_until(lambda: sleeper.get_entry(2)["emergency"])
    worker.send_request("/api/emergency", "PUT")
    wait_until(lambda: late.get_entry(1)["emergency"] and sleeper.get_entry(1)["emergency"]
               and post.get_entry(4)["status"] == "live"
               and get_confirmation_unix_s(post, 2) > visit_end_unix_s)
    wait_until(lambda: "that this radio lacks" in stolen.send_request("/health"), timeout_s=300)
    assert "key change at" in stolen.get_json("/api/view")["key_error"]
    assert "key_error" not in post.get_json("/api/view")
    assert not stolen.get_entry(1)["emergency"]
    assert 0 < get_confirmation_unix_s(stolen, 1) < visit_end_unix_s + 1
    assert 0 < get_confirmation_unix_s(post, 3) < visit_end_unix_s + 1


def test_running_incident_is_extended_without_a_new_start(incident: Incident) -> None:
    output = incident.run_provision("--transmit-lead-ms=50", f"--duration-s={7 * DAY_S}",
                                    f"--incident-start={int(time.time()) - 8 * DAY_S}")
    assert "the incident ended" in output
    radio = incident.start_radio(1)
    radio.send_request("/api/emergency", "PUT")
    wait_until(lambda: radio.get_entry(1)["emergency"])
    radio.stop_process()
    assert "40 days, because" in incident.run_provision(f"--duration-s={40 * DAY_S + 1}", status=2)
    incident.run_provision(f"--duration-s={40 * DAY_S}", "--force")
    shutil.copy(incident.output / "incident.roster", radio.directory)
    incident.start_medium()
    post = incident.start_radio(0)
    incident.start_radio(1)
    wait_until(lambda: (entry := post.get_entry(1))["status"] == "live" and entry["emergency"])


def test_provision_refuses_bad_changes_and_lost_keys(incident: Incident) -> None:
    now_s = time.time()
    incident.run_provision()
    files = incident.read_files()
    assert "scheduled" in schedule_change(incident, now_s + DAY_S, status=2)
    assert "has passed" in schedule_change(incident, now_s - 1, "--force", status=2)
    assert "not within" in schedule_change(incident, now_s + 41 * DAY_S, "--force", status=2)
    assert "ISO 8601" in incident.run_provision("--key-change-at=18:00", "--force", status=2)
    assert "no key change" in incident.run_provision("--cancel-key-change", "--force", status=2)
    assert incident.read_files() == files

    schedule_change(incident, now_s + DAY_S, "--force")
    assert "is up to date" in schedule_change(incident, now_s + DAY_S)
    assert "is up to date" in incident.run_provision()
    assert "not after" in schedule_change(incident, now_s + 3600, "--force", status=2)
    (key_path,) = (incident.output / "key-changes").iterdir()
    assert key_path.stat().st_mode & 0o777 == 0o600
    key = key_path.read_text()
    assert key.split(":")[1] not in (incident.output / "sheet.html").read_text()
    for day in range(2, 13):
        schedule_change(incident, now_s + day * DAY_S, "--force")
    assert "at most 12" in schedule_change(incident, now_s + 13 * DAY_S, "--force", status=2)
    incident.start_radio(1)
    key_path.unlink()
    assert str(key_path) in incident.run_provision("--force", status=2)
    incident.run_program("keygen", key_path)
    assert "a key differs" in incident.run_provision("--force", status=2)
    key_path.write_text(key)

    # An immediate change supersedes the scheduled keys.
    (incident.output / "incident.key").rename(incident.output / "previous.key")
    incident.run_program("keygen", incident.output / "incident.key")
    assert ", from " not in incident.run_provision("--force")
    assert not list((incident.output / "key-changes").iterdir())


def test_radio_follows_only_files_that_continue_its_keys(incident: Incident) -> None:
    def wait_for_error(cause: str) -> None:
        wait_until(lambda: cause in radio.get_json("/api/view").get("roster_error", ""))

    incident.run_provision()
    radio = incident.start_radio(1)
    first_fingerprint = radio.get_json("/api/incident")["fingerprint"]
    first_bundle = incident.get_bundle_path(1).read_bytes()
    schedule_change(incident, time.time() + DAY_S, "--force")
    shutil.copy(incident.output / "incident.roster", radio.directory)
    wait_for_error("needs its new bundle")
    fingerprint = load_bundle(incident, radio, 1)
    wait_until(lambda: "roster_error" not in radio.get_json("/api/view"))

    (radio.directory / "radio.bundle").write_bytes(first_bundle)
    wait_for_error("older bundle with other key changes")
    shutil.copy(incident.get_bundle_path(1), radio.directory / "radio.bundle")
    assert "cancelled" in incident.run_provision("--cancel-key-change", "--force")
    shutil.copy(incident.output / "incident.roster", radio.directory)
    wait_for_error("under an earlier key")
    assert radio.get_json("/api/incident")["fingerprint"] == fingerprint
    assert load_bundle(incident, radio, 1) == first_fingerprint
    wait_until(lambda: "roster_error" not in radio.get_json("/api/view"))
