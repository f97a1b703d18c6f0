"""The options of the removed protocols are refused with an upgrade step that exists."""

import os
import re
import subprocess
from pathlib import Path

import pytest

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
SCENARIO_PATH = REPOSITORY_DIRECTORY / "scenarios/quick.toml"


@pytest.mark.parametrize("command", ["simulate", "cluster", "compare", "sweep --vary=seed=1"])
@pytest.mark.parametrize("option", [
    "--protocol=slotted", "--protocol=coded", "--set=protocol.slotted.cycle_s=5",
    "--set=protocol.deputies=2"])
def test_removed_option_names_its_upgrade_step(tmp_path, command, option):
    result = subprocess.run(
        [os.environ["RIDGELINE"], *command.split(), SCENARIO_PATH, option], cwd=tmp_path,
        capture_output=True, text=True, timeout=120)
    assert result.returncode == 2
    (title,) = re.findall(r'was removed.*; see "(.+)" in CHANGELOG\.md', result.stderr)
    assert f"**{title}" in (REPOSITORY_DIRECTORY / "CHANGELOG.md").read_text()
