"""Reports of gpsd whose position is not the receiver's current one."""

import math
import struct
import time

import pytest
from conftest import wait_until
from mock_gpsd import has_problem, wait_for_next_second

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


def test_packet_without_its_validity_flag_is_no_sample(incident, gpsd):
    radio = start_radio(incident, gpsd)
    unix_s = wait_for_next_second()
    send_pvt(gpsd, unix_s, OLD_LATITUDE_DEG, flags=0)
    gpsd.send_fix(unix_s, lat=OLD_LATITUDE_DEG)
    wait_until(lambda: has_problem(radio, "as invalid") or radio.get_metric("gnss_samples_total"))
    assert radio.get_metric("gnss_samples_total") == 0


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


def test_cold_start_with_only_gsv_sentences_is_covered(incident, gpsd):
    radio = start_radio(incident, gpsd)
    for _ in range(10):
        send_sentence(gpsd, "GPGSV,1,1,00")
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
