"""The commands that run on the first machine. Each answer is checked after its timer has stopped."""

import errno
import json
import os
import subprocess
import sys
import time

import numpy as np

from real_ranks.layout import CULPRIT_FRAME, JOB_NAME, Layout, list_frames
from tgfs_bench.timed_client import summarize_latencies
from tgfs_testing import GroupFile, JobModel, Json, Session, expand_ranges, fold_ranges
from tgfs_testing.model import check_equal, expand_all

STACK_PATH = f"jobs/{JOB_NAME}/@all:cut=@communication:format=json/stack"
MAX_FIRST_READ_COUNT = 5


class JobChecker:
    """Compares results with the layout. The C library's frames before `main` are those of the first class."""

    def __init__(self, layout: Layout, first_stack: str) -> None:
        entry_frames = first_stack.partition("\nmain\n")[0].split("\n")
        check_equal("the outermost frames", (entry_frames[0], len(entry_frames) <= 3), ("_start", True))
        keys = 2 * np.array(layout.stack_indexes)
        keys[layout.culprit] += 1
        stacks = [
            {
                "ranks": fold_ranges(np.flatnonzero(keys == key)),
                "frames": entry_frames + list_frames(key // 2, is_culprit=key % 2 == 1),
            }
            for key in np.unique(keys).tolist()
        ]
        job = {"name": JOB_NAME, "rank_count": layout.rank_count, "placement": "block", "stacks": stacks}
        self.model = JobModel({"node_count": layout.node_count, "jobs": [job]})
        self._checked_report: Json = {}
        self.partial_result_count = 0

    def get_accounting(self, report: Json) -> Json:
        """Return the arguments of the model's checks. A partial result is counted, and must be consistent."""
        if report["status"] == "complete":
            return {}
        self.partial_result_count += 1
        print(f"partial result: {report['missing_nodes']:.200} {report['errors']!s:.400}", file=sys.stderr)
        return {"absent": None, "missing": expand_ranges(report["missing_members"])}

    def check_stacks(self, data: bytes) -> None:
        """The job is hung, so a result that equals the previous one needs no second check."""
        report = json.loads(data) | {"operation": 0}
        accounting = self.get_accounting(report)
        if report != self._checked_report:
            self.model.check_stacks(report, **accounting)
            self._checked_report = report

    def check_states(self, write_report: Json, state_report: Json, state: str) -> None:
        """Each rank that applied the write, and that the following read covers, must have `state`."""
        written_ranks = self.model.check_accounting(write_report, **self.get_accounting(write_report))
        self.model.check_accounting(state_report, **self.get_accounting(state_report))
        others = (entry["members"] for entry in state_report["result"] if entry["content"].strip() != state)
        check_equal(
            f"the ranks not {state}", fold_ranges(np.intersect1d(expand_all(others), written_ranks)), ""
        )


class FrontEnd(Session):
    def __init__(self, layout: Layout) -> None:
        super().__init__(
            layout.build_directory / "bin/tgfs", layout.directory / "session", layout.directory / "mnt"
        )
        self.layout = layout

    def time_open_and_read(self) -> tuple[float, bytes]:
        start = time.perf_counter()
        with GroupFile(self.mount / STACK_PATH) as file:
            data = file.read_bytes()
            return time.perf_counter() - start, data

    def create_checker(self, data: bytes) -> JobChecker:
        checker = JobChecker(self.layout, json.loads(data)["result"][0]["content"])
        checker.check_stacks(data)
        return checker

    def measure_launch(self) -> Json:
        """Start the front end, on which the machines start their daemons, and read until complete."""
        self.mount.mkdir(exist_ok=True)
        command = [
            str(self.program.with_name("tgfsd")),
            "--role=front_end",
            f"--listen={self.layout.hosts[0]}:{self.layout.port}",
            f"--key-file={self.layout.key_file}",
            f"--expected-nodes=cn[0-{self.layout.node_count - 1}]",
            f"--mount={self.mount}",
            "--detach",
        ]
        start = time.perf_counter()
        subprocess.run(command, env=self.environment, stdout=subprocess.DEVNULL, check=True)
        status = self.run("status", "--wait", "90s")
        up_s = time.perf_counter() - start
        check_equal(f"the exit status of `tgfs status` ({status.stdout[-1000:]})", status.returncode, 0)
        reads = [self.time_open_and_read()]
        while json.loads(reads[-1][1])["status"] != "complete" and len(reads) < MAX_FIRST_READ_COUNT:
            reads.append(self.time_open_and_read())
        launch_s = time.perf_counter() - start
        checker = self.create_checker(data := reads[-1][1])
        for _, partial_data in reads[:-1]:
            checker.check_stacks(partial_data)
        return {
            "launch_to_all_up_s": round(up_s, 2),
            "launch_to_first_answer_s": round(launch_s, 2),
            "first_open_reads_ms": [round(elapsed_s * 1000, 1) for elapsed_s, _ in reads],
            "partial_result_count": checker.partial_result_count,
            "executable_bytes": self.layout.rank_program.stat().st_size,
            "class_count": len(json.loads(data)["result"]),
        }

    def measure_operations(self, sample_count: int, stop_sample_count: int) -> Json:
        """Open plus read, read, stop and resume. After a resume, no rank's stack is known to be unchanged."""
        checker = self.create_checker(self.time_open_and_read()[1])
        latencies_s: dict[str, list[float]] = {
            "open_read": [],
            "read": [],
            "stop": [],
            "resume": [],
            "open_read_after_resume": [],
        }
        for _ in range(sample_count):
            elapsed_s, data = self.time_open_and_read()
            latencies_s["open_read"].append(elapsed_s)
            checker.check_stacks(data)
        stack_file = self.open_group(STACK_PATH)
        stack_file.read_bytes()  # The open has already fetched this result.
        for _ in range(sample_count):
            start = time.perf_counter()
            data = stack_file.read_bytes()
            latencies_s["read"].append(time.perf_counter() - start)
            checker.check_stacks(data)
        control_file = self.open_group(f"jobs/{JOB_NAME}/@all:format=json/ctl")
        state_file = self.open_group(f"jobs/{JOB_NAME}/@all:format=json:field=state/status")
        state_file.read_bytes()
        for command, state in [("stop", "stopped"), ("resume", "running")] * stop_sample_count:
            start = time.perf_counter()
            try:
                os.write(control_file.fileno(), f"{command}\n".encode())
            except OSError as error:
                if error.errno != errno.EIO:  # The report is partial.
                    raise
            latencies_s[command].append(time.perf_counter() - start)
            checker.check_states(control_file.read_json(), state_file.read_json(), state)
            if command == "resume":
                elapsed_s, data = self.time_open_and_read()
                latencies_s["open_read_after_resume"].append(elapsed_s)
                checker.check_stacks(data)
        figures = {name: summarize_latencies(values) for name, values in latencies_s.items()}
        return {**figures, "partial_result_count": checker.partial_result_count}

    def measure_diagnosis(self) -> Json:
        """`tgfs diagnose` from start to exit. Its only suspect must be the culprit."""
        start = time.perf_counter()
        process = self.run("diagnose", JOB_NAME, "--format", "json", timeout_s=300)
        elapsed_s = time.perf_counter() - start
        report = json.loads(process.stdout)
        diagnosis = report["diagnosis"]
        check_equal(f"the verdict ({diagnosis['summary']})", diagnosis["verdict"], "stalled")
        suspects = [suspect["members"] for suspect in diagnosis["suspects"]]
        check_equal("the list of suspects", suspects, [str(self.layout.culprit)])
        reason = diagnosis["suspects"][0]["reason"]
        check_equal(f"the function in {reason!r}", f"{CULPRIT_FRAME} at hung_rank.cpp:" in reason, True)
        check_equal(f"the status ({process.stderr})", report["status"], "complete")
        return {"diagnosis_s": round(elapsed_s, 2), "observed_ms": diagnosis["observed_ms"], "reason": reason}
