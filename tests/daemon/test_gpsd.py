"""GNSS input through libgps: from a real gpsd, and from a mock for what needs hardware."""

import json
import os
import random
import signal
import socket
import subprocess
import sys
import time
from datetime import datetime, timezone
from pathlib import Path

import pytest
from conftest import PROGRAM, wait_until
from mock_gpsd import has_problem, wait_for_next_second

REPLAY_SCRIPT = Path(__file__).parents[2] / "benchmarks" / "replay_nmea.py"


def write_nmea_log(path, epoch_count):
    """Write a walk to the north at 1.85 m/s. The replay script adds the checksums."""
    lines = []
    for second in range(epoch_count):
        position = f"3930.{second:03}0,N,12100.0000,W"
        lines.append(f"$GPGGA,0600{second:02}.00,{position},1,09,0.9,900.0,M,-25.0,M,,")
        lines.append(f"$GPRMC,0600{second:02}.00,A,{position},3.60,0.0,140824,,,A")
    path.write_text("\n".join(lines))


@pytest.mark.parametrize("options", [["--retime"], ["--protocol=flood"]])
def test_nmea_through_real_gpsd_gives_a_correct_entry(tmp_path, options):
    write_nmea_log(tmp_path / "walk.log", 22)
    result = subprocess.run(
        [sys.executable, REPLAY_SCRIPT, tmp_path / "walk.log", "--program", PROGRAM, "--on-foot"]
        + options,
        stdout=subprocess.PIPE,
        check=True,
    )
    summary = json.loads(result.stdout)
    assert summary["live_count"] > 0
    assert summary["violation_count"] == 0
    assert summary["sample_count"] <= 22


@pytest.mark.parametrize("options, is_covered", [([], True), (["--gpsd-accuracy-m=5"], False)])
def test_default_radius_covers_a_receiver_that_is_47_m_off(tmp_path, options, is_covered):
    position = "3930.0252,N,12100.0000,W"
    (tmp_path / "parked.log").write_text("".join(
        f"$GPGGA,0600{second:02}.00,{position},2,09,0.3,900.0,M,-25.0,M,,\n"
        f"$GPRMC,0600{second:02}.00,A,{position},0.00,0.0,140824,,,D\n" for second in range(22)))
    result = subprocess.run(
        [sys.executable, REPLAY_SCRIPT, tmp_path / "parked.log", "--program", PROGRAM, "--on-foot",
         "--retime", "--true-position", "39.5", "-121.0", *options],
        stdout=subprocess.PIPE,
    )
    summary = json.loads(result.stdout)
    assert summary["max_error_m"] > 42
    assert (summary["violation_count"] == 0) == is_covered


def test_default_needs_a_pulse_and_a_gnss_fix_and_reconnects(incident, gpsd):
    radio = incident.start_radio(0, gpsd=gpsd.address)
    gpsd.accept_client()
    gpsd.send_fix(int(time.time()))
    wait_until(lambda: has_problem(radio, "no pulse per second"))
    gpsd.send_fix(int(time.time()), status=5)
    wait_until(lambda: has_problem(radio, "no GNSS fix"))
    gpsd.connection.close()
    gpsd.accept_client()
    assert radio.get_metric("gnss_samples_total") == 0

    def send_sample():
        unix_s = wait_for_next_second()
        gpsd.send_pulse(unix_s)
        gpsd.send_fix(unix_s)
        return radio.get_entry(0)["status"] == "live"

    wait_until(send_sample)
    assert radio.get_entry(0)["motion"]["aboard"]


def test_unbounded_fixes_are_refused_and_a_silent_connection_is_reopened(incident, gpsd):
    radio = incident.start_radio(0, gpsd=gpsd.address, gpsd_time="host")
    gpsd.accept_client()
    gpsd.send_fix(wait_for_next_second(), mode=2)
    wait_until(lambda: has_problem(radio, "three dimensions"))
    gpsd.send_object({"class": "SKY", "device": "mock", "satellites": [{"PRN": 1, "used": False}]})
    gpsd.send_fix(wait_for_next_second())
    wait_until(lambda: has_problem(radio, "0 satellites"))
    gpsd.send_fix(wait_for_next_second(), device="other")
    wait_until(lambda: has_problem(radio, "--gpsd-device"))
    assert radio.get_metric("gnss_samples_total") == 0
    with gpsd.connection:
        gpsd.accept_client()


def test_samples_late_in_their_second_are_shown(incident, gpsd):
    radio = incident.start_radio(0, gpsd=gpsd.address, gpsd_time="host")
    gpsd.accept_client()

    def send_sample():
        unix_s = wait_for_next_second() - 1
        time.sleep(0.14)
        moment = datetime.fromtimestamp(unix_s, timezone.utc)
        gpsd.send_fix(unix_s, time=moment.strftime("%Y-%m-%dT%H:%M:%S.800Z"))
        return radio.get_entry(0)["status"] == "live"

    wait_until(send_sample)


def test_arrival_time_drops_a_report_that_waited_through_a_pause(incident, gpsd):
    radio = incident.start_radio(0, gpsd=gpsd.address, gpsd_time="arrival", protocol="flood")
    gpsd.accept_client()
    radio.process.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    gpsd.send_fix(int(time.time()))
    time.sleep(1)
    radio.process.send_signal(signal.SIGCONT)
    wait_until(lambda: radio.get_metric("unusable_gnss_samples_total") == 1)
    assert radio.get_metric("gnss_samples_total") == 0


@pytest.mark.parametrize("protocol, time_source", [("ridgeline", "pps"), ("flood", "arrival")])
def test_radio_survives_pauses_at_random_instants(incident, gpsd, protocol, time_source):
    radio = incident.start_radio(0, gpsd=gpsd.address, gpsd_time=time_source, protocol=protocol)
    gpsd.accept_client()
    generator = random.Random(1)
    for _ in range(300):
        radio.process.send_signal(signal.SIGSTOP)
        gpsd.send_pulse(int(time.time()))
        gpsd.send_fix(int(time.time()))
        time.sleep(generator.uniform(0, 0.01))
        radio.process.send_signal(signal.SIGCONT)
        time.sleep(generator.uniform(0, 0.01))
        assert radio.get_json("/api/view")["observer"] == 0
    radio.process.terminate()
    assert radio.process.wait(timeout=60) == 0


def send_fixes_until_sample(radio, gpsd, latitudes_by_device):
    initial_count = radio.get_metric("gnss_samples_total")

    def send_fixes():
        unix_s = wait_for_next_second()
        gpsd.send_pulse(unix_s)
        for device, latitude_deg in latitudes_by_device.items():
            gpsd.send_fix(unix_s, device=device, lat=latitude_deg)
        return radio.get_metric("gnss_samples_total") > initial_count

    wait_until(send_fixes, timeout_s=40)


def test_receiver_with_a_new_path_is_used_after_a_reconnect(incident, gpsd):
    radio = incident.start_radio(0, gpsd=gpsd.address)
    gpsd.accept_client()
    for _ in range(10):
        gpsd.send_fix(int(time.time()), mode=2)
    gpsd.connection.close()
    gpsd.accept_client(["replugged"])
    send_fixes_until_sample(radio, gpsd, {"replugged": 39.5})


def test_remote_receiver_never_supplies_a_sample(incident, gpsd):
    radio = incident.start_radio(0, gpsd=gpsd.address, gpsd_time="host")
    gpsd.accept_client(["remote", "mock"])
    gpsd.send_fix(wait_for_next_second(), device="remote", lat=39.518)
    wait_until(lambda: has_problem(radio, "other devices"), timeout_s=40)
    assert radio.get_metric("gnss_samples_total") == 0
    send_fixes_until_sample(radio, gpsd, {"remote": 39.518, "mock": 39.5})
    gpsd.connection.close()
    gpsd.accept_client(["remote"])
    wait_until(lambda: has_problem(radio, "no report"))
    sample_count = radio.get_metric("gnss_samples_total")
    gpsd.send_fix(wait_for_next_second(), device="remote", lat=39.518)
    wait_until(lambda: has_problem(radio, "several receivers"))
    assert radio.get_metric("gnss_samples_total") == sample_count


def test_sigterm_ends_a_radio_whose_gpsd_accepts_no_connection(incident, gpsd):
    gpsd.listener.listen(0)
    with socket.create_connection(gpsd.listener.getsockname()):
        radio = incident.start_radio(0, gpsd=gpsd.address)
        time.sleep(1)
        radio.process.terminate()
        assert radio.process.wait(timeout=30) == 0


def test_position_that_the_receiver_marks_as_invalid_is_no_sample(incident, gpsd):
    radio = incident.start_radio(0, gpsd=gpsd.address, gpsd_time="host")
    gpsd.accept_client()
    gpsd.connection.sendall(b"$GPGGA,060000.00,3930.0000,N,12100.0000,W,0,04,,500.0,M,,M,,\r\n")
    gpsd.send_fix(wait_for_next_second())
    wait_until(lambda: has_problem(radio, "as invalid") or radio.get_metric("gnss_samples_total"))
    assert radio.get_metric("gnss_samples_total") == 0


def test_sample_just_before_its_second_is_no_repeat(incident, gpsd):
    radio = incident.start_radio(0, gpsd=gpsd.address, gpsd_time="host")
    gpsd.accept_client()
    unix_s = wait_for_next_second()
    gpsd.send_fix(unix_s)
    moment = datetime.fromtimestamp(unix_s, timezone.utc)
    gpsd.send_fix(wait_for_next_second(), time=moment.strftime("%Y-%m-%dT%H:%M:%S.999Z"))
    # On a busy host a sample can be late, which is counted too.
    names = ("gnss_samples_total", "unusable_gnss_samples_total")
    wait_until(lambda: sum(map(radio.get_metric, names)) == 2, timeout_s=20)


def test_partial_line_uses_no_processor_time(incident, gpsd):
    radio = incident.start_radio(0, gpsd=gpsd.address)
    gpsd.accept_client()

    def get_processor_time_s():
        fields = Path(f"/proc/{radio.process.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    gpsd.connection.sendall(b'{"class":"TPV"')
    start_s = get_processor_time_s()
    time.sleep(5)
    assert get_processor_time_s() - start_s < 1
