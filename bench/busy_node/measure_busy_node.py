"""Time open plus read of the stacks of spinning ranks, and the floor on the same ranks. Prints JSON, in ms.

The ranks and the node server share all cores but two, which the front end and this client with its mount
process get.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import psutil

SOURCE_DIRECTORY = Path(__file__).resolve().parent
OLD_KERNEL_WRAPPER = SOURCE_DIRECTORY.parents[1] / "tests/e2e/without_new_system_calls.py"
MPI_OPTIONS: dict[str, list[str]] = {
    "openmpi": ["--allow-run-as-root", "--oversubscribe", "--mca", "mpi_yield_when_idle", "0"],
    "mpich": [],
}
THREADS_PER_RANK = 7
ROUND_COUNT = 5
IDLE_SECONDS = 5


def start_ranks(
    stack: contextlib.ExitStack, workload: str, rank_count: int, thread_count: int, directory: Path
) -> list[int]:
    """Return the IDs of the spinning threads."""
    command = [str(directory / "spinning_rank"), str(thread_count)]
    compiler = [f"mpicc.{workload}", "-DUSE_MPI"] if workload in MPI_OPTIONS else ["gcc"]
    source = SOURCE_DIRECTORY / "spinning_rank.c"
    subprocess.run([*compiler, "-pthread", "-fomit-frame-pointer", source, "-o", command[0]], check=True)
    if workload == "python":
        command = [sys.executable, str(SOURCE_DIRECTORY / "spinning_rank.py")]
    variables = ["env", f"PMI_JOBID=busy{os.getpid()}", f"PMI_SIZE={rank_count}"]
    prefixes = [[*variables, f"PMI_RANK={rank}"] for rank in range(rank_count)]
    if workload in MPI_OPTIONS:
        prefixes = [[f"mpirun.{workload}", *MPI_OPTIONS[workload], "-n", str(rank_count)]]
    read_end, write_end = os.pipe()
    for prefix in prefixes:
        process = stack.enter_context(
            subprocess.Popen(prefix + command, stdin=subprocess.DEVNULL, stdout=write_end)
        )
        stack.callback(process.terminate)
    os.close(write_end)
    output = stack.enter_context(os.fdopen(read_end, "rb"))
    if not all(output.readline() for _ in range(rank_count * thread_count)):
        sys.exit("a rank exited before it was ready")
    ranks = [child for child in psutil.Process().children(recursive=True) if child.cmdline() == command]
    return [
        thread.id for rank in ranks for thread in rank.threads() if thread_count > 1 or thread.id == rank.pid
    ]


def time_read(path: Path, rank_count: int, thread_count: int) -> float:
    start_time = time.perf_counter()
    descriptor = os.open(path, os.O_RDONLY)
    data = os.read(descriptor, 1 << 20)
    seconds = time.perf_counter() - start_time
    os.close(descriptor)
    ranks: list[int] = []
    for stack_class in json.loads(data)["result"]:
        frames = stack_class["content"].split()
        for rank in map(int, stack_class["members"].split(",")):
            counts = frames.count("refine_level"), frames.count("wait_odd" if rank % 2 else "wait_even")
            if counts == (39 * thread_count, thread_count):
                ranks.append(rank)
    if sorted(ranks) != list(range(rank_count)):
        sys.exit(f"wrong result: {data!r}")
    return seconds


def time_floor(floor: "subprocess.Popen[bytes]") -> float:
    assert floor.stdin
    assert floor.stdout
    start_time = time.perf_counter()
    floor.stdin.write(b"r")
    if not floor.stdout.read(1):
        sys.exit("stop_floor exited")
    return time.perf_counter() - start_time


def repeat_measurement(measure: Callable[[], float], count: int, pause_seconds: float = 0.005) -> list[float]:
    values = []
    for _ in range(count):
        time.sleep(pause_seconds)
        values.append(measure())
    return values


def move_process(process: psutil.Process, core: int) -> None:
    for thread in process.threads():
        with contextlib.suppress(ProcessLookupError):  # The thread that writes the log is brief.
            os.sched_setaffinity(thread.id, [core])


def compute_percentiles(seconds: list[float]) -> dict[str, float]:
    return {
        f"p{percent}": round(sorted(seconds)[int(len(seconds) * percent / 100)] * 1000, 2)
        for percent in (50, 90, 99, 99.9)
    }


def measure_node(stack: contextlib.ExitStack, arguments: argparse.Namespace) -> dict[str, object]:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    os.environ["TGFS_SESSION"] = str(directory / "session")
    floor_program = directory / "stop_floor"
    subprocess.run(
        ["gcc", "-O2", "-D_GNU_SOURCE", SOURCE_DIRECTORY / "stop_floor.c", "-o", floor_program], check=True
    )
    client_core, front_end_core, *cores = sorted(os.sched_getaffinity(0), reverse=True)
    thread_count = min(THREADS_PER_RANK, len(cores)) if arguments.workload == "threads" else 1
    rank_count = len(cores) // thread_count * arguments.ranks_per_core
    os.sched_setaffinity(0, cores)
    thread_ids = start_ranks(stack, arguments.workload, rank_count, thread_count, directory)
    for index, thread_id in enumerate(thread_ids):
        os.sched_setaffinity(thread_id, [cores[index % len(cores)]])
    floor_command = [str(floor_program), *map(str, thread_ids)]
    floor = stack.enter_context(
        subprocess.Popen(floor_command, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    )

    mount = directory / "mount"
    mount.mkdir()
    wrapper = [sys.executable, str(OLD_KERNEL_WRAPPER)] if arguments.old_kernel else []
    subprocess.check_output([*wrapper, arguments.tgfs, "up", "--mount", mount])
    stack.callback(lambda: subprocess.check_output([arguments.tgfs, "down"]))
    topology = json.loads(subprocess.check_output([arguments.tgfs, "topology", "--format", "json"]))
    daemons = {daemon["role"]: psutil.Process(daemon["pid"]) for daemon in topology}
    move_process(daemons["front_end"], front_end_core)
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.NoSuchProcess):
            if {"--role=mount", f"--mount={mount}"} <= set(process.cmdline()):
                move_process(process, client_core)
    os.sched_setaffinity(0, [client_core])

    (job,) = (mount / "jobs").iterdir()
    path = job / "@all:format=json" / ("thread_stacks" if thread_count > 1 else "stack")
    first_seconds = time_read(path, rank_count, thread_count)
    initial_cpu_seconds = sum(daemons["node"].cpu_times()[:2])
    read_seconds, floor_seconds, after_sleep_seconds = [], [], []
    for _ in range(ROUND_COUNT):
        # The floor's stops count as sleeps, after which an interrupt must wait.
        after_sleep_seconds += repeat_measurement(lambda: time_read(path, rank_count, thread_count), 1)
        read_seconds += repeat_measurement(
            lambda: time_read(path, rank_count, thread_count), arguments.reads // ROUND_COUNT
        )
        time.sleep(0.03)  # The last read's tracers detach after its reply.
        floor_seconds += repeat_measurement(lambda: time_floor(floor), arguments.reads // ROUND_COUNT)
    cpu_seconds = sum(daemons["node"].cpu_times()[:2]) - initial_cpu_seconds
    idle_seconds = repeat_measurement(
        lambda: time_read(path, rank_count, thread_count), arguments.idle_reads, IDLE_SECONDS
    )
    return {
        "thread_count": len(thread_ids),
        "first": round(first_seconds * 1000, 1),
        "open_read": compute_percentiles(read_seconds),
        "after_sleep": compute_percentiles(after_sleep_seconds[1:])["p50"],
        "after_idle": [round(seconds * 1000, 1) for seconds in idle_seconds],
        "floor": compute_percentiles(floor_seconds),
        "cpu_us_per_thread": round(cpu_seconds * 1e6 / (len(read_seconds) + ROUND_COUNT) / len(thread_ids)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("workload", choices=["native", "threads", "python", *MPI_OPTIONS])
    parser.add_argument("--tgfs", default="build/bin/tgfs", help="the program to measure")
    parser.add_argument("--reads", type=int, default=2000)
    parser.add_argument(
        "--idle-reads", type=int, default=0, help=f"each after {IDLE_SECONDS} s without a read"
    )
    parser.add_argument("--ranks-per-core", type=int, default=1)
    parser.add_argument(
        "--old-kernel", action="store_true", help="refuse perf_event_open, and what Linux 4.18 lacks"
    )
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        print(json.dumps(measure_node(stack, arguments)))


if __name__ == "__main__":
    main()
