"""Run the radio and medium processes of a plan on loopback, and apply its faults to them."""

import asyncio
import itertools
import json
import multiprocessing
import resource
import select
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from dataclasses import asdict
from pathlib import Path
from typing import IO, Any

from load.clients import LOOPBACK, Clients
from load.order_clients import SECRET_FILE_NAME, OrderClients
from load.plan import COMMAND_POST, COT_SENDERS, Action, Plan, format_tables
from load.recorder import Recorder

# The scenario outlasts the run, so that the true tracks cover the validity of its last TAK events.
SCENARIO_MARGIN_S = 70
# A radio repeats a request without an echo for up to 20 s after SIGTERM.
EXIT_TIMEOUT_S = 40
STATE_HEADER_BYTES = 4096


class HostLinks:
    """The links between the media. Among three or more, a proxy can cut one host off."""

    def __init__(self, host_count: int, ports: Iterator[int]) -> None:
        self.host_ports = [next(ports) for _ in range(host_count)]
        self.proxy_ports = {route: next(ports) for route in itertools.permutations(
            range(host_count), 2) if host_count > 2}
        self.cut_host: Any = multiprocessing.RawValue("i", -1)
        self.proxy = multiprocessing.Process(target=self.forward_datagrams, daemon=True)

    def get_options(self, host: int) -> list[object]:
        addresses = [f"{LOOPBACK}:{self.proxy_ports.get((host, peer), port)}"
                     for peer, port in enumerate(self.host_ports)]
        return ["--hosts", ",".join(addresses), "--host-index", host] if len(addresses) > 1 else []

    def forward_datagrams(self) -> None:
        routes = {socket.socket(type=socket.SOCK_DGRAM): route for route in self.proxy_ports}
        for listener, route in routes.items():
            listener.bind((LOOPBACK, self.proxy_ports[route]))
        while True:
            for listener in select.select(list(routes), [], [])[0]:
                datagram = listener.recv(2048)
                if self.cut_host.value not in routes[listener]:
                    listener.sendto(datagram, (LOOPBACK, self.host_ports[routes[listener][1]]))


class LoadRun:
    def __init__(self, program: Path, plan: Plan, recorder: Recorder, ports: Iterator[int],
                 transmit_lead_ms: float) -> None:
        self.program, self.plan, self.recorder = program, plan, recorder
        self.directory = recorder.directory
        self.radio_count, self.host_count = plan.geometry.radio_count, plan.geometry.host_count
        self.medium_ports = [next(ports) for _ in range(self.host_count)]
        self.links = HostLinks(self.host_count, ports)
        self.clients = Clients(plan, recorder, ports)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.options = [
            self.directory / "scenario/scenario.toml", "--key-file", self.directory / "key",
            "--incident-start", recorder.start_unix_s, "--transmit-lead-ms", transmit_lead_ms]

    def get_state_path(self, radio: int) -> Path:
        return self.directory / "state" / str(radio) / "state.bin"

    def get_snapshot_path(self, radio: int, action: Action) -> Path:
        return self.directory / "snapshots" / f"{radio}-{action.snapshot_s}"

    def start_process(self, name: str, arguments: list[object],
                      output: IO[bytes] | None = None) -> None:
        # A paused member of an orphaned process group would get SIGHUP.
        with (self.directory / "logs" / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                ["setpriv", "--pdeathsig=KILL", str(self.program), *map(str, arguments)],
                stdin=subprocess.DEVNULL, stdout=output or log, stderr=log, process_group=0)

    def start_medium(self, host: int) -> None:
        with (self.directory / "media" / f"{host}-{time.time_ns()}.bin").open("wb") as output:
            self.start_process(f"medium-{host}", [
                "medium", *self.options, "--port", self.medium_ports[host], "--emit-records",
                *self.links.get_options(host)], output)

    def start_radio(self, radio: int, action: Action) -> None:
        path = self.get_state_path(radio)
        if action.storage == "empty":
            shutil.rmtree(path.parent)
        elif action.storage == "old":
            shutil.copy(self.get_snapshot_path(radio, action), path)
        elif action.storage == "corrupt_header":
            path.write_bytes(bytes(range(64)) + path.read_bytes()[64:])
        elif action.storage == "truncated":
            path.write_bytes(path.read_bytes()[:STATE_HEADER_BYTES + 37 * self.radio_count])
        arguments = ["radio", *self.options, "--id", radio, "--radio-count", self.radio_count,
                     "--state-directory", path.parent,
                     "--http", f"{LOOPBACK}:{self.clients.http_ports[radio]}",
                     "--medium", f"{LOOPBACK}:{self.medium_ports[radio % self.host_count]}"]
        if radio == COMMAND_POST:
            arguments += ["--command-secret-file", self.directory / SECRET_FILE_NAME]
        if radio in COT_SENDERS:
            scheme, period_s = COT_SENDERS[radio]
            arguments += ["--cot", f"{scheme}://{LOOPBACK}:{self.clients.cot_ports[radio]}",
                          "--cot-period-s", period_s]
        self.start_process(f"radio-{radio}", arguments)

    async def stop_process(self, name: str, signal_number: int) -> None:
        process, deadline_s = self.processes[name], time.monotonic() + EXIT_TIMEOUT_S
        is_expected = process.poll() is None
        process.send_signal(signal_number)
        while process.poll() is None:
            await asyncio.sleep(0.01)
            if time.monotonic() > deadline_s:
                process.kill()
        del self.processes[name]
        if signal_number == signal.SIGTERM or not is_expected:
            self.recorder.log_event("exit", target=name, status=process.returncode,
                                    is_expected=is_expected)

    async def apply_action(self, action: Action, target: int) -> None:
        kind = action.kind
        name = f"medium-{target}" if kind.startswith("medium") else f"radio-{target}"
        self.recorder.log_event(kind, target=target, storage=action.storage)
        if kind == "boot":
            self.start_radio(target, action)
        elif kind == "medium_boot":
            self.start_medium(target)
        elif kind in ("kill", "medium_kill", "terminate"):
            await self.stop_process(name, signal.SIGTERM if kind == "terminate" else signal.SIGKILL)
        elif kind.endswith("pause"):
            self.processes[name].send_signal(signal.SIGSTOP)
        elif kind.endswith("resume"):
            self.processes[name].send_signal(signal.SIGCONT)
        elif kind == "snapshot":
            shutil.copy(self.get_state_path(target), self.get_snapshot_path(target, action))
        elif kind.startswith("write_error"):
            limit = 0 if kind == "write_error" else resource.RLIM_INFINITY
            resource.prlimit(self.processes[name].pid, resource.RLIMIT_FSIZE,
                             (limit, resource.RLIM_INFINITY))
        else:
            self.links.cut_host.value = {"host_cut": target, "host_heal": -1}[kind]

    async def run_plan(self) -> None:
        for host in range(self.host_count):
            self.start_medium(host)
        self.clients.start_all()
        OrderClients(self.clients).start_all()
        first_boot = Action(-2, "boot", list(range(self.radio_count)))
        for action in sorted([first_boot, *self.plan.actions], key=lambda action: action.at_s):
            await self.recorder.sleep_until(action.at_s)
            self.clients.check_tasks()
            await asyncio.gather(*(self.apply_action(action, target) for target in action.targets))
        await self.recorder.sleep_until(self.plan.duration_s)
        self.clients.check_tasks()
        self.clients.stop_all()
        await asyncio.gather(*(self.stop_process(name, signal.SIGTERM) for name in self.processes))


def write_scenario(program: Path, plan: Plan, directory: Path) -> None:
    (directory / "source.toml").write_text(
        f"seed = {plan.seed}\nduration_s = {plan.duration_s + SCENARIO_MARGIN_S}\n"
        f"{plan.geometry.tables}radio_count = {plan.geometry.radio_count}\n"
        f"[command]\nradios = [{COMMAND_POST}]\n" + format_tables("fault", plan.medium_faults)
        + format_tables("order", map(asdict, plan.orders)))
    for arguments in ["generate", "source.toml", "--output", "scenario"], ["keygen", "key"]:
        subprocess.run([str(program.resolve()), *arguments], cwd=directory, check=True,
                       stdout=subprocess.DEVNULL)


def record_load(program: Path, plan: Plan, directory: Path, ports: Iterator[int],
                transmit_lead_ms: float) -> None:
    """Run `plan` on free `ports`, and write the record to the new `directory`."""
    directory.mkdir(parents=True)
    for name in "logs", "views", "state", "snapshots", "media":
        (directory / name).mkdir()
    write_scenario(program, plan, directory)
    # Each radio takes a port reservation, a view file and several connections.
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    with Recorder(directory) as recorder:
        run = LoadRun(program, plan, recorder, ports, transmit_lead_ms)
        if run.links.proxy_ports:
            run.links.proxy.start()
            recorder.callback(run.links.proxy.kill)
        try:
            asyncio.run(run.run_plan())
        finally:
            for process in run.processes.values():
                process.kill()
                process.wait()
    # Only a complete record has this file.
    (directory / "run.json").write_text(json.dumps({
        "duration_s": plan.duration_s, "host_count": run.host_count,
        "start_unix_s": recorder.start_unix_s, "origin_s": recorder.origin_s,
        "transmit_lead_ms": transmit_lead_ms, "medium_faults": plan.medium_faults}))
