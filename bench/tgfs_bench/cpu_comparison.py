"""The CPU time of two builds, measured side by side, so that other load affects both alike."""

import argparse
import collections
import contextlib
import statistics
from pathlib import Path

from tgfs_bench import cluster_options
from tgfs_bench.resources import group_daemons_by_role, read_cpu_seconds
from tgfs_testing import Json


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--baseline", type=Path, required=True, help="the other `tgfs` program")
    parser.add_argument(
        "--clusters", type=int, default=3, help="of each build, since their memory layouts differ"
    )


def compare_cpu_time(arguments: argparse.Namespace, workload: Json) -> Json:
    """The CPU time of an open plus read in us a node, for clusters of two builds that take turns."""
    programs = {"baseline": arguments.baseline, "tgfs": arguments.tgfs}
    with contextlib.ExitStack() as stack:
        clusters = []
        for name, program in list(programs.items()) * arguments.clusters:
            own_arguments = argparse.Namespace(**{**vars(arguments), "tgfs": program})
            client = stack.enter_context(cluster_options.start_cluster(own_arguments, workload))
            clusters.append((name, client, group_daemons_by_role(client)))

        def read_cpu_times() -> dict[tuple[int, str], float]:
            return {
                (index, role): sum(map(read_cpu_seconds, daemons))
                for index, (_, _, roles) in enumerate(clusters)
                for role, daemons in roles.items()
            }

        # The checks follow, because their pauses would add heartbeats.
        results: list[set[bytes]] = [set() for _ in clusters]
        initial_times = read_cpu_times()
        for _ in range(arguments.samples):
            for (_, client, _), contents in zip(clusters, results, strict=True):
                contents.add((client.cluster.mount / client.path).read_bytes())
        final_times = read_cpu_times()
        for (_, client, _), contents in zip(clusters, results, strict=True):
            for content in contents:
                client.check_result(content)
    times_us = collections.defaultdict(list)
    for (index, role), seconds in final_times.items():
        time_us = (seconds - initial_times[index, role]) * 1e6 / arguments.samples / workload["node_count"]
        times_us[f"{clusters[index][0]}_{role}_us"].append(round(time_us, 1))
    return {
        key: {"mean": round(statistics.mean(values), 1), "clusters": values}
        for key, values in times_us.items()
    }
