"""Measures a hung job of real processes. docs/benchmarks.md gives the order of the commands."""

import argparse
import contextlib
import json
import os
import signal
import sys
from typing import Any

from real_ranks import machine
from real_ranks.layout import Layout

MACHINE_COMMANDS = {
    "start": "start this machine's ranks and, once the front end listens, its daemons; runs until SIGTERM",
    "floor": "run this machine's part of the floor",
    "capture": "bytes read from the executable, and the time to capture this machine's stacks",
}
FRONT_END_COMMANDS = {
    "launch": "start the front end, and time the first answer",
    "operations": "time open plus read, read, stop and resume",
    "diagnose": "time the diagnosis of the culprit",
    "history": "record and check concurrent clients, once for each job",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/real_ranks/run", description=__doc__)
    subparsers = parser.add_subparsers(dest="command", required=True, metavar="COMMAND")
    for name, description in (MACHINE_COMMANDS | FRONT_END_COMMANDS).items():
        subparser = subparsers.add_parser(
            name, help=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
        )
        Layout.add_options(subparser)
        add = subparser.add_argument
        if name in MACHINE_COMMANDS:
            add("--machine", type=int, required=True, help="this machine's index in --hostfile")
        if name in ("floor", "operations"):
            add("--samples", type=int, default=200, help="for each figure")
        if name == "operations":
            add("--stop-samples", type=int, default=50, help="for stop, resume and the read that follows")
        if name == "history":
            add("--duration", type=float, default=60, help="seconds to record")
            add("--interval", type=float, default=0.05, help="mean seconds between the calls of one client")
    return parser.parse_args()


def run_front_end_command(layout: Layout, arguments: argparse.Namespace) -> dict[str, Any]:
    # Only the first machine needs NumPy and psutil. The history's clients find the programs by this variable.
    os.environ["BUILD_DIRECTORY"] = str(layout.build_directory.resolve())
    from real_ranks.front_end import FrontEnd
    from real_ranks.history import record_history

    with contextlib.closing(FrontEnd(layout)) as front_end:
        if arguments.command == "launch":
            return front_end.measure_launch()
        if arguments.command == "operations":
            return front_end.measure_operations(arguments.samples, arguments.stop_samples)
        if arguments.command == "diagnose":
            return front_end.measure_diagnosis()
        return record_history(front_end, arguments.duration, arguments.interval)


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # Unwinds, and so ends the ranks.
    arguments = parse_arguments()
    layout = Layout.from_arguments(arguments)
    layout.directory.mkdir(parents=True, exist_ok=True)
    if arguments.command == "start":
        machine.run_machine(layout, arguments.machine)
    elif arguments.command == "floor":
        machine.run_floor(layout, arguments.machine, arguments.samples)
    elif arguments.command == "capture":
        print(json.dumps(machine.measure_machine(layout, arguments.machine)))
    else:
        print(json.dumps(run_front_end_command(layout, arguments)))


if __name__ == "__main__":
    main()
