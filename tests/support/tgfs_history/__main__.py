"""The command line of scripts/check-history."""

import argparse
import dataclasses
import math
import sys
import tempfile
import time
from pathlib import Path

from tgfs_history.checker import check_history
from tgfs_history.events import Fault, load_history
from tgfs_history.options import RecorderOptions
from tgfs_history.recorder import run_clients
from tgfs_history.scenarios import SCENARIOS, record_scenario
from tgfs_history.summary import format_timeline, format_verdict


def create_check_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(add_help=False)
    add_option = parser.add_argument
    add_option("--period", type=float, default=5, help="seconds in one row of the timeline (default: 5)")
    add_option("--tolerance", type=float, default=0, help="seconds by which a call may exceed its timeout")
    add_option("--expect-complete", action="store_true", help="reject partial results: only relays fail")
    add_option("--allow-front-end-crash", action="store_true", help="accept calls that return no result")
    return parser


def create_record_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(add_help=False)
    add_option = parser.add_argument
    add_option("--output-directory", type=Path, help="for the record (default: a new temporary directory)")
    add_option("--duration", dest="duration_s", type=float, help="seconds to record (default: 30)")
    add_option("--clients", dest="client_count", type=int, help="concurrent clients (default: 4)")
    add_option("--interval", dest="interval_s", type=float, help="mean seconds between calls (default: 0.05)")
    add_option("--timeouts", dest="timeouts_s", type=float, nargs="+", help="in seconds (default: 5)")
    add_option("--early-share", type=float, help="of the opens, which have stragglers=skip (default: 0)")
    add_option("--seed", type=int, help="determines the random choices (default: 0)")
    return parser


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/check-history")
    commands = parser.add_subparsers(required=True)
    parents = [create_check_parser(), create_record_parser()]
    attach = commands.add_parser("attach", parents=parents, help="record and check a running simulated job")
    attach.add_argument("--session", type=Path, help="the session directory (default: $TGFS_SESSION)")
    attach.add_argument("--mount", type=Path, help="the session's mount, which half of the clients then use")
    attach.add_argument("--job", help="the job's name (default: sim)")
    attach.set_defaults(run_command=attach_to_session)
    run = commands.add_parser("run", parents=parents, help="start a system, inject faults, record and check")
    run.add_argument("scenario", choices=SCENARIOS)
    run.set_defaults(run_command=run_scenario)
    check = commands.add_parser("check", parents=parents[:1], help="check an existing record")
    check.add_argument("directory", type=Path)
    check.set_defaults(run_command=lambda arguments: check_record(arguments.directory, arguments))
    return parser.parse_args()


def get_recorder_options(arguments: argparse.Namespace) -> RecorderOptions:
    arguments.output_directory = arguments.output_directory or Path(tempfile.mkdtemp(prefix="tgfs-history-"))
    names = {field.name for field in dataclasses.fields(RecorderOptions)}
    values = {name: value for name, value in vars(arguments).items() if name in names and value is not None}
    return RecorderOptions(**values)


def check_record(directory: Path, arguments: argparse.Namespace) -> bool:
    history = load_history(directory)
    if arguments.allow_front_end_crash:
        history.faults.append(Fault("kill", "front_end", "front_end", 0, math.inf))
    print(*format_timeline(history, arguments.period), sep="\n", flush=True)
    violations = check_history(history, arguments.tolerance, arguments.expect_complete)
    print(*format_verdict(history, violations), sep="\n", flush=True)
    return not violations


def attach_to_session(arguments: argparse.Namespace) -> bool:
    options = get_recorder_options(arguments)
    with run_clients(options):
        print(f"recording into {options.output_directory} from Unix time {time.time():.1f}", flush=True)
    return check_record(options.output_directory, arguments)


def run_scenario(arguments: argparse.Namespace) -> bool:
    options = get_recorder_options(arguments)
    print(f"recording into {options.output_directory}", flush=True)
    record_scenario(arguments.scenario, options)
    return check_record(options.output_directory, arguments)


def main() -> int:
    arguments = parse_arguments()
    try:
        return 0 if arguments.run_command(arguments) else 1
    except OSError as error:
        sys.exit(f"check-history: {error}")


if __name__ == "__main__":
    sys.exit(main())
