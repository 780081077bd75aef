"""Operations on all ranks of a healthy cluster."""

import argparse
import json
import re
import statistics
import subprocess
import time

import psutil

from tgfs_bench.timed_client import TimedClient, summarize_latencies
from tgfs_testing import BUILD_DIRECTORY, Json
from tgfs_testing.filter_cases import FILTER_CASES
from tgfs_testing.model import check_equal, check_ranks
from tgfs_testing.ranges import to_array


def run_floor(arguments: argparse.Namespace, workload: Json, *options: str) -> Json:
    node_count = workload["node_count"]
    command = [
        str(BUILD_DIRECTORY / "bench/tgfs_floor"),
        f"--nodes={node_count}",
        f"--ranks-per-node={workload['jobs'][0]['rank_count'] // node_count}",
        f"--rounds={arguments.samples}",
        *([f"--fan-out={arguments.fan_out}"] if arguments.fan_out else []),
        *options,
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


def get_launch_figures(client: TimedClient, _: argparse.Namespace) -> Json:
    """Only the time from launch to the first answer."""
    return client.launch_figures


def measure_filters(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """A read with each built-in filter, and the size of its result."""
    figures = {}
    for name in FILTER_CASES:
        filter_client = TimedClient(client.cluster, name)
        figures[name] = filter_client.sample_reads(arguments.samples)
        figures[name]["result_bytes"] = len(filter_client.data_file.read_bytes())
    return figures


def measure_listing(client: TimedClient, _: argparse.Namespace) -> Json:
    """`ls` and `ls -l` of the job's directory."""
    figures = {}
    for key, option, header_line_count in (("ls_s", "-1", 0), ("ls_l_s", "-l", 1)):
        start = time.perf_counter()
        output = subprocess.check_output(["ls", option, client.cluster.mount / "jobs" / client.model.name])
        figures[key] = round(time.perf_counter() - start, 2)
        ranks = to_array(int(line.split()[-1]) for line in output.splitlines()[header_line_count:])
        check_ranks(f"ls {option}", ranks, client.model.ranks)
    return figures


def measure_long_selector(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """The open of a named group from the ranks of the largest class, against one from `@all`."""
    ranks = client.cluster.read_job_file("stack")["result"][0]["members"]
    cases = {"all": ("all", f"0-{client.model.rank_count - 1}"), "class": (ranks, ranks)}
    group = client.cluster.mount / "groups/bench"
    latencies_s: dict[str, list[float]] = {name: [] for name in cases}
    for name, (selector, expected_members) in list(cases.items()) * arguments.samples:
        group.mkdir()
        start = time.perf_counter()
        (group / "select").write_text(f"jobs/{client.model.name}/@{selector}\n")
        latencies_s[name].append(time.perf_counter() - start)
        check_equal("the members", (group / "members").read_text().strip(), expected_members)
        group.rmdir()
    figures = {name: summarize_latencies(values) for name, values in latencies_s.items()}
    return {"selector_bytes": len(ranks), **figures}
