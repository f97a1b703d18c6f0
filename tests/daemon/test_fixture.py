"""The fixture's radios must not depend on the process that started the test run."""

import subprocess
import sys
from pathlib import Path

PAUSE_SCRIPT = """
import os, signal, sys
from conftest import Radio, wait_until
radio = Radio(sys.argv[1:])
radio.process.send_signal(signal.SIGSTOP)
os.waitid(os.P_PID, radio.process.pid, os.WSTOPPED)
shell_id = os.getppid()
os.kill(shell_id, signal.SIGKILL)
wait_until(lambda: os.getppid() != shell_id)
radio.process.send_signal(signal.SIGCONT)
print(radio.get_json("/api/view")["observer"])
radio.kill_process()
"""


def test_paused_radio_survives_the_exit_of_the_shell_that_started_the_tests(incident):
    command = [sys.executable, "-B", "-c", PAUSE_SCRIPT, *incident.get_arguments(2)]
    result = subprocess.run(
        ["sh", "-c", '"$@" & wait', "sh", *command],
        cwd=Path(__file__).parent,
        process_group=0,
        capture_output=True,
        text=True,
        timeout=120,
    )
    assert result.stdout == "2\n", result.stderr
