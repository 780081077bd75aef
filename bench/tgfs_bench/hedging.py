"""The cost and the benefit of the hedge delay."""

import argparse
import json
import subprocess

from tgfs_bench.faults import sample_relay_faults
from tgfs_bench.interference import measure_busy_cores
from tgfs_bench.timed_client import TimedClient
from tgfs_testing import Json


def read_hedge_counters(client: TimedClient) -> dict[str, int]:
    """Only the front end reports its hedges. Those of relays show as new TCP connections on this machine."""
    counters = json.loads(client.cluster.run("status", "--format", "json").stdout)["counters"]
    output = subprocess.check_output(["nstat", "--ignore", "--noupdate", "--json", "TcpActiveOpens"])
    return {
        "front_end_hedges": counters["front_end_hedges"],
        "new_connections": json.loads(output)["kernel"]["TcpActiveOpens"],
    }


def measure_hedging(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """Reads and needless hedges when healthy and with busy cores, then reads with a paused relay."""
    figures = {}
    for name in ("healthy", "busy"):
        initial_counters = read_hedge_counters(client)
        if name == "busy":
            figures[name] = measure_busy_cores(client, arguments)["read"]
        else:
            figures[name] = client.sample_reads(arguments.samples)
        for key, count in read_hedge_counters(client).items():
            figures[name][key] = count - initial_counters[key]
    return figures | sample_relay_faults(client, arguments, ["pause"], figures["healthy"]["p50_ms"])
