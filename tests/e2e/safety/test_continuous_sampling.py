"""Programs give the same results while every file of every rank is read continuously."""

import collections
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tgfs_testing.locations import BUILD_DIRECTORY
from tgfs_testing.mpi import MPI_ENVIRONMENT
from tgfs_testing.processes import run_in_pid_namespace

MIN_SAMPLE_COUNT = 3  # Of each file, over all runs.
# An emulated machine is over ten times slower, so a run still lasts longer there.
WORK_DIVISOR = 10 if "TGFS_TEST_GUEST" in os.environ else 1


def list_readable_files(session):
    directory = f"nodes/{session.get_daemons('node')[0].name}/proc/{os.getpid()}"
    return sorted(
        path.name for path in (session.mount / directory).iterdir() if path.is_file() and path.name != "ctl"
    )


def check_results_under_sampling(session, command, variables, select_result):
    def start_program():
        return subprocess.Popen(command, env=os.environ | variables, stdout=subprocess.PIPE, text=True)

    def finish_program(process):
        output = process.communicate()[0]
        assert process.returncode == 0
        return select_result(output)

    def sample_until_exit(process, name):
        while process.poll() is None:
            reader = session.run("read", f"jobs/@all/@all:format=json/{name}", check=False)
            sample_counts[name] += bool(reader.stdout and json.loads(reader.stdout)["members"]["ok"])

    expected = finish_program(start_program())
    assert expected
    session.start()
    names = list_readable_files(session)
    assert {"stack", "thread_stacks", "registers", "status"} <= set(names)
    sample_counts = collections.Counter()
    for _ in range(50):
        # Under load, the readers that start last can miss a whole run.
        names.sort(key=lambda name: sample_counts[name])
        process = start_program()
        with ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(sample_until_exit, [process] * len(names), names))
        assert finish_program(process) == expected
        if all(sample_counts[name] >= MIN_SAMPLE_COUNT for name in names):
            return
    pytest.fail(f"too few successful reads: {sample_counts}")


@pytest.mark.usefixtures("require_fuse")
@pytest.mark.parametrize("implementation", ["openmpi", "mpich"])
@run_in_pid_namespace
def test_mpi_program_computes_the_same_result(session, tmp_path, implementation):
    program = tmp_path / "relaxation"
    source = Path(__file__).with_name("relaxation.c")
    subprocess.run([f"mpicc.{implementation}", "-g", "-O0", "-o", program, source], check=True)
    command = [f"mpirun.{implementation}", "-n", "2", program, str(100 // WORK_DIVISOR)]
    check_results_under_sampling(
        session, command, MPI_ENVIRONMENT | {"TMPDIR": str(tmp_path)}, str.splitlines
    )


@pytest.mark.usefixtures("require_fuse")
@pytest.mark.parametrize("compute_microseconds", [0, 1000])
@run_in_pid_namespace
def test_socket_transfer_has_no_short_count(session, compute_microseconds):
    block_count = 2000 // WORK_DIVISOR
    command = [BUILD_DIRECTORY / "tests/bin/transfer_target", str(block_count), str(compute_microseconds)]
    variables = {"PMI_JOBID": "transfer", "PMI_RANK": "0", "PMI_SIZE": "1"}
    check_results_under_sampling(session, command, variables, lambda output: output.splitlines()[1:])
