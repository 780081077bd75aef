"""One client: random operations on plain and named groups, each recorded as an Event."""

import contextlib
import errno
import functools
import itertools
import json
import os
import random
import time
from dataclasses import dataclass
from typing import Any, TextIO

from tgfs_history.events import Event, record_call
from tgfs_history.interfaces import File, Interface, LibraryInterface, MountInterface
from tgfs_history.mark_encoder import MarkEncoder
from tgfs_history.options import Job, RecorderOptions
from tgfs_history.probes import Prober
from tgfs_history.rank_sets import count_ranks
from tgfs_history.signal_counter import SIGNAL_COMMANDS
from tgfs_testing import Json

MAX_DESCRIPTOR_COUNT = 8
RECONNECT_INTERVAL_S = 0.1


@dataclass
class Descriptor:
    file: File
    open_event: Event


class Client:
    def __init__(self, index: int, options: RecorderOptions, job: Job, output: TextIO) -> None:
        self._index, self._options, self._job, self._output = index, options, job, output
        self._random = random.Random(f"{options.seed}/{index}")
        self._identifiers = (f"{job.run_id}{index}.{number:x}" for number in itertools.count())
        self._encoder = MarkEncoder(str(index), f"mark {job.run_id}")
        self._interface: Interface
        self._descriptors: list[Descriptor] = []
        self._named_groups: list[str] = []

    def run_until(self, end_time: float) -> None:
        """An unexpected error is recorded for the checker to evaluate, and the client connects again."""
        while time.monotonic() < end_time:
            try:
                self._run_connection(end_time)
            except OSError:
                time.sleep(RECONNECT_INTERVAL_S)

    def _run_connection(self, end_time: float) -> None:
        with self._record_call("connect"):
            mount = self._options.mount if self._index % 2 == 0 else None
            self._interface = MountInterface(mount) if mount else LibraryInterface(self._options.session)
        try:
            # The first two descriptors stay open, so that their groups span every fault.
            for file_name in (self._get_classes_file_name(), "ctl"):
                self._open_file(file_name, "all", max(self._options.timeouts_s))
            for descriptor in reversed(self._descriptors):
                self._run_operation(descriptor)
            actions = (
                self._use_descriptor,
                self._open_plain_file,
                self._open_named_file,
                self._select_group,
                self._run_probe,
            )
            while time.monotonic() < end_time:
                self._random.choices(actions, weights=(30, 5, 4, 1, 8))[0]()
                time.sleep(self._random.uniform(0, 2 * self._options.interval_s))
            for descriptor in self._descriptors:
                if descriptor.open_event.path.endswith("/history"):
                    self._read_result(descriptor)
        finally:
            self._close_connection()

    def _close_connection(self) -> None:
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.callback(self._interface.close)
            while self._descriptors:
                stack.callback(self._descriptors.pop().file.close)
            while self._named_groups:
                stack.callback(functools.partial(self._interface.rmdir, self._named_groups.pop()))

    def _record_call(
        self, kind: str, *handled_errors: int, **fields: Any
    ) -> contextlib.AbstractContextManager[Event]:
        return record_call(Event(kind, self._index, **fields), self._output, *handled_errors)

    def _get_classes_file_name(self) -> str:
        return "stack" if self._options.has_real_processes else "history"

    def _choose_file(self) -> tuple[str, str, float]:
        file_name = self._random.choice(("ctl", "status", "status", self._get_classes_file_name()))
        return file_name, self._choose_ranks(), self._random.choice(self._options.timeouts_s)

    def _choose_ranks(self) -> str:
        return "all" if self._random.random() < 0.6 else self._random.choice(self._job.selections)

    def _open_plain_file(self) -> None:
        file_name, ranks, timeout_s = self._choose_file()
        quorum = count_ranks(self._job.resolve_ranks(ranks)) if self._random.random() < 0.1 else 1
        self._open_file(file_name, ranks, timeout_s, quorum=quorum)

    def _open_named_file(self) -> None:
        """Open a file in a named group of any client. Only a group of all ranks is divided further."""
        with self._record_call("manage", path="groups"):
            names = self._interface.list_names("groups")
        if names := [name for name in names if name.startswith(self._job.run_id)]:
            name, (file_name, ranks, timeout_s) = self._random.choice(names), self._choose_file()
            self._open_file(file_name, ranks if name.endswith("-all") else "all", timeout_s, group=name)

    def _open_file(
        self, file_name: str, ranks: str, timeout_s: float, quorum: int = 1, group: str = ""
    ) -> None:
        identifier = next(self._identifiers)
        directory = f"groups/{group}" if group else f"jobs/{self._options.job}"
        selector = _format_selector(ranks, timeout_s) + f":quorum={quorum}"
        if self._options.early_share and self._random.random() < self._options.early_share:
            selector += ":stragglers=skip"
        if file_name == "status":
            selector += ":filter=sum:field=rank"
        with self._record_call(
            "open",
            errno.EHOSTUNREACH,
            *([errno.ENOENT] if group else []),
            path=f"{directory}/{selector}/{file_name}",
            selection="" if group and ranks == "all" else self._job.resolve_ranks(ranks),
            group=group or identifier,
            descriptor=identifier,
            timeout_s=timeout_s,
            quorum=quorum,
        ) as event:
            file = self._interface.open_file(event.path, os.O_RDWR if file_name == "ctl" else os.O_RDONLY)
            self._descriptors.append(Descriptor(file, event))
        if len(self._descriptors) > MAX_DESCRIPTOR_COUNT:
            with self._record_call("manage"):
                self._descriptors.pop(self._random.randrange(2, MAX_DESCRIPTOR_COUNT)).file.close()

    def _select_group(self) -> None:
        ranks = self._choose_ranks()
        name = next(self._identifiers) + ("-all" if ranks == "all" else "")
        directory, timeout_s = f"groups/{name}", self._random.choice(self._options.timeouts_s)
        with self._record_call("manage", path=directory):
            if self._named_groups:
                self._interface.rmdir(self._named_groups.pop())
            self._interface.mkdir(directory)
            self._named_groups.append(directory)
        with self._record_call(
            "select",
            errno.EHOSTUNREACH,
            path=f"jobs/{self._options.job}/{_format_selector(ranks, timeout_s)}",
            selection=self._job.resolve_ranks(ranks),
            group=name,
            timeout_s=timeout_s,
        ) as event:
            with contextlib.closing(self._interface.open_file(f"{directory}/select", os.O_RDWR)) as file:
                file.write_bytes(f"{event.path}\n".encode())
            event.end = time.monotonic()
            with contextlib.closing(self._interface.open_file(f"{directory}/members", os.O_RDONLY)) as file:
                event.members = file.read_bytes().decode().strip()

    def _run_probe(self) -> None:
        probe = Prober(self._interface, self._options, self._job, self._random).choose_probe()
        answer_errors = (errno.EHOSTUNREACH, errno.ENOENT, errno.EISDIR, errno.EIO)
        with self._record_call("probe", *answer_errors, command=probe.__name__) as event:
            probe(event)

    def _use_descriptor(self) -> None:
        if self._descriptors:
            self._run_operation(self._random.choice(self._descriptors))

    def _run_operation(self, descriptor: Descriptor) -> None:
        is_control_file = descriptor.open_event.path.endswith("/ctl")
        (self._write_command if is_control_file else self._read_result)(descriptor)

    def _record_operation(
        self, kind: str, descriptor: Descriptor
    ) -> contextlib.AbstractContextManager[Event]:
        names = ("path", "group", "descriptor", "timeout_s")
        return self._record_call(kind, **{name: getattr(descriptor.open_event, name) for name in names})

    def _read_result(self, descriptor: Descriptor) -> None:
        with self._record_operation("read", descriptor) as event:
            data = descriptor.file.read_bytes()
            event.end = time.monotonic()
            event.report = _parse_report(data)
            if event.report["filter"] == "classes":
                event.new_contents = self._encoder.encode_classes(event.report["result"])

    def _write_command(self, descriptor: Descriptor) -> None:
        with self._record_operation("write", descriptor) as event:
            if self._options.has_real_processes:
                event.command = self._random.choice(list(SIGNAL_COMMANDS.values()))
            else:
                event.command = f"mark {next(self._identifiers)}"
            try:
                descriptor.file.write_bytes(f"{event.command}\n".encode())
            except OSError as error:
                if error.errno != errno.EIO:
                    raise
                event.error = "EIO"
            return_time = time.monotonic()
            event.report = _parse_report(descriptor.file.read_bytes())
            event.end = return_time


def _format_selector(ranks: str, timeout_s: float) -> str:
    return f"@{ranks.replace('/', '%2F')}:format=json:timeout={round(timeout_s * 1000)}ms"


def _parse_report(data: bytes) -> Json:
    try:
        report: Json = json.loads(data)
    except ValueError as error:
        raise OSError(errno.EBADMSG, f"{error}, in {len(data)} bytes that start with {data[:80]!r}") from None
    return report
