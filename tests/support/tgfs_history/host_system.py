"""Daemons that are started by hand on hosts in Linux namespaces, whose links nftables can cut."""

import contextlib
import json
import random
import secrets
import sys
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

from host_network import HostNetwork

from tgfs_history import signal_counter
from tgfs_testing import TGFS_PROGRAM, Session, wait_until

NODE_COUNT, RELAY_COUNT, RANKS_PER_NODE = 6, 5, 2
FRONT_END_ADDRESS = "192.0.2.1:7000"
CUT_DIRECTIONS = {
    "cut_input": ["input"],
    "cut_output": ["output"],
    "cut_both": ["input", "output"],
    "reset": ["input"],
}


class HostSystem:
    """One host for each daemon. A simulated node shares its host, and its faults, with a further relay."""

    fault_kinds: Sequence[str] = ("kill", "pause", *CUT_DIRECTIONS)
    has_mount = False
    front_end_options: Sequence[str] = ()
    spare_hosts: Sequence[str] = ()  # They have no daemon and no faults.

    def __init__(self, stack: contextlib.ExitStack, has_real_processes: bool) -> None:
        self.has_real_processes = has_real_processes
        self.roles = {f"relay{index}": "relay" for index in range(RELAY_COUNT)}
        self.roles |= {f"sim{index}": "node" for index in range(NODE_COUNT)}
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tgfs-test-")))
        self.session = stack.enter_context(contextlib.closing(Session(session_directory=directory)))
        self._network = stack.enter_context(
            contextlib.closing(HostNetwork(TGFS_PROGRAM.parent, [*self.roles, *self.spare_hosts]))
        )
        self.roles = {"login": "front_end"} | self.roles
        self._log_directory, self._key_file = directory / "logs", directory / "shared_key"
        self._log_directory.mkdir()
        self._key_file.touch(0o600)
        self._key_file.write_text(secrets.token_hex(32))
        rank_count = NODE_COUNT * RANKS_PER_NODE if has_real_processes else 0
        self._rank_pids = [self._start_rank(rank, rank_count) for rank in range(rank_count)]
        self._pids: dict[str, str] = {}
        for host in self.roles:
            self._start_daemon(host)
            self._wait_for_line(host, "ready")

    def _start_process(self, host: str, log_name: str, *command: object) -> str:
        """Start `command` as a process group in the background, and return its PID on `host`."""
        script = 'setsid "$@" >>"$0" 2>&1 & echo $!'
        return self._run_command(host, "sh", "-c", script, self._log_directory / log_name, *command).strip()

    def _run_command(self, host: str, *command: object) -> str:
        return str(self._network.run_command(*command, host=host, as_root=True).stdout)

    def _wait_for_line(self, log_name: str, prefix: str) -> str:
        def find_line() -> str:
            lines = (self._log_directory / log_name).read_text().split("\n")[:-1]
            return next((line for line in lines if line.startswith(prefix)), "")

        return wait_until(find_line, f"a line of {log_name} that starts with {prefix!r}")

    def _start_rank(self, rank: int, rank_count: int) -> str:
        variables = ["PMI_JOBID=sim", f"PMI_RANK={rank}", f"PMI_SIZE={rank_count}"]
        command = ["env", *variables, sys.executable, "-IS", signal_counter.__file__]
        pid = self._start_process(f"sim{rank % NODE_COUNT}", f"rank{rank}", *command)
        self._wait_for_line(f"rank{rank}", "ready")
        return pid

    def _start_daemon(self, host: str) -> None:
        role = self.roles[host]
        options: list[object] = ["--join", FRONT_END_ADDRESS]
        if role == "front_end":
            options = [
                "--listen",
                FRONT_END_ADDRESS,
                "--session",
                self.session.session_directory,
                "--fan-out",
                2,
                *self.front_end_options,
            ]
        elif role == "relay" or self.has_real_processes:
            options += ["--name", host]
        else:
            role = "simulation"
            options += ["--simulate", NODE_COUNT, "--daemons", host, "--local-relay", f"relay-{host}"]
        command = ["tgfsd", "--role", role, "--key-file", self._key_file, *options]
        self._pids[host] = self._start_process(host, host, *command)

    def _signal_daemon(self, host: str, signal_name: str) -> None:
        # The loop waits for setsid in a process that has only just started.
        script = 'until kill -s "$0" -- "-$1"; do kill -0 "$1" || exit; done'
        self._run_command(host, "bash", "-c", script, signal_name, self._pids[host])

    @contextlib.contextmanager
    def inject_fault(self, kind: str, name: str, generator: random.Random) -> Iterator[None]:
        if kind == "kill":
            self._signal_daemon(name, "KILL")
            yield
            self._start_daemon(name)
            if self.roles[name] == "front_end":
                wait_until(
                    lambda: self.session.run("ls", "groups", check=False).returncode == 0, "the restart"
                )
        elif kind == "pause":
            self._signal_daemon(name, "STOP")
            yield
            self._signal_daemon(name, "CONT")
        else:
            self._run_command(name, "nft", _format_cut_rules(kind, generator))
            yield
            self._run_command(name, "nft", "delete table inet cut")

    def collect_signal_counts(self) -> dict[str, dict[str, int]]:
        """End the real processes, and return the value of History.signal_counts."""
        for rank, pid in enumerate(self._rank_pids):
            self._run_command(f"sim{rank % NODE_COUNT}", "bash", "-c", f"kill -s RTMAX {pid}")
        ranks = range(len(self._rank_pids))
        return {str(rank): json.loads(self._wait_for_line(f"rank{rank}", "{")) for rank in ranks}


def _format_cut_rules(kind: str, generator: random.Random) -> str:
    """Return a table that cuts a host off from all other hosts, or from a random half of them."""
    numbers = [1, *range(11, 11 + NODE_COUNT + RELAY_COUNT)]
    peer_count = generator.choice((len(numbers), len(numbers) // 2))
    peers = ", ".join(f"192.0.2.{number}" for number in generator.sample(numbers, peer_count))
    matches = {"input": "iif != lo ip saddr", "output": "oif != lo ip daddr"}
    verdict = "reject with tcp reset" if kind == "reset" else "drop"
    # The daemons repair a cut of TCP alone with datagrams.
    protocols = "tcp" if kind == "reset" else generator.choice(("tcp", "{ tcp, udp }", "{ tcp, udp }"))
    chains = (
        f"chain {hook} {{ type filter hook {hook} priority 0; "
        f"{matches[hook]} {{ {peers} }} ip protocol {protocols} {verdict}; }};"
        for hook in CUT_DIRECTIONS[kind]
    )
    return f"table inet cut {{ {' '.join(chains)} }}"
