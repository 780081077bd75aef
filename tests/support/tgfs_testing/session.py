"""A tgfs session, driven through the command line, the mount and signals."""

import contextlib
import functools
import json
import os
import shutil
import signal
import subprocess
import tempfile
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Any

import psutil

from tgfs_testing.group_file import GroupFile
from tgfs_testing.locations import TGFS_PROGRAM
from tgfs_testing.model import Json
from tgfs_testing.waiting import wait_until

EXIT_PARTIAL = 3


class CommandError(Exception):
    """`tgfs` exited with an error."""


@dataclass(frozen=True)
class Daemon:
    """One entry of `tgfs topology`."""

    name: str
    role: str
    host: str
    pid: int
    parent: str | None
    state: str


@functools.cache
def is_fuse_available() -> bool:
    return os.access("/dev/fuse", os.R_OK | os.W_OK) and shutil.which("fusermount3") is not None


class Session:
    """By default, a session and a mount point in a new temporary `directory`. Call `close` at the end."""

    def __init__(
        self, program: Path = TGFS_PROGRAM, session_directory: Path | None = None, mount: Path | None = None
    ) -> None:
        self.program = program
        # A socket's path has at most 107 bytes, which pytest's tmp_path can exceed.
        self.directory = Path(tempfile.mkdtemp(prefix="tgfs-test-"))
        self.session_directory = session_directory or self.directory / "session"
        self.mount = mount or self.directory / "mnt"
        self.environment = {
            **os.environ,
            "TGFS_SESSION": str(self.session_directory),
            "PATH": f"{program.parent}:{os.environ['PATH']}",
        }
        self._is_owner = session_directory is None
        self._known_pids: set[int] = set()
        self._paused_pids: dict[str, int] = {}
        self._group_files: list[GroupFile] = []

    def run(
        self, *arguments: object, check: bool = True, stdin: str = "", timeout_s: float = 120
    ) -> "subprocess.CompletedProcess[str]":
        """Run `tgfs`. With `check`, raise CommandError unless the result is complete or partial."""
        command = [str(self.program), *map(str, arguments)]
        process = subprocess.run(
            command, env=self.environment, input=stdin, capture_output=True, text=True, timeout=timeout_s
        )
        if check and process.returncode not in (0, EXIT_PARTIAL):
            raise CommandError(f"{command} exited with status {process.returncode}: {process.stderr}")
        return process

    def run_json(self, *arguments: object) -> Any:
        """Run `tgfs`, and return its parsed output."""
        return json.loads(self.run(*arguments).stdout)

    def start(self, *up_arguments: object, mount: bool = True) -> "subprocess.CompletedProcess[str]":
        """Run `tgfs up`."""
        with contextlib.suppress(FileExistsError):  # exist_ok calls stat, which fails on a dead mount.
            self.mount.mkdir()
        return self.run("up", *up_arguments, *(["--mount", self.mount] if mount else []))

    def open_group(self, path: str, is_writable: bool = False) -> GroupFile:
        """Open `path`, relative to the mount. The session closes the file at the latest."""
        self._group_files.append(GroupFile(self.mount / path, is_writable))
        return self._group_files[-1]

    def read_json(self, path: str) -> Json:
        """Open, read and close `path`, which is relative to the mount and has the option `format=json`."""
        with GroupFile(self.mount / path) as group_file:
            return group_file.read_json()

    def get_topology(self) -> dict[str, Daemon]:
        entries = self.run_json("topology", "--format", "json")
        daemons = [Daemon(*(entry[field.name] for field in fields(Daemon))) for entry in entries]
        self._known_pids.update(daemon.pid for daemon in daemons if daemon.pid)
        return {daemon.name: daemon for daemon in daemons}

    def count_open_groups(self) -> int:
        return int(self.run_json("status", "--format", "json")["counters"]["open_groups"])

    def get_daemons(self, role: str) -> list[Daemon]:
        return [daemon for daemon in self.get_topology().values() if daemon.role == role]

    def get_ancestor_relays(self, name: str) -> list[Daemon]:
        """Return the relays above the daemon `name`, nearest first."""
        topology, relays = self.get_topology(), []
        daemon = topology[name]
        while daemon.parent and (daemon := topology[daemon.parent]).role == "relay":
            relays.append(daemon)
        return relays

    def _resolve_daemons(self, targets: tuple[str | Daemon, ...]) -> list[Daemon]:
        topology = self.get_topology() if any(isinstance(target, str) for target in targets) else {}
        daemons = [topology[target] if isinstance(target, str) else target for target in targets]
        for daemon in daemons:
            if not daemon.pid or daemon.pid <= 1:
                raise ValueError(f"daemon {daemon.name} has pid {daemon.pid}")
        return daemons

    def kill_daemons(self, *targets: str | Daemon) -> None:
        """Send SIGKILL and wait for the exits. Passing Daemon objects instead of names saves a lookup."""
        pids = [daemon.pid for daemon in self._resolve_daemons(targets)]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        self._paused_pids = {name: pid for name, pid in self._paused_pids.items() if pid not in pids}
        wait_until(lambda: not any(map(is_process_alive, pids)), f"the exit of PIDs {pids}")

    def pause_daemons(self, *targets: str | Daemon) -> None:
        for daemon in self._resolve_daemons(targets):
            os.kill(daemon.pid, signal.SIGSTOP)
            self._paused_pids[daemon.name] = daemon.pid

    def find_mount_pid(self) -> int:
        """Return the process that serves `mount`."""
        arguments = {"--role=mount", f"--mount={self.mount}"}
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error):
                if arguments <= set(process.cmdline()):
                    return process.pid
        raise LookupError(f"no process serves {self.mount}")

    def pause_mount(self) -> None:
        """Make every call on `mount` block until `resume_daemons`."""
        self._paused_pids["mount"] = self.find_mount_pid()
        os.kill(self._paused_pids["mount"], signal.SIGSTOP)

    def resume_daemons(self, *targets: str | Daemon) -> None:
        """Resume `targets`, or else every paused daemon."""
        for target in targets or tuple(self._paused_pids):
            os.kill(self._paused_pids.pop(target if isinstance(target, str) else target.name), signal.SIGCONT)

    def wait_until_healthy(self) -> None:
        """Wait until the state of every daemon is `up`."""
        wait_until(
            lambda: all(daemon.state == "up" for daemon in self.get_topology().values()), "a healthy tree"
        )

    def read_logs(self) -> str:
        """Return the end of each log file."""
        paths = sorted(self.session_directory.glob("logs/*"))
        return "".join(f"== {path.name}\n{path.read_text(errors='replace')[-4000:]}" for path in paths)

    def close(self) -> None:
        """End the session unless it was given by `session_directory`, and remove `directory`."""
        with contextlib.suppress(ProcessLookupError):
            self.resume_daemons()
        for group_file in self._group_files:
            with contextlib.suppress(OSError):
                group_file.close()
        if self._is_owner:
            self._shut_down()
        shutil.rmtree(self.directory, ignore_errors=True)

    def _shut_down(self) -> None:
        if self.session_directory.exists():
            with contextlib.suppress(CommandError, subprocess.TimeoutExpired):
                self.get_topology()
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.run("down", check=False)
        # `tgfs down` cannot reach the daemons of a killed front end.
        while self._known_pids:
            with contextlib.suppress(psutil.Error):
                process = psutil.Process(self._known_pids.pop())
                if process.environ().get("TGFS_SESSION") == str(self.session_directory):
                    process.kill()
        for partition in psutil.disk_partitions(all=True):
            mount_point = Path(partition.mountpoint)
            if mount_point == self.mount or mount_point.is_relative_to(self.directory):
                subprocess.run(["fusermount3", "-uzq", mount_point], check=False)


def is_process_alive(pid: int) -> bool:
    try:
        return psutil.Process(pid).status() not in (psutil.STATUS_ZOMBIE, psutil.STATUS_DEAD)
    except psutil.NoSuchProcess:
        return False
