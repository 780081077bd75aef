"""A simulated cluster on loopback, operated through `tgfs up` and `tgfs sim start`."""

import contextlib
import os
import random
import signal
import threading
from collections.abc import Iterator, Sequence

from tgfs_history.events import SUPERVISED_ROLE
from tgfs_history.probes import PAIRS_NAME
from tgfs_testing import SimulatedCluster, generate_workload, is_fuse_available, wait_until
from tgfs_testing.exports import NodeDirectories
from tgfs_testing.session import is_process_alive

NODE_COUNT = 27
PAIR_COUNT = NODE_COUNT - 1


class LocalSystem:
    """27 nodes under two levels of relays."""

    fault_kinds: Sequence[str] = ("kill", "pause")
    has_real_processes = False

    def __init__(self, stack: contextlib.ExitStack, seed: int, is_supervised: bool) -> None:
        # Slow ranks keep operations pending in the relays, so that more faults interrupt one.
        placement = ("block", "cyclic")[seed % 2]
        workload = generate_workload(NODE_COUNT, 4, placement=placement, delays_ms={5: 10, 70: 20})
        self.session = stack.enter_context(contextlib.closing(SimulatedCluster(workload)))
        self._up_arguments = [
            "--fan-out",
            "3",
            *self._create_pairs(),
            *([] if is_supervised else ["--no-restart"]),
        ]
        self.has_mount = is_fuse_available()
        self._front_end_lock = threading.RLock()  # `tgfs sim start` needs a running front end.
        self._start_daemon("front_end")
        self.roles = {name: daemon.role for name, daemon in self._daemons.items()}
        if is_supervised:
            self.roles["front_end"] = SUPERVISED_ROLE

    def _create_pairs(self) -> list[str]:
        """Give the nodes N and N + 1 the file N, and return the options that export it."""
        directories = NodeDirectories(self.session.directory, NODE_COUNT)
        for index in range(PAIR_COUNT):
            for node in (index, index + 1):
                (directories.paths[node] / str(index)).write_text(f"{node}\n")
        views = self.session.directory / "views.toml"
        views.write_text(f'[views.{PAIRS_NAME}]\nsubtree = "files/{PAIRS_NAME}"\n')
        return ["--export", f"{PAIRS_NAME}={directories.template}", "--views", str(views)]

    def _start_daemon(self, name: str) -> None:
        with self._front_end_lock:
            if name == "front_end":
                self.session.start_workload(*self._up_arguments, mount=self.has_mount)
            else:
                self.session.start_daemons(name)
            self._daemons = self.session.get_topology()

    def _replace_front_end(self, signal_number: int) -> None:
        """Return when the supervisor's next front end serves."""
        os.kill(self._daemons["front_end"].pid, signal_number)
        wait_until(lambda: not is_process_alive(self._daemons["front_end"].pid), "the end of the front end")
        self._daemons = self.session.get_topology()

    @contextlib.contextmanager
    def inject_fault(self, kind: str, name: str, generator: random.Random) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            if name == "front_end":
                stack.enter_context(self._front_end_lock)
            if self.roles[name] == SUPERVISED_ROLE:
                self._replace_front_end(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
                yield
            elif kind == "kill":
                self.session.kill_daemons(self._daemons[name])
                yield
                self._start_daemon(name)
            else:
                self.session.pause_daemons(self._daemons[name])
                yield
                self.session.resume_daemons(name)
