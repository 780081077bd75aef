"""The options that describe a benchmark's cluster."""

import argparse
import contextlib
import json
import shlex
from collections.abc import Iterator
from pathlib import Path

from tgfs_bench.load import generate_jobs
from tgfs_bench.timed_client import TimedClient
from tgfs_testing import TGFS_PROGRAM, Json, SimulatedCluster, generate_workload
from tgfs_testing.filter_cases import FILTER_CASES
from tgfs_testing.workload import LAYOUTS, PLACEMENTS


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.formatter_class = argparse.ArgumentDefaultsHelpFormatter
    add = parser.add_argument
    add("--nodes", type=int, nargs="+", default=[1024], help="node counts; each gives one line of output")
    add("--ranks-per-node", type=int, default=32, help="for each job")
    add("--layout", choices=LAYOUTS, default="scattered", help="distribution of stacks over ranks")
    add("--placement", choices=PLACEMENTS, default="block", help="distribution of ranks over nodes")
    add("--jobs", type=int, default=1, help="job count; the first job is measured")
    add("--stacks", type=int, default=40, help="distinct stacks of each job")
    add("--seed", type=int, default=1, help="for the workload and the faults")
    add("--workload", type=Path, help="a workload file, instead of the options above")
    add("--filter", choices=FILTER_CASES, default="classes", help="of each read")
    add("--where", action="store_true", help="for `clients`: select half of the ranks by a field")
    add("--samples", type=int, default=200, help="operations for each figure")
    add("--faults", type=int, default=5, help="faults for each figure")
    add("--fan-out", type=int, help="for `tgfs up`")
    add("--up-arguments", type=shlex.split, default=[], help="further arguments of `tgfs up`")
    add("--floor", action="store_true", help="first measure the lower bound on this machine")
    add("--tgfs", type=Path, default=TGFS_PROGRAM, help="the program to measure")
    add("--session", type=Path, help="use this running session, which must have the same workload")
    add("--mount", type=Path, help="the mount point of --session")


def load_workload(arguments: argparse.Namespace, node_count: int) -> Json:
    if arguments.workload:
        return dict(json.loads(arguments.workload.read_bytes()))
    if arguments.benchmark == "jobs":
        return generate_jobs(node_count, arguments.ranks_per_node)
    workload = generate_workload(
        node_count,
        arguments.ranks_per_node,
        job_count=arguments.jobs,
        seed=arguments.seed,
        stack_count=arguments.stacks,
        layout=arguments.layout,
        placement=arguments.placement,
        has_distinct_stacks=arguments.benchmark == "overflow",
    )
    if arguments.benchmark == "mixed-load":
        workload["jobs"].append(generate_jobs(node_count, arguments.ranks_per_node)["jobs"][1])
    return workload


@contextlib.contextmanager
def start_cluster(arguments: argparse.Namespace, workload: Json) -> Iterator[TimedClient]:
    cluster = SimulatedCluster(workload, arguments.tgfs.resolve(), arguments.session, arguments.mount)
    with contextlib.closing(cluster):
        client = TimedClient(cluster, arguments.filter)
        if arguments.benchmark == "overflow":
            client.absent_ranks = None
        if arguments.session:
            client.synchronize_model()
        else:
            fan_out = ["--fan-out", arguments.fan_out] if arguments.fan_out else []
            export = ["--export", f"bench={cluster.directory}/{{node}}:rw"]  # For the `tools` benchmark.
            client.launch_cluster(*fan_out, *export, *arguments.up_arguments)
        yield client
