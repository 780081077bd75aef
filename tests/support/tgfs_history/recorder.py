"""Runs the clients, each in its own process so that none delays another's time measurements."""

import contextlib
import gzip
import json
import multiprocessing
import random
import secrets
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from tgfs_history.client import Client
from tgfs_history.events import STALLS_FILE_NAME
from tgfs_history.interfaces import LibraryInterface
from tgfs_history.options import Job, RecorderOptions
from tgfs_history.rank_sets import count_ranks
from tgfs_history.stall_monitor import StallMonitor
from tgfs_history.stop_client import StopClient
from tgfs_testing import Json, wait_until

ClientType = type[Client] | type[StopClient]


def read_rank_sum(options: RecorderOptions) -> Json:
    path = f"jobs/{options.job}/@all:format=json:filter=sum:field=rank/status"
    with LibraryInterface(options.session) as session:
        report: Json = json.loads(session.read_bytes(path))
    return report


def _describe_job(options: RecorderOptions) -> Job:
    report = read_rank_sum(options)
    rank_count = report["member_count"] + count_ranks(report["missing_members"])
    generator = random.Random(options.seed)
    bounds = [sorted(generator.choices(range(rank_count), k=2)) for _ in range(4)]
    first, last = bounds.pop()
    selections = [
        f"{first}-{min(last, first + 200)}/3",
        str(last),
        *(f"{low}-{high}" for low, high in bounds),
    ]
    return Job(f"h{secrets.token_hex(2)}", rank_count, selections)


def _run_client(client_type: ClientType, index: int, options: RecorderOptions, job: Job, path: Path) -> None:
    with gzip.open(path, "xt", compresslevel=3) as output:
        client_type(index, options, job, output).run_until(time.monotonic() + options.duration_s)


@contextlib.contextmanager
def run_clients(options: RecorderOptions, client_type: ClientType = Client) -> Iterator[Callable[[], bool]]:
    """Start the clients, yield a function that says whether any still runs, and wait for them."""
    job = _describe_job(options)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    monitor = StallMonitor(options.session)
    with (
        ProcessPoolExecutor(options.client_count, multiprocessing.get_context("spawn")) as executor,
        monitor.run_in_background(),
    ):
        paths = [
            options.output_directory / f"client{index}.jsonl.gz" for index in range(options.client_count)
        ]
        clients = [
            executor.submit(_run_client, client_type, index, options, job, path)
            for index, path in enumerate(paths)
        ]
        wait_until(lambda: all(path.exists() for path in paths), "the start of every client")
        yield lambda: not all(client.done() for client in clients)
        for client in clients:
            client.result()
    stalls = [vars(stall) for stall in monitor.stalls]
    (options.output_directory / STALLS_FILE_NAME).write_text(json.dumps(stalls))
