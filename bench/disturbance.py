"""Counts the system calls that return early while the stacks of a socket transfer are read continuously.

Needs the test programs (`make build-tests`). With all signals blocked, the target takes the path of a host
that refuses perf_event_open.
"""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path


def measure_transfer(command: list[str], process_list: Path, duration_s: float) -> str:
    latencies_s: list[float] = []
    early_return_count = 0
    while sum(latencies_s) < duration_s:
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as target:
            assert target.stdout is not None
            target.stdout.readline()
            with (process_list / f"{target.pid}/thread_stacks").open("rb", buffering=0) as stacks:
                while target.poll() is None:
                    start_time = time.monotonic()
                    try:
                        os.pread(stacks.fileno(), 1 << 20, 0)
                    except ProcessLookupError:
                        break
                    latencies_s.append(time.monotonic() - start_time)
            early_return_count += int(target.stdout.read().split()[0])
    median_ms = statistics.median(latencies_s) * 1000
    return f"{early_return_count} early returns in {len(latencies_s)} reads, median {median_ms:.1f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tgfs", default="build/bin/tgfs")
    parser.add_argument("--target", default="build/tests/bin/transfer_target")
    parser.add_argument("--seconds", type=float, default=10, help="For each row.")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        os.environ["TGFS_SESSION"] = f"{directory}/session"
        mount = Path(directory, "mnt")
        mount.mkdir()
        subprocess.run([arguments.tgfs, "up", "--mount", mount], check=True, stdout=subprocess.DEVNULL)
        try:
            process_list = next((mount / "nodes").iterdir()) / "proc"
            for options in ((), ("block-signals",)):
                for compute_us, block_count in [(0, 2000), (1000, 1000), (20000, 50)]:
                    command = [arguments.target, str(block_count), str(compute_us), *options]
                    summary = measure_transfer(command, process_list, arguments.seconds)
                    print(f"{compute_us} us between blocks", *options, f": {summary}", flush=True)
        finally:
            subprocess.run([arguments.tgfs, "down"], check=False)


if __name__ == "__main__":
    main()
