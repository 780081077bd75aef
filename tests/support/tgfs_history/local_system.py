"""A simulated cluster on loopback, operated through `tgfs up` and `tgfs sim start`."""

import contextlib
import random
import threading
from collections.abc import Iterator, Sequence

from tgfs_testing import SimulatedCluster, generate_workload, is_fuse_available


class LocalSystem:
    """27 nodes under two levels of relays."""

    fault_kinds: Sequence[str] = ("kill", "pause")
    has_real_processes = False

    def __init__(self, stack: contextlib.ExitStack, seed: int) -> None:
        # Slow ranks keep operations pending in the relays, so that more faults interrupt one.
        placement = ("block", "cyclic")[seed % 2]
        workload = generate_workload(27, 4, placement=placement, delays_ms={5: 10, 70: 20})
        self.session = stack.enter_context(contextlib.closing(SimulatedCluster(workload)))
        self.has_mount = is_fuse_available()
        self._front_end_lock = threading.RLock()  # `tgfs sim start` needs a running front end.
        self._start_daemon("front_end")
        self.roles = {name: daemon.role for name, daemon in self._daemons.items()}

    def _start_daemon(self, name: str) -> None:
        with self._front_end_lock:
            if name == "front_end":
                self.session.start_workload("--fan-out", 3, mount=self.has_mount)
            else:
                self.session.start_daemons(name)
            self._daemons = self.session.get_topology()

    @contextlib.contextmanager
    def inject_fault(self, kind: str, name: str, generator: random.Random) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            if name == "front_end":
                stack.enter_context(self._front_end_lock)
            if kind == "kill":
                self.session.kill_daemons(self._daemons[name])
                yield
                self._start_daemon(name)
            else:
                self.session.pause_daemons(self._daemons[name])
                yield
                self.session.resume_daemons(name)
