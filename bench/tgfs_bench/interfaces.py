"""One read of all stacks through each interface that users call."""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Callable

import tgfs
from tgfs_bench.timed_client import TimedClient, summarize_latencies
from tgfs_testing import BUILD_DIRECTORY, Json
from tgfs_testing.model import check_equal


class InterfaceTimer:
    """Each `time_` method returns seconds, and checks the answer afterward."""

    def __init__(self, client: TimedClient, library: tgfs.Session, seed: int) -> None:
        self.client = client
        self.cluster = client.cluster
        self.model = client.model
        self.library = library
        self.generator = random.Random(seed)

    def run_command(self, *command: object) -> tuple[float, bytes]:
        """Return the time from the start of the process to its exit, and its output."""
        with tempfile.TemporaryFile() as output:
            start = time.perf_counter()
            subprocess.run(list(map(str, command)), env=self.cluster.environment, stdout=output, check=True)
            elapsed_s = time.perf_counter() - start
            output.seek(0)
            return elapsed_s, output.read()

    def time_reader(self, *command: object) -> float:
        elapsed_s, output = self.run_command(*command)
        self.client.check_result(output)
        return elapsed_s

    def time_c_library(self) -> float:
        _, output = self.run_command(BUILD_DIRECTORY / "bench/tgfs_client_bench", self.client.path)
        seconds, content = output.split(b"\n", 1)
        self.client.check_result(content)
        return float(seconds)

    def time_python_library(self) -> float:
        start = time.perf_counter()
        result = self.library.read(f"jobs/{self.model.name}/@all/stack")
        elapsed_s = time.perf_counter() - start
        counts = {entry.text: entry.count for entry in result.classes}
        check_equal("the classes", counts, dict(self.model.count_stacks(self.model.ranks)))
        return elapsed_s

    def time_folded_stacks(self) -> float:
        elapsed_s, output = self.run_command("tgfs", "stacks", self.model.name, "--no-cut", "--format=folded")
        counts = sorted(int(line.rsplit(b" ", 1)[1]) for line in output.splitlines())
        check_equal("the class sizes", counts, sorted(self.model.count_stacks(self.model.ranks).values()))
        return elapsed_s

    def time_text_stacks(self) -> float:
        elapsed_s, output = self.run_command("tgfs", "stacks", self.model.name, "--no-cut")
        class_count = len(self.model.count_stacks(self.model.ranks))
        check_equal("the count of representatives", output.count(b" is PID "), class_count)
        return elapsed_s

    def time_one_rank(self) -> float:
        rank = self.generator.randrange(self.model.rank_count)
        path = self.cluster.mount / self.cluster.get_job_path("stack", str(rank))
        start = time.perf_counter()
        content = path.read_bytes()
        elapsed_s = time.perf_counter() - start
        self.model.check_stacks(json.loads(content), selected={rank})
        return elapsed_s


def connect_library(client: TimedClient) -> tgfs.Session:
    library_directory = client.cluster.program.parents[1] / "lib"
    os.environ["TGFS_LIBRARY"] = str(library_directory / "libtgfs.so")
    client.cluster.environment["LD_LIBRARY_PATH"] = str(library_directory)
    return tgfs.Session(client.cluster.session_directory)


def measure_interfaces(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """Open plus read through the mount, `cat`, `tgfs read`, `tgfs stacks`, C and Python, and of one rank."""
    with connect_library(client) as library:
        timer = InterfaceTimer(client, library, arguments.seed)
        interfaces: dict[str, Callable[[], float]] = {
            "mount": client.time_open_and_read,
            "cat": lambda: timer.time_reader("cat", client.cluster.mount / client.path),
            "tgfs_read": lambda: timer.time_reader("tgfs", "read", client.path),
            "c": timer.time_c_library,
            "python": timer.time_python_library,
            "stacks_folded": timer.time_folded_stacks,
            "stacks_text": timer.time_text_stacks,
            "one_rank": timer.time_one_rank,
        }
        latencies_s: dict[str, list[float]] = {name: [] for name in interfaces}
        for _ in range(arguments.samples):
            client.step()
            for name, time_interface in interfaces.items():
                latencies_s[name].append(time_interface())
    figures = {name: summarize_latencies(values) for name, values in latencies_s.items()}
    return {**client.launch_figures, **figures}
