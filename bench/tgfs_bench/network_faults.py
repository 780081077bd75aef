"""Reads while the network loses packets or hosts."""

import argparse
import contextlib
import json
import math
import random
import re
import sys
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from tgfs_bench.bridged_hosts import MAX_HOST_COUNT, BridgedHosts
from tgfs_bench.timed_client import summarize_latencies
from tgfs_testing import GroupFile, Json, SimulatedCluster, expand_names
from tgfs_testing.ranges import expand_ranges

# The percentages are defaults.
FAULTS = {"none": 0, "loss": 1, "blocked_udp": 0, "top_relay_host": 0, "lost_hosts": 10, "hung_nodes": 0.1}
# Each host sends this many thousand packets a second to others, and queues the rest.
FAULTS["packet_rate"] = 5
# No fault: the reads have the option stragglers=skip.
FAULTS["early"] = 0
# Longer than a delayed acknowledgment, as the pause between a user's reads is.
MEAN_PAUSE_S = 0.06
# Results that differ only in it need one check.
OPERATION_NUMBER = re.compile(rb'"operation": ?\d+')


def parse_condition(text: str) -> list[tuple[str, float]]:
    faults = []
    for name, _, value in (item.partition("=") for item in text.split("+")):
        if name not in FAULTS:
            raise argparse.ArgumentTypeError(f"unknown fault {name!r}, expected one of {', '.join(FAULTS)}")
        faults.append((name, float(value or FAULTS[name])))
    return faults


def check_condition(text: str) -> str:
    parse_condition(text)
    return text


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--hosts", type=int, choices=range(1, MAX_HOST_COUNT + 1), default=20, metavar="N", help="host count")
    add("--shift-levels", action="store_true", help="put each daemon on another host than its parent")
    add(
        "--rounds",
        type=int,
        default=3,
        help="the conditions take turns, and share --samples among the rounds",
    )
    add(
        "--conditions",
        type=check_condition,
        nargs="+",
        default=["none", "loss=0.1", "loss=1", "loss=5"],
        metavar="FAULT[=PERCENT][+...]",
        help=f"a FAULT is one of {', '.join(FAULTS)}",
    )


@contextlib.contextmanager
def inject_fault(
    hosts: BridgedHosts, name: str, percent: float, generator: random.Random
) -> Iterator[list[str]]:
    """Yield the daemons that the fault makes unreachable."""
    if name == "loss":
        match = f"meta l4proto {{ tcp, udp }} numgen random mod 100000 < {round(percent * 1000)}"
        with hosts.drop_packets(name, match):
            yield []
    elif name == "packet_rate":
        with hosts.limit_packet_rate(round(percent * 1000)):
            yield []
    elif name == "blocked_udp":
        with hosts.drop_packets(name, "meta l4proto udp"):
            yield []
    elif name in ("top_relay_host", "lost_hosts"):
        count = math.ceil(len(hosts.names_by_host) * percent / 100)
        lost_hosts = generator.sample(sorted(hosts.names_by_host), count) if name == "lost_hosts" else [1]
        with hosts.disconnect_hosts(lost_hosts):
            yield [daemon for host in lost_hosts for daemon in hosts.names_by_host[host]]
    elif name == "hung_nodes":
        nodes = hosts.cluster.get_daemons("node")
        hung_nodes = generator.sample(nodes, math.ceil(len(nodes) * percent / 100))
        hosts.cluster.pause_daemons(*hung_nodes)
        yield [node.name for node in hung_nodes]
        hosts.cluster.resume_daemons()
    else:
        yield []


@dataclass
class Samples:
    latencies_s: list[float] = field(default_factory=list)
    first_latencies_s: list[float] = field(default_factory=list)  # Of the first read of each round.
    later_latencies_s: list[float] = field(default_factory=list)
    packet_counts: Counter[str] = field(default_factory=Counter)
    incomplete_read_count: int = 0  # Reads that lack a healthy rank.

    def summarize(self) -> Json:
        return {
            **summarize_latencies(self.latencies_s),
            "first_ms": sorted(round(latency * 1000) for latency in self.first_latencies_s),
            "later_p99_ms": summarize_latencies(self.later_latencies_s or [0])["p99_ms"],
            "missed_healthy": self.incomplete_read_count,
            **{name: count // len(self.latencies_s) for name, count in self.packet_counts.items()},
        }


def sample_reads(
    hosts: BridgedHosts, count: int, faulty_daemons: list[str], samples: Samples, is_early: bool = False
) -> None:
    cluster, model = hosts.cluster, hosts.cluster.model
    path = cluster.mount / cluster.get_job_path("stack", **({"stragglers": "skip"} if is_early else {}))
    results: Counter[bytes] = Counter()
    samples.packet_counts.subtract(hosts.count_sent_packets())
    for _ in range(count):
        start = time.perf_counter()
        with GroupFile(path) as data_file:
            data = data_file.read_bytes()
            samples.latencies_s.append(time.perf_counter() - start)
        results[OPERATION_NUMBER.sub(b'"operation": 0', data, count=1)] += 1
        time.sleep(random.uniform(0, 2 * MEAN_PAUSE_S))
    samples.packet_counts.update(hosts.count_sent_packets())
    samples.first_latencies_s.append(samples.latencies_s[-count])
    samples.later_latencies_s += samples.latencies_s[-count:][1:]
    faulty_ranks = model.get_node_ranks(*(name for name in faulty_daemons if name.startswith("sim")))
    for data, read_count in results.items():
        report = json.loads(data)
        model.check_stacks(report, missing=expand_ranges(report["missing_members"]), absent=None)
        if len(faulty_ranks.union(expand_ranges(report["members"]["ok"]).tolist())) < model.rank_count:
            samples.incomplete_read_count += read_count
            causes = [(set(expand_names(item["nodes"])), item["error"]) for item in report["errors"]]
            absent = {name: cause for names, cause in causes for name in names.difference(faulty_daemons)}
            print(f"healthy nodes are absent: {absent}", file=sys.stderr)


def measure_network_faults(arguments: argparse.Namespace, workload: Json) -> Json:
    """Open plus read on hosts in network namespaces, under packet loss and lost hosts. Needs root."""
    generator = random.Random(arguments.seed)
    samples = {condition: Samples() for condition in arguments.conditions}
    with contextlib.closing(SimulatedCluster(workload, arguments.tgfs.resolve())) as cluster:
        hosts = BridgedHosts(cluster, arguments.hosts, level_shift=int(arguments.shift_levels))
        hosts.start_session()
        for condition in arguments.conditions * arguments.rounds:
            cluster.wait_until_healthy()
            sample_reads(hosts, 5, [], Samples())
            with contextlib.ExitStack() as faults:
                faulty_daemons = []
                for name, percent in parse_condition(condition):
                    faulty_daemons += faults.enter_context(inject_fault(hosts, name, percent, generator))
                read_count = math.ceil(arguments.samples / arguments.rounds)
                sample_reads(
                    hosts, read_count, faulty_daemons, samples[condition], is_early="early" in condition
                )
    return {condition: condition_samples.summarize() for condition, condition_samples in samples.items()}
