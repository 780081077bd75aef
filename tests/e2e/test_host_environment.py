"""Hosts that differ from a workstation: shared directories, resource limits and older kernels."""

import shutil
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from tgfs_testing import wait_until
from tgfs_testing.processes import STACK_TARGET_PROGRAM, run_in_pid_namespace, run_target
from tgfs_testing.session import is_process_alive

MINIMAL_KERNEL = {"MINIMAL_KERNEL": "1"}


@pytest.mark.usefixtures("disable_restart")
def test_down_keeps_a_session_that_another_host_runs(session):
    """On a shared file system, the PID of the lock's holder can be that of any local process."""
    session.start("--front-end-only", "--listen", "127.0.0.1", mount=False)
    session.kill_daemons("front_end")
    script = (
        "import fcntl, sys; file = open(sys.argv[1], 'w'); fcntl.lockf(file, fcntl.LOCK_EX); print(); input()"
    )
    with run_target(sys.executable, "-uc", script, session.session_directory / "lock") as holder:
        assert "not a process of this host" in session.run("down", check=False).stderr
        assert holder.poll() is None
        assert (session.session_directory / "key").exists()


def test_write_beyond_the_file_size_limit_keeps_the_node_up(session, tmp_path):
    command = ["prlimit", "--fsize=65536", "tgfs", "up", "--simulate=1", f"--export=data={tmp_path}:rw"]
    subprocess.run(command, env=session.environment, check=True)
    process = session.run("write", "nodes/sim0/files/data/large", stdin="x" * 100_000, check=False)
    assert "File too large" in process.stderr
    assert session.get_daemons("node")[0].state == "up"


def test_daemon_without_standard_input_ends_with_its_directory(session):
    subprocess.run("tgfsd --role front_end --detach <&-", shell=True, env=session.environment, check=True)
    [front_end] = session.get_daemons("front_end")
    shutil.rmtree(session.session_directory)
    wait_until(lambda: not is_process_alive(front_end.pid), "the front end's exit")


def remove_new_system_calls(session, wrapper, variables):
    session.environment |= variables
    script = Path(__file__).with_name("without_new_system_calls.py")
    wrapper.write_text(f'#!/bin/sh\nexec "{sys.executable}" "{script}" "{session.program}" "$@"\n')
    wrapper.chmod(0o755)
    session.program = wrapper


@pytest.mark.parametrize("variables", [{}, {"OPENAT2_ERROR": "EINVAL"}, MINIMAL_KERNEL], ids=",".join)
def test_session_works_with_the_system_calls_of_old_kernels(session, tmp_path, variables):
    wrapper = tmp_path / "wrapper"
    remove_new_system_calls(session, wrapper, variables)
    session.start("--export", f"data={tmp_path}", mount=False)
    [node] = session.get_daemons("node")
    [front_end] = session.get_daemons("front_end")
    assert session.run("read", f"nodes/{node.name}/files/data/wrapper").stdout == wrapper.read_text()
    with run_target(STACK_TARGET_PROGRAM, "spin") as target:
        directory = f"nodes/{node.name}/proc/{target.pid}"
        wait_until(lambda: session.run("read", f"{directory}/stack").stdout.endswith("main\nspin_forever\n"))
        assert str(STACK_TARGET_PROGRAM) in session.run("read", f"{directory}/maps").stdout
        session.run("write", f"{directory}/ctl", stdin="stop\n")
        assert target.status() == psutil.STATUS_STOPPED
        assert "main" in session.run("read", f"{directory}/stack").stdout
        (session.session_directory / "socket").unlink()  # Makes `tgfs down` kill and replace the front end.
        session.run("down")
        assert target.status() != psutil.STATUS_STOPPED
    assert not is_process_alive(front_end.pid)


@run_in_pid_namespace
def test_slow_transfer_is_not_hung_without_socket_diagnostics(session, tmp_path):
    send = """import socket, time
listener = socket.create_server(("127.0.0.1", 0))
print(flush=True)
connection = listener.accept()[0]
while connection.send(b"x"): time.sleep(0.02)"""
    receive = """import socket, sys
connection = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 50000)  # The thread does not wake.
print(flush=True)
connection.recv(50000)"""
    remove_new_system_calls(session, tmp_path / "wrapper", MINIMAL_KERNEL)
    with (
        run_target(sys.executable, "-c", send) as sender,
        run_target(sys.executable, "-c", receive, sender.connections()[0].laddr.port, job="job"),
    ):
        session.start(mount=False)
        report = session.run_json("diagnose", "--interval=150ms", "--format=json")
    diagnosis = report["diagnosis"]
    assert diagnosis["verdict"] == "stalled", str(diagnosis)
    [remark] = diagnosis["unobserved"]
    assert (remark["members"], "the traffic of the socket" in remark["text"]) == ("0", True), str(diagnosis)


@run_in_pid_namespace
def test_programs_with_one_inode_number_in_an_overlay_keep_their_symbols(session, tmp_path):
    script = f"""mkdir first second merged
        mount -t tmpfs none first && cp '{STACK_TARGET_PROGRAM}' first/target
        mount -t tmpfs none second && cp /bin/sh second/sh
        mount -t overlay -o lowerdir=first:second,xino=off none merged"""
    subprocess.run(["sh", "-ec", script], cwd=tmp_path, check=True)
    session.start(mount=False)
    processes = f"nodes/{session.get_daemons('node')[0].name}/proc"
    with run_target(tmp_path / "merged/sh", "-c", "echo; read line") as shell:
        session.run("read", f"{processes}/{shell.pid}/stack")
    with run_target(tmp_path / "merged/target", "spin") as target:
        assert "main" in session.run("read", f"{processes}/{target.pid}/stack").stdout.split()
