"""A read completes each system call that it interrupts, also if a fault occurs meanwhile."""

import collections
import contextlib
import functools
import os
import platform
import signal
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from tgfs_testing.processes import run_in_pid_namespace, run_target
from tgfs_testing.session import Session, is_process_alive
from tgfs_testing.waiting import wait_until

pytestmark = [
    pytest.mark.usefixtures("require_fuse"),
    pytest.mark.skipif(
        platform.machine() != "x86_64", reason="only some kernels for aarch64 allow a completion"
    ),
]

# CALL and OPTION of calling_rank.c.
CALLS = [
    *("write_pipe", "write_unix", "write_tcp", "write_terminal", "writev", "pwritev2", "send", "sendmsg"),
    *("sendmmsg", "sendfile", "splice", "recv_unix", "recv_tcp", "recvmsg", "recvmmsg"),
    *("read_zero", "readv_zero", "getrandom", "writev seccomp", "sendmsg seccomp"),
    *("epoll_wait", "sigtimedwait", "semtimedop", "timed_socket", "tcdrain", "nanosleep seccomp"),
    *("short_pipe", "short_datagram", "short_sendfile"),
]
READ_COUNT = 20 if "TGFS_TEST_GUEST" in os.environ else 100
SIGTIMEDWAIT_NUMBER = 128
Counters = collections.namedtuple(
    "Counters", "call_count early_count wrong_count handled_count reported_byte_count peer_byte_count"
)


class Rank:
    def __init__(self, process, counter_path):
        self.process, self.counter_path = process, counter_path
        self.directory = f"nodes/@all/proc/{process.pid}"

    def read_counters(self):
        return Counters(*struct.unpack("6q", self.counter_path.read_bytes()))

    def get_tracer_pid(self):
        return int(Path(f"/proc/{self.process.pid}/status").read_text().split("TracerPid:")[1].split()[0])

    def wait_for_next_call(self):
        call_count = self.read_counters().call_count
        wait_until(lambda: self.read_counters().call_count > call_count, "the return of a call")
        return self.read_counters()


@pytest.fixture
def start_rank(tmp_path):
    program = tmp_path / "calling_rank"

    @contextlib.contextmanager
    def start(call, byte_count=1 << 20):
        if not program.exists():
            source = Path(__file__).with_name("calling_rank.c")
            subprocess.run(["gcc", "-g", "-O1", "-pthread", "-o", program, source, "-lutil"], check=True)
        name, *options = call.split()
        with run_target(program, name, tmp_path / "counters", byte_count, *options) as process:
            yield Rank(process, tmp_path / "counters")

    return start


def read_file(session, rank, name):
    (node_directory,) = (session.mount / "nodes").iterdir()
    return (node_directory / f"proc/{rank.process.pid}/{name}").read_text()


@pytest.mark.parametrize("has_perf_events", [True, False])
@run_in_pid_namespace
def test_no_call_returns_early(session, start_session, start_rank, has_perf_events):
    start_session(has_perf_events)
    failures = {}
    for call in CALLS:
        print(call)
        with start_rank(call) as rank:
            # With perf events, `stack` stops no thread.
            names = ["variables"] * (READ_COUNT // 5) if has_perf_events else ["stack"] * READ_COUNT
            with ThreadPoolExecutor(3) as executor:
                contents = executor.map(functools.partial(read_file, session, rank), names)
                assert all("main" in content for content in contents), call
            counters = rank.wait_for_next_call()
            if counters.early_count or counters.wrong_count:
                failures[call] = counters
            wait_until(lambda rank=rank: rank.get_tracer_pid() == 0, "the exit of the tracer")
    assert not failures, str(failures)


def block_completion(session, rank):
    """Stop the rank's peer during the remainder of a transfer, and return the tracer's PID."""
    (peer,) = rank.process.children()

    def try_to_block():
        peer.resume()
        read_file(session, rank, "registers")
        peer.suspend()
        wait_until(lambda: peer.status() == psutil.STATUS_STOPPED, "the stop of the peer")
        wait_until(lambda: rank.process.status() == psutil.STATUS_SLEEPING, "a blocked transfer")
        tracer_pid = rank.get_tracer_pid()
        # A tracer without a completion exits at once, and does not sleep in this call.
        with contextlib.suppress(OSError):
            if Path(f"/proc/{tracer_pid}/syscall").read_text().startswith(f"{SIGTIMEDWAIT_NUMBER} "):
                return tracer_pid
        return 0

    return wait_until(try_to_block, "a blocked completion")


def read_in_two_sessions(session, rank):
    with contextlib.closing(Session()) as other_session:
        other_session.start()
        for reader in (session, other_session):
            assert "transfer_bytes" in read_file(reader, rank, "stack")
            assert "transfer_bytes" in read_file(reader, rank, "thread_stacks")
            assert "state: running\nscheduler_state: S" in read_file(reader, rank, "status")
            assert "0x" in read_file(reader, rank, "registers")


def kill_node_server(session, rank):
    tracer = psutil.Process(rank.get_tracer_pid())
    session.kill_daemons(*session.get_daemons("node"))
    wait_until(lambda: tracer.num_fds() == 0, "the close of the node server's descriptors")


def stop_and_resume(session, rank):
    session.run("write", f"{rank.directory}/ctl", "stop")
    assert "state: stopped" in read_file(session, rank, "status")
    assert "transfer_bytes" in read_file(session, rank, "stack")
    session.run("write", f"{rank.directory}/ctl", "resume")


def send_ignored_signals(_session, rank):
    for signal_number in (signal.SIGPWR, signal.SIGWINCH, signal.SIGCONT) * 10:
        rank.process.send_signal(signal_number)
        wait_until(lambda: rank.process.status() == psutil.STATUS_SLEEPING, "a blocked transfer")


def send_handled_signal(_session, rank):
    rank.process.send_signal(signal.SIGUSR1)
    wait_until(lambda: rank.read_counters().handled_count == 1, "the signal's handler")


def terminate_tracer(_session, rank):
    os.kill(rank.get_tracer_pid(), signal.SIGTERM)
    wait_until(lambda: rank.read_counters().early_count == 1, "a short count")


# Each fault, and how many calls it ends with the count so far.
FAULTS = {
    "reads": (read_in_two_sessions, 0),
    "killed_server": (kill_node_server, 0),
    "paused_server": (lambda session, _rank: session.pause_daemons(*session.get_daemons("node")), 0),
    "paused_tracer": (lambda _session, rank: os.kill(rank.get_tracer_pid(), signal.SIGSTOP), 0),
    "down": (lambda session, _rank: session.run("down"), 0),
    "ignored_signals": (send_ignored_signals, 0),
    "handled_signal": (send_handled_signal, 1),
    "stop": (stop_and_resume, 1),
    "terminated_tracer": (terminate_tracer, 1),
}


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("call", ["sendmsg", "recv_unix"])
@run_in_pid_namespace
def test_blocked_completion_survives_fault(session, start_session, start_rank, call, fault):
    start_session(has_perf_events=False)
    inject_fault, early_count = FAULTS[fault]
    with start_rank(call, 32 << 20) as rank:
        tracer_pid = block_completion(session, rank)
        inject_fault(session, rank)
        rank.process.children()[0].resume()
        rank.wait_for_next_call()
        counters = rank.wait_for_next_call()
        assert (counters.early_count, counters.wrong_count) == (early_count, 0)
        wait_until(lambda: not is_process_alive(tracer_pid), "the exit of the tracer")
        assert rank.get_tracer_pid() == 0


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM, signal.SIGUSR2])
@run_in_pid_namespace
def test_blocked_completion_ends_with_its_program(session, start_session, start_rank, signal_number):
    start_session(has_perf_events=False)
    with start_rank("write_pipe execve", 32 << 20) as rank:
        tracer_pid = block_completion(session, rank)
        rank.process.send_signal(signal_number)
        wait_until(lambda: not is_process_alive(tracer_pid), "the exit of the tracer")
        if signal_number == signal.SIGUSR2:
            wait_until(lambda: rank.process.name() == "sleep", "the new program")
            assert rank.get_tracer_pid() == 0
        else:
            assert rank.process.wait() == -signal_number


@run_in_pid_namespace
def test_failed_remainder_returns_the_count_without_a_signal(session, start_session, start_rank, monkeypatch):
    monkeypatch.setenv("WAITS_AFTER_SHORT_COUNT", "1")
    start_session(has_perf_events=False)
    with start_rank("write_unix", 32 << 20) as rank:
        tracer_pid = block_completion(session, rank)
        rank.process.send_signal(signal.SIGPWR)  # The next remainder fails without any byte.
        wait_until(lambda: rank.process.status() == psutil.STATUS_SLEEPING, "a blocked transfer")
        rank.process.children()[0].kill()
        wait_until(lambda: rank.read_counters().early_count == 1, "a short count")
        wait_until(lambda: not is_process_alive(tracer_pid), "the exit of the tracer")
        counters = rank.read_counters()
        assert counters.reported_byte_count >= counters.peer_byte_count
        assert rank.process.poll() is None
