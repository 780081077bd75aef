"""A standby for a session on loopback. Its session directory stands for another host."""

import contextlib
import json
import os
import signal
import subprocess

import psutil

from tgfs_testing.session import Session
from tgfs_testing.waiting import wait_until


def get_counter(session: Session, name: str) -> int:
    """Return a counter of `tgfs status`, or -1 if no front end has responded."""
    process = session.run("status", "--format", "json", check=False)
    return int(json.loads(process.stdout)["counters"][name]) if process.stdout else -1


def run_standby(session: Session, primary: Session, *options: object) -> "subprocess.CompletedProcess[str]":
    """Start a standby of `primary` in the directory of `session`."""
    address, key = ((primary.session_directory / name).read_text() for name in ("address", "key"))
    command = [session.program.with_name("tgfsd"), "--role", "front_end", "--restart", "--detach"]
    command += ["--standby-of", address, "--key-file", "-", *options]
    return subprocess.run(
        list(map(str, command)), env=session.environment, input=key, capture_output=True, text=True
    )


def start_standby(session: Session, primary: Session, *options: object, mount: bool = True) -> None:
    """Return when the standby can take over."""
    session.mount.mkdir(exist_ok=True)
    process = run_standby(session, primary, *options, *(["--mount", session.mount] if mount else []))
    assert process.returncode == 0, process.stderr
    wait_until_protected(primary)


def wait_until_protected(session: Session) -> None:
    wait_until(lambda: get_counter(session, "standbys") == 1, "a standby that can take over")


def find_front_end_processes(session: Session) -> list[psutil.Process]:
    """Return the supervisor of `session`, and its front end or standby."""
    processes = []
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if (
                process.name() == "tgfsd"
                and "--restart" in process.cmdline()
                and process.environ().get("TGFS_SESSION") == str(session.session_directory)
            ):
                processes.append(process)
    pids = {process.pid for process in processes}
    return sorted(processes, key=lambda process: process.ppid() in pids)


def signal_processes(processes: list[psutil.Process], signal_number: signal.Signals) -> None:
    for process in processes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process.pid, signal_number)
