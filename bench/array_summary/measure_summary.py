"""Time `summaries/` of all ranks and a plain read of their arrays alternately, in seconds."""

import argparse
import contextlib
import random
import resource
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

from tgfs_testing import Session

ELEMENT_SIZES = {"double": 8, "float": 4, "_Float16": 2}


@contextlib.contextmanager
def run_rank(program: Path, rank: int, rank_count: int, *arguments: int) -> Iterator[subprocess.Popen[str]]:
    variables = {"PMI_JOBID": "bench", "PMI_SIZE": str(rank_count), "PMI_RANK": str(rank)}
    command = [str(program), *map(str, arguments)]
    with subprocess.Popen(command, env=variables, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=30)
    parser.add_argument("--mib", type=int, default=1024, help="the size of each rank's array")
    parser.add_argument("--type", choices=ELEMENT_SIZES, default="double")
    parser.add_argument("--runs", type=int, default=5)
    options = parser.parse_args()
    count = (options.mib << 20) // ELEMENT_SIZES[options.type]
    nan_rank, nan_index = random.randrange(options.ranks), random.randrange(count)
    with contextlib.ExitStack() as stack:
        session = stack.enter_context(contextlib.closing(Session()))
        program, source = session.directory / "array_rank", Path(__file__).with_name("array_rank.c")
        subprocess.run(
            ["gcc", "-g", "-O2", f"-DELEMENT={options.type}", "-pthread", "-o", program, source], check=True
        )
        ranks = [
            stack.enter_context(
                run_rank(program, rank, options.ranks, count, nan_index if rank == nan_rank else -1)
            )
            for rank in range(options.ranks)
        ]
        floor_command = [str(program), "--read", str(options.mib << 20)]
        for rank in ranks:
            assert rank.stdout
            floor_command += [str(rank.pid), rank.stdout.readline().strip()]
        session.start(mount=False)
        for _ in range(2):  # Linux moves a page to its active list at the second access, whoever makes it.
            subprocess.run(floor_command, check=True)
        node_server = psutil.Process(session.get_daemons("node")[0].pid)
        print("floor\ttgfs\tratio\tfloor CPU\tnode CPU")
        for _ in range(options.runs):
            floor_cpu_s = -sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
            node_cpu_s = -sum(node_server.cpu_times()[:2])
            start = time.perf_counter()
            subprocess.run(floor_command, check=True)
            middle = time.perf_counter()
            floor_cpu_s += sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
            report = session.run_json(
                "read", f"jobs/bench/@all:format=json:timeout=120s/summaries/cells[0:{count}]"
            )
            floor_s, tgfs_s = middle - start, time.perf_counter() - middle
            node_cpu_s += sum(node_server.cpu_times()[:2])
            found = [entry for entry in report["result"] if "nan_count: 0\n" not in entry["content"]]
            assert report["status"] == "complete", report
            assert [entry["members"] for entry in found] == [str(nan_rank)]
            assert (
                f"min: -1000\nmax: 1000\nnan_count: 1\ninfinity_count: 0\nfirst_nan: [{nan_index}]"
                in found[0]["content"]
            )
            figures = (floor_s, tgfs_s, tgfs_s / floor_s, floor_cpu_s, node_cpu_s)
            print("\t".join(f"{figure:.3f}" for figure in figures), flush=True)


if __name__ == "__main__":
    main()
