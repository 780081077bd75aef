"""Time `tgfs write` of `stop` and `resume` to sleeping ranks, alternately with `kill`. Prints JSON, in ms.

`kill` does not wait for the signals to take effect, whereas `stop` confirms each rank.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def read_states(pids: list[int]) -> set[str]:
    return {Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] for pid in pids}


def time_command(command: list[str], pids: list[int], expected_state: str, is_confirmed: bool) -> float:
    start_time = time.perf_counter()
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    elapsed_ms = (time.perf_counter() - start_time) * 1000
    deadline = time.monotonic() + (0 if is_confirmed else 10)
    while (states := read_states(pids)) != {expected_state}:
        if time.monotonic() > deadline:
            sys.exit(f"{command[:4]}: expected the state {expected_state}, got {states}")
    return elapsed_ms


def measure_stops(stack: contextlib.ExitStack, arguments: argparse.Namespace) -> dict[str, object]:
    os.environ["TGFS_SESSION"] = stack.enter_context(tempfile.TemporaryDirectory()) + "/session"
    pids = []
    for rank in range(arguments.ranks):
        variables = {"PMI_JOBID": "job", "PMI_SIZE": str(arguments.ranks), "PMI_RANK": str(rank)}
        process = stack.enter_context(subprocess.Popen(["/bin/sleep", "infinity"], env=variables))
        stack.callback(process.kill)
        pids.append(process.pid)
    subprocess.check_output([arguments.tgfs, "up"])
    stack.callback(lambda: subprocess.check_output([arguments.tgfs, "down"]))
    write = [arguments.tgfs, "write", "jobs/job/@all/ctl"]
    commands = {
        "stop": ([*write, "stop"], "T"),
        "resume": ([*write, "resume"], "S"),
        "stop_for": ([*write, "stop_for 60s"], "T"),
        "release": ([*write, "release"], "S"),
        "kill_stop": (["/bin/kill", "-STOP", *map(str, pids)], "T"),
        "kill_cont": (["/bin/kill", "-CONT", *map(str, pids)], "S"),
    }
    times: dict[str, list[float]] = {name: [] for name in commands}
    for _ in range(arguments.rounds):
        for name, (command, state) in commands.items():
            if name in arguments.skip:
                continue
            times[name].append(time_command(command, pids, state, is_confirmed=name.startswith("stop")))
    medians = {name: round(statistics.median(values), 1) for name, values in times.items() if values}
    ratio = (medians["stop"] + medians["resume"]) / (medians["kill_stop"] + medians["kill_cont"])
    return {**medians, "first_stop": round(times["stop"][0], 1), "ratio_to_kill": round(ratio, 1)}


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="bench/stop_ranks/run",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    parser.add_argument("--tgfs", default="build/bin/tgfs", help="the program to measure")
    parser.add_argument("--ranks", type=int, default=512)
    parser.add_argument("--rounds", type=int, default=15)
    parser.add_argument("--skip", nargs="*", default=[], choices=["stop_for", "release"])
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        print(json.dumps(measure_stops(stack, arguments)))


if __name__ == "__main__":
    main()
