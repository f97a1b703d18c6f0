"""`ridgeline provision`: its files, and the numbers across revisions."""

import fcntl
import os
import random
import re
import shutil

import pytest
from conftest import INCIDENT, LOCATION, Incident

ALPHA = f"Alpha,A,2,{LOCATION}"
BRAVO = f"Bravo,B,1,{LOCATION}"
REPEATER = '[[repeater]]\nname = "{}"\nlatitude_deg = 39.5\nlongitude_deg = -121.005\n'


def find_fingerprint(output: str) -> str:
    return re.search(r"Fingerprint (\d{4} \d{4})", output)[1]


def test_first_run_writes_private_bundles_for_issued_numbers_only(incident: Incident) -> None:
    output = incident.run_provision()
    assert "radios 1-2, Alpha: issued" in output and "40 of 44 numbers are spare" in output
    assert sorted((incident.output / "bundles").iterdir()) == [
        incident.get_bundle_path(radio_id) for radio_id in range(4)]
    assert [name for name, _ in incident.read_sheet().values()] == [
        "Command post", "Alpha #1", "Alpha #2", "Bravo"]
    for path in [incident.output, *incident.output.rglob("*")]:
        assert path.stat().st_mode & 0o077 == 0, path
    key_digits = (incident.output / "incident.key").read_text().strip().split(":")[1]
    assert key_digits not in output
    assert {path.suffix for path, content in incident.read_files().items()
            if key_digits.encode() in content} == {".key", ".bundle"}
    assert find_fingerprint(output) in (incident.output / "sheet.html").read_text()


def test_difference_is_shown_and_nothing_is_replaced_without_force(incident: Incident) -> None:
    first_output = incident.run_provision()
    files = incident.read_files()
    assert "is up to date" in incident.run_provision()
    incident.write_crews(f"Late,A,2,{LOCATION}", BRAVO + ",off shift,vehicle")
    output = incident.run_provision(status=2)
    assert output.splitlines()[:3] == [
        'radios 1-2, Alpha: status "on shift" -> "released"',
        'radio 3, Bravo: status "on shift" -> "off shift", kind "unspecified" -> "vehicle"',
        "radios 4-5, Late: issued"]
    assert "pass --force" in output and incident.read_files() == files
    assert find_fingerprint(incident.run_provision("--force")) == find_fingerprint(first_output)
    assert incident.read_sheet()[4] == ("Late #1", "on shift")


def test_no_sequence_of_tables_gives_a_number_to_another_person(incident: Incident) -> None:
    generator = random.Random(1)
    incident.write_crews(f"C0,A,1,{LOCATION},,,P0-0")
    incident.run_provision("--spares=200")
    holders: dict[int, str] = {}
    for _ in range(12):
        crews = {crew: [f"P{crew}-{member}" for member in
                        generator.sample(range(5), generator.randint(1, 4))]
                 for crew in generator.sample(range(6), 4)}
        incident.write_crews(*(f"C{crew},A,{len(names)},{LOCATION},,,{';'.join(names)}"
                               for crew, names in crews.items()))
        incident.run_provision("--force", f"--retire={generator.choice([*incident.read_sheet()])}")
        sheet = incident.read_sheet()
        assert holders.keys() <= sheet.keys()
        for radio_id, (name, _) in sheet.items():
            name = name.removeprefix("Former radio of ")
            assert holders.setdefault(radio_id, name) == name
        assert sorted(name for name, status in sheet.values() if status == "on shift") == sorted(
            sum(crews.values(), ["Command post"]))


def test_retired_radio_is_replaced_under_a_spare_number(incident: Incident) -> None:
    incident.run_provision()
    incident.run_provision("--retire=1", "--force")
    sheet = incident.read_sheet()
    assert sheet[1] == ("Former radio of Alpha #1", "retired")
    assert sheet[4] == ("Alpha #1", "on shift")
    assert not incident.get_bundle_path(1).exists()
    assert (incident.output / "retired" / "radio-0001.bundle").exists()
    assert "is up to date" in incident.run_provision("--retire=1")
    assert "has not been issued" in incident.run_provision("--retire=5", status=2)


def test_smaller_crew_needs_the_number_of_who_left(incident: Incident) -> None:
    incident.run_provision()
    incident.write_crews(f"Alpha,A,1,{LOCATION}", BRAVO)
    assert "has 2 such radios (1, 2)" in incident.run_provision("--force", status=2)
    incident.run_provision("--force", "--retire=1")
    assert incident.read_sheet()[2] == ("Alpha #2", "on shift") and 4 not in incident.read_sheet()


def test_numbers_follow_a_crew_through_names_and_a_return(incident: Incident) -> None:
    incident.run_provision()
    incident.write_crews(f"ALPHA,A,2,{LOCATION},,,Zoë <b>&;Ben", BRAVO + ",Released")
    assert "State who carries which" in incident.run_provision("--force", status=2)
    incident.run_provision("--force", "--rename", "Alpha #2", "Ben")
    incident.write_crews(f"Alfa,A,2,{LOCATION},,,Benn;Zoë <b>&", BRAVO)
    incident.run_provision("--force", "--rename", "Alpha", "Alfa", "--rename", "Ben", "Benn")
    assert incident.read_sheet() == dict(enumerate(
        (name, "on shift") for name in ["Command post", "Zoë <b>&", "Benn", "Bravo"]))
    assert "no crew, person" in incident.run_provision("--rename", "Alfa", "Bravo", status=2)


def test_renaming_spares_a_namesake_and_can_undo_a_mistake(incident: Incident) -> None:
    incident.write_crews(f"Alpha,A,1,{LOCATION},,,Smith", BRAVO + ",,,Smith")
    incident.run_provision()
    incident.write_crews(f"Alpha,A,1,{LOCATION},,,J Smith", BRAVO + ",,,Smith")
    incident.run_provision("--force")
    renaming = ["--force", "--rename", "Smith", "J Smith"]
    assert "add --retire 3" in incident.run_provision(*renaming, status=2)
    incident.run_provision(*renaming, "--retire=3")
    assert [*incident.read_sheet().items()][1:] == [
        (1, ("J Smith", "on shift")), (3, ("Former radio of J Smith", "retired")),
        (2, ("Smith", "on shift"))]


def test_table_that_lost_its_names_releases_nobody(incident: Incident) -> None:
    incident.write_crews(ALPHA + ",,,Al;Bo")
    incident.run_provision()
    incident.write_crews(ALPHA + ",,,Al")
    assert 'no longer lists "Bo"' in incident.run_provision("--force", status=2)
    incident.run_provision("--force", "--retire=2")
    assert incident.read_sheet()[3] == ("Alpha #2", "on shift")


def test_default_spares_do_not_lengthen_the_round(incident: Incident) -> None:
    (incident.directory / "incident.toml").write_text(re.sub("protocol.*", "", INCIDENT))
    incident.write_crews(f"Alpha,A,499,{LOCATION}")
    assert "115 of 615 numbers are spare" in incident.run_provision()
    incident.output = incident.directory / "other"
    assert "fewer --spares avoid that" in incident.run_provision("--spares=116")


def test_crew_with_a_similar_name_gets_other_numbers(incident: Incident) -> None:
    incident.write_crews(f"Engine 1-2,A,1,{LOCATION}")
    incident.run_provision()
    incident.write_crews(f"Engine 12,A,1,{LOCATION}")
    incident.run_provision("--force")
    assert incident.read_sheet()[1] == ("Engine 1-2", "released")


def test_table_that_another_program_saved_keeps_the_numbers(incident: Incident) -> None:
    incident.write_crews(f"\u00c9cho E-41,A,1,{LOCATION},,,Zo\u00eb O'Neil")
    incident.run_provision()
    incident.write_crews(f"e\u0301cho\u00a0 E\u201341,A,1,{LOCATION},,,ZOE\u0308 O\u2019Neil")
    incident.run_provision("--force")
    assert [status for _, status in incident.read_sheet().values()] == ["on shift"] * 2


def test_repeaters_come_and_go_at_the_highest_numbers(incident: Incident) -> None:
    for names in [["North"], ["North", "South"], ["South"]]:
        (incident.directory / "incident.toml").write_text(
            INCIDENT + "".join(REPEATER.format(name) for name in names))
        incident.run_provision("--force", "--spares=5")
    sheet = incident.read_sheet()
    assert (sheet[8], sheet[9]) == (("South", "on shift"), ("North", "released"))


def test_growing_perimeter_keeps_the_origin(incident: Incident) -> None:
    incident.run_provision()
    incident.write_perimeter(east_deg=-120.9)
    scenario = (incident.output / "medium" / "scenario.toml").read_text()
    assert "another perimeter" in incident.run_provision("--force")
    assert (incident.output / "medium" / "scenario.toml").read_text() == scenario


@pytest.mark.parametrize("argument, cause", [
    ("--set=gnss.accuracy_m=7", "gnss.accuracy_m: 5 -> 7"),
    ("--set=protocol.error_bound_m=20", "protocol.error_bound_m: default -> 20"),
    ("--set=origin.latitude_deg=39.6", "origin.latitude_deg: 39.5 -> 39.6"),
    ("--spares=41", "--spares is not 40"),
    ("--incident-start=1800000000", "--incident-start is not"),
    ("--transmit-lead-ms=6", "--transmit-lead-ms is not 5")])
def test_shared_values_cannot_change(incident: Incident, argument: str, cause: str) -> None:
    incident.run_provision()
    files = incident.read_files()
    assert cause in incident.run_provision("--force", argument, status=2)
    assert incident.read_files() == files


@pytest.mark.parametrize("row, cause", [
    (f"Late,A,9,{LOCATION}", "needs 9 new numbers, but only 2 are spare"),
    (f"alpha,A,1,{LOCATION}", 'two crews are named "alpha"'),
    (f"Late,A,1,{LOCATION},asleep", "crews.csv:4: status"),
    (f"Late,A,1,{LOCATION},,,Ana;Ben", "2 names exceed the head count of 1"),
    (f"Late,A,2,{LOCATION},,,Ana;ana", "listed twice"),
    (f"Late,A,2,{LOCATION},,,2", "expected names"),
    (f'Late,A,2,{LOCATION},,,"Ana, Ben"', "one name or several")])
def test_bad_table_changes_nothing(incident: Incident, row: str, cause: str) -> None:
    incident.run_provision("--spares=2")
    files = incident.read_files()
    incident.write_crews(ALPHA, BRAVO, row)
    assert cause in incident.run_provision("--force", status=2)
    assert incident.read_files() == files


def test_more_radios_on_shift_than_a_channel_carries_are_refused(incident: Incident) -> None:
    incident.write_crews(*(f"Crew {index},A,20,{LOCATION}" for index in range(300)))
    assert "6000 radios on shift exceed the limit" in incident.run_provision(status=2)
    assert not incident.output.exists()


def test_lost_or_outdated_roster_file_never_restarts_the_numbering(incident: Incident) -> None:
    incident.run_provision()
    roster_path = incident.output / "incident.roster"
    old_roster = roster_path.read_bytes()
    incident.run_provision("--force", "--retire=1")
    roster_path.write_bytes(old_roster)
    assert "is outdated" in incident.run_provision("--force", status=2)
    roster_path.unlink()
    assert "is missing" in incident.run_provision("--force", status=2)


def test_interrupted_run_is_completed_by_the_next(incident: Incident) -> None:
    incident.run_provision()
    old_bundle = incident.get_bundle_path(2).read_bytes()
    incident.run_provision("--force", "--retire=1")
    files = incident.read_files()
    shutil.rmtree(incident.output / "bundles")
    incident.run_provision()
    incident.get_bundle_path(2).write_bytes(old_bundle)
    (incident.output / "bundles" / "ridgeline-0123456789abcdef.partial").write_bytes(old_bundle)
    incident.run_provision("--force")
    assert incident.read_files() == files


def test_second_concurrent_run_is_refused(incident: Incident) -> None:
    incident.output.mkdir()
    descriptor = os.open(incident.output, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    assert "is using it" in incident.run_provision(status=2)
    os.close(descriptor)


def test_radio_refuses_a_damaged_bundle_and_conflicting_options(incident: Incident) -> None:
    incident.run_provision()
    path = incident.get_bundle_path(1)
    content = path.read_bytes()
    assert "--id cannot be combined" in incident.run_program("radio", path, "--id=2").stderr
    assert "is the roster file" in incident.run_program(
        "radio", incident.output / "incident.roster").stderr
    for damaged, cause in [(content[:-1], "incomplete"), (b"", "expected a bundle"),
                           (content.replace(b"radio 1", b"radio 2"), "altered"),
                           (content.replace(b"\n", b"\r\n"), "as a binary file"),
                           (content.replace(b"bundle 1", b"bundle 2"), "has version 2")]:
        path.write_bytes(damaged)
        result = incident.run_program("radio", path)
        assert result.returncode == 2 and cause in result.stderr
