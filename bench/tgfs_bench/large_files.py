"""Transfers of a large file, against a local copy and against the busiest link of the tree."""

import argparse
import contextlib
import filecmp
import os
import time
from collections.abc import Callable
from pathlib import Path

from tgfs_bench.bridged_hosts import BridgedHosts
from tgfs_bench.file_tools import SLOW_SAMPLE_COUNT, sample_alternately, time_command
from tgfs_bench.timed_client import TimedClient
from tgfs_testing import Json, SimulatedCluster
from tgfs_testing.exports import NodeDirectories
from tgfs_testing.model import check_equal

LARGE_FILE_MIB = 200


def check_copies(source: Path, copies: list[Path]) -> None:
    """Also remove the copies, so that no later sample can pass with them."""
    check_equal(
        "the wrong copies", [path for path in copies if not filecmp.cmp(source, path, shallow=False)], []
    )
    for path in copies:
        path.unlink()


def measure_large_file(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """A file of 200 MiB to and from one node, against a local `dd`."""
    cluster = client.cluster
    directory = NodeDirectories(cluster.directory, 1).paths[0]
    source, local_copy, remote_copy = directory / "source", cluster.directory / "copy", directory / "copy"
    mount_directory = cluster.mount / "nodes/sim0/files/bench"

    def make_timer(copy: Path, *command: object) -> Callable[[], float]:
        def time_copy() -> float:
            source.write_bytes(os.urandom(LARGE_FILE_MIB << 20))  # No cache has it.
            elapsed_s = time_command(cluster, list(map(str, command)), [])
            check_copies(source, [copy])
            return elapsed_s

        return time_copy

    dd = ["dd", "bs=1M", "status=none"]
    timers = {
        "local_dd": make_timer(local_copy, *dd, f"if={source}", f"of={local_copy}"),
        "read_on_mount": make_timer(local_copy, *dd, f"if={mount_directory}/source", f"of={local_copy}"),
        "write_on_mount": make_timer(remote_copy, *dd, f"if={source}", f"of={mount_directory}/copy"),
        "cp": make_timer(remote_copy, "tgfs", "cp", "-w", "sim0", source, "bench/copy"),
    }
    return sample_alternately(timers, min(arguments.samples, SLOW_SAMPLE_COUNT))


def add_broadcast_options(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(nodes=[64], ranks_per_node=1, fan_out=8, samples=SLOW_SAMPLE_COUNT)
    parser.add_argument("--mib", type=int, default=LARGE_FILE_MIB, help="the size of the file")
    parser.add_argument("--mbit", type=int, default=500, help="what each host can send in a second")


def measure_broadcast(arguments: argparse.Namespace, workload: Json) -> Json:
    """`tgfs cp` to hosts in network namespaces, against the time of its busiest link. Needs root."""
    samples = []
    with contextlib.closing(SimulatedCluster(workload, arguments.tgfs.resolve())) as cluster:
        directories = NodeDirectories(cluster.directory, workload["node_count"])
        hosts = BridgedHosts(cluster, workload["node_count"], arguments.fan_out)
        hosts.limit_bandwidth(arguments.mbit)
        hosts.start_session("--export", f"bench={directories.template}:rw")
        source = cluster.directory / "source"
        for _ in range(arguments.samples):
            source.write_bytes(os.urandom(arguments.mib << 20))
            initial_counts = hosts.count_sent_bytes()
            start = time.perf_counter()
            cluster.run("cp", source, "bench/copy")
            elapsed_s = time.perf_counter() - start
            max_bytes = max(
                end - start for start, end in zip(initial_counts, hosts.count_sent_bytes(), strict=True)
            )
            # Headers and repeated bytes do not lower the ratio.
            copy_count = min(max_bytes // (arguments.mib << 20), arguments.fan_out)
            link_s = copy_count * (arguments.mib << 20) * 8 / (arguments.mbit * 1e6)
            samples.append(
                {
                    "seconds": round(elapsed_s, 2),
                    "link_seconds": round(link_s, 2),
                    "ratio": round(elapsed_s / link_s, 2),
                    "busiest_link_copies": round(max_bytes / (arguments.mib << 20), 2),
                }
            )
            check_copies(source, [path / "copy" for path in directories.paths])
    return {"broadcasts": samples}
