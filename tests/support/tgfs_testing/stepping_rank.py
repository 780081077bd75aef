"""Ranks of tests/e2e/events/stepping_rank.c."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

import psutil

from tgfs_testing.locations import SOURCE_DIRECTORY
from tgfs_testing.processes import run_target

SOURCE_PATH = SOURCE_DIRECTORY / "tests/e2e/events/stepping_rank.c"


@contextlib.contextmanager
def run_stepping_job(directory: Path, job: str, rank_count: int) -> Iterator[list[psutil.Popen]]:
    program = directory / "stepping_rank"
    subprocess.run(["gcc", "-g", "-O2", "-pthread", "-o", program, SOURCE_PATH], check=True)
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(run_target(program, job=job, rank=rank)) for rank in range(rank_count)]


def send_line(process: psutil.Popen, line: str) -> None:
    process.stdin.write(f"{line}\n".encode())


def run_line(process: psutil.Popen, line: str) -> None:
    """Return once the process has finished `line`."""
    send_line(process, line)
    assert process.stdout.readline() == f"{line}\n".encode()
