"""The hosts of HostSystem with real processes, and a standby on a further host, which has the clients."""

import contextlib
import os
import random
import tempfile
from collections.abc import Iterator
from pathlib import Path

from tgfs_history.events import SUPERVISED_ROLE
from tgfs_history.host_system import FRONT_END_ADDRESS, NODE_COUNT, HostSystem
from tgfs_history.interfaces import LibraryInterface
from tgfs_testing import Session, wait_until
from tgfs_testing.standby import get_counter, wait_until_protected

STANDBY_ADDRESS = "192.0.2.22:7000"
STOPPED_RANKS, LEASED_RANKS = {0, 1}, {2, 3}
CUT_RULES = (
    "table inet cut { chain input { type filter hook input priority 0; iif != lo drop; }; "
    "chain output { type filter hook output priority 0; oif != lo drop; }; }"
)


class StandbySystem(HostSystem):
    """The first fault of the host `login` lasts until the takeover. The old front end then returns."""

    front_end_options = ("--restart",)
    spare_hosts = ("standby",)

    def __init__(self, stack: contextlib.ExitStack) -> None:
        super().__init__(stack, has_real_processes=True)
        self._login_session = self.session
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tgfs-test-")))
        self.session = Session(session_directory=directory)
        stack.callback(self.session.close)
        self._start_standby("standby", self.session, STANDBY_ADDRESS, FRONT_END_ADDRESS)
        self.roles["login"] = SUPERVISED_ROLE

    def _start_standby(self, host: str, session: Session, address: str, primary_address: str) -> None:
        options = [
            "--standby-of",
            primary_address,
            "--listen",
            address,
            "--session",
            session.session_directory,
        ]
        command = ["tgfsd", "--role", "front_end", "--restart", "--fan-out", 2, "--key-file", self._key_file]
        self._pids[host] = self._start_process(host, host, *command, *options)
        wait_until_protected(session)

    def _wait_for_stopped_ranks(self, expected_ranks: set[int]) -> None:
        def list_stopped_ranks() -> set[int]:
            return {
                rank
                for rank, pid in enumerate(self._rank_pids)
                if "T" in self._run_command(f"sim{rank % NODE_COUNT}", "ps", "-o", "state=", pid)
            }

        wait_until(lambda: list_stopped_ranks() == expected_ranks, f"the stopped ranks {expected_ranks}")

    @contextlib.contextmanager
    def hold_stops(self) -> Iterator[None]:
        """Some ranks must stay stopped throughout the block, and their holders must then still work."""

        def get_control_path(ranks: set[int]) -> str:
            return f"jobs/sim/@{','.join(map(str, ranks))}:timeout=60s/ctl"

        with (
            LibraryInterface(self.session.session_directory) as session,
            session.open(get_control_path(LEASED_RANKS), os.O_RDWR) as owner,
        ):
            owner.write("stop_for 1h")
            self.session.run("write", get_control_path(STOPPED_RANKS), "stop")
            yield
            self._wait_for_stopped_ranks(STOPPED_RANKS | LEASED_RANKS)
            owner.write("release")
            self._wait_for_stopped_ranks(STOPPED_RANKS)
            self.session.run("write", get_control_path(STOPPED_RANKS), "resume")
            self._wait_for_stopped_ranks(set())

    @contextlib.contextmanager
    def inject_fault(self, kind: str, name: str, generator: random.Random) -> Iterator[None]:
        if name != "login":
            with super().inject_fault(kind, name, generator):
                yield
            return
        if kind in ("kill", "pause"):
            self._signal_daemon(name, "KILL" if kind == "kill" else "STOP")
        else:
            self._run_command(name, "nft", CUT_RULES)
        wait_until(lambda: get_counter(self.session, "takeovers") > 0, "the takeover")
        yield
        if kind == "kill":
            wait_until(lambda: get_counter(self.session, "standbys") == 0, "the end of the old standby")
            self._start_standby(name, self._login_session, FRONT_END_ADDRESS, STANDBY_ADDRESS)
        elif kind == "pause":
            self._signal_daemon(name, "CONT")
        else:
            self._run_command(name, "nft", "delete table inet cut")
        wait_until_protected(self.session)
