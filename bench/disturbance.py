"""Counts the effects of continuous reads on a process that provokes each of the remaining races."""

import argparse
import itertools
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

KINDS = ("write", "slow_write", "handled_signal", "ignored_signal", "nanosleep")
WITHOUT_PERF_EVENTS = [
    sys.executable,
    str(Path(__file__).parents[1] / "tests/e2e/without_new_system_calls.py"),
]


def is_traced(pid: int) -> bool:
    return "TracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_text()


def measure_effects(command: list[str], process_list: Path, file_name: str, duration_s: float) -> str:
    latencies_s: list[float] = []
    failure_count = remainder_count = 0
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as target:
        assert target.stdout is not None
        target.stdout.readline()
        end_time = time.monotonic() + duration_s
        while (start_time := time.monotonic()) < end_time:
            try:
                (process_list / f"{target.pid}/{file_name}").read_bytes()
            except OSError:
                failure_count += 1
            latencies_s.append(time.monotonic() - start_time)
            if command[-1] == "slow_write":
                time.sleep(0.003)  # Longer than a stop, and a fifth of the write.
                remainder_count += is_traced(target.pid)
                while is_traced(target.pid):
                    time.sleep(0.001)
        effect_count = int(target.communicate()[0])
    median_ms = statistics.median(latencies_s) * 1000
    summary = f"{effect_count} in {len(latencies_s)} reads, {failure_count} failed, p50 {median_ms:.1f} ms"
    return f"{summary}, {remainder_count} left a remainder" if command[-1] == "slow_write" else summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tgfs", default="build/bin/tgfs")
    parser.add_argument("--seconds", type=float, default=10, help="For each row.")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        os.environ["TGFS_SESSION"] = f"{directory}/session"
        program, mount = f"{directory}/target", Path(directory, "mnt")
        mount.mkdir()
        source = Path(__file__).with_name("disturbance_target.c")
        subprocess.run(["gcc", "-g", "-O1", "-pthread", "-o", program, source], check=True)
        for wrapper in (list[str](), WITHOUT_PERF_EVENTS):
            file_names = ["stack"] if wrapper else ["stack", "variables"]
            command = [*wrapper, arguments.tgfs, "up", "--mount", str(mount)]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            try:
                process_list = next((mount / "nodes").iterdir()) / "proc"
                for file_name, kind in itertools.product(file_names, KINDS):
                    summary = measure_effects([program, kind], process_list, file_name, arguments.seconds)
                    print(
                        f"{'without' if wrapper else 'with'} perf events, {file_name}, {kind}: {summary}",
                        flush=True,
                    )
            finally:
                subprocess.run([arguments.tgfs, "down"], check=False, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
