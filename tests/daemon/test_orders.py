"""Orders in the HTTP API of real radio processes. Radio N stands N * 100 m east of the origin."""

import http.client
import json
import signal
import stat
import subprocess
from typing import Any
from urllib.parse import urlencode

from conftest import MARKUP_NAME, Incident, Radio, wait_until

SECRET = "0123-4567-89ab-cdef-f00d"
AS_COMMAND = {"Authorization": f"Bearer {SECRET}"}
RECEIPTS = ("pending", "delivered", "acknowledged")
# A short round shortens the wait after a post's first start.
SETTINGS = 'protocol = { cycle_s = 1, shard_count = 2 }\nlandmarks = "points.geojson"\n'


def send_request(radio: Radio, method: str, path: str, headers: dict[str, str] = AS_COMMAND,
                 body: bytes | None = None, **query: Any) -> tuple[int, Any]:
    connection = http.client.HTTPConnection("127.0.0.1", radio.port, timeout=60)
    connection.request(method, f"/api/{path}?{urlencode(query)}", body, headers)
    response = connection.getresponse()
    return response.status, json.loads(response.read())


def start_post(incident: Incident, radio_id: int = 0, index: int = 0) -> Radio:
    path = incident.directory / "command.secret"
    if not path.exists():
        path.touch(0o600)
        path.write_text(SECRET)
        (incident.directory / "roster.csv").write_text(
            "radio,name,crew,division\n0,Post,,\n1,Ann,E-1,A\n2,Bo,E-2,B\n")
        point = {"type": "Point", "coordinates": [-121.01, 39.5]}
        (incident.directory / "points.geojson").write_text(json.dumps(
            {"type": "Feature", "properties": {"name": MARKUP_NAME}, "geometry": point}))
        with open(incident.directory / "incident.toml", "a") as scenario:
            scenario.write(SETTINGS)
    return incident.start_radio(radio_id, command_secret_file=path, command_index=index)


def get_revision(post: Radio) -> str:
    return post.get_json("/api/orders")["revision"]


def give_order(post: Radio, **query: Any) -> int:
    """Repeat the request while the post is catching up, and return the order's ID."""
    query = {"revision": get_revision(post), **query}
    status, body = wait_until(
        lambda: (reply := send_request(post, "POST", "orders", **query))[0] != 503 and reply)
    assert status == 202, body
    return body["id"]


def list_orders(radio: Radio) -> dict[int, dict[str, Any]]:
    return {order["id"]: order for order in radio.get_json("/api/orders")["orders"]}


def wait_for_order(radio: Radio, order_id: int, **expected: Any) -> dict[str, Any]:
    return wait_until(lambda: (order := list_orders(radio).get(order_id))
                      and order.items() >= expected.items() and order)


def wait_for_roll_call(radio: Radio, order_id: int, *lists: list[int]) -> None:
    wait_for_order(radio, order_id, **dict(zip(RECEIPTS, lists)))


def acknowledge_order(radio: Radio, order_id: int) -> int:
    return send_request(radio, "PUT", f"orders/{order_id}/acknowledgment", {})[0]


def test_roll_call_follows_a_late_radio_a_partition_and_restarts(incident: Incident) -> None:
    post, ann = start_post(incident), incident.start_radio(1)
    query = {"kind": "evacuate", "audience": "everyone", "point": MARKUP_NAME,
             "revision": get_revision(post)}
    order_id = give_order(post, **query)
    order = wait_for_order(ann, order_id, own_receipt="delivered")
    assert (order["text"], order["issuer"]) == (f"Evacuate to {MARKUP_NAME}", 0)
    assert (order["point"]["east_m"], order["point"]["north_m"]) == (-860, 0)
    wait_for_roll_call(post, order_id, [2], [1], [])

    incident.medium.unheard_senders = {1}
    assert acknowledge_order(ann, order_id) == 202
    wait_for_order(ann, order_id, own_receipt="acknowledged", is_saved=True)
    bo = incident.start_radio(2)
    wait_for_roll_call(post, order_id, [], [1, 2], [])
    wait_for_order(post, order_id, is_saved=True)
    logs = [radio.kill_process() for radio in (post, ann)]
    post, ann = start_post(incident), incident.start_radio(1)
    wait_for_order(ann, order_id, own_receipt="acknowledged")
    wait_for_order(post, order_id, is_active=True, acknowledged=[])
    assert send_request(post, "POST", "orders", **query) == (200, {"id": order_id})

    incident.medium.unheard_senders = set()
    wait_for_roll_call(post, order_id, [], [2], [1])
    assert [*list_orders(post)] == [order_id]
    assert post.get_json(f"/api/orders/{order_id}")["divisions"] == [
        {"division": "A",
         "crews": [{"crew": "E-1", "pending": [], "delivered": [], "acknowledged": [1]}]},
        {"division": "B",
         "crews": [{"crew": "E-2", "pending": [], "delivered": [2], "acknowledged": []}]}]
    assert post.get_metric("active_orders") == 1
    assert post.get_metric(f'order_receipts{{order="{order_id}",receipt="acknowledged"}}') == 1

    assert send_request(post, "DELETE", f"orders/{order_id}")[0] == 202
    wait_for_order(bo, order_id, is_active=False)
    assert acknowledge_order(bo, order_id) == 409
    assert send_request(post, "POST", "orders", **query)[1]["code"] == "revision_changed"
    assert post.get_metric("active_orders") == 0
    assert f"order {order_id} given to everyone" in logs[0] and "f00d" not in logs[0]


def test_audiences_and_replacements(incident: Incident) -> None:
    post, ann = start_post(incident), incident.start_radio(1)
    post.wait_for_live_entry(1)
    far_corners = b"[[20000,0],[21000,0],[21000,900]]"
    assert send_request(post, "PUT", "zones/far", body=far_corners, format="plane",
                        name="Far side")[0] == 200
    # Radio 2 is off, and so possibly inside.
    zone = {"kind": "evacuate", "audience": "zone", "name": "far"}
    assert send_request(post, "GET", "order-preview", {}, **zone)[1]["addressees"] == [2]
    zone_id = give_order(post, **zone)
    crew_id = give_order(post, kind="report_status", audience="crew", name="E-1")
    division_id = give_order(post, kind="go_to_point", audience="division", name="B",
                             east_m=0.4, north_m=-0.4)
    wait_for_order(post, zone_id, audience_text="zone Far side", pending=[2], delivered=[])
    wait_for_order(ann, zone_id, audience_text="a zone", own_receipt="not_addressed")
    wait_for_order(ann, division_id, text="Go to 39.50000° N, 121.00000° W", pending=[2])
    wait_for_order(ann, crew_id, audience_text="crew E-1", own_receipt="delivered")
    assert acknowledge_order(ann, zone_id) == 409

    query = {"kind": "all_clear", "supersedes": crew_id, "revision": get_revision(post)}
    replacement_id = give_order(post, **query)
    assert send_request(post, "POST", "orders", **query) == (200, {"id": replacement_id})
    wait_for_order(ann, replacement_id, is_replacement=True, audience_text="crew E-1")
    wait_for_roll_call(post, replacement_id, [], [1], [])
    assert crew_id not in list_orders(ann)
    query["revision"] = get_revision(post)
    assert send_request(post, "POST", "orders", **query)[0] == 404

    for _ in range(3):
        last_id = give_order(post, kind="report_status", radios="2,1")
    wait_for_order(post, last_id, audience_text="selected people", pending=[2])
    status, body = send_request(post, "POST", "orders", **zone, revision=get_revision(post))
    assert (status, body["code"]) == (409, "too_many_orders")

    # A shutdown stores what the radio has accepted.
    assert send_request(post, "DELETE", f"orders/{last_id}")[0] == 202
    post.process.send_signal(signal.SIGTERM)
    assert post.process.wait(60) == 0
    ann.kill_process()
    wait_for_order(start_post(incident), last_id, is_active=False)


def test_another_order_with_the_same_revision_and_text_is_no_retry(incident: Incident) -> None:
    post, _ = start_post(incident), incident.start_radio(1)
    post.wait_for_live_entry(1)
    for zone_id, corners in [("near", b"[[0,-900],[900,0],[0,900]]"),
                             ("far", b"[[20000,0],[21000,0],[21000,900]]")]:
        assert send_request(post, "PUT", f"zones/{zone_id}", body=corners, format="plane",
                            name="Spot fire")[0] == 200

    def give_first_order(first: dict[str, Any], second: dict[str, Any], **query: Any) -> int:
        query |= {"kind": "evacuate", "revision": get_revision(post)}
        order_id = give_order(post, **query, **first)
        assert send_request(post, "POST", "orders", **query, **first) == (200, {"id": order_id})
        status, body = send_request(post, "POST", "orders", **query, **second)
        assert (status, body.get("code")) == (409, "revision_changed")
        return order_id

    zone_id = give_first_order({"name": "near"}, {"name": "far"}, audience="zone")
    list_id = give_first_order({"radios": "1"}, {"radios": "2"})
    give_first_order({"supersedes": zone_id}, {"supersedes": list_id}, audience="everyone")


def test_radio_without_its_storage_learns_that_an_order_has_ended(incident: Incident) -> None:
    post, _ = start_post(incident), incident.start_radio(2)
    order_id = give_order(post, kind="evacuate", audience="everyone")
    assert order_id not in post.get_json("/api/orders")["last_ended_ids"]
    assert send_request(post, "DELETE", f"orders/{order_id}")[0] == 202
    ann = incident.start_radio(1)
    wait_until(lambda: order_id in ann.get_json("/api/orders")["last_ended_ids"])


def test_sender_sees_that_command_has_the_raise_but_not_a_later_one(incident: Incident) -> None:
    post, ann = start_post(incident), incident.start_radio(1)
    post.wait_for_live_entry(1)

    def set_flag(is_raised: bool) -> int:
        assert ann.send_request("/api/emergency", "PUT" if is_raised else "DELETE")[0] == 202
        return wait_until(lambda: (entry := post.get_entry(1))["emergency"] == is_raised
                          and entry["emergency_version"])

    def acknowledge_emergency(version: int) -> int:
        return send_request(post, "PUT", "emergencies/1/acknowledgment",
                            emergency_version=version)[0]

    version = set_flag(True)
    assert "has_command_acknowledgment" not in ann.get_entry(1)
    assert acknowledge_emergency(version) == 202
    wait_until(lambda: ann.get_entry(1).get("has_command_acknowledgment"))
    set_flag(False)
    set_flag(True)
    assert acknowledge_emergency(version) == 409
    assert not any("has_command_acknowledgment" in radio.get_entry(1) for radio in (ann, post))


def test_acting_as_command_takes_the_role_and_the_secret(incident: Incident) -> None:
    post, ann = start_post(incident), incident.start_radio(1)
    order = {"kind": "evacuate", "audience": "everyone", "revision": "0"}
    corners = b"[[0,0],[90,0],[0,90]]"
    commands = [("POST", "orders"), ("DELETE", "orders/1"), ("GET", "command"),
                ("PUT", "emergencies/1/acknowledgment")]
    for method, path in [*commands, ("PUT", "zones/a"), ("DELETE", "zones/a")]:
        for value in ("", "Bearer ", SECRET, f"Basic {SECRET}", f"Bearer {SECRET[:-1]}",
                      f"Bearer {SECRET[:-1]}e", f"Bearer {SECRET}0"):
            headers = {"Authorization": value} if value else {}
            assert send_request(post, method, path, headers, **order)[0] == 401, (path, value)
        for header in ({"Origin": "http://other.example"}, {"Host": "other.example"}):
            assert send_request(post, method, path, AS_COMMAND | header, **order)[0] == 403
    for method, path in commands:
        status, body = send_request(ann, method, path, **order)
        assert (status, body["code"]) == (403, "no_command_role")
    assert send_request(ann, "PUT", "zones/a", {}, corners, format="plane")[0] == 200
    assert not post.get_json("/api/zones")["zones"] and not list_orders(post)
    typed = {"Authorization": "bearer " + SECRET.upper().replace("-", " ")}
    assert send_request(post, "GET", "command", typed)[0] == 200
    assert [radio.get_json("/api/orders")["has_command_role"] for radio in (post, ann)] == [
        True, False]
    paths = ("/api/orders", "/api/incident", "/api/command", "/health")
    outputs = [post.send_request(path)[1] for path in paths] + [post.kill_process()]
    assert not any("89ab" in output for output in outputs)


def test_bad_requests_name_the_cause(incident: Incident) -> None:
    post = start_post(incident)
    order = {"kind": "evacuate", "audience": "everyone", "revision": "0"}
    for change, cause in [
        ({"kind": "run"}, "is not one of evacuate, go_to_point"),
        ({"audience": None}, "is not one of everyone, division"),
        ({"revision": None}, "revision is missing"),
        ({"revision": "-1"}, "not a non-negative integer"),
        ({"crew": "E-1"}, "is not one of kind, audience"),
        ({"name": "E-1"}, "audience=everyone takes no name"),
        ({"audience": "crew"}, "name must be"),
        ({"audience": "crew", "name": b"E-\xff"}, "the roster has no crew named"),
        ({"audience": "zone", "name": "x"}, "no zone has the ID"),
        ({"radios": "1"}, "radios excludes audience"),
        ({"audience": None, "radios": "1,3"}, "radios=3 must be below the roster size 3"),
        ({"kind": "go_to_point"}, "needs point"),
        ({"point": "DP-9"}, "no point is named"),
        ({"east_m": "5"}, "must both be numbers"),
        ({"east_m": "nan", "north_m": "0"}, "must both be numbers"),
        ({"east_m": "1e300", "north_m": "0"}, "over 100 km"),
    ]:
        query = {name: value for name, value in (order | change).items() if value is not None}
        status, body = send_request(post, "POST", "orders", **query)
        assert status == 400 and cause in body["error"], body
    for method, path, expected_status in [
        ("GET", "orders/7", 404), ("DELETE", "orders/7", 404), ("GET", "orders/x", 400),
        ("PUT", "orders/7/acknowledgment", 404), ("GET", "orders/7/acknowledgment", 405),
        ("PUT", "orders", 405), ("PUT", "orders/acknowledgment", 400),
        ("PUT", "emergencies/3/acknowledgment", 400), ("PUT", "emergencies/1/acknowledgment", 400),
    ]:
        assert send_request(post, method, path)[0] == expected_status, path
    assert not list_orders(post)


def test_options_create_a_private_secret_and_refuse_a_bad_one(incident: Incident) -> None:
    path = incident.directory / "new.secret"
    post = incident.start_radio(0, command_secret_file=path, command_index=3)
    secret = path.read_text().strip()
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    assert send_request(post, "GET", "command", {"Authorization": f"Bearer {secret}"})[0] == 200
    post.kill_process()
    # As an editor on Windows saves it.
    path.write_text(secret + "\r\n", encoding="utf-8-sig")
    post = incident.start_radio(0, command_secret_file=path, command_index=3)
    assert send_request(post, "GET", "command", {"Authorization": f"Bearer {secret}"})[0] == 200
    for options, cause in [
        ({"command_secret_file": path}, "add a --command-index"),
        ({"command_index": 0}, "requires --command-secret-file"),
        ({"command_secret_file": path, "command_index": 4}, "not in range"),
        ({"command_secret_file": incident.directory / "key", "command_index": 0}, "not a command"),
        ({"command_secret_file": secret, "command_index": 0}, "the name of a file"),
        ({"command_secret_file": path / "x", "command_index": 0}, "cannot create"),
    ]:
        result = subprocess.run(incident.get_arguments(1, **options), capture_output=True,
                                text=True, timeout=60, cwd=incident.directory)
        assert result.returncode == 2 and cause in result.stderr, result.stderr
        assert secret not in result.stderr and incident.key_digits not in result.stderr
