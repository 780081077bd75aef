"""The diagnosis of an ordinary user's job by that user."""

import contextlib
import sys

import pytest

from tgfs_testing.processes import run_in_pid_namespace, run_target
from tgfs_testing.unprivileged import AS_NOBODY, start_unprivileged_session

RANK_COUNT = 3
CULPRIT_RANK = 1
PROGRAM = """
import ctypes, fcntl, os, socket, subprocess, sys
def signal_ready(): print(flush=True)
def read_pipe(): signal_ready(); os.read(os.pipe()[0], 1)
def wait_for_child(): os.wait() if os.fork() else read_pipe()
def wait_for_subcommand(): subprocess.run(["sh", "-c", "echo; read line"])
def lock_twice(lock): lock(); signal_ready(); lock()
def lock_mutex_twice(): lock_twice(lambda: ctypes.CDLL(None).pthread_mutex_lock(mutex))
def lock_file_twice(): lock_twice(lambda: fcntl.flock(os.open("lock", os.O_CREAT), fcntl.LOCK_EX))
def repeat_states(value=0):
    signal_ready()
    while value < 2: value = 1 - value
def compute_sum(total=0.0):
    signal_ready()
    for index in range(1 << 60): total += index**0.5
def receive_message():
    connection = socket.create_connection(server.getsockname())
    signal_ready()
    connection.recv(1)
mutex = ctypes.create_string_buffer(64)
server = socket.create_server(("127.0.0.1", 0))
os.chdir(sys.argv[2])
globals()[sys.argv[1]]()
"""


@contextlib.contextmanager
def run_unprivileged_job(directory, culprit_function):
    """Yield a session of `nobody`, in whose job all ranks but CULPRIT_RANK wait for a message."""
    with contextlib.ExitStack() as stack:
        session = stack.enter_context(contextlib.closing(start_unprivileged_session(directory)))
        for rank in range(RANK_COUNT):
            function = culprit_function if rank == CULPRIT_RANK else "receive_message"
            command = [*AS_NOBODY, sys.executable, "-c", PROGRAM, function, directory]
            stack.enter_context(run_target(*command, job="job", rank=rank))
        yield session


def diagnose_job(session, expected_verdict):
    diagnosis = session.run_json("diagnose", "--interval", "150ms", "--format", "json")["diagnosis"]
    assert diagnosis["verdict"] == expected_verdict, diagnosis
    return diagnosis


@pytest.mark.parametrize(
    ("function", "expected_wait"),
    [
        ("read_pipe", "pipe"),
        ("wait_for_child", "child"),
        ("wait_for_subcommand", "child"),
        ("lock_mutex_twice", "mutex"),
        ("lock_file_twice", "file lock"),
        ("repeat_states", "nothing"),
    ],
)
@run_in_pid_namespace
def test_culprit_is_named_without_root(session, function, expected_wait):
    with run_unprivileged_job(session.directory, function) as unprivileged:
        suspect = diagnose_job(unprivileged, "stalled")["suspects"][0]
        assert suspect["members"] == str(CULPRIT_RANK)
        assert any(frame.startswith(f"{function} at <string>:") for frame in suspect["frames"])
        assert (
            f"waits_for: {expected_wait}\n"
            in unprivileged.run("read", f"jobs/job/{CULPRIT_RANK}/wait").stdout
        )


@run_in_pid_namespace
def test_progress_is_seen_without_root(session):
    with run_unprivileged_job(session.directory, "compute_sum") as unprivileged:
        assert diagnose_job(unprivileged, "progressing")["suspects"] == []
