"""What a radio process says about itself shortly after its boot."""

import math
import socket

from conftest import Incident, wait_until


def test_battery_is_unknown_until_the_medium_replies(incident: Incident) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as stopped_medium:
        stopped_medium.bind(("127.0.0.1", 0))
        radio = incident.start_radio(0, medium="{}:{}".format(*stopped_medium.getsockname()))
        wait_until(lambda: radio.get_metric("uptime_seconds") > 3)
        assert radio.get_json("/api/view")["own_status"]["battery_runtime_s"] is None
        assert math.isnan(radio.get_metric("battery_ratio"))
