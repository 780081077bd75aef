"""The training job beside 1,000 other jobs, under the load of many readers and faults from outside."""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import random
import time
from pathlib import Path

import numpy as np

from tgfs_bench import load, training
from tgfs_bench.timed_client import summarize_latencies
from tgfs_testing import JobModel, Json, Session, expand_ranges
from tgfs_testing.ranges import Integers


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--print-workload", action="store_true", help="print the workload for --session, and measure nothing")
    add("--seconds", type=float, default=30, help="duration of the load")
    add("--readers", type=int, default=load.READER_COUNT, help="clients that read the training job in a loop")
    add("--lost-nodes", type=expand_ranges, default="", help="numbers of the nodes that a fault may remove")
    add("--timeline", type=Path, help="gets the start, ms and absent ranks of each read of the training job")


def make_workload(node_count: int) -> Json:
    workload = training.load_workload(node_count)
    workload["jobs"].append(load.generate_jobs(node_count, training.RANKS_PER_NODE)["jobs"][1])
    return workload


def check_training_result(model: training.TrainingModel, data: bytes | OSError) -> Integers:
    """Return the ranks that are absent from a result."""
    if isinstance(data, OSError):
        return np.arange(model.rank_count)
    report = json.loads(data)
    absent_ranks = np.setdiff1d(np.arange(model.rank_count), expand_ranges(report["members"]["ok"]))
    model.exclude_ranks(absent_ranks).check_threads(report, "partial" if len(absent_ranks) else "complete")
    return absent_ranks


def summarize_readers(arguments: argparse.Namespace, workload: Json, reads: list[load.Read]) -> Json:
    model = training.TrainingModel(workload)
    absent_counts = {}
    for data in {read[3] for read in reads}:
        absent_nodes = check_training_result(model, data) // training.RANKS_PER_NODE
        absent_counts[data] = (len(absent_nodes), int((~np.isin(absent_nodes, arguments.lost_nodes)).sum()))
    if arguments.timeline:
        arguments.timeline.write_text(
            "".join(
                "{:.2f} {:.0f} {} {}\n".format(start, latency_s * 1000, *absent_counts[data])
                for start, _, latency_s, data in sorted(reads, key=lambda read: read[0])
            )
        )
    return {
        "read_count": len(reads),
        **summarize_latencies([read[2] for read in reads]),
        "missed_healthy": sum(absent_counts[read[3]][1] > 0 for read in reads),
    }


def summarize_samplers(workload: Json, lost_nodes: Integers, reads_by_sampler: list[list[load.Read]]) -> Json:
    """Only the jobs whose nodes are all healthy count, and each of their reads must have every rank."""
    model, latencies_s, missed_count = JobModel(workload, 1), [], 0
    for sampler_index, reads in enumerate(reads_by_sampler):
        for _, path_index, latency_s, data in reads:
            first_node = (sampler_index + path_index * load.SAMPLER_COUNT) * load.JOB_NODE_COUNT
            nodes = (first_node + np.arange(load.JOB_NODE_COUNT)) % workload["node_count"]
            if np.isin(nodes, lost_nodes).any():
                continue
            latencies_s.append(latency_s)
            if isinstance(data, OSError):
                missed_count += 1
                continue
            report = json.loads(data)
            model.check_stacks(report, missing=expand_ranges(report["missing_members"]), absent=None)
            missed_count += len(expand_ranges(report["members"]["ok"])) < model.rank_count
    return {
        "read_count": len(latencies_s),
        **summarize_latencies(latencies_s),
        "missed_healthy": missed_count,
    }


def measure_largest_target(arguments: argparse.Namespace, node_count: int) -> Json:
    """16 readers of all threads of the training job, beside 1,000 jobs that are read every 10 s."""
    workload = make_workload(node_count)
    if arguments.print_workload:
        return workload
    with contextlib.closing(Session(arguments.tgfs.resolve(), arguments.session, arguments.mount)) as session:
        if not arguments.session:
            (session.directory / "workload.json").write_text(json.dumps(workload))
            session.start("--workload", session.directory / "workload.json", *arguments.up_arguments)
        job_paths = [
            session.mount / f"jobs/{load.JOB_KINDS[0]}{index}/@all:format=json/stack"
            for index in range(load.JOB_COUNT)
        ]
        end_time = time.time() + arguments.seconds
        tasks = [([session.mount / training.THREADS_PATH], 0.0, end_time)] * arguments.readers
        for index in range(load.SAMPLER_COUNT):
            tasks.append((job_paths[index :: load.SAMPLER_COUNT], load.SAMPLE_PERIOD_S, end_time))
        with multiprocessing.get_context("fork").Pool(len(tasks), random.seed) as pool:
            reads = pool.starmap(load.read_periodically, tasks, chunksize=1)
    return {
        "nodes": node_count,
        "readers": summarize_readers(arguments, workload, list(itertools.chain(*reads[: arguments.readers]))),
        "other_jobs": summarize_samplers(workload, arguments.lost_nodes, reads[arguments.readers :]),
    }
