"""Reads and writes must not harm real processes, and must name the cause of a failure."""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from tgfs_testing import expand_ranges, wait_until
from tgfs_testing.processes import STACK_TARGET_PROGRAM, run_in_pid_namespace, run_target
from tgfs_testing.unprivileged import AS_NOBODY, NOBODY, start_unprivileged_session

pytestmark = pytest.mark.usefixtures("require_fuse")


def get_process_list_path(session):
    return f"nodes/{session.get_daemons('node')[0].name}/proc"


def get_thread_states(process):
    return {psutil.Process(thread.id).status() for thread in process.threads()}


def is_running_untraced(process):
    statuses = [path.read_text() for path in Path(f"/proc/{process.pid}/task").glob("*/status")]
    return all("TracerPid:\t0\n" in status for status in statuses) and get_thread_states(process) <= {
        psutil.STATUS_RUNNING,
        psutil.STATUS_SLEEPING,
        psutil.STATUS_DISK_SLEEP,
    }


def get_errors_by_pid(report):
    return {pid: error["error"] for error in report["errors"] for pid in expand_ranges(error["members"])}


def test_stopped_process_stays_stopped(session):
    """LLNL/STAT#50"""
    session.start()
    with run_target(STACK_TARGET_PROGRAM, "thread") as process:
        process.suspend()
        wait_until(lambda: get_thread_states(process) == {psutil.STATUS_STOPPED})
        directory = session.mount / get_process_list_path(session) / str(process.pid)
        for name, expected in [("stack", "main"), ("thread_stacks", "spin_forever"), ("registers", "sp: 0x")]:
            assert expected in (directory / name).read_text()
            assert get_thread_states(process) == {psutil.STATUS_STOPPED}
        session.run("down")
        assert get_thread_states(process) == {psutil.STATUS_STOPPED}


@pytest.mark.parametrize("killed_role", ["reader", "node"])
def test_interrupted_read_leaves_no_thread_stopped(session, killed_role):
    """py-spy#416. A deep stack lengthens the ptrace stop."""
    session.start()
    with run_target(STACK_TARGET_PROGRAM, "recurse", 400000) as process:
        node = session.get_daemons("node")[0]
        path = session.mount / get_process_list_path(session) / f"@{process.pid}:timeout=60s/stack"
        with run_target(
            sys.executable, "-c", f"print(flush=True)\nwhile True: open('{path}').read()"
        ) as reader:
            wait_until(lambda: process.status() == psutil.STATUS_TRACING_STOP, "a ptrace stop", interval_s=0)
            if killed_role == "node":
                session.kill_daemons(node)
            reader.send_signal(signal.SIGTERM)
            reader.wait()
        wait_until(lambda: is_running_untraced(process), "the end of the ptrace stop")


def test_read_in_uninterruptible_sleep_leaves_no_tracer(session):
    """py-spy#565"""
    session.start()
    with run_target(STACK_TARGET_PROGRAM, "vfork") as process:
        wait_until(lambda: process.status() == psutil.STATUS_DISK_SLEEP)
        selection = f"{get_process_list_path(session)}/@{process.pid}:format=json"
        assert "wait_in_vfork" in session.read_json(f"{selection}/stack")["result"][0]["content"]
        assert "uninterruptible sleep" in session.read_json(f"{selection}/registers")["errors"][0]["message"]
        assert is_running_untraced(process)
        process.children()[0].kill()
        assert process.wait(timeout=30) == 0


@run_in_pid_namespace
def test_reused_pid_is_never_signaled(session):
    """psutil#2400"""
    session.start()
    with run_target(STACK_TARGET_PROGRAM, "sleep") as original:
        selection = f"{get_process_list_path(session)}/@{original.pid}:format=json"
        control, registers = (
            session.open_group(f"{selection}/ctl"),
            session.open_group(f"{selection}/registers"),
        )
    Path("/proc/sys/kernel/ns_last_pid").write_text(str(original.pid - 1))
    with run_target(STACK_TARGET_PROGRAM, "sleep") as successor:
        assert successor.pid == original.pid
        wait_until(lambda: successor.status() == psutil.STATUS_SLEEPING)
        context_switches = successor.num_ctx_switches()
        for report in (control.write_command("stop"), control.write_command("kill"), registers.read_json()):
            assert get_errors_by_pid(report) == {original.pid: "ESRCH"}
        assert successor.num_ctx_switches() == context_switches


@run_in_pid_namespace
def test_group_of_all_processes_excludes_daemons_and_caller(session):
    session.start()
    daemon_pids = [daemon.pid for daemon in session.get_topology().values()]
    with run_target(STACK_TARGET_PROGRAM, "sleep") as process:
        selection = f"{get_process_list_path(session)}/@all:format=json:timeout=30s"
        assert get_errors_by_pid(session.read_json(f"{selection}/stack"))[os.getpid()] == "EDEADLK"
        errors = get_errors_by_pid(session.open_group(f"{selection}/ctl").write_command("stop"))
        assert errors[os.getpid()] == "EDEADLK"
        assert {errors[pid] for pid in daemon_pids} == {"EPERM"}
        stopped_pids = [
            other.pid for other in psutil.process_iter() if other.status() == psutil.STATUS_STOPPED
        ]
        assert stopped_pids == [process.pid]


@run_in_pid_namespace
def test_refused_trace_names_cause(session):
    """py-spy#12"""
    program = session.directory / STACK_TARGET_PROGRAM.name
    with contextlib.closing(start_unprivileged_session(session.directory)) as unprivileged:
        processes = get_process_list_path(unprivileged)

        def read_stack(process, name="stack"):
            return unprivileged.run("read", f"{processes}/@{process.pid}/{name}").stdout

        with run_target(*AS_NOBODY, program, "spin") as process:
            assert "spin_forever" in read_stack(process)
            seize = f"import ctypes; print(ctypes.CDLL(None).ptrace(0x4206, {process.pid}, 0, 0)); input()"
            with run_target(sys.executable, "-uc", seize) as tracer:
                cause = f"already has a tracer: {tracer.name()} (PID {tracer.pid})"
                assert cause in read_stack(process, "core")

        with run_target(*AS_NOBODY, program, "undumpable") as process:
            assert "not dumpable" in read_stack(process)

        change_user = f"import os; os.seteuid({NOBODY}); print(); input(); os.seteuid(0); print(); input()"
        with run_target(sys.executable, "-uc", change_user) as process:
            unprivileged.run("mkdir", "groups/pinned")
            unprivileged.run("write", "groups/pinned/select", stdin=f"{processes}/@{process.pid}\n")
            process.stdin.write(b"\n")
            process.stdout.readline()
            assert "another user" in unprivileged.run("read", "groups/pinned/@all/stack").stdout

        with run_target(
            "setpriv", f"--reuid={NOBODY}", "--regid=1", "--clear-groups", program, "sleep"
        ) as process:
            # Replaces Yama's setting in this mount namespace. The kernel refuses because of the group ID.
            subprocess.run(["mount", "-t", "tmpfs", "mock", "/proc/sys/kernel"], check=True)
            assert "group IDs" in read_stack(process)
            Path("/proc/sys/kernel/yama").mkdir()
            Path("/proc/sys/kernel/yama/ptrace_scope").write_text("1\n")
            assert "kernel.yama.ptrace_scope is 1" in read_stack(process)


BLOCKED_CONNECT_SCRIPT = """
import ctypes, socket, struct
listener, first, second = (socket.socket(socket.AF_UNIX) for _ in range(3))
listener.bind("")
listener.listen(0)
first.connect(listener.getsockname())
second.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, struct.pack("ll", 600, 0))
address = struct.pack("H", socket.AF_UNIX) + listener.getsockname()
print(flush=True)
ctypes.CDLL(None).connect(second.fileno(), address, len(address))
"""


def test_read_does_not_fail_a_connect_with_a_timeout(session):
    session.start()
    with run_target(sys.executable, "-c", BLOCKED_CONNECT_SCRIPT) as process:
        path = session.mount / get_process_list_path(session) / f"{process.pid}/registers"
        for _ in range(2):
            wait_until(lambda: process.status() in (psutil.STATUS_SLEEPING, psutil.STATUS_ZOMBIE))
            assert "sp: 0x" in path.read_text()


@run_in_pid_namespace
def test_node_server_closes_the_descriptors_of_an_ended_job(session):
    session.start(mount=False)
    [node] = session.get_daemons("node")

    def list_descriptors():
        return subprocess.run(
            ["ls", "-l", f"/proc/{node.pid}/fd"], capture_output=True, text=True, check=False
        ).stdout

    with run_target(STACK_TARGET_PROGRAM, "thread", job="job") as rank:
        for _ in range(2):
            assert "spin_forever" in session.run("read", "jobs/job/@all/thread_stacks").stdout
        assert f"/proc/{rank.pid}/" in list_descriptors()
    wait_until(
        lambda: not re.search(rf"/proc/{rank.pid}\b", list_descriptors()), "the closing of the rank's files"
    )
    assert list_descriptors().count("perf_event") <= 1  # That of the node server itself.
