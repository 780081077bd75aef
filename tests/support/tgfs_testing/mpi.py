"""Real MPI jobs, and the stacks that other debuggers report."""

import contextlib
import os
import re
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import psutil

from tgfs_testing.locations import SOURCE_DIRECTORY
from tgfs_testing.session import Session
from tgfs_testing.waiting import wait_until

RANK_VARIABLES = {"openmpi": "OMPI_COMM_WORLD_RANK", "mpich": "PMI_RANK"}
# Ranks spin even when they outnumber the cores, and communicate only within this machine.
MPI_ENVIRONMENT = {
    "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    "OMPI_MCA_rmaps_base_oversubscribe": "1",
    "OMPI_MCA_hwloc_base_binding_policy": "none",
    "OMPI_MCA_mpi_yield_when_idle": "0",
    "OMPI_MCA_pml": "ob1",
    "OMPI_MCA_btl": "self,vader",
    "OMPI_MCA_oob_tcp_if_include": "lo",
    "OMPI_MCA_orte_execute_quiet": "1",
    "UCX_TLS": "self,sm",
}


@dataclass(frozen=True)
class MpiJob:
    """`pids` is indexed by rank."""

    pids: list[int]

    def get_states(self) -> list[str]:
        return [psutil.Process(pid).status() for pid in self.pids]

    def find_name(self, session: Session) -> str:
        status = session.run("read", f"nodes/@all/proc/{self.pids[0]}/status").stdout
        return str(re.findall(r"job: (\S+)", status)[0])


def _find_rank_pids(launcher: psutil.Process, program: Path, rank_variable: str) -> dict[int, int]:
    pids: dict[int, int] = {}
    for process in launcher.children(recursive=True):
        with contextlib.suppress(psutil.Error, KeyError):
            if process.exe() == str(program.resolve()):
                pids.setdefault(int(process.environ()[rank_variable]), process.pid)
    return pids


@contextlib.contextmanager
def run_mpi_job(implementation: str, rank_count: int, program: Path, command: list[str]) -> Iterator[MpiJob]:
    """Run `command`, which starts `program`, under the mpirun of `implementation`."""
    directory = tempfile.TemporaryDirectory()  # Killed ranks do not remove their files.
    directory_variables = dict.fromkeys(["TMPDIR", "OMPI_MCA_btl_vader_backing_directory"], directory.name)
    launcher = psutil.Popen(
        [f"mpirun.{implementation}", "-n", str(rank_count), *command],
        env=os.environ | MPI_ENVIRONMENT | directory_variables,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
    )

    def find_all_pids() -> list[int]:
        pids = _find_rank_pids(launcher, program, RANK_VARIABLES[implementation])
        return [pids[rank] for rank in range(rank_count)] if len(pids) == rank_count else []

    try:
        yield MpiJob(wait_until(find_all_pids, f"the start of {rank_count} ranks"))
    finally:
        for process in launcher.children(recursive=True):
            with contextlib.suppress(psutil.Error):
                process.kill()
        launcher.kill()  # Open MPI's mpirun can hang after its ranks die in MPI_Finalize.
        launcher.wait()
        directory.cleanup()


@contextlib.contextmanager
def run_hung_ring(
    directory: Path, implementation: str, rank_count: int, wrapper: tuple[str, ...] = ()
) -> Iterator[MpiJob]:
    """Build examples/ring.c in `directory`, run it, and wait until eu-stack shows the hang."""
    program = directory / "ring"
    source = SOURCE_DIRECTORY / "examples/ring.c"
    subprocess.run([f"mpicc.{implementation}", "-g", "-O2", "-o", program, source], check=True)
    with run_mpi_job(implementation, rank_count, program, [*wrapper, str(program)]) as job:
        wait_until(lambda: is_ring_hung([read_eu_stack(pid) for pid in job.pids]), "the hang of the ring")
        yield job


def cut_at_mpi_call(frames: list[str]) -> list[str]:
    call_indexes = [index for index, frame in enumerate(frames) if "MPI_" in frame]
    return frames[: call_indexes[0] + 1] if call_indexes else frames


def is_ring_hung(stacks: list[list[str]]) -> bool:
    expected = ["PMPI_Waitall", "exchange_halo", "PMPI_Waitall"] + ["PMPI_Barrier"] * (len(stacks) - 3)
    return [cut_at_mpi_call(frames)[-1:] for frames in stacks] == [[frame] for frame in expected]


def read_eu_stack(pid: int) -> list[str]:
    """Return the main thread's function names, outermost first. An unnamed frame is an empty string."""
    output = subprocess.run(
        ["eu-stack", "-1", "-p", str(pid)],
        env=os.environ | {"DEBUGINFOD_URLS": ""},
        capture_output=True,
        text=True,
    ).stdout
    return re.findall(r"^#\d+ +0x\w+ ?([^@\n]*)", output, re.MULTILINE)[::-1]
