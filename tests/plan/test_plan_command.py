"""`ridgeline plan` for two valleys with a ridge between them."""

import json
import os
import re
import subprocess
import tomllib
from xml.etree import ElementTree

import pytest

GPX = "{http://www.topografix.com/GPX/1/1}"


@pytest.fixture
def run_plan(tmp_path):
    row = " ".join(str(200 - 20 * abs(column - 10)) for column in range(21)) + "\n"
    (tmp_path / "grid.asc").write_text(
        "ncols 21\nnrows 4\nxllcenter -1000\nyllcenter -150\ncellsize 100\n" + row * 4)
    (tmp_path / "tracks.csv").write_text(
        "time_s,radio,east_m,north_m,aboard\n0,0,-1000,0,0\n0,1,-990,50,0\n0,2,1000,0,0\n")
    (tmp_path / "roster.csv").write_text("radio,name,division\n1,Ana,West\n2,Ben,East\n")
    (tmp_path / "fire.toml").write_text(
        'duration_s = 400\ntracks = "tracks.csv"\nroster = "roster.csv"\ncommand_post = 0\n'
        '[channel]\nrange_m = 1500\n[terrain]\ngrid = "grid.asc"\n')
    return lambda *arguments: subprocess.run(
        [os.environ["RIDGELINE"], "plan", "fire.toml", "--output=plan", "--threads=2", *arguments],
        cwd=tmp_path, capture_output=True, text=True)


def test_plan_survives_a_loss_and_all_files_agree(run_plan, tmp_path):
    result = run_plan("--survive-loss")
    assert result.returncode == 0, result.stdout + result.stderr
    assert "Proposed repeaters: 2 " in result.stdout
    assert re.search(r"1, losing Repeater \d +100.0%", result.stdout), result.stdout
    assert "Confirmed" in result.stdout

    directory = tmp_path / "plan"
    repeaters = tomllib.loads((directory / "scenario.toml").read_text())["repeater"]
    features = json.loads((directory / "repeaters.geojson").read_text())["features"]
    waypoints = ElementTree.parse(directory / "repeaters.gpx").findall(GPX + "wpt")
    for repeater, feature, waypoint in zip(repeaters, features, waypoints, strict=True):
        expected = pytest.approx([repeater["longitude_deg"], repeater["latitude_deg"]], abs=1e-7)
        assert feature["geometry"]["coordinates"] == expected
        assert [float(waypoint.get("lon")), float(waypoint.get("lat"))] == expected
        assert feature["properties"]["name"] == waypoint.findtext(GPX + "name") == repeater["name"]
        assert feature["properties"]["elevation_m"] == 200
    assert "Command post" in ElementTree.parse(directory / "coverage.svg").getroot().itertext()
    assert "exists" in run_plan().stderr


def test_missed_target_has_status_1_and_maps_the_dead_zone(run_plan, tmp_path):
    result = run_plan("--max-repeaters=0", "--seed-count=1")
    assert result.returncode == 1
    for text in ("TARGET MISSED", "NOT CONFIRMED", "0.0% (East)", "Too few pairs were connected"):
        assert text in result.stdout
    zones = json.loads((tmp_path / "plan/dead-zones.geojson").read_text())["features"]
    longitudes = [point[0] for zone in zones for point in zone["geometry"]["coordinates"][0]]
    # On the even slope, 9.6 dB of margin leave 800 m of the range: up to east_m = -200.
    assert min(longitudes) == pytest.approx(-121.0023, abs=0.0005)
    assert max(longitudes) == pytest.approx(-120.9878, abs=0.0001)


def test_dead_zones_are_cut_at_the_antimeridian(run_plan, tmp_path):
    run_plan("--max-repeaters=0", "--seed-count=0", "--set=origin.longitude_deg=179.999")
    zones = json.loads((tmp_path / "plan/dead-zones.geojson").read_text())["features"]
    rings = [[point[0] for point in zone["geometry"]["coordinates"][0]] for zone in zones]
    assert all(0 < max(ring) - min(ring) < 0.1 for ring in rings)
    assert (min(map(min, rings)), max(map(max, rings))) == (-180, 180)


@pytest.mark.parametrize("argument, message", [
    ("--battery-wh=1", 'repeater "proposed": budget: battery_wh = 1 '),
    ("--duration-s=100", "too short"),
    ("--target-share=nan", "not a number"),
    ("--set=command_post=3", "command_post"),
])
def test_bad_input_has_status_2_and_writes_nothing(run_plan, tmp_path, argument, message):
    result = run_plan(argument)
    assert result.returncode == 2 and message in result.stderr
    assert not (tmp_path / "plan").exists()


def test_one_person_who_is_cut_off_prevents_the_confirmation(run_plan, tmp_path):
    (tmp_path / "tracks.csv").write_text("time_s,radio,east_m,north_m,aboard\n" + "".join(
        f"0,{radio},{radio if radio < 119 else 20000},0,0\n" for radio in range(120)))
    (tmp_path / "fire.toml").write_text('duration_s = 300\ntracks = "tracks.csv"\ncommand_post = 0')
    result = run_plan("--max-repeaters=0", "--seed-count=1")
    assert "Target met" in result.stdout
    assert result.returncode == 1 and "Seed 1: Cut off: Radio 119 (up to 3 min" in result.stdout


def test_confirmation_covers_the_whole_scenario(run_plan, tmp_path):
    with open(tmp_path / "fire.toml", "a") as file:
        file.write('[[fault]]\nat_s = 1900\nkind = "partition"\nradios = [2]\n')
    result = run_plan("--duration-s=2400", "--seed-count=1")
    assert result.returncode == 1 and "NOT CONFIRMED" in result.stdout
    result = run_plan("--duration-s=2400", "--seed-count=1", "--max-simulated-s=600", "--force")
    assert result.returncode == 0 and "Confirmed for the first 600 s only" in result.stdout
