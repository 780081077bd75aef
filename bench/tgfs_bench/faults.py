"""Reads while relays and nodes fail."""

import argparse
import random
import threading
from collections import defaultdict
from collections.abc import Callable

from tgfs_bench.timed_client import TimedClient, summarize_latencies
from tgfs_testing import Daemon, Json, Session


def group_relays_by_level(session: Session) -> dict[int, list[Daemon]]:
    """Return the relays that have nodes below them. The children of the front end are at level 1."""
    topology = session.get_topology()
    relays_by_level = defaultdict(list)
    for name in sorted({node.parent or "" for node in topology.values() if node.role == "node"}):
        path: list[Daemon] = []
        while (daemon := topology[name]).parent:
            path.insert(0, daemon)
            name = daemon.parent
        for level, relay in enumerate(path, start=1):
            relays_by_level[level].append(relay)
    return relays_by_level


def time_read_with_fault(
    client: TimedClient, inject_fault: Callable[[Daemon], None], relay: Daemon, delay_s: float
) -> float:
    client.step()
    timer = threading.Timer(delay_s, inject_fault, [relay])
    timer.start()
    try:
        return client.time_read()
    finally:
        timer.join()


def sample_relay_faults(
    client: TimedClient, arguments: argparse.Namespace, fault_names: list[str], healthy_ms: float
) -> Json:
    cluster, generator = client.cluster, random.Random(arguments.seed)
    figures = {}
    max_delay_s = healthy_ms / 1000 / 3
    faults = {
        "kill": (cluster.kill_daemons, cluster.start_daemons),
        "pause": (cluster.pause_daemons, cluster.resume_daemons),
    }
    for level in sorted(group_relays_by_level(cluster)):
        for name in fault_names:
            inject_fault, end_fault = faults[name]
            latencies_s = []
            for _ in range(arguments.faults):
                relay = generator.choice(group_relays_by_level(cluster)[level])
                delay_s = generator.uniform(0, max_delay_s)
                latencies_s.append(time_read_with_fault(client, inject_fault, relay, delay_s))
                end_fault(relay)
                cluster.wait_until_healthy()
            figures[f"{name}_level_{level}"] = summarize_latencies(latencies_s)
    return figures


def measure_relay_faults(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """A read during which a relay is killed or paused, at each level. Every read must be complete."""
    healthy = client.sample_reads(arguments.samples)
    return {"healthy": healthy} | sample_relay_faults(client, arguments, ["kill", "pause"], healthy["p50_ms"])


def measure_hung_nodes(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """The first and later reads while one node, and then one node in a hundred, is paused."""
    cluster, nodes = client.cluster, client.cluster.get_daemons("node")

    def sample_reads() -> Json:  # Without `step`, whose outcome at a paused node is unknown.
        return summarize_latencies([client.time_read() for _ in range(arguments.samples)])

    figures = {"healthy": sample_reads()}
    for name, hung_count in (("one_node", 1), ("one_percent", max(1, len(nodes) // 100))):
        hung_nodes = random.Random(arguments.seed).sample(nodes, hung_count)
        client.step()
        client.absent_ranks = client.model.get_node_ranks(*(node.name for node in hung_nodes))
        cluster.pause_daemons(*hung_nodes)
        figures[name] = {"first_read_ms": round(client.time_read() * 1000), **sample_reads()}
        figures[name]["p50_over_healthy"] = round(figures[name]["p50_ms"] / figures["healthy"]["p50_ms"], 2)
        cluster.resume_daemons()
        cluster.wait_until_healthy()
    return figures
