"""Timed operations on a cluster's first job. Each answer is checked after its timer has stopped."""

import functools
import json
import os
import time

from tgfs_testing import GroupFile, Json, SimulatedCluster
from tgfs_testing.filter_cases import FILTER_CASES


def summarize_latencies(latencies_s: list[float]) -> Json:
    ordered_ms = sorted(round(latency * 1000, 2) for latency in latencies_s)
    count = len(ordered_ms)
    return {
        "p50_ms": ordered_ms[count // 2],
        "p99_ms": ordered_ms[count * 99 // 100],
        "worst_ms": ordered_ms[-1],
    }


class TimedClient:
    """Each `time_` method returns seconds. `absent_ranks` is the `absent` of JobModel.check_accounting."""

    def __init__(self, cluster: SimulatedCluster, filter_name: str = "classes") -> None:
        self.cluster = cluster
        self.model = cluster.model
        self.absent_ranks: set[int] | None = set()
        self.launch_figures: Json = {}
        self._case = FILTER_CASES[filter_name]
        self.path = cluster.get_job_path(self._case.file_name, filter=filter_name, **self._case.options)

    @functools.cached_property
    def data_file(self) -> GroupFile:
        return self.cluster.open_group(self.path)

    @functools.cached_property
    def control_file(self) -> GroupFile:
        return self.cluster.open_job_file("ctl")

    def launch_cluster(self, *up_arguments: object) -> None:
        start = time.perf_counter()
        self.cluster.start_workload(*up_arguments)
        up_s = time.perf_counter() - start
        first_read_s = self.time_open_and_read()
        self.launch_figures = {
            "launch_to_first_answer_s": round(up_s + first_read_s, 2),
            "first_open_read_ms": round(first_read_s * 1000, 1),
        }

    def synchronize_model(self) -> None:
        """Apply to the model the `step` commands that a running session has already received."""
        report = self.cluster.read_job_file("status", field="step_count")
        for step_count, ranks in self.model.check_classes(report).items():
            self.model.step(ranks, int(step_count))

    def check_result(self, data: bytes) -> None:
        self._case.check(self.model, json.loads(data), absent=self.absent_ranks)

    def time_read(self) -> float:
        data_file = self.data_file
        start = time.perf_counter()
        data = data_file.read_bytes()
        elapsed_s = time.perf_counter() - start
        self.check_result(data)
        return elapsed_s

    def time_open_and_read(self) -> float:
        path = self.cluster.mount / self.path
        start = time.perf_counter()
        with GroupFile(path) as data_file:
            data = data_file.read_bytes()
            elapsed_s = time.perf_counter() - start
        self.check_result(data)
        return elapsed_s

    def time_write(self, command: str) -> float:
        """Time the `write` call of a command that every member must apply."""
        descriptor = self.control_file.fileno()
        start = time.perf_counter()
        os.write(descriptor, f"{command}\n".encode())
        elapsed_s = time.perf_counter() - start
        self.model.check_accounting(self.control_file.read_json())
        return elapsed_s

    def step(self) -> None:
        """Change the answer of the next read."""
        self.time_write("step")
        self.model.step()

    def sample_reads(self, sample_count: int, includes_open: bool = False) -> Json:
        latencies_s = []
        for _ in range(sample_count):
            self.step()
            latencies_s.append(self.time_open_and_read() if includes_open else self.time_read())
        return summarize_latencies(latencies_s)
