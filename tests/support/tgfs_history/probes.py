"""Listings, lookups, views, `where=` and tools: calls without a descriptor, whose right answer is known.

No rank exits during a recording, and a restarted simulated node has the same ranks again.
"""

import errno
import json
import os
import random
import re
import subprocess
from collections.abc import Callable
from contextlib import closing

import tgfs
from tgfs_history.events import Event
from tgfs_history.interfaces import Interface
from tgfs_history.options import Job, RecorderOptions
from tgfs_testing import TGFS_PROGRAM

# With RecorderOptions.pair_count, exactly two nodes have each file of this export and view.
PAIRS_NAME = "pairs"
_MISSING_NODES = re.compile(r"missing nodes: ([^;\s]+)|^tgfs: (\S+): missing from the group", re.MULTILINE)


class Prober:
    """Each probe sets the event's `path` and `selection`, and then what the call returned."""

    def __init__(self, interface: Interface, options: RecorderOptions, job: Job, generator: random.Random):
        self._interface, self._options, self._job, self._random = interface, options, job, generator

    def choose_probe(self) -> Callable[[Event], None]:
        probes = [self.list_ranks, self.look_up_rank, self.look_up_absent_rank, self.read_where, self.run_top]
        return self._random.choice(
            probes + ([self.read_view, self.run_grep] if self._options.pair_count else [])
        )

    def list_ranks(self, event: Event) -> None:
        event.path, event.selection = f"jobs/{self._options.job}", self._job.resolve_ranks("all")
        names, event.is_partial, event.missing_nodes = self._interface.list_with_status(event.path)
        event.members = format_ranks(list(map(int, names)))

    def look_up_rank(self, event: Event) -> None:
        event.selection = str(self._random.randrange(self._job.rank_count))
        event.path = f"jobs/{self._options.job}/{event.selection}/status"
        self._interface.stat(event.path)
        event.members = event.selection

    def look_up_absent_rank(self, event: Event) -> None:
        event.path = f"jobs/{self._options.job}/{self._job.rank_count}/status"
        self._interface.stat(event.path)
        event.members = str(self._job.rank_count)

    def read_where(self, event: Event) -> None:
        event.selection = str(self._random.randrange(self._job.rank_count))
        selector = f"@all:format=json:filter=count:where=rank={event.selection}"
        event.path = f"jobs/{self._options.job}/{selector}/status"
        report = json.loads(self._read_file(event.path))
        event.members = report["members"]["ok"]
        event.is_partial, event.missing_nodes = report["status"] == "partial", report["missing_nodes"]

    def read_view(self, event: Event) -> None:
        event.path = f"views/{PAIRS_NAME}/{self._random.randrange(self._options.pair_count)}"
        self._read_file(event.path)

    def run_top(self, event: Event) -> None:
        event.selection = self._job.resolve_ranks("all")
        if summary := re.match(r"\w+: (\d+) processes", self._run_tool(event, "top", self._options.job)):
            event.members = f"0-{int(summary[1]) - 1}"

    def run_grep(self, event: Event) -> None:
        """A node's file has the node's index. Every other node lacks it, so the exit status is 3."""
        index = self._random.randrange(self._options.pair_count)
        event.selection = f"{index}-{index + 1}"
        output = self._run_tool(event, "grep", ".", f"{PAIRS_NAME}/{index}")
        event.members = format_ranks([int(line.split()[-1]) for line in output.splitlines()])

    def _read_file(self, path: str) -> bytes:
        with closing(self._interface.open_file(path, os.O_RDONLY)) as file:
            return file.read_bytes()

    def _run_tool(self, event: Event, *arguments: str) -> str:
        event.path = " ".join(arguments)
        command = [str(TGFS_PROGRAM), "--session", str(self._options.session or ""), *arguments]
        process = subprocess.run(command, capture_output=True, text=True)
        # A node that lacks the file is an answer. Any other diagnostic is about something undecided.
        event.is_partial = any(not line.endswith("(ENOENT)") for line in process.stderr.splitlines())
        event.missing_nodes = ",".join(map("".join, _MISSING_NODES.findall(process.stderr)))
        if process.returncode not in (0, 3):
            raise OSError(errno.EHOSTUNREACH if event.missing_nodes else errno.EIO, process.stderr)
        event.is_partial &= process.returncode == 3
        return process.stdout


def format_ranks(ranks: list[int]) -> str:
    return str(tgfs.NameSet(ranks))
