"""Measure the step rate of a healthy MPI job, alternately without and with `tgfs watch`. Prints JSON."""

import argparse
import contextlib
import json
import statistics
import subprocess
from pathlib import Path

import psutil

from tgfs_testing import TGFS_PROGRAM, Session
from tgfs_testing.model import check_equal
from tgfs_testing.mpi import run_mpi_job

UNWATCHED = "unwatched"


def measure_step_rate(
    session: Session, program: Path, hang_timeout: str, arguments: argparse.Namespace
) -> float:
    """Return the steps a second under `tgfs watch --after hang_timeout`, which starts its own session."""
    output_path = session.directory / "step_rate"
    command = [str(program), str(arguments.seconds), str(output_path)]
    with contextlib.ExitStack() as stack:
        job = stack.enter_context(run_mpi_job("openmpi", arguments.ranks, program, command))
        ranks = [psutil.Process(pid) for pid in job.pids]
        watch = None
        if hang_timeout != UNWATCHED:
            watch_command = [str(session.program), "watch", "--after", hang_timeout]
            watch = subprocess.Popen(watch_command, env=session.environment, cwd=session.directory)
            stack.callback(watch.wait)
            stack.callback(watch.terminate)
        psutil.wait_procs(ranks[:1], timeout=arguments.seconds / 2)
        if watch:
            check_equal("the exit status of `tgfs watch` during the job", watch.poll(), None)
        psutil.wait_procs(ranks)
        if watch:
            check_equal("the job's report", (session.directory / "tgfs-report.json").exists(), False)
    return float(output_path.read_text())


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--tgfs", type=Path, default=TGFS_PROGRAM, help="the program to measure")
    parser.add_argument("--ranks", type=int, default=8, help="at most the count of idle cores")
    parser.add_argument("--seconds", type=float, default=65, help="the duration of each job")
    parser.add_argument("--rounds", type=int, default=3, help="jobs for each figure")
    parser.add_argument("--after", nargs="+", default=["1s", "10m"], help="values for `tgfs watch --after`")
    arguments = parser.parse_args()
    rates: dict[str, list[float]] = {name: [] for name in [UNWATCHED, *arguments.after]}
    with contextlib.closing(Session(arguments.tgfs.resolve())) as session:
        program = session.directory / "healthy_job"
        source = Path(__file__).with_name("healthy_job.c")
        subprocess.run(["mpicc.openmpi", "-g", "-O2", "-o", program, source, "-lm"], check=True)
        for _ in range(arguments.rounds):
            for name, values in rates.items():
                values.append(round(measure_step_rate(session, program, name, arguments), 1))
    baseline = statistics.median(rates[UNWATCHED])
    costs = {
        name: round(100 * (baseline / statistics.median(rates[name]) - 1), 2) for name in arguments.after
    }
    print(json.dumps({"ranks": arguments.ranks, "steps_per_second": rates, "cost_percent": costs}))


if __name__ == "__main__":
    main()
