"""Reads that compete with other work."""

import argparse
import contextlib
import json
import multiprocessing
import os
import time
from collections.abc import Callable, Iterator

import psutil

from tgfs_bench.timed_client import TimedClient, summarize_latencies
from tgfs_testing import Json

SMALL_GROUP_SIZE = 32


@contextlib.contextmanager
def repeat_in_processes(action: Callable[[], object], process_count: int) -> Iterator[None]:
    """Call `action` in a loop in forked processes while the context is active."""
    context = multiprocessing.get_context("fork")
    stop_event = context.Event()

    def repeat_action() -> None:
        while not stop_event.is_set():
            action()

    processes = [context.Process(target=repeat_action) for _ in range(process_count)]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        stop_event.set()
        for process in processes:
            process.join()
    if any(process.exitcode for process in processes):
        raise RuntimeError("a background process failed")


def measure_busy_cores(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """Reads while a process spins on every core. Every read must be complete."""
    with repeat_in_processes(lambda: sum(range(1_000_000)), len(os.sched_getaffinity(0))):
        return {"read": client.sample_reads(arguments.samples)}


def count_reached_nodes(client: TimedClient, read_group: Callable[[], object]) -> int:
    """Return how many node servers wake up for `read_group`, judging by their context switches."""
    read_count = 1000
    processes = [psutil.Process(node.pid) for node in client.cluster.get_daemons("node")]
    initial_counts = [sum(process.num_ctx_switches()) for process in processes]
    for _ in range(read_count):
        read_group()
    return sum(
        sum(process.num_ctx_switches()) - initial_count > read_count / 2
        for process, initial_count in zip(processes, initial_counts, strict=True)
    )


def measure_small_read(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """A read of 32 members, alone and while another process reads all members in a loop."""
    small_file = client.cluster.open_job_file("stack", f"0-{SMALL_GROUP_SIZE - 1}")
    figures: Json = {"full_read": client.sample_reads(arguments.samples)}

    def time_small_read() -> float:
        # Back-to-back reads would mostly sample the moments at which the front end is idle.
        time.sleep(figures["full_read"]["p50_ms"] / 1000 / 3)
        start = time.perf_counter()
        data = small_file.read_bytes()
        elapsed_s = time.perf_counter() - start
        client.model.check_stacks(json.loads(data), selected=range(SMALL_GROUP_SIZE))
        return elapsed_s

    figures["alone"] = summarize_latencies([time_small_read() for _ in range(arguments.samples)])
    with repeat_in_processes(client.data_file.read_bytes, 1):
        figures["concurrent"] = summarize_latencies([time_small_read() for _ in range(arguments.samples)])
    if not arguments.session:
        figures["reached_nodes"] = count_reached_nodes(client, small_file.read_bytes)
    return figures
