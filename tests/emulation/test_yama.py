"""Yama with ptrace_scope 1. These tests change that setting, so they run only in an emulated machine."""

import contextlib
import os
import signal
import subprocess
import tempfile
from pathlib import Path

import psutil
import pytest

from tgfs_testing import SOURCE_DIRECTORY, TGFS_PROGRAM, TGFSD_PROGRAM, Session, wait_until
from tgfs_testing.mpi import run_mpi_job
from tgfs_testing.processes import run_target

USER_ID = 1000
ALLOW_TRACING = [str(TGFS_PROGRAM), "allow-tracing"]
SLEEP = ["python3", "-c", "import time; print(flush=True); time.sleep(1000)"]

pytestmark = [
    pytest.mark.skipif("TGFS_TEST_GUEST" not in os.environ, reason="needs scripts/run-in-guest"),
    pytest.mark.may_skip,
]


@pytest.fixture(autouse=True)
def restrict_tracing():
    """Make the test, and the programs that it starts, those of a user without privileges."""
    scope = Path("/proc/sys/kernel/yama/ptrace_scope")
    scope.write_text("1")
    os.setresgid(USER_ID, USER_ID, 0)
    os.setresuid(USER_ID, USER_ID, 0)
    try:
        yield
        wait_until(lambda: not find_anchors(), "the exit of the anchor")
    finally:
        os.setresuid(0, 0, 0)
        os.setresgid(0, 0, 0)
        scope.write_text("0")


def find_anchors():
    processes = psutil.process_iter(["name", "status"])
    return [p for p in processes if p.info["name"] == "tgfs-anchor" and p.info["status"] != "zombie"]


def read_stack(session, pid):
    process = session.run("read", f"nodes/guest/proc/{pid}/stack", check=False)
    return process.stdout + process.stderr


def test_refusal_names_the_remedy(session):
    with run_target(*SLEEP) as process:
        assert "tgfs allow-tracing PROGRAM" in session.start(mount=False).stderr
        assert "tgfs allow-tracing PROGRAM" in read_stack(session, process.pid)


@pytest.mark.parametrize("implementation", ["openmpi", "mpich"])
def test_each_later_session_reads_an_unmodified_job(register_session, implementation):
    with tempfile.TemporaryDirectory() as directory:
        program, source = Path(directory) / "ring", SOURCE_DIRECTORY / "examples/ring.c"
        text = source.read_text().replace("prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);", "")
        assert "PR_SET_PTRACER" not in text
        compiler = [f"mpicc.{implementation}", "-g", "-o", program, "-x", "c", "-"]
        subprocess.run(compiler, input=text, text=True, check=True)
        with run_mpi_job(implementation, 4, program, [*ALLOW_TRACING, str(program)]):
            for _ in range(2):
                session = register_session(Session())
                assert "Yama" not in session.start().stderr

                def is_hang_shown(session=session):
                    process = session.run("stacks", check=False)
                    return process.returncode == 0 and "MPI_Barrier" in process.stdout and process.stdout

                assert "exchange_halo" in wait_until(is_hang_shown, "the stacks of the hang")
                assert session.run("down").returncode == 0
                (anchor,) = find_anchors()
                wait_until(lambda anchor=anchor: not anchor.children(), "the exit of the node server")


def test_grant_covers_only_node_servers_and_wrapped_processes(session):
    with run_target(*ALLOW_TRACING, *SLEEP) as allowed, run_target(*SLEEP) as other:
        session.start(mount=False)
        assert "<module>" in read_stack(session, allowed.pid)
        assert "Yama" in read_stack(session, other.pid)
        reader = subprocess.run(["cat", f"/proc/{allowed.pid}/syscall"], capture_output=True, text=True)
        assert "not permitted" in reader.stderr
        assert allowed.children() == []
        session.run("down")


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_node_server_ends_with_the_process_that_was_started(session, signal_number):
    with run_target(*ALLOW_TRACING, *SLEEP) as rank:
        session.start("--front-end-only", "--hosts", "guest", "--listen", "127.0.0.1", mount=False)
        with run_target(TGFSD_PROGRAM, "--role", "node", "--session", session.session_directory) as started:
            wait_until(lambda: "<module>" in read_stack(session, rank.pid), "the stack")
            (anchor,) = find_anchors()
            assert len(anchor.children()) == 1
            started.send_signal(signal_number)
            assert started.wait() == (0 if signal_number == signal.SIGTERM else -signal.SIGKILL)
        wait_until(lambda: not anchor.children(), "the exit of the node server")


def test_detached_node_server_keeps_the_grant(session):
    with run_target(*ALLOW_TRACING, *SLEEP) as rank:
        session.start("--front-end-only", "--hosts", "guest", "--listen", "127.0.0.1", mount=False)
        command = [TGFSD_PROGRAM, "--role", "node", "--session", session.session_directory, "--detach"]
        assert subprocess.check_output(command, text=True).startswith("ready ")
        wait_until(lambda: "<module>" in read_stack(session, rank.pid), "the stack")
        session.run("down")


def test_ranks_that_start_together_share_one_anchor():
    with contextlib.ExitStack() as stack:
        ranks = [
            stack.enter_context(subprocess.Popen([*ALLOW_TRACING, "cat"], stdin=-1, stdout=-1, stderr=-1))
            for _ in range(16)
        ]
        wait_until(lambda: all(psutil.Process(rank.pid).name() == "cat" for rank in ranks), "the ranks")
        (anchor,) = find_anchors()
        assert anchor.environ() == {}
        assert [rank.communicate(b"text") for rank in ranks] == [(b"text", b"")] * 16
