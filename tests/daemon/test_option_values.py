"""Numbers, empty values and keys on the command line."""

import subprocess

import pytest
from conftest import PROGRAM
from test_command_line import run_to_failure


def test_zero_padded_numbers_are_decimal(incident):
    view = incident.start_radio(0, id="010", radio_count="012").get_json("/api/view")
    assert (view["observer"], len(view["entries"])) == (10, 12)


@pytest.mark.parametrize(
    "overrides, expected_text",
    [
        (["--id", ""], "--id: the value is empty"),
        (["--seed", "0x10"], "--seed: 0x10 is not a decimal integer"),
        (["--duration-s", "0o17"], "--duration-s: 0o17 is not a decimal integer"),
        (["--id", "0x1"], "--id: 0x1 is not a decimal integer"),
        (["--id", "0", "--transmit-lead-ms", "0x10"], "0x10 is not a number"),
        (["--id", "0", "--roster", ""], "--roster: the value is empty"),
    ],
)
def test_empty_and_hexadecimal_values_are_refused(incident, overrides, expected_text):
    arguments = [argument for argument in incident.get_arguments(0) if argument != "--id=0"]
    assert expected_text in run_to_failure(arguments + overrides)


def test_each_number_of_a_list_is_decimal(tmp_path):
    (tmp_path / "s.toml").write_text("duration_s = 2\n[generator]\nradio_count = 12\n")
    subprocess.run(
        [PROGRAM, "simulate", "s.toml", "--record=record", "--observers=010,09"],
        cwd=tmp_path, check=True)
    rows = (tmp_path / "record" / "views.csv").read_text().splitlines()[1:]
    assert {row.split(",")[1] for row in rows} == {"9", "10"}


@pytest.mark.parametrize("template", ["--key=0x{}", "-k{}", "-a{}", "--key=[{}]", "{}."])
def test_key_is_redacted_within_an_argument(incident, template):
    error = run_to_failure(incident.get_arguments(0) + [template.format(incident.key_digits)])
    assert "[redacted]" in error
    assert incident.key_digits[-8:] not in error


def test_generate_checks_the_settings_of_the_selected_protocol(tmp_path):
    (tmp_path / "s.toml").write_text("duration_s = 2\n[generator]\nradio_count = 2\n")
    arguments = [PROGRAM, "generate", tmp_path / "s.toml", "--output", tmp_path / "copy"]
    assert "unknown_key" in run_to_failure(arguments + ["--set=protocol.unknown_key=1"])
    arguments.append("--set=gnss.first_fix_s=106")
    assert "first_fix_s" in run_to_failure(arguments)
    subprocess.run(arguments + ["--protocol=flood"], check=True)
