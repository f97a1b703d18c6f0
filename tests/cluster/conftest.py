"""Real `ridgeline cluster` commands on loopback."""

import csv
import json
import os
import socket
import subprocess
import time
from pathlib import Path

import pytest

PROGRAM = os.environ["RIDGELINE"]
RADIO_COUNT = 6
TIMEOUT_S = 300


def wait_until(get_value):
    """Return the first true result of `get_value`."""
    deadline_s = time.monotonic() + TIMEOUT_S
    while not (value := get_value()):
        assert time.monotonic() < deadline_s, f"no true result within {TIMEOUT_S} s"
        time.sleep(0.05)
    return value


def find_free_ports(port_count):
    """Return ports that are free for UDP and TCP, below the range of automatic assignment."""
    ports = []
    candidate = 10_000 + os.getpid() * 8 % 6_000
    while len(ports) < port_count:
        candidate += 1
        with socket.socket() as stream, socket.socket(type=socket.SOCK_DGRAM) as datagram:
            try:
                stream.bind(("127.0.0.1", candidate))
                datagram.bind(("127.0.0.1", candidate))
                # Excludes parallel tests until this process exits, also while a host restarts.
                with socket.socket(socket.AF_UNIX) as reservation:
                    reservation.bind(f"\0ridgeline-test-port-{candidate}")
                    reservation.detach()
                ports.append(candidate)
            except OSError:
                continue
    return ports


class Incident:
    """Six radios that walk north, 300 m apart, and the commands started for them."""

    def __init__(self, directory):
        self.directory = directory
        self.scenario_path = directory / "scenario.toml"
        self.key_path = directory / "incident.key"
        self.commands = []
        rows = [
            f"{time_s},{radio},{radio * 300},{time_s},0\n"
            for radio in range(RADIO_COUNT)
            for time_s in (0, 1000)
        ]
        header = "time_s,radio,east_m,north_m,aboard\n"
        (directory / "tracks.csv").write_text(header + "".join(rows))
        subprocess.run([PROGRAM, "keygen", self.key_path], check=True)
        self.write_scenario(duration_s=600)

    def write_scenario(self, duration_s, faults=()):
        lines = []
        for fault in faults:
            lines += ["[[fault]]", *(f"{key} = {json.dumps(fault[key])}" for key in fault)]
        self.scenario_path.write_text(
            f'duration_s = {duration_s}\ntracks = "tracks.csv"\n'
            "[gnss]\nfirst_fix_s = 1\n[channel]\nloss = 0\n" + "\n".join(lines)
        )

    def start_command(self, *arguments, subcommand="cluster"):
        command = subprocess.Popen(
            [PROGRAM, subcommand, self.scenario_path, *map(str, arguments)],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            cwd=self.directory,
            env={**os.environ, "TMPDIR": str(self.directory)},
        )
        self.commands.append(command)
        return command

    def start_host(self, ports, index, *arguments):
        hosts = ",".join(f"127.0.0.1:{port}" for port in ports)
        return self.start_command(
            f"--hosts={hosts}", f"--host-index={index}", f"--key-file={self.key_path}",
            "--transmit-lead-ms=20", *arguments)

    def get_record_bytes(self, work_directory, host_index=0):
        """Each second adds at least 500 bytes to a host's records."""
        paths = (self.directory / work_directory / "records").glob(f"host-{host_index:03}-*")
        return sum(path.stat().st_size for path in paths)

    def run_command(self, *arguments):
        """Return the exit status and the output."""
        return finish_command(self.start_command(*arguments))

    def find_processes(self, *words):
        """Return the state letter, by process ID, of this incident's processes with `words`."""
        states = {}
        for path in Path("/proc").glob("[0-9]*"):
            try:
                command_line = (path / "cmdline").read_bytes()
                state = (path / "stat").read_text().rsplit(")", 1)[1].split()[0]
            except OSError:
                continue
            parts = (bytes(self.scenario_path), "\0".join(words).encode())
            if all(part in command_line for part in parts):
                states[int(path.name)] = state
        return states

    def find_radio(self, radio):
        return self.find_processes("--id", str(radio), "--state-directory")

    def read_rows(self, name):
        with open(self.directory / "record" / name, newline="") as file:
            return list(csv.DictReader(file))

    def read_report(self, name="report.json"):
        return json.loads((self.directory / name).read_text())


def finish_command(command):
    """Return the exit status and the output."""
    output = "".join(command.communicate(timeout=TIMEOUT_S))
    return command.returncode, output


def kill_command(command):
    command.kill()
    finish_command(command)


def read_map_address(command):
    line = command.stdout.readline()
    assert line.startswith("Map of radio "), finish_command(command)
    return line.split()[-1]


@pytest.fixture
def incident(tmp_path):
    result = Incident(tmp_path)
    yield result
    for command in result.commands:
        if command.poll() is None:
            command.kill()
            command.communicate()
