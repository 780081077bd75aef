"""A recording of clients that stop, resume and read real ranks on this host, without faults."""

import contextlib
import dataclasses
import gzip
import shutil
import time

import psutil

from tgfs_history.events import Event
from tgfs_history.options import RecorderOptions
from tgfs_history.probes import format_ranks
from tgfs_history.recorder import run_clients
from tgfs_history.stop_client import (
    EXTERNALLY_STOPPED_RANKS,
    RANKS_PER_CLIENT,
    UNOWNED_RANK_COUNT,
    StopClient,
)
from tgfs_testing import Session, wait_until
from tgfs_testing.processes import STACK_TARGET_PROGRAM, run_target


def record_stop_scenario(options: RecorderOptions) -> None:
    with contextlib.ExitStack() as stack:
        session = stack.enter_context(contextlib.closing(Session()))
        job = session.directory.name
        processes = [
            stack.enter_context(
                run_target(STACK_TARGET_PROGRAM, ("spin", "sleep")[rank % 2], job=job, rank=rank)
            )
            for rank in range(UNOWNED_RANK_COUNT + RANKS_PER_CLIENT * options.client_count)
        ]

        def wait_for_stopped_ranks() -> list[int]:
            """A rank that a read has woken needs a CPU to return to its stop."""

            def list_stopped_ranks() -> list[int]:
                return [
                    rank
                    for rank, process in enumerate(processes)
                    if process.status() == psutil.STATUS_STOPPED
                ]

            with contextlib.suppress(TimeoutError):  # The checker reports it.
                wait_until(lambda: set(EXTERNALLY_STOPPED_RANKS) <= set(list_stopped_ranks()), "the stops")
            return list_stopped_ranks()

        for rank in EXTERNALLY_STOPPED_RANKS:
            processes[rank].suspend()
        wait_for_stopped_ranks()
        session.start(mount=False)
        stack.callback(shutil.copytree, session.session_directory / "logs", options.output_directory / "logs")
        with run_clients(
            dataclasses.replace(options, session=session.session_directory, job=job), StopClient
        ):
            pass
        session.run("down")
        event = Event("down", 0, start=time.monotonic(), members=format_ranks(wait_for_stopped_ranks()))
        with gzip.open(options.output_directory / "client0.jsonl.gz", "at") as output:
            print(event.format_json(), file=output)
