"""The time of a diagnosis of a simulated job."""

import argparse
import json
import time

from tgfs_bench.file_tools import sample_alternately
from tgfs_bench.timed_client import TimedClient
from tgfs_testing import Json, SimulatedCluster
from tgfs_testing.model import check_equal

DIAGNOSIS_SAMPLE_COUNT = 5
INTERVAL_MS = 200


def time_stacks(cluster: SimulatedCluster, sample_count: int) -> float:
    """Return the seconds that the command takes beyond its sampling intervals."""
    options = ["--lines", "--samples", sample_count, "--interval", f"{INTERVAL_MS}ms", "--format", "json"]
    start = time.perf_counter()
    output = cluster.run("stacks", cluster.model.name, *options).stdout
    elapsed_s = time.perf_counter() - start
    report = json.loads(output)
    check_equal("the status", report["status"], "complete")
    if sample_count > 1:
        check_equal("the verdict", report["diagnosis"]["verdict"], "stalled")
        check_equal("the sample count", report["diagnosis"]["sample_count"], sample_count)
    return elapsed_s - (sample_count - 1) * INTERVAL_MS / 1000


def measure_diagnosis(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """`tgfs stacks --lines --samples 5` less its sampling intervals, against one sample."""
    return sample_alternately(
        {
            "diagnosis_beyond_intervals": lambda: time_stacks(client.cluster, DIAGNOSIS_SAMPLE_COUNT),
            "single_sample": lambda: time_stacks(client.cluster, 1),
        },
        arguments.samples,
    )
