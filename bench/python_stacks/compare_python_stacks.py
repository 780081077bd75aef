"""Time the stacks of Python ranks against py-spy and native ranks. Each round prints one line of JSON."""

import argparse
import contextlib
import itertools
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import psutil

from tgfs_testing import SOURCE_DIRECTORY, Json, Session, WrongAnswerError, wait_until
from tgfs_testing.conda import PYTORCH_SPECS, get_conda_prefix
from tgfs_testing.mpi import MpiJob
from tgfs_testing.processes import run_target

WARM_READ_COUNT = 300


def check_contains(output: str, *expected_texts: str) -> None:
    for text in expected_texts:
        if text not in output:
            raise WrongAnswerError(f"the output lacks {text!r}: {output[:2000]}")


@contextlib.contextmanager
def run_hung_training(rank_count: int) -> Iterator[list[int]]:
    """Run examples/train.py until it hangs, and yield the PIDs of its ranks."""
    command = [get_conda_prefix(*PYTORCH_SPECS) / "bin/torchrun", "--nproc-per-node", str(rank_count)]
    launcher = psutil.Popen(
        [*command, "--master-addr", "127.0.0.1", SOURCE_DIRECTORY / "examples/train.py"],
        env=os.environ | {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"},
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        check_contains(launcher.stdout.readline(), "saving")
        ranks = launcher.children()
        wait_until(lambda: all(rank.cpu_percent(0.05) == 0 for rank in ranks), "the hang of all ranks")
        yield [rank.pid for rank in ranks]
    finally:
        launcher.terminate()
        launcher.wait()


def time_commands(
    commands: Sequence[Sequence[object]], environment: dict[str, str], is_parallel: bool
) -> float:
    """Return the milliseconds from the start of the first command to the exit of the last."""
    with tempfile.TemporaryFile("w+") as output_file:
        start_time = time.perf_counter()
        processes = []
        for command in commands:
            processes.append(subprocess.Popen(list(map(str, command)), stdout=output_file, env=environment))
            if not is_parallel:
                processes[-1].wait()
        for process in processes:
            process.wait()
        elapsed_ms = (time.perf_counter() - start_time) * 1000
        output_file.seek(0)
        check_contains(output_file.read(), "save_checkpoint", "average_gradients")
    return round(elapsed_ms, 1)


def measure_first_reads(pids: list[int]) -> Json:
    with contextlib.closing(Session()) as session:
        session.start(mount=False)
        job_name = MpiJob(pids).find_name(session)
    figures: Json = {}
    options: tuple[str, ...]
    for name, options in [("tgfs_ms", ()), ("tgfs_lines_ms", ("--lines",))]:
        with contextlib.closing(Session()) as session:
            session.start(mount=False)
            command = [session.program, "stacks", job_name, *options]
            figures[name] = time_commands([command], session.environment, is_parallel=False)
    py_spy = get_conda_prefix("py-spy") / "bin/py-spy"
    for options, is_parallel in itertools.product([(), ("--native",)], [False, True]):
        name = f"py_spy{'_native' if options else ''}{'_parallel' if is_parallel else ''}_ms"
        commands = [[py_spy, "dump", "--pid", pid, *options] for pid in pids]
        figures[name] = time_commands(commands, dict(os.environ), is_parallel)
    return figures


def write_call_chains(directory: Path, depth: int) -> dict[str, list[object]]:
    """Return a Python and a native command, each of which blocks below `depth` distinct functions."""
    python_lines = ["import os", "def level_0(): os.write(1, b'ready\\n'), os.read(0, 1)"]
    c_lines = [
        "#include <unistd.h>",
        'void level_0(void) { char byte; write(1, "ready\\n", 6); read(0, &byte, 1); }',
    ]
    for level in range(1, depth):
        python_lines.append(f"def level_{level}(): level_{level - 1}()")
        c_lines.append(f"void level_{level}(void) {{ level_{level - 1}(); }}")
    (directory / "chain.py").write_text("\n".join([*python_lines, f"level_{depth - 1}()"]))
    (directory / "chain.c").write_text("\n".join([*c_lines, f"int main(void) {{ level_{depth - 1}(); }}"]))
    options = ["-w", "-O1", "-fno-inline", "-fno-ipa-pure-const"]
    subprocess.run(["cc", *options, "-o", directory / "chain", directory / "chain.c"], check=True)
    interpreter = get_conda_prefix("python=3.12") / "bin/python"
    return {"python": [interpreter, directory / "chain.py"], "native": [directory / "chain"]}


def measure_warm_reads(job_names: Sequence[str], rank_count: int, depth: int) -> Json:
    """Alternate between the jobs, and return the median time of a read of each."""
    with contextlib.closing(Session()) as session:
        session.start()
        files = {name: session.open_group(f"jobs/{name}/@all/stack") for name in job_names}
        times_us: dict[str, list[float]] = {name: [] for name in job_names}
        for _, (name, group_file) in itertools.product(range(WARM_READ_COUNT), files.items()):
            start_time = time.perf_counter()
            content = group_file.read_bytes()
            times_us[name].append((time.perf_counter() - start_time) * 1e6)
            check_contains(content.decode(), f"{rank_count} members:", "level_0\n", f"level_{depth - 1}\n")
    return {f"warm_{name}_us": round(statistics.median(values)) for name, values in times_us.items()}


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/python_stacks/run", description=__doc__)
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--depth", type=int, default=40, help="the frame count for the warm reads")
    parser.add_argument("--rounds", type=int, default=5)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        pids = stack.enter_context(run_hung_training(arguments.ranks))
        commands = write_call_chains(
            Path(stack.enter_context(tempfile.TemporaryDirectory())), arguments.depth
        )
        for (name, command), rank in itertools.product(commands.items(), range(arguments.ranks)):
            stack.enter_context(run_target(*command, job=name, rank=rank))
        for _ in range(arguments.rounds):
            figures = measure_first_reads(pids) | measure_warm_reads(
                list(commands), arguments.ranks, arguments.depth
            )
            print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
