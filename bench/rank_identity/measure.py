"""Time what rank identity adds to an open and to `tgfs stacks`. Prints medians in milliseconds, as JSON."""

import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from tgfs_testing import TGFS_PROGRAM, Session
from tgfs_testing.conda import PYTORCH_SPECS, get_conda_prefix

TRAINING_RANK_COUNT = 8
TRAINING_SCRIPT = """
import signal, sys, torch
loader = torch.utils.data.DataLoader(range(1000), num_workers=int(sys.argv[1]))
next(batches := iter(loader))
print(flush=True)
while True: signal.pause()
"""


@contextlib.contextmanager
def run_job(rank_count: int, command: list[str]) -> Iterator[None]:
    """Each rank prints a line when it is ready."""
    variables = {"PMI_JOBID": "bench", "PMI_SIZE": str(rank_count), "OMP_NUM_THREADS": "1"}
    ranks = [
        subprocess.Popen(
            command,
            env=os.environ | variables | {"PMI_RANK": str(rank)},
            stdout=subprocess.PIPE,
            start_new_session=True,
        )
        for rank in range(rank_count)
    ]
    try:
        assert all(rank.stdout and rank.stdout.readline() for rank in ranks)
        yield
    finally:
        for rank in ranks:
            os.killpg(rank.pid, signal.SIGKILL)
            rank.wait()


def measure_median_ms(action: Callable[[], object], count: int, pause_s: float = 0.005) -> float:
    durations_s = []
    for _ in range(count):
        time.sleep(pause_s)
        start_s = time.perf_counter()
        action()
        durations_s.append(time.perf_counter() - start_s)
    return round(statistics.median(durations_s) * 1000, 2)


def measure_opens(session: Session) -> dict[str, float]:
    def measure_open(path: str, count: int, pause_s: float) -> float:
        return measure_median_ms(lambda: os.close(os.open(session.mount / path, os.O_RDONLY)), count, pause_s)

    with run_job(len(os.sched_getaffinity(0)) - 2, ["sh", "-c", "echo; while :; do :; done"]):
        session.start()
        figures = {
            "open_without_scan": measure_open("nodes/@all/system/loadavg", 300, 0.005),
            "open": measure_open("jobs/bench/@all/cmdline", 1000, 0.005),
            "open_after_pause": measure_open("jobs/bench/@all/cmdline", 7, 1.2),
        }
        session.run("down")
    return figures


def measure_stacks(session: Session, worker_count: int) -> dict[str, float]:
    def read_stacks() -> None:
        assert session.run("stacks").stdout.startswith(f"complete: job bench, {TRAINING_RANK_COUNT} ranks")

    python = str(get_conda_prefix(*PYTORCH_SPECS) / "bin/python")
    with run_job(TRAINING_RANK_COUNT, [python, "-c", TRAINING_SCRIPT, str(worker_count)]):
        figures = {"temporary_session": measure_median_ms(read_stacks, 5)}
        session.start(mount=False)
        figures["first_listing"] = measure_median_ms(lambda: session.run("ls", "jobs"), 1)
        figures["first_stacks"] = measure_median_ms(read_stacks, 1)
        figures["warm_stacks"] = measure_median_ms(read_stacks, 30, 0.15)
        session.run("down")
    return {f"{name}_{worker_count}_workers": value for name, value in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tgfs", type=Path, default=TGFS_PROGRAM)
    with contextlib.closing(Session(parser.parse_args().tgfs.resolve())) as session:
        print(json.dumps(measure_stacks(session, 0) | measure_stacks(session, 8) | measure_opens(session)))


if __name__ == "__main__":
    main()
