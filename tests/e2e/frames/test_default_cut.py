"""Ranks that poll in one communication call form one class, in every language."""

import subprocess
from pathlib import Path

import pytest

from tgfs_testing import wait_until
from tgfs_testing.mpi import run_mpi_job

# Rank 0 waits for a message, and the others in the collective call.
C_SOURCE = """
#include <mpi.h>
int main(void) {
  int rank;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) MPI_Recv(&rank, 1, MPI_INT, 1, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Finalize();
  return 1;
}
"""
FORTRAN_SOURCE = """
program solver
  use MODULE
  integer :: rank, error
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call mpi_exchange_halo()
contains
  subroutine mpi_exchange_halo()
    if (rank == 0) call MPI_Recv(rank, 1, MPI_INTEGER, 1, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE, error)
    call MPI_Barrier(MPI_COMM_WORLD, error)
  end subroutine
end program
"""
PYTHON_SOURCE = """
from mpi4py import MPI
if MPI.COMM_WORLD.rank == 0:
    MPI.COMM_WORLD.Recv(bytearray(1), source=1)
MPI.COMM_WORLD.Barrier()
"""


def check_two_classes(session, job, collective_name):
    def read_classes(*options):
        output = session.run("stacks", job.find_name(session), "--format", "folded", *options).stdout
        return [(line.rpartition(" ")[0].split(";"), int(line.split()[-1])) for line in output.splitlines()]

    def is_hung():
        calls = [(frames[-1].lower(), count) for frames, count in read_classes()]
        return (
            [count for _, count in calls] == [1, 2]
            and "recv" in calls[0][0]
            and collective_name in calls[1][0]
        )

    session.start(mount=False)
    wait_until(is_hung, "the hang")
    classes = read_classes("--samples", "20", "--interval", "1ms")
    assert [count for _, count in classes] == [1, 2]
    return classes[1][0]


def test_cut_after_tail_call(session, tmp_path):
    program = tmp_path / "solver"
    subprocess.run(
        ["mpicc.openmpi", "-O2", "-o", program, "-x", "c", "-"], input=C_SOURCE, text=True, check=True
    )
    with run_mpi_job("openmpi", 3, program, [str(program)]) as job:
        assert check_two_classes(session, job, "finalize")[-2] == "main"


@pytest.mark.parametrize("implementation", ["openmpi", "mpich"])
@pytest.mark.parametrize("module", ["mpi", "mpi_f08"])
def test_cut_in_fortran(session, tmp_path, implementation, module):
    program, source = tmp_path / "solver", tmp_path / "solver.f90"
    source.write_text(FORTRAN_SOURCE.replace("MODULE", module))
    subprocess.run([f"mpif90.{implementation}", "-O0", "-o", program, source], check=True)
    with run_mpi_job(implementation, 3, program, [str(program)]) as job:
        assert check_two_classes(session, job, "barrier")[-2].startswith("mpi_exchange_halo")


def test_cut_in_mpi4py(session):
    with run_mpi_job(
        "openmpi", 3, Path("/usr/bin/python3"), ["/usr/bin/python3", "-c", PYTHON_SOURCE]
    ) as job:
        assert check_two_classes(session, job, "barrier")[-1] == "PMPI_Barrier"
