"""Simulate the faults and requests of a record, for its scored pairs and for comparison."""

import json
import subprocess
from collections import defaultdict
from pathlib import Path

import numpy as np

from load.plan import format_tables
from load.record import PROCESS_FAULTS, Array, Fields, Record

MAX_EXACT_RADIO_COUNT = 60
REFERENCE_COUNT = 30
# The nearest `storage` of a scenario's crash.
STORAGE_NAMES = {"kept": "kept", "old": "old", "empty": "empty", "corrupt_header": "empty",
                 "truncated": "old"}


def list_process_faults(record: Record) -> list[Fields]:
    """Return the process faults as scenario faults, each widened to whole seconds."""
    faults = defaultdict(list)
    for (kind, radio), intervals in record.intervals.items():
        for begin_s, end_s in intervals if kind in PROCESS_FAULTS else []:
            end = int(min(end_s + 2, record.duration_s))
            if kind == "medium_kill":  # Until its first sample, the radio is in a GNSS outage.
                end += int(record.has_gnss[end:end + 40, radio].argmax())
            storage = next((STORAGE_NAMES[boot["storage"]] for boot in record.boots[radio]
                            if kind == "down" and boot["time_s"] == end_s), None)
            faults[PROCESS_FAULTS[kind][2], int(begin_s), end, storage].append(radio)
    return [{"kind": kind, "at_s": begin, "duration_s": end - begin, "radios": radios,
             "storage": storage} for (kind, begin, end, storage), radios in faults.items()]


def list_emergency_faults(record: Record) -> list[Fields]:
    """Return one fault for each accepted raise, until the next accepted clear."""
    methods = {(event["target"], event["request_s"]): event["method"]
               for event in record.events["emergency_request"]}
    faults, open_faults = [], dict[int, Fields]()
    for event in record.events["emergency_response"]:
        radio, second = event["target"], int(event["time_s"])
        if event["status"] != 202:
            continue
        is_raise = methods[radio, event["request_s"]] == "PUT"
        if is_raise and radio not in open_faults:
            open_faults[radio] = {"kind": "emergency", "at_s": second, "radios": [radio]}
            faults.append(open_faults[radio])
        elif not is_raise and (fault := open_faults.pop(radio, None)):
            fault["duration_s"] = max(1, second - fault["at_s"])
    return faults


def infer_scored_pairs(is_scored: Array, reference_count: int) -> None:
    """Score each pair whose radios are both scored with one of the first `reference_count`.

    This ignores the limit of 10 links.
    """
    for matrix in is_scored:
        known = matrix[:reference_count].astype(np.float32)
        matrix[reference_count:] = (known.T @ known > 0)[reference_count:]
        matrix[:, :reference_count] = known.T
        np.fill_diagonal(matrix, False)


def replay_record(program: Path, record: Record) -> None:
    """Set `record.is_scored` and `record.simulated_report`."""
    radio_count = record.radio_count
    count = radio_count if radio_count <= MAX_EXACT_RADIO_COUNT else REFERENCE_COUNT
    path, output_directory = record.directory / "scenario/replay.toml", record.directory / "replay"
    report_path = record.directory / "replay.json"
    path.write_text(path.with_name("scenario.toml").read_text() + format_tables(
        "fault", list_process_faults(record) + list_emergency_faults(record)))
    result = subprocess.run(
        [str(program), "simulate", str(path), "--threads=2", f"--record={output_directory}",
         f"--report={report_path}", f"--duration-s={record.duration_s}",
         f"--transmit-lead-ms={record.transmit_lead_ms}",
         "--observers", ",".join(map(str, range(count)))], capture_output=True, text=True)
    if result.returncode not in (0, 1):
        raise ValueError(f"simulate exited with status {result.returncode}: {result.stderr}")
    record.simulated_report = json.loads(report_path.read_text())
    columns = np.loadtxt(output_directory / "views.csv", np.float32, delimiter=",", skiprows=1,
                         usecols=range(4)).astype(int).T
    (output_directory / "views.csv").unlink()
    record.is_scored[columns[0], columns[1], columns[2]] = columns[3]
    if count < radio_count:
        infer_scored_pairs(record.is_scored, count)
