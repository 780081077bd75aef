"""Hung jobs under a real mpirun."""

import json
import re
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from tgfs_testing import run_docs_page
from tgfs_testing.mpi import MPI_ENVIRONMENT, run_hung_ring
from tgfs_testing.processes import run_in_pid_namespace

IMPLEMENTATIONS = ["openmpi", "mpich"]


@pytest.mark.usefixtures("require_fuse")
@pytest.mark.parametrize("implementation", IMPLEMENTATIONS)
def test_spinning_ring_has_three_classes_and_takes_commands(session, tmp_path, implementation):
    session.start()
    with run_hung_ring(tmp_path, implementation, 6) as job:
        job_path = f"jobs/{job.find_name(session)}"
        stack_path = session.mount / job_path / "@all:cut=MPI_:format=json/stack"
        for _ in range(20):
            report = json.loads(subprocess.check_output(["cat", stack_path]))
            assert report["status"] == "complete"
            assert [
                (entry["members"], entry["content"].split("\nmain\n")[1]) for entry in report["result"]
            ] == [
                ("3-5", "PMPI_Barrier\n"),
                ("0,2", "exchange_halo\nPMPI_Waitall\n"),
                ("1", "exchange_halo\n"),
            ]

        control = session.open_group(f"{job_path}/@all:format=json/ctl")
        control.write_command("stop")
        assert job.get_states() == [psutil.STATUS_STOPPED] * 6
        control.write_command("resume")
        assert psutil.STATUS_STOPPED not in job.get_states()
        control.write_command("stop")
        control.close()
        session.run("down")
        assert psutil.STATUS_STOPPED not in job.get_states()


@pytest.mark.parametrize("implementation", IMPLEMENTATIONS)
def test_stacks_are_complete_without_perf_events(session, tmp_path, implementation):
    script = Path(__file__).with_name("without_new_system_calls.py")
    subprocess.run([sys.executable, script, session.program, "up"], env=session.environment, check=True)
    with run_hung_ring(tmp_path, implementation, 6) as job:
        job_path = f"jobs/{job.find_name(session)}"
        for _ in range(20):
            report = json.loads(session.run("read", f"{job_path}/@all:cut=MPI_:format=json/stack").stdout)
            assert report["status"] == "complete"
            assert [entry["members"] for entry in report["result"]] == ["3-5", "0,2", "1"]
        for name in ["thread_stacks", "registers"]:
            report = json.loads(session.run("read", f"{job_path}/@all:format=json/{name}").stdout)
            assert report["status"] == "complete"


@pytest.mark.parametrize("implementation", IMPLEMENTATIONS)
def test_wrapper_and_helper_are_not_ranks(session, tmp_path, implementation):
    script = "import os, sys; os.system('sleep 300 & ' + sys.argv[1])"
    session.start(mount=False)
    with run_hung_ring(tmp_path, implementation, 4, ("/usr/bin/python3", "-c", script)) as job:
        output = session.run("read", f"jobs/{job.find_name(session)}/@all:format=json/status").stdout
        pids = {
            int(entry["members"]): int(re.search(r"\npid: (\d+)", entry["content"])[1])
            for entry in json.loads(output)["result"]
        }
        assert pids == dict(enumerate(job.pids))


@pytest.mark.usefixtures("require_fuse")
@run_in_pid_namespace
def test_tutorial_finds_spinning_line(session, tmp_path):
    session.environment |= MPI_ENVIRONMENT | {"TMPDIR": str(tmp_path)}
    assert "exchange_halo at ring.c:42  [1 rank: 1]" in run_docs_page("docs/tutorial.md", session)


@run_in_pid_namespace
def test_tutorial_finds_bad_array_element(session, tmp_path):
    session.environment |= MPI_ENVIRONMENT | {"TMPDIR": str(tmp_path)}
    output = run_docs_page("docs/tutorial-values.md", session)
    assert re.search(r"neighbors\[0\]: 0\n *neighbors\[1\]: 3\n", output), output
    assert "\n3\n" in output
    assert "$1 = 3\n" in output
