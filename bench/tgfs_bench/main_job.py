"""The main job: read the merged stacks of all ranks, and stop and resume them."""

import argparse
import json
import re
import statistics
import subprocess

import psutil

from tgfs_bench.timed_client import TimedClient, summarize_latencies
from tgfs_testing import BUILD_DIRECTORY, Json


def measure_floor(arguments: argparse.Namespace, workload: Json) -> Json:
    node_count = workload["node_count"]
    command = [
        str(BUILD_DIRECTORY / "bench/tgfs_floor"),
        f"--nodes={node_count}",
        f"--ranks-per-node={workload['jobs'][0]['rank_count'] // node_count}",
        f"--rounds={arguments.samples}",
        *([f"--fan-out={arguments.fan_out}"] if arguments.fan_out else []),
    ]
    return dict(json.loads(subprocess.check_output(command)))


def count_received_bytes(socket_filter: str) -> int:
    """Return the bytes received, including TLS framing, on the sockets that `ss` selects."""
    output = subprocess.check_output(["ss", "--tcp", "--info", "--numeric", socket_filter], text=True)
    return sum(map(int, re.findall(r"bytes_received:(\d+)", output)))


def measure_front_end_bytes(client: TimedClient) -> int:
    connections = psutil.Process(client.cluster.get_daemons("front_end")[0].pid).connections("tcp")
    socket_filter = " or ".join(
        f"( sport = {connection.laddr.port} and dport = {connection.raddr.port} )"
        for connection in connections
        if connection.raddr
    )
    byte_counts = []
    for _ in range(3):
        client.step()
        initial_count = count_received_bytes(socket_filter)
        client.time_read()
        byte_counts.append(count_received_bytes(socket_filter) - initial_count)
    return statistics.median_low(byte_counts)


def measure_main_job(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """Launch to first answer, read, open plus read, stop, resume, and bytes into the front end for a read."""
    figures: Json = {
        **client.launch_figures,
        "read": client.sample_reads(arguments.samples),
        "open_read": client.sample_reads(arguments.samples, includes_open=True),
    }
    write_latencies_s = [client.time_write(command) for command in ["stop", "resume"] * arguments.samples]
    figures["stop"] = summarize_latencies(write_latencies_s[0::2])
    figures["resume"] = summarize_latencies(write_latencies_s[1::2])
    figures["front_end_bytes"] = measure_front_end_bytes(client)
    return figures
