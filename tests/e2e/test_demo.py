"""The demo, the README's commands and the benchmarks run."""

import json
import subprocess

import pytest

from tgfs_testing import SOURCE_DIRECTORY, is_fuse_available, run_docs_page
from tgfs_testing.mpi import MPI_ENVIRONMENT
from tgfs_testing.processes import run_in_pid_namespace


def run_benchmark(*arguments):
    command = [
        SOURCE_DIRECTORY / "bench/run",
        *arguments,
        "--nodes=8",
        "--fan-out=2",
        "--samples=3",
        "--faults=1",
    ]
    return json.loads(subprocess.check_output(command))


@pytest.mark.parametrize("allows_mount", [True, False])
def test_demo_shows_the_hung_job_and_cleans_up(session, allows_mount):
    environment = {
        **session.environment,
        "TGFS_DEMO_MOUNT": str(int(allows_mount)),
        "TMPDIR": session.directory,
    }
    output = subprocess.check_output([SOURCE_DIRECTORY / "scripts/demo", "40"], env=environment, text=True)
    read_command = "cat mnt/" if allows_mount and is_fuse_available() else "tgfs read "
    assert f"$ {read_command}jobs/sim/@all/stack\ncomplete" in output
    assert "0-1279" in output
    assert "stopped" in output
    assert list(session.directory.iterdir()) == []


@run_in_pid_namespace
def test_readme_commands_run(session, require_fuse, tmp_path):
    session.environment |= MPI_ENVIRONMENT | {"TMPDIR": str(tmp_path)}
    output = run_docs_page("README.md", session, {"--simulate 1024": "--simulate 40"})
    assert "Rank 1 has not left exchange_halo at ring.c:42" in output
    assert "complete" in output
    assert "partial" not in output


def test_benchmark_page_commands_run(session, require_fuse):
    figures = json.loads(run_docs_page("docs/benchmarks.md", session).splitlines()[-1])
    assert figures["floor"]["nodes"] == figures["nodes"] == 64
    assert figures["front_end_bytes"] > 0


@pytest.mark.parametrize(
    "name", ["filters", "listing", "small-read", "relay-faults", "hung-nodes", "overflow", "leaks"]
)
def test_benchmark_gets_right_answers(require_fuse, name):
    assert run_benchmark(name)["ranks"] == 256


def test_benchmark_continues_a_running_session(cluster):
    cluster.open_job_file("ctl", "3-99").write_command("step")
    figures = run_benchmark(
        "main",
        "--workload",
        cluster.workload_path,
        "--session",
        cluster.session_directory,
        "--mount",
        cluster.mount,
    )
    assert figures["nodes"] == 16
    assert cluster.read_job_file("stack")["status"] == "complete"
