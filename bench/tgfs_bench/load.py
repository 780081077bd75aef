"""Reads of many clients, of one among many jobs, and beside a copy."""

import argparse
import itertools
import json
import multiprocessing
import os
import random
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from tgfs_bench.interference import repeat_in_processes
from tgfs_bench.timed_client import TimedClient, summarize_latencies
from tgfs_testing import GroupFile, JobModel, Json, generate_workload
from tgfs_testing.exports import NodeDirectories
from tgfs_testing.filter_cases import FIELD, FILTER_CASES

JOB_COUNT = 1000
JOB_NODE_COUNT = 2
JOB_KINDS = ("unique_name", "reusable_name")  # An open of the latter awaits a check of all nodes.
CLIENT_COUNT = 256
SELECTOR_COUNT = 100
MEAN_PAUSE_S = 0.05
READER_COUNT = 16
SAMPLER_COUNT = 100
SAMPLE_PERIOD_S = 10.0
COPY_BYTES = 2 << 20

# A read's start in seconds since the epoch, its path's index, its latency, and its result or error.
Read = tuple[float, int, float, bytes | OSError]


def time_read(path: Path) -> tuple[float, bytes]:
    start = time.perf_counter()
    with GroupFile(path) as file:
        data = file.read_bytes()
        return time.perf_counter() - start, data


def sample_paths(count: int, draw_path: Callable[[], Path], check_result: Callable[[bytes], None]) -> Json:
    latencies_s, results = zip(*(time_read(draw_path()) for _ in range(count)), strict=True)
    for data in set(results):
        check_result(data)
    return summarize_latencies(list(latencies_s))


def generate_jobs(node_count: int, ranks_per_node: int) -> Json:
    """Return equal jobs on JOB_NODE_COUNT nodes each. That many nodes get one of each kind."""
    job = generate_workload(JOB_NODE_COUNT, ranks_per_node)["jobs"][0] | {"nodes": f"0-{JOB_NODE_COUNT - 1}"}
    copy_count = JOB_COUNT if node_count > JOB_NODE_COUNT else 1
    copies = [
        job | {"name": name + "{copy}", "copies": copy_count, "reusable_name": name == "reusable_name"}
        for name in JOB_KINDS
    ]
    return {"node_count": node_count, "jobs": [job, *copies]}


def measure_jobs(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """Open plus read of a random one of 1,000 jobs of two nodes. `--nodes 2` gives the baseline."""
    cluster = client.cluster
    copy_count = cluster.workload["jobs"][1]["copies"]

    def sample_jobs(kind: str) -> Json:
        return sample_paths(
            arguments.samples,
            lambda: (
                cluster.mount / cluster.get_job_path("stack", job=f"{kind}{random.randrange(copy_count)}")
            ),
            lambda data: client.model.check_stacks(json.loads(data)),
        )

    figures = {kind: sample_jobs(kind) for kind in JOB_KINDS}
    latencies_s = []
    with GroupFile(cluster.mount / cluster.get_job_path("stack", job="reusable_name0")) as file:
        file.read_bytes()
        for _ in range(arguments.samples):
            start = time.perf_counter()
            data = file.read_bytes()
            latencies_s.append(time.perf_counter() - start)
            client.model.check_stacks(json.loads(data))
    return figures | {"later_read": summarize_latencies(latencies_s)}


def measure_one_rank(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """The stack of a random rank by its job's and by its node's path, and `find` in a job of few ranks."""
    mount, model = client.cluster.mount, client.model
    latencies_s: dict[str, list[float]] = {"job_path": [], "node_path": []}
    for rank, name in itertools.product(random.choices(model.ranks, k=arguments.samples), latencies_s):
        root = mount if name == "job_path" else mount / f"nodes/sim{model.node_indexes[rank]}"
        latency_s, data = time_read(root / f"jobs/{model.name}/{rank}/stack")
        if data.decode() != model.get_stack(rank):
            raise AssertionError(f"wrong stack of rank {rank}")
        latencies_s[name].append(latency_s)
    figures = {name: summarize_latencies(values) for name, values in latencies_s.items()}
    if model.rank_count <= 4096:
        start = time.perf_counter()
        paths = subprocess.check_output(["find", mount / "jobs" / model.name, "-name", "stack"]).split()
        figures["find"] = summarize_latencies([time.perf_counter() - start])
        if len(paths) < model.rank_count:
            raise AssertionError(f"find lists {len(paths)} stacks, expected {model.rank_count} or more")
    return figures


def run_client(paths: list[Path], seed: int, end_time: float) -> list[tuple[int, float, bytes | None]]:
    """Return each read's index in `paths` and latency, and its result if that has changed."""
    generator = random.Random(seed)
    weights = [1 / (index + 1) for index in range(len(paths))]
    reads: list[tuple[int, float, bytes | None]] = []
    results: dict[int, bytes] = {}
    while time.monotonic() < end_time:
        index = generator.choices(range(len(paths)), weights)[0]
        latency_s, data = time_read(paths[index])
        content = data[data.index(b'"status"') :]  # Without the operation's number.
        is_new = results.get(index) != content
        results[index] = content
        reads.append((index, latency_s, data if is_new else None))
        time.sleep(generator.uniform(0, 2 * MEAN_PAUSE_S))
    return reads


def measure_clients(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """256 clients that read ranges of ranks with Zipf frequencies, for a tenth of --samples in seconds."""
    cluster, generator = client.cluster, random.Random(arguments.seed)
    ranks = range(client.model.rank_count)
    selections = [ranks, *(range(*sorted(generator.sample(ranks, 2))) for _ in range(SELECTOR_COUNT - 1))]
    case = FILTER_CASES[arguments.filter]
    options = case.options | {"filter": arguments.filter}
    values = client.model.get_field_values(FIELD, client.model.ranks)
    max_value = np.median(values) if arguments.where else values.max()
    if arguments.where:
        options["where"] = f"{FIELD}<={max_value}"
    paths = [
        cluster.mount / cluster.get_job_path(case.file_name, f"{item[0]}-{item[-1]}", **options)
        for item in selections
    ]
    with multiprocessing.get_context("fork").Pool(CLIENT_COUNT) as pool:
        end_time = time.monotonic() + arguments.samples / 10
        tasks = [(paths, seed, end_time) for seed in range(CLIENT_COUNT)]
        reads = list(itertools.chain(*pool.starmap(run_client, tasks, chunksize=1)))
    distinct_results = {data[data.index(b'"status"') :]: (index, data) for index, _, data in reads if data}
    for index, data in distinct_results.values():
        selected = np.flatnonzero(values <= max_value)
        selected = selected[(selected >= selections[index].start) & (selected < selections[index].stop)]
        case.check(client.model, json.loads(data), selected=selected)
    counters = cluster.run_json("status", "--format", "json")["counters"]
    figures = {name: counters.get(name) for name in ("operations", "delayed_calls", "batched_calls")}
    return {
        "read_count": len(reads),
        **figures,
        **summarize_latencies([latency_s for _, latency_s, _ in reads]),
    }


def read_periodically(paths: list[Path], period_s: float, end_time: float) -> list[Read]:
    """Read each of `paths` once a period, in turn. A latency includes the wait behind the schedule."""
    interval_s = period_s / len(paths)
    due_time = time.time() + random.uniform(0, interval_s)
    reads: list[Read] = []
    distinct_results: dict[bytes, bytes] = {}
    for index in itertools.cycle(range(len(paths))):
        if due_time >= end_time:
            break
        time.sleep(max(0.0, due_time - time.time()))
        try:
            data = time_read(paths[index])[1]
        except OSError as error:
            reads.append((due_time, index, time.time() - due_time, error))
        else:
            latency_s = time.time() - due_time
            content = data[data.index(b'"status"') :]  # Without the operation's number.
            reads.append((due_time, index, latency_s, distinct_results.setdefault(content, data)))
        due_time = due_time + interval_s if period_s else time.time()
    return reads


def measure_mixed_load(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """16 readers of one job beside 1,000 jobs that are read every 10 s, for as long as `clients` runs."""
    cluster = client.cluster
    job_paths = [
        cluster.mount / cluster.get_job_path("stack", job=f"{JOB_KINDS[0]}{index}")
        for index in range(JOB_COUNT)
    ]
    end_time = time.time() + arguments.samples / 10
    tasks = [([cluster.mount / client.path], 0.0, end_time)] * READER_COUNT
    tasks += [(job_paths[index::SAMPLER_COUNT], SAMPLE_PERIOD_S, end_time) for index in range(SAMPLER_COUNT)]
    with multiprocessing.get_context("fork").Pool(len(tasks), random.seed) as pool:
        reads = pool.starmap(read_periodically, tasks, chunksize=1)
    figures = {}
    small_model = JobModel(cluster.workload, 1)
    for name, model, parts in (
        ("readers", client.model, reads[:READER_COUNT]),
        ("other_jobs", small_model, reads[READER_COUNT:]),
    ):
        _, _, latencies_s, results = zip(*itertools.chain(*parts), strict=True)
        for data in set(results):
            if isinstance(data, OSError):
                raise data
            model.check_stacks(json.loads(data))
        figures[name] = {"read_count": len(results), **summarize_latencies(list(latencies_s))}
    return figures


def measure_copy(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """Open plus read, alone and while `tgfs cp` repeatedly writes 2 MiB to every node."""
    cluster = client.cluster
    NodeDirectories(cluster.directory, cluster.workload["node_count"])
    source = cluster.directory / "payload"
    source.write_bytes(os.urandom(COPY_BYTES))

    def draw_path() -> Path:
        time.sleep(random.uniform(0, 2 * MEAN_PAUSE_S))
        return cluster.mount / cluster.get_job_path("stack")

    def sample_reads() -> Json:
        return sample_paths(
            arguments.samples, draw_path, lambda data: client.model.check_stacks(json.loads(data))
        )

    figures = {"alone": sample_reads()}
    with repeat_in_processes(lambda: cluster.run("cp", source, "bench/payload", timeout_s=300), 1):
        figures["beside_copy"] = sample_reads()
    return figures
