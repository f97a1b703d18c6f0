"""The history of real radio processes: over HTTP, through the command, and under faults."""

import csv
import io
import json
import os
import resource
import socket
import subprocess
import xml.etree.ElementTree as ElementTree

from conftest import MARKUP_NAME, PROGRAM, wait_until

GPX = {"": "http://www.topografix.com/GPX/1/1"}


def get_history_directory(incident):
    return incident.get_state_path(0).parent / "history"


def read_events(radio):
    status, body = radio.send_request("/api/history/events.csv")
    return list(csv.DictReader(io.StringIO(body.lstrip("\ufeff")))) if status == 200 else []


def wait_for_event(radio, kind, count=1):
    def find_events():
        events = [event for event in read_events(radio) if event["event"] == kind]
        return len(events) >= count and events

    return wait_until(find_events)[-1]


def read_segments(radio, subject):
    trails = radio.get_json(f"/api/history/trails?radio={subject}").get("trails")
    return trails[0]["segments"] if trails else []


def get_history_problems(radio):
    problems = radio.get_json("/health")["problems"]
    return [problem for problem in problems if problem.startswith("history: ")]


def run_history(*arguments):
    return subprocess.run([PROGRAM, "history", *arguments], capture_output=True, text=True)


def test_only_the_command_post_records_by_default(incident):
    with (incident.directory / "incident.toml").open("a") as scenario:
        scenario.write("command_post = 0\n")
    post, crew = incident.start_radio(0), incident.start_radio(1)
    wait_for_event(post, "recording_started")
    assert post.get_json("/api/incident")["has_history"]
    assert "see --history" in crew.get_json("/api/history/index")["error"]
    post.process.terminate()
    assert post.process.wait() == 0
    assert sorted(path.name for path in get_history_directory(incident).iterdir()) == [
        "history.lock", "history.sqlite"
    ]
    assert incident.start_radio(0, no_history=True).send_request("/api/history/index")[0] == 404


def test_replay_has_at_least_the_age_and_radius_of_each_live_view(incident):
    incident.medium.speed_cmps = 150
    post = incident.start_radio(0, history=True)
    incident.start_radio(1)
    post.wait_for_live_entry(1)
    # By incident second, the first live entry whose time is rounded to it.
    live_entries = {}

    def collect_entry():
        entry = post.get_entry(1)
        live_entries.setdefault(entry["estimate_time_s"], entry)
        return len(live_entries) > 20

    wait_until(collect_entry)
    checked_count = 0
    for time_s, live in live_entries.items():
        path = f"/api/history/view?time={incident.start_unix_s + time_s}"
        view = wait_until(lambda: (view := post.get_json(path))["is_recorded"] and view)
        replayed = view["entries"][1]
        if replayed["status"] == "unknown":
            continue
        assert abs(replayed["east_m"] - (100 + 1.5 * time_s)) <= replayed["radius_m"]
        # A report can arrive between the live view and the whole second.
        if replayed["age_s"] >= live["age_s"] - 0.5:
            checked_count += 1
            assert replayed["radius_m"] >= live["radius_m"] - 2.5
    assert checked_count >= 10


def test_kill_and_key_change_keep_the_history_and_leave_a_gap(incident, tmp_path):
    post = incident.start_radio(0, history=True)
    crew = incident.start_radio(1)
    wait_until(lambda: read_segments(post, 1))
    crew.send_request("/api/emergency", "PUT")
    raised = wait_for_event(post, "emergency_raised")
    assert (raised["name"], raised["clock"]) == (MARKUP_NAME, "gnss")
    first_point = read_segments(post, 1)[0][0]
    post.kill_process()

    outputs = [tmp_path / name for name in ["tracks.gpx", "tracks.geojson", "events.csv"]]
    options = [f"--output={path}" for path in outputs]
    result = run_history(get_history_directory(incident).parent, "--radio=1", *options)
    assert result.returncode == 0, result.stderr
    assert ElementTree.parse(outputs[0]).findtext("trk/name", namespaces=GPX) == MARKUP_NAME
    assert json.loads(outputs[1].read_text())["features"][0]["properties"]["name"] == MARKUP_NAME
    assert "emergency_raised" in outputs[2].read_text()

    post = incident.start_radio(0, history=True)
    wait_for_event(post, "recording_started", 2)
    wait_until(lambda: len(read_segments(post, 1)) > 1)
    post.kill_process()
    subprocess.run([PROGRAM, "keygen", tmp_path / "new-key"], check=True)
    post = incident.start_radio(
        0, history=True, key_file=tmp_path / "new-key", previous_key_file=tmp_path / "key"
    )
    wait_for_event(post, "recording_started", 3)
    assert read_segments(post, 1)[0][0] == first_point
    assert post.get_json(f"/api/history/view?time={raised['time']}")["entries"][1]["emergency"]


def test_full_disk_stops_only_the_recording_and_loses_no_event(incident):
    post = incident.start_radio(0, history=True)
    crew = incident.start_radio(1)
    wait_for_event(post, "recording_started")
    limits = resource.prlimit(post.process.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(post.process.pid, resource.RLIMIT_FSIZE, (1, limits[1]))
    assert "recording has stopped" in wait_until(lambda: get_history_problems(post))[0]
    crew.send_request("/api/emergency", "PUT")
    wait_until(lambda: post.get_entry(1)["emergency"])
    post.wait_for_live_entry(1)
    resource.prlimit(post.process.pid, resource.RLIMIT_FSIZE, limits)
    wait_for_event(post, "emergency_raised")
    wait_until(lambda: not get_history_problems(post))
    wait_until(lambda: read_segments(post, 1))


def test_hanging_disk_stops_neither_the_map_nor_the_exit(incident, tmp_path):
    (tmp_path / "disk").mkdir()
    # Opening a FIFO blocks until it has a reader.
    os.mkfifo(tmp_path / "disk" / "history.lock")
    post = incident.start_radio(0, history_directory=tmp_path / "disk")
    incident.start_radio(1)
    assert "does not respond" in wait_until(lambda: get_history_problems(post))[0]
    post.wait_for_live_entry(1)
    post.process.terminate()
    assert post.process.wait(timeout=60) == 0


def test_zone_alert_is_logged_and_the_zone_is_replayed(incident):
    post = incident.start_radio(0, history=True)
    incident.start_radio(1)
    post.wait_for_live_entry(1)
    body = b"[[-9000,-9000],[9000,-9000],[9000,9000],[-9000,9000]]"
    with socket.create_connection(("127.0.0.1", post.port)) as connection:
        connection.sendall(
            b"PUT /api/zones/a?format=plane&kind=danger&name=Flank HTTP/1.0\r\n"
            b"Content-Length: %d\r\n\r\n%s" % (len(body), body)
        )
        assert b" 200 " in connection.recv(100)
    created = wait_for_event(post, "zone_set")
    post.send_request("/api/zones/a", "DELETE")
    removed = wait_for_event(post, "zone_removed")
    alerts = [event for event in read_events(post) if event["event"] == "zone_alert"]
    assert ("1", "certainly inside danger zone Flank") in [
        (event["radio"], event["detail"]) for event in alerts
    ]
    zones = post.get_json(f"/api/history/view?time={created['time']}")["zones"]
    assert [zone["name"] for zone in zones] == ["Flank"]
    assert post.get_json(f"/api/history/view?time={removed['time']}")["zones"] == []


def test_bad_input_is_refused_with_its_cause(incident, tmp_path):
    post = incident.start_radio(0, history=True)
    wait_for_event(post, "recording_started")
    for path, cause in {
        "view": "time is missing",
        "view?time=noon": "'noon' is neither",
        "trails?radio=-1": "not an integer",
        "tracks.gpx?crew=Zulu": "nobody with crew='Zulu'",
        "tracks.gpx?from=9&to=8": "after its end",
        "events.csv?since=1": "'since' is repeated, or is not one of from, to",
    }.items():
        status, body = post.send_request("/api/history/" + path)
        assert status == 400 and cause in json.loads(body)["error"].replace('"', "'"), body
    assert post.send_request("/api/history/other")[0] == 404
    assert post.send_request("/api/history/index", "DELETE")[0] == 405
    directory = get_history_directory(incident)
    for arguments, cause in [
        ([tmp_path / "absent"], "neither a file nor a directory"),
        ([tmp_path / "incident.toml"], "not a database"),
        ([directory, "-o", tmp_path / "out.kml"], "does not end in"),
        ([directory, "-o", tmp_path / "out.gpx", "--to=5"], "nothing was recorded"),
    ]:
        result = run_history(*arguments)
        assert result.returncode == 2 and cause in result.stderr, result.stderr
    assert " to " in run_history(directory).stdout
