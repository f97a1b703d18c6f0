"""Each check of benchmarks/check_records.py fires on a modified record, and none on a valid one."""

import json
import os
import subprocess

import pytest

from check_records import check_records
from record_input import VIEW_HEADER

DURATION_S = 260
REBOOT_S = 130
FIRST_FIX_S = 2


class Record:
    """A valid run of three stationary radios, 100 m apart, that report every second.

    Radios 0 and 1 are the observers, and radio 0 restarts at REBOOT_S.
    """

    def __init__(self):
        self.scenario = (f'duration_s = {DURATION_S}\ntracks = "tracks.csv"\n'
                         f"[gnss]\nfirst_fix_s = {FIRST_FIX_S}\n")
        self.events = ["0,0,boot", "0,1,boot", "0,2,boot",
                       f"{REBOOT_S},0,crash", f"{REBOOT_S},0,boot"]
        self.frames = [f"{second + 0.5},{radio},20,30"
                       for second in range(DURATION_S) for radio in range(3)]
        self.entries = {(second, observer, subject): make_entry(second, observer, subject)
                        for second in range(DURATION_S) for observer in range(2)
                        for subject in range(3) if subject != observer}
        self.report = None

    def set_entries(self, seconds, observer=0, **columns):
        """Modify the observer's entries of radio 2."""
        for second in seconds:
            self.entries[second, observer, 2].update(columns)

    def hide_entries(self, seconds):
        self.set_entries(seconds, **make_unknown_columns())

    def run_checker(self, directory):
        views = [",".join(map(str, [*key, *entry.values()])) for key, entry in self.entries.items()]
        files = {
            "scenario.toml": [self.scenario],
            "tracks.csv": ["time_s,radio,east_m,north_m,aboard",
                           *(f"0,{radio},{100 * radio},0,0" for radio in range(3))],
            "events.csv": ["time_s,radio,event", *self.events],
            "frames.csv": ["time_s,radio,bytes,power_dbm", *self.frames],
            "views.csv": [VIEW_HEADER, *views]}
        for name, lines in files.items():
            (directory / name).write_text("\n".join(lines) + "\n")
        findings, figures = check_records(directory / "scenario.toml", directory, self.report)
        return dict(+findings.counts), figures


def make_unknown_columns():
    return {"status": "unknown", **dict.fromkeys(VIEW_HEADER.split(",")[5:], "")}


def make_entry(second, observer, subject):
    is_rebooted = second >= REBOOT_S and 0 in (observer, subject)
    entry = {"scored": int(second >= (REBOOT_S if is_rebooted else 0) + 120),
             **make_unknown_columns()}
    if second >= 20:
        entry.update(status="live", east_m=100 * subject + 3, north_m=4, radius_m=100, age_s=5,
                     fix_time_s=10, fix_east_m=100 * subject, fix_north_m=0)
    if observer == 0 and REBOOT_S <= second < REBOOT_S + 5:
        entry.update(age_s=1)
    return entry


def make_report(**changes):
    return {
        "frame_count": 780, "bytes_per_radio_minute": 1200, "busiest_radio_bytes_per_minute": 1200,
        "peak_airtime_share": 0.008, "lowest_battery_share": 0.99, "violations": {"ordering": 1},
        "radios": [{"observer_live_share": 1}] * 3, **changes}


@pytest.fixture(name="record")
def make_record():
    return Record()


def test_valid_record_passes(record, tmp_path):
    counts, figures = record.run_checker(tmp_path)
    assert counts == {}
    assert figures["bytes_per_radio_minute"] == 1200
    assert figures["foot_error_p95_m"] == 5
    assert figures["missing_view_count"] == 0


@pytest.mark.parametrize("second, columns, expected_checks", [
    (50, {"radius_m": 4.9}, ["radius.live", "radius.possible_movement"]),
    (50, {"radius_m": 4.9, "status": "stale"}, ["radius.not_live", "radius.possible_movement"]),
    (50, {"radius_m": 29.9}, ["radius.possible_movement"]),
    (50, {"radius_m": 300, "age_s": 30}, ["radius.possible_movement"]),
    (50, {"radius_m": ""}, ["radius.missing_number"]),
    (50, {"age_s": "", "radius_m": 2000}, ["radius.missing_number"]),
    (259, {"fix_time_s": 11, "fix_north_m": 9.1}, ["authenticity.fix_error"]),
    (259, {"fix_time_s": 11.5}, ["authenticity.no_sample"]),
    (20, {"fix_time_s": FIRST_FIX_S - 1}, ["authenticity.no_sample"]),
    (50, {"fix_north_m": 0.01}, ["authenticity.fix_differs"]),
    (50, {"north_m": 4.01}, ["authenticity.estimate_differs"]),
    (50, {"fix_time_s": 9}, ["ordering.fix"]),
    (REBOOT_S, {"fix_time_s": 9}, ["ordering.fix"]),
    (REBOOT_S, {"fix_time_s": 9, "status": "recovered"}, ["ordering.last_known"]),
    (100, {"age_s": 60.01, "radius_m": 2000}, ["staleness.live_too_old"]),
    (50, {"age_s": 0.9}, ["staleness.understated_age"]),
    (259, {"fix_time_s": 259}, ["staleness.future_fix"]),
    (50, make_unknown_columns(), ["staleness.became_unknown"]),
    (50, {"status": "recovered"}, ["staleness.recovered_after_live"]),
    (REBOOT_S + 119, {"scored": 1}, ["scored.impossible"]),
    (255, {"scored": 0}, ["scored.omitted"]),
])
def test_modified_entry_fires(record, tmp_path, second, columns, expected_checks):
    record.set_entries([second], **columns)
    assert record.run_checker(tmp_path)[0] == dict.fromkeys(expected_checks, 1)


@pytest.mark.parametrize("time_s, north_m, expected_count", [
    (50.49, 4, 0), (50.49, 5, 1), (50.5, 4, 0), (50.5, 5, 0), (50.51, 5, 0), (50.51, 4, 2)])
def test_estimate_is_for_nearest_second(record, tmp_path, time_s, north_m, expected_count):
    for observer in range(2):
        record.set_entries([51], observer, north_m=5)
    record.set_entries([50], observer=1, north_m=north_m)
    record.entries = {(time_s if (second, observer) == (50, 1) else second, observer, subject):
                      entry for (second, observer, subject), entry in record.entries.items()}
    counts = record.run_checker(tmp_path)[0]
    assert counts.get("authenticity.estimate_differs", 0) == expected_count


def test_moving_stale_estimate_fires(record, tmp_path):
    record.set_entries([100], status="stale", age_s=60, radius_m=2000)
    record.set_entries([101], status="stale", age_s=61, radius_m=2000, north_m=5)
    assert record.run_checker(tmp_path)[0] == {"authenticity.stale_estimate_moved": 1}


def test_storage_loss_excuses_only_last_known(record, tmp_path):
    record.events.append(f"{REBOOT_S},0,storage_lost")
    record.set_entries([REBOOT_S], fix_time_s=9, status="recovered")
    record.set_entries([REBOOT_S + 1], fix_time_s=9)
    counts, figures = record.run_checker(tmp_path)
    assert counts == {"ordering.fix": 1}
    assert figures["recovered_regressions"] == 1


def test_age_below_silence_of_subject_fires(record, tmp_path):
    record.frames = [row for row in record.frames
                     if not row.startswith(tuple(f"{second}.5,2," for second in range(50, 55)))]
    assert record.run_checker(tmp_path)[0] == {"staleness.understated_age": 2}


@pytest.mark.parametrize("kind", ["partition", "gnss_outage"])
def test_age_below_fault_duration_fires(record, tmp_path, kind):
    record.scenario += f'[[fault]]\nkind = "{kind}"\nat_s = 50\nduration_s = 10\nradios = [2]\n'
    counts = record.run_checker(tmp_path)[0]
    # Both observers claim a sample after 49 s in the seconds 55 to 60.
    assert counts["staleness.understated_age"] == 12
    assert counts["scored.impossible"] > 0


@pytest.mark.parametrize("age_s, status, expected_counts", [
    (1, "live", {}), (2, "recovered", {}), (2, "live", {"catch_up.report_before_boot": 1})])
def test_fix_needs_report_since_boot(record, tmp_path, age_s, status, expected_counts):
    record.set_entries([REBOOT_S], age_s=age_s, status=status)
    assert record.run_checker(tmp_path)[0] == expected_counts


def test_view_of_paused_radio_fires(record, tmp_path):
    record.events += ["40,1,pause", "40.25,1,resume"]
    counts = record.run_checker(tmp_path)[0]
    assert counts["views.while_stopped"] == 1


def test_repeated_view_fires(record, tmp_path):
    record.entries = {(second - (second == 51) / 2, observer, subject): entry
                      for (second, observer, subject), entry in record.entries.items()}
    assert record.run_checker(tmp_path)[0] == {"views.repeated": 2}


def test_unscored_entry_without_rebuild_is_counted(record, tmp_path):
    record.set_entries(range(REBOOT_S, DURATION_S), status="recovered", scored=0)
    assert record.run_checker(tmp_path)[1]["unscored_not_rebuilt_count"] == 10


@pytest.mark.parametrize("host, expected_counts", [(1, {"scored.omitted": 1}), (2, {})])
def test_cut_off_excuses_only_pairs_of_that_host(record, tmp_path, host, expected_counts):
    record.set_entries([255], scored=0)
    outage = {"kind": "cut_off", "host": host, "begin_s": 250, "end_s": None}
    record.report = make_report(cluster={"host_count": 3, "host_outages": [outage]})
    assert record.run_checker(tmp_path)[0] == expected_counts


@pytest.mark.parametrize("reported_count, expected_counts", [
    (0, {"report.missing_views": 1}), (1, {})])
def test_unreported_missing_view_fires(record, tmp_path, reported_count, expected_counts):
    del record.entries[50, 0, 1], record.entries[50, 0, 2]
    record.report = make_report(cluster={"missing_view_count": reported_count})
    assert record.run_checker(tmp_path)[0] == expected_counts


def test_late_rebuild_fires(record, tmp_path):
    record.set_entries(range(REBOOT_S, REBOOT_S + 121), status="recovered")
    assert record.run_checker(tmp_path)[0] == {"rebuild.not_live": 1}


def test_vanished_position_fires(record, tmp_path):
    record.hide_entries(range(REBOOT_S, REBOOT_S + 121))
    assert record.run_checker(tmp_path)[0] == {"rebuild.not_live": 1, "vanished.stored_position": 1}


@pytest.mark.parametrize("frame_count, is_violated", [(55, False), (56, True)])
def test_airtime_limit(record, tmp_path, frame_count, is_violated):
    # The regular frames take 0.48 s of the 6 s, and each of these 0.1 s.
    record.frames += [f"{second},2,250,0" for second in range(frame_count)]
    assert ("airtime.window" in record.run_checker(tmp_path)[0]) == is_violated


@pytest.mark.parametrize("row, expected_check", [
    ("50,2,263,0", "frames.size"), ("50,2,10,0", "frames.size"),
    ("50.501,2,20,0", "frames.overlap"), ("50,2,250,80", "energy.least_use")])
def test_added_frame_fires(record, tmp_path, row, expected_check):
    record.frames.append(row)
    assert list(record.run_checker(tmp_path)[0]) == [expected_check]


def test_frame_of_paused_radio_fires(record, tmp_path):
    record.events += ["259.4,2,pause"]
    assert record.run_checker(tmp_path)[0] == {"frames.while_stopped": 1}


@pytest.mark.parametrize("changes, expected_counts", [
    ({}, {}),
    ({"bytes_per_radio_minute": 1199}, {"report.figure": 1}),
    ({"radios": [{"observer_live_share": 0.999}] * 3}, {"report.figure": 2}),
    ({"lowest_battery_share": 0.999}, {"report.battery": 1}),
    ({"violations": {"ordering": 0}}, {"report.verdict": 1}),
])
def test_wrong_report_fires(record, tmp_path, changes, expected_counts):
    record.set_entries([50], fix_time_s=9)
    record.report = make_report(**changes)
    assert record.run_checker(tmp_path)[0] == {"ordering.fix": 1, **expected_counts}


def test_simulator_record_passes(tmp_path):
    (tmp_path / "input.toml").write_text(
        "duration_s = 300\n[generator]\nradio_count = 8\nlength_m = 2000\nwidth_m = 1000\n"
        'crew_size = 3\n[[fault]]\nkind = "crash"\nat_s = 130\nduration_s = 10\nradios = [1, 2]\n'
        'storage = "empty"\n')
    for arguments in ("generate input.toml --output run",
                      "simulate run/scenario.toml --report report.json --record record "
                      "--observers 0,1,2,3,4,5,6,7"):
        subprocess.run([os.environ["RIDGELINE"], *arguments.split()], cwd=tmp_path, check=True)
    report = json.loads((tmp_path / "report.json").read_text())
    findings, figures = check_records(tmp_path / "run/scenario.toml", tmp_path / "record", report)
    assert findings.examples == []
    assert figures["scored_entry_count"] > 0
