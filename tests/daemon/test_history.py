"""The history of real radio processes: over HTTP, through the command, and under faults."""

import csv
import io
import json
import math
import os
import resource
import socket
import subprocess
import xml.etree.ElementTree as ElementTree
from datetime import datetime

from conftest import MARKUP_NAME, PROGRAM, wait_until
from test_orders import acknowledge_order, give_order, send_request, start_post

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


def wait_for_later_second(radio, event):
    """Wait until no later change, and no restart, can share the second of `event`."""
    time_s = datetime.fromisoformat(event["time"]).timestamp()
    wait_until(lambda: radio.get_json("/api/history/index")["spans"][-1]["to_unix_s"] > time_s + 1)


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
    assert (get_history_directory(incident) / "history.sqlite").exists()
    assert incident.start_radio(0, no_history=True).send_request("/api/history/index")[0] == 404


def test_trail_and_replay_contain_the_true_positions(incident):
    incident.medium.speed_cmps = 150
    post = incident.start_radio(0, history=True)
    incident.start_radio(1)
    points = wait_until(lambda: len(points := sum(read_segments(post, 1), [])) > 1 and points)

    def get_error_m(time_s, east_m, north_m):
        return math.hypot(east_m - 100 - 1.5 * (time_s - incident.start_unix_s), north_m)

    for time_s, east_m, north_m, radius_m in points:
        assert get_error_m(time_s, east_m, north_m) <= radius_m < 50
    checked_count = 0
    last_time_s = post.get_json("/api/history/index")["spans"][-1]["to_unix_s"]
    for time_s in range(points[0][0] - 1, last_time_s + 1):
        entries = post.get_json(f"/api/history/view?time={time_s}")["entries"]
        if entries and (entry := entries[1])["status"] != "unknown":
            checked_count += 1
            assert time_s >= points[0][0]
            assert get_error_m(time_s, entry["east_m"], entry["north_m"]) <= entry["radius_m"]
            # The foot speed limit is 5 m/s.
            assert entry["radius_m"] > 5 * entry["age_s"] > 0
    assert checked_count > 0


def test_kill_and_key_change_keep_the_history_and_leave_a_gap(incident, tmp_path):
    post = incident.start_radio(0, history=True)
    crew = incident.start_radio(1)
    wait_until(lambda: read_segments(post, 1))
    crew.send_request("/api/emergency", "PUT")
    raised = wait_for_event(post, "emergency_raised")
    assert (raised["name"], raised["clock"]) == (MARKUP_NAME, "gnss")
    wait_for_later_second(post, raised)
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
    resource.prlimit(post.process.pid, resource.RLIMIT_FSIZE, limits)
    wait_for_event(post, "emergency_raised")
    wait_until(lambda: not get_history_problems(post))
    wait_until(lambda: read_segments(post, 1))


def test_hanging_disk_stops_neither_the_map_nor_the_exit(incident, tmp_path):
    (tmp_path / "disk").mkdir()
    # Opening a FIFO blocks until it has a reader.
    os.mkfifo(tmp_path / "disk" / "history.lock")
    os.mkfifo(tmp_path / "disk" / "history.sqlite")
    post = incident.start_radio(0, history_directory=tmp_path / "disk")
    incident.start_radio(1)
    assert "does not respond" in wait_until(lambda: get_history_problems(post))[0]
    exports = [socket.create_connection(("127.0.0.1", post.port)) for _ in range(2)]
    for connection in exports:
        connection.sendall(b"GET /api/history/tracks.gpx HTTP/1.0\r\n\r\n")
    wait_until(lambda: post.send_request("/api/history/events.csv", "HEAD")[0] == 503)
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
    wait_for_later_second(post, created)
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


def test_orders_and_their_roll_calls_are_replayed_after_a_restart(incident):
    post, ann = start_post(incident), incident.start_radio(1)
    first_id = give_order(post, kind="evacuate", audience="everyone", point=MARKUP_NAME)
    delivered = wait_for_event(post, "order_delivered")
    wait_for_later_second(post, delivered)
    ann.send_request("/api/emergency", "PUT")
    wait_for_event(post, "emergency_raised")
    assert acknowledge_order(ann, first_id) == 202
    acknowledged = wait_for_event(post, "order_acknowledged")
    assert (acknowledged["name"], acknowledged["order"]) == ("Ann", str(first_id))
    wait_for_later_second(post, acknowledged)
    post.kill_process()

    post = start_post(incident)
    wait_for_event(post, "emergency_active")
    # The post refuses until it has the time, and if the raise's version has changed.
    wait_until(lambda: send_request(
        post, "PUT", "emergencies/1/acknowledgment",
        emergency_version=post.get_entry(1)["emergency_version"],
    )[0] == 202)
    answered = wait_for_event(post, "emergency_acknowledged")
    second_id = give_order(post, kind="all_clear", supersedes=first_id)
    superseded = wait_for_event(post, "order_ended")
    send_request(post, "DELETE", f"orders/{second_id}")
    cancelled = wait_for_event(post, "order_ended", 2)

    def replay_event(event):
        return post.get_json(f"/api/history/view?time={event['time']}")

    (order,) = replay_event(delivered)["orders"]
    assert order["text"] == f"Evacuate to {MARKUP_NAME} (everyone)"
    assert (order["addressees"], order["delivered"]) == ([1, 2], [1])
    assert order["acknowledged"] == []
    assert replay_event(acknowledged)["orders"][0]["acknowledged"] == [1]
    assert replay_event(answered)["entries"][1]["is_emergency_acknowledged"]
    assert first_id not in [order["id"] for order in replay_event(superseded)["orders"]]
    assert replay_event(cancelled)["orders"] == []
    assert [event["event"] for event in read_events(post) if event["order"] == str(first_id)] == [
        "order_given", "order_delivered", "order_acknowledged", "order_ended"
    ]
