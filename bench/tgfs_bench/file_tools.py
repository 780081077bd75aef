"""The tools top, grep, tail, diff and cp, against a `classes` read and against `clush -b`."""

import argparse
import random
import shutil
import subprocess
import time
from collections.abc import Callable

from tgfs_bench.timed_client import TimedClient, summarize_latencies
from tgfs_testing import Json, SimulatedCluster
from tgfs_testing.exports import NodeDirectories
from tgfs_testing.model import check_equal

SLOW_SAMPLE_COUNT = 3
MAX_CLUSH_NODE_COUNT = 4096  # clush starts a process for each node, which takes minutes beyond this.
LARGE_COPY_TOTAL_BYTES = 1 << 30


def time_command(cluster: SimulatedCluster, command: list[str], expected_parts: list[str]) -> float:
    """Return the seconds from the start of the process to its exit, and check its output."""
    start = time.perf_counter()
    output = subprocess.check_output(command, env=cluster.environment, stdin=subprocess.DEVNULL, text=True)
    elapsed_s = time.perf_counter() - start
    check_equal(
        f"the parts missing from the output of {command}",
        [part for part in expected_parts if part not in output],
        [],
    )
    return elapsed_s


class ToolRunner:
    """Each `time_` method first changes the expected answer, and returns seconds."""

    def __init__(self, cluster: SimulatedCluster, seed: int) -> None:
        self.cluster = cluster
        self.generator = random.Random(seed)
        self.node_count: int = cluster.workload["node_count"]
        self.directories = NodeDirectories(cluster.directory, self.node_count)
        self.text = "".join(f"option_{index} = {self.generator.getrandbits(100):x}\n" for index in range(108))
        self.directories.write_files("conf", self.text)
        self.changed_path = self.directories.paths[0]

    def time_reader(self, command: list[str], *expected_parts: str) -> float:
        """Add a line on one random node. `{node}` and `{line}` in `expected_parts` stand for them."""
        (self.changed_path / "conf").write_text(self.text)
        self.changed_path = self.generator.choice(self.directories.paths)
        line = f"override = {self.generator.random()}\n"
        (self.changed_path / "conf").write_text(self.text + line)
        parts = [part.format(node=self.changed_path.name, line=line) for part in expected_parts]
        return time_command(self.cluster, command, parts)

    def time_top(self) -> float:
        self.cluster.run("write", f"jobs/{self.cluster.model.name}/@0/ctl", "step")
        rank_count = sum(job["rank_count"] for job in self.cluster.workload["jobs"])
        return time_command(
            self.cluster,
            ["tgfs", "top", "--sort=step_count"],
            [f"complete: {rank_count} processes", "step_count\nsim0 "],
        )

    def time_copy(self, size: int) -> float:
        source = self.cluster.directory / "data"
        source.write_bytes(content := self.generator.randbytes(size))
        elapsed_s = time_command(
            self.cluster, ["tgfs", "cp", str(source), "bench/"], [f"copied {size} bytes"]
        )
        check_equal(
            "the count of correct copies", self.directories.read_files("data").count(content), self.node_count
        )
        return elapsed_s

    def time_clush(self) -> float:
        """The exec worker starts `cat` locally, so clush pays for no SSH connection."""
        path = self.directories.template.format(node="%h") + "/conf"
        command = ["clush", "-qb", "--worker=exec", f"-wsim[0-{self.node_count - 1}]", "cat", path]
        return self.time_reader(command, "\n{node}\n", "{line}")


def sample_alternately(functions: dict[str, Callable[[], float]], sample_count: int) -> Json:
    rounds = [{name: function() for name, function in functions.items()} for _ in range(sample_count)]
    return {name: summarize_latencies([latencies[name] for latencies in rounds]) for name in functions}


def measure_file_tools(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """Each tool on a 4 KB file a node, against a `classes` read of it and, if installed, `clush -b`."""
    runner = ToolRunner(client.cluster, arguments.seed)
    status_command = ["tgfs", "read", "nodes/@all:field=state/proc/@all/status"]
    readers: dict[str, Callable[[], float]] = {
        "classes": lambda: runner.time_reader(["tgfs", "read", "nodes/@all/files/bench/conf"], "{line}"),
        "diff": lambda: runner.time_reader(["tgfs", "diff", "bench/conf"], "+++ {node} ", "\n+{line}"),
        "grep": lambda: runner.time_reader(["tgfs", "grep", "^over|_7 ", "bench/conf"], "{node}: {line}"),
        "tail": lambda: runner.time_reader(["tgfs", "tail", "bench/conf"], "{node}: {line}"),
        "classes_of_status": lambda: time_command(client.cluster, status_command, ["running"]),
        "top": runner.time_top,
    }
    figures = sample_alternately(readers, arguments.samples)
    writers: dict[str, Callable[[], float]] = {
        "cp_4_kib": lambda: runner.time_copy(4096),
        "cp_1_gib_in_all": lambda: runner.time_copy(LARGE_COPY_TOTAL_BYTES // runner.node_count),
    }
    figures |= sample_alternately(writers, SLOW_SAMPLE_COUNT)
    if shutil.which("clush") and runner.node_count <= MAX_CLUSH_NODE_COUNT:
        figures |= sample_alternately(
            {"clush": runner.time_clush, "diff_beside_clush": readers["diff"]}, SLOW_SAMPLE_COUNT
        )
    return figures
