"""Zones in the HTTP API of real radio processes. Radio N stands N * 100 m east of the origin."""

import http.client
import io
import json
import math
import os
import socket
import struct
import xml.etree.ElementTree as ElementTree
import zipfile
from typing import Any
from urllib.parse import urlencode

import pytest
from conftest import MARKUP_NAME, Incident, Radio, wait_until

Ring = list[list[float]]

RELATIONS = ("inside", "possibly_inside", "outside")
WGS84_PRJ = (
    'GEOGCS["GCS_WGS_1984",DATUM["D_WGS_1984",SPHEROID["WGS_1984",6378137,298.257223563]],'
    'PRIMEM["Greenwich",0],UNIT["Degree",0.0174532925199433]]'
)


def make_circle(east_m: float, radius_m: float, vertex_count: int = 40) -> Ring:
    """Return a closed, clockwise ring of longitudes and latitudes."""
    angles = [2 * math.pi * index / vertex_count for index in [*range(vertex_count), 0]]
    return [
        [round(-121 + (east_m + radius_m * math.sin(angle)) / 86_013, 7),
         round(39.5 + radius_m * math.cos(angle) / 111_025, 7)]
        for angle in angles
    ]


# A ring around the radios with a hole, and a second part.
POLYGONS = [[make_circle(0, 9000, 5000), make_circle(0, 3000)[::-1]], [make_circle(20_000, 500)]]


def format_geojson(**polygons_by_name: list[list[Ring]]) -> bytes:
    features = [
        {"type": "Feature", "properties": {"name": name},
         "geometry": {"type": "MultiPolygon", "coordinates": polygons}}
        for name, polygons in polygons_by_name.items()
    ]
    return json.dumps({"type": "FeatureCollection", "features": features}).encode()


def format_kml() -> bytes:
    def format_ring(index: int, ring: Ring) -> str:
        tag = "innerBoundaryIs" if index else "outerBoundaryIs"
        text = " ".join(f"{longitude},{latitude},0" for longitude, latitude in ring)
        return f"<{tag}><LinearRing><coordinates>{text}</coordinates></LinearRing></{tag}>"

    parts = "".join(
        f"<Polygon>{''.join(map(format_ring, range(len(rings)), rings))}</Polygon>"
        for rings in POLYGONS
    )
    return (
        '<kml xmlns="http://www.opengis.net/kml/2.2"><Document><Placemark><name>Fire</name>'
        f"<MultiGeometry>{parts}</MultiGeometry></Placemark></Document></kml>"
    ).encode()


def create_zip(files: dict[str, bytes]) -> bytes:
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        for name, content in files.items():
            archive.writestr(name, content)
    return output.getvalue()


def create_shapefile(has_prj: bool = True) -> bytes:
    rings = [ring for polygon in POLYGONS for ring in polygon]
    starts = [sum(map(len, rings[:index])) for index in range(len(rings))]
    numbers = [number for ring in rings for vertex in ring for number in vertex]
    box = struct.pack("<4d", -122, 39, -120, 40)
    record = struct.pack("<i", 5) + box + struct.pack(
        f"<{2 + len(rings)}i{len(numbers)}d", len(rings), len(numbers) // 2, *starts, *numbers)

    def add_header(content: bytes) -> bytes:
        size = struct.pack(">7i", 9994, 0, 0, 0, 0, 0, 50 + len(content) // 2)
        return size + struct.pack("<2i", 1000, 5) + box + bytes(32) + content

    return create_zip({
        "fire/fire.shp": add_header(struct.pack(">2i", 1, len(record) // 2) + record),
        "fire/fire.shx": add_header(struct.pack(">2i", 50, len(record) // 2)),
        **({"fire/fire.prj": WGS84_PRJ.encode()} if has_prj else {}),
    })


def write_zone(
    radio: Radio, zone_id: str, body: bytes = b"", method: str = "PUT",
    headers: dict[str, str] | None = None, **parameters: str,
) -> tuple[int, Any]:
    connection = http.client.HTTPConnection("127.0.0.1", radio.port, timeout=60)
    connection.request(method, f"/api/zones/{zone_id}?{urlencode(parameters)}", body, headers or {})
    response = connection.getresponse()
    return response.status, json.loads(response.read())


def draw_zone(radio: Radio, zone_id: str, west_m: float, east_m: float, **parameters: str) -> int:
    corners = [[west_m, -9000], [east_m, -9000], [east_m, 9000], [west_m, 9000]]
    return write_zone(radio, zone_id, json.dumps(corners).encode(), format="plane", **parameters)[0]


def get_lists(radio: Radio) -> dict[str, list[list[int]]]:
    zones = radio.get_json("/api/zone-status")["zones"]
    return {zone["id"]: [zone[relation] for relation in RELATIONS] for zone in zones}


def list_ids(radio: Radio) -> list[str]:
    return [zone["id"] for zone in radio.get_json("/api/zones")["zones"]]


def test_people_are_classified_alerted_and_exported(incident: Incident) -> None:
    (incident.directory / "roster.csv").write_text(
        "radio,name,crew,division\n0,Ann,E-1,A\n1,Bo,E-1,A\n2,Cy,E-2,B\n")
    radio, _ = incident.start_radio(0), incident.start_radio(1)
    assert draw_zone(radio, "here", -9000, 9000, name=MARKUP_NAME) == 200
    assert draw_zone(radio, "edge", 100, 9000, kind="other") == 200
    assert draw_zone(radio, "far", 20_000, 30_000) == 200
    wait_until(lambda: get_lists(radio) == {
        "here": [[0, 1], [2], []], "edge": [[], [1, 2], [0]], "far": [[], [2], [0, 1]]})
    edge, far, here = radio.get_json("/api/zone-status")["zones"]
    causes = {subject: alert["cause"] for alert in here["alerts"] for subject in alert["radios"]}
    assert causes == {0: "inside", 1: "inside", 2: "no_position"}
    assert [alert["radios"] for alert in far["alerts"]] == [[2]] and edge["alerts"] == []
    assert 500_000 < far["certain_for_ms"][0] < 600_000 and far["certain_for_ms"][2] == 0
    assert radio.get_json("/api/zones/here")["divisions"] == [
        {"division": "A",
         "crews": [{"crew": "E-1", "inside": [0, 1], "possibly_inside": [], "outside": []}]},
        {"division": "B",
         "crews": [{"crew": "E-2", "inside": [], "possibly_inside": [2], "outside": []}]}]

    feature = radio.get_json("/api/view.geojson")["features"][-1]
    assert feature["geometry"]["type"] == "MultiPolygon"
    assert feature["properties"] == {"zone": "here", "name": MARKUP_NAME, "kind": "danger",
                                     "inside": [0, 1], "possibly_inside": [2], "outside": []}
    gpx = radio.send_request("/api/view.gpx")[1]
    track = ElementTree.fromstring(gpx).findall("{*}trk")[-1]
    assert track.findtext("{*}name") == MARKUP_NAME
    assert "Certainly inside: Ann (radio 0); Bo (radio 1)." in track.findtext("{*}desc", "")
    for name, path in ("geojson", "/api/view.geojson"), ("gpx", "/api/view.gpx"):
        export = radio.send_request(path)[1].encode()
        assert write_zone(radio, name, export, format=name, feature=MARKUP_NAME)[0] == 200
        assert get_lists(radio)[name] == [[0, 1], [2], []]
    assert "danger zone here" in radio.stop_process()


def test_each_format_gives_the_same_holes_and_parts(incident: Incident) -> None:
    radio = incident.start_radio(0)
    files = {"geojson": format_geojson(Fire=POLYGONS), "kml": format_kml(),
             "kmz": create_zip({"doc.kml": format_kml()}), "zip": create_shapefile()}
    for name, content in files.items():
        result = write_zone(radio, name, content, format=name)
        assert result == (200, {"id": name, "is_stored": True})
    zones = radio.get_json("/api/zones")["zones"]
    assert [zone["name"] for zone in zones] == ["Fire", "Fire", "Fire", "zip"]
    assert all(zone["geometry"]["coordinates"] == POLYGONS for zone in zones)


def test_changes_survive_a_kill_and_keep_the_id(incident: Incident) -> None:
    radio = incident.start_radio(0)
    assert draw_zone(radio, "kept", 0, 100, name="First", kind="safety") == 200
    assert draw_zone(radio, "removed", 0, 100) == 200
    assert write_zone(radio, "kept", format_geojson(Fire=POLYGONS))[0] == 200
    assert write_zone(radio, "kept", name="Second")[0] == 200
    assert write_zone(radio, "removed", method="DELETE")[0] == 200
    zones = radio.get_json("/api/zones")["zones"]
    radio.kill_process()
    assert incident.start_radio(0).get_json("/api/zones")["zones"] == zones
    assert [(zone["id"], zone["name"], zone["kind"], zone["geometry"]["coordinates"])
            for zone in zones] == [("kept", "Second", "safety", POLYGONS)]


def test_damaged_file_is_reported_and_costs_no_other_zone(incident: Incident) -> None:
    radio = incident.start_radio(0)
    assert [draw_zone(radio, zone_id, 0, 100) for zone_id in ("a", "b")] == [200, 200]
    radio.kill_process()
    path = incident.get_state_path(0).parent / "zones" / "a.geojson"
    os.truncate(path, 50)
    radio = incident.start_radio(0)
    assert list_ids(radio) == ["b"] and path.stat().st_size == 50
    assert "stored zone a is not shown" in radio.get_json("/api/zone-status")["problems"][0]
    assert write_zone(radio, "a", method="DELETE")[0] == 200
    assert not radio.get_json("/api/zone-status")["problems"] and not path.exists()


def test_failing_disk_keeps_the_zone_in_force_and_stores_it_later(incident: Incident) -> None:
    radio = incident.start_radio(0)
    obstacle = incident.get_state_path(0).parent / "zones" / "a.geojson.new"
    obstacle.mkdir(parents=True)
    assert draw_zone(radio, "a", 0, 100) == 202
    assert list_ids(radio) == ["a"]
    assert "a restart would undo" in radio.get_json("/api/zone-status")["problems"][0]
    obstacle.rmdir()
    wait_until(lambda: not radio.get_json("/api/zone-status")["problems"])
    radio.kill_process()
    assert list_ids(incident.start_radio(0)) == ["a"]


def test_hanging_disk_and_slow_uploads_delay_no_emergency(incident: Incident) -> None:
    radio = incident.start_radio(0)
    directory = incident.get_state_path(0).parent / "zones"
    directory.mkdir()
    # Opening a FIFO without a reader blocks.
    os.mkfifo(directory / "a.geojson.new")
    assert draw_zone(radio, "a", 0, 100) == 202
    assert "does not respond" in radio.get_json("/api/zone-status")["problems"][0]
    uploads = [socket.create_connection(("127.0.0.1", radio.port)) for _ in range(4)]
    for upload in uploads:
        upload.sendall(b"PUT /api/zones/b HTTP/1.0\r\nContent-Length: 9\r\n\r\n[")
    assert write_zone(radio, "c", method="DELETE")[0] == 503
    assert radio.send_request("/api/emergency", "PUT")[0] == 202
    for upload in uploads:
        upload.close()
    wait_until(lambda: write_zone(radio, "c", method="DELETE")[0] == 404)
    assert list_ids(radio) == ["a"]


def test_client_that_expects_continue_gets_it_before_the_body(incident: Incident) -> None:
    radio = incident.start_radio(0)
    body = b"[[0,0],[9,0],[0,9]]"
    with socket.create_connection(("127.0.0.1", radio.port), timeout=20) as connection:
        connection.sendall(b"PUT /api/zones/a?format=plane HTTP/1.1\r\nHost: localhost\r\n"
                           b"Expect: 100-continue\r\nContent-Length: %d\r\n\r\n" % len(body))
        assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        connection.sendall(body)
        response = http.client.HTTPResponse(connection)
        response.begin()
        assert (response.status, list_ids(radio)) == (200, ["a"])


def test_bad_writes_name_the_cause_and_change_nothing(incident: Incident) -> None:
    radio = incident.start_radio(0)
    valid = format_geojson(Fire=POLYGONS[1:])
    assert write_zone(radio, "a", valid)[0] == 200
    zones = radio.get_json("/api/zones")["zones"]
    line = json.dumps({"type": "LineString", "coordinates": make_circle(0, 900)[:20]}).encode()
    cases: list[tuple[dict[str, Any], int, str]] = [
        ({"headers": {"Origin": "http://other.example"}}, 403, "cross-origin"),
        ({"headers": {"Host": "other.example"}, "method": "DELETE"}, 403, "not allowed"),
        ({"method": "POST"}, 405, "PUT, DELETE"),
        ({"headers": {"Content-Length": str((8 << 20) + 1)}}, 413, "8 MiB"),
        ({"headers": {"Transfer-Encoding": "chunked"}}, 411, "Content-Length"),
        ({"zone_id": "..%2Fstate"}, 400, "lowercase letters"),
        ({"kind": "dangerous"}, 400, "danger, safety, other"),
        ({"knid": "safety"}, 400, "knid"),
        ({"name": "n" * 257}, 400, "256 bytes"),
        ({"format": "shp"}, 400, "zip a shapefile"),
        ({"body": b"", "format": "kml"}, 400, "empty"),
        ({"body": valid[:-20]}, 400, "expected GeoJSON"),
        ({"body": line}, 400, "no closed line"),
        ({"body": create_shapefile(has_prj=False), "format": "zip"}, 400, ".prj"),
        ({"body": format_geojson(A=POLYGONS[1:], B=POLYGONS[1:])}, 400, '"A", "B"'),
        ({"body": format_geojson(A=[[make_circle(200_000, 50)]])}, 400, "limit is 150 km"),
        ({"body": b"[[0,0],[1,1],[2,2]]", "format": "plane"}, 400, "no area"),
        ({"body": b'[[0,0],[9,"1"],[2,9]]', "format": "plane"}, 400, "pairs"),
    ]
    for arguments, expected_status, expected_text in cases:
        status, result = write_zone(radio, **{"zone_id": "a", "body": valid, **arguments})
        assert (status, expected_text in result["error"]) == (expected_status, True), result
    assert radio.get_json("/api/zones")["zones"] == zones
    statuses = [draw_zone(radio, f"zone-{index}", 0, 100) for index in range(32)]
    assert statuses == [200] * 31 + [400]


@pytest.mark.parametrize("origin", ["", "origin = {latitude_deg = 39.5, longitude_deg = -121}\n"])
def test_scenario_supplies_landmarks_and_fixed_zones(incident: Incident, origin: str) -> None:
    directory = incident.directory
    (directory / "fire.geojson").write_bytes(format_geojson(Fire=POLYGONS[:1]))
    (directory / "crews.csv").write_text("crew,head_count,division,location\nE-1,2,A,DP-1\n")
    (directory / "points.gpx").write_text(
        '<gpx version="1.1"><wpt lat="39.5" lon="-121"><name>DP-1</name></wpt></gpx>')
    (directory / "incident.toml").write_text(
        f'duration_s = 3600\n{origin}[incident]\nperimeter = "fire.geojson"\n'
        'points = "points.gpx"\ncrews = "crews.csv"\ncommand_post = "DP-1"\n'
        '[[zone]]\nid = "fire"\nfile = "fire.geojson"\n')
    radio = incident.start_radio(0)
    landmarks = radio.get_json("/api/landmarks")
    assert landmarks["points"] == [{"name": "DP-1", "vertices_m": [0, 0]}]
    assert [len(line["vertices_m"]) for line in landmarks["lines"]] == [2 * 5001, 2 * 41]
    assert radio.get_json("/api/zones")["zones"][0]["is_provisioned"]
    assert write_zone(radio, "fire", method="DELETE")[0] == draw_zone(radio, "fire", 0, 9) == 400
