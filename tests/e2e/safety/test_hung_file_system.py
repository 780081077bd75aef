"""A hung file system costs only what depends on it."""

import contextlib
import re
import shutil
import subprocess
import threading
from pathlib import Path

import psutil
import pytest

from tgfs_testing import wait_until
from tgfs_testing.file_server import run_file_server, suspend_file_server
from tgfs_testing.processes import STACK_TARGET_PROGRAM, run_in_pid_namespace, run_target


def block_rank(rank):
    rank.stdin.write(b"\n")
    wait_until(lambda: not re.search("pipe|^0$", Path(f"/proc/{rank.pid}/wchan").read_text()), "the block")


def block_mmap_lock(rank):
    """Block a thread of `rank` in a page fault, and then its main thread in mmap."""
    rank.stdin.write(b"\n")
    (thread_id,) = wait_until(lambda: {thread.id for thread in rank.threads()} - {rank.pid}, "the thread")
    wait_channel = Path(f"/proc/{thread_id}/wchan")
    wait_until(
        lambda: re.search("folio|page_bit|lock_page|request_wait", wait_channel.read_text()), "the page fault"
    )
    block_rank(rank)


def prepare_blocking_rank(directory):
    """Return a directory with the file `data`, a mount point for it, and the program."""
    storage, remote, program = directory / "storage", directory / "remote", directory / "program"
    storage.mkdir()
    remote.mkdir()
    (storage / "data").write_bytes(bytes(4096))
    subprocess.run(["cc", "-pthread", "-o", program, Path(__file__).with_name("blocking_rank.c")], check=True)
    return storage, remote, program


@pytest.mark.usefixtures("require_fuse")
@run_in_pid_namespace
def test_ranks_with_a_hung_executable_can_be_read_and_controlled(session, tmp_path):
    storage, remote = tmp_path / "storage", tmp_path / "remote"
    storage.mkdir()
    remote.mkdir()
    shutil.copy(STACK_TARGET_PROGRAM, storage / "program")
    session.start(mount=False)
    with (
        run_target(
            STACK_TARGET_PROGRAM.with_name("blocking_target"), "select", job="job", rank=0
        ) as local_rank,
        contextlib.ExitStack() as remote_processes,
        run_file_server(storage, remote) as server,
    ):
        remote_rank = remote_processes.enter_context(
            run_target(remote / "program", "sleep", job="job", rank=1)
        )
        wait_channel = Path(f"/proc/{remote_rank.pid}/wchan")
        wait_until(lambda: re.search("pause|poll", wait_channel.read_text()), "the call of pause")
        suspend_file_server(server)
        for _ in range(3):
            session.run("read", "jobs/job/@all:timeout=200ms/stack_source")
        assert session.run("read", "jobs/job/@all/status").returncode == 0

        stacks = session.run("stacks", "job", "--stop", "--format", "folded").stdout.splitlines()
        assert len(stacks) == 2
        assert any(line.endswith("pause 1") for line in stacks)
        assert any(";main;" in line for line in stacks)
        assert psutil.STATUS_STOPPED not in (local_rank.status(), remote_rank.status())
        assert session.run("write", "jobs/job/@all/ctl", "kill").returncode == 0


@pytest.mark.usefixtures("require_fuse")
@pytest.mark.parametrize(
    ("operation", "expected_text"),
    [("unmap", "PID {pid} (program) may be a rank"), ("exit", "exiting"), ("system", "rank 1 is PID {pid}")],
)
@run_in_pid_namespace
def test_blocked_rank_is_named_and_hides_no_other(session, tmp_path, operation, expected_text):
    storage, remote, program = prepare_blocking_rank(tmp_path)
    with (
        run_target(program, "/dev/null", "exit", job="job", rank=0) as healthy_rank,
        contextlib.ExitStack() as remote_processes,
        run_file_server(storage, remote) as server,
    ):
        rank = remote_processes.enter_context(
            run_target(program, remote / "data", operation, job="job", rank=1)
        )
        suspend_file_server(server)
        block_rank(rank)
        session.start(mount=False)
        output = session.run("stacks", "job").stdout
        assert f"rank 0 is PID {healthy_rank.pid}" in output
        assert expected_text.format(pid=rank.pid) in output


@pytest.mark.usefixtures("require_fuse")
@run_in_pid_namespace
def test_evidence_reads_no_page_of_a_hung_file(session, tmp_path):
    storage, remote, program = tmp_path / "storage", tmp_path / "remote", tmp_path / "program"
    storage.mkdir()
    remote.mkdir()
    (storage / "data").write_bytes(bytes(1 << 16))
    subprocess.run(["cc", "-pthread", "-o", program, Path(__file__).with_name("mapping_rank.c")], check=True)
    session.start(mount=False)
    with contextlib.ExitStack() as remote_processes, run_file_server(storage, remote) as server:
        remote_processes.enter_context(run_target(program, remote / "data", job="job"))
        suspend_file_server(server)
        for name in ("wait", "progress"):
            assert session.run("read", f"jobs/job/@all/{name}").returncode == 0


def check_read_after_short_timeout(session, server, path_format):
    assert session.run("read", path_format.format("200ms"), check=False).returncode != 0
    recovery = threading.Timer(2, server.resume)
    recovery.start()
    assert session.run("read", path_format.format("400s")).returncode == 0
    recovery.join()


@pytest.mark.usefixtures("require_fuse")
@run_in_pid_namespace
def test_short_timeout_fails_no_read_of_another_client(session, tmp_path):
    storage, remote, program = prepare_blocking_rank(tmp_path)
    (storage / "uncached").write_bytes(bytes(4096))
    (storage / "text").write_text("content\n")
    with contextlib.ExitStack() as remote_processes, run_file_server(storage, remote) as server:
        rank = remote_processes.enter_context(
            run_target(program, remote / "data", remote / "uncached", "unmap", job="job")
        )
        session.start("--export", f"remote={remote}", mount=False)
        assert session.run("read", "jobs/job/@all/cmdline").returncode == 0
        suspend_file_server(server)
        check_read_after_short_timeout(session, server, "nodes/@all:timeout={}/files/remote/text")
        suspend_file_server(server)
        block_mmap_lock(rank)
        check_read_after_short_timeout(session, server, "jobs/job/@all:timeout={}/cmdline")
