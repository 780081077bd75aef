"""The latency of `events` and of `profile`."""

import argparse
import random
import time
from concurrent.futures import ThreadPoolExecutor

import tgfs
from tgfs_bench.interfaces import connect_library
from tgfs_bench.timed_client import TimedClient, summarize_latencies
from tgfs_testing import Json, WrongAnswerError

COMMANDS = [("stop", "stopped"), ("resume", "continued")]


def wait_for_events(group: tgfs.Group, kind: str, ranks: tgfs.NameSet) -> float:
    """Return the seconds from the first event, by its node's clock, until each of `ranks` has had it."""
    first_time = time.time() + 3600
    while ranks:
        result = group.read()
        return_time = time.time()
        for event in result.events:
            if event.kind != kind or not event.members <= ranks or not result.is_complete:
                raise WrongAnswerError(f"expected {kind} of {ranks}, got {event} in {result}")
            ranks -= event.members
            first_time = min(first_time, event.first_time)
    return return_time - first_time


def measure_events(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """From the stop of one random rank, and then of all, until a waiting Python client has the events."""
    generator = random.Random(arguments.seed)
    job_path = client.path.partition("/@")[0]
    with (
        connect_library(client) as reader,
        connect_library(client) as writer,
        reader.open(f"{job_path}/@all/events") as group,
        ThreadPoolExecutor(1) as executor,
    ):
        all_ranks = group.read().members.ok

        def time_commands(selection: str, ranks: tgfs.NameSet) -> list[float]:
            latencies_s = []
            for command, kind in COMMANDS:
                waiting = executor.submit(wait_for_events, group, kind, ranks)
                time.sleep(generator.uniform(0.01, 0.05))
                writer.write(f"{selection}/ctl", command)
                latencies_s.append(waiting.result())
            return latencies_s

        one_rank_s, all_ranks_s = [], []
        nodes = writer.list_directory("nodes").names
        for _ in range(arguments.samples):
            directory = f"nodes/{generator.choice(nodes)}/{job_path}"
            rank = generator.choice(writer.list_directory(directory).names)
            one_rank_s += time_commands(f"{directory}/@{rank}", tgfs.NameSet(rank))
        for _ in range(3):
            all_ranks_s += time_commands(f"{job_path}/@all", all_ranks)
    return {"one_rank": summarize_latencies(one_rank_s), "all_ranks": summarize_latencies(all_ranks_s)}


def measure_profile(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """The read that ends a profile, in which each simulated rank has one second."""
    path = f"{client.path.partition('/@')[0]}/@all/profile"
    latencies_s = []
    with connect_library(client) as library, library.open(path, filter="profile", timeout="30s") as group:
        for _ in range(arguments.samples):
            start = time.perf_counter()
            result = group.read()
            latencies_s.append(time.perf_counter() - start)
            if result.data["sum_us"] != result.member_count * 10**6:
                raise WrongAnswerError(f"sum_us is {result.data['sum_us']} in {result}")
    return {"read": summarize_latencies(latencies_s)}
