"""All threads and children of the training job in examples/training_job.json."""

import argparse
import collections
import contextlib
import copy
import json
import re
import time
from collections.abc import Callable, Iterator

import numpy as np

from tgfs_bench.main_job import run_floor
from tgfs_bench.resources import ROLES, read_cpu_seconds, read_kilobytes
from tgfs_bench.timed_client import summarize_latencies
from tgfs_testing import SOURCE_DIRECTORY, GroupFile, Json, Session, expand_ranges
from tgfs_testing.model import check_equal, check_ranks
from tgfs_testing.ranges import Integers

RANKS_PER_NODE = 4
THREADS_PATH = "jobs/train/@all:filter=threads:children=true:format=json/thread_stacks"
MAIN_THREADS_PATH = "jobs/train/@all:format=json/stack"
MAIN_ROLE, OTHER_ROLE, CHILD_ROLE = "[main thread]", "[other threads]", "[child process]"
TOOL_SAMPLE_COUNT = 5

Frames = tuple[str, ...]


def load_workload(node_count: int) -> Json:
    """Without `period_ms`, stacks change only with `step`, so each answer is known."""
    text = re.sub(r"(?m)^//.*", "", (SOURCE_DIRECTORY / "examples/training_job.json").read_text())
    workload: Json = json.loads(re.sub(r'"period_ms": \d+,', "", text))
    workload["node_count"] = node_count
    workload["jobs"][0]["rank_count"] = node_count * RANKS_PER_NODE
    return workload


def choose_endings(ranks: Integers, process_index: int, thread_index: int, ending_count: int) -> Integers:
    """The simulation's choice: SplitMix64's finalizer of the three numbers."""
    values = (ranks.astype(np.uint64) << np.uint64(32)) + np.uint64((process_index << 16) + thread_index)
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
        values = (values ^ (values >> np.uint64(shift))) * np.uint64(factor)
    return (values % np.uint64(ending_count)).astype(np.int64)


class TrainingModel:
    """A sequential merge of the workload's stacks, each of which starts with the frame of its role."""

    def __init__(self, workload: Json) -> None:
        job = workload["jobs"][0]
        self.rank_count: int = job["rank_count"]
        self.step_count = 0
        self._frame_lists: Json = workload["frame_lists"]
        # By stack, the number of threads of each rank that have it before the first step.
        self._counts: dict[Frames, Integers] = collections.defaultdict(
            lambda: np.zeros(self.rank_count, dtype=np.int64)
        )
        children = [item for item in job["children"] for _ in range(item.get("count", 1))]
        for process_index, process in enumerate([job, *children]):
            threads = [item for item in process.get("threads", []) for _ in range(item.get("count", 1))]
            for thread_index, thread in enumerate([process, *threads]):
                role = CHILD_ROLE if process_index else OTHER_ROLE if thread_index else MAIN_ROLE
                for frames, ranks in self._list_stacks(thread, process_index, thread_index):
                    self._counts[role, *frames][ranks] += 1

    def _expand_frames(self, items: list[str | Json]) -> Iterator[str]:
        for item in items:
            if isinstance(item, str):
                yield item
            else:
                yield from [*self._expand_frames(self._frame_lists[item["list"]])] * item.get("repeat", 1)

    def _list_stacks(
        self, thread: Json, process_index: int, thread_index: int
    ) -> Iterator[tuple[Frames, Integers]]:
        items = thread.get("stacks", [{**thread, "ranks": "others"}])
        listed_ranks = expand_ranges(",".join(item["ranks"] for item in items if item["ranks"] != "others"))
        other_ranks = np.setdiff1d(np.arange(self.rank_count), listed_ranks)
        for item in items:
            ranks = other_ranks if item["ranks"] == "others" else expand_ranges(item["ranks"])
            endings = item.get("endings", [[]])
            choices = choose_endings(ranks, process_index, thread_index, len(endings))
            for index, ending in enumerate(endings):
                if (choices == index).any():
                    yield tuple(self._expand_frames(item["frames"] + ending)), ranks[choices == index]

    def list_stack_sizes(self) -> list[int]:
        """Return the bytes of each stack of rank 0, as `thread_stacks` has it."""
        return [
            sum(len(frame) + 3 for frame in stack[1:])
            for stack, counts in self._counts.items()
            for _ in range(counts[0])
        ]

    def exclude_ranks(self, ranks: Integers) -> "TrainingModel":
        """Return the model of a result that lacks `ranks`."""
        is_included = np.roll(~np.isin(np.arange(self.rank_count), ranks), self.step_count)
        included_counts = {stack: counts * is_included for stack, counts in self._counts.items()}
        model = copy.copy(self)
        model._counts = {stack: counts for stack, counts in included_counts.items() if counts.any()}
        return model

    def _check_stacks(self, actual: dict[Frames, str], role: str | None = None) -> None:
        check_equal("the stacks", set(actual), {stack for stack in self._counts if role in (None, stack[0])})
        for stack, members in actual.items():
            check_ranks(
                stack[-1],
                expand_ranges(members),
                np.flatnonzero(np.roll(self._counts[stack], -self.step_count)),
            )

    def check_threads(self, report: Json, status: str = "complete") -> None:
        check_equal("the status", report["status"], status)
        nodes, paths = report["result"], list[Frames]()
        thread_counts = [node["thread_count"] for node in nodes]
        for node in nodes:
            parent = node["parent"]
            paths.append((*(() if parent is None else paths[parent]), node["frame"]))
            if parent is not None:
                thread_counts[parent] -= node["thread_count"]
        self._check_stacks(
            {path: node["members"] for path, node in zip(paths, nodes, strict=True) if node["members"]}
        )
        check_equal(
            "the thread counts",
            {path: count for path, count in zip(paths, thread_counts, strict=True) if count},
            {stack: counts.sum() for stack, counts in self._counts.items()},
        )

    def check_main_threads(self, report: Json) -> None:
        check_equal("the status", report["status"], "complete")
        classes = {(MAIN_ROLE, *item["content"].splitlines()): item["members"] for item in report["result"]}
        self._check_stacks(classes, MAIN_ROLE)

    def check_tool_report(self, report: Json) -> None:
        check_equal("the status", report["status"], "complete")
        counts = {stack: np.roll(counts, -self.step_count) for stack, counts in self._counts.items()}
        expected = {stack[1:]: values for stack, values in counts.items() if stack[0] != CHILD_ROLE}
        expected |= {
            (*parent[1:], *child): counts[parent] * counts[child]
            for parent in counts
            for child in counts
            if (parent[0], child[0]) == (MAIN_ROLE, CHILD_ROLE) and (counts[parent] * counts[child]).any()
        }
        check_equal("the classes", {tuple(item["frames"]) for item in report["classes"]}, set(expected))
        for item in report["classes"]:
            ranks = np.flatnonzero(expected[tuple(item["frames"])])
            check_ranks(item["frames"][-1], expand_ranges(item["members"]), ranks)


def sample_reads(
    session: Session, model: TrainingModel, path: str, check: Callable[[Json], None], sample_count: int
) -> Json:
    """Time an open and a read after each `step`. Then count the CPU time of each role over further ones."""
    latencies_s = []
    with GroupFile(session.mount / "jobs/train/@all:format=json/ctl") as control_file:
        for _ in range(sample_count):
            check_equal("the status of `step`", control_file.write_command("step")["status"], "complete")
            model.step_count += 1
            start = time.perf_counter()
            with GroupFile(session.mount / path) as data_file:
                data = data_file.read_bytes()
                latencies_s.append(time.perf_counter() - start)
            check(json.loads(data))
    figures = {**summarize_latencies(latencies_s), "result_bytes": len(data)}
    daemons = {role: session.get_daemons(role)[:: 16 if role == "node" else 1] for role in ROLES}
    initial_cpu_s = {role: sum(map(read_cpu_seconds, daemons[role])) for role in ROLES}
    for _ in range(sample_count):
        with GroupFile(session.mount / path) as data_file:
            data_file.read_bytes()
    for role in filter(daemons.get, ROLES):
        cpu_s = sum(map(read_cpu_seconds, daemons[role])) - initial_cpu_s[role]
        figures[f"{role}_cpu_us"] = round(cpu_s * 1e6 / sample_count / len(daemons[role]))
    return figures


def sample_tool(session: Session, model: TrainingModel) -> Json:
    command = ("stacks", "train", "--threads", "--children", "--no-cut")
    model.check_tool_report(session.run_json(*command, "--format=json"))
    latencies_s = []
    for _ in range(TOOL_SAMPLE_COUNT):
        start = time.perf_counter()
        title = session.run(*command).stdout.partition("\n")[0]
        latencies_s.append(time.perf_counter() - start)
        check_equal("the title", title.partition(" in ")[0], f"complete: job train, {model.rank_count} ranks")
    return summarize_latencies(latencies_s)


def measure_training_job(arguments: argparse.Namespace, node_count: int) -> Json:
    """Open plus read of the 72 stacks of each rank of the training job, against that of its main threads."""
    workload = load_workload(node_count)
    model = TrainingModel(workload)
    stack_sizes = model.list_stack_sizes()
    figures: Json = {"nodes": node_count, "stacks": model.rank_count * len(stack_sizes)}
    if arguments.floor:
        figures["floor"] = run_floor(arguments, workload, "--stack-sizes", *map(str, stack_sizes))
    with contextlib.closing(Session(arguments.tgfs.resolve())) as session:
        (session.directory / "workload.json").write_text(json.dumps(workload))
        fan_out = ["--fan-out", arguments.fan_out] if arguments.fan_out else []
        session.start("--workload", session.directory / "workload.json", *fan_out, *arguments.up_arguments)
        start = time.perf_counter()
        with GroupFile(session.mount / THREADS_PATH) as data_file:
            data = data_file.read_bytes()
            figures["first_open_read_ms"] = round((time.perf_counter() - start) * 1000, 1)
        model.check_threads(json.loads(data))
        figures["all_threads"] = sample_reads(
            session, model, THREADS_PATH, model.check_threads, arguments.samples
        )
        figures["main_threads"] = sample_reads(
            session, model, MAIN_THREADS_PATH, model.check_main_threads, arguments.samples
        )
        figures["tool"] = sample_tool(session, model)
        figures["front_end_peak_rss_mb"] = (
            read_kilobytes(session.get_daemons("front_end")[0], "status", "VmHWM") // 1024
        )
    return figures
