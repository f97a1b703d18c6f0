"""Faults that fall due while the `cluster` command cannot apply them."""

import signal
import time

import pytest
from conftest import finish_command, read_map_address


class ScheduledTimeRecordedError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=ScheduledTimeRecordedError,
                   reason="the medium records a fault before the launcher applies it")
def test_late_crash_is_recorded_at_its_actual_time(incident):
    incident.write_scenario(45, [{"kind": "crash", "radios": [1], "at_s": 20, "duration_s": 60}])
    command = incident.start_command("--record=record", "--observers=0")
    read_map_address(command)
    command.send_signal(signal.SIGSTOP)
    time.sleep(23)
    is_running_after_23_s = bool(incident.find_radio(1))
    command.send_signal(signal.SIGCONT)
    status, output = finish_command(command)
    assert status in (0, 1), output
    crash_time_s, = (float(row["time_s"]) for row in incident.read_rows("events.csv")
                     if row["event"] == "crash")
    if is_running_after_23_s and crash_time_s < 22:
        raise ScheduledTimeRecordedError
