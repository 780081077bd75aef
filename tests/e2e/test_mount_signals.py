"""Signals that reach a thread while it waits for the mount."""

import contextlib
import errno
import signal
import subprocess
import sys

import pytest

from tgfs_testing import generate_workload
from tgfs_testing.file_server import run_file_server, suspend_file_server
from tgfs_testing.processes import run_target, wait_until_blocked_in_mount

# Makes a use of freed memory crash the front end.
POISON_FREED_MEMORY = "glibc.malloc.tcache_count=0:glibc.malloc.perturb=165"

# Calls the C library, because Python repeats a call after EINTR.
READ_SCRIPT = """
import ctypes, os, signal, sys
for number in (signal.SIGALRM, signal.SIGCHLD, signal.SIGPROF, signal.SIGWINCH):
    signal.signal(number, lambda *_: None)
library = ctypes.CDLL(None, use_errno=True)
descriptor = os.open(sys.argv[1], os.O_RDONLY)
print(flush=True)
input()
sys.exit(0 if library.read(descriptor, ctypes.create_string_buffer(1), 1) == 1 else ctypes.get_errno())
"""


@pytest.fixture
def signal_pending_read(start_cluster, tmp_path, require_fuse):
    """A function that sends signals to a reader of a hung file, and returns that and the file's server."""
    storage, remote = tmp_path / "storage", tmp_path / "remote"
    storage.mkdir()
    remote.mkdir()
    (storage / "log").write_text("content")
    with contextlib.ExitStack() as stack:

        def send_signals(signal_numbers):
            server = stack.enter_context(run_file_server(storage, remote))
            cluster = start_cluster(generate_workload(1, 1), "--export", f"data={remote}")
            path = cluster.mount / "nodes/@all:timeout=200s/files/data/log"
            reader = stack.enter_context(run_target(sys.executable, "-c", READ_SCRIPT, path))
            suspend_file_server(server)
            reader.stdin.write(b"\n")
            wait_until_blocked_in_mount(reader.pid)
            for number in signal_numbers:
                reader.send_signal(number)
                cluster.run("status")  # Lets the front end handle this signal before the next one.
            return reader, server

        yield send_signals


@pytest.mark.parametrize(
    "signal_numbers", [[signal.SIGSTOP, signal.SIGCONT], [signal.SIGCHLD, signal.SIGPROF, signal.SIGWINCH]]
)
def test_job_control_and_notifications_do_not_fail_a_read(signal_pending_read, signal_numbers):
    reader, server = signal_pending_read(signal_numbers)
    server.resume()
    assert reader.wait(60) == 0


@pytest.mark.parametrize(
    ("signal_number", "expected_status"), [(signal.SIGALRM, errno.EINTR), (signal.SIGKILL, -signal.SIGKILL)]
)
def test_second_signal_ends_a_read(signal_pending_read, signal_number, expected_status):
    reader, _ = signal_pending_read([signal.SIGCHLD, signal_number])
    assert reader.wait(30) == expected_status


def test_signal_during_a_deferred_lookup_keeps_the_front_end_running(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("GLIBC_TUNABLES", POISON_FREED_MEMORY)
    (tmp_path / "log").write_text("content")
    cluster = start_cluster(generate_workload(1, 1), "--export", f"data={tmp_path}:rw")
    path = cluster.mount / "nodes/sim0/files/data/log"
    with path.open("w"):  # Lookups of `path` wait for the truncation at the close.
        cluster.pause_daemons("sim0")
    with subprocess.Popen(["stat", path]) as process:
        wait_until_blocked_in_mount(process.pid)
        cluster.run("status")  # Lets the walk reach its last component.
        process.terminate()
        cluster.run("status")
        cluster.resume_daemons()
    cluster.wait_until_healthy()
    assert path.read_text() == ""


# The alarms are spread over the duration of an open, whose second half truncates the files.
OPEN_SCRIPT = """
import os, signal, sys, time
signal.signal(signal.SIGALRM, lambda *_: None)
for index in range(200):
    start = time.monotonic()
    os.close(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_TRUNC))
    signal.setitimer(signal.ITIMER_REAL, (time.monotonic() - start) * (index % 20 + 1) / 20)
    os.close(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_TRUNC))
    signal.setitimer(signal.ITIMER_REAL, 0)
"""


def test_signal_during_a_truncating_open_keeps_the_front_end_running(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("GLIBC_TUNABLES", POISON_FREED_MEMORY)
    (tmp_path / "log").write_text("content")
    cluster = start_cluster(generate_workload(1, 1), "--export", f"data={tmp_path}:rw")
    subprocess.run(
        [sys.executable, "-c", OPEN_SCRIPT, cluster.mount / "nodes/@all/files/data/log"], check=True
    )
    assert (tmp_path / "log").read_text() == ""
