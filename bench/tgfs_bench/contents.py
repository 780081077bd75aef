"""The cost of moving contents to the front end."""

import argparse
import json
import random
import time
from collections.abc import Callable

import psutil

from tgfs_bench.resources import group_daemons_by_role, read_kilobytes
from tgfs_bench.timed_client import TimedClient, summarize_latencies
from tgfs_testing import Json, parse_rank_set
from tgfs_testing.model import check_equal

CONTENT_BYTES = 4096


def add_traffic_figure(sample_reads: Callable[[int], Json], sample_count: int) -> Json:
    """Return the figures of `sample_reads`, and this machine's loopback traffic for each sample."""
    initial_count = psutil.net_io_counters(pernic=True)["lo"].bytes_sent
    figures = sample_reads(sample_count)
    byte_count = psutil.net_io_counters(pernic=True)["lo"].bytes_sent - initial_count
    return figures | {"loopback_mb": round(byte_count / sample_count / 1e6, 1)}


def measure_stack_transfer(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """The first and later reads of stacks, their loopback traffic, and each role's largest heap."""
    figures = client.launch_figures | {"read": add_traffic_figure(client.sample_reads, arguments.samples)}
    for role, daemons in group_daemons_by_role(client).items():
        figures[f"{role}_heap_kb"] = max(read_kilobytes(daemon, "status", "RssAnon") for daemon in daemons)
    return figures


def measure_changing_files(client: TimedClient, arguments: argparse.Namespace, class_count: int) -> Json:
    cluster, generator = client.cluster, random.Random(arguments.seed)
    node_count, file_name = cluster.workload["node_count"], f"changing{class_count}"
    paths = [cluster.directory / f"sim{index}" / file_name for index in range(node_count)]
    for index, path in enumerate(paths):
        path.parent.mkdir(exist_ok=True)
        if index < class_count:
            path.touch()
        else:
            path.hardlink_to(paths[index % class_count])
    group_file = cluster.open_group(f"nodes/@all:format=json:filter=classes/files/bench/{file_name}")

    def time_read() -> float:
        expected = {}
        for index, path in enumerate(paths[:class_count]):
            content = generator.randbytes(CONTENT_BYTES // 2).hex()
            with path.open("r+") as file:  # Truncation would make the file system flush at each close.
                file.write(content)
            expected[content] = set(range(index, node_count, class_count))
        start = time.perf_counter()
        data = group_file.read_bytes()
        elapsed_s = time.perf_counter() - start
        classes = json.loads(data)["result"]
        actual = {entry["content"]: parse_rank_set(entry["members"].strip("sim[]")) for entry in classes}
        check_equal("the nodes of each content", actual, expected)
        return elapsed_s

    return add_traffic_figure(
        lambda count: summarize_latencies([time_read() for _ in range(count)]), arguments.samples
    )


def measure_changing_contents(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """Reads of one 4 KB file a node that is new at each read: --stacks distinct ones, then all distinct."""
    node_count = client.cluster.workload["node_count"]
    class_counts = sorted({min(arguments.stacks, node_count), node_count})
    return {f"{count}_classes": measure_changing_files(client, arguments, count) for count in class_counts}
