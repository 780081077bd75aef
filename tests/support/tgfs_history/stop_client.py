"""A client that stops and resumes its own real ranks, and reads everyone's with random timeouts."""

import errno
import random
import subprocess
import time
from typing import TextIO

import tgfs
from tgfs_history.events import Event, record_call
from tgfs_history.interfaces import LibraryInterface
from tgfs_history.options import Job, RecorderOptions
from tgfs_testing import TGFS_PROGRAM

# No client writes to the first ranks. Of those, another program has stopped EXTERNALLY_STOPPED_RANKS.
UNOWNED_RANK_COUNT, RANKS_PER_CLIENT = 4, 2
EXTERNALLY_STOPPED_RANKS = (0, 1)


class StopClient:
    """A `state` event has the decided ranks in `selection`, and the stopped ones in `members`."""

    def __init__(self, index: int, options: RecorderOptions, job: Job, output: TextIO) -> None:
        self._index, self._options, self._job, self._output = index, options, job, output
        self._random = random.Random(f"{options.seed}/{index}")
        self._session = LibraryInterface(options.session)

    def run_until(self, end_time: float) -> None:
        actions = (
            ("read", self._trace_ranks),
            ("state", self._read_states),
            ("state", self._select_stopped_ranks),
            ("write", self._change_state),
            ("snapshot", self._take_snapshot),
        )
        with self._session:
            while time.monotonic() < end_time:
                [(kind, run_action)] = self._random.choices(actions, weights=(100, 40, 20, 20, 0.5))
                timeouts_s = self._options.timeouts_s
                timeout_s = max(timeouts_s) if kind == "snapshot" else self._random.choice(timeouts_s)
                event = Event(kind, self._index, timeout_s=timeout_s)
                with record_call(event, self._output, errno.EHOSTUNREACH, errno.EIO):
                    run_action(event)

    def _read_file(self, event: Event, file_name: str, options: str = "") -> tgfs.Result:
        event.path = (
            f"jobs/{self._options.job}/@all:timeout={round(event.timeout_s * 1000)}ms{options}/{file_name}"
        )
        result = self._session.read(event.path)
        event.is_partial, event.message = not result.is_complete, "".join(map(str, result.errors))[:200]
        return result

    def _trace_ranks(self, event: Event) -> None:
        self._read_file(event, self._random.choice(("registers", "registers", "stack", "thread_stacks")))

    def _read_states(self, event: Event) -> None:
        result = self._read_file(
            event, "status", ":field=" + self._random.choice(("state", "scheduler_state"))
        )
        event.selection = str(result.members.ok)
        stopped_classes = (item for item in result.classes if item.text.strip() in ("stopped", "T", "t"))
        event.members = ",".join(str(item.members) for item in stopped_classes)

    def _select_stopped_ranks(self, event: Event) -> None:
        result = self._read_file(event, "cmdline", ":where=state=stopped")
        event.members = str(result.members.ok)
        event.selection = self._job.resolve_ranks("all") if result.is_complete else event.members

    def _change_state(self, event: Event) -> None:
        rank = UNOWNED_RANK_COUNT + self._index * RANKS_PER_CLIENT + self._random.randrange(RANKS_PER_CLIENT)
        event.selection, event.command = str(rank), self._random.choice(("stop", "resume"))
        event.path = f"jobs/{self._options.job}/@{rank}:timeout={round(event.timeout_s * 1000)}ms/ctl"
        event.is_partial = not self._session.write(event.path, event.command).is_complete

    def _take_snapshot(self, event: Event) -> None:
        arguments = ["stacks", self._options.job, "--stop", "--timeout", f"{round(event.timeout_s * 1000)}ms"]
        event.path = " ".join(arguments)
        command = [str(TGFS_PROGRAM), "--session", str(self._options.session), *arguments]
        process = subprocess.run(command, capture_output=True, text=True)
        # Another client's `resume` makes the snapshot partial.
        if process.returncode not in (0, 3):
            raise OSError(errno.EIO, process.stderr)
