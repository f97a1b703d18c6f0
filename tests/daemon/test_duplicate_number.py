"""Two devices with one radio number, on media that hear each other."""

from conftest import FakeMedium, Incident, wait_until


def test_every_radio_reports_the_duplicate_number(incident: Incident) -> None:
    with (incident.directory / "incident.toml").open("a") as scenario:
        scenario.write("[protocol]\ncycle_s = 2\nshard_count = 2\n")
    # A medium serves each number once, so the second device needs another.
    other_medium = FakeMedium(bytes.fromhex(incident.key_digits), incident.start_unix_s)
    other_medium.start_time_us = incident.medium.start_time_us
    other_medium.speed_cmps = 150
    incident.medium.peer, other_medium.peer = other_medium, incident.medium
    other_medium.start()
    try:
        radios = [incident.start_radio(radio_id) for radio_id in range(3)]
        radios.append(incident.start_radio(
            1, medium=f"127.0.0.1:{other_medium.socket.getsockname()[1]}",
            state_directory=incident.directory / "second-device"))
        for radio in radios:
            wait_until(lambda: radio.get_json("/api/view").get("duplicate_numbers") == [1])
            status, body = radio.send_request("/health")
            assert status == 503 and "several radios use the number 1" in body
            assert radio.get_metric("duplicate_numbers") == 1
    finally:
        # The first medium sends through the socket of the second one.
        incident.medium.is_stopping = True
        incident.medium.join()
        other_medium.is_stopping = True
        other_medium.join()
        other_medium.socket.close()
