#!/usr/bin/python3
"""Record what the clients of real radio processes send and get under faults, and check that.

Prints the figures as JSON, and then the result of each check. The exit status is 1 if a check
fired, and 2 for bad input or an incomplete record. All traffic stays on loopback.
"""

import argparse
import itertools
import json
import subprocess
import sys
from pathlib import Path

from load.checks import check_record
from load.plan import FAULT_WEIGHTS, GEOMETRIES, MIN_DURATION_S, build_plan
from load.record import Record
from load.replay import replay_record
from load.run import record_load

EXAMPLE_LIMIT = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("record_directory", type=Path, help="must not exist, unless --check-only")
    parser.add_argument("--program", type=Path, default="build/ridgeline", help="the executable")
    parser.add_argument("--check-only", action="store_true", help="check an existing record")
    parser.add_argument("--geometry", choices=GEOMETRIES, default="small", help="roster and area")
    parser.add_argument("--faults", choices=FAULT_WEIGHTS, default="all", help="the fault set")
    parser.add_argument("--fault-count", type=int, default=30, help="number of random faults")
    parser.add_argument("--seed", type=int, default=1, help="of the movement and the faults")
    parser.add_argument("--duration-s", type=int, default=780, help=f"at least {MIN_DURATION_S}")
    parser.add_argument("--transmit-lead-ms", type=float, default=5, help="as in `ridgeline radio`")
    parser.add_argument("--base-port", type=int, default=20_000,
                        help="first of up to 16 consecutive ports for the media and TAK clients")
    arguments = parser.parse_args()
    if not MIN_DURATION_S <= arguments.duration_s <= 30_000:
        parser.error(f"--duration-s {arguments.duration_s} is outside {MIN_DURATION_S} to 30000")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    try:
        if not arguments.check_only:
            plan = build_plan(GEOMETRIES[arguments.geometry], arguments.faults, arguments.seed,
                              arguments.duration_s, arguments.fault_count)
            record_load(arguments.program, plan, arguments.record_directory,
                        itertools.count(arguments.base_port), arguments.transmit_lead_ms)
        record = Record(arguments.record_directory)
        replay_record(arguments.program, record)
        tally = check_record(record)
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    print(json.dumps(tally.figures))
    for name, sample_count in sorted(tally.samples.items()):
        result = "FAIL" if tally.violations[name] else "pass"
        print(f"{result} {name}: {tally.violations[name]} of {sample_count}")
        for example in tally.examples[name][:EXAMPLE_LIMIT]:
            print("    ", example)
    print(f"{len(+tally.violations)} of {len(tally.samples)} checks failed")
    return int(tally.violations.total() > 0)


if __name__ == "__main__":
    sys.exit(main())
