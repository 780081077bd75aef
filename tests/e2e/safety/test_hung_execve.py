"""PTRACE_SEIZE waits for an execve of the process, and so for its file system."""

import contextlib
import sys
from pathlib import Path

import pytest

from tgfs_testing import wait_until
from tgfs_testing.file_server import run_file_server, suspend_file_server
from tgfs_testing.processes import run_in_pid_namespace, run_target, wait_until_blocked_in_mount


@pytest.mark.usefixtures("require_fuse")
@run_in_pid_namespace
def test_rank_in_a_hung_execve_delays_no_other_stop(session, tmp_path):
    storage, remote = tmp_path / "storage", tmp_path / "remote"
    storage.mkdir()
    remote.mkdir()
    # The kernel opens a script's interpreter while it holds the lock that PTRACE_SEIZE needs.
    program = tmp_path / "program"
    program.write_text(f"#!{remote}/interpreter")
    program.chmod(0o755)
    # A Python rank needs a stop. ctypes releases the GIL, so the main thread keeps running.
    script = f"""import ctypes, threading
threading.Thread(target=lambda: (input(), ctypes.CDLL(None).execl(b"{program}", b"program", None))).start()
print(flush=True)
while True: pass"""
    session.start(mount=False)
    with contextlib.ExitStack() as processes, run_file_server(storage, remote) as server:
        ranks = [
            processes.enter_context(run_target(sys.executable, "-c", script, job="job", rank=rank))
            for rank in range(3)
        ]
        assert session.run("read", "jobs/job/@all/stack").returncode == 0
        suspend_file_server(server)
        ranks[1].stdin.write(b"\n")
        wait_until_blocked_in_mount(max(thread.id for thread in ranks[1].threads()))
        output = session.run("read", "jobs/job/@all/stack").stdout
        assert "2 of 3 members ok" in output
        assert "blocked in execve" in output
        for rank in ranks:
            status_path = Path(f"/proc/{rank.pid}/status")
            wait_until(lambda path=status_path: "TracerPid:\t0" in path.read_text(), "the end of tracing")
