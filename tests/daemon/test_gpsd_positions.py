"""Reports of gpsd whose position is not the receiver's current one."""

import math
import signal
import socket
import struct
import time

import pytest
from conftest import Incident, Radio, wait_until
from mock_gpsd import MockGpsd, has_problem, wait_for_next_second

OLD_LATITUDE_DEG = 39.5
NEW_LATITUDE_DEG = 39.505


def convert_to_geocentric_cm(latitude_deg):
    latitude, longitude = math.radians(latitude_deg), math.radians(-121)
    normal_cm = 637_813_700 / math.sqrt(1 - 0.00669438 * math.sin(latitude) ** 2)
    return [round(normal_cm * factor) for factor in (
        math.cos(latitude) * math.cos(longitude), math.cos(latitude) * math.sin(longitude),
        (1 - 0.00669438) * math.sin(latitude))]


def make_geocentric_fields(latitude_deg):
    return {f"ecef{axis}": value_cm / 100
            for axis, value_cm in zip("xyz", convert_to_geocentric_cm(latitude_deg))}


def send_packet(mock, message_id, unix_s, payload):
    """Send a UBX navigation packet as gpsd forwards it. gpsd has verified its checksum."""
    time_of_week_ms = unix_s % 604_800 * 1000
    header = struct.pack("<4BHI", 0xb5, 0x62, 1, message_id, len(payload) + 4, time_of_week_ms)
    mock.connection.sendall((header + payload).hex().encode() + b"0000\r\n")


def send_pvt(mock, unix_s, latitude_deg, flags=1):
    send_packet(mock, 0x07, unix_s,
                struct.pack("<16xBB2xii60x", 3, flags, -1_210_000_000, round(latitude_deg * 1e7)))


def send_sentence(mock, sentence):
    mock.connection.sendall(f"${sentence}*00\r\n".encode())


def send_gga(mock, unix_s, latitude_deg, satellite_count=8):
    time_of_day = time.strftime("%H%M%S.00", time.gmtime(unix_s))
    position = f"39{latitude_deg % 1 * 60:08.5f},N,12100.0,W"
    send_sentence(mock, f"GPGGA,{time_of_day},{position},1,{satellite_count:02},,500.0,M,,M,,")


def start_radio(incident, mock):
    radio = incident.start_radio(0, gpsd=mock.address, gpsd_time="host")
    mock.accept_client()
    return radio


def wait_for_own_entry(radio, send_epoch):
    def is_live():
        send_epoch(wait_for_next_second())
        return radio.get_entry(0)["status"] == "live"

    wait_until(is_live)
    return radio.get_entry(0)


@pytest.mark.parametrize("has_packets", [True, False])
def test_outdated_latitude_beside_current_geocentric_position(incident, gpsd, has_packets):
    def send_epoch(unix_s):
        if has_packets:
            send_packet(gpsd, 0x06, unix_s, struct.pack(
                "<6xBB3i28x", 3, 13, *convert_to_geocentric_cm(NEW_LATITUDE_DEG)))
        gpsd.send_fix(unix_s, lat=OLD_LATITUDE_DEG, **make_geocentric_fields(NEW_LATITUDE_DEG))

    entry = wait_for_own_entry(start_radio(incident, gpsd), send_epoch)
    error_m = abs(entry["latitude_deg"] - NEW_LATITUDE_DEG) * 111_025
    assert error_m <= (5 if has_packets else entry["radius_m"])


def test_report_with_a_new_time_waits_for_the_position_of_its_epoch(incident, gpsd):
    def send_epoch(unix_s):
        send_pvt(gpsd, unix_s - 1, OLD_LATITUDE_DEG)
        send_packet(gpsd, 0x20, unix_s, bytes(12))
        gpsd.send_fix(unix_s, lat=OLD_LATITUDE_DEG)
        send_pvt(gpsd, unix_s, NEW_LATITUDE_DEG)
        gpsd.send_fix(unix_s, lat=NEW_LATITUDE_DEG)

    entry = wait_for_own_entry(start_radio(incident, gpsd), send_epoch)
    assert entry["latitude_deg"] == pytest.approx(NEW_LATITUDE_DEG, abs=1e-4)


@pytest.mark.parametrize("status", [5, 7], ids=["dead_reckoning", "time_only"])
def test_packets_outweigh_the_status_and_speed_of_an_earlier_epoch(
    incident: Incident, gpsd: MockGpsd, status: int
) -> None:
    def send_epoch(unix_s: int) -> None:
        send_packet(gpsd, 0x06, unix_s, struct.pack(
            "<6xBB3i4x3i12x", 3, 13, *convert_to_geocentric_cm(OLD_LATITUDE_DEG), 2000, 0, 0))
        gpsd.send_fix(unix_s, status=status, speed=0.0)

    entry = wait_for_own_entry(start_radio(incident, gpsd), send_epoch)
    assert entry["motion"]["speed_ceiling_mps"] >= 20


def test_packet_without_its_validity_flag_is_no_sample(incident, gpsd):
    radio = start_radio(incident, gpsd)
    unix_s = wait_for_next_second()
    send_pvt(gpsd, unix_s, OLD_LATITUDE_DEG, flags=0)
    gpsd.send_fix(unix_s, lat=OLD_LATITUDE_DEG)
    wait_until(lambda: has_problem(radio, "as invalid") or radio.get_metric("gnss_samples_total"))
    assert radio.get_metric("gnss_samples_total") == 0


class UnconfirmedPositionError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=UnconfirmedPositionError,
                   reason="a receiver may state its status less often than its position")
def test_packet_whose_epoch_lacks_its_status_is_no_sample(
    incident: Incident, gpsd: MockGpsd
) -> None:
    def send_epoch() -> bool:
        unix_s = wait_for_next_second()
        send_pvt(gpsd, unix_s - 1, OLD_LATITUDE_DEG)
        # NAV-POSECEF has no status, and the NAV-PVT that marks it as dead-reckoned is lost.
        send_packet(gpsd, 0x01, unix_s,
                    struct.pack("<3i4x", *convert_to_geocentric_cm(NEW_LATITUDE_DEG)))
        gpsd.send_fix(unix_s, lat=NEW_LATITUDE_DEG)
        return has_problem(radio, "as invalid") or radio.get_metric("gnss_samples_total") > 0

    radio = start_radio(incident, gpsd)
    wait_until(send_epoch)
    if radio.get_metric("gnss_samples_total") > 0:
        raise UnconfirmedPositionError


def test_radius_covers_the_recorded_error_of_a_cold_start(incident, gpsd):
    radio = start_radio(incident, gpsd)
    for _ in range(5):
        gpsd.send_fix(0, mode=1)
    entry = wait_for_own_entry(radio, gpsd.send_fix)
    assert entry["radius_m"] > 517


@pytest.mark.parametrize("has_device_change", [True, False])
def test_cold_start_after_a_restart_of_the_receiver_is_covered(incident, gpsd, has_device_change):
    radio = start_radio(incident, gpsd)
    # This fix ends the first start. Its date is refused, so it is in no report of the radio.
    gpsd.send_fix(1000)
    wait_until(lambda: radio.get_metric("unusable_gnss_samples_total") == 1)
    if has_device_change:
        gpsd.send_object({"class": "DEVICE", "path": "mock", "activated": 0})
    else:
        time.sleep(5)
    for _ in range(5):
        gpsd.send_fix(0, mode=1)
    assert wait_for_own_entry(radio, gpsd.send_fix)["radius_m"] > 517


def test_cold_start_is_covered_after_a_restart_of_the_radio(
    incident: Incident, gpsd: MockGpsd
) -> None:
    radio = start_radio(incident, gpsd)
    for _ in range(5):
        gpsd.send_fix(0, mode=1)
    wait_for_own_entry(radio, gpsd.send_fix)
    radio.kill_process()
    gpsd.connection.close()
    assert wait_for_own_entry(start_radio(incident, gpsd), gpsd.send_fix)["radius_m"] > 517


def test_pause_of_the_radio_is_no_cold_start(incident: Incident, gpsd: MockGpsd) -> None:
    radio = incident.start_radio(0, gpsd=gpsd.address, gpsd_time="host", on_foot=True)
    gpsd.accept_client()
    wait_for_own_entry(radio, gpsd.send_fix)
    radio.process.send_signal(signal.SIGSTOP)
    for _ in range(22):
        gpsd.send_fix(wait_for_next_second())
    resume_time_s = time.time() - incident.start_unix_s
    radio.process.send_signal(signal.SIGCONT)

    def find_new_entry() -> dict | None:
        gpsd.send_fix(wait_for_next_second())
        entry = radio.get_entry(0)
        return entry if entry["estimate_time_s"] - entry["age_s"] > resume_time_s else None

    assert wait_until(find_new_entry)["radius_m"] < 517


def test_cold_start_with_only_gsv_sentences_is_covered(incident, gpsd):
    radio = start_radio(incident, gpsd)
    for _ in range(10):
        send_sentence(gpsd, "GPGSV,1,1,00")
        time.sleep(1)
    assert wait_for_own_entry(radio, gpsd.send_fix)["radius_m"] > 517


def test_cold_start_with_only_sky_views_is_covered(incident, gpsd):
    radio = start_radio(incident, gpsd)
    for _ in range(8):
        gpsd.send_object({"class": "SKY", "device": "mock",
                          "satellites": [{"PRN": 1, "used": False}] * 4})
        time.sleep(1)
    assert wait_for_own_entry(radio, gpsd.send_fix)["radius_m"] > 517


def test_cold_start_after_a_restart_without_silence_is_covered(incident, gpsd):
    radio = start_radio(incident, gpsd)
    # This fix ends the first start. Its date is refused, so it is in no report of the radio.
    gpsd.send_fix(1000)
    send_sentence(gpsd, "GPRMC,001640.00,A,3930.1,N,12100.0,W,0,0,010170,,,A")
    for _ in range(21):
        send_sentence(gpsd, "GPRMC,,V,,,,,,,,,,N")
        gpsd.send_fix(0, mode=1)
        wait_until(lambda: has_problem(radio, "three dimensions"))
        time.sleep(1)
    assert wait_for_own_entry(radio, gpsd.send_fix)["radius_m"] > 517


@pytest.mark.parametrize("sentence, used_count, cause", [
    ("GPGSA,A,2,01,02,03,,,,,,,,,,2.8,2.6,1.0", 3, "three dimensions"),
    ("PGRMM,NAD27 CONUS", 8, "NAD27 CONUS")])
def test_fix_that_a_sentence_disqualifies_is_no_sample(incident, gpsd, sentence, used_count, cause):
    radio = start_radio(incident, gpsd)
    unix_s = wait_for_next_second()
    send_gga(gpsd, unix_s, OLD_LATITUDE_DEG, used_count)
    send_sentence(gpsd, sentence)
    gpsd.send_fix(unix_s, lat=OLD_LATITUDE_DEG)
    wait_until(lambda: has_problem(radio, cause) or radio.get_metric("gnss_samples_total"))
    assert radio.get_metric("gnss_samples_total") == 0


def count_handled_fixes(radio: Radio) -> float:
    return radio.get_metric("gnss_samples_total") + radio.get_metric("unusable_gnss_samples_total")


def test_datum_that_follows_the_first_report_gives_no_sample(
    incident: Incident, gpsd: MockGpsd
) -> None:
    radio = start_radio(incident, gpsd)
    for _ in range(2):
        unix_s = wait_for_next_second()
        send_gga(gpsd, unix_s, OLD_LATITUDE_DEG)
        gpsd.send_fix(unix_s, lat=OLD_LATITUDE_DEG)
        send_sentence(gpsd, "PGRMM,NAD27 CONUS")
    wait_until(lambda: has_problem(radio, "NAD27 CONUS") or radio.get_metric("gnss_samples_total"))
    assert radio.get_metric("gnss_samples_total") == 0


def test_two_dimensional_fix_whose_gsa_follows_the_report_is_no_sample(
    incident: Incident, gpsd: MockGpsd
) -> None:
    radio = start_radio(incident, gpsd)
    unix_s = wait_for_next_second()
    # The radio receives both epochs at once. The first fix is never a sample.
    gpsd.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    for epoch_s, mode in (unix_s - 1, 3), (unix_s, 2):
        send_gga(gpsd, epoch_s, OLD_LATITUDE_DEG, 5)
        gpsd.send_fix(epoch_s, lat=OLD_LATITUDE_DEG)
        send_sentence(gpsd, f"GPGSA,A,{mode},01,02,03,04,05,,,,,,,,2.8,2.6,1.0")
    gpsd.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
    wait_until(lambda: has_problem(radio, "three dimensions") or count_handled_fixes(radio))
    assert radio.get_metric("gnss_samples_total") == 0


def test_receiver_whose_gsa_is_missing_still_gives_samples(
    incident: Incident, gpsd: MockGpsd
) -> None:
    def send_epoch(unix_s: int) -> None:
        # Each GSA precedes the position of its epoch, so none follows a report in time.
        send_sentence(gpsd, "GPGSA,A,3,01,02,03,04,05,,,,,,,,2.8,2.6,1.0")
        send_gga(gpsd, unix_s, NEW_LATITUDE_DEG, 5)
        gpsd.send_fix(unix_s, lat=NEW_LATITUDE_DEG)

    entry = wait_for_own_entry(start_radio(incident, gpsd), send_epoch)
    assert entry["latitude_deg"] == pytest.approx(NEW_LATITUDE_DEG, abs=1e-4)


@pytest.mark.parametrize("own_sentence, other_sentence, cause", [
    ("PGRMM,NAD27 CONUS", "GPDTM,W84,,0.0,N,0.0,E,0.0,W84", "NAD27 CONUS"),
    ("GPGSA,A,2,01,02,03,04,,,,,,,,,2.8,2.6,1.0", "GPGSA,A,3,01,02,03,04,,,,,,,,,2.8,2.6,1.0",
     "three dimensions")])
def test_sentence_of_another_receiver_does_not_validate_a_fix(
    incident: Incident, gpsd: MockGpsd, own_sentence: str, other_sentence: str, cause: str
) -> None:
    radio = incident.start_radio(0, gpsd=gpsd.address, gpsd_time="host", gpsd_device="mock")
    gpsd.accept_client(["mock", "other"])
    send_sentence(gpsd, "GPGSV,1,1,00")
    for device in "mock", "other":
        gpsd.send_fix(0, mode=1, device=device)
    own_output = gpsd.accept_device_watch("mock")

    def send_epoch() -> bool:
        unix_s = wait_for_next_second()
        for output in gpsd, own_output:
            send_gga(output, unix_s, OLD_LATITUDE_DEG, 4)
            send_sentence(output, own_sentence)
        send_sentence(gpsd, other_sentence)
        for output in gpsd, own_output:
            output.send_fix(unix_s, lat=OLD_LATITUDE_DEG)
        return has_problem(radio, cause) or radio.get_metric("gnss_samples_total") > 0

    with own_output.connection:
        wait_until(send_epoch)
    assert radio.get_metric("gnss_samples_total") == 0


def test_receiver_that_skips_the_first_second_of_each_cycle_is_shown(
    incident: Incident, gpsd: MockGpsd
) -> None:
    def send_epoch(unix_s: int) -> None:
        if (unix_s - incident.start_unix_s) % 5 != 0:
            gpsd.send_fix(unix_s)

    with (incident.directory / "incident.toml").open("a") as scenario:
        scenario.write("[protocol]\ncycle_s = 5\n")
    entry = wait_for_own_entry(start_radio(incident, gpsd), send_epoch)
    assert entry["fix"]["time_s"] % 5 != 0


@pytest.mark.parametrize("has_second_report", [True, False])
def test_report_that_precedes_the_position_sentence_is_not_taken_as_current(
    incident: Incident, gpsd: MockGpsd, has_second_report: bool
) -> None:
    def get_latitude_deg(unix_s: int) -> float:
        step_deg = 0.0002 if has_second_report else 0.000002
        return OLD_LATITUDE_DEG + (unix_s - incident.start_unix_s) * step_deg

    def send_epoch(unix_s: int) -> None:
        send_gga(gpsd, unix_s - 1, get_latitude_deg(unix_s - 1))
        if has_second_report:
            gpsd.send_fix(unix_s - 1, lat=get_latitude_deg(unix_s - 1))
        gpsd.send_fix(unix_s, lat=get_latitude_deg(unix_s - 1))
        if has_second_report:
            send_gga(gpsd, unix_s, get_latitude_deg(unix_s))
            gpsd.send_fix(unix_s, lat=get_latitude_deg(unix_s))

    entry = wait_for_own_entry(start_radio(incident, gpsd), send_epoch)
    if has_second_report:
        expected_deg = get_latitude_deg(incident.start_unix_s + entry["fix"]["time_s"])
        expected_m = (expected_deg - OLD_LATITUDE_DEG) * 111_025
        assert entry["fix"]["north_m"] == pytest.approx(expected_m, abs=10)
    else:
        # The accuracy of 47 m, and one second at a vehicle's speed limit.
        assert entry["radius_m"] > 47 + 35


def test_position_that_gpsd_reports_only_in_the_next_epoch_keeps_its_time(
    incident: Incident, gpsd: MockGpsd
) -> None:
    def send_epoch(unix_s: int) -> None:
        latitude_deg = OLD_LATITUDE_DEG + (unix_s - 1 - incident.start_unix_s) * 0.0002
        send_gga(gpsd, unix_s - 1, latitude_deg)
        gpsd.send_fix(unix_s, lat=latitude_deg)

    fix = wait_for_own_entry(start_radio(incident, gpsd), send_epoch)["fix"]
    assert fix["north_m"] == pytest.approx(fix["time_s"] * 0.0002 * 111_025, abs=10)


def test_speed_that_no_sentence_states_covers_the_acceleration_since_the_last_fix(
    incident: Incident, gpsd: MockGpsd
) -> None:
    def send_epoch(unix_s: int) -> None:
        if (unix_s - incident.start_unix_s) % 10 == 0:
            send_gga(gpsd, unix_s, OLD_LATITUDE_DEG)
            gpsd.send_fix(unix_s, speed=0.0)

    with (incident.directory / "incident.toml").open("a") as scenario:
        scenario.write("[protocol]\ncycle_s = 5\nshard_count = 2\n")
    entry = wait_for_own_entry(start_radio(incident, gpsd), send_epoch)
    assert entry["motion"]["speed_ceiling_mps"] >= 30


def test_radius_covers_the_offset_of_a_datum(incident, gpsd):
    def send_epoch(unix_s):
        send_sentence(gpsd, "GPDTM,999,,0.3,N,0.0,E,0,W84")
        gpsd.send_fix(unix_s, lat=NEW_LATITUDE_DEG)

    assert wait_for_own_entry(start_radio(incident, gpsd), send_epoch)["radius_m"] > 555


def test_partial_sky_view_does_not_refuse_a_fix_with_many_satellites(incident, gpsd):
    def send_epoch(unix_s):
        gpsd.send_object({"class": "SKY", "device": "mock", "nSat": 2, "uSat": 2})
        send_gga(gpsd, unix_s, NEW_LATITUDE_DEG, 15)
        gpsd.send_fix(unix_s, lat=NEW_LATITUDE_DEG)

    entry = wait_for_own_entry(start_radio(incident, gpsd), send_epoch)
    assert entry["latitude_deg"] == pytest.approx(NEW_LATITUDE_DEG, abs=1e-4)


@pytest.mark.parametrize("has_date", [True, False])
def test_report_at_a_time_packet_waits_for_the_sentence_of_its_epoch(incident, gpsd, has_date):
    def send_epoch(unix_s):
        send_gga(gpsd, unix_s - 1, OLD_LATITUDE_DEG)
        send_packet(gpsd, 0x20, unix_s, bytes(12))
        gpsd.send_fix(unix_s, lat=OLD_LATITUDE_DEG)
        send_gga(gpsd, unix_s, NEW_LATITUDE_DEG)
        if has_date:
            gpsd.send_fix(unix_s, lat=NEW_LATITUDE_DEG)
        else:
            gpsd.send_object({"class": "TPV", "device": "mock", "mode": 3,
                              "lat": NEW_LATITUDE_DEG, "lon": -121.0})

    entry = wait_for_own_entry(start_radio(incident, gpsd), send_epoch)
    assert entry["latitude_deg"] == pytest.approx(NEW_LATITUDE_DEG, abs=1e-4)
