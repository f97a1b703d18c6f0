"""A real cluster with a kill, a pause and restarts. Losing frames to load fails no assertion."""

from conftest import RADIO_COUNT, finish_command, wait_until

FAULTS = [
    {"at_s": 20, "kind": "crash", "radios": [1], "duration_s": 5},
    {"at_s": 20, "kind": "crash", "radios": [2], "duration_s": 5, "storage": "empty"},
    {"at_s": 20, "kind": "pause", "radios": [3], "duration_s": 15},
    {"at_s": 50, "kind": "crash", "radios": [4]},
]


def test_faults_are_applied_to_processes_and_all_promises_hold(incident):
    incident.write_scenario(duration_s=90, faults=FAULTS)
    command = incident.start_command(
        "--report=report.json", "--record=record", "--observers=0,1,2,3", "--transmit-lead-ms=20"
    )
    first_process_ids = [wait_until(lambda: incident.find_radio(radio)).keys() for radio in (1, 2)]
    wait_until(lambda: "T" in incident.find_radio(3).values())
    for radio, first_ids in zip((1, 2), first_process_ids):
        wait_until(lambda: incident.find_radio(radio).keys() - first_ids)
    wait_until(lambda: not incident.find_radio(4))
    assert incident.find_radio(5)

    exit_status, output = finish_command(command)
    assert exit_status == 0, output
    assert not incident.find_processes()
    assert not list(incident.directory.glob("ridgeline-*"))

    report = incident.read_report()
    assert (report["radio_count"], report["duration_s"]) == (RADIO_COUNT, 90)
    assert not any(report["violations"].values())
    assert report["cluster"]["radios"]["process_count"] == RADIO_COUNT + 2
    assert report["cluster"]["radios"]["peak_resident_mib"] > 1
    sent_bytes = sum(int(row["bytes"]) for row in incident.read_rows("frames.csv"))
    assert abs(report["bytes_per_radio_minute"] - sent_bytes / RADIO_COUNT / 1.5) < 0.01

    events = {
        (float(row["time_s"]), int(row["radio"]), row["event"])
        for row in incident.read_rows("events.csv")
    }
    assert events >= {
        (20, 1, "crash"), (25, 1, "boot"), (20, 2, "storage_lost"), (25, 2, "boot"),
        (20, 3, "pause"), (35, 3, "resume"), (50, 4, "crash"),
    }
    live_pairs = {
        (int(row["observer"]), int(row["subject"]))
        for row in incident.read_rows("views.csv")
        if row["status"] == "live" and float(row["fix_time_s"]) > 25
    }
    assert live_pairs >= {(0, 1), (0, 2), (0, 3), (1, 0), (2, 0), (3, 0)}


def test_empty_battery_ends_the_radio_process_and_violates_the_energy_promise(incident):
    incident.write_scenario(duration_s=15)
    exit_status, output = incident.run_command(
        "--set=budget.initial_charge=0.0001", "--report=report.json", "--record=record",
        "--observers=0")
    assert exit_status == 1, output
    assert incident.read_report()["violations"]["energy"] > 0
    crashed_radios = [
        int(row["radio"]) for row in incident.read_rows("events.csv") if row["event"] == "crash"]
    assert sorted(crashed_radios) == list(range(RADIO_COUNT))


def test_repeater_is_a_process_with_its_own_power(incident):
    incident.write_scenario(duration_s=30)
    with incident.scenario_path.open("a") as file:
        file.write("[[repeater]]\nlatitude_deg = 39.51\nlongitude_deg = -121\ntx_power_dbm = 33\n")
    exit_status, output = incident.run_command(
        "--report=report.json", "--record=record", "--observers=0", "--transmit-lead-ms=20")
    assert exit_status == 0, output
    assert incident.read_report()["cluster"]["radios"]["process_count"] == RADIO_COUNT + 1
    powers_dbm = {
        float(row["power_dbm"])
        for row in incident.read_rows("frames.csv") if int(row["radio"]) == RADIO_COUNT}
    assert powers_dbm and powers_dbm <= {33, 23, 13, 3}
