"""The records of a history, and their files. Times are seconds of CLOCK_MONOTONIC."""

import collections
import contextlib
import errno
import gzip
import json
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import TextIO

from tgfs_testing import Json

FAULTS_FILE_NAME = "faults.json"
STALLS_FILE_NAME = "stalls.json"
SIGNAL_COUNTS_FILE_NAME = "signal_counts.json"
# The role in a Fault of a front end that its supervisor replaces. Unlike `front_end`, it excuses no absence.
SUPERVISED_ROLE = "supervised_front_end"


@dataclass
class Event:
    """One call of one client.

    `kind` is connect, manage (mkdir, rmdir, listing or close), select, open, read, write or probe. A probe
    has its name in `command`, its right answer in `selection`, and its answer in `members`.
    `report` is the JSON result. In a read of `history`, each `content` is replaced by the identifier of a
    list of marks, and `new_contents` defines each new identifier as (that of a prefix, the further marks).
    """

    kind: str
    client: int
    start: float = 0
    end: float = 0
    timeout_s: float = 0
    group: str = ""  # The descriptors of a named group share it.
    descriptor: str = ""
    path: str = ""
    selection: str = ""  # A range list; empty for `@all` in a named group.
    quorum: int = 0
    command: str = ""
    error: str = ""  # The name of the errno value.
    message: str = ""
    members: str = ""  # The `members` file after a select.
    is_partial: bool = False  # Of a probe.
    missing_nodes: str = ""  # Those that a probe names. The mount names none in an error.
    report: Json = field(default_factory=dict)
    new_contents: dict[str, tuple[str, list[str]]] = field(default_factory=dict)

    def __str__(self) -> str:
        call = " ".join(filter(None, (self.kind, self.path[:120], self.command)))
        return f"client {self.client}, start {self.start:.6f}: {call}"

    def is_lost_write(self) -> bool:
        """Return whether the write's front end has not responded. A successor may have made the report."""
        causes = [error["error"] for error in self.report.get("errors", ())]
        return self.has_client_report() or (self.kind == "write" and "ECONNRESET" in causes)

    def has_client_report(self) -> bool:
        """Return whether the client has made the report itself, for lack of a response."""
        return self.kind == "write" and self.report.get("operation") == 0

    def format_json(self) -> str:
        values = {name: value for name, value in vars(self).items() if value or name == "client"}
        return json.dumps(values, separators=(",", ":"))


@contextlib.contextmanager
def record_call(event: Event, output: TextIO, *handled_errors: int) -> Iterator[Event]:
    """Record the block as `event`, which ends with the block unless the block sets `end`."""
    event.start = time.monotonic()
    try:
        yield event
    except OSError as error:
        event.error, event.message = errno.errorcode[error.errno], error.strerror[:200]
        if error.errno not in handled_errors:
            raise
    finally:
        event.end = event.end or time.monotonic()
        print(event.format_json(), file=output)


@dataclass
class Fault:
    """`kind` is kill, pause or a network fault. `end` is when the restart, resume or repair returned."""

    kind: str
    role: str
    target: str
    start: float
    end: float
    applied_times: tuple[float, float] = (0, 0)  # The fault was in effect at least between these.

    def is_silent_during(self, event: Event) -> bool:
        start, end = self.applied_times
        return self.kind in ("kill", "pause") and start < event.start and event.end < end


@dataclass(frozen=True)
class Stall:
    """The host kept a thread from running for `duration_s`, somewhere between `start` and `end`.

    `role` is client, front_end (with the mount), daemon (a relay or node server), or host for any thread.
    """

    role: str
    thread_id: int
    start: float
    end: float
    duration_s: float


@dataclass(frozen=True)
class Violation:
    promise: str
    message: str


@dataclass
class History:
    """`signal_counts[RANGE_LIST][COMMAND]` is how many such signals each of those ranks received."""

    events: list[Event]
    faults: list[Fault] = field(default_factory=list)
    signal_counts: dict[str, dict[str, int]] = field(default_factory=dict)
    stalls: list[Stall] = field(default_factory=list)

    def sum_stalls(self, role: str, start: float, end: float) -> float:
        """Return the longest time for which one thread of `role` can have stalled from `start` to `end`."""
        sums_s: dict[tuple[str, int], float] = collections.defaultdict(float)
        for stall in self.stalls:
            overlap_s = min(end, stall.end) - max(start, stall.start)
            if stall.role in (role, "host") and overlap_s > 0:
                sums_s[stall.role, stall.thread_id] += min(stall.duration_s, overlap_s)
        return sums_s.pop(("host", 0), 0) + max(sums_s.values(), default=0)


def load_history(directory: Path) -> History:
    """Return the history in `directory`, with the events in the order of their starts."""
    history = History([])
    for path in directory.glob("client*.jsonl.gz"):
        with gzip.open(path, "rt") as lines:
            history.events += (Event(**json.loads(line)) for line in lines)
    history.events.sort(key=lambda event: event.start)
    if (path := directory / FAULTS_FILE_NAME).exists():
        history.faults = [Fault(**values) for values in json.loads(path.read_text())]
    if (path := directory / STALLS_FILE_NAME).exists():
        history.stalls = [Stall(**values) for values in json.loads(path.read_text())]
    if (path := directory / SIGNAL_COUNTS_FILE_NAME).exists():
        history.signal_counts = json.loads(path.read_text())
    return history
