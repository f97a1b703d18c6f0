"""A cluster plays the people of a scenario's orders on its real radios."""

import json
import urllib.request
from typing import Any

from conftest import Incident, read_map_address, wait_until

TABLES = """
[protocol]
cycle_s = 1
shard_count = 2
[command]
radios = [2]
acknowledge_delay_s = 1
emergency_delay_s = 1
[[zone]]
id = "wind"
at_s = 10
vertices_m = [[-9000, -9000], [9000, -9000], [0, 9000]]
[[order]]
at_s = 10
kind = "evacuate"
zone = "wind"
[[order]]
at_s = 10
kind = "report_status"
radios = [1]
[[order]]
at_s = 10
kind = "all_clear"
radios = [1]
supersedes = 1
cancel_s = 10
"""


def test_scenario_events_reach_the_radios(incident: Incident) -> None:
    incident.write_scenario(600, [{"kind": "emergency", "at_s": 5, "radios": [4]}])
    with open(incident.scenario_path, "a") as scenario:
        scenario.write(TABLES)
    command = incident.start_command("--transmit-lead-ms=50")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def get_json(url: str, name: str) -> Any:
        return json.load(opener.open(f"{url}api/{name}", None, 60))

    post = wait_until(lambda: get_json(url := read_map_address(command), "view")["observer"] == 2
                      and url)
    wait_until(lambda: sorted(
        (order["kind"], order["is_active"], order["acknowledged"] if order["is_active"] else [])
        for order in get_json(post, "orders")["orders"]
    ) == [("all_clear", False, []), ("evacuate", True, [0, 1, 3, 4, 5])])
    assert [zone["is_provisioned"] for zone in get_json(post, "zones")["zones"]] == [False]
    wait_until(lambda: get_json(post, "view")["entries"][4].get("has_command_acknowledgment"))
