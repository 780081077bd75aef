"""Time the stacks of a real hung MPI job against eu-stack. Each round prints one line of JSON."""

import argparse
import contextlib
import json
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from tgfs_testing import BUILD_DIRECTORY, Json, Session, WrongAnswerError, expand_ranges
from tgfs_testing.mpi import RANK_VARIABLES, MpiJob, is_ring_hung, read_eu_stack, run_hung_ring

WARM_READ_COUNT = 50


def check_stacks(stacks: list[list[str]]) -> None:
    if not is_ring_hung(stacks):
        raise WrongAnswerError(f"the stacks do not show the hang of the ring: {stacks}")


def summarize_reads(times_ms: list[float]) -> Json:
    return {"cold_ms": round(times_ms[0], 2), "warm_p50_ms": round(statistics.median(times_ms[1:]), 2)}


def measure_eu_stack(job: MpiJob) -> float:
    start_time = time.perf_counter()
    check_stacks([read_eu_stack(pid) for pid in job.pids])
    return round((time.perf_counter() - start_time) * 1000, 1)


def measure_provider(job: MpiJob) -> Json:
    program = BUILD_DIRECTORY / "bench/tgfs_provider_bench"
    figures = json.loads(subprocess.check_output([program, *map(str, job.pids)]))
    for stacks in figures["stacks"]:
        check_stacks([stack.splitlines() for stack in stacks])
    percentiles = statistics.quantiles(figures["pause_us"], n=100)
    pauses = {"pause_p50_us": round(percentiles[49]), "pause_p99_us": round(percentiles[98])}
    return summarize_reads(figures["read_ms"]) | pauses


def measure_mount(job: MpiJob) -> Json:
    """The cold read includes the open."""
    with contextlib.closing(Session()) as session:
        session.start()
        path = f"jobs/{job.find_name(session)}/@all:cut=MPI_:format=json/stack"
        times_ms = []
        start_time = time.perf_counter()
        group_file = session.open_group(path)
        for _ in range(1 + WARM_READ_COUNT):
            content = group_file.read_bytes()
            times_ms.append((time.perf_counter() - start_time) * 1000)
            classes = json.loads(content)["result"]
            stacks = {rank: entry["content"] for entry in classes for rank in expand_ranges(entry["members"])}
            check_stacks([stacks[rank].splitlines() for rank in range(len(job.pids))])
            start_time = time.perf_counter()
    return summarize_reads(times_ms)


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/real_stacks/run", description=__doc__)
    parser.add_argument("--ranks", type=int, default=32)
    parser.add_argument("--mpi", choices=RANK_VARIABLES, default="openmpi")
    parser.add_argument("--rounds", type=int, default=5)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_hung_ring(Path(directory), arguments.mpi, arguments.ranks) as job,
    ):
        for _ in range(arguments.rounds):
            figures = {"eu_stack_ms": measure_eu_stack(job), "provider": measure_provider(job)}
            print(json.dumps(figures | {"mount": measure_mount(job)}), flush=True)


if __name__ == "__main__":
    main()
