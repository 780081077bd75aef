"""Hosts that differ from a workstation: shared directories, resource limits and older kernels."""

import sys

from tgfs_testing.processes import run_target


def test_down_keeps_a_session_that_another_host_runs(session):
    """On a shared file system, the PID of the lock's holder can be that of any local process."""
    session.start("--front-end-only", "--listen", "127.0.0.1", mount=False)
    session.kill_daemons("front_end")
    script = "import fcntl, sys; file = open(sys.argv[1], 'w'); fcntl.lockf(file, fcntl.LOCK_EX); print(); input()"
    with run_target(sys.executable, "-uc", script, session.session_directory / "lock") as holder:
        assert "not a process of this host" in session.run("down", check=False).stderr
        assert holder.poll() is None
        assert (session.session_directory / "key").exists()
