"""Times the first and the second `tgfs diagnose` of a session, for a hung and a healthy MPI job."""

import argparse
import contextlib
import json
import os
import subprocess
import time

from tgfs_testing import wait_until
from tgfs_testing.locations import SOURCE_DIRECTORY
from tgfs_testing.mpi import run_mpi_job
from tgfs_testing.session import Session

SOURCE = SOURCE_DIRECTORY / "tests/e2e/diagnosis/programs/mpi_scenarios.c"
VERDICTS = {"extra_collective": "hung", "underflowing_step": "stalled", "only_reductions": "progressing"}


def measure_scenario(session: Session, implementation: str, scenario: str, rank_count: int) -> None:
    directory = session.directory
    program = directory / "scenarios"
    subprocess.run([f"mpicc.{implementation}", "-g", "-O2", "-o", program, SOURCE, "-lm"], check=True)
    with run_mpi_job(implementation, rank_count, program, [str(program), scenario, str(directory)]):
        wait_until(lambda: len(list(directory.glob("ready.*"))) == rank_count, "the start of the scenario")
        session.start(mount=False)
        seconds, sample_counts = [], []
        for _ in range(2):
            start_time = time.monotonic()
            diagnosis = session.run_json("diagnose", "--format", "json")["diagnosis"]
            seconds.append(round(time.monotonic() - start_time, 2))
            sample_counts.append(diagnosis["sample_count"])
            if diagnosis["verdict"] != VERDICTS[scenario]:
                raise RuntimeError(f"expected {VERDICTS[scenario]} for {scenario}, got {diagnosis}")
    print(json.dumps({"job": f"{implementation} {scenario}", "seconds": seconds, "samples": sample_counts}))


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/diagnosis_cost/run", description=__doc__)
    parser.add_argument("--ranks", type=int, default=len(os.sched_getaffinity(0)), help="default: one a core")
    parser.add_argument("--mpi", choices=["mpich", "openmpi"], default="mpich")
    arguments = parser.parse_args()
    for scenario in VERDICTS:
        with contextlib.closing(Session()) as session:
            measure_scenario(session, arguments.mpi, scenario, arguments.ranks)


if __name__ == "__main__":
    main()
