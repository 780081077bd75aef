"""Time the stacks of all threads and children of hung PyTorch ranks. Each round prints one line of JSON."""

import argparse
import contextlib
import json
import os
import re
import statistics
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

from tgfs_testing import Json, Session, WrongAnswerError
from tgfs_testing.conda import PYTORCH_SPECS, get_conda_prefix
from tgfs_testing.mpi import MpiJob


@contextlib.contextmanager
def run_hung_training(arguments: argparse.Namespace) -> Iterator[list[psutil.Process]]:
    """Yield the ranks once each is about to wait."""
    command = [get_conda_prefix(*PYTORCH_SPECS) / "bin/torchrun", "--nproc-per-node", str(arguments.ranks)]
    command += ["--master-addr", "127.0.0.1", Path(__file__).with_name("hung_training.py")]
    launcher = psutil.Popen(
        [*command, str(arguments.threads), str(arguments.children)],
        env=os.environ | {"GLOO_SOCKET_IFNAME": "lo", "PYTHONWARNINGS": "ignore"},
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        check_equal(
            "the ranks' output", launcher.stdout.read(8 * arguments.ranks).count("waiting"), arguments.ranks
        )
        time.sleep(1)  # The last loaders still start their threads.
        yield launcher.children()
    finally:
        launcher.terminate()
        launcher.wait()


def check_equal(description: str, actual: int, expected: int) -> None:
    if actual != expected:
        raise WrongAnswerError(f"{description}: expected {expected}, got {actual}")


def time_py_spy(pids: list[int], *options: str) -> float:
    """Return the milliseconds that one py-spy for each process takes, all at once."""
    py_spy = get_conda_prefix("py-spy") / "bin/py-spy"
    start_time = time.perf_counter()
    dumps = [
        subprocess.Popen([py_spy, "dump", "--pid", str(pid), *options], stdout=subprocess.DEVNULL)
        for pid in pids
    ]
    check_equal("failed dumps", sum(dump.wait() != 0 for dump in dumps), 0)
    return round((time.perf_counter() - start_time) * 1000, 1)


def time_read(session: Session, job_name: str, thread_count: int) -> float:
    """Return the milliseconds of the opens and reads of the ranks' and their children's threads."""
    start_time = time.perf_counter()
    results = []
    for path in ("@all:format=json", "@all:format=json/children/@all"):
        with session.open_group(f"jobs/{job_name}/{path}/thread_stacks") as group_file:
            results.append(group_file.read_bytes())
    elapsed_ms = (time.perf_counter() - start_time) * 1000
    classes = [item for result in results for item in json.loads(result)["result"]]
    stack_count = sum(item["count"] * len(re.findall("^thread ", item["content"], re.M)) for item in classes)
    check_equal("stacks", stack_count, thread_count)
    check_equal("ranks in save_checkpoint", sum("save_checkpoint" in item["content"] for item in classes), 1)
    return elapsed_ms


def measure_round(ranks: list[psutil.Process], read_count: int) -> Json:
    processes = ranks + [child for rank in ranks for child in rank.children()]
    thread_count = sum(process.num_threads() for process in processes)
    with contextlib.closing(Session()) as session:
        session.start()
        job_name = MpiJob([rank.pid for rank in ranks]).find_name(session)
        first_ms = time_read(session, job_name, thread_count)
        later_ms = sorted(time_read(session, job_name, thread_count) for _ in range(read_count))
    pids = [process.pid for process in processes]
    return {
        "thread_count": thread_count,
        "first_ms": round(first_ms, 1),
        "later_p50_ms": round(statistics.median(later_ms), 1),
        "later_max_ms": round(later_ms[-1], 1),
        "py_spy_ms": time_py_spy(pids),
        "py_spy_native_ms": time_py_spy(pids, "--native"),
    }


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/training_ranks/run", description=__doc__)
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--threads", type=int, default=64)
    parser.add_argument("--children", type=int, default=8)
    parser.add_argument("--reads", type=int, default=50, help="after the first one of each round")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    with run_hung_training(arguments) as ranks:
        for _ in range(arguments.rounds):
            print(json.dumps(measure_round(ranks, arguments.reads)), flush=True)


if __name__ == "__main__":
    main()
